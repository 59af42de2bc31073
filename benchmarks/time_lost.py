"""Time lost on a reclaim schedule: 1 - (wall time under mpiexec) / (wall time under tideover).

    python -m benchmarks.time_lost [--design default C] [--seeds 1 2 3] [-- RUN OPTIONS]

Paired wall times vary by more than the loss, so the loss is also accounted for from the steps'
timestamps. That figure excludes communication, which is reported separately, and both exclude the
wait for capacity. The last line is the mean for the last design: from paired wall times, or the
accounted one with --no-paired-run.
"""

import argparse
import dataclasses
import itertools
import json
import os
import statistics
import time
from collections import Counter
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.accounting import compute_account
from benchmarks.designs import DESIGNS, create_design_environment, list_design_options
from benchmarks.runs import Run, run_under_mpiexec, run_under_tideover
from benchmarks.scaled_lab import NODE_TRANSFER_SECONDS, SECONDS_PER_RECLAIM, ScaledLab
from tideover.protocol import history
from tideover.support.units import parse_size

CALIBRATION_STEP_COUNT = 1000
TIMED_STENCIL = "benchmarks.timed_stencil"
BATCH_COUNT = 10
COUNT_NAMES = ("checkpoint", "takeover", "rollback", "relaunch", "injected_fault", "skipped_fault")


@dataclasses.dataclass
class TimedRun:
    """A run, and the Unix time at which its command started."""

    run: Run
    start_time: float

    @property
    def start_up_seconds(self):
        return self.run.step_end_times[0] - self.start_time

    @property
    def finish_seconds(self):
        return self.start_time + self.run.wall_seconds - self.run.step_end_times[-1]


def create_parser(description):
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--nodes", type=int, default=4)
    add("--ranks-per-node", type=int, default=4)
    add("--time-scale", type=float, default=60.0)
    add("--reclaims", type=int, default=20)
    add("--unwarned", type=int, default=1)
    add("--seeds", "--seed", type=int, nargs="+", default=[1])
    add("--design", choices=DESIGNS, nargs="+", action="extend", help="run alternately")
    add("--repeats", type=int, default=1, help="runs of each design per seed")
    add("--trace-periods", type=int, default=1, help="repeat the trace, for slow designs")
    add("--step-count", type=int, help="default: the trace's duration under mpiexec")
    add("--no-paired-run", action="store_true", help="run mpiexec in full only for the digest")
    add("--digests", type=Path, metavar="FILE", help="a cache of uninterrupted runs' digests")
    add("--json", type=Path, metavar="FILE", help="rewritten with all results after each run")
    add("--piece-size", type=parse_size, help="for functional runs; default: 833 MB / time scale")
    add("--step-seconds", type=float, default=0.0, help="for functional runs: sleep in each step")
    add("run_options", nargs="*")
    return parser


def run_reference(lab, step_count):
    """Run the stencil under mpiexec."""
    with mock.patch.dict(os.environ, create_design_environment("default")):
        start_time, arguments = time.time(), lab.list_arguments(step_count)
        run = run_under_mpiexec(lab.node_count, lab.ranks_per_node, arguments, TIMED_STENCIL)
    return TimedRun(run, start_time)


def run_design(lab, design, step_count, trace, run_options=()):
    """Run the stencil under one of `DESIGNS`."""
    options = [*lab.list_options(), *list_design_options(design), *run_options]
    with mock.patch.dict(os.environ, create_design_environment(design)):
        start_time, arguments = time.time(), lab.list_arguments(step_count)
        run = run_under_tideover(
            lab.node_count, lab.ranks_per_node, options, arguments, trace, TIMED_STENCIL
        )
    return TimedRun(run, start_time)


def choose_step_count(lab, reclaim_count):
    """Return the number of steps that fills the trace's duration under mpiexec."""
    step_seconds = run_reference(lab, CALIBRATION_STEP_COUNT).run.step_seconds
    return round(reclaim_count * SECONDS_PER_RECLAIM / lab.time_scale / step_seconds)


def get_expected_digest(lab, step_count, cache_path):
    """Return the digest of an uninterrupted run under mpiexec, from the cache if it is there."""
    key = f"{lab.node_count * lab.ranks_per_node} ranks, block {lab.block_size}, {step_count} steps"
    digests = json.loads(cache_path.read_text()) if cache_path and cache_path.exists() else {}
    if key not in digests:
        digests[key] = run_reference(lab, step_count).run.digest
        if cache_path:
            cache_path.write_text(json.dumps(digests, indent=1) + "\n")
    return digests[key]


def compute_relative_spread(durations):
    """Return the standard deviation of the means of consecutive batches, over the mean."""
    batches = np.array_split(durations, min(BATCH_COUNT, len(durations)))
    return float(np.std([batch.mean() for batch in batches]) / durations.mean())


