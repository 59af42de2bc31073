"""Executes the messages of one-sided calls, in the order in which each origin has sent them.

They wait among the unexpected messages, and so are saved like those. One stays there while its
window does not exist yet, or while the lock that it requests is held. Large accesses also wait for
memory: however many origins there are, the target has only a few payloads and replies at a time.
"""

from tideover.mpi.data_plane import window_state as states
from tideover.mpi.data_plane.buffers import COPIES, copy_items, stage_buffer
from tideover.mpi.data_plane.cache import find_value
from tideover.mpi.data_plane.constants import WINDOW_CONTEXT_KEY
from tideover.mpi.data_plane.kernels import combine_elements
from tideover.mpi.data_plane.requests import (
    abandon_request,
    create_request,
    discard_message,
    get_world_rank,
)
from tideover.mpi.data_plane.state import Datatype, Plane, Request
from tideover.mpi.data_plane.transfers import fill_header
from tideover.mpi.data_plane.window_state import (
    MESSAGE_SIZE,
    Message,
    Window,
    get_target,
)
from tideover.native.functions import allocate_on_stack, clear_bytes, copy_bytes, native
from tideover.native.heap import allocate, free
from tideover.native.structures import Int64Array, get_size
from tideover.transport.engine.flow_control import (
    MAX_SMALL_SIZE,
    MESSAGE_COST,
    count_match,
    queue_flow_message,
)
from tideover.transport.engine.matching import WINDOW_CONTEXT
from tideover.transport.engine.messaging import (
    flush_sends,
    send_acknowledgements,
    start_limited_send,
    start_send,
)
from tideover.transport.engine.reductions import UInt8Array
from tideover.transport.engine.state import HEADER_SIZE, Engine, Operation
from tideover.transport.messages import CLEARANCE_CONTEXT

_DATATYPE_SIZE = get_size(Datatype)
# No further payload is requested beyond this size of arriving ones, and likewise for replies.
_MAX_PENDING_SIZE = 32 << 20


@native
def create_message(window: Window, request: Request, kind: int, size: int) -> Message:
    """Return memory of `request` with `size` bytes after the message's fields."""
    message = Message(stage_buffer(request, 0, MESSAGE_SIZE + size, window.byte_type, COPIES))
    clear_bytes(message, MESSAGE_SIZE)
    transport = window.communicator.transport
    message.kind, message.context, message.origin = kind, transport.context, transport.rank
    return message


@native
def send_message(plane: Plane, request: Request, message: Message, rank: int) -> None:
    """Send what `create_message` has returned, and abandon `request`."""
    destination, size = get_world_rank(request.communicator, rank), request.stagings.count
    header = fill_header(allocate_on_stack(HEADER_SIZE), WINDOW_CONTEXT, 0, size)
    if size > MAX_SMALL_SIZE:
        request.send = start_limited_send(plane.engine, destination, header, message, 0)
    else:  # It is executed at its arrival, and takes no part of the window.
        request.send = start_send(plane.engine, destination, header, message, 0)
    flush_sends(plane.engine, destination)
    abandon_request(plane, request)


@native
def send_notification(plane: Plane, window: Window, kind: int, rank: int) -> None:
    request = create_request(plane, window.communicator)
    send_message(plane, request, create_message(window, request, kind, 0), rank)


@native
def flush_target(plane: Plane, window: Window, rank: int, kind: int) -> None:
    """`kind` is `FLUSH_MESSAGE` or `UNLOCK_MESSAGE`."""
    target = get_target(window, rank)
    target.flush_count += 1
    target.unflushed_size = target.has_reads = 0
    send_notification(plane, window, kind, rank)


