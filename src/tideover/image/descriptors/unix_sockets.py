"""Unix sockets of all three types, with their names, connections and unread data."""

import contextlib
import os
import select
import socket
import stat
import struct
from collections.abc import Iterator
from dataclasses import dataclass

from tideover.errors import RetryError
from tideover.image.descriptors.base import (
    DescriptorInspection,
    OpenDescription,
    find_field,
    poll_events,
)
from tideover.image.descriptors.sockets import (
    SO_PEEK_OFF,
    borrow_socket,
    get_family,
    restore_options,
    save_options,
)
from tideover.image.errors import RestoreError
from tideover.image.records import UnixSocket
from tideover.image.state import Restoration
from tideover.support.alignment import round_up

# See sock_diag(7).
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST = 4, 20, 1
_NETLINK_HEADER, _REQUEST = struct.Struct("IHHII"), struct.Struct("BBHIIIii")
_REPLY = struct.Struct("BBBxIII")
_SHOW_FILE_PEER_AND_QUEUE = 0x16
_FILE_ATTRIBUTE, _PEER_ATTRIBUTE, _QUEUE_ATTRIBUTE, _SHUTDOWN_ATTRIBUTE = 1, 2, 4, 6
_LISTENING_STATE = 10
_RECEIVE_SHUTDOWN, _FULL_SHUTDOWN = 1, 3
_CLOSED_PEER = 0
_PEEK_BYTES = 1 << 16


@dataclass
class _Diagnostics:
    """`queue_length` counts a listener's pending connections, and a stream's unread bytes."""

    backlog: int | None
    queue_length: int
    peer: int | None
    file_inode: int | None
    shutdown: int


def inspect_description(description: OpenDescription, inspection: DescriptorInspection) -> bool:
    return get_family(description) == socket.AF_UNIX


def save_descriptions(
    descriptions: list[OpenDescription], inspection: DescriptorInspection
) -> list[UnixSocket]:
    diagnostics = {item.status.st_ino: _query_socket(item.status.st_ino) for item in descriptions}
    return [_save_socket(item, diagnostics, inspection) for item in descriptions]


def _save_socket(
    description: OpenDescription,
    all_diagnostics: dict[int, _Diagnostics],
    inspection: DescriptorInspection,
) -> UnixSocket:
    identifier, label = description.status.st_ino, description.label
    diagnostics = all_diagnostics[identifier]
    peer, shutdown = diagnostics.peer, diagnostics.shutdown
    if diagnostics.backlog is not None and diagnostics.queue_length:
        raise RetryError(f"{label} has a Unix socket with a connection that is not yet accepted")
    if int(find_field(description.info, "scm_fds") or 0):
        raise RetryError(f"{label} has a Unix socket with unread descriptors")
    with borrow_socket(description) as connection:
        is_datagram = connection.type == socket.SOCK_DGRAM
        is_reset = has_error = bool(poll_events(description.descriptor) & select.POLLERR)
        # A peer that is not yet accepted has no inode, like one that is closed.
        is_peer_closed = peer == _CLOSED_PEER and (is_datagram or shutdown == _FULL_SHUTDOWN)
        if peer is not None and peer not in all_diagnostics and not is_peer_closed:
            if not inspection.context.permits_connection_reset:
                address = os.fsdecode(connection.getpeername()).replace("\0", "@") or "a socket"
                raise RetryError(f"{label} has a connection to {address} outside the sandbox")
            peer, is_reset = _CLOSED_PEER, True
        messages: list[bytes] = []
        if has_error and connection.type != socket.SOCK_STREAM:  # A peek would clear the error.
            if diagnostics.queue_length:
                raise RetryError(f"{label} has a reset Unix socket with unread messages")
        elif diagnostics.backlog is None:
            messages = _peek_messages(connection, diagnostics)
        _check_message_sizes(description, messages, diagnostics, connection, inspection)
        is_paired = peer == _CLOSED_PEER or (peer and all_diagnostics[peer].peer == identifier)
        has_credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED)
        if messages and (not is_paired or has_credentials):
            raise RetryError(f"{label} has a Unix socket with unread data that names its sender")
        address_bytes = os.fsencode(connection.getsockname())
        path = _find_socket_file(description, address_bytes, diagnostics.file_inode, inspection)
        if peer is None and diagnostics.file_inode is not None and path is None:
            name = os.fsdecode(address_bytes)
            raise RetryError(f"{label} has a Unix socket whose file is no longer at {name}")
        return UnixSocket(
            identifier,
            int(connection.type),
            save_options(connection),
            address_bytes,
            path,
            diagnostics.backlog,
            peer,
            shutdown,
            is_reset and not is_datagram,
            messages,
        )


