"""Links through the shared memory of a group. See `transport.shared_memory` for its layout.

Each ordered pair of ranks has a ring of slots. A message's first slot has its header. A small
payload is in that slot too. A larger one is in the sender's cells, with a slot for each cell, so a
payload for several ranks is copied in only once.

The writer fills a slot and then releases its stamp, which the reader acquires. The reader releases
its read count after it has copied the payload, and the writer acquires that before any reuse.
Either side then fences and rings the peer's doorbell if its sleep flag is set. The peer sets that
flag, fences and polls once more before it sleeps, so that no wake-up is lost.
"""

from tideover.native.functions import (
    copy_bytes,
    fence_memory,
    native,
    prefetch_for_write,
    prefetch_line,
    stream_line,
)
from tideover.native.libc import eventfd_write
from tideover.native.structures import Inline, Structure
from tideover.transport.engine.matching import begin_message, store_payload
from tideover.transport.engine.operations import copy_header
from tideover.transport.engine.state import HEADER_SIZE, Engine, Header, Link, Operation, Ring
from tideover.transport.messages import PROBE_CONTEXT

SLOT_SIZE = 128
SLOT_COUNT = 256
CELL_SIZE = 1 << 14
# The padding keeps the first lines of the cells in different cache sets.
CELL_STRIDE = CELL_SIZE + 128
CELL_COUNT = 256
# A peer that does not receive leaves the other cells to the other peers.
_MAX_CELLS_PER_RING = CELL_COUNT // 4
_CELL_COUNT_STEP = 32
_MAX_PREFETCH_SIZE = 1 << 10
INLINE_SIZE = SLOT_SIZE - HEADER_SIZE
STAMP_MASK = 0xFFFFFFFF
# The values of a sleep flag.
AWAKE, AWAITS_MESSAGES, AWAITS_SPACE = range(3)


class Slot(Structure):
    """An inline payload starts at `cell_index`."""

    header: Inline[Header]
    cell_index: int


@native
def _get_slot(slots: int, count: int) -> Slot:
    return Slot(slots + (count & (SLOT_COUNT - 1)) * SLOT_SIZE)


@native
def write_ring(
    engine: Engine, ring: Ring, header: Header, address: int, offset: int, multicast_id: int
) -> int:
    """Write the slot for the payload from `offset` on. Return its payload bytes, or -1 if full.

    The caller ends with `wake_peers`.
    """
    if ring.write_count - ring.reclaimed_count == SLOT_COUNT:
        _reclaim_slots(engine, ring)
        if ring.write_count - ring.reclaimed_count == SLOT_COUNT:
            return -1
    slot, size = _get_slot(ring.outgoing_slots, ring.write_count), header.size - offset
    cell_index = -1
    if header.size <= INLINE_SIZE:
        copy_bytes(slot + HEADER_SIZE, address, size)
    else:
        if ring.cell_count == _MAX_CELLS_PER_RING:
            _reclaim_slots(engine, ring)
            if ring.cell_count == _MAX_CELLS_PER_RING:
                return -1
        size = min(size, CELL_SIZE)
        cell_index = _fill_cell(engine, address, offset, size, multicast_id)
        if cell_index < 0:
            return -1
        engine.pool.cells[cell_index].reference_count += 1
        ring.cell_count += 1
        slot.cell_index = cell_index
    ring.slot_cells[ring.write_count & (SLOT_COUNT - 1)] = cell_index
    copy_header(slot.header, header)
    ring.write_count += 1
    slot.header.stamp = ring.write_count & STAMP_MASK
    if not ring.needs_wakeup:
        ring.needs_wakeup, ring.next_wakeup = True, engine.first_wakeup
        engine.first_wakeup = ring
    return size


