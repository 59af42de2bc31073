"""Appends to one history file, and writes one restart file, with parallel h5py on all ranks.

    parallel_hdf5.py [STOP_STEP]

Without STOP_STEP it runs slowly until $CONTROL_DIRECTORY/gate exists.
"""

import os
import sys
import time
from pathlib import Path

import h5py
import numpy as np
from mpi4py import MPI

# This interpreter has its own MPI stack, and takes tideover from the one that runs the tests.
sys.path += os.environ["RUNTIME_PATH"].split(os.pathsep)
from tideover import client

CELL_COUNT = 100
comm = MPI.COMM_WORLD


def open_file(name, mode):
    return h5py.File(name, mode, driver="mpio", comm=comm)


def write_restart(step, field):
    with open_file("restart.h5", "w") as file:
        file.attrs["step"] = step
        file.create_dataset("field", (comm.size, CELL_COUNT), "f8")[comm.rank] = field


def is_last_step(step):
    if sys.argv[1:]:
        return step == int(sys.argv[1])
    directory = Path(os.environ["CONTROL_DIRECTORY"])
    with (directory / f"trace.{comm.rank}").open("a") as trace:
        print(os.getpid(), step, file=trace)
    time.sleep(0.02)
    return comm.bcast((directory / "gate").exists())


def main():
    step, field, is_last = 0, np.random.default_rng(comm.rank).random(CELL_COUNT), False
    if directory := client.get_restart_directory():
        is_last = (directory / "is_last").exists()
        with open_file("restart.h5", "r") as file:
            step, field = int(file.attrs["step"]), file["field"][comm.rank]
    while not is_last:
        field = np.roll(field, 1) + 1 / comm.allreduce(field.sum())
        step += 1
        with open_file("history.h5", "a") as file:
            file.create_dataset(f"field_{step}", (comm.size, CELL_COUNT), "f8")[comm.rank] = field
        is_last = is_last_step(step)
        if directory := client.begin_checkpoint(step, is_last):
            write_restart(step, field)
            if is_last:
                (directory / "is_last").touch()
            client.end_checkpoint()
    write_restart(step, field)
    if comm.rank == 0:
        Path("step_count").write_text(str(step))


main()
