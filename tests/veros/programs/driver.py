"""Runs a set-up until the file `gate` appears, so that a job cannot end before its faults.

Rank 0 then writes the step count to `step_count`. A reference run gets it in GATE_STEP_COUNT, and
uses Veros without the adapter if PLAIN_VEROS is set.
"""

import hashlib
import os
import sys
import time
from pathlib import Path

from mpi4py import MPI

IDLE_SECONDS = 0.3
STEP_COUNT = int(os.environ.get("GATE_STEP_COUNT", "0"))


def poll_gate(state):
    """End the run by a change of `runlen`, which a rollback must undo."""
    step_count = int(state.variables.itt)
    if STEP_COUNT:
        is_last = step_count == STEP_COUNT
    else:
        time.sleep(IDLE_SECONDS)
        is_open = os.path.exists("gate") or os.path.exists(f"gate-{step_count}")
        is_last = MPI.COMM_WORLD.bcast(step_count > 1 and is_open)
    if is_last:
        with state.settings.unlock():
            state.settings.runlen = 0


def run_until_gate(setup):
    if "PLAIN_VEROS" in os.environ:
        setup.setup()
        setup.run()
    else:
        import tideover.veros

        tideover.veros.run_setup(setup)
        write_digests(setup.state, tideover.init().output_directory)
    assert "veros.tools.assets" not in sys.modules, "Veros's downloader was imported"
    if MPI.COMM_WORLD.rank == 0:
        Path("step_count").write_text(str(setup.state.variables.itt))


def write_digests(state, output_directory):
    """Record the final state of this rank, halos and unfinished averages included."""
    lines = [
        f"{owner_name} {name} {hashlib.sha256(array.tobytes()).hexdigest()}\n"
        for owner_name, owner in {"model": state, **state.diagnostics}.items()
        if hasattr(owner, "variables")
        for name, array in owner.variables.items()
    ]
    (output_directory / f"state-{MPI.COMM_WORLD.rank}.txt").write_text("".join(lines))
