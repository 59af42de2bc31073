"""Small reads and writes without a system call, while the file server holds a lease for them.

Each rank shares a *mailbox* with its group's server. A call at `get_request_offset` is an ordinary
read or write, after which the server may open the mailbox: with a copy of the following bytes, or
for the writes that it expects. It closes the mailbox when the lease ends, and always before a cut.
Neither side waits for the other. See journal/mpi-io.md.
"""

from tideover.native import libc
from tideover.native.functions import (
    allocate_on_stack,
    compare_and_swap,
    copy_bytes,
    fence_memory,
    native,
)
from tideover.native.structures import Atomic, Int64Array, Structure

MAX_MAILBOX_COUNT, MAX_ACCESS_BYTES = 256, 32 << 10
# A mailbox has its `Mailbox`, the offset and the size of each write, their data, and the copy.
MAX_WRITE_COUNT, MAX_WRITTEN_BYTES, MAX_COPY_BYTES = 8192, 512 << 10, 1 << 20
RANGES_OFFSET = 4096
DATA_OFFSET = RANGES_OFFSET + 16 * MAX_WRITE_COUNT
COPY_OFFSET = DATA_OFFSET + MAX_WRITTEN_BYTES
MAILBOX_BYTES = COPY_OFFSET + MAX_COPY_BYTES
REQUEST_OFFSET, INDEX_SHIFT = 0x5000 << 48, 50
# `Mailbox.write_state` has a serial number, the count of the writes, and their bytes.
SERIAL_SHIFT, COUNT_SHIFT, FIELD_MASK = 40, 20, (1 << 20) - 1
_CLOCK_REALTIME = 0


class Mailbox(Structure):
    """A state is 0 while its direction is closed. Only then the server changes the other fields.

    Attributes:
        request: The id of the thread that makes a request, and in the low half its file's token.
        write_start: A write must lie within the first `row_bytes` of a `stride` from here on.
        time_ns: That of the last write.
    """

    request: Atomic[int]
    write_state: Atomic[int]
    write_token: int
    write_start: int
    write_end: int
    stride: int
    row_bytes: int
    time_ns: int
    read_state: Atomic[int]
    read_token: int
    read_start: int
    read_end: int


@native
def get_request_offset(index: int, offset: int) -> int:
    return REQUEST_OFFSET + (index << INDEX_SHIFT) + offset


@native
def try_write(mailbox: Mailbox, token: int, offset: int, data: int, size: int) -> bool:
    """The exchange of the state fails if the server has closed the mailbox meanwhile."""
    state = mailbox.write_state
    count, byte_count = state >> COUNT_SHIFT & FIELD_MASK, state & FIELD_MASK
    if not state or count == MAX_WRITE_COUNT or byte_count + size > MAX_WRITTEN_BYTES:
        return False
    start = mailbox.write_start
    if mailbox.write_token != token or not start <= offset <= mailbox.write_end - size:
        return False
    if (offset - start) % mailbox.stride + size > mailbox.row_bytes:
        return False
    ranges, time = Int64Array(mailbox + RANGES_OFFSET), Int64Array(allocate_on_stack(16))
    ranges[2 * count], ranges[2 * count + 1] = offset, size
    copy_bytes(mailbox + DATA_OFFSET + byte_count, data, size)
    libc.clock_gettime(_CLOCK_REALTIME, time)
    mailbox.time_ns = time[0] * 1_000_000_000 + time[1]
    return compare_and_swap(mailbox + 8, state, state + (1 << COUNT_SHIFT) + size) == state


@native
def close_for_writes(mailbox: Mailbox) -> int:
    """Return the last state."""
    while True:
        state = mailbox.write_state
        if compare_and_swap(mailbox + 8, state, 0) == state:
            return state


@native
def try_read(mailbox: Mailbox, token: int, offset: int, data: int, size: int) -> bool:
    """After False, `data` may have any bytes."""
    state = mailbox.read_state
    position = offset - mailbox.read_start
    if not state or mailbox.read_token != token or offset > mailbox.read_end - size:
        return False
    if not 0 <= position <= MAX_COPY_BYTES - size:
        return False
    copy_bytes(data, mailbox + COPY_OFFSET + position, size)
    fence_memory()
    return mailbox.read_state == state
