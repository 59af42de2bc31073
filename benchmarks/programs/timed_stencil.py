"""The stencil, with the end of every step, repeated ones too, in `$STEP_TIMES_DIRECTORY`."""

import mmap
import os
import time

import numpy as np

import tideover
from tideover.examples import stencil

MAX_STEP_COUNT = 1 << 20

job = tideover.init()
run_steps = job.run


def run_timed_steps(advance, state, **options):
    # A mapping survives a kill, and needs no write call, which would prevent a live takeover.
    with open(f"{os.environ['STEP_TIMES_DIRECTORY']}/{os.getpid()}", "x+b") as file:
        file.truncate(8 * MAX_STEP_COUNT)
        end_times = np.frombuffer(mmap.mmap(file.fileno(), 0))
    indices = iter(range(MAX_STEP_COUNT))

    def advance_and_record(state, step):
        advance(state, step)
        end_times[next(indices)] = time.time()

    run_steps(advance_and_record, state, **options)


job.run = run_timed_steps
stencil.main()
