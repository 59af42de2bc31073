"""A halo-only loop with an I/O server. No collective follows set-up, so there are no steps.

At each gate rank 0 is in its own code with half of a large message sent, rank 1 is in its own code
with unread messages and a posted receive, and the server waits for receives that are always posted.
"""

import os
import time

import numpy as np
from gate import pass_gate
from mpi4py import MPI

ITERATION_COUNT = 4
CELL_COUNT = 2_000_000

world = MPI.COMM_WORLD
server = world.size - 1
if world.rank == server:
    fields = np.empty((server, CELL_COUNT))
    receives = [world.Recv_init(fields[rank], rank) for rank in range(server)]
    for iteration in range(ITERATION_COUNT):
        MPI.Prequest.Startall(receives)
        MPI.Request.Waitall(receives)
        with open("history.txt", "a") as history:
            print(iteration, *fields.sum(axis=1), file=history)
        print("written", iteration, flush=True)
else:
    left, right = (world.rank - 1) % server, (world.rank + 1) % server
    field, halo = np.random.default_rng(world.rank).random(CELL_COUNT), np.empty(CELL_COUNT)
    for iteration in range(ITERATION_COUNT):
        # Rank 1 must stay in MPI until rank 0 has the acknowledgement of its last synchronous send.
        if world.rank < 2:
            world.sendrecv(None, 1 - world.rank, 3, source=1 - world.rank, recvtag=3)
        requests = [world.Irecv(halo, left, tag=1), world.isend(iteration, right, tag=2)]
        requests += [world.Issend(field, right, tag=1), world.Isend(field, server)]
        if world.rank == 0:
            pass_gate()
            open(f"passed-{iteration}", "w").close()
        while world.rank == 1 and not os.path.exists(f"passed-{iteration}"):
            time.sleep(0.05)
        MPI.Request.Waitall(requests)
        field = np.sqrt(field + halo + world.recv(source=left, tag=2))
        print(world.rank, iteration, field.sum(), flush=True)
