"""Veros's fault-free step time under tideover, over that under mpi4py on MPICH.

    python -m benchmarks.veros_step_time [--refinement 4] [--diskless] [-- OPTIONS OF tideover run]

The ACC set-up runs alternately under both, with shared memory inside a node and loopback TCP
between nodes. tideover has its default options, so the mean step includes checkpoints and the
rehearsal. PyPI's h5py has no parallel HDF5, so the MPICH runs write files through the adapter too.
With --diskless no run writes files, and the MPICH runs use Veros alone.
"""

import argparse
import os
import statistics
from pathlib import Path

from benchmarks.runs import run_under_mpiexec, run_under_tideover
from benchmarks.step_time import format_ratios

PROGRAM = "benchmarks.programs.timed_veros"


def compute_mean_step_seconds(run):
    return run.stepping_seconds / (len(run.step_end_times) - 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--ranks-per-node", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--refinement", type=int, default=1, help="1 is 30 x 42 x 15 cells")
    parser.add_argument("--diskless", action="store_true")
    parser.add_argument("run_options", nargs="*")
    options = parser.parse_args()
    os.environ["PYTHONPATH"] = str(Path(__file__).parents[1])
    layout = (options.nodes, options.ranks_per_node)
    arguments = ["--steps", options.steps, "--refinement", options.refinement]
    arguments += ["--num-proc", options.ranks_per_node, options.nodes]
    arguments += ["--diskless"] * options.diskless
    mean_ratios, median_ratios, reference_seconds, is_identical = [], [], [], True
    for _ in range(options.repeats):
        reference = run_under_mpiexec(*layout, arguments + ["--plain"] * options.diskless, PROGRAM)
        run = run_under_tideover(*layout, options.run_options, arguments, module=PROGRAM)
        is_identical &= run.digest == reference.digest
        reference_seconds.append(compute_mean_step_seconds(reference))
        mean_ratios.append(compute_mean_step_seconds(run) / reference_seconds[-1])
        median_ratios.append(run.step_seconds / reference.step_seconds)
    print(
        f"{options.nodes} x {options.ranks_per_node} ranks, refinement {options.refinement}: "
        f"MPICH {1000 * statistics.median(reference_seconds):.1f} ms, ratio of means "
        f"{format_ratios(mean_ratios)}, of medians {format_ratios(median_ratios)}; "
        f"temperatures {'identical' if is_identical else 'differ'}"
    )


if __name__ == "__main__":
    main()
