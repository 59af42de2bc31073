"""Which nodes count as slow, and where their groups go."""

import pytest

from tideover.protocol.messages import CpuSpeed
from tideover.protocol.speeds import choose_replacements, compute_relative_speeds, is_slow

# The rates of the hosts and of the spares, and the expected moves as pairs of their indices.
CASES = {
    "equal nodes": ([9, 9, 9], [9], []),
    "a third of the speed": ([9, 3, 9], [9], [(1, 0)]),
    "one of two": ([3, 9], [9], [(0, 0)]),
    "mixed machine types": ([9, 7, 9], [9], []),
    "no spare": ([9, 3, 9], [], []),
    "the fastest spare": ([9, 3, 9], [7, 9], [(1, 1)]),
    "the slowest host first": ([9, 4, 3, 9], [9], [(2, 0)]),
    "two slow hosts": ([9, 4, 3, 9], [8, 9], [(2, 1), (1, 0)]),
    "a spare that is slow too": ([9, 3, 9], [5], []),
    "a spare that gains too little": ([9, 5.5, 9], [6.5], []),
    "after a move": ([9, 9, 9], [3], []),
    "all hosts are equally slow": ([3, 3, 3], [9], []),
    "an unmeasured spare": ([9, 3, 9], [None], []),
    "unmeasured hosts": ([None, None], [9], []),
}


def list_moves(host_rates, spare_rates, get_cpu_set_id=lambda index: index):
    hosts = {f"host-{index}": rate for index, rate in enumerate(host_rates)}
    spares = {f"spare-{index}": rate for index, rate in enumerate(spare_rates)}
    speeds = {
        node_id: CpuSpeed(rate, get_cpu_set_id(index))
        for index, (node_id, rate) in enumerate((hosts | spares).items())
        if rate is not None
    }
    relative_speeds = compute_relative_speeds(speeds, hosts)
    slow_ids = [key for key, speed in relative_speeds.items() if key in hosts and is_slow(speed)]
    moves = choose_replacements(relative_speeds, slow_ids, spares)
    return [(int(source[-1]), int(target[-1])) for source, target in moves.items()]


@pytest.mark.parametrize(("host_rates", "spare_rates", "expected"), CASES.values(), ids=CASES)
def test_slow_hosts_get_faster_spares(host_rates, spare_rates, expected):
    assert list_moves(host_rates, spare_rates) == expected


def test_nodes_that_share_their_cpus_are_equally_fast():
    assert list_moves([9, 1, 9], [9], lambda index: 0) == []


def test_spare_on_the_cpus_of_the_slow_host_is_no_replacement():
    assert list_moves([9, 3, 9], [9], lambda index: index % 2 * 10 or index) == []
