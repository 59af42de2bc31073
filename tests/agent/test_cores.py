"""Bulk work runs on the cores of bound ranks, one share each."""

import asyncio
import os

from tideover.agent.cache.cores import RankCores, count_shares

CPUS = sorted(os.sched_getaffinity(0))


BOUND_CPUS = (CPUS[0], CPUS[-1])


def list_share_affinities(cpus, machine_rank_count):
    async def run():
        shares = range(cores.share_count)
        return [await cores.run_share(index, os.sched_getaffinity, 0) for index in shares]

    cores = RankCores(2, machine_rank_count)
    cores.set_cpus("instance", cpus)
    return asyncio.run(run())


def test_each_bound_rank_gets_an_equal_number_of_shares():
    assert list_share_affinities(BOUND_CPUS, len(CPUS)) == [{CPUS[0]}, {CPUS[-1]}] * 2
    assert os.sched_getaffinity(0) == set(CPUS)
    assert list(map(count_shares, (1, 3, 48))) == [4, 6, 48]


def test_only_bound_ranks_get_more_than_four_shares():
    cores, counts = RankCores(8, len(CPUS)), []
    for cpus in (4 * BOUND_CPUS, ()):
        cores.set_cpus("instance", cpus)
        counts.append(cores.choose_share_count())
    assert counts == [8, 4]


def test_scheduler_places_the_shares_if_a_core_is_free_or_a_rank_is_unbound():
    assert list_share_affinities(BOUND_CPUS, len(CPUS) - 1) == [set(CPUS)] * 4
    assert list_share_affinities(BOUND_CPUS[:1], len(CPUS)) == [set(CPUS)] * 4
