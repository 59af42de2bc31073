"""The map from a file's offsets to chunks.

A file is divided into blocks, and a block is a sorted tuple of extents that do not overlap. A byte
that no extent covers is that of the file's `InputBase` if there is one, and otherwise zero.
"""

import bisect
import operator
from collections.abc import Iterator

import msgspec

from tideover.filesystem.tables import Table, TableSet

BLOCK_BYTES = 1 << 20

BlockKey = tuple[int, int]  # An inode, and the index of a block.


class Extent(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The block's bytes from `start` to `end` are those of `source` from `offset` on.

    `source` is a chunk's digest, or empty for a gap. Only in a dirty block, which is never saved,
    it can be a `bytearray` with the bytes themselves.
    """

    start: int
    end: int
    source: bytes = b""
    offset: int = 0

    @property
    def size(self) -> int:
        return self.end - self.start

    def clip(self, start: int, end: int) -> "Extent":
        """Return the part between `start` and `end`, which must not be empty."""
        start = max(start, self.start)
        return Extent(start, min(end, self.end), self.source, self.offset + start - self.start)


class InputBase(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The first `size` bytes of the host's file `path` show through a file's gaps."""

    path: bytes
    size: int


Block = tuple[Extent, ...]
_get_start, _get_end = operator.attrgetter("start"), operator.attrgetter("end")


def open_block_table(tables: TableSet) -> Table[BlockKey, Block]:
    return tables.open_table("blocks", BlockKey, Block)


def open_base_table(tables: TableSet) -> Table[int, InputBase]:
    return tables.open_table("bases", int, InputBase)


def split_range(offset: int, size: int) -> Iterator[tuple[int, int, int]]:
    """Yield the index of each block of a file's range, and the range's start and end in it."""
    end = offset + size
    for index in range(offset // BLOCK_BYTES, -(-end // BLOCK_BYTES) if size > 0 else 0):
        base = index * BLOCK_BYTES
        yield index, max(offset - base, 0), min(end - base, BLOCK_BYTES)


def find_overlap(block: Block, start: int, end: int) -> tuple[int, int]:
    """Return the slice of the extents that overlap the range."""
    first = bisect.bisect_right(block, start, key=_get_end)
    return first, bisect.bisect_left(block, end, first, key=_get_start)


def replace_range(block: Block, start: int, end: int, *extents: Extent) -> Block:
    """Return `block` with only `extents` between `start` and `end`."""
    first, last = find_overlap(block, start, end)
    if first < last and block[first].start < start:
        extents = (block[first].clip(0, start), *extents)
    if first < last and block[last - 1].end > end:
        extents = (*extents, block[last - 1].clip(end, BLOCK_BYTES))
    return block[:first] + extents + block[last:]


def cover_range(block: Block, start: int, end: int) -> Iterator[Extent]:
    """Yield consecutive extents, gaps included, that cover exactly the range."""
    first, last = find_overlap(block, start, end)
    for extent in block[first:last]:
        if extent.start > start:
            yield Extent(start, extent.start)
        yield extent.clip(start, end)
        start = extent.end
    if start < end:
        yield Extent(start, end)


def count_base_bytes(base: InputBase | None, index: int, gap: Extent) -> int:
    """Return how many leading bytes of `gap` in block `index` are those of `base`."""
    return max(0, min(gap.size, base.size - index * BLOCK_BYTES - gap.start)) if base else 0
