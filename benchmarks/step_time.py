"""The examples' fault-free step time under tideover, over that under mpi4py on MPICH.

    python -m benchmarks.step_time [--repeats 5] [--seconds 2] [WORKLOAD ...]

Both use shared memory inside a node and loopback TCP between nodes, and run alternately. A run's
figure is its median step.
"""

import argparse
import statistics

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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--ranks-per-node", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=2.0, help="of stepping in each run")
    parser.add_argument("workloads", nargs="*", default=list(WORKLOADS))
    options = parser.parse_args()
    layout = (options.nodes, options.ranks_per_node)
    for name in options.workloads:
        module, arguments = WORKLOADS[name]
        arguments = [*arguments, "--output-interval", 0, "--steps"]
        calibration = run_under_mpiexec(*layout, [*arguments, 12], module)
        arguments.append(max(12, round(options.seconds / calibration.step_seconds)))
        ratios, reference_seconds = [], []
        for _ in range(options.repeats):
            reference = run_under_mpiexec(*layout, arguments, module)
            run = run_under_tideover(*layout, NO_CHECKPOINTS, arguments, module=module)
            check_digest(run, reference)
            ratios.append(run.step_seconds / reference.step_seconds)
            reference_seconds.append(reference.step_seconds)
        print(
            f"{name}: MPICH {1000 * statistics.median(reference_seconds):.2f} ms, ratio "
            f"{statistics.median(ratios):.3f} ({min(ratios):.3f} to {max(ratios):.3f})"
        )


if __name__ == "__main__":
    main()
