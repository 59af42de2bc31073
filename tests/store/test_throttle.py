"""Rates and fairness, on a simulated clock."""

import heapq
from types import SimpleNamespace

import pytest

from tideover.store import throttle
from tideover.store.s3 import SMALL_LIMITS
from tideover.store.throttle import FairThrottle, TokenBucket


class Clock:
    def __init__(self):
        self.now = 0.0
        self.oversleep_seconds = 0.0

    def monotonic(self):
        return self.now

    def sleep(self, seconds):
        self.now += seconds + self.oversleep_seconds


class Sleep:
    def __init__(self, seconds):
        self.seconds = seconds

    def __await__(self):
        yield self.seconds


@pytest.fixture
def clock(monkeypatch):
    clock = Clock()
    monkeypatch.setattr(throttle, "time", clock)
    monkeypatch.setattr(throttle, "asyncio", SimpleNamespace(sleep=Sleep))
    return clock


def run_tasks(clock, coroutines, duration_seconds):
    queue = [(0.0, index, coroutine) for index, coroutine in enumerate(coroutines)]
    while queue[0][0] < duration_seconds:
        clock.now, index, coroutine = heapq.heappop(queue)
        heapq.heappush(queue, (clock.now + coroutine.send(None), index, coroutine))
    for coroutine in coroutines:
        coroutine.close()


async def transfer(fair_throttle, byte_counts, index, is_small):
    while True:
        size = 10_000 if is_small else fair_throttle.get_quantum_size(is_small)
        await fair_throttle.consume(size, is_small)
        byte_counts[index] += size


@pytest.mark.parametrize("rate", [1e6, 100e6, 3e9])
@pytest.mark.parametrize("size", [256 << 10, 4 << 20])
def test_late_wakeups_do_not_reduce_the_rate(clock, rate, size):
    clock.oversleep_seconds = 0.002
    bucket = TokenBucket(rate)
    byte_count = 0
    while clock.now < 2:
        bucket.consume(size)
        byte_count += size
    assert byte_count / clock.now == pytest.approx(rate, rel=0.01)


def test_idle_time_allows_only_a_small_burst(clock):
    bucket = TokenBucket(1e6)
    clock.now = 100
    bucket.consume(1_000_000)
    assert clock.now == pytest.approx(100.99)


def test_callers_are_served_in_order(clock):
    bucket = TokenBucket(1e6, burst_seconds=0)
    assert [bucket.reserve(1_000_000) for _ in range(3)] == [1, 2, 3]


def test_no_limit_never_sleeps(clock):
    TokenBucket(None).consume(10**15)
    assert clock.now == 0


@pytest.mark.parametrize("rate", [0, -1, float("nan")])
def test_invalid_rate(rate):
    with pytest.raises(ValueError, match="must be positive"):
        TokenBucket(rate)


def test_small_transfer_does_not_queue_behind_bulk_transfers(clock):
    fair_throttle = FairThrottle(100e6)
    byte_counts, latencies = [0] * 64, []

    async def append_records():
        while True:
            await Sleep(0.1)
            start_time = clock.now
            await fair_throttle.consume(2000, is_small=True)
            latencies.append(clock.now - start_time)

    tasks = [transfer(fair_throttle, byte_counts, index, False) for index in range(64)]
    run_tasks(clock, [*tasks, append_records()], 60)
    assert max(latencies) < 0.001
    assert sum(byte_counts) == pytest.approx(60 * 100e6, rel=0.01)
    assert byte_counts[1:] == pytest.approx([60 * 100e6 / 64] * 63, rel=0.01)


def test_small_transfers_neither_exceed_the_limit_nor_starve_bulk_transfers(clock):
    fair_throttle = FairThrottle(10e6)
    byte_counts = [0] * 16
    tasks = [transfer(fair_throttle, byte_counts, index, index < 8) for index in range(16)]
    run_tasks(clock, tasks, 20)
    assert sum(byte_counts) == pytest.approx(20 * 10e6, rel=0.01)
    assert sum(byte_counts[8:]) > 0.3 * sum(byte_counts)


@pytest.mark.parametrize("is_small", [False, True])
def test_each_of_many_transfers_progresses_within_the_read_timeout(clock, is_small):
    fair_throttle, delays = FairThrottle(40e6), []

    async def read_object():
        while True:
            size, start_time = min(240_000, fair_throttle.get_quantum_size(is_small)), clock.now
            await fair_throttle.consume(size, is_small)
            delays.append(clock.now - start_time)

    run_tasks(clock, [read_object() for _ in range(2000)], 20)
    assert max(delays) < SMALL_LIMITS.read_timeout_seconds / 2


@pytest.mark.parametrize(("bytes_per_second", "expected_seconds"), [(400, 2), (50, 16), (None, 0)])
def test_rescaling_applies_to_the_backlog(clock, bytes_per_second, expected_seconds):
    bucket = TokenBucket(100, burst_seconds=0)
    bucket.reserve(1000)
    clock.sleep(2)
    bucket.rescale(bytes_per_second)
    assert bucket.get_backlog_seconds() == pytest.approx(expected_seconds)
