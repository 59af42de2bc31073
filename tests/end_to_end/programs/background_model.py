"""Writes its files from a thread pool, and puts an array from set-up into the state in step 3.

With the argument `communicator`, step 3 also assigns a communicator outside the state.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from gate import run_until_gate

import tideover

job = tideover.init()
executor = ThreadPoolExecutor(1)
total = np.zeros(2)
rows = None


def save_after_delay(step, values):
    time.sleep(0.015)
    np.save(job.output_directory / f"total_{step}_{job.comm.rank}.npy", values)


def advance(state, step):
    global rows
    if step == 3:
        state["total"] = total
        if "communicator" in sys.argv:
            rows = job.comm.Split()
    if step >= 3:
        total[:] += step
    executor.submit(save_after_delay, step, total.copy())


run_until_gate(job, advance, {})
executor.shutdown()
