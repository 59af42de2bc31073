"""Chunks on the node's disk, in unnamed files that vanish with the server."""

import os
import tempfile
import weakref
from typing import NamedTuple

import xxhash

from tideover.errors import CorruptDataError
from tideover.filesystem.content.chunks import verify_chunk
from tideover.filesystem.content.extents import BLOCK_BYTES

MAX_FILE_COUNT = 64
# A read verifies whole sectors. Their checksums take 8 MiB of memory for a cache of 16 GiB.
SECTOR_BYTES = 16 << 10
CHECKSUM_BYTES = 8


class CacheFile:
    """An append-only file, which closes `descriptor` when its last reference goes."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        weakref.finalize(self, os.close, descriptor)
        self.size = 0
        self.digests: set[bytes] = set()
        self.pinned_digests: set[bytes] = set()


class Location(NamedTuple):
    """A chunk in a file. It stays readable after its eviction. Only `read` needs `checksums`."""

    file: CacheFile
    offset: int
    size: int
    checksums: bytes = b""

    def read(self, offset: int, size: int) -> bytes:
        """Return a verified range of the chunk, or raise `CorruptDataError`."""
        first_index, end_index = offset // SECTOR_BYTES, -(-(offset + size) // SECTOR_BYTES)
        start, end = first_index * SECTOR_BYTES, min(end_index * SECTOR_BYTES, self.size)
        assert offset + size <= end, f"bytes {offset} to {offset + size} of {self.size}"
        data = self._read_unverified(start, end - start)
        expected = self.checksums[first_index * CHECKSUM_BYTES : end_index * CHECKSUM_BYTES]
        if _compute_checksums(data) != expected:
            raise CorruptDataError(
                f"bytes {start} to {end} of a chunk are corrupt on this node's disk"
            )
        return data[offset - start : offset - start + size]

    def _read_unverified(self, offset: int, size: int) -> bytes:
        try:
            data = os.pread(self.file.descriptor, size, self.offset + offset)
        except OSError as error:
            raise CorruptDataError(f"cannot read a chunk from this node's disk: {error}") from error
        if len(data) != size:
            raise CorruptDataError(f"read {len(data)} bytes of a cached chunk, expected {size}")
        return data

    def read_verified(self, digest: bytes) -> bytes:
        """Return the whole chunk, or raise `CorruptDataError` unless it has `digest`."""
        data = self._read_unverified(0, self.size)
        verify_chunk(digest, data, "this node's disk")
        return data


def _compute_checksums(data: bytes | memoryview) -> bytes:
    if len(data) <= SECTOR_BYTES:
        return xxhash.xxh3_64_digest(data)
    view, starts = memoryview(data), range(0, len(data), SECTOR_BYTES)
    return b"".join([xxhash.xxh3_64_digest(view[item : item + SECTOR_BYTES]) for item in starts])


class DiskCache:
    """Holds at most `budget_bytes`. It evicts whole files, oldest first, but no pinned chunk."""

    def __init__(self, directory: str, budget_bytes: int) -> None:
        self._directory = directory
        self._budget_bytes = budget_bytes
        self._file_bytes = max(budget_bytes // MAX_FILE_COUNT, BLOCK_BYTES)
        self._files: list[CacheFile] = []
        self._locations: dict[bytes, Location] = {}

    def find(self, digest: bytes) -> Location | None:
        return self._locations.get(digest)

    def add(self, digest: bytes, data: bytes | memoryview, *, is_pinned: bool) -> Location | None:
        """Return None if the budget or the disk has no room, or the disk has failed."""
        while digest not in self._locations and not self._append(digest, data):
            if not self._evict_file():
                return None
        location = self._locations[digest]
        if is_pinned:
            location.file.pinned_digests.add(digest)
        return location

    def unpin(self, digest: bytes) -> None:
        if location := self._locations.get(digest):
            location.file.pinned_digests.discard(digest)

    def remove(self, digest: bytes) -> None:
        self.unpin(digest)
        if location := self._locations.pop(digest, None):
            location.file.digests.remove(digest)
            if not location.file.digests:
                self._files.remove(location.file)

    def _append(self, digest: bytes, data: bytes | memoryview) -> bool:
        if sum(file.size for file in self._files) + len(data) > self._budget_bytes:
            return False
        try:
            has_room = self._files and self._files[-1].size < self._file_bytes
            file = self._files[-1] if has_room else self._create_file()
            if os.pwrite(file.descriptor, data, file.size) != len(data):
                return False
        except OSError:
            return False
        if not has_room:  # Only now: the eviction of an empty file would free nothing.
            self._files.append(file)
        self._locations[digest] = Location(file, file.size, len(data), _compute_checksums(data))
        file.digests.add(digest)
        file.size += len(data)
        return True

    def _create_file(self) -> CacheFile:
        with tempfile.TemporaryFile(dir=self._directory) as file:
            return CacheFile(os.dup(file.fileno()))

    def _evict_file(self) -> bool:
        for file in self._files:
            if not file.pinned_digests:
                self._files.remove(file)
                for digest in file.digests:
                    del self._locations[digest]
                return True
        return False
