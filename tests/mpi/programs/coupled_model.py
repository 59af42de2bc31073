"""Two coupled components, with open epochs and unfinished calls at the gates of a test."""

import numpy as np
from gate import pass_gate
from mpi4py import MPI

world = MPI.COMM_WORLD
server = world.size - 1
component = world.Split(world.rank % 2, world.rank)
coupler = component.Create_intercomm(0, world, 1 - world.rank % 2)
node = world.Split_type(MPI.COMM_TYPE_SHARED).Split(world.rank // 2)
shared_window = MPI.Win.Allocate_shared(8, 8, comm=node)
neighbor = np.frombuffer(shared_window.Shared_query(1 - node.rank)[0], np.int64)
own = np.frombuffer(shared_window.tomemory(), np.int64)
totals = np.zeros(200_000, np.int64)
server_window = MPI.Win.Create(totals, 8, comm=world)
log = MPI.File.Open(world, "log", MPI.MODE_CREATE | MPI.MODE_WRONLY)

field, flux = np.arange(len(totals)) * (world.rank + 1), np.zeros_like(totals)
shared_window.Lock_all()
for step in range(4):
    server_window.Lock(server, MPI.LOCK_SHARED)
    server_window.Accumulate(field, server)
    exchange = coupler.Iallreduce(field, flux)
    neighbor[0] = field[-1]
    pass_gate(world)
    shared_window.Sync()
    server_window.Unlock(server)
    exchange.Wait()
    field = (flux + own[0] + step) % 1009
    world.Barrier()
    server_window.Lock(server, MPI.LOCK_EXCLUSIVE)
    server_window.Get(flux, server)
    server_window.Unlock(server)
    log.Write_ordered(flux[-2 - world.rank :])
    print(world.rank, step, field.sum(), flux.sum())
shared_window.Unlock_all()
for window in (shared_window, server_window):
    window.Free()
log.Close()
