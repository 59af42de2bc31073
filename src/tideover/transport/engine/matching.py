"""Matches messages with receives in MPI's order."""

from tideover.native.functions import allocate_on_stack, copy_bytes, native
from tideover.native.heap import allocate
from tideover.transport.engine.flow_control import (
    MAX_SMALL_SIZE,
    MESSAGE_COST,
    add_announcement,
    clear_held_sends,
    count_match,
    find_numbered_operation,
    handle_clearance,
    handle_credit,
    queue_flow_message,
)
from tideover.transport.engine.operations import (
    activate_peer,
    append_operation,
    complete_operation,
    copy_header,
    create_operation,
    get_peer,
    release_operation,
    remove_operation,
    report_error,
)
from tideover.transport.engine.state import (
    ANY_SIZE,
    FLOW_MESSAGE,
    HEADER_SIZE,
    MISMATCH_ERROR,
    RECEIVE,
    SEND,
    TRUNCATION_ERROR,
    UNEXPECTED_MESSAGE,
    Engine,
    Header,
    Link,
    Operation,
    Peer,
    Queue,
)
from tideover.transport.messages import (
    ACKNOWLEDGEMENT_CONTEXT,
    ANNOUNCEMENT_CONTEXT,
    ANY_SOURCE,
    ANY_TAG,
    CLEARANCE_CONTEXT,
    CREDIT_CONTEXT,
    PAYLOAD_CONTEXT,
)

WINDOW_CONTEXT = 6  # That of one-sided calls. No receive matches its messages.
_ELEMENT_TYPE_MASK = 0xFF00  # In `Header.call`; see `schedules.pack_call`.
# The size of the numbers of each of `messages.ELEMENT_TYPE_NAMES`, with 3 bits for each logarithm.
_NUMBER_SIZES = 1, 1, 1, 2, 4, 8, 1, 2, 4, 8, 2, 4, 8, 16, 4, 8, 16
_NUMBER_SIZE_CODES = sum(size.bit_length() << 3 * index for index, size in enumerate(_NUMBER_SIZES))


@native
def post_receive(engine: Engine, receive: Operation) -> None:
    """Match `receive` with the oldest suitable message, or keep it for a later one."""
    header, source = receive.header, receive.peer_rank
    message = find_message(engine, source, header.context, header.tag)
    if message:
        _consume_message(engine, message, receive)
    else:
        queue_receive(engine, receive)


@native
def queue_receive(engine: Engine, receive: Operation) -> None:
    if receive.peer_rank == ANY_SOURCE:
        append_operation(engine.wildcard_receives, receive)
    else:
        peer = get_peer(engine, receive.peer_rank)
        append_operation(peer.posted, receive)
        peer.receive_count += 1
        activate_peer(engine, peer)


@native
def find_message(engine: Engine, source: int, context: int, tag: int) -> Operation:
    """Return the oldest unexpected message that a receive would match, or 0."""
    if not engine.unexpected_count:
        return Operation(0)
    if source != ANY_SOURCE:
        return _find_peer_message(get_peer(engine, source), context, tag)
    oldest, peer = Operation(0), engine.first_peer
    while peer:
        message = _find_peer_message(peer, context, tag)
        if message and (not oldest or message.order < oldest.order):
            oldest = message
        peer = peer.next
    return oldest


@native
def _find_peer_message(peer: Peer, context: int, tag: int) -> Operation:
    message = peer.unexpected.first
    while message and not _has_envelope(message.header, context, tag):
        message = message.next
    return message


@native
def _has_envelope(message: Header, context: int, tag: int) -> bool:
    return message.context == context and (tag == ANY_TAG or message.tag == tag)


@native
def _find_receive(queue: Queue, message: Header) -> Operation:
    receive = Operation(0) if message.context == WINDOW_CONTEXT else queue.first
    while receive and not _has_envelope(message, receive.header.context, receive.header.tag):
        receive = receive.next
    return receive


