"""Decides which nodes are slow, and which spares replace them. See journal/slow-nodes.md.

A speed describes the machine and not the program, so a rank with more work never lowers it.
"""

import statistics
from collections import defaultdict
from collections.abc import Collection, Mapping

from tideover.protocol.messages import CpuSpeed

# A node is slow if the median host is this many times as fast, and its replacement must be too.
SLOW_FACTOR = 1.5
# Ranks that lose less of their time to a slow node mostly wait for something else.
MIN_LOST_SHARE = 0.1


def compute_relative_speeds(
    speeds: Mapping[str, CpuSpeed], host_ids: Collection[str]
) -> dict[str, float]:
    """Return each node's speed over the median of `host_ids`, which are the nodes that run ranks.

    Nodes that share their CPUs are one machine, and have the median of their hosts' speeds.
    """
    host_rates: dict[int, list[float]] = defaultdict(list)
    for node_id in speeds.keys() & host_ids:
        host_rates[speeds[node_id].cpu_set_id].append(speeds[node_id].rate)
    if not host_rates:
        return {}
    shared_rates = {key: statistics.median_high(rates) for key, rates in host_rates.items()}
    rates = {key: shared_rates.get(item.cpu_set_id, item.rate) for key, item in speeds.items()}
    median_rate = statistics.median_high(rates[key] for key in speeds.keys() & host_ids)
    return {node_id: rate / median_rate for node_id, rate in rates.items()}


def is_slow(relative_speed: float) -> bool:
    """Return whether a node with this result of `compute_relative_speeds` should lose its ranks."""
    return SLOW_FACTOR * relative_speed < 1


def compute_lost_share(relative_speed: float, busy_share: float) -> float:
    """Return the most of the job's time that a node of median speed would save."""
    return busy_share * (1 - relative_speed)


def choose_replacements(
    relative_speeds: Mapping[str, float], slow_ids: Collection[str], spare_ids: Collection[str]
) -> dict[str, str]:
    """Return a spare for as many of `slow_ids` as would gain: the fastest for the slowest."""
    get_speed = relative_speeds.__getitem__
    spares = sorted(filter(relative_speeds.__contains__, spare_ids), key=get_speed, reverse=True)
    return {
        slow_id: spare_id
        for slow_id, spare_id in zip(sorted(slow_ids, key=get_speed), spares, strict=False)
        if get_speed(spare_id) >= SLOW_FACTOR * get_speed(slow_id)
        and not is_slow(get_speed(spare_id))
    }
