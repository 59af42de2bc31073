"""The native loop that answers the reads and writes for which `small_transfers` has added a slot.

A request is read straight into a log. A write stays there, linked to its slot, until
`collect_writes`. Any other request is overwritten by the next.
"""

import os

from tideover.filesystem import kernel_protocol as fuse
from tideover.filesystem.records import MAX_FILE_BYTES, PRIVATE_BIT
from tideover.filesystem.waiting_kernel import Waiter, record_call, stop_following, wait_for_events
from tideover.native import libc
from tideover.native.functions import (
    allocate_on_stack,
    call_system,
    callback,
    clear_bytes,
    copy_bytes,
    native,
)
from tideover.native.structures import Int64Array, Structure, UInt32, get_size
from tideover.support.call_numbers import Call

CACHED_HANDLE_BIT = 1 << 62
UNKNOWN_SIZE = (1 << 63) - 1
BUCKET_COUNT = 251
MAX_WRITE_COUNT = 4096  # Of one slot.
REQUEST_BYTES = fuse.MAX_TRANSFER_BYTES + 4096
# The results of `serve_requests`, besides the size of a request and a negated error number.
IS_IDLE, HAS_EVENTS, IS_FULL = 0, 1, 2
# The requests that are served before other ready events.
_MAX_BATCH_COUNT = 32
_READ_CALL, _WRITEV_CALL = int(Call.READ), int(Call.WRITEV)
_READ, _WRITE = int(fuse.Opcode.READ), int(fuse.Opcode.WRITE)
_WRITE_CACHE, _READ_LOCKOWNER = fuse.WRITE_CACHE, fuse.READ_LOCKOWNER
_O_APPEND, _CLOCK_REALTIME = os.O_APPEND, 0
_OUT_HEADER_BYTES = fuse.OUT_HEADER.size


class Transfer(Structure):
    """`fuse_in_header` and `fuse_read_in` or `fuse_write_in`. A write's data follows.

    In the log, `unique` is the address of the slot's next write.
    """

    length: UInt32
    opcode: UInt32
    unique: int
    node_id: int
    credentials: int
    pid: UInt32
    handle: int
    offset: int
    size: UInt32
    transfer_flags: UInt32
    lock_owner: int
    open_flags: UInt32


class Slot(Structure):
    """The file's bytes from `start` to `end`: a copy at `address`, or without one a writable range.

    A write must lie within the first `row_bytes` of a `stride`.
    """

    start: int
    end: int
    address: int
    stride: int
    row_bytes: int
    remaining_bytes: int
    next_slot: "Slot"
    first_write: Transfer
    last_write: Transfer
    write_count: int
    byte_count: int
    time_ns: int


class File(Structure):
    """All logged writes are between `dirty_start` and `dirty_end`. `size` includes them."""

    inode: int
    next_file: "File"
    first_slot: Slot
    size: int
    applied_size: int
    dirty_start: int
    dirty_end: int
    is_readable: int


class Table(Structure):
    """The slots and files are allocated from `free_address` on.

    Attributes:
        request: The end of the log, which has the request that `serve_requests` returns.
        log_limit: The log is full once `request` is beyond this.
        is_stale: That request is a read whose result a logged write may change.
    """

    waiter: Waiter
    buckets: Int64Array
    free_address: int
    request: Transfer
    log_limit: int
    remaining_bytes: int
    is_stale: int


TRANSFER_BYTES, SLOT_BYTES, FILE_BYTES = get_size(Transfer), get_size(Slot), get_size(File)
assert fuse.IN_HEADER.size + fuse.TRANSFER_IN.size == TRANSFER_BYTES


@callback
def serve_requests(table: Table, timeout_ms: int) -> int:
    """Return at the first request without a slot. A negative `timeout_ms` never ends."""
    result = _serve_until_event(table, table.waiter, timeout_ms)
    stop_following(table.waiter)
    return result


