"""Keeps a restore from the host's addresses while another instance of its group may use them."""

import errno
import socket
import time

from tideover.image import list_host_sockets
from tideover.image.records import NetworkSocket, UnixSocket
from tideover.supervisor import messages

# A replaced instance on this host releases its addresses when its processes have exited.
RELEASE_TIMEOUT_SECONDS = 5.0
POLL_SECONDS = 0.02


def wait_for_addresses(restore: messages.Restore, metadata: bytes | memoryview) -> bool:
    """Return whether to restore the image. That fails by name if an address is still in use."""
    states = list_host_sockets(metadata)
    if restore.is_precopy:  # The next bind(2) of the running ranks could fail.
        return not states
    deadline = time.monotonic() + RELEASE_TIMEOUT_SECONDS
    while any(map(_is_address_in_use, states)) and time.monotonic() < deadline:
        if restore.is_standby:
            return False
        time.sleep(POLL_SECONDS)
    return True


def _is_address_in_use(state: UnixSocket | NetworkSocket) -> bool:
    """The restore of a connected socket does not need its address."""
    if isinstance(state, UnixSocket):
        family, is_connected = int(socket.AF_UNIX), state.peer is not None
    else:
        family, is_connected = state.family, state.peer_address is not None
    if is_connected or state.address is None:
        return False
    try:
        with socket.socket(family, state.socket_type) as probe:
            if state.socket_type == socket.SOCK_STREAM:  # Ignore connections in TIME_WAIT.
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            probe.bind(state.address)
    except OSError as error:
        return error.errno == errno.EADDRINUSE
    return False
