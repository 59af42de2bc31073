"""Time lost to one warned reclaim, over the node's transfer time on a capped link.

    python -m benchmarks.takeover [--ranks-per-node 8] [--piece-size 14MB] [--transfer-seconds 2.5]

The loss is taken from the steps' own timestamps: the time from the notice until the source has been
dismissed, minus that many steps at the pace of the quiet stretches before and after.
"""

import argparse
import statistics

import numpy as np

from benchmarks.runs import check_digest, compute_block_size, run_under_tideover
from tideover.protocol import history
from tideover.units import parse_size

RECLAIM_COUNT = 3
# Always the same ranks move, so the others keep the timestamps of all steps.
RECLAIM = {"kind": "reclaim", "selector": "rank_zero"}


def measure_window_loss(run, start_time, end_time, quiet_seconds):
    """Return the seconds lost between the two times."""
    times = run.step_end_times
    durations = np.diff(times)
    is_inside = (times[1:] > start_time) & (times[:-1] < end_time)
    is_near = (times[1:] > start_time - quiet_seconds) & (times[:-1] < end_time + quiet_seconds)
    quiet_step_seconds = np.nanmean(durations[is_near & ~is_inside])
    return float(np.nansum(durations[is_inside] - quiet_step_seconds))


def list_takeover_losses(run, quiet_seconds):
    """Return (method, seconds lost, seconds for which the job held) per takeover."""
    holds = {item["step"]: item["seconds"] for item in run.summary["interruptions"]}
    notices = {entry.node_id: entry.time for entry in run.select(history.NoticeReceived)}
    exits = {entry.node_id: entry.time for entry in run.select(history.NodeExited)}
    return [
        (
            entry.method,
            measure_window_loss(
                run, notices[entry.source_id], exits.get(entry.source_id, entry.time), quiet_seconds
            ),
            holds[entry.step],
        )
        for entry in run.select(history.TakeoverFinished)
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--ranks-per-node", type=int, default=8)
    parser.add_argument("--piece-size", type=parse_size, default="14MB")
    parser.add_argument("--transfer-seconds", type=float, default=2.5)
    parser.add_argument("--step-seconds", type=float, default=0.0, help="extra sleep in each step")
    parser.add_argument("--setup-seconds", type=float, default=1.5, help="allowance for set-up")
    parser.add_argument("--uneven", action="store_true")
    parser.add_argument("--methods", nargs="+", default=["copy", "auto"])
    options = parser.parse_args()
    block_size = compute_block_size(options.piece_size)
    node_bytes = 8 * (block_size + 2) ** 3 * options.ranks_per_node
    period = 3 + 2 * options.setup_seconds + 7 * options.transfer_seconds
    events = [
        {"time_s": period * (index + 1), **RECLAIM, "notice_s": 10 * period}
        for index in range(RECLAIM_COUNT)
    ]
    arguments = ["--block-size", block_size, "--output-interval", 0]
    arguments += ["--step-seconds", options.step_seconds, *["--uneven"] * options.uneven]
    layout = (options.nodes, options.ranks_per_node)
    calibration = run_under_tideover(*layout, ["--spares", 0], [*arguments, "--steps", 100])
    step_count = round((RECLAIM_COUNT + 1.2) * period / calibration.step_seconds)
    runs = []
    for method in options.methods:
        run_options = [
            "--takeover",
            method,
            "--checkpoint-interval",
            "5m",
            "--store-interval",
            "1h",
        ]
        run_options += ["--link-bandwidth", f"{node_bytes / options.transfer_seconds:.0f}B/s"]
        run = run_under_tideover(
            *layout, run_options, [*arguments, "--steps", step_count], {"events": events}
        )
        runs.append(run)
        check_digest(run, runs[0])
        losses = list_takeover_losses(run, quiet_seconds=1.5)
        for used_method, lost_seconds, held_seconds in losses:
            print(f"{used_method}: lost {lost_seconds:.3f} s, of which held {held_seconds:.3f} s")
        ratio = statistics.median(loss[1] for loss in losses) / options.transfer_seconds
        print(f"{method}: step {1000 * run.step_seconds:.2f} ms, lost / transfer: {ratio:.3f}")


if __name__ == "__main__":
    main()
