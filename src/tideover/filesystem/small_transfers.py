"""Lets native code answer reads and writes. See journal/native-file-calls.md.

A *slot* is a range of a file that can be written without a wait or an error, or a copy of a range.
Writes are answered at once, and applied together. The event loop calls `finish` before any other
code that can use a file. So no request, peer or snapshot can see the difference.
"""

import array
import ctypes
import errno
import mmap
import os
from collections.abc import Callable
from typing import NamedTuple, Protocol

from tideover.filesystem import kernel_protocol as fuse
from tideover.filesystem import transfer_kernel as kernel
from tideover.filesystem.records import MAX_FILE_BYTES, is_private
from tideover.filesystem.row_patterns import RowPattern
from tideover.filesystem.waiting_kernel import MASK_BYTES, MAX_CPU_COUNT, Waiter
from tideover.native.build import FILE_TRANSFERS
from tideover.native.structures import Int64Array
from tideover.paging.library import get_function

LOG_BYTES = 4 << 20
MAX_SLOT_COUNT = 512
READAHEAD_BYTES = 256 << 10
_MAX_SKIPPED_BYTES = 16 << 10  # Between two reads that start a readahead.
_READ, _WRITE = int(fuse.Opcode.READ), int(fuse.Opcode.WRITE)
_MIN_UNJOINED_BYTES = 128 << 10  # The copy of a larger write takes longer than its own application.
# The memory has the buckets, the slots, the log, and the joined data of one slot.
_BUCKET_BYTES = 8 * kernel.BUCKET_COUNT
_LOG_OFFSET = _BUCKET_BYTES + MAX_SLOT_COUNT * (kernel.SLOT_BYTES + kernel.FILE_BYTES)
_JOINED_OFFSET = _LOG_OFFSET + LOG_BYTES + kernel.REQUEST_BYTES

# Gets alternating offsets and sizes, their data, which it must copy, and the last one's time.
ApplyWrites = Callable[["array.array[int]", memoryview, int], None]


class WritableRange(NamedTuple):
    """It takes up to `byte_count` bytes. Only the file's home knows `file_size`."""

    pattern: RowPattern
    byte_count: int
    file_size: int | None
    apply_writes: ApplyWrites


class ReadableRange(NamedTuple):
    """It has all of a read, unless the file ends before that, at `file_size`."""

    offset: int
    data: bytes
    file_size: int | None


class OpenFiles(Protocol):
    """The part of the request handlers that needs no wait."""

    def find_writable_range(
        self, inode: int, handle: int, offset: int | None, size: int
    ) -> WritableRange | None:
        """Return None if the write needs its handler. An append has no `offset`."""

    def find_readable_range(
        self, inode: int, handle: int, offset: int, size: int, readahead_bytes: int
    ) -> ReadableRange | None: ...

    def get_shared_capacity(self) -> int:
        """Return the bytes that all ranges with a `file_size` take together."""


