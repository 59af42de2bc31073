"""Waits for the threads and the children to which set-up and step 0 have given work.

A released checkpoint holds the results of that work. After the load, it would be done twice.
"""

import ctypes
import os
import sys
import threading
import time
from collections.abc import Iterator

from tideover.errors import ProgramError
from tideover.support import procfs
from tideover.support.call_numbers import Call

TIMEOUT_SECONDS = 60.0
_POLL_SECONDS = 0.02
# The index of the argument that is a null pointer, or negative, for a wait without a timeout.
_POINTER_TIMEOUTS = {Call.FUTEX: 3, Call.PPOLL: 2, Call.PSELECT6: 4, Call.SELECT: 4}
_INTEGER_TIMEOUTS = {Call.POLL: 2, Call.EPOLL_WAIT: 3, Call.EPOLL_PWAIT: 3}
_UNTIMED_CALLS = (Call.ACCEPT, Call.ACCEPT4, Call.RECVFROM, Call.RECVMSG, Call.WAIT4, Call.WAITID)


def wait_for_background_work() -> None:
    """Return when only the calling thread can wake any other thread of its process tree.

    Raises:
        ProgramError: A thread or a child still runs, or waits with a timeout.
    """
    deadline, previous = time.monotonic() + TIMEOUT_SECONDS, None
    while True:
        # Without a context switch between two samples, all threads were waiting at one time.
        sample = {tid: _describe_wait(tid) for tid in _iterate_threads(os.getpid())}
        busy_tids = [tid for tid, description in sample.items() if description is None]
        if not sample or (sample == previous and not busy_tids):
            return
        if busy_tids and time.monotonic() > deadline:
            names = {thread.native_id: thread.name for thread in threading.enumerate()}
            raise ProgramError(
                f"the thread or child {names.get(busy_tids[0], busy_tids[0])} is still active "
                f"{TIMEOUT_SECONDS:g} s after step 0, so it could repeat work that the released "
                "checkpoint holds"
            )
        previous = sample
        time.sleep(_POLL_SECONDS)


def _iterate_threads(pid: int) -> Iterator[int]:
    # tqdm's thread wakes periodically, and only redraws progress bars.
    monitor_class = getattr(sys.modules.get("tqdm._monitor"), "TMonitor", ())
    monitors = (item for item in threading.enumerate() if isinstance(item, monitor_class))
    ignored_tids = {threading.get_native_id(), *(item.native_id for item in monitors)}
    try:
        yield from set(procfs.list_threads(pid)) - ignored_tids
        children = procfs.list_children(pid)
    except (FileNotFoundError, ProcessLookupError):
        return
    for child in children:
        yield from _iterate_threads(child)


def _describe_wait(tid: int) -> str | None:
    """Return the thread's counts of context switches, or None unless it waits for good."""
    try:
        status = procfs.read_status(tid)
        if not status["State"].startswith("S"):
            return "exited" if status["State"].startswith("Z") else None
        number, *words = procfs.read_file(f"/proc/{tid}/syscall").split()
        call = int(number) if number.isdigit() else None
        arguments = [int(word, 16) for word in words]
        if call in _POINTER_TIMEOUTS:
            is_idle = not arguments[_POINTER_TIMEOUTS[Call(call)]]
        elif call in _INTEGER_TIMEOUTS:
            is_idle = ctypes.c_int(arguments[_INTEGER_TIMEOUTS[Call(call)]]).value < 0
        elif call == Call.READ:
            is_idle = os.readlink(f"/proc/{tid}/fd/{arguments[0]}").startswith(("pipe:", "socket:"))
        else:
            is_idle = call in _UNTIMED_CALLS
    except (FileNotFoundError, ProcessLookupError):
        return None
    switches = status["voluntary_ctxt_switches"], status["nonvoluntary_ctxt_switches"]
    return " ".join(switches) if is_idle else None
