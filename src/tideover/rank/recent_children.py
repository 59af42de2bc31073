"""Tells whether the program has had a child process since the rank's last piece.

SIGTERM to all processes of the node may have ended that child, so the rank must then roll back.
"""

import contextlib
import os
import resource
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from tideover.rank.files.messages import REPLICA_NAME
from tideover.rank.native_handlers import DELIVERY_SECONDS, terminate_process
from tideover.rank.shared_words import PROCESS_ID, SharedWords
from tideover.rank.stop_signals import is_signal_pending
from tideover.system_calls import list_child_pids

_POLL_SECONDS = 0.01


class RecentChildren:
    """Counts the page faults of reaped children, which include those of native code."""

    def __init__(self) -> None:
        self._forgotten_fault_count = 0
        self._result_before_exclusion: bool | None = None
        self._words: SharedWords | None = None
        self._rank_pid = 0
        self._has_orphans = self._is_signal_handled = False

    def start_rank(self, words: SharedWords) -> None:
        """Call in the rank, before the program's first line."""
        self._words, self._rank_pid = words, os.getpid()
        self.mark_signal_handled()

    def mark_signal_handled(self) -> None:
        """Call while `has_children` is false. An earlier signal has not ended a later child."""
        self._is_signal_handled = is_signal_pending(os.getppid(), signal.SIGTERM)

    def forget_children(self) -> None:
        """Call once a piece has the work of the children that have ended, before its report."""
        fault_count, has_orphans = _count_faults(), self._find_orphan() is not None
        self.check_node_signal()
        self._forgotten_fault_count, self._has_orphans = fault_count, has_orphans

    def check_node_signal(self, *, is_exiting: bool = False) -> None:
        """End the rank if it has had a child, and the node has got SIGTERM.

        The rank may ignore the signal, or get it after the child. So this waits for it until
        `DELIVERY_SECONDS` after a notice, or from now on if `is_exiting` in the main thread.
        """
        if self._words is None or self._is_signal_handled or os.getpid() != self._rank_pid:
            return
        if not self.has_children():
            return
        start_time = self._words.notice_time[0] / 1e9
        if is_exiting and threading.current_thread() is threading.main_thread():
            start_time = time.monotonic()
        while not is_signal_pending(os.getppid(), signal.SIGTERM):
            if time.monotonic() > start_time + DELIVERY_SECONDS:
                return
            time.sleep(_POLL_SECONDS)
        terminate_process(signal.SIGTERM, None)

    @contextlib.contextmanager
    def exclude_children(self) -> Iterator[None]:
        """Enclose the fork of a child of the runtime, and the wait for it."""
        fault_count = _count_faults()
        self._result_before_exclusion = self.has_children()
        try:
            yield
        finally:
            self._forgotten_fault_count += _count_faults() - fault_count
            self._result_before_exclusion = None

    def has_children(self) -> bool:
        """Return whether a child or an orphan exists, or has existed since `forget_children`."""
        if self._result_before_exclusion is not None:
            return self._result_before_exclusion
        with contextlib.suppress(ChildProcessError):
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            return True
        # A newer orphan descends from a child that exists or has been reaped.
        return self._has_orphans or _count_faults() != self._forgotten_fault_count

    def _find_orphan(self) -> int | None:
        """Return a process that the ranks' parent has adopted, and that is no fork of a rank."""
        if self._words is None:
            return None
        rank_pids = {words[PROCESS_ID] for words in self._words.ranks}
        pids = (pid for pid in list_child_pids(os.getppid()) if pid not in rank_pids)
        return next(filter(_runs_other_program, pids), None)


def _runs_other_program(pid: int) -> bool:
    """The command line is empty during an `exec` and an exit."""
    if (name := read_process_name(pid)) in (b"", REPLICA_NAME):
        return False
    with contextlib.suppress(OSError):
        commands = (b"", Path(f"/proc/{os.getppid()}/cmdline").read_bytes())
        is_fork = Path(f"/proc/{pid}/cmdline").read_bytes() in commands
        return not (is_fork and name == read_process_name(os.getppid()))
    return False


def read_process_name(pid: int) -> bytes:
    """Return the `comm` of the process `pid`, which is empty if it has been reaped."""
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/comm").read_bytes().removesuffix(b"\n")
    return b""


def _count_faults() -> int:
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt


recent_children = RecentChildren()
