"""Talks to the supervisor: requests and reports on one socket, and its notices on another.

Every message has four words. The two sockets are separate so that no notice is handled while the
supervisor changes the arena.
"""

from errno import EAGAIN, ECONNRESET, EINTR, EMFILE
from fcntl import F_DUPFD_CLOEXEC
from mmap import MADV_DONTDUMP, MADV_DONTFORK, MAP_SHARED, PROT_READ, PROT_WRITE
from os import EFD_CLOEXEC, EFD_NONBLOCK
from resource import RLIMIT_NOFILE
from select import EPOLL_CLOEXEC
from socket import MSG_CMSG_CLOEXEC, MSG_DONTWAIT, MSG_NOSIGNAL

from tideover.mpi.data_plane.constants import (
    ATTACH_REQUEST,
    CONNECTION_NOTICE,
    DOORBELL_NOTICE,
    DROP_NOTICE,
    LOG_END_NOTICE,
    LOG_NOTICE,
    MAPPING_NOTICE,
    REPLAY_NOTICE,
    UNBLOCKED_REPORT,
)
from tideover.mpi.data_plane.state import Plane
from tideover.native import libc
from tideover.native.functions import allocate_on_stack, clear_bytes, native
from tideover.native.libc import SocketMessage
from tideover.native.structures import Int32Array, Int64Array, get_size
from tideover.support.address_space import RUNTIME_DESCRIPTION_MARK
from tideover.transport.engine.messaging import (
    add_socket,
    disconnect_link,
    drop_peer,
    get_send_link,
    read_backlogs,
)
from tideover.transport.engine.operations import get_peer
from tideover.transport.engine.receive_log import free_log
from tideover.transport.engine.sockets import (
    CONTROL_KEY,
    DOORBELL_KEY,
    watch_arrivals,
    watch_descriptor,
)
from tideover.transport.engine.state import Engine, Link, ReceiveLog

MESSAGE_SIZE = 32
_SOCKET_MESSAGE_SIZE = get_size(SocketMessage)
# A `struct cmsghdr` with one descriptor, which is its fifth 32-bit word.
_RIGHTS_SIZE, _DESCRIPTOR_INDEX = 24, 4
_SEND_FLAGS, _RECEIVE_FLAGS = int(MSG_NOSIGNAL), int(MSG_CMSG_CLOEXEC)
_NONBLOCKING_SEND_FLAGS = int(MSG_NOSIGNAL | MSG_DONTWAIT)
_MAP_FIXED = 0x10


@native
def send_report(plane: Plane, kind: int, argument: int) -> None:
    words = Int64Array(allocate_on_stack(MESSAGE_SIZE))
    words[0], words[1], words[2], words[3] = kind, argument, 0, 0
    flags = _NONBLOCKING_SEND_FLAGS  # In a process with threads, the tracer stops a blocking one.
    while libc.send(plane.control_descriptor, words, MESSAGE_SIZE, flags) < 0:
        flags = _SEND_FLAGS
        if libc.get_errno() != EINTR and libc.get_errno() != EAGAIN:
            libc.abort_with_error(plane.failure_message, libc.get_errno())


@native
def withdraw_blocked_report(plane: Plane) -> None:
    if plane.is_blocked:
        plane.is_blocked = False
        send_report(plane, UNBLOCKED_REPORT, 0)


@native
def ask_supervisor(plane: Plane, kind: int, argument: int) -> int:
    """Return the reply. The supervisor does not reply after a fatal error."""
    words = Int64Array(allocate_on_stack(MESSAGE_SIZE))
    send_report(plane, kind, argument)
    _receive_message(plane, plane.control_descriptor, words)
    return words[0]


@native
def _receive_message(plane: Plane, descriptor: int, words: Int64Array) -> int:
    """Wait for a message. Return its descriptor, or -1 if it has none."""
    message = SocketMessage(allocate_on_stack(_SOCKET_MESSAGE_SIZE))
    clear_bytes(message, _SOCKET_MESSAGE_SIZE)
    message.parts, message.part_count = message + _SOCKET_MESSAGE_SIZE - 32, 1
    message.first_address, message.first_size = words, MESSAGE_SIZE
    message.control, message.control_size = allocate_on_stack(_RIGHTS_SIZE), _RIGHTS_SIZE
    size = libc.recvmsg(descriptor, message, _RECEIVE_FLAGS)
    while size == -EINTR:
        size = libc.recvmsg(descriptor, message, _RECEIVE_FLAGS)
    if size != MESSAGE_SIZE:
        libc.abort_with_error(plane.failure_message, ECONNRESET)
    return Int32Array(message.control)[_DESCRIPTOR_INDEX] if message.control_size else -1


@native
def _raise_soft_limit() -> int:
    """Return the program's soft limit of descriptors, all of which it may be using."""
    limits = Int64Array(allocate_on_stack(16))
    libc.getrlimit(RLIMIT_NOFILE, limits)
    _set_soft_limit(limits[1])
    return limits[0]


