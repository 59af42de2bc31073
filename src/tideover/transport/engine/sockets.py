"""Links through a stream socket: each message is its header, then its payload."""

from errno import EAGAIN, EINTR
from select import EPOLLET, EPOLLIN, EPOLLOUT
from socket import MSG_DONTWAIT, MSG_NOSIGNAL

from tideover.native.functions import allocate_on_stack, copy_bytes, native
from tideover.native.libc import (
    EPOLL_CTL_ADD,
    EPOLL_CTL_DEL,
    EPOLL_CTL_MOD,
    EPOLL_DATA_OFFSET,
    EPOLL_EVENT_SIZE,
    SocketMessage,
    epoll_ctl,
    get_errno,
    recv,
    send,
    sendmsg,
)
from tideover.native.structures import Int32Array, Int64Array, get_size
from tideover.transport.engine.matching import advance_message, begin_message, store_payload
from tideover.transport.engine.operations import copy_header
from tideover.transport.engine.receive_log import record_bytes
from tideover.transport.engine.state import (
    HEADER_SIZE,
    LOST_LINK_EVENT,
    Engine,
    Header,
    Link,
    Operation,
)
from tideover.transport.messages import PROBE_CONTEXT

# Bytes read from a socket before their destination is known. The rest is received in place.
STAGING_SIZE = 1 << 15
# Up to this size, joining header and payload costs less than sendmsg.
_JOIN_SIZE = 1 << 12
_MESSAGE_SIZE = get_size(SocketMessage)
_EDGE_MASK = EPOLLIN | EPOLLET
_RECEIVE_FLAGS = int(MSG_DONTWAIT)
_SEND_FLAGS = int(MSG_DONTWAIT | MSG_NOSIGNAL)
# What the epoll set returns for the two descriptors that are no link.
CONTROL_KEY, DOORBELL_KEY = 1, 2


@native
def write_socket(engine: Engine, link: Link, header: Header, address: int, offset: int) -> int:
    """Write a message from byte `offset` on, which counts the header. Return the bytes written.

    Nothing is written to a socket that is full or broken. A read finds a broken one.
    """
    if link.descriptor < 0:
        return HEADER_SIZE + header.size - offset if engine.discards_sends else 0
    size = max(_send_message(engine, link.descriptor, header, address, offset), 0)
    link.peer.byte_balance += size
    return size


@native
def _send_message(
    engine: Engine, descriptor: int, header: Header, address: int, offset: int
) -> int:
    size = HEADER_SIZE + header.size - offset
    if offset >= HEADER_SIZE:
        return send(descriptor, address + offset - HEADER_SIZE, size, _SEND_FLAGS)
    joined = Header(engine.staging)
    copy_header(joined, header)
    if header.size <= _JOIN_SIZE:
        copy_bytes(joined + HEADER_SIZE, address, header.size)
        return send(descriptor, joined + offset, size, _SEND_FLAGS)
    message = SocketMessage(allocate_on_stack(_MESSAGE_SIZE))
    message.name = message.name_size = message.control = message.control_size = message.flags = 0
    message.parts, message.part_count = message + _MESSAGE_SIZE - 32, 2
    message.first_address, message.first_size = joined + offset, HEADER_SIZE - offset
    message.second_address, message.second_size = address, header.size
    return sendmsg(descriptor, message, _SEND_FLAGS)


@native
def continue_socket_send(engine: Engine, link: Link, operation: Operation) -> bool:
    size = write_socket(engine, link, operation.header, operation.address, operation.offset)
    operation.offset += size
    operation.is_complete = operation.offset == HEADER_SIZE + operation.header.size
    return size > 0


@native
def read_socket(engine: Engine, link: Link) -> bool:
    """Pass what has arrived to the matcher. Return whether more than probes has."""
    if link.descriptor < 0 or link.is_lost:
        return False
    stream = link.peer.send_link
    message = stream.incoming
    if message:
        address, capacity = message.address + message.offset, message.header.size - message.offset
    else:
        copy_bytes(engine.staging, stream.partial_header, stream.partial_header_size)
        address = engine.staging + stream.partial_header_size
        capacity = STAGING_SIZE - stream.partial_header_size
    size = recv(link.descriptor, address, capacity, _RECEIVE_FLAGS)
    if size <= 0:
        if size == 0 or (get_errno() != EAGAIN and get_errno() != EINTR):
            link.is_lost = True
            engine.events |= LOST_LINK_EVENT
        return False
    link.peer.receive_link = link
    link.peer.byte_balance -= size
    if engine.log:
        record_bytes(engine.log, link.peer.rank, address, size)
    if message:
        advance_message(engine, stream, size)
        return True
    header, end = Header(engine.staging), address + size
    parse_stream(engine, stream, header, end)
    while end - header >= HEADER_SIZE and header.context <= PROBE_CONTEXT:
        header = Header(header + HEADER_SIZE)
    return header < end


@native
def parse_stream(engine: Engine, link: Link, start: int, end: int) -> None:
    """Pass the bytes to the matcher. They begin with `link.partial_header`, if there is one."""
    if link.incoming:
        start += store_payload(engine, link, start, end - start)
    while end - start >= HEADER_SIZE:
        begin_message(engine, link, Header(start))
        start += HEADER_SIZE
        if link.incoming:
            start += store_payload(engine, link, start, end - start)
    link.partial_header_size = end - start
    copy_bytes(link.partial_header, start, end - start)


@native
def _control_epoll(engine: Engine, action: int, descriptor: int, key: int, mask: int) -> None:
    event = allocate_on_stack(EPOLL_EVENT_SIZE)
    Int32Array(event)[0] = mask
    Int64Array(event + EPOLL_DATA_OFFSET)[0] = key
    epoll_ctl(engine.epoll_descriptor, action, descriptor, event)


@native
def watch_descriptor(engine: Engine, descriptor: int, key: int) -> None:
    """`key` is a link's address, `CONTROL_KEY` or `DOORBELL_KEY`."""
    _control_epoll(engine, EPOLL_CTL_ADD, descriptor, key, EPOLLIN)


@native
def watch_arrivals(engine: Engine, descriptor: int) -> None:
    """Let new bytes end a sleep once, although they may stay unread."""
    _control_epoll(engine, EPOLL_CTL_ADD, descriptor, DOORBELL_KEY, _EDGE_MASK)


@native
def unwatch_descriptor(engine: Engine, descriptor: int) -> None:
    """The agent holds duplicates, so closing a descriptor would leave it in the epoll set."""
    _control_epoll(engine, EPOLL_CTL_DEL, descriptor, 0, 0)


@native
def watch_for_space(engine: Engine, link: Link, awaits_space: bool) -> None:
    if link.descriptor >= 0 and link.awaits_space != awaits_space:
        link.awaits_space = awaits_space
        mask = EPOLLIN | EPOLLOUT if awaits_space else EPOLLIN
        _control_epoll(engine, EPOLL_CTL_MOD, link.descriptor, link, mask)
