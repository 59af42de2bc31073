"""Reads and writes a list of ranges in one request of the kernel. See journal/mpi-io.md.

MPI-IO sends `LIST_IOCTL`, which fails unless the descriptor takes lists, and then reads or writes
at `LIST_OFFSET` plus the first range's offset. No file reaches there. A read gets the data of the
ioctl's list, up to the end of the file. A write has the list's size, the list and its data. It
returns 0, so that the kernel keeps the file's size.

Both calls can be restarted. After a restore the read fails with ENODATA, and the rank repeats both.
"""

import ctypes
import errno
import functools
import struct
from collections import defaultdict
from collections.abc import Iterator

import msgspec

from tideover.filesystem import kernel_protocol as fuse
from tideover.filesystem import range_kernels
from tideover.filesystem.concurrency import gather_results
from tideover.filesystem.content.extents import BLOCK_BYTES
from tideover.filesystem.context import ServerContext
from tideover.filesystem.device import Request
from tideover.filesystem.file_data import Extent, FileData
from tideover.filesystem.mailbox_requests import MailboxRequests, is_mailbox_offset
from tideover.filesystem.peers import remote, repeatable
from tideover.filesystem.records import MAX_FILE_BYTES, STRIPE_BYTES, is_private, raise_errno
from tideover.mpi.data_plane.ranges import (
    IOCTL_SIZE_SHIFT,
    LIST_IOCTL,
    LIST_OFFSET,
    Cursor,
    RangeList,
)
from tideover.native.build import RANGES
from tideover.paging.library import get_function

# A block's ranges are accessed one by one up to these numbers, and otherwise through their span.
MAX_SINGLE_WRITE_COUNT, MAX_SINGLE_READ_COUNT = 16, 4
_MAX_SPAN_BYTES = 1 << 30
_SERIES = struct.Struct("<4q")
_IOCTL_SIZE_MASK = 0x3FFF << IOCTL_SIZE_SHIFT


class Part(msgspec.Struct, array_like=True):
    """The `ranges` of a list in one block, which reach from `offset` to `end`."""

    offset: int
    end: int
    ranges: bytes
    range_count: int
    byte_count: int

    def iterate_ranges(self) -> Iterator[tuple[int, int]]:
        for offset, size, count, stride in _SERIES.iter_unpack(self.ranges):
            yield from ((offset + index * stride, size) for index in range(count))


def is_list_offset(offset: int) -> bool:
    """Return whether `RangeRequests` serves a read or a write at `offset`."""
    return 0 <= offset - LIST_OFFSET < MAX_FILE_BYTES or is_mailbox_offset(offset)


def is_list_ioctl(command: int) -> bool:
    return command & ~_IOCTL_SIZE_MASK == LIST_IOCTL


def _get_address(buffer: bytes | bytearray) -> int:
    if isinstance(buffer, bytearray):
        return ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    return ctypes.c_void_p.from_buffer(ctypes.c_char_p(buffer)).value or 0


