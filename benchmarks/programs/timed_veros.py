"""Veros's ACC set-up, with the `--timing-file` and the digest that `benchmarks.runs` reads."""

import argparse
import hashlib
import json
import time
from pathlib import Path

from mpi4py import MPI
from veros import runtime_settings

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, required=True)
parser.add_argument("--refinement", type=int, default=1, help="of the horizontal grid")
parser.add_argument("--num-proc", type=int, nargs=2, required=True)
parser.add_argument("--diskless", action="store_true")
parser.add_argument("--plain", action="store_true", help="use Veros's run(), not the adapter")
parser.add_argument("--turn-file", type=Path, help="holds the --turn-index of the job that may run")
parser.add_argument("--turn-index", type=int, choices=[0, 1])
parser.add_argument("--turn-steps", type=int)
parser.add_argument("--timing-file", type=Path, required=True)
options = parser.parse_args()
runtime_settings.update(
    num_proc=options.num_proc, diskless_mode=options.diskless, loglevel="warning"
)

# Importing a set-up locks the runtime settings.
from veros import veros_routine  # noqa: E402
from veros.setups.acc import ACCSetup  # noqa: E402

from tideover.veros import run_setup  # noqa: E402

comm = MPI.COMM_WORLD
step_end_times = []  # On a clock that stands still during the other job's turns.
waited_seconds = 0.0


def end_turn(step_count):
    """Sleep during the other job's turn. Step 1 ends the set-up, which both jobs run at once."""
    global waited_seconds
    comm.Barrier()
    start_time = time.time()
    if comm.rank == 0 and (step_count > 1 or options.turn_index == 1):
        options.turn_file.write_text(str(1 - options.turn_index))
    comm.Barrier()
    while step_count < options.steps and options.turn_file.read_text() != str(options.turn_index):
        time.sleep(0.01)
    comm.Barrier()
    waited_seconds += time.time() - start_time


class TimedSetup(ACCSetup):
    tideover_constants = ("step_end_times", "waited_seconds")

    @veros_routine
    def set_parameter(self, state):
        super().set_parameter(state)
        settings = state.settings
        settings.nx *= options.refinement
        settings.ny *= options.refinement
        settings.dt_mom /= options.refinement
        settings.dt_tracer /= options.refinement
        settings.A_h /= options.refinement**3
        settings.runlen = options.steps * settings.dt_tracer

    @veros_routine
    def set_grid(self, state):
        super().set_grid(state)
        state.variables.dxt = state.variables.dxt / options.refinement
        state.variables.dyt = state.variables.dyt / options.refinement

    @veros_routine
    def after_timestep(self, state):
        step_count = int(state.variables.itt)
        if options.turn_file and (
            (step_count - 1) % options.turn_steps == 0 or step_count == options.steps
        ):
            end_turn(step_count)
        step_end_times.append(time.time() - waited_seconds)


setup = TimedSetup()
if options.plain:
    setup.setup()
    setup.run()
else:
    run_setup(setup)
variables = setup.state.variables
digests = comm.gather(hashlib.sha256(variables.temp.tobytes()).digest())
if digests:
    options.timing_file.write_text(json.dumps({"step_end_times": step_end_times}))
    print(hashlib.sha256(b"".join(digests)).hexdigest())
