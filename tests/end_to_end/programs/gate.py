"""Runs steps slowly until the file `gate` appears, so that a job cannot end before its faults.

The step count is then known only afterwards: rank 0 writes it to `step_count`. A reference run
gets it in GATE_STEP_COUNT. Each rank appends its pid and every step that it starts to a trace.
Set-up does not end while the file `block-setup` exists.
"""

import os
import time
from pathlib import Path

IDLE_SECONDS = 0.02


def run_until_gate(job, advance, state):
    comm = job.comm
    step_count = int(os.environ.get("GATE_STEP_COUNT", "0"))

    def advance_and_poll(state, step):
        if step_count:
            is_last = step + 1 == step_count
        else:
            with open(f"trace-{comm.rank}", "a") as trace:
                print(os.getpid(), step, file=trace)
            time.sleep(IDLE_SECONDS)
            is_open = os.path.exists("gate") or os.path.exists(f"gate-{step + 1}")
            is_last = comm.bcast(step > 0 and is_open)
        advance(state, step)
        state["step_count"] = step + 1 if is_last else None

    while os.path.exists("block-setup"):
        time.sleep(IDLE_SECONDS)
    state["step_count"] = None
    type(job).run(job, advance_and_poll, state, until=lambda state: state["step_count"])
    if comm.rank == 0:
        Path("step_count").write_text(str(state["step_count"]))