@native
def _serve_until_event(table: Table, waiter: Waiter, timeout_ms: int) -> int:
    end_ns, batch_count = libc.get_nanoseconds() + timeout_ms * 1_000_000, 0
    while table.request <= table.log_limit:
        request = table.request
        if wait_for_events(waiter, timeout_ms) <= 0:
            return IS_IDLE
        if not waiter.device_result:
            return HAS_EVENTS
        size = call_system(_READ_CALL, waiter.device_descriptor, request, REQUEST_BYTES, 0, 0, 0)
        if size < 0:
            return size
        is_transfer = request.opcode == _READ or request.opcode == _WRITE
        record_call(waiter, int(request.pid) if is_transfer else 0)
        if not serve_request(table):
            return size
        if timeout_ms > 0:
            timeout_ms = max(0, (end_ns - libc.get_nanoseconds() + 999_999) // 1_000_000)
        if waiter.epoll_result or timeout_ms == 0:
            batch_count += 1
            if batch_count == _MAX_BATCH_COUNT:
                return HAS_EVENTS
    return IS_FULL


@callback
def serve_request(table: Table) -> int:
    """Return whether the request at the end of the log has been answered."""
    request, table.is_stale = table.request, 0
    if request.opcode != _READ and request.opcode != _WRITE:
        return 0
    # Only a directory has a node id that is not its inode.
    file = _find_file(table, request.node_id)
    if not file or (request.handle & CACHED_HANDLE_BIT and not file.inode & PRIVATE_BIT):
        return 0
    if request.opcode == _READ:
        return _serve_read(table, file, request)
    return _serve_write(table, file, request)


@native
def _serve_read(table: Table, file: File, request: Transfer) -> int:
    offset, end = request.offset, request.offset + request.size
    if file.size != UNKNOWN_SIZE and offset < file.dirty_end:
        table.is_stale = end > min(file.dirty_start, file.applied_size)
    if table.is_stale or not file.is_readable or not request.transfer_flags & _READ_LOCKOWNER:
        return 0
    if file.size <= offset < MAX_FILE_BYTES:
        _send_reply(table, request.unique, 0, 0)
        return 1
    slot, end = file.first_slot, min(end, file.size)
    while slot and not (slot.address and slot.start <= offset < end <= slot.end):
        slot = slot.next_slot
    if not slot:
        return 0
    _send_reply(table, request.unique, slot.address + offset - slot.start, end - offset)
    return 1


@native
def _serve_write(table: Table, file: File, request: Transfer) -> int:
    offset, size, slot = request.offset, int(request.size), file.first_slot
    if request.transfer_flags & _WRITE_CACHE or offset >= MAX_FILE_BYTES:
        return 0
    if request.open_flags & _O_APPEND and not file.inode & PRIVATE_BIT:
        offset = file.size
    while slot and not _is_writable(slot, offset, size):
        slot = slot.next_slot
    if not slot or (file.size != UNKNOWN_SIZE and size > table.remaining_bytes):
        return 0
    words = Int64Array(allocate_on_stack(16))
    libc.clock_gettime(_CLOCK_REALTIME, words)
    slot.time_ns = words[0] * 1_000_000_000 + words[1]
    words[0] = size
    _send_reply(table, request.unique, words, 8)
    request.offset, request.unique = offset, 0
    if slot.last_write:
        slot.last_write.unique = request
    else:
        slot.first_write = request
    slot.last_write = request
    slot.write_count += 1
    slot.byte_count += size
    slot.remaining_bytes -= size
    if file.size != UNKNOWN_SIZE:
        table.remaining_bytes -= size
        file.size = max(file.size, offset + size)
        file.dirty_start = min(file.dirty_start, offset)
        file.dirty_end = max(file.dirty_end, offset + size)
    table.request = Transfer(request + TRANSFER_BYTES + (size + 7 & ~7))
    return 1


@native
def _is_writable(slot: Slot, offset: int, size: int) -> bool:
    if slot.address or not 0 < size <= slot.remaining_bytes or slot.write_count == MAX_WRITE_COUNT:
        return False
    if not slot.start <= offset <= slot.end - size:
        return False
    return (offset - slot.start) % slot.stride + size <= slot.row_bytes


@native
def _send_reply(table: Table, unique: int, address: int, size: int) -> None:
    """It fails only if the connection has been aborted, which the next read shows."""
    words = Int64Array(allocate_on_stack(48))  # The vector, and `fuse_out_header`.
    words[0], words[1], words[2], words[3] = words + 32, _OUT_HEADER_BYTES, address, size
    words[4], words[5] = _OUT_HEADER_BYTES + size, unique
    call_system(_WRITEV_CALL, table.waiter.device_descriptor, words, 2, 0, 0, 0)


@native
def _find_file(table: Table, inode: int) -> File:
    file = File(table.buckets[inode % BUCKET_COUNT])
    while file and file.inode != inode:
        file = file.next_file
    return file


@callback
def add_slot(table: Table, inode: int, file_size: int, is_readable: int) -> Slot:
    """Return an empty slot. `file_size` lacks the logged writes, and may be `UNKNOWN_SIZE`."""
    slot, file = Slot(table.free_address), _find_file(table, inode)
    clear_bytes(slot, SLOT_BYTES + FILE_BYTES)
    table.free_address += SLOT_BYTES + FILE_BYTES
    if not file:
        file = File(slot + SLOT_BYTES)
        file.inode, file.size, file.dirty_start = inode, UNKNOWN_SIZE, UNKNOWN_SIZE
        file.next_file = File(table.buckets[inode % BUCKET_COUNT])
        table.buckets[inode % BUCKET_COUNT] = file
    if file.size == UNKNOWN_SIZE:
        file.size = file.applied_size = file_size
    file.is_readable |= is_readable
    slot.next_slot, file.first_slot = file.first_slot, slot
    return slot


@callback
def set_range(
    slot: Slot, start: int, end: int, address: int, stride: int, row_bytes: int, byte_count: int
) -> int:
    slot.start, slot.end, slot.address = start, end, address
    slot.stride, slot.row_bytes, slot.remaining_bytes = stride, row_bytes, byte_count
    return 0


@callback
def collect_writes(slot: Slot, ranges: Int64Array, data: int) -> int:
    """Copy the slot's writes in their order, and return the count of their offsets and sizes.

    Adjacent writes become one range.
    """
    request, index = slot.first_write, -2
    while request:
        if index < 0 or request.offset != ranges[index] + ranges[index + 1]:
            index += 2
            ranges[index], ranges[index + 1] = request.offset, 0
        ranges[index + 1] += request.size
        copy_bytes(data, request + TRANSFER_BYTES, request.size)
        data += request.size
        request = Transfer(request.unique)
    return index + 2