@native
def cancel_receive(engine: Engine, receive: Operation) -> bool:
    """Withdraw `receive` unless a message has matched it. Return whether it is withdrawn."""
    if receive.peer_rank == ANY_SOURCE:
        return remove_operation(engine.wildcard_receives, receive)
    peer = get_peer(engine, receive.peer_rank)
    is_withdrawn = remove_operation(peer.posted, receive)
    if is_withdrawn:
        peer.receive_count -= 1
    return is_withdrawn


@native
def begin_message(engine: Engine, link: Link, header: Header) -> None:
    """Set `link.incoming` to the destination of the payload that follows `header`, if any does."""
    peer = link.peer
    if header.context < 0:
        _begin_flow_message(engine, link, header)
    elif peer.flow.announced_size:
        envelope, number = Header(allocate_on_stack(HEADER_SIZE)), peer.flow.announced_number
        copy_header(envelope, header)
        envelope.size, peer.flow.announced_size = peer.flow.announced_size, 0
        add_announcement(engine, peer, _match_message(engine, peer, envelope, number), number)
    else:
        _begin_payload(link, _match_message(engine, peer, header, 0))


@native
def _begin_flow_message(engine: Engine, link: Link, header: Header) -> None:
    peer = link.peer
    if header.context == CREDIT_CONTEXT:
        handle_credit(engine, peer, header)
    elif header.context == ANNOUNCEMENT_CONTEXT:
        peer.flow.announced_number, peer.flow.announced_size = header.call, header.call_size
    elif header.context == CLEARANCE_CONTEXT:
        handle_clearance(engine, peer, header)
    elif header.context == PAYLOAD_CONTEXT:
        announcement = find_numbered_operation(peer.announcements.first, header.call)
        remove_operation(peer.announcements, announcement)
        peer.flow.arrived_size += header.size
        announcement.partner.partner = Operation(0)
        _begin_payload(link, announcement.partner)
        release_operation(engine, announcement)
    else:
        append_operation(engine.probes, create_operation(engine, FLOW_MESSAGE, peer.rank, header))


@native
def _match_message(engine: Engine, peer: Peer, header: Header, number: int) -> Operation:
    """Return the receive, or an unexpected message. `number` is that of an announcement, or 0."""
    is_small_access = header.context == WINDOW_CONTEXT and header.size <= MAX_SMALL_SIZE
    if header.context != ACKNOWLEDGEMENT_CONTEXT and not is_small_access:
        peer.flow.arrived_size += MESSAGE_COST + (0 if number else header.size)
    receive = _find_receive(peer.posted, header)
    wildcard = _find_receive(engine.wildcard_receives, header)
    if wildcard and (not receive or wildcard.order < receive.order):
        receive = wildcard
    if receive:
        cancel_receive(engine, receive)
    if receive and _accept_message(engine, receive, peer, header, number):
        if header.size <= MAX_SMALL_SIZE:
            clear_held_sends(engine, peer)
        peer.receive_count += 1
        activate_peer(engine, peer)
    else:
        receive = create_operation(engine, UNEXPECTED_MESSAGE, peer.rank, header)
        receive.capacity = ANY_SIZE
        append_operation(peer.unexpected, receive)
        engine.unexpected_count += 1
        engine.has_no_window_message &= header.context != WINDOW_CONTEXT
    return receive


@native
def _begin_payload(link: Link, receive: Operation) -> None:
    if receive.capacity == ANY_SIZE:
        receive.address, receive.owns_memory = allocate(receive.header.size), True
    receive.link = link
    link.incoming = receive


@native
def advance_message(engine: Engine, link: Link, size: int) -> None:
    """Account for `size` more bytes of `link.incoming`."""
    message = link.incoming
    message.offset += size
    if message.offset == message.header.size:
        link.incoming, message.link = Operation(0), Link(0)
        if message.kind == RECEIVE:
            link.peer.receive_count -= 1
        complete_operation(engine, message)


