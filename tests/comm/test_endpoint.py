"""The endpoint's ordering, flow control, rollback and errors, in explicit interleavings."""

import gc
import os
import socket
from pathlib import Path

import numpy as np
import pytest

from tests.comm.harness import run_ranks
from tests.comm.scripted_ranks import (
    Rollback,
    ScriptedRank,
    advance,
    attach,
    both_transports,
    complete,
    connect,
    create_ranks,
    raise_rollback,
)
from tideover.errors import ProgramError
from tideover.rank.mpi import api as mpi
from tideover.transport import endpoint as endpoint_module


@both_transports
@pytest.mark.parametrize("is_posted_first", [True, False])
def test_messages_of_every_size_arrive_intact_and_in_order(group_size, is_posted_first):
    sender, receiver = create_ranks(group_size)
    generator = np.random.default_rng(0)
    sizes = [0, *(2**power + change for power in range(6, 22) for change in (-49, -48, 0, 1))]
    sizes += generator.integers(0, 3000, 2000).tolist()
    messages = [generator.bytes(size) for size in generator.permutation(sizes)]
    outputs = [bytearray(len(message)) for message in messages]
    sends = [sender.comm.Isend(message, 1) for message in messages]
    if not is_posted_first:
        complete(sends[0])
        while not sends[-1].Test():
            receiver.endpoint.poll()
    receives = [receiver.comm.Irecv(output, 0) for output in outputs]
    complete(sends[-1], receives[-1])
    mpi.Request.Waitall(receives)
    assert outputs == messages


@both_transports
def test_receive_posted_during_arrival_gets_the_whole_message(group_size):
    sender, receiver = create_ranks(group_size)
    values, output = np.arange(2**20), np.zeros(2**20, int)
    send = sender.comm.Isend(values, 1)
    assert receiver.comm.Iprobe(0)
    assert sender.endpoint.in_flight_balance + receiver.endpoint.in_flight_balance == 1
    complete(receiver.comm.Irecv(output, 0), send)
    assert np.array_equal(values, output)
    assert sender.endpoint.in_flight_balance + receiver.endpoint.in_flight_balance == 0


def test_header_split_across_socket_reads_is_reassembled():
    sender, receiver = create_ranks(1, is_connected=False)
    (sender_end, relay_input), (relay_output, receiver_end) = [socket.socketpair() for _ in "ab"]
    sender.endpoint.add_connection(1, sender_end)
    receiver.endpoint.add_connection(0, receiver_end)
    for value in ("first", "second"):
        sender.comm.send(value, 1)
    stream = relay_input.recv(1000)
    for offset in range(0, len(stream), 7):
        relay_output.send(stream[offset : offset + 7])
        assert receiver.endpoint.poll()
    assert [receiver.comm.recv(), receiver.comm.recv()] == ["first", "second"]


@both_transports
def test_message_larger_than_two_gibibytes(group_size):
    size = 2**31 + 4096

    def transfer(comm, host):
        buffer = np.zeros(size, np.uint8)
        if comm.rank == 0:
            buffer[[5, 2**31 - 1, size - 1]] = 1, 2, 3
            return comm.Send(buffer, 1)
        status = mpi.Status()
        comm.Recv(buffer, 0, status=status)
        return status.count, buffer[[5, 2**31 - 1, size - 1]].tolist(), np.count_nonzero(buffer)

    assert run_ranks(transfer, 2, group_size)[1] == (size, [1, 2, 3], 3)


@both_transports
def test_receives_match_in_posting_order_with_wildcards(group_size):
    sender, receiver = create_ranks(group_size)
    envelopes = [(0, 9), (mpi.ANY_SOURCE, 1), (0, 1), (mpi.ANY_SOURCE, mpi.ANY_TAG), (0, -1)]
    requests = [receiver.comm.irecv(None, source, tag) for source, tag in envelopes]
    for index, tag in enumerate([1, 1, 1, 1, 9]):
        sender.comm.send(index, 1, tag)
    assert mpi.Request.waitall(requests) == [4, 0, 1, 2, 3]


