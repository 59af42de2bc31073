"""Time lost to one warned reclaim, over the node's transfer time on a capped link.

    python -m benchmarks.takeover [--ranks-per-node 8] [--piece-size 14MB] [--transfer-seconds 2.5]

The loss covers the whole time from the notice until the source has gone; see `accounting.py`.
"""

import argparse
import math
import os
import statistics

from benchmarks.accounting import compute_account
from benchmarks.copy_time import measure_copy_seconds
from benchmarks.runs import (
    check_digest,
    compute_block_size,
    compute_piece_bytes,
    run_under_mpiexec,
    run_under_tideover,
)
from tideover.support.units import parse_size

QUIET_SECONDS = 2.0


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
    options = parser.parse_args()
    layout = (options.nodes, options.ranks_per_node)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-math.prod(layout) :])
    block_size = compute_block_size(options.piece_size)
    piece_bytes = compute_piece_bytes(block_size)
    period = 2 * QUIET_SECONDS + 4 * max(1.0, options.transfer_seconds)
    events = [
        {"time_s": period * (index + 0.5), "kind": "reclaim", "notice_s": 10 * period}
        for index in range(options.reclaims)
    ]
    arguments = ["--block-size", block_size, "--changed-share", options.changed_share]
    arguments += ["--large-factor", options.large_factor]
    calibration = run_under_mpiexec(*layout, [*arguments, "--steps", 50])
    arguments += ["--steps", round(options.reclaims * period / calibration.step_seconds)]
    run_options = ["--checkpoint-interval=5m", "--store-interval=1h"]
    copies = measure_copy_seconds(math.prod(layout), piece_bytes, is_target_shared=True)
    units = {"s": 1.0, "copies": statistics.median(copies)}
    if options.transfer_seconds:
        rate = piece_bytes * options.ranks_per_node / options.transfer_seconds
        run_options += ["--link-bandwidth", f"{rate:.0f}B/s"]
        units["transfer times"] = options.transfer_seconds
    run = run_under_tideover(*layout, run_options, arguments, {"events": events})
    check_digest(run, run_under_mpiexec(*layout, arguments))
    losses = compute_account(run, quiet_seconds=QUIET_SECONDS).list_seconds_per_fault()
    seconds = losses["warned"] + losses["burst"]
    holds = (f"{item['seconds']:.3f}" for item in run.summary["interruptions"])
    print(f"step {1000 * run.step_seconds:.1f} ms; holds, s:", *holds)
    for name, unit in units.items():
        print(
            f"lost, {name}: {statistics.median(seconds) / unit:.2f} "
            f"({min(seconds) / unit:.2f} to {max(seconds) / unit:.2f}, n={len(seconds)})"
        )


if __name__ == "__main__":
    main()
