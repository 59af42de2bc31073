"""Runs the program of a sandbox with one fault, and compares its output with mpiexec's."""

import signal

import numpy as np
import xarray

from tests.sandbox.harness import require_precondition, send_signal

SLOW_STEP = 80
# Set-up code. `delay_rank_one` makes rank 0 wait for a message in SLOW_STEP.
DELAY_SETUP = f"""
def delay_rank_one(step):
    if comm.rank == 1 and step == {SLOW_STEP}:
        time.sleep(100 * float(sys.argv[1]))
"""


def assert_survives_reclaim(sandbox, *options, error_pattern=None, step=70):
    expected = sandbox.run_reference()
    launcher = sandbox.run_with_reclaim(*options, step=step)
    if error_pattern is None:
        sandbox.assert_output(launcher, expected)
    else:
        sandbox.assert_output_or_error(launcher, expected, f"failed: .*({error_pattern})")


def assert_finishes_without_faults(sandbox):
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.start_launcher(), expected)


def assert_survives_node_loss(sandbox, step=SLOW_STEP):
    """Kill the node of rank 1 at `step`. The newest checkpoint is from the first steps."""
    expected = sandbox.run_reference()
    launcher = sandbox.start_launcher("--checkpoint-interval", "1m")
    if status := sandbox.wait_for_step(step):
        require_precondition(status["step"] == step, f"the loss occurs in step {step}")
        node = next(node for node in status["nodes"] if 1 in node["ranks"])
        send_signal(sandbox.list_node_processes(node), signal.SIGKILL)
    if launcher.wait_for_exit() == 0:
        sandbox.require_interruption()
    sandbox.assert_output(launcher, expected)


def create_forcing_dataset():
    """Return 12 records of `sst` with a coordinate `lat` that is not an index."""
    sst = (("time", "x"), 280.0 + np.arange(48.0).reshape(12, 4))
    return xarray.Dataset({"sst": sst}, coords={"lat": ("x", np.linspace(-60.0, 60.0, 4))})
