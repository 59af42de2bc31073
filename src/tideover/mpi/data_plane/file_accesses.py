"""Reads or writes a list of ranges with few system calls, and touches no byte of a gap.

Small ranges go to the file server in batches. If it refuses them, or the file is on another file
system, a read sieves close ranges from their span, and a write takes a call for each range.
"""

from errno import ENODATA
from resource import RLIM_INFINITY, RLIMIT_FSIZE

from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.file_state import (
    LIST_STAGE,
    MAILBOX_PROBE_STAGE,
    MAILBOX_STAGE,
    PROBE_STAGE,
    RANGE_STAGE,
    SIEVE_STAGE,
    SYSTEM_CONTROL,
    SYSTEM_READ,
    SYSTEM_WRITE,
    Access,
    File,
    Transfer,
    begin_operation,
)
from tideover.mpi.data_plane.mailboxes import (
    INDEX_SHIFT,
    MAX_ACCESS_BYTES,
    Mailbox,
    get_request_offset,
    try_read,
    try_write,
)
from tideover.mpi.data_plane.progress import get_thread_id
from tideover.mpi.data_plane.ranges import (
    CURSOR_SIZE,
    IOCTL_SIZE_SHIFT,
    LIST_IOCTL,
    LIST_OFFSET,
    SERIES_SIZE,
    Cursor,
    Series,
    advance_cursor,
    clear_list,
    copy_ranges,
    count_bytes_below,
    take_ranges,
)
from tideover.native import libc
from tideover.native.functions import allocate_on_stack, copy_bytes, native
from tideover.native.structures import Int64Array

# The kernel splits a request after 256 pages, and the size of an ioctl's argument has 14 bits.
_MAX_REQUEST_BYTES, _MAX_READ_LIST_SIZE = 255 << 12, (1 << 14) - SERIES_SIZE
_MAX_WRITE_LIST_SIZE = 128 << 10
_MAX_WRITE_BYTES = _MAX_REQUEST_BYTES - _MAX_WRITE_LIST_SIZE - 8
_MAX_SPAN_BYTES = 8 << 20  # Concurrent ranks then find each other's blocks in the server's memory.
_MIN_RANGE_COUNT, _MAX_RANGE_BYTES = 3, 256 << 10  # Of a batch.
_MAX_SIEVED_STRIDE = 16 << 10
# A request for the mailbox takes about as long as four of the system calls that it can save.
_DEBT_SCALE, _MAX_REGULARITY = 64, 8
_REQUEST_COST, _MAX_DEBT = 4 * _DEBT_SCALE, 32 * _DEBT_SCALE


@native
def start_access(access: Access, data: int) -> None:
    """The caller has set `access.cursor`."""
    access.data, access.result, access.single_byte_count = data, 0, 0


@native
def begin_system_call(call: Call, file: File) -> bool:
    """Make the next system call the callback. Return False if no range is left."""
    transfer = Transfer(call.scratch)
    access = transfer.access
    cursor, batch = access.cursor, access.batch
    if not cursor.size:
        return False
    is_batched = not (access.refuses_lists and transfer.is_write)
    if is_batched and access.single_byte_count <= 0 and cursor.size < _MAX_RANGE_BYTES:
        _fill_batch(access, transfer.is_write)
        span_size = batch.end - cursor.offset
        if batch.range_count >= _MIN_RANGE_COUNT and not access.refuses_lists:
            _begin_batch(call, file)
            return True
        if access.refuses_lists and 0 < span_size < (batch.range_count - 1) * _MAX_SIEVED_STRIDE:
            buffer = _allocate_buffer(access, span_size)
            _begin_transfer(call, file, buffer, cursor.offset, span_size, SIEVE_STAGE)
            return True
        access.single_byte_count = access.batch_byte_count
    data = access.data + access.result
    if not _begin_mailbox_request(call, file):
        _begin_transfer(call, file, data, cursor.offset, cursor.size, RANGE_STAGE)
    return True


@native
def try_mailbox(file: File, offset: int, data: int, size: int, is_write: bool) -> bool:
    """Return whether the mailbox has served a transfer of one range."""
    if not file.mailbox or size > MAX_ACCESS_BYTES:
        return False
    is_regular = size == file.last_size and offset > file.last_offset
    file.regularity = min(max(file.regularity + (1 if is_regular else -2), 0), _MAX_REGULARITY)
    file.last_offset, file.last_size = offset, size
    if is_write:
        is_served = try_write(file.mailbox, file.token, offset, data, size)
    else:
        is_served = try_read(file.mailbox, file.token, offset, data, size)
    file.debt = max(file.debt - (_DEBT_SCALE if is_served else 1), 0)
    return is_served


@native
def _begin_mailbox_request(call: Call, file: File) -> bool:
    """Useless requests become one in about `_REQUEST_COST` calls."""
    transfer = Transfer(call.scratch)
    access, cursor = transfer.access, transfer.access.cursor
    if access.avoids_mailbox or not file.mailbox or cursor.size > MAX_ACCESS_BYTES:
        return False
    if file.regularity < _MAX_REGULARITY // 2 or file.debt > _MAX_DEBT:
        return False
    if not 0 <= cursor.offset < (1 << INDEX_SHIFT) - MAX_ACCESS_BYTES:
        return False
    if transfer.is_write and _has_size_limit():
        return False
    if not file.is_probed:
        begin_operation(call, SYSTEM_CONTROL, file.descriptor, 0, MAILBOX_PROBE_STAGE)
        call.callback_arguments.fifth = LIST_IOCTL
        return True
    file.debt += _REQUEST_COST
    file.mailbox.request = get_thread_id() << 32 | file.token
    offset = get_request_offset(file.mailbox_index, cursor.offset)
    _begin_transfer(call, file, access.data + access.result, offset, cursor.size, MAILBOX_STAGE)
    return True


