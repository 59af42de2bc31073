"""Binds threads that mostly run Python between short system calls to one core.

They pass the interpreter's lock at each call. Between cores that is an interrupt and a wake-up,
which took two thirds of the time of a small write. See journal/publication.md.
"""

import contextlib
import os
import threading

from tideover.support import procfs

_PROCESSOR_FIELD_INDEX = 39


def read_current_cores() -> set[int]:
    """Return the core that runs the calling thread, or without `/proc` all that it may use."""
    with contextlib.suppress(OSError):
        fields = procfs.read_stat_fields(os.getpid(), threading.get_native_id())
        return {int(fields[_PROCESSOR_FIELD_INDEX])}
    return os.sched_getaffinity(0)


def set_thread_cores(cores: set[int], thread_id: int = 0) -> None:
    """A refusal only costs time, so it is ignored. The default is the calling thread."""
    with contextlib.suppress(OSError):
        os.sched_setaffinity(thread_id, cores)
