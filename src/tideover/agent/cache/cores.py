"""Spreads the agent's bulk work evenly over the cores of its ranks.

A step takes as long as its slowest rank, so work on one rank's core costs the job as much as the
same work on every core. See journal/checkpoint-cost.md.
"""

import asyncio
import contextlib
import itertools
import os
from collections.abc import Callable
from typing import Any, TypeVar

from tideover.support.alignment import round_up
from tideover.support.tasks import run_in_thread

Result = TypeVar("Result")

MIN_SHARE_COUNT = 4
# More would spread the work further, but 16 interpreted streams doubled the commit latency.
MAX_SHARE_COUNT = 12


def count_shares(rank_count: int) -> int:
    """Return into how many equal shares bulk work is divided for `rank_count` bound ranks."""
    return min(round_up(MIN_SHARE_COUNT, rank_count), MAX_SHARE_COUNT)


class RankCores:
    """The cores of the ranks that run on this node."""

    def __init__(self, rank_count: int = 1, machine_rank_count: int = 1) -> None:
        self.share_count = count_shares(rank_count)
        self._rank_count = rank_count
        self._has_free_core = machine_rank_count < len(os.sched_getaffinity(0))
        self._instance_cpus: dict[str, tuple[int, ...]] = {}
        self._cpus: list[int] = []
        self._rotation = itertools.count()

    def set_cpus(self, instance_id: str, cpus: tuple[int, ...]) -> None:
        """Note the CPUs of an instance's bound ranks."""
        self._instance_cpus.pop(instance_id, None)
        if len(cpus) == self._rank_count:
            self._instance_cpus[instance_id] = cpus
        self._cpus = list(itertools.chain(*self._instance_cpus.values()))

    def list_cpus(self) -> list[int]:
        """Return the CPUs of bound ranks. Return none if the scheduler can choose a better one."""
        return [] if self._has_free_core else self._cpus

    def choose_share_count(self) -> int:
        """Return few shares unless each gets its own core. Many unbound threads cost more."""
        return self.share_count if self.list_cpus() else MIN_SHARE_COUNT

    def run_share(
        self, share_index: int, function: Callable[..., Result], *arguments: Any
    ) -> "asyncio.Future[Result]":
        """Call a blocking function in a new thread, on the CPU that has this share."""
        cpus = self.list_cpus()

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
