"""A node's speed falls with other processes and with steal time, never with its own work."""

import os

import pytest

from tideover.agent.cpu_speed import (
    CpuCounters,
    SpeedMeter,
    compute_available_share,
    measure_probe_rate,
    read_counters,
)
from tideover.agent.process_usage import ProcessUsage

# The seconds in 10 of other processes, of steal time on each CPU and of each rank's delay.
CASES = {
    "undisturbed": (0, [0, 0], [0, 0], 1.0),
    "two other processes on a rank's CPU": (6.7, [0, 0], [0, 6.7], 0.33),
    "other processes on a free CPU": (10, [0, 0], [0], 1.0),
    "more own threads than CPUs": (0, [0, 0], [7.5, 7.5], 1.0),
    "steal time": (0, [0, 5], [0, 0], 0.5),
    "a spare with one of two CPUs in use": (10, [0, 0], [], 0.5),
    "own time exceeds the ticks": (-1, [0], [0], 1.0),
}


def create_counters(scale, foreign_seconds, steal_seconds, delay_seconds):
    steals, delays = (
        {key: scale * value for key, value in enumerate(values)}
        for values in (steal_seconds, delay_seconds)
    )
    return CpuCounters(10.0 * scale, foreign_seconds * scale, steals, delays)


@pytest.mark.parametrize("case", CASES.values(), ids=CASES)
def test_available_share(case):
    *seconds, expected = case
    share = compute_available_share(create_counters(1, *seconds), create_counters(2, *seconds))
    assert share == pytest.approx(expected)


def test_one_slow_window_does_not_count():
    meter = SpeedMeter()
    for index, rate in enumerate([9, 9, 9, 1]):
        assert meter.speed is None
        meter.add_counters(create_counters(index, 0, [0], [0]), rate)
    assert meter.speed.rate == 9


def test_former_host_keeps_its_speed_while_it_is_idle():
    meter = SpeedMeter()
    for index in range(4):
        meter.add_counters(create_counters(index, 0, [5], [0]), 8)
    for index in range(4, 10):
        meter.add_counters(CpuCounters(10.0 * index, 0, {0: 15}, {}), 8)
    assert meter.speed.rate == 4


def test_counters_cover_own_cpus_and_only_ranks():
    usages = {os.getpid(): ProcessUsage(0, 0, 0, 0), 1: ProcessUsage(0, 0, 0, 0, "runtime")}
    counters = read_counters(usages)
    assert counters.steal_seconds.keys() == os.sched_getaffinity(0)
    assert list(counters.delay_seconds) == [os.getpid()]
    assert measure_probe_rate() > 0


@pytest.mark.parametrize("field", ["transfer_seconds", "agent_seconds"])
def test_steal_time_during_the_load_of_the_runtime_does_not_count(field):
    meter = SpeedMeter()
    for index in range(10):
        loaded_seconds = 5.0 * max(0, index - 4)
        counters = CpuCounters(10.0 * index, 0, {0: loaded_seconds}, {}, **{field: loaded_seconds})
        meter.add_counters(counters, 8)
    assert meter.speed.rate == 8


def test_busy_share_has_the_cpu_time_the_delay_and_the_steal_time_of_the_busiest_rank():
    meter = SpeedMeter()
    for index in range(4):
        counters = create_counters(index, 0, [5], [0, 0.5])
        meter.add_counters(counters._replace(cpu_seconds={0: 0.8 * index, 1: 0.5 * index}), 8)
    assert meter.speed.busy_share == pytest.approx(0.2)
