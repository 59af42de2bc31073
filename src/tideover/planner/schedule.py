"""The faults and boot delays of one simulated run."""

import heapq
import itertools
import math
import random
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from tideover.planner.inputs import Inputs

BURST_SPREAD_SECONDS = 30.0
# The standard deviation of the logarithm of a boot delay, as in examples/traces/lab.json.
BOOT_DELAY_SIGMA = 0.4


@dataclass(frozen=True, slots=True)
class Loss:
    """One node's end, `time` seconds after the first step.

    Attributes:
        group: The group that the node runs, or None for a spare.
        notice_seconds: None for a sudden loss.
        is_silent: A sudden loss is detected by the failure timeout, and not by a reset.
    """

    time: float
    group: int | None
    notice_seconds: float | None
    is_silent: bool = True


@dataclass(frozen=True)
class Schedule:
    """`losses` ascend by time. A request during one of the `shortages` waits for its end."""

    losses: Iterator[Loss]
    boot_delays: Iterator[float]
    shortages: tuple[tuple[float, float], ...] = ()


def generate_schedule(inputs: Inputs, seed: str) -> Schedule:
    """Return endless Poisson reclaims and bursts. They depend on no setting of the runtime."""
    reclaims = _generate_reclaims(inputs, random.Random(f"reclaims {seed}"))
    bursts = _generate_bursts(inputs, random.Random(f"bursts {seed}"))
    losses = heapq.merge(reclaims, bursts, key=lambda loss: loss.time)
    return Schedule(losses, generate_boot_delays(inputs.boot_seconds, seed))


def generate_boot_delays(median_seconds: float, seed: str) -> Iterator[float]:
    """Yield log-normal delays."""
    generator = random.Random(f"boot delays {seed}")
    while True:
        yield median_seconds * generator.lognormvariate(0, BOOT_DELAY_SIGMA)


def count_burst_nodes(inputs: Inputs) -> int:
    """Return the number of nodes that one burst reclaims."""
    return math.ceil(inputs.burst_share * inputs.node_count)


def list_groups_by_domain(inputs: Inputs, generator: random.Random) -> list[int]:
    """Return all groups in random order, those of one random failure domain first."""
    groups = generator.sample(range(inputs.node_count), inputs.node_count)
    domain = groups[0] % inputs.failure_domain_count
    return sorted(groups, key=lambda group: group % inputs.failure_domain_count != domain)


def spread_times(start_time: float, spread_seconds: float, count: int) -> Iterable[float]:
    """Return `count` evenly spaced times from `start_time` to `spread_seconds` after it."""
    return (start_time + spread_seconds * index / max(1, count - 1) for index in range(count))


def _generate_arrivals(mean_seconds: float, generator: random.Random) -> Iterator[float]:
    if mean_seconds == math.inf:
        return iter(())
    return itertools.accumulate(generator.expovariate(1 / mean_seconds) for _ in itertools.count())


def _generate_reclaims(inputs: Inputs, generator: random.Random) -> Iterator[Loss]:
    for time in _generate_arrivals(inputs.reclaim_interval_seconds, generator):
        is_sudden = generator.random() < inputs.sudden_share
        group = generator.randrange(inputs.node_count)
        yield Loss(time, group, None if is_sudden else inputs.notice_seconds)


def _generate_bursts(inputs: Inputs, generator: random.Random) -> Iterator[Loss]:
    count, time = count_burst_nodes(inputs), 0.0
    for arrival_time in (
        _generate_arrivals(inputs.burst_interval_seconds, generator) if count else ()
    ):
        times = spread_times(max(time, arrival_time), BURST_SPREAD_SECONDS, count)
        for time, group in zip(times, list_groups_by_domain(inputs, generator), strict=False):
            yield Loss(time, group, inputs.notice_seconds)
