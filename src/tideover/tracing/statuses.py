"""The wait statuses of all children and tracees of this process."""

import contextlib
import os
import select
import signal
from collections import deque
from collections.abc import Callable, Container

from tideover.support.libc import open_signal_descriptor
from tideover.tracing.ptrace import WAIT_ALL, Event


class StatusQueue:
    """The only caller of wait(2). It blocks SIGCHLD, which no other thread may accept.

    Attributes:
        descriptor: Becomes readable when `collect` has work.
        entries: (tid, wait status) in the order of their collection.
    """

    def __init__(self) -> None:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        self.descriptor = open_signal_descriptor(signal.SIGCHLD)
        self.entries: deque[tuple[int, int]] = deque()

    def collect(self, prepare_reaping: Callable[[int], None]) -> None:
        """Add every status that is available now, so that no busy thread starves another.

        `prepare_reaping` gets the id of each dead thread, before its parent can get SIGCHLD.
        """
        with contextlib.suppress(BlockingIOError):
            os.read(self.descriptor, 1024)
        with contextlib.suppress(ChildProcessError):
            while result := os.waitid(os.P_ALL, 0, WAIT_ALL | os.WEXITED | os.WNOHANG | os.WNOWAIT):
                if result.si_code != os.CLD_TRAPPED:
                    prepare_reaping(result.si_pid)
                if (entry := os.waitpid(result.si_pid, WAIT_ALL | os.WNOHANG))[0]:
                    self._add_entry(*entry)

    def _add_entry(self, tid: int, status: int) -> None:
        """An unhandled stop before an exec is that of a main thread, which the exec has ended."""
        if status >> 16 == Event.EXEC:
            for entry in list(self.entries):
                if entry[0] == tid and os.WIFSTOPPED(entry[1]):
                    self.entries.remove(entry)
        self.entries.append((tid, status))

    def wait_until_readable(self, timeout_seconds: float) -> bool:
        poller = select.poll()
        poller.register(self.descriptor, select.POLLIN)
        return bool(poller.poll(timeout_seconds * 1000))

    def make_readable(self) -> None:
        signal.raise_signal(signal.SIGCHLD)

    def take_status(self, tid: int) -> int:
        """Wait for the next status of `tid`, and keep those of other threads in `entries`."""
        return self.take_any_status((tid,))[1]

    def take_any_status(self, tids: Container[int]) -> tuple[int, int]:
        """Like `take_status` for the first of `tids` that has one. Return its id and the status."""
        for entry in self.entries:
            if entry[0] in tids:
                self.entries.remove(entry)
                return entry
        # The death of a main thread is reported only after its other threads have been reaped.
        while (entry := os.waitpid(-1, WAIT_ALL))[0] not in tids:
            self._add_entry(*entry)
        return entry

    def peek_stop_code(self, tid: int) -> int:
        """Return the bits from 8 on of the status of `tid`, if it has an unhandled stop, or 0."""
        for other_tid, status in self.entries:
            if other_tid == tid and os.WIFSTOPPED(status):
                return status >> 8
        try:
            result = os.waitid(os.P_PID, tid, WAIT_ALL | os.WSTOPPED | os.WNOHANG | os.WNOWAIT)
        except ChildProcessError:
            return 0
        return 0 if result is None else result.si_status

    def is_continued(self, pid: int) -> bool:
        """Return whether WCONTINUED would report the held `pid`. Its parent sees the same flag."""
        result = os.waitid(os.P_PID, pid, WAIT_ALL | os.WCONTINUED | os.WNOHANG | os.WNOWAIT)
        return result is not None and result.si_code == os.CLD_CONTINUED

    def is_unreaped(self, tid: int) -> bool:
        """Return whether `tid` is a child or tracee that still has a status to report."""
        try:
            os.waitid(os.P_PID, tid, WAIT_ALL | os.WEXITED | os.WNOHANG | os.WNOWAIT)
        except ChildProcessError:
            return any(entry[0] == tid for entry in self.entries)
        return True
