"""The log of what a rank receives from other groups, for a shadow. See journal/shadow-replay.md.

The log is a stream of records, each of which starts with a word. An odd word is a *mark*: an MPI
call has returned, and the other bits are the time. An even word has a peer's rank and a size, and
that many bytes of the peer's stream follow.
"""

# mypy: disable-error-code="empty-body"

from mmap import MADV_REMOVE, PAGESIZE
from socket import MSG_DONTWAIT, MSG_NOSIGNAL, SHUT_WR

from tideover.native import libc
from tideover.native.functions import allocate_on_stack, copy_bytes, external, native
from tideover.native.heap import free
from tideover.native.structures import Int32, Int64Array
from tideover.transport.engine.state import Engine, ReceiveLog

WORD_SIZE = 8
RANK_SHIFT, SIZE_SHIFT = 1, 25
RANK_MASK = (1 << SIZE_SHIFT - RANK_SHIFT) - 1
SEND_FLAGS = int(MSG_DONTWAIT | MSG_NOSIGNAL)
# A send costs about 10 us. The supervisor sends what a rank leaves behind when it computes.
SEND_INTERVAL_NANOSECONDS = 2_000_000
_SHUT_WR = int(SHUT_WR)


@external
def pthread_spin_trylock(lock: int) -> Int32: ...
@external
def pthread_spin_unlock(lock: int) -> None: ...
@external
def shutdown(descriptor: int, direction: int) -> None: ...


@native
def record_bytes(log: ReceiveLog, peer_rank: int, address: int, size: int) -> None:
    word = Int64Array(allocate_on_stack(WORD_SIZE))
    word[0] = size << SIZE_SHIFT | peer_rank << RANK_SHIFT
    append_record(log, word, address, size)


@native
def record_mark(log: ReceiveLog) -> None:
    word, now = Int64Array(allocate_on_stack(WORD_SIZE)), libc.get_nanoseconds()
    word[0] = now << 1 | 1
    append_record(log, word, 0, 0)
    if now >= log.next_send_time and log.descriptor >= 0:
        log.next_send_time = now + SEND_INTERVAL_NANOSECONDS
        if not pthread_spin_trylock(log.lock):
            _send_records(log)
            pthread_spin_unlock(log.lock)


@native
def append_record(log: ReceiveLog, word_address: int, address: int, size: int) -> None:
    """End the log if the record does not fit. The rank never waits for its shadow."""
    end_count = log.written_count + WORD_SIZE + size
    if end_count - log.sent_count > log.capacity:
        log.is_final = 1
    if not log.is_final:
        _copy_to_ring(log, log.written_count, word_address, WORD_SIZE)
        _copy_to_ring(log, log.written_count + WORD_SIZE, address, size)
        log.written_count = end_count


@native
def free_log(engine: Engine, log: ReceiveLog) -> None:
    if engine.log == log:
        engine.log = ReceiveLog(0)
    if log.descriptor >= 0:
        libc.close(log.descriptor)
    libc.madvise(log.ring + PAGESIZE & -PAGESIZE, log.capacity, MADV_REMOVE)
    free(log.ring)
    free(log)


@native
def _copy_to_ring(log: ReceiveLog, count: int, address: int, size: int) -> None:
    offset = count % log.capacity
    first_size = min(size, log.capacity - offset)
    copy_bytes(log.ring + offset, address, first_size)
    copy_bytes(log.ring, address + first_size, size - first_size)


@native
def _send_records(log: ReceiveLog) -> None:
    while log.sent_count < log.written_count:
        offset = log.sent_count % log.capacity
        size = min(log.written_count - log.sent_count, log.capacity - offset)
        sent_size = libc.send(log.descriptor, log.ring + offset, size, SEND_FLAGS)
        log.sent_count += max(sent_size, 0)
        if sent_size < size:
            return
    if log.is_final:
        shutdown(log.descriptor, _SHUT_WR)
