"""Turns a forked child of the supervisor into a process without privileges."""

import errno
import fcntl
import os
import signal
import struct
from collections.abc import Iterable

from tideover.sandbox.seccomp import install_filter
from tideover.support.libc import Call, call_kernel

_PR_CAPBSET_DROP, _PR_SET_NO_NEW_PRIVS, _PR_CAP_AMBIENT, _PR_CAP_AMBIENT_RAISE = 24, 38, 47, 2
_CAP_CHECKPOINT_RESTORE = 40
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
    """Drop the capabilities, install the seccomp filter `program`, and reset the signals.

    If the process `is_restoring`, it keeps CAP_CHECKPOINT_RESTORE, which the restore drops later.
    """
    kept = 1 << _CAP_CHECKPOINT_RESTORE if is_restoring else 0
    _set_capabilities(permitted=kept | 1 << 8, inheritable=kept)  # With CAP_SETPCAP.
    _drop_bounding_set()  # Otherwise an exec gives user 0 all capabilities again.
    _set_capabilities(permitted=kept, inheritable=kept)
    if is_restoring:
        call_kernel(Call.PRCTL, _PR_CAP_AMBIENT, _PR_CAP_AMBIENT_RAISE, _CAP_CHECKPOINT_RESTORE)
    call_kernel(Call.PRCTL, _PR_SET_NO_NEW_PRIVS, 1)
    for number in range(1, signal.NSIG):
        if number not in (signal.SIGKILL, signal.SIGSTOP):
            call_kernel(Call.RT_SIGACTION, number, bytes(32), None, 8)
    signal.pthread_sigmask(signal.SIG_SETMASK, [])
    install_filter(program)


def _set_capabilities(permitted: int, inheritable: int) -> None:
    sets = (permitted, permitted, inheritable)
    data = struct.pack("6I", *(item & 0xFFFFFFFF for item in sets), *(item >> 32 for item in sets))
    call_kernel(Call.CAPSET, _CAPABILITY_HEADER, data)


def _drop_bounding_set() -> None:
    for number in range(64):
        try:
            call_kernel(Call.PRCTL, _PR_CAPBSET_DROP, number)
        except OSError as error:
            if error.errno != errno.EINVAL:  # The kernel has no such capability.
                raise
