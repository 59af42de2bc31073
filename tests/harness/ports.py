"""Port numbers for the servers that cannot be given a listening socket."""

import socket


def reserve_port():
    """Return a bound socket that never listens.

    While it is open, the kernel assigns its port to no other socket. A server that sets
    SO_REUSEADDR can still bind the port by its number.
    """
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("", 0))
    return reservation
