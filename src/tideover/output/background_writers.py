"""Waits for the threads and child processes that a step left at work on its output files.

A checkpoint that missed their writes would lose them, since no replacement repeats that step.
"""

import contextlib
import math
import mmap
import os
import re
import sys
import threading
import time
import weakref
from collections.abc import Callable, Container, Iterable, Iterator
from pathlib import Path
from typing import Any

import psutil

from tideover.console import print_message
from tideover.errors import ProgramError
from tideover.output.polling_threads import wait_for_polling_threads
from tideover.output.worker_activity import (
    Activity,
    get_activity,
    get_process_activity,
    has_writing_code,
    is_in_endless_loop,
    is_in_timer_loop,
    runs_own_code,
)
from tideover.system_calls import create_memory_file, list_child_pids

TIMEOUT_SECONDS = 30.0
_POLL_SECONDS = 0.002
_COMMAND_LINE = Path("/proc/self/cmdline").read_bytes()
# Writers that use less CPU time than this during `TIMEOUT_SECONDS` make no progress.
MIN_CPU_SECONDS = 0.3


class DaemonWorkers:
    """The daemon threads and the processes of `multiprocessing`, some of which never end.

    Such a *timer* is not awaited while it sleeps. It is a library's, is from set-up or is in a
    loop that has no exit or has outlasted a wait. It has never been seen to wait for an item. It
    opens no output file, or goes on writing while the steps are paused.

    Nor is a worker from set-up awaited that runs a server: it has never been seen to wait for an
    item, and its wait for a child process or a task has outlasted `TIMEOUT_SECONDS`.

    Attributes:
        request_activity: Returns a process's own report of its activity, or None without one.
        report_cpu_seconds: The CPU time of the threads that send those reports, by process id.
    """

    def __init__(self) -> None:
        self._setup_workers: weakref.WeakSet[Any] = weakref.WeakSet()
        self._queue_workers: weakref.WeakSet[Any] = weakref.WeakSet()
        self._endless_threads: weakref.WeakSet[Any] = weakref.WeakSet()
        self._periodic_writers: weakref.WeakSet[Any] = weakref.WeakSet()
        self._server_workers: weakref.WeakSet[Any] = weakref.WeakSet()
        self.request_activity: Callable[[Any], Activity | None] = lambda _: None
        self.report_cpu_seconds: dict[int, float] = {}
        self._write_times: weakref.WeakKeyDictionary[Any, float] = weakref.WeakKeyDictionary()
        self._pid = os.getpid()
        self._has_child_written: mmap.mmap | bytearray = bytearray(1)

    def start_setup(self) -> None:
        """Call in a new process, before it forks a worker."""
        self._pid = os.getpid()
        with open(create_memory_file("tideover-workers"), "r+b", buffering=0) as file:
            file.truncate(1)
            self._has_child_written = mmap.mmap(file.fileno(), 1)

    def finish_setup(self) -> None:
        """Note the workers that exist."""
        self._setup_workers.update([*threading.enumerate(), *_list_children()])
        self.describe_worker()

    def note_write(self) -> None:
        """Call in the thread or forked process that opens an output file for writing."""
        self._write_times[threading.current_thread()] = time.monotonic()
        if os.getpid() != self._pid:
            self._has_child_written[0] = True

    def exempt_timers(self, start_time: float) -> bool:
        """Note the threads that still loop, and those that have written since `start_time`.

        Call long after the last step. Return whether any thread is new.
        """
        daemons = [thread for thread in threading.enumerate() if thread.daemon]
        looping_threads = set(filter(is_in_timer_loop, daemons)) - set(self._endless_threads)
        self._endless_threads.update(looping_threads)
        writers = [
            thread
            for thread in daemons
            if self._write_times.get(thread, 0) > start_time
            and thread not in self._periodic_writers
            and self._may_be_timer(thread)
        ]
        self._periodic_writers.update(writers)
        activities = {thread: get_activity(thread) for thread in daemons}
        activities |= {child: self._get_child_activity(child) for child in _list_children()}
        servers = [
            worker
            for worker, activity in activities.items()
            if activity is Activity.AWAITING_TASK
            and worker in self._setup_workers
            and worker not in self._server_workers
        ]
        self._server_workers.update(servers)
        return bool(looping_threads or writers or servers)

    def describe_worker(self) -> str | None:
        """Return one that is at work."""
        threads = set(threading.enumerate()) - {threading.current_thread()}
        names = [f"the thread {item.name!r}" for item in threads if self._is_thread_at_work(item)]
        for child in _list_children():
            activity = self._note_activity(child, self._get_child_activity(child))
            is_timer = child in self._setup_workers and not (
                child in self._queue_workers or self._has_child_written[0]
            )
            if (
                activity is Activity.BUSY
                or (activity is Activity.SLEEPING and not is_timer)
                or (activity is Activity.AWAITING_TASK and not self._runs_server(child))
            ):
                names.append(f"the process {child.name!r}")
        return min(names, default=None)

    def _get_child_activity(self, child: Any) -> Activity:
        """The kernel does not show whether a process waits for an item or for a task."""
        if (activity := get_process_activity(child.pid)) is not Activity.AWAITING_ITEM:
            return activity
        if reported_activity := self.request_activity(child):
            return reported_activity
        if child in self._setup_workers:
            return activity
        descendants = iterate_process_trees(list_child_pids(child.pid))
        if not all(get_process_activity(item.pid).is_idle for item in descendants):
            return Activity.AWAITING_TASK
        return get_process_activity(child.pid)  # The exit of a descendant may have woken it.

    def _runs_server(self, worker: object) -> bool:
        return worker in self._server_workers and worker not in self._queue_workers

    def _is_thread_at_work(self, thread: threading.Thread) -> bool:
        if getattr(getattr(thread, "_target", None), "__name__", "") == "_handle_results":
            # The last argument of a pool's result handler holds the unfinished tasks.
            return bool(getattr(thread, "_args", [None])[-1])
        is_own, is_writer = runs_own_code(thread), thread in self._write_times
        if not (thread.daemon and (is_own or is_writer or has_writing_code(thread))):
            return False
        activity = self._note_activity(thread, get_activity(thread))
        if activity is Activity.SLEEPING:
            is_writer &= thread not in self._periodic_writers
            return is_writer or (is_own and not self._may_be_timer(thread))
        if activity is Activity.AWAITING_TASK:
            return (is_own or is_writer) and not self._runs_server(thread)
        if activity is Activity.READING:
            return is_own and thread not in self._setup_workers
        return activity is Activity.BUSY

    def _may_be_timer(self, thread: threading.Thread) -> bool:
        is_endless = thread in self._setup_workers or thread in self._endless_threads
        return (is_endless or is_in_endless_loop(thread)) and thread not in self._queue_workers

    def _note_activity(self, worker: object, activity: Activity) -> Activity:
        if activity is Activity.AWAITING_ITEM:
            self._queue_workers.add(worker)
        return activity


