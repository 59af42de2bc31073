"""Time lost to one warned reclaim, over the node's transfer time on a capped link.

    python -m benchmarks.takeover [--ranks-per-node 8] [--piece-size 14MB] [--transfer-seconds 2.5]

The loss covers the whole time from the notice until the source has gone; see `accounting.py`.
One more node's cores stay free for the replacement, which a shadow needs.
"""

import argparse
import os
import statistics

import msgspec

from benchmarks.accounting import compute_account
from benchmarks.copy_time import measure_copy_seconds
from benchmarks.runs import (
    check_digest,
    compute_block_size,
    compute_piece_bytes,
    run_under_mpiexec,
    run_under_tideover,
)
from tideover.protocol import history
from tideover.protocol.coordinator.cut_schedule import FIRST_CUT_SECONDS
from tideover.support.units import parse_size

QUIET_SECONDS = 4.0
# The first reclaim follows the first checkpoint that has the state, and its copies.
WARM_UP_SECONDS = FIRST_CUT_SECONDS + 1
NOTICE_TRANSFER_COUNT = 120 / 12.8  # As in the lab.
OMITTED_ENTRIES = (history.StepReached, history.StepsSlowed, history.BundleReleased)


def print_timeline(run):
    start_time = run.select(history.NoticeReceived)[0].time
    for entry in run.events:
        if entry.time >= start_time and not isinstance(entry, OMITTED_ENTRIES):
            fields = msgspec.structs.asdict(entry)
            values = [value for name, value in fields.items() if name not in ("time", "digest")]
            print(f"{entry.time - start_time:8.3f} {type(entry).__name__}", *values)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--nodes", type=int, default=2)
    add("--ranks-per-node", type=int, default=8)
    add("--piece-size", type=parse_size, default="14MB")
    add("--transfer-seconds", type=float, default=2.5, help="sets the link's cap; 0: no cap")
    add("--changed-share", default="0.5", help="of the state, in each step")
    add("--large-factor", type=int, default=1, help="of every eighth rank's state")
    add("--reclaims", type=int, default=3)
    add("--notice-transfers", type=float, default=NOTICE_TRANSFER_COUNT, help="the notice's length")
    add("--timeline", action="store_true", help="print the event log from the first notice on")
    options = parser.parse_args()
    layout = (options.nodes, options.ranks_per_node)
    rank_count = options.nodes * options.ranks_per_node
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-rank_count - options.ranks_per_node :])
    block_size = compute_block_size(options.piece_size)
    piece_bytes = compute_piece_bytes(block_size)
    transfer_seconds = max(1.0, options.transfer_seconds)
    notice_seconds = options.notice_transfers * transfer_seconds
    start_seconds = WARM_UP_SECONDS + transfer_seconds + QUIET_SECONDS
    period = notice_seconds + QUIET_SECONDS
    events = [
        {"time_s": start_seconds + period * index, "kind": "reclaim", "notice_s": notice_seconds}
        for index in range(options.reclaims)
    ]
    arguments = ["--block-size", block_size, "--changed-share", options.changed_share]
    arguments += ["--large-factor", options.large_factor]
    calibration = run_under_mpiexec(*layout, [*arguments, "--steps", 50])
    run_seconds = start_seconds + options.reclaims * period
    arguments += ["--steps", round(run_seconds / calibration.step_seconds)]
    run_options = ["--checkpoint-interval=5m", "--store-interval=1h"]
    copies = measure_copy_seconds(rank_count, piece_bytes, is_target_shared=True)
    units = {"s": 1.0, "copies": statistics.median(copies)}
    if options.transfer_seconds:
        rate = piece_bytes * options.ranks_per_node / options.transfer_seconds
        run_options += ["--link-bandwidth", f"{rate:.0f}B/s"]
        units["transfer times"] = options.transfer_seconds
    run = run_under_tideover(*layout, run_options, arguments, {"events": events})
    if options.timeline:
        print_timeline(run)
    check_digest(run, run_under_mpiexec(*layout, arguments))
    losses = compute_account(run, quiet_seconds=QUIET_SECONDS).list_seconds_per_fault()
    seconds = losses["warned"] + losses["burst"]
    holds = (f"{item['seconds']:.3f}" for item in run.summary["interruptions"])
    print(f"step {1000 * run.step_seconds:.1f} ms; holds, s:", *holds)
    takeovers = run.select(history.TakeoverFinished)
    print("moved:", ", ".join(f"group {item.group} ({item.method})" for item in takeovers))
    for name, unit in units.items():
        print(
            f"lost, {name}: {statistics.median(seconds) / unit:.2f} "
            f"({min(seconds) / unit:.2f} to {max(seconds) / unit:.2f}, n={len(seconds)})"
        )


if __name__ == "__main__":
    main()
