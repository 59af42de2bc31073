"""Runs a set-up until the test releases it, so that a job cannot end before its faults.

A reference run gets the step count in GATE_STEP_COUNT, and uses Veros without the adapter if
PLAIN_VEROS is set.
"""

import hashlib
import os
import sys

import gate
from mpi4py import MPI


def poll_gate(state):
    """End the run by a change of `runlen`, which a rollback must undo."""
    if gate.is_last_step(MPI.COMM_WORLD, int(state.variables.itt) - 1):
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


def write_digests(state, output_directory):
    """Record the final state of this rank, halos and unfinished averages included."""
    lines = [
        f"{owner_name} {name} {hashlib.sha256(array.tobytes()).hexdigest()}\n"
        for owner_name, owner in {"model": state, **state.diagnostics}.items()
        if hasattr(owner, "variables")
        for name, array in owner.variables.items()
    ]
    (output_directory / f"state-{MPI.COMM_WORLD.rank}.txt").write_text("".join(lines))
