"""Prints a digest of all that it has received, in each of a number of rounds. Usage: ROUNDS"""

import random
import sys
import zlib

import numpy as np
from mpi4py import MPI

SIZES = (0, 1, 9, 2049, 70_000)

world = MPI.COMM_WORLD
rank, size = world.rank, world.size
world.Barrier()
# No other process can compute these values, so a shadow can only have them from the log.
generator, digest = np.random.default_rng(None if rank < 2 else rank), 0
for index in range(int(sys.argv[1])):
    sent = generator.integers(0, 1 << 62, random.Random(index).choice(SIZES)) ^ digest
    received = np.empty((size, len(sent)), np.int64)
    send = (world.Isend, world.Issend)[index % 2]
    requests = [send(sent, peer, index) for peer in range(size)]
    requests += [world.Irecv(received[peer], peer, index) for peer in range(size)]
    if index % 3 == 0:
        MPI.Request.Waitall(requests)
    elif index % 3 == 1:
        while MPI.Request.Waitsome(requests) is not None:
            pass
    else:
        while not MPI.Request.Testall(requests):
            pass
    digest = zlib.crc32(received, world.allreduce(digest) % (1 << 32))
    print(index, digest, flush=True)
