"""Finds the UUIDs and times in set-up's variables, with which steps may name scratch files."""

import datetime
import re
import time
import uuid
from pathlib import PosixPath
from typing import Any

import xxhash

from tideover.rank.variables import walk_own_variables

# A name may have only the start of a UUID.
MIN_IDENTIFIER_LENGTH = 6
_MAX_TEXT_LENGTH = 1024
_IDENTIFIER = re.compile(f"[0-9a-f:-]{{{MIN_IDENTIFIER_LENGTH},}}")
_MAX_SETUP_SECONDS = 86400

Identifiers = dict[int, bytes]
"""By a hash of the variable's name and other text, which is the same in every process."""


def find_identifiers(advance: object) -> Identifiers:
    """Return those of the program's variables. A timer's come last."""
    identifiers = {}
    variables = walk_own_variables(advance, None)
    for name, value in sorted(variables, key=lambda item: type(item[1]) is float):
        if 0 < len(text := _format_value(value)) <= _MAX_TEXT_LENGTH:
            for index, identifier in enumerate(_IDENTIFIER.findall(text)):
                key = ascii((name, _IDENTIFIER.sub("", text), index)).encode()
                identifiers[xxhash.xxh3_64_intdigest(key)] = identifier.encode()
    return identifiers


def select_identifiers(identifiers: Identifiers, path: bytes) -> Identifiers:
    """Return those whose start is in `path`."""
    return {key: item for key, item in identifiers.items() if item[:MIN_IDENTIFIER_LENGTH] in path}


def replace_identifiers(path: bytes, earlier: Identifiers, own: Identifiers) -> bytes:
    """Replace the longest prefixes of an `earlier` process's identifiers in `path`."""
    replacements: dict[bytes, bytes] = {}
    for key, identifier in earlier.items():
        if (value := own.get(key, identifier)) != identifier:
            replacements.setdefault(identifier, value)
            for length in range(MIN_IDENTIFIER_LENGTH, len(identifier)):
                replacements.setdefault(identifier[:length], value[:length])
    prefixes = sorted((item for item in replacements if item in path), key=len, reverse=True)
    if not prefixes:
        return path
    return re.sub(b"|".join(prefixes), lambda match: replacements[match[0]], path)


def _format_value(value: Any) -> str:
    kind = type(value)
    if kind is uuid.UUID:
        return f"{value.hex} {value}"
    if kind is datetime.datetime:
        return f"{value:%Y%m%d%H%M%S %Y%m%d %H%M%S %Y-%m-%d %H-%M-%S %H:%M:%S %f}"
    is_time = kind is float and abs(value - time.time()) < _MAX_SETUP_SECONDS
    is_number = kind is int and 30 < value.bit_length() <= 128
    return str(value) if is_time or is_number or kind in (str, PosixPath) else ""
