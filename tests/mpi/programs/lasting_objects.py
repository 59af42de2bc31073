"""Uses objects of every kind, and an open file, between the gates of a test."""

import numpy as np
from gate import pass_gate
from mpi4py import MPI

world = MPI.COMM_WORLD
grid = world.Create_cart([2, world.size // 2], [True, True])
column_type = MPI.INT64_T.Create_subarray([3, world.size], [3, 1], [0, world.rank]).Commit()
keyval = MPI.Comm.Create_keyval(lambda comm, key, value: value + 1)
grid.Set_attr(keyval, 0)
file = MPI.File.Open(world, "history", MPI.MODE_CREATE | MPI.MODE_WRONLY)
file.Set_view(0, MPI.INT64_T, column_type)


def combine(first, second, datatype):
    second = np.frombuffer(second, np.int64)
    second[:] = (np.frombuffer(first, np.int64) + second) % 1009


operation = MPI.Op.Create(combine, commute=True)
values = np.arange(3) + 7 * world.rank
for step in range(4):
    previous_grid, grid = grid, grid.Dup()
    previous_grid.Free()
    row = grid.Sub([step % 2, 1 - step % 2])
    row.Allreduce(values * (world.rank + 2) + grid.Get_attr(keyval), values, operation)
    row.Free()
    file.Write_all(values)
    print(world.rank, file.Get_position(), values)
    pass_gate(world)
file.Close()
