"""The stencil, which also records the end of each repeated step in `$STEP_TIMES_DIRECTORY`."""

import os
import time
from pathlib import Path

import numpy as np

import tideover
from tideover.examples import stencil

job = tideover.init()
run_steps, end_times = job.run, []


def run_timed_steps(advance, state, **options):
    def advance_and_record(state, step):
        advance(state, step)
        end_times.append(time.time())

    run_steps(advance_and_record, state, **options)


job.run = run_timed_steps
stencil.main()
np.save(Path(os.environ["STEP_TIMES_DIRECTORY"], f"{job.comm.rank}.npy"), end_times)
