"""Waits for the threads and the children to which set-up and step 0 have given work.

A released checkpoint holds the results of that work. After the load, it would be done twice.
"""

import contextlib
import ctypes
import os
import stat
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
_POINTER_TIMEOUTS = {Call.PPOLL: 2, Call.PSELECT6: 4, Call.SELECT: 4}
_INTEGER_TIMEOUTS = {Call.POLL: 2, Call.EPOLL_WAIT: 3, Call.EPOLL_PWAIT: 3}
_READING_CALLS = (Call.READ, Call.RECVFROM, Call.RECVMSG)
_UNTIMED_CALLS = (Call.ACCEPT, Call.ACCEPT4, Call.WAIT4, Call.WAITID)
_PASSIVE_OBJECTS = ("anon_inode:[eventfd]", "anon_inode:[eventpoll]", "anon_inode:[pidfd]")


def wait_for_background_work() -> None:
    """Return when only the calling thread can wake any other thread of its process tree.

    Raises:
        ProgramError: A thread or a child still runs, or waits for a timeout or an outside event.
    """
    _stop_progress_monitor()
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


def _stop_progress_monitor() -> None:
    """tqdm's thread wakes periodically. The next progress bar starts another."""
    monitor_class = getattr(sys.modules.get("tqdm._monitor"), "TMonitor", ())
    for thread in threading.enumerate():
        if isinstance(thread, monitor_class):
            thread.exit()


def _iterate_threads(pid: int) -> Iterator[int]:
    try:
        yield from set(procfs.list_threads(pid)) - {threading.get_native_id()}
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
        if call == Call.FUTEX:
            is_idle = not arguments[3]
        elif call in _POINTER_TIMEOUTS or call in _INTEGER_TIMEOUTS:
            is_idle = not (_has_timeout(Call(call), arguments) or _has_event_source(tid))
        elif call in _READING_CALLS:
            is_idle = _is_local_channel(f"/proc/{tid}/fd/{arguments[0]}")
        else:
            is_idle = call in _UNTIMED_CALLS
    except (FileNotFoundError, ProcessLookupError):
        return None
    switches = status["voluntary_ctxt_switches"], status["nonvoluntary_ctxt_switches"]
    return " ".join(switches) if is_idle else None


def _has_timeout(call: Call, arguments: list[int]) -> bool:
    if call in _POINTER_TIMEOUTS:
        return bool(arguments[_POINTER_TIMEOUTS[call]])
    return ctypes.c_int(arguments[_INTEGER_TIMEOUTS[call]]).value >= 0


def _has_event_source(tid: int) -> bool:
    """Return whether a descriptor can become ready without a write of this machine's programs."""
    for number in procfs.list_descriptors(tid):
        with contextlib.suppress(FileNotFoundError):  # That of a listing is closed.
            path = f"/proc/{tid}/fd/{number}"
            is_stream = stat.S_IFMT(os.stat(path).st_mode) in (stat.S_IFIFO, stat.S_IFSOCK)
            is_watched = is_stream or os.readlink(path).startswith("anon_inode:")
            if number > 2 and is_watched and not _is_local_channel(path):
                return True
    return False


def _is_local_channel(path: str) -> bool:
    """A timer, a network socket, a named FIFO and the rank's standard input are none."""
    target = os.readlink(path)
    if target.startswith("socket:"):
        return os.getxattr(path, "system.sockprotoname").startswith(b"UNIX")
    if target.startswith("pipe:"):
        return not (os.path.exists("/proc/self/fd/0") and os.readlink("/proc/self/fd/0") == target)
    return target in _PASSIVE_OBJECTS
