"""A field that rank 0 scatters, or that each rank creates. It runs until the file `gate` exists."""

import os
import sys
import time

import numpy as np

import tideover

method, length = sys.argv[1], int(sys.argv[2]) // 8
job = tideover.init()
comm = job.comm


def create_field():
    if method == "local":
        return np.arange(comm.rank * length, (comm.rank + 1) * length)
    whole_field = np.arange(comm.size * length).reshape(comm.size, -1) if comm.rank == 0 else None
    if method == "scatter":
        return comm.scatter(whole_field)
    field = np.empty(length, int)
    comm.Scatter(whole_field, field)
    return field


def advance(state, step):
    state["field"] += 1
    time.sleep(0.05)
    state["step_count"] = step + 1
    state["is_done"] = comm.bcast(step > 0 and os.path.exists("gate"))


state = {"field": create_field(), "is_done": False}
job.run(advance, state, until=lambda state: state["is_done"])
state["field"] -= state["step_count"] + comm.rank * length
if state["field"][0] != 0 or (np.diff(state["field"][::101]) != 101).any():
    raise RuntimeError(f"Rank {comm.rank} has a wrong field.")
