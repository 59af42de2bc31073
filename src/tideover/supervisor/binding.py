"""Binds each rank's main thread to a core while nothing else needs that core."""

import contextlib
import math
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from tideover.filesystem.call_control import Command, send_command
from tideover.supervisor.reservation import CoreReservation
from tideover.support import procfs
from tideover.support.ticks import get_tick_delay
from tideover.tracing.affinity import HiddenAffinities

CHECK_PERIOD_SECONDS = 1.0
# The share of a period for which a bound thread may wait for its CPU.
MAX_WAITING_SHARE = 0.2
MAX_BACKOFF_SECONDS = 64.0
_PROCESSOR_FIELD = 39  # Of /proc/PID/stat.


@dataclass
class _Rank:
    reservation: CoreReservation
    cpu: int | None = None
    waiting_seconds: float = 0.0  # The thread's total at the last check.
    backoff_seconds: float = CHECK_PERIOD_SECONDS
    retry_time: float = 0.0


class CoreBinding:
    """`list_pids` returns the process of each rank that uses MPI, and `report` gets their CPUs.

    Attributes:
        due_time: The monotonic time from which `update` has work.
    """

    def __init__(
        self,
        affinities: HiddenAffinities,
        list_pids: Callable[[], list[int]],
        report: Callable[[tuple[int, ...]], None],
        *,
        is_enabled: bool,
    ) -> None:
        self.due_time = 0.0 if is_enabled else math.inf
        self._affinities = affinities
        self._list_pids = list_pids
        self._report = report
        self._ranks: dict[int, _Rank] = {}
        self._checked_time = 0.0
        self._reported_cpus: tuple[int, ...] = ()
        self._announced_pids: dict[int, int] = {}  # By CPU, as the file server knows them.
        self._is_suspended = False

    def update(self) -> None:
        """Bind or release each rank, by the time that it has waited since the last check."""
        if (now := time.monotonic()) < self.due_time:
            return
        self.due_time = now + get_tick_delay(CHECK_PERIOD_SECONDS)
        if self._is_suspended:
            return
        pids = self._list_pids()
        for pid in self._ranks.keys() - pids:
            self._release_rank(pid, self._ranks.pop(pid))
        for pid in pids:
            if pid not in self._ranks:
                self._ranks[pid] = _Rank(CoreReservation(self._affinities.cpus))
            # The process has ended, or the kernel has no statistics to show a contended core.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                self._update_rank(pid, self._ranks[pid], now)
        self._checked_time = now
        cpus = tuple(rank.cpu for rank in self._ranks.values() if rank.cpu is not None)
        if cpus != self._reported_cpus:
            self._reported_cpus = cpus
            self._report(cpus)
        self._announce_bindings()

    def _announce_bindings(self) -> None:
        """The file server serves a burst of calls on their thread's core."""
        pids = {rank.cpu: pid for pid, rank in self._ranks.items() if rank.cpu is not None}
        for cpu in {cpu for cpu, _ in pids.items() ^ self._announced_pids.items()}:
            with contextlib.suppress(OSError):  # The server has ended, or there is none.
                send_command(Command.SET_BOUND_THREAD, pids.get(cpu, 0), cpu)
        self._announced_pids = pids

    def suspend(self) -> None:
        """Leave the bindings as they are, while the ranks are frozen. A capture uses them."""
        self._is_suspended = True

    def resume(self) -> None:
        """Undo `suspend`."""
        self._is_suspended = False

    def _update_rank(self, pid: int, rank: _Rank, now: float) -> None:
        total_seconds = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
        seconds, rank.waiting_seconds = total_seconds - rank.waiting_seconds, total_seconds
        limit_seconds = MAX_WAITING_SHARE * max(now - self._checked_time, CHECK_PERIOD_SECONDS)
        if rank.cpu is None:
            if now < rank.retry_time:
                return
            current_cpu = int(procfs.read_stat_fields(pid)[_PROCESSOR_FIELD])
            rank.cpu, seconds = rank.reservation.acquire(current_cpu), 0.0
        if (
            rank.cpu is not None
            and seconds <= limit_seconds
            and (pid in self._affinities.bound_cpus or self._affinities.bind_thread(pid, rank.cpu))
        ):
            rank.backoff_seconds = max(CHECK_PERIOD_SECONDS, rank.backoff_seconds * 0.75)
            return
        self._release_rank(pid, rank)
        rank.retry_time = now + rank.backoff_seconds
        rank.backoff_seconds = min(MAX_BACKOFF_SECONDS, 2 * rank.backoff_seconds)

    def _release_rank(self, pid: int, rank: _Rank) -> None:
        self._affinities.release_thread(pid)
        rank.reservation.release()
        rank.cpu = None
