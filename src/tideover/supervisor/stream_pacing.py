"""Reads the pipes of a rank that prints often in batches. See journal/file-calls-in-steps.md.

Each read wakes the supervisor, the agent and the launcher on the ranks' cores. Reads also use up
credits, which the agent renews, so a rank that outruns the destination of its text blocks.
"""

import math
import select
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from tideover.supervisor.streams import RankStreams
from tideover.support.ticks import get_tick_delay

MAX_PERIOD_SECONDS = 0.25
# A rank's first reads are immediate, and it earns one more in each `MAX_PERIOD_SECONDS`.
MAX_IMMEDIATE_READ_COUNT = 100
_MIN_PERIOD_SECONDS = 0.001
# A full pipe blocks the rank for a period at most. So the period falls quickly and rises slowly.
_PERIOD_DIVISOR, _PERIOD_FACTOR = 4, 1.02
CREDIT_BYTES, CREDIT_COUNT = 1 << 20, 2
_EVENTS = select.EPOLLIN | select.EPOLLONESHOT


@dataclass
class _Rank:
    streams: RankStreams
    immediate_count: float = MAX_IMMEDIATE_READ_COUNT
    read_time: float = 0.0
    period_seconds: float = MAX_PERIOD_SECONDS / 4
    due_time: float = math.inf


class StreamPacer:
    """Call `read_available` when `fileno` is readable, and `update` from `due_time` on."""

    def __init__(
        self, all_streams: Sequence[RankStreams], report_used_credit: Callable[[], None]
    ) -> None:
        self.due_time = math.inf
        self._report_used_credit = report_used_credit
        self._credit_count, self._read_bytes = CREDIT_COUNT, 0
        self._blocked_ranks: list[_Rank] = []  # They had text while no credit was left.
        self._epoll = select.epoll()
        self._ranks: dict[int, _Rank] = {}
        for rank in map(_Rank, all_streams):
            for pipe in rank.streams.pipes:
                self._ranks[pipe.read_descriptor] = rank
                self._epoll.register(pipe.read_descriptor, _EVENTS)

    def fileno(self) -> int:
        return self._epoll.fileno()

    def read_available(self) -> None:
        for descriptor, _ in self._epoll.poll(0):
            if not self._credit_count:
                self._blocked_ranks.append(self._ranks[descriptor])
            elif self._ranks[descriptor].due_time == math.inf:
                self._read_rank(self._ranks[descriptor])

    def add_credit(self) -> None:
        """Allow `CREDIT_BYTES` more. The ranks that have waited longest are read first."""
        self._credit_count += 1
        while self._blocked_ranks:
            self._watch_rank(self._blocked_ranks.pop(0))

    def update(self) -> None:
        """Watch the pipes whose pause has ended."""
        if (now := time.monotonic()) >= self.due_time:
            for rank in self._ranks.values():
                if rank.due_time <= now:
                    self._watch_rank(rank)
            self.due_time = min(rank.due_time for rank in self._ranks.values())

    def _read_rank(self, rank: _Rank) -> None:
        self._read_bytes += rank.streams.forward_text()
        if self._read_bytes >= CREDIT_BYTES:
            self._credit_count, self._read_bytes = self._credit_count - 1, 0
            self._report_used_credit()
        now = time.monotonic()
        count = rank.immediate_count + (now - rank.read_time) / MAX_PERIOD_SECONDS
        rank.immediate_count, rank.read_time = max(min(count, MAX_IMMEDIATE_READ_COUNT) - 1, 0), now
        pipe = max(rank.streams.pipes, key=lambda pipe: pipe.filled_share)
        if pipe.filled_share > 0.5:
            rank.period_seconds = max(rank.period_seconds / _PERIOD_DIVISOR, _MIN_PERIOD_SECONDS)
        elif pipe.filled_share < 0.25:
            rank.period_seconds = min(rank.period_seconds * _PERIOD_FACTOR, MAX_PERIOD_SECONDS)
        if pipe.filled_share > 0.1:
            pipe.grow()
        if rank.immediate_count >= 1 or rank.period_seconds == _MIN_PERIOD_SECONDS:
            self._watch_rank(rank)
        else:  # With powers of two, the ticks of all ranks and nodes coincide.
            rank.due_time = now + get_tick_delay(2.0 ** math.floor(math.log2(rank.period_seconds)))
            self.due_time = min(self.due_time, rank.due_time)

    def _watch_rank(self, rank: _Rank) -> None:
        rank.due_time = math.inf
        for pipe in rank.streams.pipes:
            self._epoll.modify(pipe.read_descriptor, _EVENTS)