class RangeRequests:
    def __init__(self, context: ServerContext, data: FileData) -> None:
        self._context, self._data = context, data
        self._call, self._group = context.peers.call, context.placement.group
        self._read_lists: dict[int, tuple[int, list[Part]]] = {}  # An inode, by thread.
        self._mailboxes = MailboxRequests(context, data)
        self._cursor, self._ranges = Cursor.create(), RangeList.create()
        self._check_list = get_function(range_kernels.check_list, RANGES)
        self._take_part = get_function(range_kernels.take_part, RANGES)
        self._copy_part = get_function(range_kernels.copy_part, RANGES)
        context.peers.register_service(self)

    # On the group of the program.

    def accept_list(self, request: Request) -> None:
        """Serve `LIST_IOCTL`, of a descriptor that bypasses the page cache."""
        self._check_uncached(request.inode)
        if ranges := request.body[fuse.IOCTL_IN.size :]:
            if self._context.kernel[request.inode].get_input_path() is not None:
                raise_errno(errno.ENOTTY)
            self._read_lists[request.pid] = request.inode, self._split_list(ranges)

    async def read(self, request: Request, offset: int, size: int) -> bytes:
        if is_mailbox_offset(offset):
            self._check_uncached(request.inode)
            return await self._mailboxes.read(request.inode, offset, size, request.pid)
        inode, parts = self._read_lists.get(request.pid, (0, []))
        if inode != request.inode:
            raise_errno(errno.ENODATA)
        if not parts:  # The rank tries to continue a short read.
            return b""
        start, home = parts[0].offset, self._context.placement.get_home(inode)
        if (offset - LIST_OFFSET, size) != (start, sum(part.byte_count for part in parts)):
            raise_errno(errno.EINVAL)  # The kernel has split the read.
        relay = home if parts[-1].end <= STRIPE_BYTES else self._group
        data = await self._call(relay, self.read_list, inode, parts, self._group)
        self._read_lists[request.pid] = inode, []
        return data

    async def write(self, request: Request) -> int:
        """Return the end of the last range."""
        inode, offset = request.inode, fuse.TRANSFER_IN.unpack_from(request.body)[1]
        self._check_uncached(inode)
        if (session := self._context.kernel[inode].session) and session.has_append_handle:
            raise_errno(errno.ENOTTY)  # The offset after an append follows from the kernel's size.
        if is_mailbox_offset(offset):
            end = await self._mailboxes.write(inode, offset, request.data, request.pid)
        else:
            end = await self._write_message(inode, request.data)
        self._check_uncached(inode)  # If a process has mapped the file meanwhile, the rank repeats.
        return end

    async def _write_message(self, inode: int, message: bytes) -> int:
        data_offset = 8 + int.from_bytes(message[:8], "little")
        parts, data = self._split_list(message[8:data_offset]), message[data_offset:]
        if len(data) != sum(part.byte_count for part in parts):
            raise_errno(errno.EINVAL)
        home = self._context.placement.get_home(inode)
        relay = home if parts[-1].end <= STRIPE_BYTES else self._group
        await self._call(relay, self.write_list, inode, parts, data, self._group)
        return parts[-1].end

    def _check_uncached(self, inode: int) -> None:
        """The kernel writes back and drops only the pages at a call's own offset."""
        session = self._context.kernel[inode].session
        is_cached = not session or session.has_mapping or session.registered_as_writable is not None
        if is_cached or is_private(inode):
            raise_errno(errno.ENOTTY)

    def _split_list(self, ranges: bytes) -> list[Part]:
        cursor, taken, parts = self._cursor, self._ranges, []
        is_valid = self._check_list(_get_address(ranges), len(ranges), cursor, taken)
        if not is_valid or taken.end - cursor.offset > _MAX_SPAN_BYTES:
            raise_errno(errno.EINVAL)
        while cursor.size:
            parts.append(self._take_next_part(cursor.offset | BLOCK_BYTES - 1))
        return parts

    def _take_next_part(self, last_offset: int) -> Part:
        offset, taken = self._cursor.offset, self._ranges
        byte_count = self._take_part(self._cursor, taken, last_offset + 1)
        ranges = ctypes.string_at(taken.address, taken.size)
        return Part(offset, taken.end, ranges, taken.range_count, byte_count)

    # On the group of the program, or on the home.

    @remote
    async def read_list(self, inode: int, parts: list[Part], reader: int) -> bytes:
        start, home = parts[0].offset, self._context.placement.get_home(inode)
        size = parts[-1].end - start
        extents = await self._call(home, self._data.locate_range, inode, start, size, reader)
        end = sum(extents[-1][1:]) if extents else 0
        if (parts := [part for part in parts if part.offset < end]) and parts[-1].end > end:
            ranges = parts[-1].ranges
            self._check_list(_get_address(ranges), len(ranges), self._cursor, self._ranges)
            parts[-1] = self._take_next_part(end - 1)
        indices = _group_by_owner(parts, extents)
        calls = [
            self._call(group, self.read_parts, inode, [parts[index] for index in group_indices])
            for group, group_indices in indices.items()
        ]
        results: dict[int, bytes] = {}
        for group_indices, data in zip(indices.values(), await gather_results(calls), strict=True):
            results.update(zip(group_indices, data, strict=True))
        return b"".join([results[index] for index in range(len(parts))])

    @remote
    async def write_list(self, inode: int, parts: list[Part], data: bytes, writer: int) -> None:
        start, home = parts[0].offset, self._context.placement.get_home(inode)
        arguments = inode, start, parts[-1].end - start, writer
        extents = await self._call(home, self._data.allocate_range, *arguments, None)
        pairs, position = [], 0
        for part in parts:
            pairs.append((part, data[position : position + part.byte_count]))
            position += part.byte_count
        await gather_results(
            [
                self._call(group, self.write_parts, inode, [pairs[index] for index in indices])
                for group, indices in _group_by_owner(parts, extents).items()
            ]
        )
        await self._call(home, self._data.commit_range, *arguments, data[-1:])

    # On the group of a stripe.

    @repeatable
    async def read_parts(self, inode: int, parts: list[Part]) -> list[bytes]:
        contents, results = self._context.contents, []
        for part in parts:
            if part.range_count <= MAX_SINGLE_READ_COUNT:
                ranges = part.iterate_ranges()
                results.append(b"".join([await contents.read(inode, *item) for item in ranges]))
                continue
            if part.end - part.offset > max(BLOCK_BYTES // 4, 2 * part.byte_count):
                span = await contents.read_block(inode, part.offset // BLOCK_BYTES)
                index = part.offset % BLOCK_BYTES
            else:
                span, index = await contents.read(inode, part.offset, part.end - part.offset), 0
            self._copy_data(part, data := bytearray(part.byte_count), span, index, is_packing=True)
            results.append(bytes(data))
        return results

    @remote
    async def write_parts(self, inode: int, pairs: list[tuple[Part, bytes]]) -> None:
        contents = self._context.contents
        for part, data in pairs:
            if part.range_count > MAX_SINGLE_WRITE_COUNT:
                scatter_data = functools.partial(self._copy_data, part, data)
                await contents.update(inode, part.offset, part.end - part.offset, scatter_data)
                continue
            position = 0
            for offset, size in part.iterate_ranges():
                await contents.write(inode, offset, data[position : position + size])
                position += size

    def _copy_data(
        self,
        part: Part,
        data: bytes | bytearray,
        span: bytes | bytearray,
        index: int,
        is_packing: bool = False,
    ) -> int:
        """`span` has the file's bytes from `part.offset` on at `index`. Return those of `data`."""
        assert len(data) == part.byte_count and len(span) >= index + part.end - part.offset
        ranges, origin = part.ranges, _get_address(span) + index - part.offset
        self._copy_part(_get_address(ranges), len(ranges), origin, _get_address(data), is_packing)
        return len(data)


def _group_by_owner(parts: list[Part], extents: list[Extent]) -> dict[int, list[int]]:
    """Return the indices of each group's parts."""
    owners = {offset // STRIPE_BYTES: group for group, offset, _ in extents}
    indices: defaultdict[int, list[int]] = defaultdict(list)
    for index, part in enumerate(parts):
        indices[owners[part.offset // STRIPE_BYTES]].append(index)
    return indices
