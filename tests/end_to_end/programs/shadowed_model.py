"""A model whose steps write no file, so that shadows can replay them. It ends at the gate.

The argument adds a defect or a side effect to rank 1. While the file `block-shadows` exists, a
process that is replaying a step after step 0 waits and creates `shadow-blocked`.
"""

import ctypes
import os
import sys
import time
from pathlib import Path

import numpy as np

import tideover

variant = sys.argv[1] if sys.argv[1:] else ""
job = tideover.init()
comm = job.comm
step_count = int(os.environ.get("GATE_STEP_COUNT", "0"))
state = {"field": np.arange(50_000) * (comm.rank + 1), "total": 0, "is_done": False}
# No checkpoint holds the C library's data.
hidden_count = ctypes.c_int.in_dll(ctypes.CDLL(None), "optind")
buffered_trace = open("trace", "a") if (variant, comm.rank) == ("buffered", 1) else None  # noqa: SIM115


def advance(state, step):
    if not step_count:
        time.sleep(0.005)
        while step and job._link.endpoint.is_replaying and os.path.exists("block-shadows"):
            Path("shadow-blocked").touch()
            time.sleep(0.02)
    neighbour = comm.sendrecv(
        state["field"][:100], (comm.rank + 1) % comm.size, source=(comm.rank - 1) % comm.size
    )
    state["field"] = (state["field"] * 31 + neighbour.sum() + state["total"]) % 1_000_003
    state["total"] = comm.allreduce(int(state["field"].sum()))
    if step % 20 == 0:
        print(f"rank {comm.rank} step {step} total {state['total']}")
    if comm.rank == 1:
        hidden_count.value += 1
        if variant == "hidden":
            state["count"] = hidden_count.value
        elif variant == "writer" and step:
            with open("trace", "a") as trace:
                print(step, file=trace)
        elif buffered_trace and step:
            print(step, file=buffered_trace)
        elif variant == "output":
            with (job.output_directory / "totals.txt").open("a") as totals:
                print(state["total"], file=totals)
    is_open = step + 1 == step_count if step_count else step > 0 and os.path.exists("gate")
    state["is_done"] = comm.allreduce(is_open and comm.rank == 0) > 0
    state["step_count"] = step + 1


job.run(advance, state, until=lambda state: state["is_done"])
np.save(job.output_directory / f"field_{comm.rank}.npy", state["field"])
if comm.rank == 0:
    Path("step_count").write_text(str(state["step_count"]))