@both_transports
def test_truncation_is_an_error(group_size):
    sender, receiver = create_ranks(group_size)
    sender.comm.Send(np.zeros(3), 1, 4)
    with pytest.raises(ProgramError, match=r"truncated.*24 bytes \(source=0, tag=4\).*16 bytes"):
        receiver.comm.Recv(np.zeros(2), 0)


@both_transports
def test_message_of_a_later_step_waits(group_size):
    sender, receiver = create_ranks(group_size)
    advance(sender, 1)
    sender.comm.send("early", 1)
    assert not receiver.comm.Iprobe()
    advance(receiver, 1)
    assert sender.endpoint.message_balance + receiver.endpoint.message_balance == 1
    assert sender.endpoint.in_flight_balance + receiver.endpoint.in_flight_balance == 0
    assert receiver.comm.recv() == "early"
    assert sender.endpoint.message_balance + receiver.endpoint.message_balance == 0


@both_transports
@pytest.mark.parametrize("arrives_at_boundary", [True, False])
def test_message_of_an_earlier_step_is_an_error(group_size, arrives_at_boundary):
    sender, receiver = create_ranks(group_size)
    receiver.endpoint.end_step()
    sender.comm.send("late", 1, 7)
    if arrives_at_boundary:
        receiver.endpoint.wait_until(lambda: receiver.endpoint.in_flight_balance)
    with pytest.raises(ProgramError, match=r"in step 1 .*source=0, tag=7.*sent in step 0"):
        receiver.endpoint.begin_step(1)
        receiver.comm.recv()


@both_transports
def test_step_cannot_end_with_an_unreceived_message_or_a_posted_receive(group_size):
    sender, receiver = create_ranks(group_size)
    sender.comm.send("unreceived", 1, 7)
    receiver.comm.Probe()
    with pytest.raises(ProgramError, match=r"step 0 without receiving.*source=0, tag=7"):
        receiver.endpoint.end_step()
    sender.comm.irecv(source=1, tag=3)
    with pytest.raises(ProgramError, match=r"step 0 while Recv\(source=1, tag=3\)"):
        sender.endpoint.end_step()


def test_sends_queue_until_connected_and_end_step_flushes_them():
    sender, receiver = ranks = create_ranks(1, is_connected=False)
    for value in range(3):
        sender.comm.isend(value, 1)
    sender.post_control(lambda: connect(ranks))
    sender.endpoint.end_step()
    assert sender.reports == [("request", 1)]
    assert [receiver.comm.recv() for _ in range(3)] == [0, 1, 2]


def test_simultaneous_connections_are_both_read():
    ranks = create_ranks(1, is_connected=False)
    pairs = [socket.socketpair(), socket.socketpair()]
    for index, rank in enumerate(ranks):
        for pair in (pairs[index], pairs[1 - index]):
            rank.endpoint.add_connection(1 - index, pair[index])
            rank.comm.send(pair is pairs[index], 1 - index)
    assert [[rank.comm.recv(), rank.comm.recv()] for rank in ranks] == [[True, False]] * 2


def test_lost_link_is_reported_once_and_replaced_after_a_drop():
    survivor, departed = ranks = create_ranks(1, is_connected=False)
    own_end, peer_end = socket.socketpair()
    with own_end.dup():  # The agent's duplicate.
        survivor.endpoint.add_connection(1, own_end)
        peer_end.close()
        survivor.endpoint.wait_until(lambda: survivor.reports)
        assert not survivor.endpoint.poll()
        survivor.endpoint.drop_connections([1])
        request = survivor.comm.isend("again", 1)
        connect(ranks)
        request.wait()
    assert survivor.reports == [("lost", 1), ("request", 1)]
    assert departed.comm.recv() == "again"


