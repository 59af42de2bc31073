"""Finds the UUIDs and times in set-up's variables, with which steps may name scratch files."""

import functools
import re
import uuid
from collections.abc import Iterable
from pathlib import PosixPath
from typing import Any

import xxhash

from tideover.rank.variables import walk_own_variables

MIN_IDENTIFIER_LENGTH = 6
_MAX_TEXT_LENGTH = 1024
_IDENTIFIER = re.compile(f"[0-9a-f:-]{{{MIN_IDENTIFIER_LENGTH},}}")

Identifiers = dict[int, bytes]
"""By a hash of the variable's name and other text, which is the same in every process."""


def find_identifiers(advance: object) -> Identifiers:
    """Return those of the program's variables. One in a text includes the name's start."""
    identifiers = {}
    for name, value in walk_own_variables(advance, None):
        if 0 < len(text := _format_value(value)) <= _MAX_TEXT_LENGTH:
            for index, part in enumerate(text.split("/")):
                if ends := [match.end() for match in _IDENTIFIER.finditer(part)]:
                    key = ascii(
                        (name, re.sub("[0-9]", "", _IDENTIFIER.sub("", text)), index)
                    ).encode()
                    identifier = part[: ends[-1]].encode(errors="replace")
                    identifiers[xxhash.xxh3_64_intdigest(key)] = identifier
                    # A shorter number may follow, such as another rank's process id.
                    if suffix := re.match(r".*[0-9]", part[ends[-1] :]):
                        identifier += suffix[0].encode(errors="replace")
                        identifiers[xxhash.xxh3_64_intdigest(key + b"+")] = identifier
    return identifiers


def select_identifiers(
    identifiers: Identifiers, paths: Iterable[bytes]
) -> dict[bytes, Identifiers]:
    """Return for each path those that it shares with all paths that differ only in numbers."""
    series: dict[bytes, list[bytes]] = {}
    for path in paths:
        series.setdefault(re.sub(rb"[0-9]+", b"0", path), []).append(path)
    selections = {}
    for members in series.values():
        common = {
            key: item
            for key, item in identifiers.items()
            if all(item[: _get_min_length(item)] in path for path in members)
        }
        selections.update(dict.fromkeys(members, common))
    return selections


def replace_identifiers(path: bytes, earlier: Identifiers, own: Identifiers) -> bytes:
    """Replace an `earlier` process's identifiers in `path`, or the longest prefix of a UUID."""
    replacements: dict[bytes, bytes] = {}
    for key, identifier in earlier.items():
        if (value := own.get(key, identifier)) != identifier:
            replacements.setdefault(identifier, value)
            for length in range(_get_min_length(identifier), len(identifier)):
                replacements.setdefault(identifier[:length], value[:length])
    prefixes = sorted((item for item in replacements if item in path), key=len, reverse=True)
    if not prefixes:
        return path
    return re.sub(b"|".join(map(re.escape, prefixes)), lambda match: replacements[match[0]], path)


@functools.cache
def _get_min_length(identifier: bytes) -> int:
    """A name may have only the start of a UUID."""
    is_uuid = re.fullmatch(rb"[0-9a-f-]{32,}", identifier)
    return MIN_IDENTIFIER_LENGTH if is_uuid else len(identifier)


def _format_value(value: Any) -> str:
    kind = type(value)
    if kind is uuid.UUID:
        return f"{value.hex}/{value}"
    is_number = kind is int and 30 < value.bit_length() <= 128
    return str(value) if is_number or kind in (str, PosixPath) else ""
