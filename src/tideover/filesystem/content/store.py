"""The bytes of the inodes on one group, as sparse arrays that have no size of their own.

A write changes a *dirty* copy of its block, in memory. *Sealing* turns that block's new bytes into
a chunk and updates the block table, so no byte is hashed or uploaded twice.
"""

import array
from collections import OrderedDict, defaultdict
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass

from tideover.errors import ProgramError
from tideover.filesystem.content.chunk_pool import ChunkPool
from tideover.filesystem.content.extents import (
    BLOCK_BYTES,
    Block,
    BlockKey,
    Extent,
    InputBase,
    count_base_bytes,
    cover_range,
    find_overlap,
    open_base_table,
    open_block_table,
    replace_range,
    split_range,
)
from tideover.filesystem.inputs.records import SPAN_BYTES
from tideover.filesystem.records import SystemCallError
from tideover.filesystem.tables import TableSet

MAX_DIRTY_BYTES = 16 << 20
# The limit while the oldest dirty block has filled gaps. The ranks that share a block reach it at
# different times, and each one that finds it sealed has it read, hashed and stored again.
MAX_INCOMPLETE_BYTES = 128 << 20
MAX_CACHED_BLOCK_COUNT = 32
# With less for each rank, concurrent writers' blocks are sealed before they are full.
DIRTY_BYTES_PER_RANK = 3 * BLOCK_BYTES // 2
# Beyond this, blocks are sealed early, so that a cut does not seal all of many small files.
MAX_DIRTY_BLOCK_COUNT = 4096
# A block with more extents is read and written whole at its next change.
MAX_EXTENT_COUNT = 256
_MIN_DENSE_COUNT = 16  # So many writes within a quarter of a block share one extent.
# New blocks of at most this size share a chunk. Appends do not: the reader of one growing file
# would have to fetch the appends to all others.
MAX_PACKED_BYTES = 64 << 10

ReadInput = Callable[[bytes, int, int], Awaitable[bytes]]


@dataclass(slots=True)
class _DirtyBlock:
    extents: Block
    allocated_bytes: int = 0
    written_bytes: int = 0
    has_filled_gaps: bool = False


