"""Appends to one open history file, and rewrites one restart file, with parallel h5py."""

import h5py
import numpy as np
from gate import pass_gate
from mpi4py import MPI

CELL_COUNT = 100
comm = MPI.COMM_WORLD
shape = (comm.size, CELL_COUNT)
field = np.random.default_rng(comm.rank).random(CELL_COUNT)
with h5py.File("history.h5", "w", driver="mpio", comm=comm) as history:
    for step in range(20):
        field = np.roll(field, 1) + 1 / comm.allreduce(field.sum())
        history.create_dataset(f"field_{step}", shape, "f8")[comm.rank] = field
        with h5py.File("restart.h5", "w", driver="mpio", comm=comm) as restart:
            restart.create_dataset("field", shape, "f8")[comm.rank] = field
        if step % 5 == 2:
            pass_gate(comm)
