"""Exchanges messages and files until the file STOP appears, or for STEP_COUNT steps.

The last rank is slow, so the first group's shadow catches up. With an argument, the ranks of that
group do in each step what a shadow cannot repeat.
"""

import os
import random
import socket
import sys
import time
from pathlib import Path

import gate
import numpy as np
from mpi4py import MPI

world = MPI.COMM_WORLD
rank, size, variant = world.rank, world.size, "".join(sys.argv[1:])
is_last = rank == size - 1
if is_last:
    os.mkdir("fields")
address = f"\0{os.getcwd()}"[:100]
if variant == "address" and rank == 0:
    (holder := socket.socket(socket.AF_UNIX)).bind(address)
world.Barrier()
field, step, is_done = np.random.default_rng(rank).random(500_000), 0, False
with open(f"log-{rank}", "w") as log, open("shared-log", "a") as shared_log:
    while not is_done:
        halo = np.empty(2000)
        world.Sendrecv(field[:2000], (rank + 1) % size, 0, halo, (rank - 1) % size, 0)
        field = 0.5 * (np.roll(field, 1) + field) + halo.mean() / 1000
        if step % 4 == 0:
            field[:100].tofile(f"fields/{rank}.tmp")
            os.rename(f"fields/{rank}.tmp", f"fields/{rank}-{step}")
            world.Barrier()
            field[:100] += np.fromfile(f"fields/{(rank + 1) % size}-{step}") / 1000
        print(step, field.sum(), file=log, flush=True)
        print(rank, step, field[0], flush=True)
        if rank == 0:
            print(step, file=shared_log, flush=True)
        if variant == "socket" and not is_last:
            gate.report("step", rank, step)
        if variant == "random" and rank == 0:  # The shadow then makes other calls, and may block.
            noise = np.random.default_rng().random(500_000)
            for _ in range(random.SystemRandom().randrange(4)):
                MPI.COMM_SELF.Barrier()
        if variant == "address" and rank == 0 and Path("RELEASE").exists():
            holder.close()
            for _ in range(100):  # A standby may hold the address for only a part of a step.
                with socket.socket(socket.AF_UNIX) as holder:
                    holder.bind(address)
                time.sleep(0.002)
            print("the address is free", file=sys.stderr, flush=True)
        time.sleep(0.05 * (is_last and "STEP_COUNT" not in os.environ))
        step += 1
        is_done = world.bcast(
            is_last and (Path("STOP").exists() or str(step) == os.environ.get("STEP_COUNT")),
            size - 1,
        )
