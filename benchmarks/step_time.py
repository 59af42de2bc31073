"""The mean fault-free step time under tideover, over that under mpi4py on MPICH.

    python -m benchmarks.step_time [--nodes 2] [--ranks-per-node 4] [--control] [WORKLOAD ...]

Both use shared memory inside a node and loopback TCP between nodes, with a rank on every core.
`benchmarks.turns` describes the method.
"""

import argparse

from benchmarks import turns

STENCIL = "tideover.examples.stencil"
SOLVER = "tideover.examples.solver"
NO_OUTPUT = ("--output-interval", 0)
WORKLOADS = {
    "stencil": (STENCIL, *NO_OUTPUT, "--block-size", 118),
    "stencil-large": (STENCIL, *NO_OUTPUT, "--block-size", 470),  # The lab's 850 MB per rank.
    "stencil-small": (STENCIL, *NO_OUTPUT, "--block-size", 40),
    "stencil-uneven": (STENCIL, *NO_OUTPUT, "--block-size", 80, "--uneven", "--land"),
    "solver": (SOLVER, *NO_OUTPUT, "--block-size", 48),
    "solver-small": (SOLVER, *NO_OUTPUT, "--block-size", 16),
    "solver-uneven": (SOLVER, *NO_OUTPUT, "--block-size", 24, "--uneven"),
    **{name: ("other_styles", name) for name in ("particles", "spectral", "pickled")},
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    turns.add_options(parser)
    parser.add_argument(
        "workloads", nargs="*", default=["stencil", "solver"], help=", ".join(WORKLOADS)
    )
    options = parser.parse_args()
    for name in options.workloads:
        with turns.start_jobs(options, "steps_in_turns.py", WORKLOADS[name]) as jobs:
            turns.measure_workload(jobs, name, options)


if __name__ == "__main__":
    main()
