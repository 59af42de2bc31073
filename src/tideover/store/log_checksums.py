"""The checksum of a stored object of the ranks' logs. Up to format 3 there was none."""

import msgspec
import xxhash

# Earlier objects are MessagePack arrays, whose first byte differs from this one in several bits.
_MAGIC = b"TDLOG\x04"
_DIGEST_BYTES = 16


def add_checksum(data: bytes) -> bytes:
    """Return the stored form of `data`."""
    return _MAGIC + data + xxhash.xxh3_128_digest(data)


def has_checksum(stored: bytes) -> bool:
    """Return False for an object of an earlier format."""
    return stored.startswith(_MAGIC)


def remove_checksum(stored: bytes) -> bytes:
    """Return the content of `stored`. Raise `msgspec.DecodeError` if its digest differs."""
    if not has_checksum(stored):
        return stored
    data = stored[len(_MAGIC) : -_DIGEST_BYTES]
    if xxhash.xxh3_128_digest(data) != stored[-_DIGEST_BYTES:]:
        raise msgspec.DecodeError("its checksum differs")
    return data