def _query_socket(inode: int) -> _Diagnostics:
    request = _REQUEST.pack(socket.AF_UNIX, 0, 0, 0, inode, _SHOW_FILE_PEER_AND_QUEUE, -1, -1)
    size = _NETLINK_HEADER.size + len(request)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as link:
        link.send(_NETLINK_HEADER.pack(size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0) + request)
        reply = link.recv(4096)
    if _NETLINK_HEADER.unpack_from(reply)[1] != _SOCK_DIAG_BY_FAMILY:
        error_number = -struct.unpack_from("i", reply, _NETLINK_HEADER.size)[0]
        raise OSError(error_number, "sock_diag failed; the kernel needs the module unix_diag")
    attributes, offset = {}, _NETLINK_HEADER.size + _REPLY.size
    while offset < len(reply):
        size, attribute = struct.unpack_from("HH", reply, offset)
        value = reply[offset + 4 : offset + size].ljust(8, b"\0")
        attributes[attribute] = struct.unpack_from("II", value)
        offset += round_up(size, 4)
    is_listening = _REPLY.unpack_from(reply, _NETLINK_HEADER.size)[2] == _LISTENING_STATE
    queue_length, backlog = attributes[_QUEUE_ATTRIBUTE]
    return _Diagnostics(
        backlog if is_listening else None,
        queue_length,
        attributes.get(_PEER_ATTRIBUTE, (None,))[0],
        attributes.get(_FILE_ATTRIBUTE, (None,))[0],
        attributes[_SHUTDOWN_ATTRIBUTE][0],
    )


def _peek_messages(connection: socket.socket, diagnostics: _Diagnostics) -> list[bytes]:
    """Return the unread messages, or a stream's unread bytes as one message."""
    if not poll_events(connection.fileno()) & select.POLLIN:
        return []
    is_stream = connection.type == socket.SOCK_STREAM
    has_end = connection.type != socket.SOCK_DGRAM and diagnostics.shutdown & _RECEIVE_SHUTDOWN
    peek_offset = connection.getsockopt(socket.SOL_SOCKET, SO_PEEK_OFF)
    connection.setsockopt(socket.SOL_SOCKET, SO_PEEK_OFF, 0)
    messages: list[bytes] = []
    is_continued = False
    try:
        # A peek beyond a stream's data would clear its error.
        while not is_stream or sum(map(len, messages)) < diagnostics.queue_length:
            data, _, flags, _ = connection.recvmsg(
                _PEEK_BYTES, 0, socket.MSG_PEEK | socket.MSG_DONTWAIT
            )
            if not data and has_end:
                break
            if is_continued:
                messages[-1] += data
            else:
                messages.append(data)
            is_continued = is_stream or bool(flags & socket.MSG_TRUNC)
    except BlockingIOError:
        pass
    finally:
        connection.setsockopt(socket.SOL_SOCKET, SO_PEEK_OFF, peek_offset)
    return messages


def _check_message_sizes(
    description: OpenDescription,
    messages: list[bytes],
    diagnostics: _Diagnostics,
    connection: socket.socket,
    inspection: DescriptorInspection,
) -> None:
    """Raise `RetryError` while the queue can have an empty message."""
    inodes, inode = inspection.context.empty_message_sockets, description.status.st_ino
    is_incomplete = sum(map(len, messages)) < diagnostics.queue_length
    if b"" in messages or (is_incomplete and connection.type == socket.SOCK_SEQPACKET):
        inodes.add(inode)
    events = poll_events(description.descriptor)
    if not events & select.POLLIN or (events & select.POLLHUP and not diagnostics.queue_length):
        inodes.discard(inode)
    if inode in inodes:
        raise RetryError(f"{description.label} has a Unix socket with an unread empty message")


