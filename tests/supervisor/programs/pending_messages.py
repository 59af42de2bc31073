"""Waits at its gates with no collective, while requests are pending and messages are unreceived."""

import numpy as np
from gate import pass_gate
from mpi4py import MPI

comm = MPI.COMM_WORLD
left, right = (comm.rank - 1) % comm.size, (comm.rank + 1) % comm.size
field = np.random.default_rng(comm.rank).random(100_000)
for step in range(4):
    early, late, total = np.empty_like(field), np.empty_like(field), np.empty_like(field)
    receive = comm.Irecv(late, left, tag=2)
    send = comm.Isend(field, right, tag=1)
    if comm.rank == 0:  # The others are blocked in calls meanwhile.
        pass_gate(poll=comm.Iprobe)
    reduction = comm.Iallreduce(field, total)
    comm.Recv(early, left, tag=1)
    comm.Send(early * 0.5, right, tag=2)
    MPI.Request.Waitall([send, receive, reduction])
    field = np.sin(early + late + total)
    print(comm.rank, step, field.sum(), flush=True)
np.save(f"field-{comm.rank}.npy", field)
