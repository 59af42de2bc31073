"""Spreads the agent's bulk work evenly over the cores of its ranks.

A step takes as long as its slowest rank, so work on one rank's core costs the job as much as the
same work on every core. See journal/checkpoint-cost.md.
"""

import asyncio
import contextlib
import itertools
import math
import os
import time
from collections.abc import Callable
from typing import Any, TypeVar

from tideover.agent.tasks import run_in_thread
from tideover.alignment import round_up

Result = TypeVar("Result")

MIN_SHARE_COUNT = 4
# More would spread the work further, but 16 interpreted streams doubled the commit latency.
MAX_SHARE_COUNT = 12
_CPU_LIST_SECONDS = 0.1


def count_shares(rank_count: int) -> int:
    """Return into how many equal shares bulk work is divided for `rank_count` bound ranks."""
    return min(round_up(MIN_SHARE_COUNT, rank_count), MAX_SHARE_COUNT)


class RankCores:
    """The cores of the ranks that run on this node.

    Attributes:
        list_pids: Returns the process ids of the ranks.
    """

    def __init__(self, rank_count: int = 1, machine_rank_count: int = 1) -> None:
        self.share_count = count_shares(rank_count)
        self.list_pids: Callable[[], list[int]] = list
        self._has_free_core = machine_rank_count < len(os.sched_getaffinity(0))
        self._cpus: list[int] = []
        self._listed_at = -math.inf
        self._rotation = itertools.count()

    def list_cpus(self) -> list[int]:
        """Return the CPUs of bound ranks. Return none if the scheduler can choose a better one."""
        cpus: list[int] = []
        for pid in () if self._has_free_core else self.list_pids():
            with contextlib.suppress(ProcessLookupError):
                if len(affinity := os.sched_getaffinity(pid)) > 1:
                    return []
                cpus += affinity
        return cpus

    def _get_recent_cpus(self) -> list[int]:
        """The shares of one transfer start together, so they can use one `list_cpus`."""
        if time.monotonic() - self._listed_at > _CPU_LIST_SECONDS:
            self._cpus, self._listed_at = self.list_cpus(), time.monotonic()
        return self._cpus

    def choose_share_count(self) -> int:
        """Return few shares unless each gets its own core. Many unbound threads cost more."""
        return self.share_count if self._get_recent_cpus() else MIN_SHARE_COUNT

    def run_share(
        self, share_index: int, function: Callable[..., Result], *arguments: Any
    ) -> "asyncio.Future[Result]":
        """Call a blocking function in a new thread, on the CPU that has this share."""
        cpus = self._get_recent_cpus()

        def run() -> Result:
            _move_thread(cpus, share_index)
            return function(*arguments)

        return run_in_thread(run)

    def rotate_thread(self, cpus: list[int]) -> None:
        """Move the calling thread to the next of `cpus`, for work that has few threads."""
        _move_thread(cpus, next(self._rotation))


def _move_thread(cpus: list[int], index: int) -> None:
    if cpus:
        with contextlib.suppress(OSError):  # The CPU has left the control group's set.
            os.sched_setaffinity(0, {cpus[index % len(cpus)]})
