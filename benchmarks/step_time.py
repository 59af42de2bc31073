"""The examples' fault-free step time under tideover, over that under mpi4py on MPICH.

    python -m benchmarks.step_time [--repeats 3] [--seconds 1] [WORKLOAD ...]

Both use shared memory inside a node and loopback TCP between nodes, and run alternately. A run's
figures are its median step and its 10th-percentile step, which other load on the machine affects
less. The default workloads take about a minute.
"""

import argparse
import statistics

import numpy as np

from benchmarks.runs import STENCIL, check_digest, run_under_mpiexec, run_under_tideover

SOLVER = "tideover.examples.solver"
WORKLOADS = {
    "stencil": (STENCIL, ["--block-size", 118]),
    "stencil-large": (STENCIL, ["--block-size", 200]),
    "stencil-small": (STENCIL, ["--block-size", 40]),
    "stencil-uneven": (STENCIL, ["--block-size", 80, "--uneven", "--land"]),
    "solver": (SOLVER, ["--block-size", 48]),
    "solver-small": (SOLVER, ["--block-size", 16]),
    "solver-uneven": (SOLVER, ["--block-size", 24, "--uneven"]),
}
NO_CHECKPOINTS = ["--spares", 0, "--checkpoint-interval", "5m", "--store-interval", "1h"]


def compute_low_step_seconds(run):
    return float(np.nanpercentile(np.diff(run.step_end_times), 10))


def format_ratios(ratios):
    return f"{statistics.median(ratios):.3f} ({min(ratios):.3f} to {max(ratios):.3f})"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--ranks-per-node", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=1.0, help="of stepping in each run")
    parser.add_argument(
        "workloads", nargs="*", default=["stencil", "solver"], help=str(list(WORKLOADS))
    )
    options = parser.parse_args()
    layout = (options.nodes, options.ranks_per_node)
    for name in options.workloads:
        module, arguments = WORKLOADS[name]
        arguments = [*arguments, "--output-interval", 0, "--steps"]
        calibration = run_under_mpiexec(*layout, [*arguments, 12], module)
        arguments.append(max(12, round(options.seconds / calibration.step_seconds)))
        ratios, low_ratios, reference_seconds = [], [], []
        for _ in range(options.repeats):
            reference = run_under_mpiexec(*layout, arguments, module)
            run = run_under_tideover(*layout, NO_CHECKPOINTS, arguments, module=module)
            check_digest(run, reference)
            ratios.append(run.step_seconds / reference.step_seconds)
            low_ratios.append(compute_low_step_seconds(run) / compute_low_step_seconds(reference))
            reference_seconds.append(reference.step_seconds)
        print(
            f"{name}: MPICH {1000 * statistics.median(reference_seconds):.2f} ms, ratio "
            f"{format_ratios(ratios)}, of 10th percentiles {format_ratios(low_ratios)}"
        )


if __name__ == "__main__":
    main()
