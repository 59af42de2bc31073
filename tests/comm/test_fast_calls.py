"""The native paths give the results of the general ones, and hold their references correctly."""

import gc
import sys
import threading
import weakref

import numpy as np
import pytest

from tests.comm.harness import run_ranks
from tests.comm.scripted_ranks import (
    Rollback,
    both_transports,
    complete,
    create_ranks,
    raise_rollback,
)
from tests.comm.test_collectives import reduce_pairwise
from tideover.errors import ProgramError
from tideover.rank.mpi import api as mpi
from tideover.rank.mpi.install import create_serial_world

COUNTS = (1, 2, 11, 700, 2049, 40_001, 300_003)


def create_values(rank, count, dtype):
    return (np.random.default_rng([rank, count]).normal(size=count) * 1000).astype(dtype)


def check_reductions(comm, count, dtype):
    rank, size, root = comm.rank, comm.size, count % comm.size
    values = [create_values(peer, count, dtype) for peer in range(size)]
    total = reduce_pairwise(values, np.add)
    results = np.zeros((5, count), dtype)
    comm.Allreduce(values[rank], results[0])
    results[1] = values[rank]
    comm.Iallreduce(mpi.IN_PLACE, results[1], op=mpi.MAX).Wait()
    comm.Reduce(values[rank], results[2] if rank == root else None, root=root)
    results[3] = values[rank]
    comm.Scan(mpi.IN_PLACE, results[3])
    part = results[4, : count // size]
    comm.Reduce_scatter_block(values[rank][: len(part) * size], part)
    assert results[0].tobytes() == total.tobytes()
    assert np.array_equal(results[1], np.max(values, 0))
    assert rank != root or results[2].tobytes() == total.tobytes()
    assert results[3].tobytes() == reduce_pairwise(values[: rank + 1], np.add).tobytes()
    assert part.tobytes() == total[rank * len(part) :][: len(part)].tobytes()


def check_movements(comm, count, dtype):
    rank, size, root = comm.rank, comm.size, count % comm.size
    count = count // size + 1
    blocks = np.array([create_values(peer, size * count, dtype) for peer in range(size)])
    blocks = blocks.reshape(size, size, count)
    own, output = blocks[rank], np.zeros((size, count), dtype)
    counts, displacements = [count] * size, np.arange(size)[::-1].copy() * count
    reversed_output, reversed_own = [output, counts, displacements], [own, (counts, displacements)]
    for call, result, expected, has_result in (
        (lambda: comm.Alltoall(own, output), output, blocks[:, rank], True),
        (lambda: comm.Allgather(own[0], output), output, blocks[:, 0], True),
        (lambda: comm.Gather(own[0], output, root), output, blocks[:, 0], rank == root),
        (lambda: comm.Scatter(own, output[0], root=root), output[0], blocks[root, rank], True),
        (lambda: comm.Alltoallv(reversed_own, [output, counts]), output, blocks[:, ~rank], True),
        (lambda: comm.Allgatherv(own[0], reversed_output), output, blocks[::-1, 0], True),
        (
            lambda: comm.Gatherv(own[0], reversed_output, root),
            output,
            blocks[::-1, 0],
            rank == root,
        ),
        (
            lambda: comm.Scatterv(reversed_own, output[0], root),
            output[0],
            blocks[root, ~rank],
            True,
        ),
    ):
        output[:] = 0
        call()
        assert not has_result or np.array_equal(result, expected)
    output[:] = own
    comm.Alltoall(mpi.IN_PLACE, output)
    assert np.array_equal(output, blocks[:, rank])
    comm.Bcast(own, root)
    assert np.array_equal(own, blocks[root])


@pytest.mark.parametrize(("size", "group_size"), [(2, 2), (5, 1), (7, 3), (10, 10)])
def test_collectives_are_right_on_both_paths_and_on_a_mixture(size, group_size):
    def check_all(comm, host):
        for is_general in (True, False, comm.rank % 2):
            host.endpoint.engine.allows_fast_calls = not is_general
            for count, dtype in zip(COUNTS, "dfldedf", strict=True):
                check_reductions(comm, count, dtype)
                check_movements(comm, count, dtype)
        return True

    assert all(run_ranks(check_all, size, group_size))


def list_interpreted_calls(function):
    names = []
    sys.setprofile(lambda frame, event, _: event == "call" and names.append(frame.f_code.co_name))
    try:
        function()
    finally:
        sys.setprofile(None)
    return names[1:]


def test_frequent_calls_run_no_interpreted_code_and_keep_no_reference():
    comm, source, target = create_serial_world(), np.ones((3, 2), order="F"), np.zeros(6)

    def make_calls():
        requests = [comm.Irecv([target, mpi.DOUBLE], tag=3), comm.Isend(source, dest=0, tag=3)]
        mpi.Request.Waitall(requests)
        comm.Send([source, 2, mpi.DOUBLE], 0)
        comm.Recv(target, source=0)
        comm.Sendrecv(source, mpi.PROC_NULL, 0, target, mpi.PROC_NULL)
        comm.Iallreduce(source, target, mpi.MIN).Wait()
        comm.Allgatherv(source, [target, [6], [0], mpi.DOUBLE])
        comm.Bcast(target)

    make_calls()
    assert list_interpreted_calls(make_calls) == []
    objects = comm, source, target, mpi.DOUBLE, comm._native
    counts = list(map(sys.getrefcount, objects))
    for _ in range(100):
        make_calls()
    assert list(map(sys.getrefcount, objects)) == counts


@pytest.mark.parametrize("tag", [-2, 2**31, 2**64 - 1, -(2**70)])
def test_integer_out_of_range_is_refused(tag):
    with pytest.raises(ProgramError, match=f"tag={tag}"):
        create_serial_world().Irecv(np.zeros(1), 0, tag)


@both_transports
def test_buffer_lives_until_its_operation_ends(group_size):
    sender, receiver = create_ranks(group_size)
    values, output = np.arange(2**20), np.zeros(2**20, int)
    references = weakref.ref(values), weakref.ref(output)
    sender.comm.Isend(values, 1)
    receiver.post_control(raise_rollback)
    with pytest.raises(Rollback):
        receiver.comm.Recv(output, 0, 1)
    del values, output
    gc.collect()
    assert all(reference() is not None for reference in references)

    received = np.zeros(2**20, int)
    complete(receiver.comm.Irecv(received, 0, 0), sender.comm.Isend(b"", 1, 5))
    assert np.array_equal(received, np.arange(2**20))
    assert references[0]() is None
    receiver.endpoint.detach()
    assert references[1]() is None


def test_other_threads_run_during_a_wait():
    def wait_for_thread(comm, host):
        if comm.rank == 1:
            host.barrier.wait()
            return comm.Send(np.ones(1), 0)
        threading.Timer(0.05, host.barrier.wait).start()
        comm.Recv(output := np.zeros(1), 1)
        return output[0]

    assert run_ranks(wait_for_thread, 2, 2, timeout_seconds=30) == [1, None]