def create_result(lab, timed, reference):
    """Return a run's figures. Percentages are of its wall time without the wait for capacity."""
    run = timed.run
    account = compute_account(run, settle_seconds=2 * NODE_TRANSFER_SECONDS / lab.time_scale)
    causes = account.sum_by_cause()
    causes["start_up"] += timed.start_up_seconds - reference.start_up_seconds
    causes["finish"] += timed.finish_seconds - reference.finish_seconds
    capacity_seconds = causes.pop("capacity")
    seconds = run.wall_seconds - capacity_seconds
    quiet, unprotected = account.quiet_durations, np.diff(reference.run.step_end_times)
    quiet_seconds = run.stepping_seconds - sum(account.sum_by_cause().values())
    quiet_percent = 100 * quiet_seconds / seconds
    spread = np.hypot(compute_relative_spread(quiet), compute_relative_spread(unprotected))
    is_paired = len(reference.run.step_end_times) == len(run.step_end_times)
    return {
        "digest": run.digest,
        "wall_seconds": run.wall_seconds,
        "reference_wall_seconds": reference.run.wall_seconds if is_paired else None,
        "quiet_step_seconds": quiet.mean(),
        "quiet_step_share": len(quiet) / len(run.step_end_times),
        "reference_step_seconds": unprotected.mean(),
        "capacity_seconds": capacity_seconds,
        "seconds_by_cause": causes,
        "percent_by_cause": {cause: 100 * value / seconds for cause, value in causes.items()},
        "accounted_percent": 100 * sum(causes.values()) / seconds,
        "communication_percent": quiet_percent * (1 - unprotected.mean() / quiet.mean()),
        "communication_noise_percent": quiet_percent * spread,
        "paired_percent": 100 * (1 - reference.run.wall_seconds / seconds) if is_paired else None,
        "event_log_percent": 100
        * (sum(run.summary["lost_seconds"].values()) - run.summary["lost_seconds"]["capacity"])
        / seconds,
        "seconds_per_fault": account.list_seconds_per_fault(),
        "windows": [
            {
                "kind": loss.window.kind,
                "start_seconds": loss.window.start_time - timed.start_time,
                "fault_kinds": loss.window.fault_kinds,
                "seconds_by_cause": loss.seconds_by_cause,
            }
            for loss in account.losses
        ],
        "counts": {name: run.summary[f"{name}_count"] for name in COUNT_NAMES}
        | Counter(f"{entry.method}_takeover" for entry in run.select(history.TakeoverFinished)),
        "setup_seconds": [
            entry.seconds for entry in run.select(history.SetupFinished) if entry.group == 0
        ],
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
        "{design}, seed {seed}: {wall_seconds:.2f} s, {step_count} steps, digest correct, "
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
    paired = result["paired_percent"]
    print(
        "  accounted {accounted_percent:.2f}% (event log alone {event_log_percent:.2f}%), "
        "communication {communication_percent:.2f}% +- {communication_noise_percent:.2f}".format(
            **result
        )
        + ("" if paired is None else f", paired wall times {paired:.2f}%"),
        flush=True,
    )


def print_summary(results, designs):
    """Print each design's means and ranges, then the last design's means on lines of their own."""
    for design in designs:
        selected = [result for result in results if result["design"] == design]
        print(f"{design}, {len(selected)} run(s):")
        means = {}
        for name in ("accounted", "communication", "paired"):
            values = [result[f"{name}_percent"] for result in selected]
            if None not in values:
                means[name] = statistics.mean(values)
                print(f"  {name}: mean {means[name]:.2f}%, {min(values):.2f} to {max(values):.2f}")
        print_seconds_per_fault(selected)
    print(f"accounted time lost: {means['accounted']:.2f}%")
    if "paired" in means:
        print(f"time lost: {means['paired']:.2f}%")


def main():
    options = create_parser(__doc__).parse_args()
    designs = options.design or ["default"]
    layout = (options.nodes, options.ranks_per_node)
    lab = ScaledLab(*layout, options.time_scale, options.piece_size, options.step_seconds)
    step_count = options.step_count or choose_step_count(lab, options.reclaims)
    if options.no_paired_run:
        expected_digest = get_expected_digest(lab, step_count, options.digests)
    results = []
    for _, seed in itertools.product(range(options.repeats), options.seeds):
        trace = lab.create_trace(options.reclaims, options.unwarned, seed, options.trace_periods)
        if not options.no_paired_run:
            reference = run_reference(lab, step_count)
            expected_digest = reference.run.digest
        for design in designs:
            if options.no_paired_run:
                reference = run_reference(lab, min(CALIBRATION_STEP_COUNT, step_count // 4))
            timed = run_design(lab, design, step_count, trace, options.run_options)
            if timed.run.digest != expected_digest:
                raise RuntimeError(
                    f"design {design}, seed {seed}: digest {timed.run.digest}, "
                    f"expected {expected_digest}"
                )
            description = {"design": design, "seed": seed, "step_count": step_count}
            description |= {"lab": dataclasses.asdict(lab), "run_options": options.run_options}
            results.append(description | create_result(lab, timed, reference))
            print_result(results[-1])
            if options.json:
                options.json.write_text(json.dumps(results, indent=1) + "\n")
    print_summary(results, designs)


if __name__ == "__main__":
    main()
