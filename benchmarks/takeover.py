"""Time lost to one warned reclaim, over the node's transfer time on a capped link.

    python -m benchmarks.takeover [--ranks-per-node 8] [--piece-size 14MB] [--transfer-seconds 2.5]

The loss covers the whole time from the notice until the source has gone; see `accounting.py`. On
one machine the shadows compete with the job for cores and memory bandwidth, which they do not on a
cluster. `--step-seconds` makes the steps sleep, which takes that out.
"""

import argparse
import os
import statistics

from benchmarks.accounting import compute_account
from benchmarks.designs import create_design_environment
from benchmarks.runs import (
    check_digest,
    compute_block_size,
    compute_piece_bytes,
    run_under_tideover,
)
from benchmarks.time_lost import TIMED_STENCIL
from tideover.protocol import history
from tideover.support.units import parse_size

QUIET_SECONDS = 2.0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--nodes", type=int, default=2)
    add("--ranks-per-node", type=int, default=8)
    add("--piece-size", type=parse_size, default="14MB")
    add("--transfer-seconds", type=float, default=2.5)
    add("--step-seconds", type=float, default=0.0, help="extra sleep in each step")
    add("--setup-seconds", type=float, default=1.5, help="an upper estimate of the set-up time")
    add("--reclaims", type=int, default=3)
    add("--uneven", action="store_true")
    add("--methods", nargs="+", default=["copy", "auto"])
    options = parser.parse_args()
    os.environ.update(create_design_environment("default"))
    block_size = compute_block_size(options.piece_size)
    node_bytes = compute_piece_bytes(block_size) * options.ranks_per_node
    period = QUIET_SECONDS + 2 * options.setup_seconds + 5.5 * options.transfer_seconds
    events = [
        {"time_s": period * (index + 1), "kind": "reclaim", "notice_s": 10 * period}
        for index in range(options.reclaims)
    ]
    arguments = ["--block-size", block_size, "--output-interval", 0]
    arguments += ["--step-seconds", options.step_seconds, *["--uneven"] * options.uneven]
    layout = (options.nodes, options.ranks_per_node)
    calibration = run_under_tideover(*layout, ["--spares", 0], [*arguments, "--steps", 20])
    arguments += ["--steps", round((options.reclaims + 1.3) * period / calibration.step_seconds)]
    runs = []
    for method in options.methods:
        run_options = ["--takeover", method, "--checkpoint-interval=5m", "--store-interval=1h"]
        run_options += ["--link-bandwidth", f"{node_bytes / options.transfer_seconds:.0f}B/s"]
        run = run_under_tideover(*layout, run_options, arguments, {"events": events}, TIMED_STENCIL)
        runs.append(run)
        check_digest(run, runs[0])
        losses = compute_account(run, quiet_seconds=QUIET_SECONDS).list_seconds_per_fault()
        ratios = [item / options.transfer_seconds for item in losses["warned"] + losses["burst"]]
        takeovers = run.select(history.TakeoverFinished)
        holds = {item["step"]: item["seconds"] for item in run.summary["interruptions"]}
        print(
            f"{method}: step {1000 * run.step_seconds:.1f} ms;",
            ", ".join(f"{item.method} held {holds[item.step]:.3f} s" for item in takeovers),
        )
        print(
            f"{method}: lost / transfer: {statistics.median(ratios):.3f} "
            f"({min(ratios):.3f} to {max(ratios):.3f})"
        )


if __name__ == "__main__":
    main()
