"""Like `dependent_rounds.py`, with messages beyond the window that cross a step. Usage: ROUNDS"""

import sys
import zlib

import numpy as np
from mpi4py import MPI

WORD_COUNT = 900_000
FIRST_BLOCKING_ROUND = 5

world = MPI.COMM_WORLD
rank, size = world.rank, world.size
world.Barrier()
generator, digest = np.random.default_rng(None if rank < 2 else rank), 0
for index in range(int(sys.argv[1])):
    sent, received = generator.integers(0, 1 << 62, WORD_COUNT) ^ digest, np.empty(WORD_COUNT, int)
    send = world.Isend if index < FIRST_BLOCKING_ROUND else world.Send
    requests = [send(sent, (rank + distance) % size, index) for distance in (1, 2)]
    digest = world.allreduce(digest) % (1 << 32)
    for distance in (2, 1):
        world.Recv(received, (rank - distance) % size, index)
        digest = zlib.crc32(received, digest)
    MPI.Request.Waitall([request for request in requests if request is not None])
    print(index, digest, flush=True)
