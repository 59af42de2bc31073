"""Time lost on a reclaim schedule: 1 - (wall time under mpiexec) / (wall time under tideover).

    python -m benchmarks.time_lost [--seeds 1 2 3] [-- RUN OPTIONS]

Paired wall times vary by more than the loss, so the loss is also accounted for from the steps'
timestamps. That figure excludes communication, which is reported separately, and both exclude the
wait for capacity. A rollback to before the first step counts as start-up.
"""

import argparse
import dataclasses
import json
import os
import statistics
from pathlib import Path

import numpy as np

from benchmarks.accounting import compute_account
from benchmarks.runs import check_digest, run_under_mpiexec, run_under_tideover
from benchmarks.scaled_lab import NODE_TRANSFER_SECONDS, SECONDS_PER_RECLAIM, ScaledLab
from tideover.support.units import parse_size

CALIBRATION_STEP_COUNT = 1000
BATCH_COUNT = 10
COUNT_NAMES = ("checkpoint", "takeover", "rollback", "injected_fault", "skipped_fault")


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--nodes", type=int, default=4)
    add("--ranks-per-node", type=int, default=4)
    add("--time-scale", type=float, default=60.0)
    add("--reclaims", type=int, default=20)
    add("--unwarned", type=int, default=1)
    add("--seeds", "--seed", type=int, nargs="+", default=[1])
    add("--step-count", type=int, help="default: the trace's duration under mpiexec")
    add("--json", type=Path, metavar="FILE", help="rewritten with all results after each run")
    add("--piece-size", type=parse_size, help="for functional runs; default: 833 MB / time scale")
    add("--step-seconds", type=float, default=0.0, help="for functional runs: sleep in each step")
    add("run_options", nargs="*")
    return parser.parse_args()


def compute_relative_spread(durations):
    """Return the standard deviation of the means of consecutive batches, over the mean."""
    batches = np.array_split(durations, min(BATCH_COUNT, len(durations)))
    return float(np.std([batch.mean() for batch in batches]) / durations.mean())


def create_result(lab, run, reference):
    """Return a run's figures. Percentages are of its wall time without the wait for capacity."""
    account = compute_account(run, settle_seconds=2 * NODE_TRANSFER_SECONDS / lab.time_scale)
    causes = account.sum_by_cause()
    causes["start_up"] += run.start_up_seconds - reference.start_up_seconds
    causes["finish"] += run.finish_seconds - reference.finish_seconds
    capacity_seconds = causes.pop("capacity")
    seconds = run.wall_seconds - capacity_seconds
    quiet, unprotected = account.quiet_durations, np.diff(reference.step_end_times)
    quiet_seconds = run.stepping_seconds - sum(account.sum_by_cause().values())
    quiet_percent = 100 * quiet_seconds / seconds
    spread = np.hypot(compute_relative_spread(quiet), compute_relative_spread(unprotected))
    return {
        "digest": run.digest,
        "wall_seconds": run.wall_seconds,
        "reference_wall_seconds": reference.wall_seconds,
        "quiet_step_seconds": quiet.mean(),
        "quiet_step_share": len(quiet) / len(run.step_end_times),
        "reference_step_seconds": unprotected.mean(),
        "capacity_seconds": capacity_seconds,
        "seconds_by_cause": causes,
        "percent_by_cause": {cause: 100 * value / seconds for cause, value in causes.items()},
        "accounted_percent": 100 * sum(causes.values()) / seconds,
        "communication_percent": quiet_percent * (1 - unprotected.mean() / quiet.mean()),
        "communication_noise_percent": quiet_percent * spread,
        "paired_percent": 100 * (1 - reference.wall_seconds / seconds),
        "event_log_percent": 100
        * (sum(run.summary["lost_seconds"].values()) - run.summary["lost_seconds"]["capacity"])
        / seconds,
        "seconds_per_fault": account.list_seconds_per_fault(),
        "windows": [
            {
                "kind": loss.window.kind,
                "start_seconds": loss.window.start_time - run.start_time,
                "fault_kinds": loss.window.fault_kinds,
                "seconds_by_cause": loss.seconds_by_cause,
            }
            for loss in account.losses
        ],
        "counts": {name: run.summary[f"{name}_count"] for name in COUNT_NAMES},
        "node_hours": run.summary["node_seconds"] / 3600,
        "load_average": os.getloadavg()[1],
    }


def format_items(items, number_format):
    return ", ".join(f"{name} {value:{number_format}}" for name, value in items.items())


def print_seconds_per_fault(results):
    for kind in ("warned", "sudden", "burst"):
        if losses := [item for result in results for item in result["seconds_per_fault"][kind]]:
            median, count = statistics.median(losses), len(losses)
            print(f"  per {kind} loss ({count}): median {median:.3f} s, max {max(losses):.3f} s")


def print_result(result):
    print(
        "seed {seed}: {wall_seconds:.2f} s, mpiexec {reference_wall_seconds:.2f} s, "
        "{step_count} steps, digest correct, "
        "{node_hours:.2f} node-hours, {capacity_seconds:.2f} s without capacity".format(**result)
    )
    print("  seconds by cause:", format_items(result["seconds_by_cause"], ".2f"))
    print("  counts:", format_items(result["counts"], "d"))
    print_seconds_per_fault([result])
    print(
        f"  quiet step {1000 * result['quiet_step_seconds']:.3f} ms "
        f"({result['quiet_step_share']:.0%} of the steps), "
        f"mpiexec {1000 * result['reference_step_seconds']:.3f} ms"
    )
    print(
        "  accounted {accounted_percent:.2f}% (event log alone {event_log_percent:.2f}%), "
        "communication {communication_percent:.2f}% +- {communication_noise_percent:.2f}, "
        "paired wall times {paired_percent:.2f}%".format(**result),
        flush=True,
    )


def print_summary(results):
    print_seconds_per_fault(results)
    for name in ("accounted", "communication", "paired"):
        values = [result[f"{name}_percent"] for result in results]
        print(
            f"{name}: mean {statistics.mean(values):.2f}%, {min(values):.2f} to {max(values):.2f}"
        )


def main():
    options = parse_options()
    layout = (options.nodes, options.ranks_per_node)
    lab = ScaledLab(*layout, options.time_scale, options.piece_size, options.step_seconds)
    if not (step_count := options.step_count):
        calibration = run_under_mpiexec(*layout, lab.list_arguments(CALIBRATION_STEP_COUNT))
        seconds = options.reclaims * SECONDS_PER_RECLAIM / lab.time_scale
        step_count = round(seconds / calibration.step_seconds)
    arguments, results = lab.list_arguments(step_count), []
    for seed in options.seeds:
        trace = lab.create_trace(options.reclaims, options.unwarned, seed)
        reference = run_under_mpiexec(*layout, arguments)
        run_options = [*lab.list_options(), *options.run_options]
        run = run_under_tideover(*layout, run_options, arguments, trace)
        check_digest(run, reference)
        description = {"seed": seed, "step_count": step_count, "lab": dataclasses.asdict(lab)}
        results.append(description | create_result(lab, run, reference))
        print_result(results[-1])
        if options.json:
            options.json.write_text(json.dumps(results, indent=1) + "\n")
    print_summary(results)


if __name__ == "__main__":
    main()