@native
def _decode_datatype(message: Message, datatype: Datatype) -> int:
    """Return the address of the message's data."""
    datatype.size, datatype.extent = message.item_size, message.extent
    datatype.lower_bound, datatype.is_one_run = message.lower_bound, message.is_one_run != 0
    runs, run_count = datatype.runs, message.run_count
    runs.offset_count, runs.axis_count = run_count, message.axis_count
    runs.offsets = Int64Array(message + MESSAGE_SIZE)
    runs.sizes = Int64Array(runs.offsets + 8 * run_count)
    runs.axes, runs.run_size = Int64Array(runs.sizes + 8 * run_count), runs.sizes[0]
    return runs.axes + 16 * runs.axis_count


@native
def _access_memory(plane: Plane, window: Window, message: Message) -> None:
    datatype = Datatype(allocate_on_stack(_DATATYPE_SIZE))
    data, size = _decode_datatype(message, datatype), message.size
    address, operation = window.state.base + message.offset, message.operation
    if message.reply_tag != states.NO_REPLY:
        reply = create_request(plane, window.communicator)
        packed = stage_buffer(reply, 0, size, window.byte_type, COPIES)
        copy_items(datatype, address, packed, size, True)
        # Its receive is posted, and a flush's confirmation must not overtake it.
        origin, context = get_world_rank(window.communicator, message.origin), message.context
        header = fill_header(allocate_on_stack(HEADER_SIZE), context, message.reply_tag, size)
        plane.engine.peers[origin].flow.sent_size += MESSAGE_COST + size
        reply.send = start_send(plane.engine, origin, header, packed, 0)
        flush_sends(plane.engine, origin)
        abandon_request(plane, reply)
    if message.kind == states.COMPARISON_MESSAGE:  # The value to compare follows the new one.
        for index in range(size):
            if UInt8Array(address)[index] != UInt8Array(data + size)[index]:
                return
        copy_bytes(address, data, size)
    elif operation == states.REPLACE:
        copy_items(datatype, address, data, size, False)
    elif operation != states.NO_OPERATION:
        packed = allocate(size)
        copy_items(datatype, address, packed, size, True)
        combine_elements(plane, message.element, operation, packed, data, packed, size)
        copy_items(datatype, address, packed, size, False)
        free(packed)


@native
def _execute_message(plane: Plane, window: Window, message: Message) -> None:
    kind, state, target = message.kind, window.state, get_target(window, message.origin)
    if kind <= states.COMPARISON_MESSAGE:
        _access_memory(plane, window, message)
    elif kind <= states.UNLOCK_MESSAGE:
        if kind == states.UNLOCK_MESSAGE:
            state.holder_count = max(state.holder_count - 1, 0)
        send_notification(plane, window, states.FLUSHED_MESSAGE, message.origin)
    elif kind == states.FLUSHED_MESSAGE:
        target.flush_count -= 1
    elif kind == states.GRANT_MESSAGE:
        target.access = states.LOCKED
    elif kind == states.POST_MESSAGE and target.access == states.AWAITS_POST:
        target.access = states.STARTED
    elif kind == states.POST_MESSAGE:
        target.post_count += 1
    elif kind == states.COMPLETION_MESSAGE:
        state.completion_count += 1
    else:
        state.holder_count += 1
        if kind == states.EXCLUSIVE_LOCK_MESSAGE:
            state.holder_count, state.has_waiting_writer = -1, 0
        send_notification(plane, window, states.GRANT_MESSAGE, message.origin)


@native
def _is_lock_available(plane: Plane, window: Window, kind: int) -> bool:
    """MPI_Win_lock_all never waits for a waiting writer, since it may hold other ranks' locks.

    A shadow grants every lock: its log has the unlocks in the order of its original's grants.
    """
    if plane.replay:
        return kind != states.GRANT_MESSAGE
    state = window.state
    if kind == states.EXCLUSIVE_LOCK_MESSAGE and state.holder_count:
        state.has_waiting_writer = 1
    elif state.holder_count > 0:
        return kind == states.LOCK_ALL_MESSAGE or not state.has_waiting_writer
    return state.holder_count == 0


