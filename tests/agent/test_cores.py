"""Bulk work runs on the cores of bound ranks, one share each."""

import asyncio
import os
import subprocess

import pytest

from tideover.agent.cache.cores import RankCores, count_shares

CPUS = sorted(os.sched_getaffinity(0))


@pytest.fixture
def rank_pids():
    processes = [subprocess.Popen(["cat"], stdin=subprocess.PIPE) for _ in range(2)]
    for process, cpu in zip(processes, (CPUS[0], CPUS[-1]), strict=True):
        os.sched_setaffinity(process.pid, {cpu})
    yield [process.pid for process in processes]
    for process in processes:
        process.communicate()


def list_share_affinities(pids, machine_rank_count):
    async def run():
        shares = range(cores.share_count)
        return [await cores.run_share(index, os.sched_getaffinity, 0) for index in shares]

    cores = RankCores(len(pids), machine_rank_count)
    cores.list_pids = lambda: pids
    return asyncio.run(run())


def test_each_bound_rank_gets_an_equal_number_of_shares(rank_pids):
    assert list_share_affinities(rank_pids, len(CPUS)) == [{CPUS[0]}, {CPUS[-1]}] * 2
    assert os.sched_getaffinity(0) == set(CPUS)
    assert list(map(count_shares, (1, 3, 48))) == [4, 6, 12]


def test_only_bound_ranks_get_more_than_four_shares(rank_pids):
    counts = []
    for pids in (rank_pids, []):
        cores = RankCores(8, len(CPUS))
        cores.list_pids = pids.copy
        counts.append(cores.choose_share_count())
    assert counts == [8, 4]


def test_scheduler_places_the_shares_if_a_core_is_free_or_a_rank_is_unbound(rank_pids):
    assert list_share_affinities(rank_pids, len(CPUS) - 1) == [set(CPUS)] * 4
    os.sched_setaffinity(rank_pids[1], CPUS)
    assert list_share_affinities(rank_pids, len(CPUS)) == [set(CPUS)] * 4