def _find_socket_file(
    description: OpenDescription,
    address: bytes,
    file_inode: int | None,
    inspection: DescriptorInspection,
) -> bytes | None:
    if file_inode is None:
        return None
    path = os.path.join(os.readlink(b"/proc/%d/cwd" % description.owner.pid), address)
    try:
        status = os.lstat(path)
    except (FileNotFoundError, NotADirectoryError):
        return None
    if not stat.S_ISSOCK(status.st_mode) or status.st_ino & 0xFFFF_FFFF != file_inode:
        return None
    inspection.files.add_file(path, os.path.realpath(path), status, 0)
    return path


def restore_descriptions(
    entries: list[tuple[int, UnixSocket]], restoration: Restoration
) -> list[int]:
    states = {state.identifier: state for _, state in entries}
    sockets: dict[int, socket.socket] = {}
    listeners: dict[bytes, socket.socket] = {}
    paired_states = []
    for state in states.values():
        peer = states.get(state.peer or _CLOSED_PEER)
        if state.peer == _CLOSED_PEER or (peer and peer.peer == state.identifier):
            paired_states.append(state)
            continue
        sockets[state.identifier] = connection = socket.socket(socket.AF_UNIX, state.socket_type)
        _bind_socket(connection, state)
        if state.backlog is not None:
            connection.listen(state.backlog)
            listeners[state.path or state.address] = connection
    for state in paired_states:
        if state.identifier not in sockets:
            peer = states.get(state.peer or _CLOSED_PEER)
            sockets.update(_restore_pair(state, peer, listeners))
    for state in states.values():
        connection = sockets[state.identifier]
        if state.peer and states[state.peer].peer != state.identifier:
            with _enter_address_directory(states[state.peer]):
                connection.connect(states[state.peer].address)
        if state.shutdown:
            connection.shutdown(state.shutdown - 1)
        restore_options(connection, state.options)
    return [sockets[identifier].detach() for identifier in states]


def _restore_pair(
    state: UnixSocket, peer: UnixSocket | None, listeners: dict[bytes, socket.socket]
) -> dict[int, socket.socket]:
    """Return the socket of `state`, and that of `peer` unless it is closed."""
    if peer and (peer.path or peer.address) in listeners:
        state, peer = peer, state
    is_reachable = state.path is not None or state.address.startswith(b"\0")
    if is_reachable and (listener := listeners.get(state.path or state.address)):
        second = socket.socket(socket.AF_UNIX, state.socket_type)
        with _enter_address_directory(state):
            second.connect(state.address)
        first = listener.accept()[0]
    else:
        first, second = socket.socketpair(socket.AF_UNIX, state.socket_type)
        _bind_socket(first, state)
    _send_messages(second, state.messages)
    if peer is None:
        if state.is_reset:  # A close with unread data resets the connection.
            first.send(b"\0")
        second.close()
        return {state.identifier: first}
    _bind_socket(second, peer)
    _send_messages(first, peer.messages)
    return {state.identifier: first, peer.identifier: second}


@contextlib.contextmanager
def _enter_address_directory(state: UnixSocket) -> Iterator[None]:
    """Make a relative address of `state` name its file."""
    if state.path is None or state.path == state.address:
        yield
        return
    directory = os.open(".", os.O_PATH)
    os.chdir(state.path.removesuffix(state.address))
    try:
        yield
    finally:
        os.fchdir(directory)
        os.close(directory)


def _bind_socket(connection: socket.socket, state: UnixSocket) -> None:
    if state.path is not None:
        mode = stat.S_IMODE(os.lstat(state.path).st_mode)
        os.unlink(state.path)
        with _enter_address_directory(state):
            connection.bind(state.address)
        if stat.S_IMODE(os.lstat(state.path).st_mode) != mode:
            os.chmod(state.path, mode)
    elif state.address.startswith(b"\0"):
        try:
            connection.bind(state.address)
        except OSError as error:
            if state.peer is None:  # An accepted socket only shares its listener's name.
                name = os.fsdecode(state.address[1:])
                raise RestoreError(f"cannot bind the socket @{name}: {error.strerror}") from None


def _send_messages(sender: socket.socket, messages: list[bytes]) -> None:
    """The messages need more of the buffer than before if the program sent them otherwise."""
    buffer_bytes = sender.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 30)  # The kernel limits it.
    for message in messages:
        with contextlib.suppress(BlockingIOError):
            if sender.send(message, socket.MSG_DONTWAIT) == len(message):
                continue
        raise RestoreError(
            f"a Unix socket had {sum(map(len, messages))} unread bytes, more than this node's"
            " net.core.wmem_max allows"
        )
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, buffer_bytes // 2)
