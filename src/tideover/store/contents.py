"""The contents of a write, of which the file server can take ranges from its own objects."""

import functools
from collections.abc import Callable, Sequence
from typing import cast

import msgspec
import xxhash

from tideover.errors import StoreError

_CACHED_SOURCE_COUNT = 16


class ObjectRange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`size` bytes from `offset` of the small object `key`, whose xxh3-128 is `digest`."""

    key: str
    digest: bytes
    offset: int
    size: int


# It may have an `ObjectRange` only for a store whose `can_read_ranges` returns True.
Content = Sequence[bytes | ObjectRange]


class InvalidSourceError(StoreError):
    """The object of an `ObjectRange` is missing or has another digest."""


def get_item_size(item: bytes | ObjectRange) -> int:
    return item.size if isinstance(item, ObjectRange) else len(item)


def join_content(content: Content) -> bytes:
    """Return the bytes of a `content` that has no `ObjectRange`."""
    return b"".join(content)  # type: ignore[arg-type]


class ContentReader:
    """Resolves ranges through `get_object`, and keeps the last objects."""

    def __init__(self, get_object: Callable[[str], bytes | None]) -> None:
        @functools.lru_cache(_CACHED_SOURCE_COUNT)
        def read_source(key: str, digest: bytes) -> bytes:
            if (data := get_object(key)) is None or xxhash.xxh3_128_digest(data) != digest:
                raise InvalidSourceError(f"{key} is missing or lacks the digest {digest.hex()}")
            return data

        self._read_source = read_source

    def read_content(self, content: Content) -> list[bytes]:
        """Return the verified bytes of each item, or raise `InvalidSourceError`."""
        results = [item if isinstance(item, bytes) else b"" for item in content]
        ranges = [pair for pair in enumerate(content) if isinstance(pair[1], ObjectRange)]
        # Strided writes interleave more objects than the cache holds.
        for index, item in sorted(cast(list[tuple[int, ObjectRange]], ranges), key=_get_range_key):
            source = self._read_source(item.key, item.digest)
            if not 0 <= item.offset <= item.offset + item.size <= len(source):
                raise InvalidSourceError(f"{item} exceeds the object's {len(source)} bytes")
            results[index] = source[item.offset : item.offset + item.size]
        return results

    def has_content(self, read_bytes: Callable[[int], bytes], content: Content) -> bool:
        """Return whether the results of `read_bytes(size)` are the bytes of `content`."""
        items, actual = list[bytes | ObjectRange](), list[bytes]()
        for item in content:
            data = read_bytes(get_item_size(item))
            is_whole_object = (
                isinstance(item, ObjectRange)
                and (item.offset, item.size) == (0, len(data))
                and xxhash.xxh3_128_digest(data) == item.digest
            )
            if not is_whole_object:
                items.append(item)
                actual.append(data)
        return actual == self.read_content(items)


def _get_range_key(pair: tuple[int, ObjectRange]) -> str:
    return pair[1].key
