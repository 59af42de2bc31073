"""Keeps a NetCDF history file open, and crashes once, at CRASH_STEP of its first launch.

    netcdf_history.py FORMAT client|marker

Only the last rank has a history file. The restart file is the number of completed steps.
"""

import os
import sys
import time
from pathlib import Path

import netCDF4
from mpi4py import MPI

from tideover import client

CRASH_STEP, FINAL_STEP = 20, 25
file_format, mode = sys.argv[1:]
comm = MPI.COMM_WORLD
restart_path = Path(f"restart.{comm.rank}")
crash_path = Path(os.environ["CONTROL_DIRECTORY"], "crashed")

client.get_restart_directory()
start_step = int(restart_path.read_text()) if restart_path.exists() else 0
history = None
if comm.rank == comm.size - 1:
    history = netCDF4.Dataset("history", "a" if start_step else "w", format=file_format)
    if not start_step:
        history.createDimension("time", None)
        history.createDimension("cell", 100)
        history.createVariable("field", "f8", ("time", "cell"))
for step in range(start_step + 1, FINAL_STEP + 1):
    time.sleep(0.05)
    comm.barrier()
    if history is not None:
        history["field"][len(history["field"])] = step
        history.sync()
        if step == CRASH_STEP and not crash_path.exists():
            crash_path.touch()
            os._exit(1)
    restart_path.write_text(str(step))
    if mode == "marker":
        print(f"step {step}")
    elif client.begin_checkpoint(step, step == FINAL_STEP):
        client.end_checkpoint()
if history is not None:
    history.close()
