"""Lends leases to single ranks, as `mpi/data_plane/mailboxes.py` describes."""

import array
import ctypes
import functools
import itertools
import mmap
import os

from tideover.filesystem import range_kernels
from tideover.filesystem.context import ServerContext
from tideover.filesystem.file_data import FileData
from tideover.filesystem.read_leases import Copy
from tideover.filesystem.records import MAX_FILE_BYTES
from tideover.filesystem.write_leases import Lease
from tideover.mpi.data_plane import mailboxes
from tideover.mpi.data_plane.mailboxes import FIELD_MASK, MAILBOX_BYTES, Mailbox
from tideover.native.build import RANGES
from tideover.paging.library import get_function
from tideover.support.memory_order import fence_memory

assert MAX_FILE_BYTES <= 1 << mailboxes.INDEX_SHIFT


def is_mailbox_offset(offset: int) -> bool:
    index = offset - mailboxes.REQUEST_OFFSET >> mailboxes.INDEX_SHIFT
    return 0 <= index < mailboxes.MAX_MAILBOX_COUNT


def _split_offset(offset: int) -> tuple[int, int]:
    return divmod(offset - mailboxes.REQUEST_OFFSET, 1 << mailboxes.INDEX_SHIFT)


class MailboxRequests:
    """`tid` is the id of a request's thread, and its offset is one of `is_mailbox_offset`."""

    def __init__(self, context: ServerContext, data: FileData) -> None:
        self._context, self._data = context, data
        self._close_for_writes = get_function(range_kernels.close_mailbox, RANGES)
        self._serials = itertools.count()
        self._leases: dict[int, Lease] = {}  # By the index of their mailbox.
        self._copies: dict[int, Copy] = {}
        self._memory, self._address = memoryview(b""), 0
        if (descriptor := context.mailbox_descriptor) is not None:
            self._memory = memoryview(mmap.mmap(descriptor, os.fstat(descriptor).st_size))
            self._address = ctypes.addressof(ctypes.c_char.from_buffer(self._memory))

    async def read(self, inode: int, request_offset: int, size: int, tid: int) -> bytes:
        index, offset = _split_offset(request_offset)
        may_lease = self._may_lease(index, tid)
        data = await self._data.read(
            inode, offset, size, is_for_cache=False, may_lease=may_lease, prefers_lease=True
        )
        copy = self._data.read_leases.find_copy(inode, offset, size)
        if copy and copy.data and (token := self._find_token(index, tid)):
            self._open_for_reads(index, token, copy, offset)
        return data

    async def write(self, inode: int, request_offset: int, data: bytes, tid: int) -> int:
        """Return the end of the written range."""
        index, offset = _split_offset(request_offset)
        if not self._may_lease(index, tid) or not await self._data.try_leased_write(
            inode, offset, data, tid, prefers_lease=True
        ):
            await self._data.write(inode, offset, data, is_mapped=False)
        elif (lease := self._data.write_leases.find_thread_lease(tid)) and (
            token := self._find_token(index, tid)
        ):
            self._open_for_writes(index, token, lease)
        return offset + len(data)

    def _may_lease(self, index: int, tid: int) -> bool:
        context = self._context
        is_running = context.device.gate.is_open() and not context.peers.is_isolated
        return is_running and bool(self._find_token(index, tid))

    def _get_mailbox(self, index: int) -> Mailbox:
        return Mailbox(self._address + index * MAILBOX_BYTES)

    def _find_token(self, index: int, tid: int) -> int:
        """Return 0 if the request precedes a restore, or one of another thread."""
        if (index + 1) * MAILBOX_BYTES > len(self._memory):
            return 0
        requesting_tid, token = divmod(self._get_mailbox(index).request, 1 << 32)
        return token if requesting_tid == tid else 0

    def _open_for_reads(self, index: int, token: int, copy: Copy, offset: int) -> None:
        mailbox, start = self._get_mailbox(index), index * MAILBOX_BYTES + mailboxes.COPY_OFFSET
        mailbox.read_state = 0
        fence_memory()
        data = memoryview(copy.data)[offset - copy.start :][: mailboxes.MAX_COPY_BYTES]
        self._memory[start : start + len(data)] = data
        mailbox.read_token, mailbox.read_start, mailbox.read_end = token, offset, offset + len(data)
        mailbox.read_state, self._copies[index] = next(self._serials) + 1, copy
        copy.drop_callbacks[index] = functools.partial(self._close_for_reads, index, copy)

    def _close_for_reads(self, index: int, copy: Copy) -> None:
        if self._copies.get(index) is copy:
            del self._copies[index]
            self._get_mailbox(index).read_state = 0

    def _open_for_writes(self, index: int, token: int, lease: Lease) -> None:
        if index in self._leases:  # Another thread has had the mailbox.
            self._collect_writes(index)
        mailbox, self._leases[index] = self._get_mailbox(index), lease
        lease.collect_writes = functools.partial(self._collect_writes, index)
        mailbox.write_start, mailbox.write_end, mailbox.stride, mailbox.row_bytes = lease.pattern
        mailbox.write_token = token
        mailbox.write_state = next(self._serials) % FIELD_MASK + 1 << mailboxes.SERIAL_SHIFT

    def _collect_writes(self, index: int) -> None:
        lease, mailbox = self._leases.pop(index), self._get_mailbox(index)
        lease.collect_writes, state = None, self._close_for_writes(mailbox)
        if count := state >> mailboxes.COUNT_SHIFT & FIELD_MASK:
            memory, ranges = self._memory[index * MAILBOX_BYTES :], array.array("q")
            ranges.frombytes(memory[mailboxes.RANGES_OFFSET :][: 16 * count])
            data = bytearray(memory[mailboxes.DATA_OFFSET :][: state & FIELD_MASK])
            lease.add_writes(ranges, data, mailbox.time_ns)
