"""Compares `tideover plan` with runs that it was not fitted to.

    python -m benchmarks.plan_validation DIRECTORY [--cases warned sudden ...] [--seed 1]

One calibration run, which is kept in DIRECTORY, gives the costs. For each case the planner gets
that job, the case's description and its fault trace, and the prediction is written to DIRECTORY
before the run starts. The loss is accounted for from the steps' timestamps, from the end of the
first step to the job's last record. It excludes communication overhead and the wait for capacity.
"""

import argparse
import json
import random
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import msgspec

from benchmarks.accounting import compute_account
from benchmarks.runs import (
    check_digest,
    compute_block_size,
    compute_piece_bytes,
    run_under_tideover,
)
from tideover.protocol import history

TOLERANCE = 0.25
TIDEOVER = (sys.executable, "-m", "tideover")


@dataclass(frozen=True)
class Case:
    """Times are in seconds. `settings` are options of both `run` and `plan`."""

    nodes: int
    ranks_per_node: int
    piece_megabytes: float
    transfer_seconds: float
    flush_seconds: float
    settings: str = ""
    warned_count: int = 0
    sudden_count: int = 0
    burst_size: int = 0
    notice_seconds: float = 25.0
    boot_seconds: float = 4.0
    sleep_seconds: float = 0.2
    setup_seconds: float = 1.0
    duration_seconds: float = 240.0

    @property
    def block_size(self):
        return compute_block_size(self.piece_megabytes * 1e6)

    @property
    def node_bytes(self):
        return compute_piece_bytes(self.block_size) * self.ranks_per_node

    def list_options(self):
        store_rate = self.nodes * self.node_bytes / self.flush_seconds
        return [
            *("--link-bandwidth", f"{self.node_bytes / self.transfer_seconds:.0f}B/s"),
            *("--store-bandwidth", f"{store_rate:.0f}B/s", *self.settings.split()),
        ]

    def list_arguments(self, step_count, *, has_sleeps=True):
        sleeps = ["--step-seconds", self.sleep_seconds, "--setup-seconds", self.setup_seconds]
        arguments = ["--block-size", self.block_size, "--steps", step_count]
        return arguments + sleeps * has_sleeps

    def create_trace(self, seed):
        """Return a Poisson trace, given its number of events."""
        generator = random.Random(seed)
        reclaim = {"kind": "reclaim", "notice_s": self.notice_seconds}
        burst = {**reclaim, "count": self.burst_size, "spread_s": 3}
        events = [reclaim] * self.warned_count + [{"kind": "kill"}] * self.sudden_count
        events += [burst] * (2 if self.burst_size else 0)
        return {
            "seed": generator.randrange(1000),
            "boot_delays_s": [self.boot_seconds * generator.lognormvariate(0, 0.4) for _ in events],
            "events": [
                {"time_s": generator.uniform(0, 0.9 * self.duration_seconds), **event}
                for event in events
            ],
        }


CALIBRATION = Case(3, 4, 4, 2.0, 4.0, "--checkpoint-interval 20s --store-interval 70s")
CALIBRATION_TRACE = {
    "boot_delays_s": [4],
    "events": [
        {"time_s": 30 + 40 * index, "kind": "kill"}
        if index % 2
        else {"time_s": 30 + 40 * index, "kind": "reclaim", "notice_s": 30}
        for index in range(6)
    ],
}
CASES = {
    "warned": Case(4, 4, 6, 3.0, 2.0, warned_count=8, notice_seconds=35, sleep_seconds=0.3),
    "large": Case(2, 4, 12, 4.0, 3.0, warned_count=6, notice_seconds=35),
    "sudden": Case(6, 2, 2, 1.0, 3.0, "--checkpoint-interval 8s", sudden_count=5),
    "long-interval": Case(
        2,
        2,
        16,
        1.5,
        8.0,
        "--checkpoint-interval 60s --failure-timeout 2s",
        2,
        3,
        sleep_seconds=0.1,
    ),
    "bursts": Case(8, 1, 8, 2.0, 4.0, warned_count=2, burst_size=3, boot_seconds=20),
    "no-spare": Case(
        4, 2, 4, 1.5, 4.0, "--spares 0 --replicas 3", 4, 1, notice_seconds=15, boot_seconds=15
    ),
    "scaled-lab": Case(
        4, 3, 3, 0.64, 12.8, "--max-loss 30s", 9, 1, 0, 6.0, 7.5, 0.05, setup_seconds=1.5
    ),
    "computing": Case(
        2, 2, 64, 1.0, 4.0, "--checkpoint-interval 15s", 4, 2, notice_seconds=15, sleep_seconds=0
    ),
}


