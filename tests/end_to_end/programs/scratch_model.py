"""Passes each step's value through a scratch file whose name is drawn from `random` in set-up."""

import random
import time
from pathlib import Path

from gate import run_until_gate

import tideover

job = tideover.init()
scratch_path = Path(f"scratch-{random.getrandbits(64):x}")
state = {"values": []}


def advance(state, step):
    scratch_path.write_text(str(step))
    if step:
        time.sleep(0.2)  # Another process's step 0 is likely to write meanwhile.
    state["values"].append(scratch_path.read_text())


run_until_gate(job, advance, state)
print(job.comm.rank, state["values"])
