"""Relies on things outside `state` that the runtime must still get right after a move."""

import os
import random
import signal
import threading
import time
from pathlib import Path

import numpy as np
from gate import run_until_gate

import tideover

job = tideover.init()
comm = job.comm
np.random.seed(comm.rank)
random.seed(comm.rank)
shared_value = np.random.default_rng().random(1)
comm.Bcast(shared_value)
state = {"total": 0.0}


def advance(state, step):
    state["total"] += np.random.rand() + random.gauss(0, 1)
    (job.output_directory / f"latest_{comm.rank}.txt").write_text(repr(state["total"]))
    try:
        if comm.rank == 0:
            time.sleep(0.02)  # The other rank is nearly always interrupted inside the barrier.
        if comm.allreduce(comm.rank == 0 and step > 0 and os.path.exists("freeze")):
            freeze_while_blocked()
        comm.barrier()
        print(comm.rank, step, "result", state["total"])
    finally:
        print(comm.rank, step, "leave")


def freeze_while_blocked():
    """Rank 1 stops after it has reported a blocked call, and before its message arrives."""
    if comm.rank == 1:
        os.remove("freeze")
        threading.Timer(2, os.kill, (os.getpid(), signal.SIGSTOP)).start()
        Path("frozen-pid").write_text(str(os.getpid()))
        return
    while not os.path.exists("frozen-pid") or not is_stopped(Path("frozen-pid").read_text()):
        time.sleep(0.05)


def is_stopped(pid):
    return bool(pid) and "State:\tT" in Path(f"/proc/{pid}/status").read_text()


run_until_gate(job, advance, state)
print(comm.rank, "values", len(set(comm.allgather(float(shared_value[0])))))
