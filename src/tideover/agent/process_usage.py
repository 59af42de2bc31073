"""The memory and CPU time of the agent's descendants."""

import contextlib
import math
import os
from typing import Literal, NamedTuple

from tideover.sandbox.retainers import RETAINER_NAME
from tideover.support import procfs

# The kernel then kills a rank before the agent, whose size includes the piece cache.
DESCENDANT_OOM_SCORE = 900
# A process computes if it has used this share of a core in one window. A waiting rank uses less.
MIN_CPU_SHARE = 0.02
CPU_WINDOW_SECONDS = 10.0
# It counts as computing for this long afterwards, since it may alternate with waits for a disk.
CPU_MEMORY_SECONDS = 60.0
_CPU_TIME_FIELDS = slice(14, 18)  # User and system time, and those of the reaped children.
_RANK_DEPTH = 4  # Below the fork server, the keeper and the supervisor.
_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


Role = Literal["rank", "retainer", "runtime"]


class ProcessUsage(NamedTuple):
    """One process. `peak_bytes` is the kernel's high-water mark of the sum of the other sizes.

    A retainer shares the memory of a rank, and keeps it for the next load.
    """

    anonymous_bytes: int
    mapped_bytes: int
    peak_bytes: int
    cpu_seconds: float
    role: Role = "rank"
    is_suspended: bool = False
    shared_bytes: int = 0  # A part of `mapped_bytes`.


def read_descendants() -> dict[int, ProcessUsage]:
    """Return the usage of this process's live descendants, by pid."""
    usages, pending = {}, [(pid, 1) for pid in procfs.list_children(os.getpid())]
    while pending:
        pid, depth = pending.pop()
        with contextlib.suppress(OSError, KeyError):  # It has ended, or is a zombie.
            pending += [(child, depth + 1) for child in procfs.list_children(pid)]
            status, fields = procfs.read_status(pid), procfs.read_stat_fields(pid)
            anonymous, file, shared, peak = (
                int(status[name].split()[0]) << 10
                for name in ("RssAnon", "RssFile", "RssShmem", "VmHWM")
            )
            ticks = sum(map(int, fields[_CPU_TIME_FIELDS]))
            role: Role = "retainer" if status["Name"] == RETAINER_NAME else "runtime"
            role = "rank" if depth >= _RANK_DEPTH else role
            seconds = ticks / _TICKS_PER_SECOND
            is_suspended = status["State"].startswith("T")
            usages[pid] = ProcessUsage(
                anonymous, file + shared, peak, seconds, role, is_suspended, shared
            )
    return usages


def raise_oom_score(pid: int) -> None:
    """Give the process, and its later children, at least `DESCENDANT_OOM_SCORE`."""
    path = f"/proc/{pid}/oom_score_adj"
    with contextlib.suppress(OSError):  # It has ended, or is not dumpable.
        if int(procfs.read_file(path)) < DESCENDANT_OOM_SCORE:
            procfs.write_file(path, str(DESCENDANT_OOM_SCORE))


class GrowthEstimator:
    """Predicts how much the ranks will allocate again, such as the temporary arrays of a step.

    No sampling sees a short peak, so the estimate comes from each process's high-water mark.
    """

    def __init__(self) -> None:
        self._mapped_bytes: dict[int, int] = {}
        self._running_growth_bytes = 0

    def estimate_growth(self, usages: dict[int, ProcessUsage], restored_bytes: int) -> int:
        """Return the bytes. `restored_bytes` is the size of the pieces that ranks have to load."""
        self._mapped_bytes = {
            pid: max(usage.mapped_bytes, self._mapped_bytes.get(pid, 0))
            for pid, usage in usages.items()
        }
        growth_bytes = sum(
            max(0, usage.peak_bytes - self._mapped_bytes[pid] - usage.anonymous_bytes)
            for pid, usage in usages.items()
            if usage.role != "retainer"
        )
        if not restored_bytes:
            self._running_growth_bytes = growth_bytes
            return growth_bytes
        # New processes have no peak yet.
        current_bytes = max(
            sum(usage.anonymous_bytes for usage in usages.values() if usage.role == role)
            for role in ("rank", "retainer")
        )
        return max(growth_bytes, restored_bytes + self._running_growth_bytes - current_bytes)


class ActivityMeter:
    """Tells ranks that compute from ranks that sleep. Times are monotonic, in seconds.

    Attributes:
        suspended_pids: The runtime's processes that a signal had stopped in the last two samples.
    """

    def __init__(self) -> None:
        self.suspended_pids: set[int] = set()
        self._stopped_pids: set[int] = set()  # In the last sample.
        self._cpu_seconds: dict[int, float] = {}
        self._sampled_at = self._computed_at = -math.inf

    def add_sample(self, usages: dict[int, ProcessUsage], now: float) -> None:
        """Call periodically."""
        pids = {pid for pid, item in usages.items() if item.is_suspended and item.role == "runtime"}
        self.suspended_pids, self._stopped_pids = pids & self._stopped_pids, pids
        if (seconds := now - self._sampled_at) < CPU_WINDOW_SECONDS:
            return
        previous = self._cpu_seconds
        self._cpu_seconds = {pid: usage.cpu_seconds for pid, usage in usages.items()}
        self._sampled_at = now
        used_seconds = (total - previous.get(pid, 0) for pid, total in self._cpu_seconds.items())
        if max(used_seconds, default=0) >= MIN_CPU_SHARE * seconds:
            self._computed_at = now

    def is_computing(self, now: float) -> bool:
        """Return whether any process has recently used CPU time."""
        if self.suspended_pids:  # That, and not a disk, explains an idle window.
            return self._computed_at == self._sampled_at
        return now - self._computed_at < CPU_MEMORY_SECONDS
