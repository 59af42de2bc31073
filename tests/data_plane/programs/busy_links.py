"""Keeps messages of all kinds and sizes in flight while the ranks are outside MPI."""

import random
import time

import numpy as np
from mpi4py import MPI

ROUND_COUNT = 40
SIZES = (0, 1, 9, 11, 2048, 2049, 70_000, 600_000)

world = MPI.COMM_WORLD
rank, size = world.rank, world.size
delays = random.Random(rank)


def create_values(source, target, index):
    count = random.Random(f"{source} {target} {index}").choice(SIZES)
    return np.arange(count) * (source + 1) + target + index


MPI.Attach_buffer(bytearray(1 << 25))
world.Barrier()
for index in range(ROUND_COUNT):
    sent = [create_values(rank, peer, index) for peer in range(size)]
    expected = [create_values(peer, rank, index) for peer in range(size)]
    received = [np.empty_like(values) for values in expected]
    send = (world.Isend, world.Issend, world.Ibsend)[index % 3]
    requests = [send(sent[peer], peer, index) for peer in range(size)]
    total, own = np.empty(200_000, np.int64), np.arange(200_000) + rank
    requests.append(world.Iallreduce(own, total))
    counts = [30_000 * (peer + 1) for peer in range(size)]
    gathered, part = np.empty(sum(counts), np.int64), np.full(counts[rank], rank + index)
    requests.append(world.Iallgatherv(part, [gathered, counts]))
    for peer in range(size):
        time.sleep(0.01 * delays.random())
        if delays.random() < 0.5:
            world.Iprobe(peer, index)
        requests.append(world.Irecv(received[peer], peer, index))
        time.sleep(0.01 * delays.random())
    MPI.Request.Waitall(requests)
    assert all(map(np.array_equal, received, expected))
    assert np.array_equal(total, size * np.arange(200_000) + sum(range(size)))
    assert np.array_equal(gathered, np.repeat(np.arange(size) + index, counts))
print("verified")