@native
def _fill_cell(engine: Engine, address: int, offset: int, size: int, multicast_id: int) -> int:
    """Return the index of a cell that holds this part of the payload, or -1 if none is free."""
    pool, part_index = engine.pool, (offset // CELL_SIZE) & (CELL_COUNT - 1)
    if multicast_id:
        index = pool.multicast_cells[part_index]
        if pool.cells[index].multicast_id == multicast_id and pool.cells[index].offset == offset:
            return index
    index = _find_free_cell(engine)
    if index >= 0:
        target = pool.memory + index * CELL_STRIDE
        if pool.bypasses_caches and size == CELL_SIZE and not multicast_id:
            for start in range(0, CELL_SIZE, 64):
                stream_line(target + start, address + offset + start)
            fence_memory()
        else:
            copy_bytes(target, address + offset, size)
        if index + 1 < pool.used_count and not pool.cells[index + 1].reference_count:
            # The next message is often of the same size, and its stores then wait for no reader.
            for start in range(0, size if size <= _MAX_PREFETCH_SIZE else 0, 64):
                prefetch_for_write(target + CELL_STRIDE + start)
        pool.cells[index].multicast_id, pool.cells[index].offset = multicast_id, offset
        if multicast_id:
            pool.multicast_cells[part_index] = index
    return index


@native
def _find_free_cell(engine: Engine) -> int:
    pool, has_reclaimed = engine.pool, False
    while True:
        while pool.cursor < pool.used_count:
            pool.cursor += 1
            if not pool.cells[pool.cursor - 1].reference_count:
                return pool.cursor - 1
        if not has_reclaimed:
            link = engine.ring_links
            while link:
                if link.ring.cell_count:
                    _reclaim_slots(engine, link.ring)
                link = link.next
            pool.cursor, has_reclaimed = 0, True
        elif pool.used_count < CELL_COUNT:
            pool.used_count += _CELL_COUNT_STEP
        else:
            return -1


@native
def _reclaim_slots(engine: Engine, ring: Ring) -> None:
    read_count = ring.peer_read_count.value
    for count in range(ring.reclaimed_count, read_count):
        cell_index = ring.slot_cells[count & (SLOT_COUNT - 1)]
        if cell_index >= 0:
            engine.pool.cells[cell_index].reference_count -= 1
            ring.cell_count -= 1
    ring.reclaimed_count = read_count


@native
def continue_ring_send(engine: Engine, link: Link, send: Operation) -> bool:
    """Write one more slot, so that the sends of a multicast advance together."""
    size = write_ring(engine, link.ring, send.header, send.address, send.offset, send.multicast_id)
    if size >= 0:
        send.offset += size
        send.is_complete = send.offset == send.header.size
    return size >= 0


@native
def has_unread_slot(ring: Ring) -> bool:
    stamp = _get_slot(ring.incoming_slots, ring.read_count).header.stamp
    return stamp == (ring.read_count + 1) & STAMP_MASK


@native
def prefetch_slot(ring: Ring) -> None:
    """Fetch the next incoming slot, so that this overlaps with the fence after a send."""
    prefetch_line(_get_slot(ring.incoming_slots, ring.read_count))


@native
def read_ring(engine: Engine, link: Link) -> bool:
    """Pass one slot to the matcher, after any probes. Return whether there was one."""
    while has_unread_slot(link.ring):
        if _read_slot(engine, link):
            return True
    return False


@native
def _read_slot(engine: Engine, link: Link) -> bool:
    """Return False for a probe."""
    ring = link.ring
    slot = _get_slot(ring.incoming_slots, ring.read_count)
    if not link.incoming:
        begin_message(engine, link, slot.header)
    has_cell, is_probe = slot.header.size > INLINE_SIZE, slot.header.context <= PROBE_CONTEXT
    if has_cell:
        store_payload(engine, link, ring.peer_cells + slot.cell_index * CELL_STRIDE, CELL_SIZE)
    elif link.incoming:
        store_payload(engine, link, slot + HEADER_SIZE, INLINE_SIZE)
    ring.read_count += 1
    # The writer waits for slots only while all are unread, so those are released in batches.
    if has_cell or ring.read_count % (SLOT_COUNT // 4) == 0:
        ring.own_read_count.value = ring.read_count
        fence_memory()
        if ring.peer_sleep_flag.value == AWAITS_SPACE:
            _ring_doorbell(ring)
    return not is_probe


@native
def wake_peers(engine: Engine) -> None:
    """Wake those that sleep, of the peers that got a slot since the last call."""
    ring = engine.first_wakeup
    if ring:
        fence_memory()
        engine.first_wakeup = Ring(0)
    while ring:
        ring.needs_wakeup = False
        if ring.peer_sleep_flag.value != AWAKE:
            _ring_doorbell(ring)
        ring = ring.next_wakeup


@native
def _ring_doorbell(ring: Ring) -> None:
    ring.peer_sleep_flag.value = AWAKE
    eventfd_write(ring.peer_doorbell, 1)
