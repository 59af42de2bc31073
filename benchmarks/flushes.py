"""The duration of each flush of a running job, the time that the steps lose, and the job's end.

    python -m benchmarks.flushes [--nodes 2] [--ranks-per-node 2] [--changed-share 0.5]

Every core has a rank, each checkpoint is flushed at once, and the store is a temporary directory.
The run's digest is compared with that under `mpiexec`.
"""

import argparse
import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.runs import check_digest, compute_block_size, run_under_mpiexec, run_under_tideover
from tideover.protocol import history
from tideover.support.units import parse_size

QUIET_SECONDS = 1.5


def print_flushes(run):
    """The steps just after a flush give the duration of an undisturbed one."""
    times_by_id = defaultdict(list)
    for entry in run.select(history.UploadStarted | history.BundleStored):
        times_by_id[entry.checkpoint_id].append(entry.time)
    ends, durations = run.step_end_times[1:], np.diff(run.step_end_times)
    for number, times in enumerate(times_by_id.values(), 1):
        start_time, end_time = min(times), max(times)
        if not ends[0] < start_time < end_time < ends[-1] - QUIET_SECONDS:
            continue
        inside = durations[(ends > start_time) & (ends - durations < end_time)]
        quiet = durations[(ends - durations > end_time) & (ends < end_time + QUIET_SECONDS)]
        lost_seconds = np.sum(inside - np.median(quiet))
        print(f"flush {number}: {end_time - start_time:.2f} s, steps lose {lost_seconds:.2f} s")
    print(f"step {1000 * run.step_seconds:.0f} ms, end of the job {run.finish_seconds:.2f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--ranks-per-node", type=int, default=2)
    parser.add_argument("--piece-size", type=parse_size, default="128MiB")
    parser.add_argument("--changed-share", default="0.5")
    parser.add_argument("--large-factor", type=int, default=2, help="of every eighth rank")
    parser.add_argument("--interval", type=float, default=6.0, help="seconds between checkpoints")
    parser.add_argument("--steps", type=int, default=1000)
    options = parser.parse_args()
    layout = (options.nodes, options.ranks_per_node)
    arguments = ["--block-size", compute_block_size(options.piece_size), "--steps", options.steps]
    arguments += ["--changed-share", options.changed_share, "--large-factor", options.large_factor]
    intervals = ["--checkpoint-interval", f"{options.interval}s", "--store-interval", "1ms"]
    with tempfile.TemporaryDirectory() as directory:
        run_options = ["--spares", 0, *intervals]
        run = run_under_tideover(*layout, run_options, arguments, directory=Path(directory))
    check_digest(run, run_under_mpiexec(*layout, arguments))
    print_flushes(run)


if __name__ == "__main__":
    main()
