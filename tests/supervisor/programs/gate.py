"""Lets a test hold the program at numbered gates. The wait changes none of its results."""

import itertools
import os
import socket
import time

indices = itertools.count()


def is_open(index):
    if "GATE_PORT" not in os.environ:
        return True
    with socket.create_connection(("127.0.0.1", int(os.environ["GATE_PORT"]))) as connection:
        connection.sendall(bytes([index]))
        return connection.recv(1) == b"\1"


def pass_gate(comm=None, poll=lambda: None):
    """All ranks of `comm` call this. Without `comm`, the wait has no step boundary."""
    index = next(indices)
    while True:
        may_pass = (comm is None or comm.rank == 0) and is_open(index)
        if comm.allreduce(int(may_pass)) if comm else may_pass:
            return
        poll()
        time.sleep(0.05)
