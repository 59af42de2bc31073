"""Finds the remainder of a transfer that a pending stop or signal has shortened.

The kernel returns the count so far from these calls, where it would otherwise have gone on. The
remainder is transferred one buffer at a time, so it needs no new vector in the thread's memory.
"""

import socket
import stat
import struct
from typing import NamedTuple

from tideover.support.libc import Call, copy_descriptor, read_file_identity, read_memory
from tideover.tracing.arch import Registers

_MAX_TRANSFER_BYTES = 0x7FFFF000  # MAX_RW_COUNT
_MESSAGE_VECTOR = struct.Struct("16xQQ")  # msg_iov and msg_iovlen of struct msghdr

WRITE_CALLS = (Call.WRITE, Call.WRITEV, Call.PWRITEV2)
READ_CALLS = (Call.READ, Call.READV, Call.PREAD64, Call.PREADV, Call.PREADV2)
_VECTOR_CALLS = (Call.WRITEV, Call.PWRITEV2, Call.READV, Call.PREADV, Call.PREADV2)
# The index of the argument with the MSG_ flags.
FLAG_INDICES: dict[int, int] = {Call.SENDTO: 3, Call.RECVFROM: 3, Call.SENDMSG: 2, Call.RECVMSG: 2}
# The index of the byte count. The kernel itself advances the offsets of these calls.
_COUNT_INDICES: dict[int, int] = {Call.SENDFILE: 3, Call.COPY_FILE_RANGE: 4}
_TRANSFER_CALLS = {*WRITE_CALLS, *READ_CALLS, *FLAG_INDICES, *_COUNT_INDICES, Call.GETRANDOM}


class Remainder(NamedTuple):
    """A system call that transfers the next `byte_count` bytes."""

    number: int
    arguments: tuple[int, ...]
    byte_count: int


def find_remainder(pid: int, registers: Registers) -> Remainder | None:
    """Return what continues the call that has just returned in `registers`, or None."""
    if registers.call_number not in _TRANSFER_CALLS or registers.result <= 0:
        return None
    try:
        return _find_remainder(pid, registers.call_number, registers.arguments, registers.result)
    except ProcessLookupError:
        raise
    except OSError:  # Another thread has closed the descriptor, or unmapped the vector.
        return None


def open_socket(pid: int, descriptor: int) -> socket.socket:
    """Return a duplicate of the socket `descriptor` of `pid`, or raise `OSError`."""
    if _get_file_type(pid, descriptor) != stat.S_IFSOCK:  # Closing a FUSE file would flush it.
        raise OSError(f"descriptor {descriptor} of pid {pid} is not a socket")
    return socket.socket(fileno=copy_descriptor(pid, descriptor))


def _find_remainder(
    pid: int, number: int, arguments: tuple[int, ...], done_count: int
) -> Remainder | None:
    descriptor = arguments[0] & 0xFFFFFFFF
    flags = arguments[FLAG_INDICES[number]] & 0xFFFFFFFF if number in FLAG_INDICES else 0
    buffer = _find_next_buffer(list_buffers(pid, number, arguments), done_count)
    if buffer is None or flags & socket.MSG_DONTWAIT:
        return None
    address, size = buffer
    if number == Call.GETRANDOM:
        return Remainder(number, (address, size), size)
    if number in _COUNT_INDICES:
        # With a pipe, the count is what fitted, also without a stop.
        if _get_file_type(pid, descriptor) == stat.S_IFIFO:
            return None
        return Remainder(number, (*arguments[: _COUNT_INDICES[number]], size), size)
    if number in (Call.SENDTO, Call.SENDMSG):  # The control data has left with the first byte.
        return Remainder(Call.SENDTO, (descriptor, address, size, flags, 0, 0), size)
    if number in (Call.RECVFROM, Call.RECVMSG):
        if not flags & socket.MSG_WAITALL:
            return None
        with open_socket(pid, descriptor) as connection:
            if connection.type != socket.SOCK_STREAM:
                return None
        if flags & socket.MSG_PEEK:  # Nothing was consumed, so the whole call is repeated.
            return Remainder(number, arguments, 0)
        return Remainder(Call.RECVFROM, (descriptor, address, size, flags, 0, 0), size)
    file_type = _get_file_type(pid, descriptor)
    if number in WRITE_CALLS and file_type in (stat.S_IFIFO, stat.S_IFSOCK, stat.S_IFCHR):
        return Remainder(Call.WRITE, (descriptor, address, size), size)
    if number in READ_CALLS and file_type == stat.S_IFCHR:  # The sandbox has no terminal.
        return Remainder(Call.READ, (descriptor, address, size), size)
    return None


def list_buffers(pid: int, number: int, arguments: tuple[int, ...]) -> list[tuple[int, int]]:
    if number == Call.GETRANDOM:
        return [(arguments[0], arguments[1])]
    if number in _COUNT_INDICES:
        return [(0, arguments[_COUNT_INDICES[number]] % (1 << 64))]
    address, count = arguments[1:3]
    if number in (Call.SENDMSG, Call.RECVMSG):
        address, count = _MESSAGE_VECTOR.unpack(read_memory(pid, address, _MESSAGE_VECTOR.size))
    elif number not in _VECTOR_CALLS:
        return [(address, count)]
    return list(struct.iter_unpack("QQ", read_memory(pid, address, 16 * (count & 0xFFFFFFFF))))


def _find_next_buffer(buffers: list[tuple[int, int]], done_count: int) -> tuple[int, int] | None:
    """Return the address and size of what follows `done_count` bytes in its buffer."""
    offset = done_count
    for address, size in buffers:
        if offset < size and done_count < _MAX_TRANSFER_BYTES:
            return address + offset, min(size - offset, _MAX_TRANSFER_BYTES - done_count)
        offset -= size
    return None


def _get_file_type(pid: int, descriptor: int) -> int:
    return read_file_identity(b"/proc/%d/fd/%d" % (pid, descriptor)).file_type
