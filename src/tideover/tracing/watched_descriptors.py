"""Finds the descriptors on which a signal can end a `read` or `write` early.

A seccomp filter sees only a descriptor's number. So the tracer observes each call that can give a
process such a descriptor, and then adds a filter for that number. See journal/thread-filter.md.
"""

import contextlib
import enum
import os
import socket
import stat
import struct
from collections.abc import Iterable

from tideover.support import procfs
from tideover.support.libc import Call, read_file_identity, read_memory
from tideover.tracing.arch import Registers
from tideover.tracing.transfers import open_socket

# These return the new descriptor. Of fcntl, the filter reports only the duplications.
RETURNING_CALLS = (
    *(Call.ACCEPT, Call.ACCEPT4, Call.DUP, Call.FCNTL, Call.SOCKET),
    *(Call.CREAT, Call.OPEN, Call.OPENAT, Call.OPENAT2),
)
# The C library often creates a Unix socket that fails to connect. Such a socket counts only from
# its `bind` or `connect`, so that the next file, which gets its number, stays unwatched.
ADDRESSING_CALLS = (Call.BIND, Call.CONNECT)
PAIR_INDICES: dict[int, int] = {Call.PIPE: 0, Call.PIPE2: 0, Call.SOCKETPAIR: 3}
REPLACING_CALLS = (Call.DUP2, Call.DUP3)
CREATING_CALLS = frozenset((*RETURNING_CALLS, *ADDRESSING_CALLS, *PAIR_INDICES, Call.RECVMSG))
_NULL_DEVICE = os.makedev(1, 3)
_PAIR, _CREDENTIALS = struct.Struct("ii"), struct.Struct("i8x")
_CONTROL_SIZE_OFFSET = 40  # Of msg_controllen in struct msghdr.


class DescriptorKind(enum.IntEnum):
    """Each kind needs the reports of the lower ones too."""

    PIPE = 1  # Its writing end. The kernel itself restarts a read, and an atomic write.
    SOCKET = 2
    DEVICE = 3


Descriptors = dict[int, DescriptorKind]


def list_new_descriptors(tid: int, registers: Registers) -> Iterable[int]:
    """Return at least the descriptors that a successful call of `CREATING_CALLS` has added."""
    number, arguments = registers.call_number, registers.arguments
    if number in ADDRESSING_CALLS:
        return [registers.get_int_argument(0)]
    if number in PAIR_INDICES:
        return _PAIR.unpack(read_memory(tid, arguments[PAIR_INDICES[number]], _PAIR.size))
    if number == Call.RECVMSG:
        has_control_data = any(read_memory(tid, arguments[1] + _CONTROL_SIZE_OFFSET, 8))
        return procfs.list_descriptors(tid) if has_control_data else []
    return [registers.result]


def classify_descriptors(pid: int, tid: int, numbers: Iterable[int]) -> Descriptors:
    """Omit those that need no report. May raise `PermissionError`."""
    descriptors = {}
    for number in numbers:
        with contextlib.suppress(FileNotFoundError):  # Another thread has closed it.
            if kind := _classify_descriptor(pid, tid, number):
                descriptors[number] = kind
    return descriptors


def _classify_descriptor(pid: int, tid: int, number: int) -> DescriptorKind | None:
    path = b"/proc/%d/fd/%d" % (tid, number)
    file_type = read_file_identity(path).file_type
    if file_type == stat.S_IFIFO and os.lstat(path).st_mode & stat.S_IWUSR:
        return DescriptorKind.PIPE
    if file_type == stat.S_IFCHR and os.stat(path).st_rdev != _NULL_DEVICE:
        return DescriptorKind.DEVICE
    if file_type == stat.S_IFSOCK and not _is_control_socket(pid, number):
        return DescriptorKind.SOCKET
    return None


def _is_control_socket(pid: int, number: int) -> bool:
    """Return whether it is the MPI client's, which the engine moves to another number."""
    with contextlib.suppress(OSError), open_socket(pid, number) as connection:
        peer = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
        is_supervisor = _CREDENTIALS.unpack(peer) == (os.getpid(),)
        return is_supervisor and connection.type == socket.SOCK_SEQPACKET
    return False
