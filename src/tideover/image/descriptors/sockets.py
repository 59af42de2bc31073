"""What the kinds of sockets share."""

import contextlib
import os
import socket
import stat
import struct
from collections.abc import Iterator

from tideover.image.descriptors.base import OpenDescription
from tideover.image.records import SocketOptions

SO_PEEK_OFF = 42
_BUFFER_OPTIONS = (socket.SO_SNDBUF, socket.SO_RCVBUF)
_OPTIONS = [
    (socket.SOL_SOCKET, option)
    for option in (
        *_BUFFER_OPTIONS,
        socket.SO_BROADCAST,
        socket.SO_KEEPALIVE,
        socket.SO_LINGER,
        socket.SO_OOBINLINE,
        socket.SO_PASSCRED,
        SO_PEEK_OFF,
        socket.SO_RCVLOWAT,
        socket.SO_RCVTIMEO,
        socket.SO_REUSEADDR,
        socket.SO_REUSEPORT,
        socket.SO_SNDTIMEO,
    )
] + [(socket.IPPROTO_TCP, socket.TCP_NODELAY), (socket.IPPROTO_IPV6, socket.IPV6_V6ONLY)]
_MAX_OPTION_BYTES = 16


@contextlib.contextmanager
def borrow_socket(description: OpenDescription) -> Iterator[socket.socket]:
    """Wrap `description`. Python leaves its O_NONBLOCK unchanged, since no timeout is set."""
    with socket.socket(fileno=os.dup(description.descriptor)) as connection:
        yield connection


def get_family(description: OpenDescription) -> int | None:
    """Return the address family of `description`, or None if it is no socket."""
    if not stat.S_ISSOCK(description.status.st_mode):
        return None
    with borrow_socket(description) as connection:
        return connection.family


def save_options(connection: socket.socket) -> SocketOptions:
    """Return the options that differ from those of a new socket."""
    options = []
    with socket.socket(connection.family, connection.type) as new_socket:
        for level, option in _OPTIONS:
            with contextlib.suppress(OSError):  # The family has no such option.
                value = connection.getsockopt(level, option, _MAX_OPTION_BYTES)
                if value != new_socket.getsockopt(level, option, _MAX_OPTION_BYTES):
                    options.append((level, option, value))
    return options


def restore_options(connection: socket.socket, options: SocketOptions) -> None:
    for level, option, value in options:
        if level == socket.SOL_SOCKET and option in _BUFFER_OPTIONS:
            value = struct.pack("i", struct.unpack("i", value)[0] // 2)  # The kernel doubles it.
        connection.setsockopt(level, option, value)
