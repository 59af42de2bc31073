"""Reports the holes of files, for `st_blocks`, SEEK_DATA and SEEK_HOLE.

A hole consists of whole blocks that no write has touched. The extents within a block depend on the
times of checkpoints, so a program must not see them.
"""

import errno
import itertools
import stat
from collections.abc import Iterable

from tideover.filesystem.concurrency import gather_results
from tideover.filesystem.content.extents import BLOCK_BYTES
from tideover.filesystem.context import ServerContext
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.peers import remote, repeatable
from tideover.filesystem.records import STRIPE_BYTES, Inode, raise_errno
from tideover.filesystem.tables import Table

_STRIPE_BLOCK_COUNT = STRIPE_BYTES // BLOCK_BYTES


class Holes:
    """The caller has recalled the file's leases, and has had its mapped pages written back."""

    def __init__(
        self, context: ServerContext, inodes: Inodes, stripes: Table[int, dict[int, int]]
    ) -> None:
        self._context, self._inodes, self._stripes = context, inodes, stripes
        inodes.count_hole_bytes = self._count_hole_bytes
        context.peers.register_service(self)

    def _count_hole_bytes(self, inode: int, record: Inode) -> int:
        """Return a lower bound that needs no call: a stripe with a group counts as written.

        So does the last block, since GNU tar reads nothing of a file that has no blocks.
        """
        if record.size <= BLOCK_BYTES or not (record.has_content and stat.S_ISREG(record.mode)):
            return 0
        start = -(-max(record.input_size, record.allocated_size) // BLOCK_BYTES)
        end = (record.size - 1) // BLOCK_BYTES
        first_end = min(end, _STRIPE_BLOCK_COUNT)
        first_count = first_end - start - len(self._list_blocks(inode, start, first_end))
        stripes = self._stripes.get(inode, {})
        later_count = end - max(start, _STRIPE_BLOCK_COUNT) - len(stripes) * _STRIPE_BLOCK_COUNT
        if end // _STRIPE_BLOCK_COUNT in stripes:  # It has fewer blocks before `end`.
            later_count += _STRIPE_BLOCK_COUNT - end % _STRIPE_BLOCK_COUNT
        return (max(first_count, 0) + max(later_count, 0)) * BLOCK_BYTES

    @remote
    async def find_offset(self, inode: int, offset: int, is_data: bool) -> int:
        """On the home, return the first offset from `offset` on in data, or else in a hole."""
        record = self._inodes.get_record(inode)
        size, input_size = record.size, record.input_size if record.has_content else record.size
        if not 0 <= offset < size:
            raise_errno(errno.ENXIO)
        start, input_end = offset // BLOCK_BYTES, -(-input_size // BLOCK_BYTES)
        if is_data and start < input_end:
            return offset
        start, count = max(start, input_end), _STRIPE_BLOCK_COUNT
        while start * BLOCK_BYTES < size:
            indices = await self._gather_blocks(inode, start, start + count)
            holes = (index for index in range(start, start + count) if index not in indices)
            if (index := min(indices, default=None) if is_data else next(holes, None)) is not None:
                start = index
                break
            start, count = start + count, 2 * count
        if is_data and start * BLOCK_BYTES >= size:
            raise_errno(errno.ENXIO)
        return min(max(offset, start * BLOCK_BYTES), size)

    async def _gather_blocks(self, inode: int, start: int, end: int) -> set[int]:
        stripes, call = self._stripes.get(inode, {}), self._context.peers.call
        window = range(start // _STRIPE_BLOCK_COUNT, -(-end // _STRIPE_BLOCK_COUNT))
        indices: Iterable[int] = window if len(window) < len(stripes) else stripes
        groups = {stripes[index] for index in indices if index in stripes and index in window}
        groups.add(self._context.placement.group)
        calls = [call(group, self.list_written_blocks, inode, start, end) for group in groups]
        return set(itertools.chain.from_iterable(await gather_results(calls)))

    @repeatable
    async def list_written_blocks(self, inode: int, start: int, end: int) -> list[int]:
        return self._list_blocks(inode, start, end)

    def _list_blocks(self, inode: int, start: int, end: int) -> list[int]:
        return self._context.contents.list_blocks(inode, range(start, end))
