"""Appends to a file that stays open, with independent and collective calls of parallel h5py."""

import h5py
import numpy as np
from mpi4py import MPI
from results import write_result

world = MPI.COMM_WORLD
columns = slice(5 * world.rank, 5 * world.rank + 5)
shape = 7, 5 * world.size

with h5py.File("fields.h5", "w", driver="mpio", comm=world) as file:
    history = file.create_dataset(
        "history", (0, *shape), "f8", maxshape=(None, *shape), chunks=(1, *shape)
    )
    latest = file.create_dataset("latest", shape, "f8")
    for step in range(8):
        field = np.sin(np.arange(35.0) + step + world.rank).reshape(7, 5)
        history.resize(step + 1, axis=0)
        with history.collective:
            history[step, :, columns] = field
        latest[:, columns] = field
        file.attrs["step"] = step
        file.flush()
with h5py.File("fields.h5", "r", driver="mpio", comm=world) as file:
    for step in range(8):
        with file["history"].collective:
            write_result(file["history"][step, ::2, world.rank :: 2].tolist())
