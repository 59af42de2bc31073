"""Turns a forked child of the supervisor into a process without privileges."""

import contextlib
import fcntl
import functools
import os
import signal
import struct
from collections.abc import Iterable

from tideover.sandbox.seccomp import install_filter
from tideover.support import procfs
from tideover.support.libc import Call, call_kernel

SystemCall = tuple[int, *tuple[int | bytes, ...]]  # An argument of bytes is passed by address.

_PR_CAPBSET_READ, _PR_CAPBSET_DROP, _PR_SET_NO_NEW_PRIVS = 23, 24, 38
_PR_CAP_AMBIENT, _PR_CAP_AMBIENT_RAISE = 47, 2
_CAP_SETPCAP, _CAP_CHECKPOINT_RESTORE = 8, 40
_QUERY_PERSONALITY, _ADDR_NO_RANDOMIZE = 0xFFFF_FFFF, 0x40000
_CAPABILITY_HEADER = struct.pack("Ii", 0x20080522, 0)  # _LINUX_CAPABILITY_VERSION_3, this thread
_MAX_DESCRIPTOR = 0xFFFFFFFF


def close_other_descriptors(kept_descriptors: Iterable[int]) -> None:
    """Close every descriptor from 3 on that is not in `kept_descriptors`."""
    first = 3
    for descriptor in sorted({*kept_descriptors, _MAX_DESCRIPTOR}):
        if descriptor > first:
            call_kernel(Call.CLOSE_RANGE, first, descriptor - 1, 0)
        first = max(first, descriptor + 1)


def set_standard_streams(descriptors: tuple[int, int, int]) -> None:
    """Make `descriptors` the numbers 0 to 2, and close all others."""
    copies = [fcntl.fcntl(descriptor, fcntl.F_DUPFD, 3) for descriptor in descriptors]
    for number, copy in enumerate(copies):
        os.dup2(copy, number)
    close_other_descriptors(())


def confine_process(program: bytes, is_restoring: bool) -> None:
    """Drop the capabilities, install the seccomp filter `program`, and reset the signals."""
    disable_address_randomization()
    for call in list_confining_calls(is_restoring):
        call_kernel(*call)
    signal.pthread_sigmask(signal.SIG_SETMASK, [])
    install_filter(program)


def list_confining_calls(is_restoring: bool) -> list[SystemCall]:
    """Return the calls that drop the capabilities and reset the signal actions.

    A process that `is_restoring` keeps CAP_CHECKPOINT_RESTORE, which the restore drops later.
    """
    kept = 1 << _CAP_CHECKPOINT_RESTORE if is_restoring else 0
    # An exec would otherwise give user 0 all capabilities again.
    calls: list[SystemCall] = [
        (Call.PRCTL, _PR_CAPBSET_DROP, number) for number in range(_count_capabilities())
    ]
    calls.insert(0, _create_capability_call(permitted=kept | 1 << _CAP_SETPCAP, inheritable=kept))
    calls.append(_create_capability_call(permitted=kept, inheritable=kept))
    if is_restoring:
        calls.append((Call.PRCTL, _PR_CAP_AMBIENT, _PR_CAP_AMBIENT_RAISE, _CAP_CHECKPOINT_RESTORE))
    calls.append((Call.PRCTL, _PR_SET_NO_NEW_PRIVS, 1))
    for number in range(1, signal.NSIG):
        if number not in (signal.SIGKILL, signal.SIGSTOP):
            calls.append((Call.RT_SIGACTION, number, bytes(32), 0, 8))
    return calls


def keep_capabilities() -> None:
    """Make the capabilities of this process outlast an exec, whichever user it has."""
    status = procfs.read_status(os.getpid())
    permitted = int(status["CapPrm"], 16)
    inheritable = permitted & int(status["CapBnd"], 16)
    call_kernel(*_create_capability_call(permitted, inheritable))
    for number in range(inheritable.bit_length()):
        if inheritable >> number & 1:
            call_kernel(Call.PRCTL, _PR_CAP_AMBIENT, _PR_CAP_AMBIENT_RAISE, number)


def disable_address_randomization() -> None:
    """Give each later exec the same layout, so that a rank and its shadow allocate alike."""
    with contextlib.suppress(PermissionError):  # A container's filter may forbid this flag.
        personality = call_kernel(Call.PERSONALITY, _QUERY_PERSONALITY)
        call_kernel(Call.PERSONALITY, personality | _ADDR_NO_RANDOMIZE)


def _create_capability_call(permitted: int, inheritable: int) -> SystemCall:
    sets = (permitted, permitted, inheritable)
    data = struct.pack("6I", *(item & 0xFFFFFFFF for item in sets), *(item >> 32 for item in sets))
    return Call.CAPSET, _CAPABILITY_HEADER, data


@functools.cache
def _count_capabilities() -> int:
    count = 0
    with contextlib.suppress(OSError):  # The kernel has no capability `count`.
        while call_kernel(Call.PRCTL, _PR_CAPBSET_READ, count) >= 0:
            count += 1
    return count
