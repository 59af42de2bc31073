"""Bounds what a rank has sent to a peer that the peer has not matched. See journal/flow-control.md.

Beyond the peer's window, a small message is still written, but its send is *held*. A large one is
*deferred*: only its envelope is sent, after an announcement, so that later messages can overtake
its payload. The messages of this protocol have these words:

| Context      | `call`                | `call_size` | Sent                                      |
|--------------|-----------------------|-------------|-------------------------------------------|
| Credit       | `Flow.consumed_size`  | The window  | After a quarter of the window is matched  |
| Announcement | The number            | The size    | Before an envelope                        |
| Clearance    | The number            | 0           | When a receive has matched that envelope  |
| Clearance    | 0                     | 0           | When a message overtakes a full window    |
| Payload      | The number            | 0           | After a clearance, or once it fits        |

`mpi.data_plane.stalls` extends a window that prevents progress.
"""

from tideover.native.functions import allocate_on_stack, native
from tideover.transport.engine.operations import (
    activate_peer,
    append_operation,
    complete_operation,
    create_operation,
    pop_operation,
    remove_operation,
)
from tideover.transport.engine.state import (
    CONNECTION_EVENT,
    FLOW_MESSAGE,
    HEADER_SIZE,
    SEND,
    Engine,
    Flow,
    Header,
    Operation,
    Peer,
)
from tideover.transport.messages import CLEARANCE_CONTEXT, CREDIT_CONTEXT, PAYLOAD_CONTEXT

# By default, MPICH and Open MPI complete no larger send before its receive.
MAX_SMALL_SIZE = 1 << 16
# The receiver's memory for a message, besides its payload.
MESSAGE_COST = 256
# The senders of a rank share the total.
MIN_WINDOW, MAX_WINDOW, _TOTAL_WINDOW = 1 << 17, 8 << 20, 256 << 20


@native
def compute_window(sender_count: int) -> int:
    return max(MIN_WINDOW, min(_TOTAL_WINDOW // sender_count, MAX_WINDOW))


@native
def get_small_limit(flow: Flow) -> int:
    """Return the `Flow.sent_size` up to which no send is held."""
    limit = flow.credited_size + flow.window + flow.small_extension + flow.large_extension
    return max(limit, flow.cleared_size)


@native
def fits_window(flow: Flow, size: int) -> bool:
    """Large messages leave a quarter of the window to small ones."""
    sent_size = flow.sent_size + MESSAGE_COST + size
    if size <= MAX_SMALL_SIZE:
        return sent_size <= get_small_limit(flow)
    return sent_size <= flow.credited_size + flow.window - (flow.window >> 2) + flow.large_extension


@native
def queue_flow_message(engine: Engine, rank: int, context: int, call: int, call_size: int) -> None:
    """The caller ends with `send_acknowledgements`."""
    header = Header(allocate_on_stack(HEADER_SIZE))
    header.context, header.call, header.call_size = context, call, call_size
    header.tag = header.size = 0
    append_operation(engine.acknowledgements, create_operation(engine, SEND, rank, header))


@native
def count_match(engine: Engine, peer: Peer, size: int) -> None:
    flow = peer.flow
    flow.consumed_size += MESSAGE_COST + size
    if flow.consumed_size - flow.reported_size >= flow.granted_window >> 2:
        queue_credit(engine, peer)


@native
def clear_held_sends(engine: Engine, peer: Peer) -> None:
    """Call after a match of the peer's newest message, whose send older messages may hold."""
    flow = peer.flow
    if flow.arrived_size - flow.reported_size > flow.granted_window:
        queue_credit(engine, peer)
        queue_flow_message(engine, peer.rank, CLEARANCE_CONTEXT, 0, 0)


@native
def queue_credit(engine: Engine, peer: Peer) -> None:
    flow = peer.flow
    if not flow.has_credit:
        flow.has_credit = True
        engine.sender_count += 1
    flow.reported_size, flow.granted_window = (
        flow.consumed_size,
        compute_window(engine.sender_count),
    )
    queue_flow_message(engine, peer.rank, CREDIT_CONTEXT, flow.consumed_size, flow.granted_window)


@native
def is_waiting_send(send: Operation) -> bool:
    """Return whether the incomplete `send` is held or deferred, and not in its link's queue."""
    size = send.header.size
    return send.position != 0 and (size > MAX_SMALL_SIZE or send.offset == HEADER_SIZE + size)


@native
def add_waiting_send(engine: Engine, peer: Peer, send: Operation) -> None:
    """`send` has its position."""
    send.is_complete = False
    append_operation(peer.held if send.header.size <= MAX_SMALL_SIZE else peer.deferred, send)
    engine.waiting_count += 1
    peer.receive_count += 1
    activate_peer(engine, peer)


@native
def add_announcement(engine: Engine, peer: Peer, destination: Operation, number: int) -> None:
    announcement = create_operation(engine, FLOW_MESSAGE, peer.rank, destination.header)
    announcement.position, announcement.partner = number, destination
    destination.partner = announcement
    append_operation(peer.announcements, announcement)


@native
def find_numbered_operation(first: Operation, number: int) -> Operation:
    while first and first.position != number:
        first = first.next
    return first


@native
def end_stall(engine: Engine, flow: Flow) -> None:
    flow.stall_count = flow.uncertain_count = 0
    flow.valid_serial, flow.is_suspected = engine.probe_serial + 1, False


@native
def handle_credit(engine: Engine, peer: Peer, header: Header) -> None:
    peer.flow.credited_size, peer.flow.window = header.call, header.call_size
    end_stall(engine, peer.flow)
    release_waiting_sends(engine, peer)


@native
def handle_clearance(engine: Engine, peer: Peer, header: Header) -> None:
    """The payload may have left already, and a shadow may never have deferred it."""
    end_stall(engine, peer.flow)
    first = peer.deferred.first
    is_pending = first != 0 and first.position <= header.call
    send = find_numbered_operation(first, header.call) if is_pending else Operation(0)
    if send:
        _queue_payload(engine, peer, send)
    elif not header.call:
        peer.flow.cleared_size = peer.flow.sent_size
        release_waiting_sends(engine, peer)


@native
def release_waiting_sends(engine: Engine, peer: Peer) -> bool:
    """Release those that the window covers. Return whether there were any."""
    waiting_count = engine.waiting_count
    while peer.held.first and peer.held.first.position <= get_small_limit(peer.flow):
        send = pop_operation(peer.held)
        _end_waiting(engine, peer, send)
        complete_operation(engine, send)
    while peer.deferred.first and fits_window(peer.flow, peer.deferred.first.header.size):
        _queue_payload(engine, peer, peer.deferred.first)
    return engine.waiting_count != waiting_count


@native
def _end_waiting(engine: Engine, peer: Peer, send: Operation) -> None:
    send.position = 0
    engine.waiting_count -= 1
    peer.receive_count -= 1


@native
def _queue_payload(engine: Engine, peer: Peer, send: Operation) -> None:
    remove_operation(peer.deferred, send)
    header = send.header
    header.context, header.call, header.call_size = PAYLOAD_CONTEXT, send.position, 0
    peer.flow.sent_size += header.size
    _end_waiting(engine, peer, send)
    engine.serial += 1
    send.order = engine.serial  # A restore sorts a link's sends by it.
    append_operation(peer.send_link.sends, send)
    if peer.send_link.needs_connection:  # The clearance or the credit was in a backlog.
        engine.events |= CONNECTION_EVENT
