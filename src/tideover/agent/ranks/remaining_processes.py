"""Delays the report of a rank's exit until the processes that it left behind have exited."""

import contextlib
import os
import time
from collections.abc import Set
from pathlib import Path

import psutil

from tideover.console import print_message
from tideover.output import background_writers
from tideover.output.worker_activity import get_process_activity
from tideover.rank.messages import RankSpecification
from tideover.system_calls import list_child_pids

MAX_WAIT_SECONDS = 3600.0


class RemainingProcesses:
    """Create this in the fork server, which adopts orphans, just before it forks the rank."""

    def __init__(self, specification: RankSpecification, rank_pids: Set[int]) -> None:
        self._rank = specification.rank
        self._directory = Path(specification.output_directory)
        self._rank_pids = rank_pids
        self._earlier_pids = set(list_child_pids(os.getpid()))
        self._exit_time: float | None = None
        self._check_time, self._cpu_seconds = 0.0, 0.0
        self._has_reported = False

    def get_exit_code(self) -> int | None:
        """Poll after the rank's exit with code 0. Return None while it must not be reported."""
        timeout_seconds, now = background_writers.TIMEOUT_SECONDS, time.monotonic()
        pids = set(list_child_pids(os.getpid())) - self._earlier_pids - self._rank_pids
        if not pids:
            return 0
        if now < self._check_time:
            return None
        previous_seconds = self._cpu_seconds
        self._cpu_seconds = background_writers.measure_cpu_seconds(pids)
        self._check_time = now + timeout_seconds
        if self._exit_time is None:
            self._exit_time = now
            return None
        # A process that has exited takes its time out of the sum.
        is_awaited = abs(self._cpu_seconds - previous_seconds) >= background_writers.MIN_CPU_SECONDS
        names = set()
        for process in background_writers.iterate_process_trees(pids):
            with contextlib.suppress(psutil.Error):
                names.add(process.name())
                is_awaited |= background_writers.may_write_to(
                    process, self._directory, counts_logs=True
                ) or (
                    background_writers.runs_in(process, self._directory)
                    and not get_process_activity(process.pid).is_idle
                )
        description = (
            f"the processes {sorted(names)} are still running {now - self._exit_time:.0f} s after "
            f"the exit of rank {self._rank}"
        )
        if not is_awaited:
            print_message(f"{description}; they are idle, and the job does not wait for them")
            return 0
        if now - self._exit_time > MAX_WAIT_SECONDS:
            print_message(f"{description}, which thus fails. Wait for them, or terminate them")
            return 1
        if not self._has_reported:
            print_message(f"{description}; the job's output waits for them")
        self._has_reported = True
        return None
