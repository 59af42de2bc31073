"""Checksums of small objects, and the rule that one failed read proves nothing about an object."""

import re
from collections import Counter
from collections.abc import Callable
from typing import TypeVar

import msgspec
import xxhash

from tideover.errors import CorruptDataError, StoreError, TideoverError
from tideover.store.base import Store

Result = TypeVar("Result")

CONFIRMING_READ_COUNT = 3
MAX_READ_COUNT = 6
_ABSENT_KEY = "claims/never-written"

_CHECKSUM_SUFFIX = b',"checksum":"%b"}'
_CHECKSUM_SUFFIX_PATTERN = re.compile(rb',"checksum":"(.{32})"}\s*\Z', re.DOTALL)


def repeat_failed_read(
    store: Store,
    read: Callable[[], Result],
    error_types: tuple[type[TideoverError], ...] = (CorruptDataError,),
) -> Result:
    """Call `read`, which downloads and verifies an object, until it succeeds.

    An error of `error_types` is raised once `CONFIRMING_READ_COUNT` calls have failed with the same
    message, so a message must identify the bytes that were read.

    Raises:
        StoreError: The failures differ, so the transfer is at fault and not the object.
            Or something other than `store` answers, such as a gateway's maintenance page.
    """
    message_counts: Counter[str] = Counter()
    while True:
        try:
            return read()
        except error_types as error:
            if store.get(_ABSENT_KEY) is not None:
                raise StoreError("something other than the store answers its requests") from error
            message_counts[str(error)] += 1
            if message_counts[str(error)] == CONFIRMING_READ_COUNT:
                raise
            if message_counts.total() == MAX_READ_COUNT:
                raise StoreError(f"reads of one object return different bytes: {error}") from error


def encode_with_checksum(value: msgspec.Struct) -> bytes:
    """Return a JSON object whose last field is the digest of the bytes before that field."""
    data = msgspec.json.encode(value).removesuffix(b"}")
    return data + _CHECKSUM_SUFFIX % xxhash.xxh3_128_hexdigest(data).encode()


def verify_checksum(key: str, data: bytes) -> None:
    """Raise `CorruptDataError` for a wrong checksum. Objects of format version 1 have none."""
    if match := _CHECKSUM_SUFFIX_PATTERN.search(data):
        digest = xxhash.xxh3_128_hexdigest(data[: match.start()])
        if digest.encode() != match[1]:
            raise CorruptDataError(f"{key} has the digest {digest}, which is not its checksum")


def decode_object(key: str, data: bytes | None, result_type: type[Result]) -> Result:
    """Invert `encode_with_checksum`. Raise `CorruptDataError` if `data` is None or invalid."""
    if data is None:
        raise CorruptDataError(f"{key} is missing from the store")
    verify_checksum(key, data)
    try:
        return msgspec.json.decode(data, type=result_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CorruptDataError(
            f"{key} cannot be decoded: {error} (its digest is {xxhash.xxh3_128_hexdigest(data)})"
        ) from error
