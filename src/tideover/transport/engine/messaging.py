"""Starts sends and receives, and moves bytes on links of either kind. Nothing here blocks."""

from tideover.native.functions import native
from tideover.native.heap import allocate_zeros, free, get_allocation_size
from tideover.native.structures import Int32Array, Int64Array, get_size
from tideover.transport.engine.flow_control import (
    MAX_SMALL_SIZE,
    MESSAGE_COST,
    add_waiting_send,
    fits_window,
    get_small_limit,
    queue_flow_message,
)
from tideover.transport.engine.matching import post_receive
from tideover.transport.engine.operations import (
    activate_peer,
    append_operation,
    complete_operation,
    create_operation,
    get_peer,
    pop_operation,
    release_operation,
)
from tideover.transport.engine.rings import (
    SLOT_COUNT,
    continue_ring_send,
    prefetch_slot,
    read_ring,
    wake_peers,
    write_ring,
)
from tideover.transport.engine.sockets import (
    continue_socket_send,
    parse_stream,
    read_socket,
    unwatch_descriptor,
    watch_descriptor,
    write_socket,
)
from tideover.transport.engine.state import (
    CONNECTION_EVENT,
    HEADER_SIZE,
    RECEIVE,
    SEND,
    Collective,
    Engine,
    Header,
    Link,
    Operation,
    Peer,
    Ring,
)
from tideover.transport.messages import ANNOUNCEMENT_CONTEXT

_LINK_SIZE = get_size(Link)
_RING_SIZE = get_size(Ring)
_MAX_CREDIT_READ_COUNT = 16


@native
def _create_socket_link(engine: Engine, peer: Peer) -> Link:
    link = Link(allocate_zeros(_LINK_SIZE))
    link.peer, link.descriptor, link.next = peer, -1, engine.socket_links
    engine.socket_links, link.needs_connection = link, True
    if not peer.send_link:
        peer.send_link = link
    return link


@native
def add_socket(engine: Engine, peer_rank: int, descriptor: int) -> None:
    """Only the first connection to a peer is used for sending."""
    peer = get_peer(engine, peer_rank)
    link = peer.send_link
    if not link or link.descriptor >= 0 or link.is_lost:
        link = _create_socket_link(engine, peer)
    link.descriptor, link.needs_connection = descriptor, False
    if not peer.receive_link:
        peer.receive_link = link
    watch_descriptor(engine, descriptor, link)


