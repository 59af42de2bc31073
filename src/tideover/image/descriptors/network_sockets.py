"""TCP and UDP sockets. An outside service is not rolled back, so a cut waits until they close."""

import contextlib
import errno
import select
import socket
import struct

from tideover.errors import RetryError
from tideover.image.descriptors.base import DescriptorInspection, OpenDescription
from tideover.image.descriptors.sockets import (
    borrow_socket,
    get_family,
    restore_options,
    save_options,
)
from tideover.image.errors import RestoreError
from tideover.image.records import NetworkSocket
from tideover.image.state import Restoration
from tideover.support.libc import Call
from tideover.tracing.ptrace import ERESTARTSYS

_LOOPBACK_ADDRESS = "127.0.0.1"
_TCP_CLOSE, _TCP_LISTEN = 7, 10
_RESET_TIMEOUT_MILLISECONDS = 100_000


def inspect_description(description: OpenDescription, inspection: DescriptorInspection) -> bool:
    return get_family(description) in (socket.AF_INET, socket.AF_INET6, socket.AF_NETLINK)


def save_descriptions(
    descriptions: list[OpenDescription], inspection: DescriptorInspection
) -> list[NetworkSocket]:
    states = []
    for item in descriptions:
        with borrow_socket(item) as connection:
            if connection.proto not in (socket.IPPROTO_TCP, socket.IPPROTO_UDP) or (
                connection.family == socket.AF_NETLINK
            ):
                # The C library opens such sockets briefly, in getaddrinfo for one.
                name = f"{connection.family.name} with protocol {connection.proto}"
                raise RetryError(f"{item.label} has a socket of {name}")
            state = _save_socket(connection)
        if not inspection.context.permits_connection_reset and (use := _describe_use(state)):
            raise RetryError(f"{item.label} has {use}")
        if state.is_reset and _is_in_connect_call(item):  # Its restart would fail with EISCONN.
            raise RetryError(f"{item.label} has a TCP connection that is being opened")
        states.append(state)
    return states


def _is_in_connect_call(description: OpenDescription) -> bool:
    """Return whether the freeze has interrupted a connect(2) of this socket in any thread."""
    return any(
        thread.registers.call_number == Call.CONNECT
        and -thread.registers.result in (ERESTARTSYS, errno.EINTR)
        and description.is_same_as(pid, thread.registers.get_int_argument(0))
        for pid, process in description.owner.process.trees.processes.items()
        for thread in process.threads.values()
    )


def _save_socket(connection: socket.socket) -> NetworkSocket:
    address, peer_address, tcp_state = connection.getsockname()[:2], None, _TCP_CLOSE
    with contextlib.suppress(OSError):
        peer_address = connection.getpeername()[:2]
    was_connected = False
    if connection.type == socket.SOCK_STREAM:
        tcp_state = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0]
        poller = select.poll()
        poller.register(connection, select.POLLRDHUP)
        was_connected = any(events & select.POLLRDHUP for _, events in poller.poll(0))
    return NetworkSocket(
        int(connection.family),
        int(connection.type),
        save_options(connection),
        address if address[1] else None,
        peer_address,
        is_listening=tcp_state == _TCP_LISTEN,
        is_reset=was_connected or tcp_state not in (_TCP_CLOSE, _TCP_LISTEN),
    )


def _describe_use(state: NetworkSocket) -> str | None:
    protocol = "TCP" if state.socket_type == socket.SOCK_STREAM else "UDP"
    if state.peer_address:
        return f"a {protocol} connection to {_format_address(state.peer_address)}"
    if state.is_reset:
        return "a TCP connection that is being opened or closed"
    if state.address:
        return f"a {protocol} socket that is bound to {_format_address(state.address)}"
    return None


def _format_address(address: tuple[str, int]) -> str:
    return f"{address[0]} port {address[1]}"


def restore_descriptions(
    states: list[tuple[int, NetworkSocket]], restoration: Restoration
) -> list[int]:
    return [_restore_socket(state).detach() for _, state in states]


def _restore_socket(state: NetworkSocket) -> socket.socket:
    if state.is_reset:
        return _create_reset_connection(state.family)
    connection = socket.socket(state.family, state.socket_type)
    restore_options(connection, state.options)
    try:
        if state.peer_address:  # UDP, for which no packet is sent.
            connection.connect(state.peer_address)
        elif state.address:
            connection.bind(state.address)
        if state.is_listening:
            connection.listen(socket.SOMAXCONN)
    except OSError as error:
        raise RestoreError(
            f"the program had {_describe_use(state)}, which fails on this node: {error.strerror}"
        ) from None
    return connection


def _create_reset_connection(family: int) -> socket.socket:
    """Return a socket whose next use fails with ECONNRESET."""
    connection = socket.socket(family)
    with socket.create_server((_LOOPBACK_ADDRESS, 0)) as listener:
        prefix = "::ffff:" if family == socket.AF_INET6 else ""
        connection.connect((prefix + _LOOPBACK_ADDRESS, listener.getsockname()[1]))
        with listener.accept()[0] as peer:
            peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    poller = select.poll()
    poller.register(connection, select.POLLERR)
    poller.poll(_RESET_TIMEOUT_MILLISECONDS)
    return connection
