"""Like dependent_rounds.py, with detaches and messages that overtake a full window."""

import sys
import zlib

import numpy as np
from mpi4py import MPI

world = MPI.COMM_WORLD
rank, size = world.rank, world.size
target, source = (rank + 1) % size, (rank - 1) % size
world.Barrier()
generator, digest = np.random.default_rng(None if rank < 2 else rank), 0
buffer, filler = bytearray(12 << 20), np.zeros(1 << 13)
requests = [world.Isend(filler, target, 0) for _ in range(130)]
for index in range(int(sys.argv[1])):
    sent = generator.integers(0, 1 << 62, (1, 4000, 1_200_000)[index % 3]) ^ digest
    received = np.empty_like(sent)
    request = world.Irecv(received, source, 1) if index % 2 else None
    MPI.Attach_buffer(buffer)
    world.Bsend(sent, target, 1)
    MPI.Detach_buffer()
    (request or world.Irecv(received, source, 1)).Wait()
    digest = zlib.crc32(received, world.allreduce(digest) % (1 << 32))
    print(index, digest, flush=True)
for _ in requests:
    world.Recv(np.empty_like(filler), source, 0)
MPI.Request.Waitall(requests)
