"""Spreads the agent's bulk work evenly over the cores of its ranks.

A step takes as long as its slowest rank, so work on one rank's core costs the job as much as the
same work on every core. See journal/checkpoint-cost.md.
"""

import asyncio
import contextlib
import functools
import itertools
import os
import queue
import threading
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from typing import Any, TypeVar

from tideover.support.alignment import round_up

Item = TypeVar("Item")
Result = TypeVar("Result")
_Inbox = queue.SimpleQueue[tuple[Future[Any], Callable[[], Any]]]

MIN_SHARE_BYTES = 4 << 20
MIN_SHARE_COUNT = 4
MAX_SHARE_COUNT = 64  # Each is a connection, and its own turns at the interpreter's lock.
IDLE_THREAD_SECONDS = 900.0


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
        self._idle_inboxes: dict[int | None, list[_Inbox]] = defaultdict(list)  # By CPU.
        self._lock = threading.Lock()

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

    def count_even_shares(self, byte_count: int) -> int:
        """Return the shares that `byte_count` justifies: at most one for each core, or as many."""
        share_count = min(self.choose_share_count(), max(1, byte_count // MIN_SHARE_BYTES))
        return share_count - share_count % min(share_count, len(self.list_cpus()) or 1)

    def run_share(
        self, share_index: int | None, function: Callable[..., Result], *arguments: Any
    ) -> "asyncio.Future[Result]":
        """Call a blocking function in a thread, on the CPU that has this share, or on any."""
        return asyncio.wrap_future(
            self._submit(share_index, functools.partial(function, *arguments))
        )

    def map_items(
        self, function: Callable[[Item], Result], items: Sequence[Item], max_share_count: int
    ) -> list[Result]:
        """Like `map`, on several cores. Blocks until all calls have ended, also after an error."""
        pending, results = deque(enumerate(items)), {}

        def run_items() -> None:
            while True:
                try:
                    index, item = pending.popleft()
                except IndexError:
                    return
                results[index] = function(item)

        share_count = min(max_share_count, len(items), self.choose_share_count())
        if share_count <= 1:
            return list(map(function, items))
        futures = [self._submit(index, run_items) for index in range(share_count)]
        for future in wait(futures).done:
            future.result()
        return [results[index] for index in range(len(items))]

    def rotate_thread(self, cpus: list[int]) -> None:
        """Move the calling thread to the next of `cpus`, for work that has few threads."""
        _move_thread(cpus, next(self._rotation))

    def _submit(self, share_index: int | None, call: Callable[[], Result]) -> "Future[Result]":
        """Reuse an idle thread, since the start of one waits for a turn on a busy core."""
        cpus = self.list_cpus()
        cpu = cpus[share_index % len(cpus)] if cpus and share_index is not None else None
        future: Future[Result] = Future()
        future.set_running_or_notify_cancel()
        with self._lock:
            if inboxes := self._idle_inboxes[cpu]:
                inboxes.pop().put((future, call))
                return future
        inbox = _Inbox()
        inbox.put((future, call))
        threading.Thread(target=self._serve_calls, args=(cpu, inbox), daemon=True).start()
        return future

    def _serve_calls(self, cpu: int | None, inbox: _Inbox) -> None:
        with contextlib.suppress(OSError):  # The CPU has left the control group's set.
            os.sched_setaffinity(0, os.sched_getaffinity(os.getpid()) if cpu is None else {cpu})
        while True:
            try:
                self._run_call(cpu, inbox, *inbox.get(timeout=IDLE_THREAD_SECONDS))
            except queue.Empty:
                with self._lock:
                    if inbox.empty():
                        self._idle_inboxes[cpu].remove(inbox)
                        return

    def _run_call(
        self, cpu: int | None, inbox: _Inbox, future: "Future[Any]", call: Callable[[], Any]
    ) -> None:
        try:
            resolve = functools.partial(future.set_result, call())
        except BaseException as error:
            resolve = functools.partial(future.set_exception, error)
        with self._lock:
            self._idle_inboxes[cpu].append(inbox)
        resolve()


def _move_thread(cpus: list[int], index: int) -> None:
    if cpus:
        with contextlib.suppress(OSError):  # The CPU has left the control group's set.
            os.sched_setaffinity(0, {cpus[index % len(cpus)]})
