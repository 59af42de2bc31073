"""Opens the listening sockets of agents and servers."""

import socket

from tideover.errors import ConfigurationError

# The kernel lowers it to net.core.somaxconn. `socket.SOMAXCONN` is 128 in some builds of Python.
MAX_BACKLOG = 65535


def create_listener(host: str, port: int) -> socket.socket:
    """Return a non-blocking listening socket."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        listener = socket.create_server((host, port), family=family, backlog=MAX_BACKLOG)
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {host}:{port}: {error.strerror}") from error
    listener.setblocking(False)
    return listener
