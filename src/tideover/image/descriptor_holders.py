"""Processes that hold descriptors for a restore, which can need more than one table takes."""

import contextlib
import os
import signal
from collections.abc import Collection, Iterator

from tideover.image.contents import list_gaps
from tideover.image.errors import RestoreError
from tideover.support.libc import Call, call_kernel

_PR_SET_DUMPABLE = 4
_DESCRIPTOR_END = 1 << 32


@contextlib.contextmanager
def hold_descriptors(descriptors: Collection[int]) -> Iterator[bytes]:
    """Yield the directory in /proc of a child that has only `descriptors`, until the exit.

    Call once all processes of the image exist, since the child takes a pid.
    """
    reader, writer = os.pipe()
    if (pid := os.fork()) == 0:
        try:
            call_kernel(Call.PRCTL, _PR_SET_DUMPABLE, 1)
            kept_ranges = [(number, number + 1) for number in sorted((*descriptors, writer))]
            for start, end in list_gaps((0, _DESCRIPTOR_END), kept_ranges):
                call_kernel(Call.CLOSE_RANGE, start, end - 1, 0)
            signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
            os.write(writer, b"\0")
            signal.pause()
        finally:
            os._exit(1)
    os.close(writer)
    try:
        with open(reader, "rb", buffering=0) as pipe:
            if not pipe.read(1):
                raise RestoreError(f"process {pid} could not hold {len(descriptors)} descriptors")
        yield b"/proc/%d/fd/" % pid
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