daemon_workers = DaemonWorkers()


def wait_for_background_writers(
    directory: Path, adoptive_pid: int | None = None, rank_pids: Container[int] = ()
) -> None:
    """Wait for this process's threads and children, and for the orphans of `adoptive_pid`.

    `rank_pids` are not examined, since each file that this opens waits for the file monitor.
    """
    wait_for_polling_threads(directory)
    wait_for_writers(
        lambda: (
            daemon_workers.describe_worker()
            or _describe_busy_thread()
            or _describe_writing_child(directory, adoptive_pid, rank_pids)
        )
    )


def wait_for_daemon_workers() -> None:
    """Call before the exit. That ends those that take longer, as it does under `python`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while daemon_workers.describe_worker() and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)


def may_write_to(process: psutil.Process, directory: Path, *, counts_logs: bool = False) -> bool:
    """Return whether `process` names `directory` in its arguments, or has a file open in it."""
    prefix = f"{directory.resolve()}/"
    # A forked child inherits the open logs.
    ignored_modes = ("r",) if counts_logs else ("r", "a")
    files = (file for file in process.open_files() if file.mode not in ignored_modes)
    is_named = any(str(directory) in argument for argument in process.cmdline())
    descriptors = {(file.fd, file.path) for file in files if file.path.startswith(prefix)}
    if descriptors and not counts_logs and _is_idle_fork(process.pid):
        descriptors -= {(file.fd, file.path) for file in psutil.Process().open_files()}
    return is_named or bool(descriptors)


def _is_idle_fork(pid: int) -> bool:
    return not _has_own_program(pid) and get_process_activity(pid) is Activity.AWAITING_ITEM


def iterate_process_trees(pids: Iterable[int]) -> Iterator[psutil.Process]:
    """Yield the processes `pids` and their descendants."""
    for pid in pids:
        with contextlib.suppress(psutil.NoSuchProcess):
            yield psutil.Process(pid)
        yield from iterate_process_trees(list_child_pids(pid))


def measure_cpu_seconds(pids: Iterable[int]) -> float:
    """Return the CPU time of the processes `pids`, and of their present and former descendants."""
    seconds = 0.0
    for process in iterate_process_trees(pids):
        with contextlib.suppress(psutil.Error):
            seconds += sum(process.cpu_times()[:4])
    return seconds


def wait_for_writers(describe_writer: Callable[[], str | None]) -> None:
    """Raise `ProgramError` if `describe_writer` finds one for `TIMEOUT_SECONDS` without progress.

    Otherwise only the agent's `--step-timeout` bounds the wait.
    """
    deadline, cpu_seconds, has_reported = 0.0, -math.inf, False
    while writer := describe_writer():
        if time.monotonic() > deadline:
            if deadline and daemon_workers.exempt_timers(deadline - TIMEOUT_SECONDS / 2):
                deadline = time.monotonic() + TIMEOUT_SECONDS
                continue
            previous_seconds = cpu_seconds
            cpu_seconds = measure_cpu_seconds([os.getpid()]) - time.thread_time()
            cpu_seconds -= sum(daemon_workers.report_cpu_seconds.values())
            if cpu_seconds - previous_seconds < MIN_CPU_SECONDS:
                raise ProgramError(
                    f"{writer} is still at work after the end of its step, and has made no "
                    f"progress for {TIMEOUT_SECONDS:g} s, so a checkpoint could miss its output. "
                    "Wait for it within the step, or let it wait for its work on a queue. Start an "
                    "endless worker that writes no output in set-up, with daemon=True"
                )
            if deadline and not has_reported:
                has_reported = True
                print_message(f"a rank has been waiting for {writer} for {TIMEOUT_SECONDS:g} s")
            deadline = time.monotonic() + TIMEOUT_SECONDS
        time.sleep(_POLL_SECONDS)


def _describe_busy_thread() -> str | None:
    for thread in threading.enumerate():
        is_own = thread in (threading.current_thread(), threading.main_thread())
        if not (thread.daemon or is_own) and not get_activity(thread).is_idle:
            return f"the thread {thread.name!r}"
    return None


def _list_children() -> list[Any]:
    """`active_children` would reap processes that the program may wait for by their ids."""
    children = list(getattr(sys.modules.get("multiprocessing.process"), "_children", ()))
    return [child for child in children if child.pid]


def _describe_writing_child(
    directory: Path, adoptive_pid: int | None, rank_pids: Container[int]
) -> str | None:
    pids = []
    with contextlib.suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        pids += list_child_pids(os.getpid())
    if adoptive_pid is not None:
        orphans = (pid for pid in list_child_pids(adoptive_pid) if pid not in rank_pids)
        pids += filter(_has_own_program, orphans)
    for child in iterate_process_trees(pids):
        with contextlib.suppress(psutil.Error):
            if may_write_to(child, directory) or (
                runs_in(child, directory) and not _waits_for_input(child)
            ):
                return f"the child process {child.name()!r}"
    return None


def _has_own_program(pid: int) -> bool:
    """Return whether the process is neither a fork of this one nor another rank."""
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/cmdline").read_bytes() != _COMMAND_LINE
    return False


def _waits_for_input(process: psutil.Process) -> bool:
    """Return whether it is a helper that does nothing until a pipe has its next request."""
    with contextlib.suppress(OSError):
        channel = Path(f"/proc/{process.pid}/wchan").read_text()
        return bool(re.search("pipe_(read|wait)", channel)) and process.num_threads() == 1
    return False


def runs_in(process: psutil.Process, directory: Path) -> bool:
    """Return whether it was started for `directory`, as by `Popen(..., cwd=directory)`."""
    root = directory.resolve()
    is_inside = read_working_directory(process).is_relative_to(root)
    return is_inside and not Path.cwd().is_relative_to(root)


def read_working_directory(process: psutil.Process) -> Path:
    """Raise `psutil.Error` if the process has ended or cannot be examined."""
    try:
        return Path(process.cwd())
    except FileNotFoundError as error:  # Before psutil 7.1, for a process that is exiting.
        raise psutil.NoSuchProcess(process.pid) from error
