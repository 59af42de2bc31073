"""The log of what a rank receives from other groups, for a shadow. See journal/shadow-replay.md.

The log is a stream of records, each of which starts with a word. An odd word is a *mark*: an MPI
call has returned, and the other bits are the time. An even word has a peer's rank and a size, and
that many bytes of the peer's stream follow.
"""

# mypy: disable-error-code="empty-body"

from mmap import PAGESIZE
from socket import MSG_DONTWAIT, MSG_NOSIGNAL, SHUT_WR

from tideover.native import libc
from tideover.native.functions import allocate_on_stack, copy_bytes, external, native
from tideover.native.heap import allocate, free, release_pages
from tideover.native.structures import Int32, Int64Array
from tideover.transport.engine.state import Engine, LogBlock, ReceiveLog

WORD_SIZE = 8
BLOCK_SIZE = 1 << 18
RANK_SHIFT, SIZE_SHIFT = 1, 25
RANK_MASK = (1 << SIZE_SHIFT - RANK_SHIFT) - 1
SEND_FLAGS = int(MSG_DONTWAIT | MSG_NOSIGNAL)
# A rank sends when it has this much, or after this time. If the shadow has caught up, it asks the
# supervisor for the rest.
_SEND_SIZE, _SEND_INTERVAL_NANOSECONDS = 1 << 19, 50_000_000
_SHUT_WR, _MADV_POPULATE_WRITE = int(SHUT_WR), 23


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
    is_due = now >= log.next_send_time or log.written_count >= log.next_send_count
    if is_due and log.descriptor >= 0:
        log.next_send_time = now + _SEND_INTERVAL_NANOSECONDS
        log.next_send_count = log.written_count + _SEND_SIZE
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
        _copy_to_blocks(log, word_address, WORD_SIZE)
        _copy_to_blocks(log, address, size)
        log.written_count = end_count


@native
def create_block() -> LogBlock:
    block = LogBlock(allocate(BLOCK_SIZE + WORD_SIZE))
    libc.madvise(block & -PAGESIZE, BLOCK_SIZE, _MADV_POPULATE_WRITE)  # Cheaper than its faults.
    return block


@native
def free_log(engine: Engine, log: ReceiveLog) -> None:
    if engine.log == log:
        engine.log = ReceiveLog(0)
    if log.descriptor >= 0:
        libc.close(log.descriptor)
    block, log.write_block.next = log.write_block.next, LogBlock(0)
    while block:
        release_pages(block + WORD_SIZE, block + BLOCK_SIZE)
        next_block = block.next
        free(block)
        block = next_block
    free(log)


@native
def _copy_to_blocks(log: ReceiveLog, address: int, size: int) -> None:
    """A new page costs more than its copy and its send together, so sent blocks are reused."""
    while size:
        block = log.write_block
        if log.write_offset == BLOCK_SIZE:
            if block.next == log.send_block:
                new_block = create_block()
                new_block.next = block.next
                block.next = new_block
            log.write_block, log.write_offset = block.next, 0
        part_size = min(size, BLOCK_SIZE - log.write_offset)
        copy_bytes(log.write_block + WORD_SIZE + log.write_offset, address, part_size)
        log.write_offset += part_size
        address, size = address + part_size, size - part_size


@native
def find_unsent_bytes(log: ReceiveLog) -> int:
    """Return the size of the next bytes to send, which are at `send_offset` in `send_block`."""
    size = log.written_count - log.sent_count
    if size and log.send_offset == BLOCK_SIZE:
        log.send_block, log.send_offset = log.send_block.next, 0
    return min(size, BLOCK_SIZE - log.send_offset)


@native
def count_sent_bytes(log: ReceiveLog, size: int) -> None:
    log.send_offset += size
    log.sent_count += size


@native
def _send_records(log: ReceiveLog) -> None:
    size = find_unsent_bytes(log)
    while size:
        address = log.send_block + WORD_SIZE + log.send_offset
        sent_size = libc.send(log.descriptor, address, size, SEND_FLAGS)
        count_sent_bytes(log, max(sent_size, 0))
        if sent_size < size:
            return
        size = find_unsent_bytes(log)
    if log.is_final:
        shutdown(log.descriptor, _SHUT_WR)