class SmallTransfers:
    """The slots since the last `finish`."""

    def __init__(self, files: OpenFiles) -> None:
        self._files = files
        self._serve_requests = get_function(kernel.serve_requests, FILE_TRANSFERS)
        self._serve_request = get_function(kernel.serve_request, FILE_TRANSFERS)
        self._add_slot = get_function(kernel.add_slot, FILE_TRANSFERS)
        self._set_range = get_function(kernel.set_range, FILE_TRANSFERS)
        self._collect_writes = get_function(kernel.collect_writes, FILE_TRANSFERS)
        byte_count = _JOINED_OFFSET + LOG_BYTES + kernel.REQUEST_BYTES
        self._memory = memoryview(mmap.mmap(-1, byte_count, flags=mmap.MAP_PRIVATE))
        self._address = _get_address(self._memory)
        self._table = kernel.Table.create()
        self._table.waiter = self._waiter = Waiter.create()
        self._bound_tids, self._mask = array.array("q", [0]) * MAX_CPU_COUNT, bytearray(MASK_BYTES)
        self._waiter.bound_tids = Int64Array(self._bound_tids.buffer_info()[0])
        self._waiter.own_mask = _get_address(self._mask)
        self._table.buckets = Int64Array(self._address)
        self._table.log_limit = self._address + _LOG_OFFSET + LOG_BYTES
        self._ranges = array.array("q", bytes(16 * kernel.MAX_WRITE_COUNT))
        self._write_slots: dict[tuple[int, RowPattern], tuple[kernel.Slot, ApplyWrites]] = {}
        self._read_slots: dict[int, tuple[kernel.Slot, ReadableRange]] = {}  # By handle.
        self._clear_table()

    def set_descriptors(self, device_descriptor: int, epoll_descriptor: int) -> None:
        self._waiter.device_descriptor = device_descriptor
        self._waiter.epoll_descriptor = epoll_descriptor

    def set_bound_thread(self, cpu: int, tid: int) -> None:
        """Record the thread that is bound to `cpu`, or with 0 that none is."""
        if cpu < MAX_CPU_COUNT:
            self._bound_tids[cpu] = tid
            self._waiter.cpu_count = max(self._waiter.cpu_count, cpu + 1)

    def serve(self, timeout_ms: int) -> memoryview | bool:
        """Return the next request that needs its handler, after `finish`. It must be copied.

        Otherwise return whether the other events may be ready. Raise the device's `OSError`.
        """
        result = self._serve_requests(self._table, timeout_ms)
        if result in (kernel.IS_IDLE, kernel.HAS_EVENTS, -errno.EAGAIN):
            return result != kernel.IS_IDLE
        if result < 0:
            raise OSError(-result, os.strerror(-result))
        if result == kernel.IS_FULL:
            self.finish()
            return True
        start = self._table.request - self._address
        request = self._memory[start : start + result]
        if self._serve_with_new_slot(request):
            return True
        self.finish()
        return request

    def finish(self) -> None:
        """Apply the logged writes, and drop all slots."""
        if not self._write_slots and not self._read_slots:
            return
        write_slots, self._write_slots = self._write_slots, {}
        for slot, apply_writes in write_slots.values():
            if slot.byte_count >= slot.write_count * _MIN_UNJOINED_BYTES:
                self._apply_each_write(slot, apply_writes)
            else:
                data = self._memory[_JOINED_OFFSET:][: slot.byte_count]
                ranges_address = self._ranges.buffer_info()[0]
                count = self._collect_writes(slot, ranges_address, _get_address(data))
                apply_writes(self._ranges[:count], data, slot.time_ns)
        self._read_slots.clear()
        self._clear_table()

    def _apply_each_write(self, slot: kernel.Slot, apply_writes: ApplyWrites) -> None:
        write = slot.first_write
        while write:
            data = self._memory[write + kernel.TRANSFER_BYTES - self._address :][: write.size]
            apply_writes(array.array("q", (write.offset, write.size)), data, slot.time_ns)
            write = kernel.Transfer(write.unique)

    def _clear_table(self) -> None:
        self._memory[:_BUCKET_BYTES] = bytes(_BUCKET_BYTES)
        self._table.free_address = self._address + _BUCKET_BYTES
        self._table.request = kernel.Transfer(self._address + _LOG_OFFSET)

    def _serve_with_new_slot(self, request: memoryview) -> bool:
        opcode, _, inode, _ = fuse.IN_HEADER.unpack_from(request)
        slot_count = len(self._write_slots) + len(self._read_slots)
        if (opcode != _READ and opcode != _WRITE) or slot_count == MAX_SLOT_COUNT:
            return False
        fields = fuse.TRANSFER_IN.unpack_from(request, fuse.IN_HEADER.size)
        handle, offset, size, transfer_flags, open_flags = fields
        if offset >= MAX_FILE_BYTES:
            return False
        if opcode == _READ:
            is_direct = transfer_flags & fuse.READ_LOCKOWNER  # Any other fills the page cache.
            has_slot = is_direct and self._add_read_slot(inode, handle, offset, size)
        else:
            position = None if open_flags & os.O_APPEND and not is_private(inode) else offset
            is_direct = not transfer_flags & fuse.WRITE_CACHE
            has_slot = is_direct and self._add_write_slot(inode, handle, position, size)
        return bool(has_slot and self._serve_request(self._table))

    def _add_write_slot(self, inode: int, handle: int, offset: int | None, size: int) -> bool:
        found = self._files.find_writable_range(inode, handle, offset, size)
        if found is None or (key := (inode, found.pattern)) in self._write_slots:
            return False
        if not self._write_slots:
            self._table.remaining_bytes = self._files.get_shared_capacity()
        slot, pattern = self._create_slot(inode, found.file_size, False), found.pattern
        self._set_range(
            slot, pattern.start, pattern.end, 0, pattern.stride, pattern.row_bytes, found.byte_count
        )
        self._write_slots[key] = slot, found.apply_writes
        return True

    def _add_read_slot(self, inode: int, handle: int, offset: int, size: int) -> bool:
        if self._table.is_stale:
            return False
        slot, last = self._read_slots.get(handle, (None, None))
        is_near = last and 0 <= offset - last.offset <= len(last.data) + _MAX_SKIPPED_BYTES
        readahead_bytes = min(READAHEAD_BYTES, 16 * len(last.data)) if last and is_near else 0
        found = self._files.find_readable_range(inode, handle, offset, size, readahead_bytes)
        if found is None:
            return False
        slot = slot or self._create_slot(inode, found.file_size, True)
        address = ctypes.c_void_p.from_buffer(ctypes.c_char_p(found.data)).value
        self._set_range(slot, found.offset, found.offset + len(found.data), address, 0, 0, 0)
        self._read_slots[handle] = slot, found
        return True

    def _create_slot(self, inode: int, file_size: int | None, is_readable: bool) -> kernel.Slot:
        file_size = kernel.UNKNOWN_SIZE if file_size is None else file_size
        return kernel.Slot(self._add_slot(self._table, inode, file_size, is_readable))


def _get_address(buffer: bytearray | memoryview) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))
