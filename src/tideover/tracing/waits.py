"""The relative timeouts of the system calls that the kernel cannot restart by their registers."""

import socket
import struct
import time

from tideover.support.libc import Call, read_memory, write_memory
from tideover.tracing.arch import RED_ZONE_BYTES, Registers
from tideover.tracing.transfers import open_socket

_TIME = struct.Struct("qq")  # struct timespec, or struct timeval
_FUTEX_COMMAND_MASK, _FUTEX_WAIT = 0x7F, 0
# The operations FUTEX_WAIT and FUTEX_WAIT_BITSET, and the mask that removes their two flags.
FUTEX_WAITS, FUTEX_OPERATION_MASK = (_FUTEX_WAIT, 9), 0xFFFFFE7F

# The index of the timeout, as an int of milliseconds or as the address of a struct timespec.
_MILLISECOND_INDICES: dict[int, int] = {Call.POLL: 2, Call.EPOLL_WAIT: 3, Call.EPOLL_PWAIT: 3}
_TIMESPEC_INDICES: dict[int, int] = {
    Call.NANOSLEEP: 0,
    Call.CLOCK_NANOSLEEP: 2,
    Call.FUTEX: 3,
    Call.EPOLL_PWAIT2: 3,
    Call.RT_SIGTIMEDWAIT: 2,
    Call.SEMTIMEDOP: 3,
}
# signal(7) lists these as failing with EINTR after a stop, although no handler has run.
UNRESTARTED_CALLS = frozenset(
    {
        Call.EPOLL_WAIT,
        Call.EPOLL_PWAIT,
        Call.EPOLL_PWAIT2,
        Call.RT_SIGTIMEDWAIT,
        Call.SEMOP,
        Call.SEMTIMEDOP,
    }
)
# Likewise, if the socket has this option.
SOCKET_TIMEOUT_OPTIONS: dict[int, int] = {
    **dict.fromkeys(
        (Call.READ, Call.READV, Call.RECVFROM, Call.RECVMSG, Call.ACCEPT, Call.ACCEPT4),
        socket.SO_RCVTIMEO,
    ),
    **dict.fromkeys(
        (Call.WRITE, Call.WRITEV, Call.SENDTO, Call.SENDMSG, Call.SENDFILE, Call.CONNECT),
        socket.SO_SNDTIMEO,
    ),
}


def get_scratch_address(registers: Registers) -> int:
    """Return the address of 256 bytes of the stack that a signal's frame could also overwrite."""
    return registers.stack_pointer - RED_ZONE_BYTES - 256 & ~15


def identify_restarted_call(registers: Registers) -> int | None:
    """Return the call that the kernel has continued as restart_syscall(2), without a stop.

    Its arguments are intact, and the second one decides: `thread_filter` reports each call for
    which it would not, so the tracer has seen that one. The filter tests only half of a pointer.
    """
    value, address = registers.arguments[1] & 0xFFFFFFFF, registers.arguments[3]
    if not value:
        return None if address and not address & 0xFFFFFFFF else Call.CLOCK_NANOSLEEP
    return Call.FUTEX if value & FUTEX_OPERATION_MASK in FUTEX_WAITS else Call.POLL


def find_deadline(pid: int, registers: Registers, has_started: bool) -> int | None:
    """Return the latest monotonic time at which the call's relative timeout ends, if it has one.

    That is exact before the call `has_started`, and for a sleep that reports its remaining time.
    """
    try:
        timeout_ns = _read_timeout(pid, registers, has_started)
    except ProcessLookupError:
        raise
    except OSError:  # The call itself fails with an invalid address or descriptor.
        return None
    return None if timeout_ns is None else min(time.monotonic_ns() + timeout_ns, (1 << 63) - 1)


def replace_timeout(pid: int, registers: Registers, deadline_ns: int | None) -> list[int]:
    """Return the arguments of the call in `registers`, with the time left until `deadline_ns`."""
    arguments, number = list(registers.arguments), registers.call_number
    if deadline_ns is not None:
        remaining_ns = max(0, deadline_ns - time.monotonic_ns())
        if number in _MILLISECOND_INDICES:
            arguments[_MILLISECOND_INDICES[number]] = -(-remaining_ns // 10**6)
        elif number in _TIMESPEC_INDICES:
            address = arguments[_TIMESPEC_INDICES[number]] = get_scratch_address(registers)
            write_memory(pid, address, _TIME.pack(*divmod(remaining_ns, 10**9)))
    return arguments


def _read_timeout(pid: int, registers: Registers, has_started: bool) -> int | None:
    number, arguments = registers.call_number, registers.arguments
    if number in _MILLISECOND_INDICES:
        milliseconds = arguments[_MILLISECOND_INDICES[number]] & 0xFFFFFFFF
        return milliseconds * 10**6 if milliseconds < 1 << 31 else None
    if number in SOCKET_TIMEOUT_OPTIONS:
        with open_socket(pid, arguments[0] & 0xFFFFFFFF) as connection:
            value = connection.getsockopt(socket.SOL_SOCKET, SOCKET_TIMEOUT_OPTIONS[number], 16)
        seconds, microseconds = _TIME.unpack(value)
        return int(seconds * 10**9 + microseconds * 1000) or None
    if number not in _TIMESPEC_INDICES:
        return None
    if number == Call.FUTEX and arguments[1] & _FUTEX_COMMAND_MASK != _FUTEX_WAIT:
        return None  # The other operations have absolute timeouts.
    index = _TIMESPEC_INDICES[number]
    if has_started and number in (Call.NANOSLEEP, Call.CLOCK_NANOSLEEP) and arguments[index + 1]:
        index += 1
    if not arguments[index]:
        return None
    seconds, nanoseconds = _TIME.unpack(read_memory(pid, arguments[index], _TIME.size))
    return int(seconds * 10**9 + nanoseconds) if seconds >= 0 <= nanoseconds < 10**9 else None
