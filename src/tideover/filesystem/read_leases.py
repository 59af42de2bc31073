"""Copies of the ranges that a group has read from others, which all its ranks share.

The home registers a reader before the bytes are read, and a change recalls the copies after its
bytes are stored, and before it returns. A copy has only bytes below the file's size. No snapshot
has either side, so a group drops its copies whenever a home may be replaced.
"""

import asyncio
import dataclasses
from collections.abc import Awaitable, Callable

from tideover.filesystem.concurrency import gather_results
from tideover.filesystem.content.extents import BLOCK_BYTES
from tideover.filesystem.context import ServerContext
from tideover.filesystem.peers import repeatable
from tideover.support.alignment import round_up

MIN_COPY_BYTES = 64 << 10
MAX_CACHE_BYTES = 32 << 20
_GROWTH_FACTOR = 4
_MAX_SKIP_COUNT = 256
# After that many reads without a hit, only one small read in each period asks for a copy.
_MAX_MISS_COUNT, _PROBE_PERIOD = 128, 8

# Gets a range around the read. Returns whether it has a lease, and its bytes, or else the read's.
RequestCopy = Callable[[int, int], Awaitable[tuple[bool, bytes]]]


@dataclasses.dataclass(slots=True, eq=False)
class Copy:
    """Until `is_loaded` is set, `end` is that of the request."""

    inode: int
    start: int
    end: int
    data: bytes = b""
    is_loaded: asyncio.Event = dataclasses.field(default_factory=asyncio.Event)
    drop_callbacks: dict[int, Callable[[], None]] = dataclasses.field(default_factory=dict)


@dataclasses.dataclass(slots=True)
class _Reader:
    """A group's state of one file. After a recall, `skip_count` reads ask for no lease."""

    copies: list[Copy] = dataclasses.field(default_factory=list)
    skip_count: int = 0
    last_skip_count: int = 0
    miss_count: int = 0  # The reads since the last one that has found a copy.


class ReadLeases:
    def __init__(self, context: ServerContext) -> None:
        self._call = context.peers.call
        self._readers: dict[int, _Reader] = {}
        self._copy_sizes: dict[Copy, int] = {}  # The valid ones, oldest first.
        self._cached_bytes = 0
        self._grants: dict[int, dict[int, range]] = {}  # By inode and group: a range with all.
        context.peers.register_service(self)

    # On the group of the program.

    def find_copy(self, inode: int, offset: int, size: int) -> Copy | None:
        """The result may still be loading."""
        for copy in reversed(self._readers[inode].copies) if inode in self._readers else ():
            if copy.start <= offset <= copy.end - size:
                self._readers[inode].miss_count = 0
                return copy
        return None

    async def try_read(
        self, inode: int, offset: int, size: int, request_copy: RequestCopy
    ) -> bytes | None:
        """Return None if the read is to be made without a lease."""
        if copy := self.find_copy(inode, offset, size):
            await copy.is_loaded.wait()
            if copy in self._copy_sizes and offset + size <= copy.end:
                return copy.data[offset - copy.start : offset - copy.start + size]
        reader = self._readers.setdefault(inode, _Reader())
        reader.miss_count += 1
        is_scattered = reader.miss_count > _MAX_MISS_COUNT and size < MIN_COPY_BYTES
        if copy or reader.skip_count or (is_scattered and reader.miss_count % _PROBE_PERIOD):
            reader.skip_count = max(0, reader.skip_count - 1)
            return None
        copy = self._add_copy(inode, reader, offset, size)
        try:
            has_lease, data = await request_copy(copy.start, copy.end - copy.start)
            if has_lease:
                copy.data, copy.end = data, copy.start + len(data)
        finally:
            if not copy.data:
                self._drop_copy(copy)
            copy.is_loaded.set()
        return data[offset - copy.start : offset - copy.start + size] if has_lease else data

    def drop_copies(self, inode: int | None = None) -> None:
        """Forget `inode`, or all files."""
        for key in list(self._readers) if inode is None else self._readers.keys() & {inode}:
            for copy in self._readers[key].copies.copy():
                self._drop_copy(copy)
            del self._readers[key]

    @repeatable
    async def recall_copies(self, inode: int) -> None:
        if (reader := self._readers.get(inode)) and reader.copies:
            skip_count = min(2 * reader.last_skip_count + 1, _MAX_SKIP_COUNT)
            self.drop_copies(inode)
            self._readers[inode] = _Reader([], skip_count, skip_count)

    def _add_copy(self, inode: int, reader: _Reader, offset: int, size: int) -> Copy:
        """A copy is larger than the one before it, but needs no block that the read does not."""
        byte_count = MIN_COPY_BYTES
        for other in reader.copies:
            other_bytes = other.end - other.start
            if other.start < offset <= other.end + other_bytes and offset + size > other.end:
                byte_count = max(byte_count, _GROWTH_FACTOR * other_bytes, 2 * size)
        start = offset - offset % MIN_COPY_BYTES if size < MIN_COPY_BYTES else offset
        end = min(max(start + byte_count, offset + size), round_up(offset + size, BLOCK_BYTES))
        reader.copies.append(copy := Copy(inode, start, end))
        self._copy_sizes[copy] = max(end - start, MIN_COPY_BYTES)
        self._cached_bytes += self._copy_sizes[copy]
        while self._cached_bytes > MAX_CACHE_BYTES:
            self._drop_copy(next(iter(self._copy_sizes)))
        return copy

    def _drop_copy(self, copy: Copy) -> None:
        if copy in self._copy_sizes:
            self._cached_bytes -= self._copy_sizes.pop(copy)
            self._readers[copy.inode].copies.remove(copy)
            while copy.drop_callbacks:
                copy.drop_callbacks.popitem()[1]()

    # On the home.

    def grant_lease(self, inode: int, group: int, start: int, end: int) -> None:
        if start < end:
            grants = self._grants.setdefault(inode, {})
            former = grants.get(group, range(start, end))
            grants[group] = range(min(start, former.start), max(end, former.stop))

    def find_granted_end(self, inode: int) -> int:
        """Return the offset from which no group has a copy."""
        return max((item.stop for item in self._grants.get(inode, {}).values()), default=0)

    def list_readers(self, inode: int, start: int, end: int) -> list[int]:
        grants = self._grants.get(inode, {}).items()
        return [group for group, item in grants if item.start < end and start < item.stop]

    async def recall_range(self, inode: int, start: int, end: int) -> None:
        async def recall_grant(group: int, grant: range) -> None:
            await self._call(group, self.recall_copies, inode)
            if self._grants.get(inode, {}).get(group) is grant:  # Otherwise it has read again.
                del self._grants[inode][group]

        if groups := self.list_readers(inode, start, end):
            grants = self._grants[inode]
            await gather_results([recall_grant(group, grants[group]) for group in groups])

    def delete_file(self, inode: int) -> None:
        self._grants.pop(inode, None)