class ContentStore:
    """An unknown inode is all holes. Calls may be concurrent, and may wait.

    Their only `OSError` is that of `waits.REFUSAL_ERRNO`, after which a write may be partial.
    """

    def __init__(
        self, pool: ChunkPool, read_input: ReadInput, max_dirty_bytes: int, rank_count: int
    ) -> None:
        needed_bytes = max(MAX_DIRTY_BYTES, rank_count * DIRTY_BYTES_PER_RANK)
        self._max_dirty_bytes = min(max_dirty_bytes, needed_bytes)
        self._max_incomplete_bytes = min(max_dirty_bytes, max(needed_bytes, MAX_INCOMPLETE_BYTES))
        self._cached_blocks: dict[BlockKey, tuple[Block, InputBase | None, bytes]] = {}
        self._pool = pool
        self._read_input = read_input
        self._dirty_blocks: OrderedDict[BlockKey, _DirtyBlock] = OrderedDict()  # Oldest first.
        self._dirty_bytes = 0
        self._block_indices: defaultdict[int, set[int]] = defaultdict(set)
        self._unread_bases: set[int] = set()
        self.load(())

    def load(self, segments: Iterable[bytes]) -> None:
        """Start from a result of `save`, before any other call. May raise `CorruptDataError`."""
        self._tables = TableSet(segments)
        self._blocks = open_block_table(self._tables)
        self._bases = open_base_table(self._tables)
        for inode, index in self._blocks:
            self._block_indices[inode].add(index)
        self._pool.retain_all(extent.source for block in self._blocks.values() for extent in block)

    async def read(self, inode: int, offset: int, size: int) -> bytes:
        """Return exactly `size` bytes, as they were at the call. A hole reads as zeros."""
        base, (parts, absent) = self._bases.get(inode), self._read_parts(inode, offset, size)
        for part_index, index, extent in absent:
            parts[part_index] = await self._read_absent(base, index, extent)
        return b"".join(parts)

    async def read_block(self, inode: int, index: int) -> bytes:
        """Like `read`, for a block that several ranks read at about the same time."""
        block, base = self._get_block((inode, index)), self._bases.get(inode)
        cached = self._cached_blocks.pop((inode, index), None)
        if not cached or cached[0] is not block or cached[1] is not base:
            cached = block, base, await self.read(inode, index * BLOCK_BYTES, BLOCK_BYTES)
        self._cached_blocks[inode, index] = cached
        if len(self._cached_blocks) > MAX_CACHED_BLOCK_COUNT:
            del self._cached_blocks[next(iter(self._cached_blocks))]
        return cached[2]

    def read_local(self, inode: int, offset: int, size: int) -> bytes | None:
        """Like `read`, but return None instead of waiting."""
        parts, absent = self._read_parts(inode, offset, size)
        return None if absent else b"".join(parts)

    def _read_parts(
        self, inode: int, offset: int, size: int
    ) -> tuple[list[bytes], list[tuple[int, int, Extent]]]:
        """Return the parts, and for each absent one its index, its block's index and its extent."""
        base, parts = self._bases.get(inode), list[bytes]()
        absent: list[tuple[int, int, Extent]] = []
        for index, start, end in split_range(offset, size):
            for extent in cover_range(self._get_block((inode, index)), start, end):
                if isinstance(extent.source, bytearray):
                    part = bytes(_get_dirty_view(extent))
                elif extent.source:
                    part = self._pool.read_local(extent.source, extent.offset, extent.size) or b""
                else:
                    part = b"" if count_base_bytes(base, index, extent) else bytes(extent.size)
                if not part:
                    absent.append((len(parts), index, extent))
                parts.append(part)
        return parts, absent

    async def write(self, inode: int, offset: int, data: bytes | memoryview) -> None:
        """Wait while the store is too far behind, then write all of `data`."""
        rest = memoryview(data)
        for index, start, end in split_range(offset, len(rest)):
            await self._prepare_write(inode, index)
            self._write_block((inode, index), start, rest[: end - start])
            self._dirty_blocks[inode, index].written_bytes += end - start
            rest = rest[end - start :]

    async def update(
        self, inode: int, offset: int, size: int, change_bytes: Callable[[bytearray, int], int]
    ) -> None:
        """Call `change_bytes` with a buffer that has a range of one block from an index on.

        It returns the number of bytes that it has written. No other call runs between the
        read of the range and its change.
        """
        ((index, start, end),) = split_range(offset, size)
        await self._prepare_write(inode, index)
        while True:
            block, base = self._get_block((inode, index)), self._bases.get(inode)
            first, last = find_overlap(block, start, start + 1)
            # The writers of a block's other ranges are likely to need its start as well.
            missing_start = 0 if start < size else start
            if first < last and isinstance(buffer := (extent := block[first]).source, bytearray):
                if end <= extent.end:
                    break
                if extent.offset + extent.size == len(buffer):
                    missing_start = extent.end
            data = await self.read(inode, offset - start + missing_start, end - missing_start)
            if self._get_block((inode, index)) is block and self._bases.get(inode) is base:
                self._write_block((inode, index), missing_start, memoryview(data))
        dirty = self._dirty_blocks[inode, index]
        dirty.has_filled_gaps = True
        dirty.written_bytes += change_bytes(buffer, extent.offset + start - extent.start)
        dirty.extents = (*block,)  # Other calls compare the block's identity.

    def _get_dirty_limit(self) -> int:
        oldest = next(iter(self._dirty_blocks.values()), None)
        is_incomplete = oldest and oldest.has_filled_gaps and oldest.written_bytes < BLOCK_BYTES
        return self._max_incomplete_bytes if is_incomplete else self._max_dirty_bytes

    async def _prepare_write(self, inode: int, index: int) -> None:
        if inode in self._unread_bases:
            # The read stores a small input with the job, so its publication needs no host.
            if (base := self._bases.get(inode)) and 0 < base.size <= SPAN_BYTES:
                await self._read_base(base, 0, 1)
            self._unread_bases.discard(inode)
        while self._dirty_bytes >= self._get_dirty_limit():
            await self._make_room()
        if len(self._dirty_blocks) > MAX_DIRTY_BLOCK_COUNT and self._pool.has_room():
            self._seal_oldest_blocks()
        while len(block := self._get_block((inode, index))) > MAX_EXTENT_COUNT:
            whole = await self.read(inode, index * BLOCK_BYTES, block[-1].end)
            if self._get_block((inode, index)) is block:
                self._write_block((inode, index), 0, memoryview(whole))

    def can_write_ranges(self, inode: int, offset: int) -> bool:
        """Return False if a `write` at `offset` has other work, which may wait."""
        if inode in self._unread_bases or len(self._dirty_blocks) > MAX_DIRTY_BLOCK_COUNT:
            return False
        return len(self._get_block((inode, offset // BLOCK_BYTES))) <= MAX_EXTENT_COUNT

    def write_ranges(
        self, inode: int, ranges: "array.array[int]", data: bytearray | memoryview
    ) -> None:
        """Write at alternating offsets and sizes, without a wait. The caller bounds the bytes."""
        view, position = memoryview(data), 0
        # The file's offsets that the last dirty buffer holds, and the offset of its first byte.
        buffer, buffer_start, buffer_end, origin = bytearray(), 0, 0, 0
        offsets, dirty = ranges[::2], _DirtyBlock(())
        for number, (offset, size) in enumerate(zip(offsets, ranges[1::2], strict=True)):
            if buffer_start <= offset <= buffer_end - size:
                buffer[offset - origin : offset - origin + size] = view[position : position + size]
                position += size
                dirty.written_bytes += size
                continue
            later = number + _MIN_DENSE_COUNT
            if later < len(offsets) and 0 < offsets[later] - offset < BLOCK_BYTES // 4:
                self._fill_gaps(inode, offset, ranges[-2] + ranges[-1])
            for index, start, end in split_range(offset, size):
                key, block_offset = (inode, index), index * BLOCK_BYTES
                if len(block := self._get_block(key)) > MAX_EXTENT_COUNT and (
                    whole := self.read_local(inode, block_offset, block[-1].end)
                ):
                    self._write_block(key, 0, memoryview(whole))
                extent = self._write_block(key, start, view[position : position + end - start])
                position, dirty = position + end - start, self._dirty_blocks[key]
                dirty.written_bytes += end - start
            assert isinstance(extent.source, bytearray)
            buffer, buffer_start = extent.source, block_offset + extent.start
            buffer_end, origin = block_offset + extent.end, buffer_start - extent.offset

    def _fill_gaps(self, inode: int, offset: int, end_offset: int) -> None:
        """Put a range, as far as it is in one block, into one dirty buffer, unless that waits."""
        index, start = divmod(offset, BLOCK_BYTES)
        end, block = min(end_offset - offset + start, BLOCK_BYTES), self._get_block((inode, index))
        first, last = find_overlap(block, start, start + 1)
        if first < last and isinstance(block[first].source, bytearray):
            start = block[first].end
        has_room = self._dirty_bytes < self._max_incomplete_bytes and start < end
        if has_room and (data := self.read_local(inode, index * BLOCK_BYTES + start, end - start)):
            self._write_block((inode, index), start, memoryview(data))
            self._dirty_blocks[inode, index].has_filled_gaps = True

    def get_shared_capacity(self) -> int:
        """Return the bytes that writes to different files take without a wait for the store."""
        return self._get_dirty_limit() - self._dirty_bytes

    async def truncate(self, inode: int, size: int) -> None:
        """Make all bytes from `size` on a hole."""
        if (base := self._bases.get(inode)) and size < base.size:
            self._bases[inode] = InputBase(base.path, size)
        last_index, end = divmod(size, BLOCK_BYTES)
        for index in [item for item in self._block_indices.get(inode, ()) if item >= last_index]:
            key, start = (inode, index), end if index == last_index else 0
            if block := replace_range(self._get_block(key), start, BLOCK_BYTES):
                self._open_dirty_block(key).extents = block
            else:
                self._store_block(key, ())

    def list_blocks(self, inode: int, indices: range) -> list[int]:
        """Return those of `indices` whose blocks have been written."""
        written = self._block_indices.get(inode, ())
        if len(written) < len(indices):
            return [index for index in written if index in indices]
        return [index for index in indices if index in written]

    def adopt_input(self, inode: int, path: bytes, size: int) -> None:
        """Let the first `size` bytes of `inode` read as the host's file `path`."""
        self._bases[inode] = InputBase(path, size)
        self._unread_bases.add(inode)

    def delete(self, inode: int) -> None:
        self._bases.pop(inode, None)
        self._unread_bases.discard(inode)
        for index in list(self._block_indices.get(inode, ())):
            self._store_block((inode, index), ())

    def save(self) -> list[bytes]:
        """Seal all dirty blocks, and return the segments of the tables."""
        self._cached_blocks.clear()
        while self._dirty_blocks:
            self._seal_oldest_blocks()
        return self._tables.save()

    async def _make_room(self) -> None:
        """Seal up to half of the dirty bytes, since each upload interrupts the deferred writes."""
        await self._pool.wait_for_room()
        self._seal_oldest_blocks()
        while self._dirty_bytes > self._get_dirty_limit() // 2 and self._pool.has_room():
            self._seal_oldest_blocks()

    async def _read_absent(self, base: InputBase | None, index: int, extent: Extent) -> bytes:
        if extent.source:
            return (
                self._pool.read_local(extent.source, extent.offset, extent.size)
                or (
                    (await self._pool.fetch(extent.source))[
                        extent.offset : extent.offset + extent.size
                    ]
                )
            )
        assert base is not None
        offset, size = index * BLOCK_BYTES + extent.start, count_base_bytes(base, index, extent)
        return (await self._read_base(base, offset, size)).ljust(extent.size, b"\0")

    async def _read_base(self, base: InputBase, offset: int, size: int) -> bytes:
        try:
            return await self._read_input(base.path, offset, size)
        except SystemCallError:
            raise
        except OSError as error:
            message = f"the program changed an input that cannot be read: {error}"
            raise ProgramError(message) from error

    def _get_block(self, key: BlockKey) -> Block:
        dirty = self._dirty_blocks.get(key)
        return dirty.extents if dirty else self._blocks.get(key, ())

    def _open_dirty_block(self, key: BlockKey) -> _DirtyBlock:
        if key not in self._dirty_blocks:
            self._dirty_blocks[key] = _DirtyBlock(self._blocks.get(key, ()))
            self._block_indices[key[0]].add(key[1])
        return self._dirty_blocks[key]

    def _write_block(self, key: BlockKey, start: int, data: memoryview) -> Extent:
        dirty, end = self._open_dirty_block(key), start + len(data)
        first, last = find_overlap(dirty.extents, start - 1, start)
        previous = dirty.extents[first] if first < last else None
        if (
            previous
            and isinstance(buffer := previous.source, bytearray)
            and (end <= previous.end or previous.offset + previous.size == len(buffer))
        ):
            previous_bytes, offset = len(buffer), previous.offset + start - previous.start
            # An assignment to a slice of the buffer itself would copy `data` twice.
            if inner_bytes := min(len(data), previous_bytes - offset):
                memoryview(buffer)[offset : offset + inner_bytes] = data[:inner_bytes]
            buffer += data[inner_bytes:]
            extent = Extent(previous.start, max(end, previous.end), buffer, previous.offset)
            new_bytes = len(buffer) - previous_bytes
        else:
            extent, new_bytes = Extent(start, end, bytearray(data)), len(data)  # type: ignore[arg-type]
        dirty.extents = replace_range(dirty.extents, extent.start, extent.end, extent)
        # Buffers that later writes have replaced are free already.
        new_bytes = min(new_bytes, BLOCK_BYTES - dirty.allocated_bytes)
        dirty.allocated_bytes += new_bytes
        self._dirty_bytes += new_bytes
        return extent

    def _seal_oldest_blocks(self) -> None:
        """Create at most one chunk."""
        keys, byte_count = list[BlockKey](), 0
        for key, dirty in self._dirty_blocks.items():
            if key in self._blocks or dirty.allocated_bytes > MAX_PACKED_BYTES:
                keys = keys or [key]
                break
            if (byte_count := byte_count + dirty.allocated_bytes) > BLOCK_BYTES:
                break
            keys.append(key)
        blocks = [self._dirty_blocks[key].extents for key in keys]
        views = [
            _get_dirty_view(extent)
            for block in blocks
            for extent in block
            if isinstance(extent.source, bytearray)
        ]
        data = views[0] if len(views) == 1 else b"".join(views)
        digest, offset = self._pool.add(data) if data else b"", 0
        for key, block in zip(keys, blocks, strict=True):
            sealed: list[Extent] = []
            for extent in block:
                if isinstance(extent.source, bytearray):
                    sealed.append(Extent(extent.start, extent.end, digest, offset))
                    offset += extent.size
                else:
                    sealed.append(extent)
            self._store_block(key, _merge_extents(sealed))

    def _store_block(self, key: BlockKey, block: Block) -> None:
        """Replace the block's row and its dirty copy."""
        if dirty := self._dirty_blocks.pop(key, None):
            self._dirty_bytes -= dirty.allocated_bytes
        for extent in block:
            self._pool.retain(extent.source)
        for extent in self._blocks.pop(key, ()):
            self._pool.release(extent.source)
        if block:
            self._blocks[key] = block
            return
        self._block_indices[key[0]].remove(key[1])
        if not self._block_indices[key[0]]:
            del self._block_indices[key[0]]


def _get_dirty_view(extent: Extent) -> memoryview:
    return memoryview(extent.source)[extent.offset : extent.offset + extent.size]


def _merge_extents(extents: list[Extent]) -> Block:
    merged: list[Extent] = []
    for extent in extents:
        last = merged[-1] if merged else None
        if last and (last.end, last.source, last.offset + last.size) == (
            extent.start,
            extent.source,
            extent.offset,
        ):
            merged[-1] = Extent(last.start, extent.end, last.source, last.offset)
        else:
            merged.append(extent)
    return tuple(merged)