@native
def _is_executable(window: Window, message: Message) -> bool:
    """Return False for a lock request, and for a grant that a shadow has yet to request."""
    if message.kind == states.GRANT_MESSAGE:
        return get_target(window, message.origin).access == states.AWAITS_LOCK
    return message.kind < states.SHARED_LOCK_MESSAGE


@native
def _find_window(plane: Plane, operation: Operation) -> Window:
    """Return 0 unless `operation` is the complete message of a window that exists."""
    if operation.header.context != WINDOW_CONTEXT or not operation.is_complete:
        return Window(0)
    return Window(
        find_value(plane, WINDOW_CONTEXT_KEY, Message(operation.address).context, 0, 0, 0)
    )


@native
def _is_reply_delayed(plane: Plane, message: Message) -> bool:
    if message.reply_tag == states.NO_REPLY or message.size <= MAX_SMALL_SIZE:
        return False
    request, size = plane.orphans, 0
    while request and size < _MAX_PENDING_SIZE:
        send, staging = request.send, request.stagings
        is_queued = send != 0 and not send.is_complete and not send.position
        if is_queued and staging and staging.use == COPIES:
            size += send.header.size
        request = request.next
    return size >= _MAX_PENDING_SIZE


@native
def _request_payloads(engine: Engine) -> None:
    """An announcement is complete once its clearance is sent. A repeated one is ignored."""
    peer, size = engine.first_peer, 0
    while peer:
        incoming = peer.send_link.incoming if peer.send_link else Operation(0)
        if incoming and incoming.header.context == WINDOW_CONTEXT:
            size += incoming.header.size
        announcement = _find_announcement(peer.announcements.first)
        if announcement and announcement.is_complete:
            size += announcement.header.size
        peer = peer.next
    peer = engine.first_peer
    while peer and size < _MAX_PENDING_SIZE:
        announcement = _find_announcement(peer.announcements.first)
        if announcement and not announcement.is_complete:
            announcement.is_complete, size = True, size + announcement.header.size
            queue_flow_message(engine, peer.rank, CLEARANCE_CONTEXT, announcement.position, 0)
        peer = peer.next


@native
def _find_announcement(announcement: Operation) -> Operation:
    while announcement and announcement.header.context != WINDOW_CONTEXT:
        announcement = announcement.next
    return announcement


@native
def _scan_messages(plane: Plane, selects_lock: bool) -> Operation:
    """Execute all messages but the lock requests, or return the oldest that can be granted."""
    peer, oldest = plane.engine.first_peer, Operation(0)
    plane.engine.has_no_window_message = True
    while peer:
        operation = peer.unexpected.first
        while operation:
            window, message = _find_window(plane, operation), Message(operation.address)
            next_operation = operation.next
            is_access = operation.header.context == WINDOW_CONTEXT
            plane.engine.has_no_window_message &= not is_access
            is_incomplete = is_access and not operation.is_complete
            if is_incomplete or (window and _is_reply_delayed(plane, message)):
                break
            if window and _is_executable(window, message):
                _execute_message(plane, window, message)
                if operation.header.size > MAX_SMALL_SIZE:
                    count_match(plane.engine, peer, operation.header.size)
                discard_message(plane.engine, operation)
            elif window and selects_lock and _is_lock_available(plane, window, message.kind):
                oldest = oldest if oldest and oldest.order < operation.order else operation
            operation = next_operation
        peer = peer.next
    return oldest


@native
def serve_windows(plane: Plane) -> bool:
    """Return whether any message was executed."""
    count = plane.engine.unexpected_count
    if not plane.window_count or not count or plane.engine.has_no_window_message:
        return False
    _scan_messages(plane, False)
    while plane.engine.unexpected_count and not plane.engine.has_no_window_message:
        operation = _scan_messages(plane, True)
        if not operation:
            break
        _execute_message(plane, _find_window(plane, operation), Message(operation.address))
        discard_message(plane.engine, operation)
    if plane.engine.unexpected_count:
        _request_payloads(plane.engine)
    send_acknowledgements(plane.engine)
    return plane.engine.unexpected_count != count
