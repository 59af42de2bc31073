"""A program with uneven state, messages, appended and periodic output files and printed lines.

Steps sleep until the release, so a job outlasts its faults on a machine of any speed.
Sleeping has no effect on the results.
"""

import argparse
import hashlib
import time

import gate
import numpy as np

import tideover

WINDOW_LENGTH = 64
MULTIPLIER = np.uint64(6364136223846793005)

parser = argparse.ArgumentParser()
parser.add_argument("--steps", type=int, required=True, help="0 to run until the release")
parser.add_argument("--state-bytes", type=int, required=True, help="of each ordinary rank")
parser.add_argument("--large-rank-factor", type=int, default=3, help="for the state of rank 1")
parser.add_argument("--output-interval", type=int, default=10, help="in steps")
parser.add_argument("--all-to-all-interval", type=int, default=0, help="in steps; 0 for never")
parser.add_argument("--field-increment", type=int, default=0, help="changes every page each step")
parser.add_argument("--step-seconds", type=float, default=0.05)
parser.add_argument("--slow-steps", type=int, default=0, help="these last steps sleep for 1 s")
arguments = parser.parse_args()

job = tideover.init()
comm = job.comm
rank, size = comm.rank, comm.size
seed = comm.scatter([index * index + 7 for index in range(size)] if rank == 0 else None)
generator = np.random.default_rng(seed)
length = arguments.state_bytes // 8 * (arguments.large_rank_factor if rank == 1 else 1)
state = {
    "field": generator.integers(0, 1 << 63, length, dtype=np.uint64),
    "generator": generator,
    "average": 0.0,
}


def advance(state, step):
    start = state["generator"].integers(length - WINDOW_LENGTH)
    window = state["field"][start : start + WINDOW_LENGTH]
    halo = np.empty_like(window)
    comm.Sendrecv(window, (rank + 1) % size, recvbuf=halo, source=(rank - 1) % size)
    window[:] = window * MULTIPLIER + halo
    if arguments.field_increment:
        state["field"] += np.uint64(arguments.field_increment)
    if arguments.all_to_all_interval and step % arguments.all_to_all_interval == 1:
        received = np.empty(size, np.uint64)
        comm.Alltoall(np.resize(window, size), received)
        window += received.sum()
    total = comm.allreduce(float(window[0]) + state["average"])
    state["average"] += (total / size - state["average"]) / (step + 2)
    if step % arguments.output_interval == 0:
        print(f"rank {rank} step {step} average {state['average'].hex()}")
        with (job.output_directory / f"series-{rank}.txt").open("a") as series:
            series.write(f"{step} {total.hex()}\n")
    if step % (20 * arguments.output_interval) == 0:
        np.save(job.output_directory / f"window-{step}-{rank}.npy", window)
    if not gate.is_released():
        is_slow = arguments.steps and step >= arguments.steps - arguments.slow_steps
        time.sleep(1.0 if is_slow else arguments.step_seconds)


if arguments.steps:
    job.run(advance, state, step_count=arguments.steps)
else:
    gate.run_until_gate(job, advance, state)
digests = comm.gather(hashlib.sha256(state["field"]).hexdigest() + state["average"].hex())
if rank == 0:
    result = hashlib.sha256("".join(digests).encode()).hexdigest()
    (job.output_directory / "result.txt").write_text(result)
    print(f"result {result}")
