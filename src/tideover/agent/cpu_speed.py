"""Measures how fast this machine runs ranks, whatever their work. See journal/slow-nodes.md."""

import contextlib
import hashlib
import os
import statistics
import time
import zlib
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

from tideover.agent.process_usage import ProcessUsage
from tideover.protocol.messages import CpuSpeed
from tideover.support import procfs

MIN_WINDOW_SECONDS = 1.5
WINDOW_COUNT = 3
MIN_AVAILABLE_SHARE = 0.05
# Transfers cause steal time and work of other processes, such as a hypervisor's or a tunnel's.
MAX_RUNTIME_SHARE = 0.25
_PROBE_DATA = bytes(32 << 10)
_PROBE_COUNT = 3
_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


class CpuCounters(NamedTuple):
    """The kernel's totals at the monotonic `time`, in seconds.

    Attributes:
        foreign_seconds: What other processes have used of this node's CPUs.
        steal_seconds: By CPU of this node, the time that the hypervisor has withheld.
        delay_seconds: By pid of a rank's process, the time for which it has waited for a CPU.
        cpu_seconds: Likewise, the time for which it has had one.
        transfer_seconds: The time in which the agent has captured, sent or received bundles.
        agent_seconds: The agent's CPU time, which includes that of uploads.
    """

    time: float
    foreign_seconds: float
    steal_seconds: dict[int, float]
    delay_seconds: dict[int, float]
    cpu_seconds: Mapping[int, float] = {}
    transfer_seconds: float = 0.0
    agent_seconds: float = 0.0


def read_counters(usages: dict[int, ProcessUsage], transfer_seconds: float = 0.0) -> CpuCounters:
    """`usages` are those of this process's descendants. See proc_stat(5) and sched-stats.rst."""
    cpus, steal_seconds, delay_seconds = os.sched_getaffinity(os.getpid()), {}, {}
    foreign_seconds = -sum(os.times()[:4]) - sum(usage.cpu_seconds for usage in usages.values())
    for line in procfs.read_file("/proc/stat").splitlines()[1:]:
        if not line.startswith(b"cpu"):
            break
        cpu, user, nice, system, _, _, _, _, steal, *_ = map(int, line[3:].split())
        if cpu in cpus:
            foreign_seconds += (user + nice + system) / _TICKS_PER_SECOND
            steal_seconds[cpu] = steal / _TICKS_PER_SECOND
    for pid in (pid for pid, usage in usages.items() if usage.role == "rank"):
        with contextlib.suppress(OSError):  # It has ended, or the kernel has no statistics.
            delay_seconds[pid] = int(procfs.read_file(f"/proc/{pid}/schedstat").split()[1]) / 1e9
    cpu_seconds = {pid: usages[pid].cpu_seconds for pid in delay_seconds}
    own_seconds = (cpu_seconds, transfer_seconds, time.process_time())
    return CpuCounters(
        time.monotonic(), foreign_seconds, steal_seconds, delay_seconds, *own_seconds
    )


def compute_busy_share(start: CpuCounters, end: CpuCounters) -> float:
    """Return `CpuSpeed.busy_share`. Steal time is in neither counter of a rank, so it is added."""
    if not end.cpu_seconds:
        return 1.0
    rank_seconds = max(
        seconds
        + end.delay_seconds[pid]
        - start.cpu_seconds.get(pid, 0.0)
        - start.delay_seconds.get(pid, 0.0)
        for pid, seconds in end.cpu_seconds.items()
    )
    seconds = end.time - start.time
    steal_seconds = _get_highest_increase(start.steal_seconds, end.steal_seconds)
    return min(1.0, rank_seconds / max(MIN_AVAILABLE_SHARE * seconds, seconds - steal_seconds))


def compute_available_share(start: CpuCounters, end: CpuCounters) -> float:
    """Return the share of a CPU that the most delayed rank has had, or on a spare would have had.

    A rank's delay counts only as far as other processes explain it, since the node's own threads
    would delay it on any machine.
    """
    seconds, lost_seconds = end.time - start.time, end.foreign_seconds - start.foreign_seconds
    if end.delay_seconds:
        delay_seconds = _get_highest_increase(start.delay_seconds, end.delay_seconds)
        lost_seconds = min(lost_seconds, delay_seconds)
    else:
        lost_seconds /= max(1, len(end.steal_seconds))
    steal_seconds = _get_highest_increase(start.steal_seconds, end.steal_seconds)
    share = 1 - (max(0.0, lost_seconds) + steal_seconds) / seconds
    return min(1.0, max(MIN_AVAILABLE_SHARE, share))


def _get_highest_increase(first: dict[int, float], last: dict[int, float]) -> float:
    return max((last[key] - first[key] for key in last.keys() & first.keys()), default=0.0)


def measure_probe_rate() -> float:
    """Return the bytes per second of MD5 on this CPU. The call takes about 0.2 ms.

    MD5 is one chain of dependent instructions, so it follows the clock rate, and hardly the load of
    the core's other hardware thread or an instruction set extension.
    """
    durations = []
    for _ in range(_PROBE_COUNT):
        start_time = time.perf_counter()
        hashlib.md5(_PROBE_DATA, usedforsecurity=False)
        durations.append(time.perf_counter() - start_time)
    return len(_PROBE_DATA) / max(1e-9, min(durations))


class SpeedMeter:
    """Has no timer: it uses the wake-ups that sample the node's memory.

    Attributes:
        speed: The median of the last windows, or None until there are `WINDOW_COUNT` of them.
            A window with the runtime's own load does not count.
    """

    def __init__(self) -> None:
        self.speed: CpuSpeed | None = None
        self._counters: CpuCounters | None = None
        self._rates: deque[float] = deque(maxlen=WINDOW_COUNT)
        self._busy_shares: deque[float] = deque(maxlen=WINDOW_COUNT)
        self._loaded_rate: float | None = None  # The last speed with ranks.

    def add_sample(self, usages: dict[int, ProcessUsage], transfer_seconds: float) -> None:
        """Call periodically, with the usage of this process's descendants."""
        if not self._counters or time.monotonic() - self._counters.time >= MIN_WINDOW_SECONDS:
            self.add_counters(read_counters(usages, transfer_seconds), measure_probe_rate())

    def add_counters(self, counters: CpuCounters, probe_rate: float) -> None:
        """End a window. An idle machine hides contention, so a former host keeps its last speed."""
        previous, self._counters = self._counters, counters
        if previous is None or previous.steal_seconds.keys() != counters.steal_seconds.keys():
            return
        runtime_seconds = max(
            counters.transfer_seconds - previous.transfer_seconds,
            counters.agent_seconds - previous.agent_seconds,
        )
        if runtime_seconds > MAX_RUNTIME_SHARE * (counters.time - previous.time):
            return
        self._busy_shares.append(compute_busy_share(previous, counters))
        self._rates.append(probe_rate * compute_available_share(previous, counters))
        if len(self._rates) < WINDOW_COUNT:
            return
        rate = statistics.median(self._rates)
        if counters.delay_seconds:
            self._loaded_rate = rate
        cpu_set = procfs.read_boot_id() + str(sorted(counters.steal_seconds)).encode()
        rate = min(rate, self._loaded_rate or rate)
        self.speed = CpuSpeed(rate, zlib.crc32(cpu_set), statistics.mean(self._busy_shares))
