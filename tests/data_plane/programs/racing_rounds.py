"""Prints sums that do not depend on who wins its races for locks and matches. Usage: ROUNDS"""

import sys

import numpy as np
from mpi4py import MPI

world = MPI.COMM_WORLD
rank, size = world.rank, world.size
world.Barrier()
window = MPI.Win.Allocate(8, 8, comm=world)
for index in range(int(sys.argv[1])):
    sent, received, total = np.full(300_000, index + rank), np.empty(300_000, np.int64), 0
    for target in range(size):
        window.Lock(target)
        window.Accumulate(sent[:1], target)
        window.Unlock(target)
    requests = [world.Isend(sent, peer, index) for peer in range(size) if peer != rank]
    for _ in requests:
        world.Recv(received, MPI.ANY_SOURCE, index)
        total += received.sum()
    MPI.Request.Waitall(requests)
    print(index, total, flush=True)
    world.Barrier()
