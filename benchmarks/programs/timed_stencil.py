"""The stencil, with the end of every step, repeated ones too, in `$STEP_TIMES_DIRECTORY`."""

import ctypes
import mmap
import os
import time

import tideover
from tideover.examples import stencil

MAX_STEP_COUNT = 1 << 20

job = tideover.init()
run_steps = job.run


def run_timed_steps(advance, state, **options):
    # A mapping survives a kill, and needs no write call, which would prevent a live takeover.
    with open(f"{os.environ['STEP_TIMES_DIRECTORY']}/{os.getpid()}", "x+b") as file:
        file.truncate(8 * MAX_STEP_COUNT)
        # No checkpoint holds a ctypes array. Its first item counts the others.
        end_times = (ctypes.c_double * MAX_STEP_COUNT).from_buffer(mmap.mmap(file.fileno(), 0))

    def advance_and_record(state, step):
        advance(state, step)
        end_times[0] += 1
        end_times[int(end_times[0])] = time.time()

    run_steps(advance_and_record, state, **options)


job.run = run_timed_steps
stencil.main()