@native
def _create_ring_link(engine: Engine, peer: Peer) -> Link:
    """The addresses of a ring are linear in the index of its peer."""
    link = Link(allocate_zeros(_LINK_SIZE + _RING_SIZE + 4 * SLOT_COUNT))
    link.peer, link.ring = peer, Ring(link + _LINK_SIZE)
    first, second = Int64Array(engine.first_ring), Int64Array(engine.second_ring)
    for index in range(_RING_SIZE // 8):
        offset = (peer.rank - engine.first_local_rank) * (second[index] - first[index])
        Int64Array(link.ring)[index] = first[index] + offset
    link.ring.slot_cells = Int32Array(link.ring + _RING_SIZE)
    link.peer.send_link = link.peer.receive_link = link
    link.descriptor, link.next = -1, engine.ring_links
    engine.ring_links = link
    return link


@native
def disconnect_link(engine: Engine, link: Link) -> None:
    """Stop using the descriptor, which the caller closes. Sends to the link then queue."""
    if link.descriptor >= 0:
        unwatch_descriptor(engine, link.descriptor)
    link.descriptor = -1


@native
def drop_peer(engine: Engine, peer: Peer) -> None:
    """Forget the sockets of `peer`. Both streams continue at their offsets on the next one."""
    previous, link = Link(0), engine.socket_links
    while link:
        next_link = link.next
        if link.peer == peer:
            disconnect_link(engine, link)
            link.needs_connection, link.is_lost, link.awaits_space = True, False, False
        if link.peer != peer or link == peer.send_link:
            previous = link
        else:
            if previous:
                previous.next = next_link
            else:
                engine.socket_links = next_link
            free(link)
        link = next_link
    peer.receive_link = peer.send_link
    engine.events |= CONNECTION_EVENT


@native
def get_send_link(engine: Engine, peer: Peer) -> Link:
    if peer.send_link:
        return peer.send_link
    if 0 <= peer.rank - engine.first_local_rank < engine.local_rank_count:
        return _create_ring_link(engine, peer)
    return _create_socket_link(engine, peer)


@native
def read_backlogs(engine: Engine) -> None:
    """Pass every link's backlog to the matcher, before any link is read again."""
    engine.has_backlog, peer = False, engine.first_peer
    while peer:
        link = peer.send_link
        if link and link.backlog:
            parse_stream(
                engine, link, link.backlog, link.backlog + get_allocation_size(link.backlog)
            )
            free(link.backlog)
            link.backlog = 0
        peer = peer.next
    send_acknowledgements(engine)


@native
def start_send(
    engine: Engine, destination: int, header: Header, address: int, multicast_id: int
) -> Operation:
    """Return 0 if the payload is no longer needed, else the queued send.

    A ring gets only the first slot. The caller ends with `flush_sends` or `poll_active_peers`.
    """
    peer = get_peer(engine, destination)
    link = get_send_link(engine, peer)
    if link.needs_connection:
        engine.events |= CONNECTION_EVENT
    offset = 0
    if link.ring and not link.sends.first:
        offset = write_ring(engine, link.ring, header, address, 0, multicast_id)
        if offset == header.size:
            return Operation(0)
    elif not link.sends.first:
        offset = write_socket(engine, link, header, address, 0)
        if offset == HEADER_SIZE + header.size:
            return Operation(0)
    send = create_operation(engine, SEND, destination, header)
    send.address, send.offset, send.multicast_id = address, max(offset, 0), multicast_id
    append_operation(link.sends, send)
    activate_peer(engine, peer)
    return send


@native
def start_limited_send(
    engine: Engine, destination: int, header: Header, address: int, multicast_id: int
) -> Operation:
    """Like `start_send`, within the window of `destination`."""
    peer = get_peer(engine, destination)
    flow, size = peer.flow, header.size
    fits = fits_window(flow, size) or _read_credits(engine, peer, size)
    if fits or size <= MAX_SMALL_SIZE:
        flow.sent_size += MESSAGE_COST + size
        send = start_send(engine, destination, header, address, multicast_id)
        if fits:
            return send
        if send:  # `_continue_send` holds it.
            send.position = flow.sent_size
            return send
        send = create_operation(engine, SEND, destination, header)
        send.position, send.offset = flow.sent_size, HEADER_SIZE + size
    else:
        flow.sent_size += MESSAGE_COST
        flow.deferred_count += 1
        queue_flow_message(engine, destination, ANNOUNCEMENT_CONTEXT, flow.deferred_count, size)
        envelope = create_operation(engine, SEND, destination, header)
        envelope.header.size = 0
        append_operation(engine.acknowledgements, envelope)
        send_acknowledgements(engine)
        send = create_operation(engine, SEND, destination, header)
        send.position, send.address, send.multicast_id = flow.deferred_count, address, multicast_id
    add_waiting_send(engine, peer, send)
    return send


@native
def _read_credits(engine: Engine, peer: Peer, size: int) -> bool:
    """Return whether a message of `size` then fits. A rank that only sends reads no link."""
    link, count = peer.receive_link, 0
    while link and count < _MAX_CREDIT_READ_COUNT and _read_link(engine, link):
        count += 1
    send_acknowledgements(engine)
    return fits_window(peer.flow, size)


@native
def _read_link(engine: Engine, link: Link) -> bool:
    return read_ring(engine, link) if link.ring else read_socket(engine, link)


@native
def flush_sends(engine: Engine, destination: int) -> None:
    """Write to the ring of `destination` until it is full."""
    link = engine.peers[destination].send_link
    wake_peers(engine)
    while link.ring and link.sends.first and _continue_send(engine, link):
        wake_peers(engine)


@native
def _continue_send(engine: Engine, link: Link) -> bool:
    send = link.sends.first
    if link.ring:
        has_moved = continue_ring_send(engine, link, send)
    else:
        has_moved = continue_socket_send(engine, link, send)
    if send.is_complete:
        pop_operation(link.sends)
        if send.position and send.position > get_small_limit(link.peer.flow):
            send.offset = HEADER_SIZE + send.header.size
            add_waiting_send(engine, link.peer, send)
        else:
            complete_operation(engine, send)
    return has_moved


@native
def start_receive(
    engine: Engine, source: int, header: Header, address: int, capacity: int, parent: Collective
) -> Operation:
    receive = create_operation(engine, RECEIVE, source, header)
    receive.address, receive.capacity, receive.parent = address, capacity, parent
    post_receive(engine, receive)
    if source >= 0 and not receive.is_complete:
        link = engine.peers[source].receive_link
        if link and link.ring:
            prefetch_slot(link.ring)
    send_acknowledgements(engine)
    return receive


@native
def send_acknowledgements(engine: Engine) -> None:
    while engine.acknowledgements.first:
        item = pop_operation(engine.acknowledgements)
        send = start_send(engine, item.peer_rank, item.header, 0, 0)
        if send:
            send.is_detached = True
        release_operation(engine, item)
        wake_peers(engine)


@native
def poll_active_peers(engine: Engine) -> bool:
    """Advance each queued send and each link with a posted receive once. Return whether any moved.

    Other messages stay in their links, since they would need a copy of their own.
    """
    has_moved, previous, peer = False, Peer(0), engine.first_active_peer
    while peer:
        send_link, link = peer.send_link, peer.receive_link
        if send_link and send_link.sends.first:
            has_moved |= _continue_send(engine, send_link)
        if peer.receive_count and link:
            has_moved |= _read_link(engine, link)
        if peer.receive_count or (send_link and send_link.sends.first):
            previous = peer
        elif previous:
            peer.is_active, previous.next_active = False, peer.next_active
        else:
            peer.is_active, engine.first_active_peer = False, peer.next_active
        peer = peer.next_active
    return has_moved


@native
def drain_rings(engine: Engine) -> bool:
    """Read one slot of every ring. Return whether there was any."""
    has_moved, link = False, engine.ring_links
    while link:
        has_moved |= read_ring(engine, link)
        link = link.next
    return has_moved