@native
def _has_size_limit() -> bool:
    """The offsets of the server's requests would exceed one."""
    limits = Int64Array(allocate_on_stack(16))
    libc.getrlimit(RLIMIT_FSIZE, limits)
    return limits[0] != RLIM_INFINITY


@native
def finish_system_call(call: Call, file: File) -> bool:
    """Use the callback's result, and make the next system call the callback, if there is one."""
    transfer = Transfer(call.scratch)
    access, result, stage = transfer.access, transfer.values.first, transfer.stage
    batch, expected_count = access.batch, access.batch_byte_count
    if stage == MAILBOX_PROBE_STAGE:
        file.is_probed, file.mailbox = True, file.mailbox if result >= 0 else Mailbox(0)
        return begin_system_call(call, file)
    # A restore may have given the descriptor a page cache, which ends before a request's offset.
    is_unserved = stage in (MAILBOX_STAGE, LIST_STAGE) and not result and not transfer.is_write
    if is_unserved or (stage == MAILBOX_STAGE and result < 0):
        access.avoids_mailbox, access.single_byte_count = True, 1
        return begin_system_call(call, file)
    if stage == PROBE_STAGE and result >= 0:
        access.accepts_lists = True
        _begin_list_transfer(call, file)
        return True
    if stage == PROBE_STAGE or (stage == LIST_STAGE and result < 0):
        # A restored server lacks a read's list. Single ranges report any other error again.
        access.refuses_lists = stage == PROBE_STAGE or result != -ENODATA
        return begin_system_call(call, file)
    if result < 0:
        access.result = result
        return False
    if stage in (RANGE_STAGE, MAILBOX_STAGE):
        expected_count = access.cursor.size
        result = expected_count if stage == MAILBOX_STAGE and transfer.is_write else result
        access.single_byte_count -= result
    elif stage == SIEVE_STAGE:
        offset, data = access.cursor.offset, access.data + access.result
        result = count_bytes_below(batch.address, batch.size, offset + result)
        copy_ranges(batch.address, batch.size, access.buffer - offset, data, result, True)
    elif transfer.is_write:
        result = expected_count
    access.result += result
    advance_cursor(access.cursor, result)
    return result == expected_count and begin_system_call(call, file)


@native
def _fill_batch(access: Access, is_write: bool) -> None:
    cursor = Cursor(allocate_on_stack(CURSOR_SIZE))
    copy_bytes(cursor, access.cursor, CURSOR_SIZE)
    clear_list(access.batch)
    access.batch_byte_count = take_ranges(
        cursor,
        access.batch,
        cursor.offset + (_MAX_REQUEST_BYTES if access.refuses_lists else _MAX_SPAN_BYTES),
        _MAX_WRITE_BYTES if is_write else _MAX_REQUEST_BYTES,
        _MAX_WRITE_LIST_SIZE if is_write else _MAX_READ_LIST_SIZE,
    )


@native
def _allocate_buffer(access: Access, size: int) -> int:
    libc.free(access.buffer)
    access.buffer = libc.allocate(size)
    return access.buffer


@native
def _begin_batch(call: Call, file: File) -> None:
    """The ioctl of a read has its list. That of a write only asks whether the server takes one."""
    transfer = Transfer(call.scratch)
    access = transfer.access
    if transfer.is_write and access.accepts_lists:
        _begin_list_transfer(call, file)
        return
    command = LIST_IOCTL | (0 if transfer.is_write else access.batch.size) << IOCTL_SIZE_SHIFT
    if transfer.is_write and _has_size_limit():
        access.refuses_lists = True
        begin_system_call(call, file)
        return
    begin_operation(call, SYSTEM_CONTROL, file.descriptor, access.batch.address, PROBE_STAGE)
    call.callback_arguments.fifth = command


@native
def _begin_list_transfer(call: Call, file: File) -> None:
    transfer = Transfer(call.scratch)
    access = transfer.access
    batch, data, size = access.batch, access.data + access.result, access.batch_byte_count
    if transfer.is_write:
        request = _allocate_buffer(access, 8 + batch.size + size)
        Int64Array(request)[0] = batch.size
        copy_bytes(request + 8, batch.address, batch.size)
        copy_bytes(request + 8 + batch.size, data, size)
        data, size = request, 8 + batch.size + size
    _begin_transfer(call, file, data, LIST_OFFSET + Series(batch.address).offset, size, LIST_STAGE)


@native
def _begin_transfer(call: Call, file: File, data: int, offset: int, size: int, stage: int) -> None:
    transfer = Transfer(call.scratch)
    operation = SYSTEM_WRITE if transfer.is_write else SYSTEM_READ
    begin_operation(call, operation, file.descriptor, data, stage)
    transfer.values.second, transfer.values.third = offset, size
