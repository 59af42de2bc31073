"""Time lost on a reclaim schedule: 1 - (wall time under mpiexec) / (wall time under tideover).

    python -m benchmarks.time_lost [--reclaims 20] [--unwarned 1] [--seed 1] [-- RUN OPTIONS]

The last line is the percentage beyond the wait for capacity.
"""

import argparse
import statistics

from benchmarks.runs import check_digest, run_under_mpiexec, run_under_tideover
from benchmarks.scaled_lab import SECONDS_PER_RECLAIM, ScaledLab

CALIBRATION_STEP_COUNT = 1000


def create_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--ranks-per-node", type=int, default=4)
    parser.add_argument("--time-scale", type=float, default=60.0)
    parser.add_argument("--reclaims", type=int, default=20)
    parser.add_argument("--unwarned", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    return parser


def choose_step_count(lab, reclaim_count):
    """Return the number of steps that fills the trace's duration under mpiexec."""
    run = run_under_mpiexec(
        lab.node_count, lab.ranks_per_node, lab.list_arguments(CALIBRATION_STEP_COUNT)
    )
    return round(reclaim_count * SECONDS_PER_RECLAIM / lab.time_scale / run.step_seconds)


def print_breakdown(run):
    summary = run.summary
    causes = {
        **summary["lost_seconds"],
        "start-up": summary["startup_seconds"],
        "finish": summary["finish_seconds"],
    }
    print("seconds by cause:", ", ".join(f"{name} {value:.2f}" for name, value in causes.items()))
    counts = ("checkpoint", "takeover", "rollback", "relaunch", "skipped_fault")
    print("counts:", ", ".join(f"{name} {summary[f'{name}_count']}" for name in counts))
    for kind in ("takeover", "recovery"):
        if losses := [item["seconds"] for item in summary["interruptions"] if item["kind"] == kind]:
            print(f"per {kind}: median {statistics.median(losses):.3f} s, max {max(losses):.3f} s")
    print(f"node-hours: {summary['node_seconds'] / 3600:.2f}, with 1 spare")


def main():
    parser = create_parser(__doc__)
    parser.add_argument("run_options", nargs="*")
    options = parser.parse_args()
    lab = ScaledLab(options.nodes, options.ranks_per_node, options.time_scale)
    arguments = lab.list_arguments(choose_step_count(lab, options.reclaims))
    trace = lab.create_trace(options.reclaims, options.unwarned, options.seed)
    reference = run_under_mpiexec(lab.node_count, lab.ranks_per_node, arguments)
    run_options = [*lab.list_options(), *options.run_options]
    run = run_under_tideover(lab.node_count, lab.ranks_per_node, run_options, arguments, trace)
    check_digest(run, reference)
    for name, item in (("mpiexec", reference), ("tideover", run)):
        print(
            f"{name}: {item.wall_seconds:.2f} s, {len(item.step_end_times)} steps, "
            f"median step {1000 * item.step_seconds:.3f} ms"
        )
    print_breakdown(run)
    lost_seconds = dict(run.summary["lost_seconds"])
    seconds = run.wall_seconds - lost_seconds.pop("capacity")
    print(f"accounted for by the event log: {100 * sum(lost_seconds.values()) / seconds:.2f}%")
    print(f"time lost: {100 * (1 - reference.wall_seconds / seconds):.2f}%")


if __name__ == "__main__":
    main()