def test_balances_add_up_to_zero_after_a_group_has_moved():
    survivor, departed = create_ranks(1)
    for sender, receiver in [(survivor, departed), (departed, survivor), (departed, survivor)]:
        sender.comm.send(None, receiver.comm.rank)
        receiver.comm.recv()
    assert survivor.endpoint.message_balance == survivor.endpoint.in_flight_balance == -1
    survivor.endpoint.drop_connections([1])
    assert survivor.endpoint.message_balance == survivor.endpoint.in_flight_balance == 0


@both_transports
def test_blocked_call_is_reported_until_bytes_move(group_size, monkeypatch):
    monkeypatch.setattr(endpoint_module, "BLOCKED_REPORT_SECONDS", 0.01)
    sender, receiver = create_ranks(group_size)
    receiver.action_when_blocked = lambda: sender.comm.send("done", 1, 7)
    assert receiver.comm.recv(source=0, tag=7) == "done"
    assert receiver.reports == [("blocked", "Recv(source=0, tag=7) in step 0"), ("blocked", None)]


@both_transports
def test_rollback_cancels_receives_and_discards_messages(group_size):
    sender, receiver = ranks = create_ranks(group_size)
    output = np.zeros(2**20)
    persistent = receiver.comm.Recv_init(output, 0)
    persistent.Start()
    sender.comm.Isend(np.ones(2**20), 1)
    receiver.post_control(raise_rollback)
    with pytest.raises(Rollback):
        receiver.comm.Barrier()
    for rank in ranks * 2:
        rank.endpoint.detach()
        assert rank.endpoint.message_balance == rank.endpoint.in_flight_balance == 0

    output[:] = 0
    attach(ranks)
    connect(ranks)
    sender.comm.send("new", 1)
    assert receiver.comm.recv() == "new"
    assert not output.any()
    persistent.Start()
    complete(sender.comm.Isend(np.full(2**20, 2.0), 1), persistent)
    assert (output == 2).all()
    for rank in ranks:
        rank.endpoint.end_step()


def test_detach_releases_descriptors_and_mappings():
    def count_leaks(comm, host):
        def count_resources():
            mappings = Path("/proc/self/maps").read_text().count("tideover-channels")
            return len(os.listdir("/proc/self/fd")), mappings

        ranks = [ScriptedRank(rank, 2) for rank in range(2)]
        gc.collect()
        gc.disable()
        counts_before = count_resources()
        attach(ranks)
        ranks[0].comm.Isend(np.ones(2**20), 1)
        ranks[1].comm.Iprobe()
        for rank in ranks:
            rank.endpoint.detach()
        return counts_before, count_resources()

    ((counts_before, counts_after),) = run_ranks(count_leaks, 1, 1)
    assert counts_after == counts_before


def test_wait_until_serves_control_when_not_attached():
    rank = ScriptedRank(0, 2)
    rank.post_control(lambda: rank.reports.append("served"))
    rank.endpoint.wait_until(lambda: rank.reports)
    assert rank.reports == ["served"]


@pytest.mark.parametrize("group_size", [2, 6])
def test_no_wake_up_is_lost_when_ranks_never_poll(group_size, monkeypatch):
    monkeypatch.setattr(endpoint_module, "POLL_SECONDS", 0)
    # A lost wake-up then blocks until the harness's timeout.
    monkeypatch.setattr(endpoint_module, "BLOCKED_REPORT_SECONDS", 0)

    def exchange(comm, host):
        values = np.full(300_000, comm.rank)
        for _ in range(12):
            comm.Sendrecv_replace(values, (comm.rank + 1) % 6, source=(comm.rank - 1) % 6)
        return int(values.sum()), sum(comm.allreduce(1) for _ in range(1000))

    assert run_ranks(exchange, 6, group_size) == [(300_000 * rank, 6000) for rank in range(6)]