@native
def store_payload(engine: Engine, link: Link, address: int, available_size: int) -> int:
    """Copy the next bytes of `link.incoming` from `address`, and return their count."""
    message = link.incoming
    size = min(available_size, message.header.size - message.offset)
    copy_bytes(message.address + message.offset, address, size)
    advance_message(engine, link, size)
    return size


@native
def _get_element_type(header: Header) -> int:
    code = header.call & _ELEMENT_TYPE_MASK
    return -1 if code == _ELEMENT_TYPE_MASK else code >> 8


@native
def is_same_element(first: int, second: int) -> bool:
    """Return whether the numbers of two element types have one size. -1 matches every type.

    Programs pass, for example, MPI_INT for MPI_UNSIGNED, or two reals for a complex number.
    """
    if first < 0 or second < 0:
        return True
    return _NUMBER_SIZE_CODES >> 3 * first & 7 == _NUMBER_SIZE_CODES >> 3 * second & 7


@native
def is_same_call(first: Header, second: Header) -> bool:
    """Compare two signatures, apart from their element types."""
    difference = (first.call ^ second.call) & ~_ELEMENT_TYPE_MASK
    return not difference and first.call_size == second.call_size


@native
def _is_expected_message(message: Header, expected: Header, capacity: int) -> bool:
    """A message that fills its block exactly may have any element type."""
    if not is_same_call(message, expected):
        return False
    return message.size == capacity or is_same_element(
        _get_element_type(message), _get_element_type(expected)
    )


@native
def _accept_message(
    engine: Engine, receive: Operation, peer: Peer, message: Header, number: int
) -> bool:
    """Return False after an error, which leaves `receive` incomplete for ever."""
    expected, capacity = receive.header, receive.capacity
    if expected.call and not _is_expected_message(message, expected, capacity):
        report_error(engine, MISMATCH_ERROR, peer.rank, message, expected, capacity)
        return False
    if capacity != ANY_SIZE and message.size > capacity:
        if receive.parent:  # Otherwise the request reports the truncation.
            report_error(engine, TRUNCATION_ERROR, peer.rank, message, expected, capacity)
            return False
        receive.capacity = ANY_SIZE
    if message.call and not expected.call:  # A synchronous send, whose number is its `call_size`.
        acknowledgement = create_operation(engine, SEND, peer.rank, expected)
        header = acknowledgement.header
        header.context, header.tag, header.size = ACKNOWLEDGEMENT_CONTEXT, message.call_size, 0
        append_operation(engine.acknowledgements, acknowledgement)
    receive.peer_rank, expected.tag, expected.size = peer.rank, message.tag, message.size
    if number:
        queue_flow_message(engine, peer.rank, CLEARANCE_CONTEXT, number, 0)
    if message.context != ACKNOWLEDGEMENT_CONTEXT:
        count_match(engine, peer, message.size)
    return True


@native
def _consume_message(engine: Engine, message: Operation, receive: Operation) -> None:
    peer, announcement = engine.peers[message.peer_rank], message.partner
    number = announcement.position if announcement else 0
    if not _accept_message(engine, receive, peer, message.header, number):
        return
    if not message.next and message.header.size <= MAX_SMALL_SIZE:
        clear_held_sends(engine, peer)
    remove_operation(peer.unexpected, message)
    engine.unexpected_count -= 1
    receive.offset = message.offset
    if announcement:
        receive.partner, announcement.partner = announcement, receive
    elif receive.capacity == ANY_SIZE:
        receive.address, receive.owns_memory, message.owns_memory = message.address, True, False
    else:
        copy_bytes(receive.address, message.address, message.offset)
    if message.is_complete:
        complete_operation(engine, receive)
    elif message.link or announcement:  # The rest goes directly to the posted buffer.
        receive.link = message.link
        if message.link:
            message.link.incoming = receive
        peer.receive_count += 1
        activate_peer(engine, peer)
    release_operation(engine, message)
