"""Tells whether the program has had a child process since the rank's last piece."""

import contextlib
import os
import resource
from collections.abc import Iterator
from pathlib import Path


class RecentChildren:
    """Counts the page faults of reaped children, which include those of native code."""

    def __init__(self) -> None:
        self._forgotten_fault_count = 0
        self._result_before_exclusion: bool | None = None

    def forget_children(self) -> None:
        """Call once a piece has the work of the children that have ended."""
        self._forgotten_fault_count = _count_faults()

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


def read_process_name(pid: int) -> bytes:
    """Return the `comm` of the process `pid`, which is empty if it has been reaped."""
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/comm").read_bytes().removesuffix(b"\n")
    return b""


def _count_faults() -> int:
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt


recent_children = RecentChildren()
