"""Tells whether the program has had a child process since the rank's last piece."""

import contextlib
import os
import resource
import threading
import time
from collections.abc import Iterator

from tideover.rank.native_handlers import DELIVERY_SECONDS
from tideover.rank.shared_words import SharedWords


class RecentChildren:
    """Counts the page faults of reaped children, which include those of native code."""

    def __init__(self) -> None:
        self._forgotten_fault_count = 0
        self._result_before_exclusion: bool | None = None
        self._words: SharedWords | None = None
        self._rank_pid = 0

    def start_rank(self, words: SharedWords) -> None:
        """Call in the rank, before the program's first line."""
        self._words, self._rank_pid = words, os.getpid()

    def forget_children(self) -> None:
        """Call once a piece has the work of the children that have ended, before its report."""
        fault_count = _count_faults()
        self.wait_for_signal()
        self._forgotten_fault_count = fault_count

    def wait_for_signal(self, *, has_failed: bool = False) -> None:
        """Let the rank's handler of SIGTERM run, if the node's signal may have ended a child first.

        The wait ends `DELIVERY_SECONDS` after the last notice, or after this call if `has_failed`
        in the main thread. Only the handler ends the rank.
        """
        if self._words is None or os.getpid() != self._rank_pid:
            return
        start_time = self._words.notice_time[0] / 1e9
        if has_failed and threading.current_thread() is threading.main_thread():
            start_time = time.monotonic()
        wait_seconds = start_time + DELIVERY_SECONDS - time.monotonic()
        if wait_seconds > 0 and self.has_children():
            time.sleep(wait_seconds)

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
        """Return whether a child exists, or was reaped since `forget_children`."""
        if self._result_before_exclusion is not None:
            return self._result_before_exclusion
        with contextlib.suppress(ChildProcessError):
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            return True
        return _count_faults() != self._forgotten_fault_count


def _count_faults() -> int:
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt


recent_children = RecentChildren()
