"""Arguments: the number of steps, and how many times the others' work rank 1 has in each."""

import hashlib
import sys

from mpi4py import MPI

step_count, weight = map(int, sys.argv[1:])
comm, value = MPI.COMM_WORLD, b""
for _ in range(step_count):
    iteration_count = 25_000 * (weight if comm.rank == 1 else 1)
    value = hashlib.pbkdf2_hmac("sha1", value, bytes([comm.rank]), iteration_count)
    value = b"".join(comm.allgather(value))
if comm.rank == 0:
    with open("result.txt", "w") as file:
        file.write(value.hex())