@native
def _set_soft_limit(soft_limit: int) -> None:
    limits = Int64Array(allocate_on_stack(16))
    libc.getrlimit(RLIMIT_NOFILE, limits)
    if limits[0] != soft_limit:
        limits[0] = soft_limit
        libc.setrlimit(RLIMIT_NOFILE, limits)


@native
def _move_descriptor(plane: Plane, descriptor: int) -> int:
    """Mark `descriptor` as the runtime's, and return a number for it above the program's.

    Call after `_raise_soft_limit`. If the program has lowered the hard limit, any number will do.
    """
    if libc.set_descriptor_signal(descriptor, RUNTIME_DESCRIPTION_MARK) < 0:  # No number was free.
        libc.abort_with_error(plane.failure_message, EMFILE)
    first_number = plane.first_descriptor
    while first_number > descriptor:
        result = libc.fcntl(descriptor, F_DUPFD_CLOEXEC, first_number)
        if result >= 0:
            libc.close(descriptor)
            return result
        first_number //= 2
    return descriptor


@native
def open_descriptors(plane: Plane, control_descriptor: int) -> None:
    engine, soft_limit = plane.engine, _raise_soft_limit()
    plane.control_descriptor = _move_descriptor(plane, control_descriptor)
    send_report(plane, ATTACH_REQUEST, 0)
    words = Int64Array(allocate_on_stack(MESSAGE_SIZE))
    notice_descriptor = _receive_message(plane, plane.control_descriptor, words)
    plane.notice_descriptor = _move_descriptor(plane, notice_descriptor)
    if words[2]:  # The arena has a gap, for `ulimit -v`.
        descriptor = _receive_message(plane, plane.control_descriptor, words)
        _map_memory(plane, descriptor, words[1], words[2], words[3])
    plane.interrupt = _move_descriptor(plane, libc.eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))
    engine.epoll_descriptor = _move_descriptor(plane, libc.epoll_create1(EPOLL_CLOEXEC))
    _set_soft_limit(soft_limit if words[0] < 0 else words[0])
    watch_descriptor(engine, plane.notice_descriptor, CONTROL_KEY)
    libc.madvise(plane, plane.arena_size, MADV_DONTDUMP)


@native
def handle_notices(plane: Plane) -> bool:
    """Handle the notices and backlogs that the supervisor has queued. Return if it had notices."""
    has_notices, words = False, Int64Array(allocate_on_stack(MESSAGE_SIZE))
    while plane.handled_notice_count < plane.notice_count:
        soft_limit = _raise_soft_limit()
        descriptor = _receive_message(plane, plane.notice_descriptor, words)
        plane.handled_notice_count += 1
        has_notices, kind = True, words[0]
        if kind == MAPPING_NOTICE:
            _map_memory(plane, descriptor, words[1], words[2], 0)
        elif kind == DOORBELL_NOTICE:
            _add_doorbell(plane.engine, words[1], _move_descriptor(plane, descriptor))
        elif kind == CONNECTION_NOTICE:
            add_socket(plane.engine, words[1], _move_descriptor(plane, descriptor))
        elif kind == DROP_NOTICE:
            _drop_connections(plane.engine, words[1])
        elif kind == LOG_NOTICE:
            ReceiveLog(words[1]).descriptor = _move_descriptor(plane, descriptor)
        elif kind == LOG_END_NOTICE:
            free_log(plane.engine, ReceiveLog(words[1]))
        elif kind == REPLAY_NOTICE:
            plane.replay.descriptor = _move_descriptor(plane, descriptor)
            watch_arrivals(plane.engine, plane.replay.descriptor)
        _set_soft_limit(soft_limit)
    if plane.engine.has_backlog:
        read_backlogs(plane.engine)
        withdraw_blocked_report(plane)
    return has_notices


@native
def _map_memory(plane: Plane, descriptor: int, address: int, size: int, offset: int) -> None:
    flags = MAP_SHARED | _MAP_FIXED
    if libc.mmap(address, size, PROT_READ | PROT_WRITE, flags, descriptor, offset) != address:
        libc.abort_with_error(plane.failure_message, libc.get_errno())
    libc.madvise(address, size, MADV_DONTFORK)
    libc.close(descriptor)


@native
def _add_doorbell(engine: Engine, peer_rank: int, descriptor: int) -> None:
    get_send_link(engine, get_peer(engine, peer_rank)).ring.peer_doorbell = descriptor
    if peer_rank == engine.rank:
        engine.doorbell = descriptor
        watch_descriptor(engine, descriptor, DOORBELL_KEY)


@native
def close_link(engine: Engine, link: Link) -> None:
    descriptor = link.descriptor
    if descriptor >= 0:
        disconnect_link(engine, link)
        libc.close(descriptor)


@native
def _drop_connections(engine: Engine, peer_rank: int) -> None:
    peer, link = engine.peers[peer_rank], engine.socket_links
    while link:
        if link.peer == peer:
            close_link(engine, link)
        link = link.next
    if peer:
        drop_peer(engine, peer)
