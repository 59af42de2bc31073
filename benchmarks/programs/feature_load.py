"""A program whose options each load one feature. Rank 0 prints the time of its first new step."""

import argparse
import os
import sys
import time

import numpy as np

import tideover

parser = argparse.ArgumentParser()
for name in ("arrays", "array-bytes", "files", "file-bytes", "append-bytes", "lines"):
    parser.add_argument(f"--{name}", type=int, default=0)
parser.add_argument("--steps", type=int, default=3)
parser.add_argument("--step-seconds", type=float, default=0.0)
options = parser.parse_args()
job = tideover.init()
rank = job.comm.rank
state = {f"a{index}": np.ones(options.array_bytes, np.uint8) for index in range(options.arrays)}
step_times = []


def advance(state, step):
    job.comm.allreduce(step)
    time.sleep(options.step_seconds)
    for array in state.values():
        array[step % len(array)] += 1
    for index in range(options.files if step == 1 else 0):
        path = job.output_directory / f"{rank}-{index}.bin"
        path.write_bytes(np.random.default_rng([rank, index]).bytes(options.file_bytes))
    if options.append_bytes:
        with open(job.output_directory / f"{rank}.log", "ab") as log:
            log.write(np.random.default_rng([rank, step]).bytes(options.append_bytes))
    for index in range(options.lines):
        print(f"rank {rank} step {step} line {index} of a diagnostic table with some columns")
    if str(step) == os.environ.get("FAILING_STEP"):
        sys.exit("the benchmark stops here")
    step_times.append(time.time())


job.run(advance, state, options.steps)
sys.stdout.flush()
job.comm.barrier()
if rank == 0:
    print(f"first_step_time={step_times[1]}")
