"""A cycle of waits for POSIX locks fails one of them with EDEADLK, and a chain fails none."""

import asyncio
import errno

import pytest

from tests.filesystem.harness import wait_until
from tideover.filesystem.lock_cycles import WaitId, closes_cycle

WAIT = """
    try:
        fcntl.lockf(files['f'], fcntl.LOCK_EX, 1, start)
        files['error'] = 0
    except OSError as error:
        files['error'] = error.errno
    os.close(files['f'])
"""


def take_lock(rank, mode, start):
    rank.run("files['f'] = os.open('input', os.O_RDWR)")
    rank.run(f"fcntl.lockf(files['f'], fcntl.{mode}, 1, {start})")


def list_errors(ranks):
    for rank in ranks:
        rank.get_result()
    return sorted(rank.run("files['error']") for rank in ranks)


@pytest.mark.parametrize("is_in_one_group", [False, True])
@pytest.mark.parametrize(
    ("mode", "held_offsets"), [("LOCK_EX", [1, 0]), ("LOCK_EX", [1, 2, 0]), ("LOCK_SH", [0, 0])]
)
def test_one_wait_of_a_cycle_fails(job, mode, held_offsets, is_in_one_group):
    ranks = [
        job.groups[0].add_rank() if is_in_one_group else job[index]
        for index in range(len(held_offsets))
    ]
    for rank, offset in zip(ranks, held_offsets, strict=True):
        take_lock(rank, mode, offset)
    for index, rank in enumerate(ranks):
        rank.start(WAIT, start=held_offsets[index - 1])
    assert list_errors(ranks) == [0] * (len(ranks) - 1) + [errno.EDEADLK]


def test_no_wait_of_a_chain_fails(job):
    observers = [group.add_rank() for group in job.groups]
    for index in range(3):
        take_lock(job[index], "LOCK_EX", index)
    for index in (1, 2):
        pid = job[index].run("os.getpid()")
        job[index].start(WAIT, start=index - 1)
        query = "operations.is_waiting(pid, 'FCNTL')"
        wait_until(lambda index=index, pid=pid, query=query: observers[index].run(query, pid=pid))
    job[0].run("os.close(files['f'])")
    assert list_errors([job[1], job[2]]) == [0, 0]


@pytest.mark.parametrize(("serials", "expected"), [([1, 1, 1], True), ([1, 1, 2], False)])
def test_cycle_counts_only_if_its_waits_outlast_the_search(serials, expected):
    own_id, remaining_serials = WaitId(9, 0, 0), iter(serials)

    async def find_blocker(owner):
        return (
            (own_id, (1, 0)) if owner[0] == 0 else (WaitId(5, 1, next(remaining_serials)), (0, 0))
        )

    assert asyncio.run(closes_cycle(own_id, (0, 0), find_blocker)) == expected
