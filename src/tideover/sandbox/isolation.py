"""Keeps a shadow from any socket outside its sandbox, whose network namespace is the host's."""

import contextlib
import os
import socket
from collections.abc import Iterable

from tideover.sandbox.settings import RUNTIME_DIRECTORY
from tideover.support import procfs
from tideover.support.libc import Call, read_memory
from tideover.tracing.arch import Registers
from tideover.tracing.transfers import open_socket

# The filter of a restored process reports these.
SOCKET_CALLS = (Call.SOCKET, Call.SOCKETPAIR, Call.BIND, Call.CONNECT)
_TYPE_MASK = 0xF
_RUNTIME_PREFIX = socket.AF_UNIX.to_bytes(2, "little") + os.fsencode(f"{RUNTIME_DIRECTORY}/")


def is_isolated_call(tid: int, registers: Registers) -> bool:
    """Return False if the call in `registers` may lead to a socket outside."""
    number, arguments = registers.call_number, registers.arguments
    if number in (Call.SOCKET, Call.SOCKETPAIR):
        return _needs_connection(registers.get_int_argument(0), arguments[1] & _TYPE_MASK)
    if number == Call.CONNECT:
        with contextlib.suppress(OSError):
            return read_memory(tid, arguments[1], len(_RUNTIME_PREFIX)) == _RUNTIME_PREFIX
    return number not in SOCKET_CALLS


def has_isolated_sockets(pids: Iterable[int]) -> bool:
    """Return whether each socket of the frozen processes needs one of `SOCKET_CALLS` to get out."""
    for pid in pids:
        for number in procfs.list_descriptors(pid):
            with contextlib.suppress(OSError), open_socket(pid, number) as connection:
                if not _needs_connection(connection.family, connection.type):
                    return False
    return True


def _needs_connection(family: int, socket_type: int) -> bool:
    """Any other socket can send to an address without a reported call."""
    return family == socket.AF_UNIX and socket_type in (socket.SOCK_STREAM, socket.SOCK_SEQPACKET)
