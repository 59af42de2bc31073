"""Like workload.py, but with nonblocking collectives, datatypes, groups and all-to-alls."""

import functools
import json
import os
import socket
import sys
import time

import numpy as np
import xxhash
from mpi4py import MPI

import tideover

COLUMN_COUNT = 6
# The cache is filled in this step, and a set-up datatype, group and request are freed in the next.
CACHE_STEP, FREE_STEP = 4, 301

seed, step_count = map(int, sys.argv[1:])
step_seconds = float(os.environ["AUDIT_STEP_SECONDS"])
recorder = socket.create_connection(("127.0.0.1", int(os.environ["AUDIT_PORT"])))
job = tideover.init()
comm = job.comm
rank, size = comm.rank, comm.size
left, right = (rank - 1) % size, (rank + 1) % size
is_large = (rank + seed) % 4 == 0
row_count = 20_000 if is_large else 200
field = np.random.default_rng([seed, rank]).random((row_count, COLUMN_COUNT))
scale = np.array([rank + 0.5])
comm.Iallreduce(MPI.IN_PLACE, scale).Wait()
field /= scale
column = MPI.DOUBLE.Create_vector(200, 1, COLUMN_COUNT).Commit()
spin_up_type = MPI.DOUBLE.Create_subarray(field.shape, (4, 2), (3, 1)).Commit()
spin_up_group = comm.group.Range_incl([(0, size - 1, 2)])
# The send exceeds a link's capacity, so a rollback can interrupt it.
halo, outgoing_halo = np.zeros(150_000), np.zeros(150_000)
halo_send, halo_receive = comm.Send_init(outgoing_halo, right, 7), comm.Recv_init(halo, left, 7)
maxima = np.zeros(COLUMN_COUNT)
maximum_request = comm.Allreduce_init(field[0], maxima, MPI.MAX)
spin_up_request = comm.Barrier_init()
state = {"field": field, "team": comm.Dup(), "datatype": column, "group": comm.group, "total": 0.0}
log = open(job.output_directory / f"log_{rank}.txt", "a")  # noqa: SIM115


def compute_digest(*values):
    digest = xxhash.xxh3_64()
    for value in values:
        digest.update(np.ascontiguousarray(value))
    return digest.intdigest()


def send_record(step, **fields):
    origin = {"rank": rank, "pid": os.getpid(), "node_pid": os.getpgrp(), "time": time.time()}
    recorder.sendall(json.dumps({"step": step, **origin, **fields}).encode() + b"\n")


@functools.cache
def get_rows():
    return comm.Split(rank // 3, -rank)


def start_exchange(step):
    """Start an uneven all-to-all call. Return its request, its buffer and the expected values."""

    def create_block(source, destination):
        count = (source * 3 + destination + step) % 4 * (2000 if (source + step) % 7 == 0 else 3)
        return np.arange(count) + (step * size + source) * size + destination

    sent = [create_block(rank, peer) for peer in range(size)]
    expected = [create_block(peer, rank) for peer in range(size)]
    received = np.zeros(sum(map(len, expected)), np.int64)
    request = comm.Ialltoallv(
        [np.concatenate(sent), [*map(len, sent)]], [received, [*map(len, expected)]]
    )
    return request, received, np.concatenate(expected)


def replace_objects(state, step):
    """Replace the MPI objects in the state, at periods without a common divisor."""
    if step % 11 == 5:
        state["team"].Free()
        state["team"] = comm.Split((rank + step) % 3, rank)
    if step % 13 == 2:
        state["datatype"] = MPI.DOUBLE.Create_indexed_block(2, range(step % 5, 1000, 10)).Commit()
    if step % 7 == 3:
        state["group"] = comm.group.Excl([step % size])


def run_spin_up(step):
    """Use the set-up objects for as long as they are not null."""
    if spin_up_type:
        comm.Bcast([field, 1, spin_up_type], step % size)
    if spin_up_group != MPI.GROUP_NULL:
        field[9] += spin_up_group.rank % 7
    if spin_up_request:
        spin_up_request.Start()
        spin_up_request.Wait()
    if step == FREE_STEP:
        for handle in (spin_up_type, spin_up_group, spin_up_request):
            handle.Free()


def advance(state, step):
    send_record(step, kind="start", state=compute_digest(field, state["total"]))
    halo_send.Wait()  # For the previous step's send, before its buffer changes.
    outgoing_halo[:] = field[step % 200, 0]
    MPI.Prequest.Startall([halo_receive, halo_send, maximum_request])
    exchange, blocks, expected_blocks = start_exchange(step)
    operand = np.array([field[:100].sum() * 10.0 ** ((step * 7 + rank * 5) % 16 - 8)])
    total, partial_sums = np.empty(1), np.empty(COLUMN_COUNT)
    sent, received = field[:200, 1].copy(), np.zeros((200, COLUMN_COUNT))
    requests = [
        exchange,
        comm.Iallreduce(operand, total),
        state["team"].Iscan(field[1].copy(), partial_sums),
        comm.Irecv([received, 1, state["datatype"]], left, step % 5),
        comm.Issend([field[0, 1:], 1, column], right, step % 5),
    ]
    print(f"rank {rank} step {step} starts")
    time.sleep(step_seconds * (1 if is_large else 0.1))
    while MPI.Request.Waitsome(requests) is not None:
        pass
    MPI.Request.Waitall([halo_receive, maximum_request])
    assert np.array_equal(blocks, expected_blocks)
    received = received[received != 0]
    field[:200, 2] += received + halo[-1] + total % 1
    field[1] += partial_sums + maxima
    if subset := comm.Create_group(state["group"]):
        field[2] += subset.allreduce(field[2, 0])
        subset.Free()
    if step >= CACHE_STEP:
        field[3] += sum(
            get_rows().alltoall([field[3, 1] + peer for peer in range(get_rows().size)])
        )
    run_spin_up(step)
    field[:] = (np.roll(field, 1, 1) * 1.37 + 0.01) % 1 + 0.01
    replace_objects(state, step)
    state["total"] = total.item()
    if rank % 3 == 0:
        print(step, compute_digest(field[:200]), file=log, flush=True)
    send_record(
        step,
        kind="end",
        sent=compute_digest(sent),
        received=compute_digest(received),
        operand=operand.item(),
        total=total.item(),
    )


job.run(advance, state, step_count=step_count)
digests = comm.allgather(compute_digest(field))
(job.output_directory / f"final_{rank}.json").write_text(json.dumps(digests))
print(f"rank {rank} final {digests}")
