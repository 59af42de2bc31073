import io

import numpy as np
import pytest

from tests.comm import api_program
from tests.comm.harness import run_ranks
from tideover.rank.mpi import api as mpi
from tideover.rank.mpi.install import create_serial_world
from tideover.rank.runtime_collectives import tune_radix
from tideover.transport.replay import ReplayMismatchError


def record(endpoint, function):
    log = io.BytesIO()
    endpoint.start_recording(log.write)
    result = function()
    endpoint.end_step()
    endpoint.stop_recording()
    return result, log.getvalue()


def replay(endpoint, function, log):
    stream = io.BytesIO(log)

    def read_into(view):
        if stream.readinto(view) < len(view):
            raise EOFError

    endpoint.detach()
    endpoint.start_replay(read_into)
    endpoint.begin_step(-1)
    result = function()
    endpoint.end_step()
    endpoint.stop_replay()
    assert stream.read() == b""
    return result


def test_every_call_replays_without_peers():
    def record_and_replay(comm, host):
        expected, log = record(host.endpoint, api_program.run_program)
        result = replay(host.endpoint, api_program.run_program, log)
        return result == expected, host.endpoint.message_balance

    assert run_ranks(record_and_replay, 5, 2) == [(True, 0)] * 5


def test_outcomes_that_depend_on_timing_are_replayed():
    def record_and_replay(comm, host):
        def observe_timing():
            outcomes = []
            for tag in range(0, 60, 3):
                for peer in range(comm.size):
                    for offset in range(3):
                        comm.send(comm.rank, peer, tag + offset)
                requests = [comm.irecv(source=peer, tag=tag) for peer in range(comm.size)]
                outcomes += [mpi.Request.waitany(requests) for _ in range(comm.size)]
                for _ in range(comm.size):
                    while not comm.iprobe(tag=tag + 1):
                        outcomes.append(None)
                    outcomes.append(comm.recv(tag=tag + 1))
                    request = comm.irecv(tag=tag + 2)
                    while request:
                        outcomes.append(request.test())
            return outcomes, comm.iprobe(tag=1000)

        expected, log = record(host.endpoint, observe_timing)
        return replay(host.endpoint, observe_timing, log) == expected

    assert run_ranks(record_and_replay, 4, 2) == [True] * 4


def test_replayed_communicator_works_live_with_those_of_survivors():
    def replace_first_group(comm, host):
        def set_up():
            comm.Dup()
            return comm.Split(comm.rank % 2).Create_cart([2], periods=True)

        grid, log = record(host.endpoint, set_up)
        host.endpoint.begin_step(0)
        for _ in range(3):
            grid.Dup().Barrier()
        comm.Barrier()
        host.endpoint.end_step()
        if comm.rank < 2:
            grid = replay(host.endpoint, set_up, log)
        host.endpoint.detach()
        host.attach(1)
        host.endpoint.begin_step(40)
        return grid.Dup().allgather(comm.rank), grid.sendrecv(comm.rank, grid.Shift(0, 1)[1])

    results = run_ranks(replace_first_group, 4, 2, generation_count=2)
    assert results == [([0, 2], 2), ([1, 3], 3), ([0, 2], 0), ([1, 3], 1)]


def test_replacement_replays_the_measured_radix():
    def tune_and_replay(comm, host):
        def tune():
            tune_radix(host.endpoint)
            return host.endpoint.radix, comm.allreduce(comm.rank)

        result, log = record(host.endpoint, tune)
        host.endpoint.set_radix(100)
        assert replay(host.endpoint, tune, log) == result
        return result

    ((radix, total),) = set(run_ranks(tune_and_replay, 6, 1))
    assert (radix in (2, 3, 6), total) == (True, 15)


def run_calls(comm, text="a", tag=1, count=2, source=0, operation=mpi.SUM, barrier_count=1):
    comm.send(text, 0, tag)
    received = comm.recv(source=source)
    comm.Sendrecv_replace(np.zeros(count), 0)
    comm.allreduce(1, operation)
    for _ in range(barrier_count):
        comm.Barrier()
    return received


@pytest.fixture
def recording():
    comm = create_serial_world()
    return comm, record(comm._endpoint, lambda: run_calls(comm))[1]


def test_size_of_a_sent_pickle_may_differ(recording):
    comm, log = recording
    assert replay(comm._endpoint, lambda: run_calls(comm, text="longer"), log) == "a"


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"tag": 2}, r"send\(peer=0, tag=2\).*send\(peer=0, tag=1\)"),
        ({"count": 3}, "bytes=24.*bytes=16"),
        ({"source": mpi.ANY_SOURCE}, r"recv\(\).*recv\(peer=0\)"),
        ({"operation": mpi.MAX}, "op=MAX.*op=SUM"),
        ({"barrier_count": 2}, "Barrier.*end of step"),
        ({"barrier_count": 0}, "end of step.*Barrier"),
    ],
)
def test_different_call_is_a_mismatch(recording, change, message):
    comm, log = recording
    with pytest.raises(ReplayMismatchError, match=message):
        replay(comm._endpoint, lambda: run_calls(comm, **change), log)


def test_log_that_ends_early_is_a_mismatch(recording):
    comm, log = recording
    for length in range(0, len(log), 5):
        with pytest.raises(ReplayMismatchError, match="the log has ended"):
            replay(comm._endpoint, lambda: run_calls(comm), log[:length])
        comm._endpoint.stop_replay()


def test_order_of_a_received_set_depends_on_neither_the_log_nor_the_layout():
    def observe_orders(comm):
        items = {7, 15, 23}  # They collide in the hash table, so each pickling reorders them.
        own_items = {item + 32 * comm.rank for item in items}
        received = [
            comm.bcast(items),
            comm.scatter([items] * comm.size),
            *(comm.gather(items) or []),
            *comm.allgather(items),
            *comm.alltoall([items] * comm.size),
            comm.allreduce(own_items, set.union),
            comm.reduce(own_items, set.union, root=1) or (),
            comm.scan(own_items, set.union),
            comm.exscan(own_items, set.union) or (),
        ]
        return [list(item) for item in received]

    def run_live_recorded_and_replayed(comm, host):
        live = observe_orders(comm)
        recorded, log = record(host.endpoint, lambda: observe_orders(comm))
        return live, recorded, replay(host.endpoint, lambda: observe_orders(comm), log)

    results = [run_ranks(run_live_recorded_and_replayed, 4, size) for size in (1, 2, 4)]
    assert all(live == recorded == replayed for live, recorded, replayed in results[0])
    assert results[0] == results[1] == results[2]