def run_calibration(directory):
    case = CALIBRATION
    layout, options = (case.nodes, case.ranks_per_node), [*case.list_options(), "--fresh"]
    run_under_tideover(*layout, options, case.list_arguments(1000), CALIBRATION_TRACE, directory)


def predict_loss(directory, case, trace_path, step_seconds, step_count):
    def run_planner(*options):
        command = [*TIDEOVER, "plan", "--json", "--store", directory / "store", *options]
        return json.loads(subprocess.check_output(list(map(str, command))))

    setup_seconds = case.setup_seconds + step_seconds
    plan = run_planner(
        *("--nodes", case.nodes, "--ranks-per-node", case.ranks_per_node, "--faults", trace_path),
        *("--state-size", f"{case.node_bytes}B", "--setup-time", f"{setup_seconds:f}s"),
        *("--step-time", f"{step_seconds:f}s", "--duration", f"{step_count * step_seconds:f}s"),
        *case.list_options(),
    )
    prediction = plan["prediction"]
    return {
        "lost_seconds": prediction["lost_seconds"],
        "lost_percent": prediction["lost_percent"],
        "wall_seconds": prediction["wall_seconds"] - setup_seconds,
        "node_hours": prediction["node_hours"],
        "event_counts": prediction["event_counts"],
    }


def measure_loss(case, run):
    account = compute_account(run, settle_seconds=2 * case.transfer_seconds)
    end_time = run.select(history.JobEnded)[-1].time
    lost = account.sum_by_cause() | {"finish": end_time - run.step_end_times[-1]}
    wall_seconds, capacity_seconds = end_time - run.step_end_times[0], lost["capacity"]
    lost_share = (sum(lost.values()) - capacity_seconds) / (wall_seconds - capacity_seconds)
    return {
        "lost_seconds": lost,
        "lost_percent": 100 * lost_share,
        "wall_seconds": wall_seconds,
        "node_hours": run.summary["node_seconds"] / 3600,
        "takeover_count": run.summary["takeover_count"],
        "rollback_count": run.summary["rollback_count"],
    }


def validate_case(directory, name, seed):
    """Return whether the prediction is within `TOLERANCE` of the measured time lost."""
    case, path = CASES[name], directory / f"{name}-{seed}.json"
    layout, trace = (case.nodes, case.ranks_per_node), case.create_trace(f"{name} {seed}")
    trace_path = path.with_suffix(".trace")
    trace_path.write_text(json.dumps(trace))

    def run_reference(step_count):
        arguments = case.list_arguments(step_count, has_sleeps=False)
        return run_under_tideover(*layout, ["--spares", 0], arguments)

    step_seconds = case.sleep_seconds + run_reference(200).step_seconds
    step_count = round(case.duration_seconds / step_seconds)
    result = {"predicted": predict_loss(directory, case, trace_path, step_seconds, step_count)}
    path.write_text(json.dumps(result, indent=1))
    options, arguments = (
        [*case.list_options(), "--pack-delay", "never"],
        case.list_arguments(step_count),
    )
    run = run_under_tideover(*layout, options, arguments, trace)
    path.with_suffix(".events").write_bytes(msgspec.json.Encoder().encode_lines(run.events))
    check_digest(run, run_reference(step_count))
    result["measured"] = measure_loss(case, run)
    path.write_text(json.dumps(result, indent=1))
    error = result["predicted"]["lost_percent"] / result["measured"]["lost_percent"] - 1
    print(f"{name}, seed {seed}: error {error:+.0%}")
    for label, item in result.items():
        causes = ", ".join(
            f"{key} {value:.1f}" for key, value in sorted(item["lost_seconds"].items())
        )
        print(
            f"  {label:9} {item['lost_percent']:.2f}% lost, {item['wall_seconds']:.0f} s, "
            f"{item['node_hours']:.3f} node-hours; seconds: {causes}",
            flush=True,
        )
    return abs(error) <= TOLERANCE


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--cases", nargs="*", choices=CASES, default=list(CASES))
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    directory = options.directory.resolve()
    directory.mkdir(exist_ok=True)
    if not (directory / "summary.json").exists():
        run_calibration(directory)
    results = [validate_case(directory, name, options.seed) for name in options.cases]
    print(f"{sum(results)} of {len(results)} predictions are within {TOLERANCE:.0%}")


if __name__ == "__main__":
    main()
