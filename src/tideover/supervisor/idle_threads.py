"""Finds the threads that only another thread of the sandbox can wake. See proc_pid_syscall(5)."""

import contextlib
import fcntl
import os
import struct
from collections.abc import Container, Iterable
from typing import Literal, NamedTuple

from tideover.filesystem.call_control import LOCK_DIRECTORY_IOCTL
from tideover.support import procfs
from tideover.support.libc import Call, read_file_identity, read_memory

_POLL_ENTRY = struct.Struct("i4x")  # struct pollfd
_MAX_POLL_ENTRY_COUNT = 4096
_LOCK_WAITS = (
    (Call.FCNTL, fcntl.F_SETLKW),
    (Call.FCNTL, fcntl.F_OFD_SETLKW),
    (Call.IOCTL, LOCK_DIRECTORY_IOCTL),
)

Activity = Literal["active", "futex", "process", "lock"]


class ThreadState(NamedTuple):
    """What a thread waits for without a timeout: a futex, a lock, or a process's pipe or exit.

    Attributes:
        switch_count: How often it has left a CPU, if it waits.
        locked_path: The file on whose lock it waits.
    """

    tid: int
    activity: Activity
    switch_count: int = 0
    locked_path: str = ""


def list_thread_states(
    pids: Iterable[int], excluded_tids: Container[int] = ()
) -> list[ThreadState]:
    """Raise `OSError` if a thread or a descriptor has just gone."""
    states = []
    for pid in pids:
        for tid in procfs.list_threads(pid):
            if tid in excluded_tids:
                continue
            words = procfs.read_file(f"/proc/{pid}/task/{tid}/syscall").split()
            activity: Activity = "active"  # It runs, or is blocked outside a system call.
            switch_count, locked_path = 0, ""
            if len(words) >= 7:
                number, *arguments = (int(word, 0) for word in words[:7])
                locked_path = _find_locked_path(pid, number, arguments)
                activity = "lock" if locked_path else _classify_call(pid, number, arguments)
            if activity != "active":
                status = procfs.read_status(tid)
                switch_count = int(status["voluntary_ctxt_switches"])
                if not status["State"].startswith("S"):  # A stopped thread shows its call too.
                    activity = "active"
            states.append(ThreadState(tid, activity, switch_count, locked_path))
    return states


def _find_locked_path(pid: int, number: int, arguments: list[int]) -> str:
    """Only the job's processes can hold the lock of a file that the file server has."""
    descriptor, command = (argument & 0xFFFFFFFF for argument in arguments[:2])
    link_path = b"/proc/%d/fd/%d" % (pid, descriptor)
    is_wait = number == Call.FLOCK or (number, command) in _LOCK_WAITS
    if is_wait and read_file_identity(link_path).device == read_file_identity(b"/").device:
        return os.readlink(link_path).decode(errors="backslashreplace")
    return ""


def _classify_call(pid: int, number: int, arguments: list[int]) -> Activity:
    if number == Call.FUTEX:
        return "active" if arguments[3] else "futex"
    if number in (Call.WAIT4, Call.WAITID):
        return "process"
    descriptors = _list_awaited_descriptors(pid, number, arguments)
    links = {os.readlink(f"/proc/{pid}/fd/{descriptor}") for descriptor in descriptors}
    are_pipes = bool(links) and all(link.startswith("pipe:") for link in links)
    return "process" if are_pipes and links.isdisjoint(_list_own_files()) else "active"


def _list_awaited_descriptors(pid: int, number: int, arguments: list[int]) -> list[int]:
    """A `poll` continues as `restart_syscall` after a stop, with the same arguments."""
    if number == Call.READ:
        return [arguments[0] & 0xFFFFFFFF]
    is_poll = number in (Call.POLL, Call.RESTART_SYSCALL) and arguments[2] & 1 << 31
    is_ppoll = number == Call.PPOLL and not arguments[2]
    if (is_poll or is_ppoll) and 0 < arguments[1] <= _MAX_POLL_ENTRY_COUNT:
        data = read_memory(pid, arguments[0], arguments[1] * _POLL_ENTRY.size)
        return [descriptor for (descriptor,) in _POLL_ENTRY.iter_unpack(data) if descriptor >= 0]
    return []


def _list_own_files() -> list[str]:
    """The supervisor has an end of each pipe that leaves the sandbox, such as standard input."""
    links = []
    for descriptor in procfs.list_descriptors("self"):
        with contextlib.suppress(FileNotFoundError):  # That of the listing.
            links.append(os.readlink(f"/proc/self/fd/{descriptor}"))
    return links
