"""Tells the agent which ranks cannot go on without a message."""

import math
import time
from collections.abc import Callable

from tideover.mpi.service import MpiService
from tideover.supervisor import messages
from tideover.support import procfs
from tideover.support.call_numbers import Call

THREAD_CHECK_SECONDS = 0.5


class BlockedCalls:
    """Under MPI_THREAD_MULTIPLE a rank is blocked only while its other threads are too.

    Attributes:
        due_time: When `update` next examines such threads.
    """

    def __init__(self, mpi: MpiService, send: Callable[[messages.Event], None]) -> None:
        self.due_time = math.inf
        self._mpi, self._send = mpi, send
        self._descriptions: dict[int, str] = {}
        self._reported_ranks: set[int] = set()

    def set_call(self, rank: int, description: str | None) -> None:
        """A call of the rank has moved no byte for a while, or with None, no longer."""
        if description is None:
            self._descriptions.pop(rank, None)
            self._report(rank, None)
        else:
            self._descriptions[rank], self.due_time = description, 0.0

    def update(self, *, is_frozen: bool) -> None:
        """Report the changes."""
        if time.monotonic() < self.due_time:
            return
        self.due_time = math.inf
        for rank, description in self._descriptions.items():
            threads = self._mpi.describe_threads(rank)
            if threads is not None:
                self.due_time = time.monotonic() + THREAD_CHECK_SECONDS
            if threads is None:
                self._report(rank, description)
            elif not is_frozen:
                pid, polling_count = threads
                is_blocked = _count_active_threads(pid) <= polling_count
                self._report(rank, description if is_blocked else None)

    def _report(self, rank: int, description: str | None) -> None:
        if (description is not None) != (rank in self._reported_ranks):
            self._reported_ranks ^= {rank}
            self._send(messages.Blocked(rank, description))


def _count_active_threads(pid: int) -> int:
    """Return how many do not wait for a futex without a timeout. See proc_pid_syscall(5)."""
    try:
        paths = [f"/proc/{pid}/task/{tid}/syscall" for tid in procfs.list_threads(pid)]
        calls = [procfs.read_file(path).split() for path in paths]
    except OSError:  # A thread has just ended.
        return 1 << 30
    return sum(call[:1] + call[4:5] != [b"%d" % Call.FUTEX, b"0x0"] for call in calls)
