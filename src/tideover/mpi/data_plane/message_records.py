"""Copies unexpected messages to a rank's *payload stream* and back. The supervisor calls this.

The stream has a `MessageRecord` for each message, and then the arrived bytes of each one.
"""

from mmap import PAGESIZE

from tideover.mpi.data_plane.state import Plane
from tideover.native.functions import callback, clear_bytes, copy_bytes, native
from tideover.native.heap import allocate, select_heap
from tideover.native.structures import Array, Inline, Structure, get_size
from tideover.transport.engine.flow_control import add_announcement
from tideover.transport.engine.messaging import get_send_link
from tideover.transport.engine.operations import (
    append_operation,
    copy_header,
    create_operation,
    get_peer,
)
from tideover.transport.engine.state import ANY_SIZE, UNEXPECTED_MESSAGE, Header

# From this size on, data starts at a page, so that the page store recognizes it at any position.
_MIN_ALIGNED_SIZE = 4 * PAGESIZE


class MessageRecord(Structure):
    """Checkpoints hold these bytes. `number` is that of its announcement, or 0."""

    header: Inline[Header]
    peer_rank: int
    order: int
    arrived_size: int
    number: int


class MessageRecords(Array[Inline[MessageRecord]]):
    pass


class Segment(Structure):
    """The `size` bytes at `address` are those of the stream at `offset`."""

    offset: int
    size: int
    address: int


class Segments(Array[Inline[Segment]]):
    pass


RECORD_SIZE, SEGMENT_SIZE = get_size(MessageRecord), get_size(Segment)


@native
def align_offset(offset: int, size: int) -> int:
    return offset + PAGESIZE - 1 & -PAGESIZE if size >= _MIN_ALIGNED_SIZE else offset


@native
def _set_segment(segment: Segment, offset: int, size: int, address: int) -> int:
    segment.offset, segment.size, segment.address = align_offset(offset, size), size, address
    return segment.offset + size


@callback
def describe_messages(
    plane: Plane, records: MessageRecords, segments: Segments, offset: int
) -> int:
    """Fill a record and a segment from `offset` on for each message. Return the end offset."""
    peer, index = plane.engine.first_peer, 0
    while peer:
        message = peer.unexpected.first
        while message:
            record = records[index]
            copy_header(record.header, message.header)
            record.peer_rank, record.order = peer.rank, message.order
            record.arrived_size = message.offset
            record.number = message.partner.position if message.partner else 0
            offset = _set_segment(segments[index], offset, message.offset, message.address)
            message, index = message.next, index + 1
        peer = peer.next
    return offset


@callback
def create_messages(
    plane: Plane, records: MessageRecords, segments: Segments, offset: int, count: int
) -> int:
    """The inverse of `describe_messages`. The caller then fills the segments."""
    engine = plane.engine
    select_heap(plane.heap)
    for index in range(count):
        record = records[index]
        peer = get_peer(engine, record.peer_rank)
        message = create_operation(engine, UNEXPECTED_MESSAGE, peer.rank, record.header)
        message.order, engine.serial = record.order, max(engine.serial, record.order)
        message.capacity, message.offset = ANY_SIZE, record.arrived_size
        append_operation(peer.unexpected, message)
        link = get_send_link(engine, peer)
        if record.number:
            add_announcement(engine, peer, message, record.number)
        else:
            message.address, message.owns_memory = allocate(record.header.size), True
            message.is_complete = record.arrived_size == record.header.size
            if not message.is_complete:
                message.link, link.incoming = link, message
        offset = _set_segment(segments[index], offset, message.offset, message.address)
    engine.unexpected_count += count
    return offset


@callback
def copy_segments(
    segments: Segments, count: int, buffer: int, offset: int, size: int, is_saving: int
) -> int:
    """Copy between the sorted `segments` and `buffer`, the stream's `size` bytes from `offset`.

    A restore passes no buffer for zeros.
    """
    first, last = 0, count
    while first < last:
        middle = (first + last) // 2
        if segments[middle].offset + segments[middle].size <= offset:
            first = middle + 1
        else:
            last = middle
    position, end = offset, offset + size
    while first < count and segments[first].offset < end:
        segment = segments[first]
        start, stop = max(segment.offset, offset), min(segment.offset + segment.size, end)
        address = segment.address + start - segment.offset
        if is_saving:
            clear_bytes(buffer + position - offset, start - position)
            copy_bytes(buffer + start - offset, address, stop - start)
        elif buffer:
            copy_bytes(address, buffer + start - offset, stop - start)
        else:
            clear_bytes(address, stop - start)
        position, first = stop, first + 1
    if is_saving:
        clear_bytes(buffer + position - offset, end - position)
    return 0
