"""The template of a small Python model, for tests that need only a few lines of their own."""

from textwrap import dedent, indent

STEP_COUNT = 200
UNBOUNDED_STEP_COUNT = 10**7
PROGRAM_TEMPLATE = """\
import os, sys, time
import gate
import numpy as np
import tideover
from mpi4py import MPI

job = tideover.init()
comm, output_directory = MPI.COMM_WORLD, job.output_directory
state = dict(u=np.full(4, 1.0 + comm.rank))
{setup}

def advance(state, step):
    time.sleep(float(sys.argv[1]))
    state["u"] += comm.allreduce(step % 7)
{step}

job.run(advance, state, step_count={step_count})
np.save(output_directory / f"final_{{comm.rank}}.npy", state["u"])
{end}
"""
# Step code that keeps the job from finishing until the release, while it still takes checkpoints.
WAIT_FOR_GATE = """
for _ in range(20 * (step >= 30)):
    if gate.is_released():
        break
    time.sleep(0.05)
"""


def format_program(setup="", step="", end="", step_count=STEP_COUNT, is_held=False):
    """Return PROGRAM_TEMPLATE with code for set-up, each step and the end.

    With `is_held`, the last step waits for the release, and all others keep their duration.
    """
    hold = f"\nif step == {step_count - 1}: gate.pass_gate(comm)" * is_held
    step = indent(dedent(step) + hold, "    ")
    return PROGRAM_TEMPLATE.format(
        setup=dedent(setup), step=step, end=dedent(end), step_count=step_count
    )
