"""Time from the kill of a node to the next finished step, over one copy of the state.

    python -m benchmarks.recovery [--nodes 4] [--ranks-per-node 2] [--piece-size 128MiB] [--silent]

A spare is ready at each kill. Kills alternate between the coordinator's node and a random one. The
unit is the time that all ranks need, together, to copy their state once into pre-faulted memory.
The first kill is listed apart, since ranks that were never restored leave no memory to a load.
"""

import argparse
import math
import os
import statistics
from collections import defaultdict

from benchmarks.accounting import find_next
from benchmarks.copy_time import measure_copy_seconds
from benchmarks.runs import (
    check_digest,
    compute_block_size,
    run_under_mpiexec,
    run_under_tideover,
)
from tideover.protocol import history
from tideover.support.units import parse_size


def describe_recovery(run, kill):
    """Return the kind of the killed node, and the seconds from the kill to each milestone."""
    finished = next(item for item in run.select(history.RecoveryFinished) if item.time > kill.time)
    entries = [item for item in run.events if kill.time <= item.time <= finished.time]

    def list_times(entry_type):
        return [item.time for item in entries if isinstance(item, entry_type)]

    started = next(item for item in entries if isinstance(item, history.InstanceStarted))
    fetch_times = [
        item.time
        for item in entries
        if isinstance(item, history.BundleHeld)
        and (item.node_id, item.group) == (started.node_id, started.group)
    ]
    loads = [item for item in entries if isinstance(item, history.Loaded)]
    milestones = {
        "detected": min(list_times(history.RecoveryStarted)),
        "instance started": started.time,
        "pieces fetched": max(fetch_times, default=started.time),
        "survivors loaded": max(item.time for item in loads if item.group != started.group),
        "replacement loaded": max(item.time for item in loads if item.group == started.group),
        "resumed": finished.time,
        "next step": find_next(run.step_end_times, finished.time),
    }
    leaders = [item for item in run.select(history.CoordinatorStarted) if item.time < kill.time]
    kind = "coordinator" if leaders[-1].node_id == kill.member_id else "plain node"
    if not any(item.step and item.time < kill.time for item in run.select(history.Loaded)):
        kind = "first kill"
    return kind, {name: value - kill.time for name, value in milestones.items()}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--ranks-per-node", type=int, default=2)
    parser.add_argument("--piece-size", type=parse_size, default="128MiB")
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--kills", type=int, default=6)
    parser.add_argument("--period", type=float, default=6.0, help="seconds between two kills")
    parser.add_argument("--silent", action="store_true", help="connections time out, not reset")
    parser.add_argument("--changed-share", default="0.5", help="of the state, in each step")
    parser.add_argument("--large-factor", type=int, default=1, help="of every eighth rank's state")
    parser.add_argument("--failure-timeout", type=float, default=5.0)
    parser.add_argument("--events", action="store_true", help="print each recovery's event log")
    return parser.parse_args()


def main():
    options = parse_options()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.cores :])
    layout = (options.nodes, options.ranks_per_node)
    rank_count, block_size = math.prod(layout), compute_block_size(options.piece_size)
    arguments = ["--block-size", block_size, "--changed-share", options.changed_share]
    arguments += ["--large-factor", options.large_factor]
    calibration = run_under_mpiexec(*layout, [*arguments, "--steps", 50])
    arguments += ["--steps", round((options.kills + 1) * options.period / calibration.step_seconds)]
    period = options.period + options.silent * 2 * options.failure_timeout
    events = [
        {
            "time_s": options.period + index * period,
            "kind": "kill",
            "is_silent": options.silent,
            "selector": "coordinator" if index % 3 == 1 else "random",
        }
        for index in range(options.kills)
    ]
    run_options = ["--checkpoint-interval", f"{options.period / 2}s", "--store-interval", "1h"]
    run_options += ["--failure-timeout", f"{options.failure_timeout}s"]
    copy_seconds = statistics.median(
        measure_copy_seconds(rank_count, options.piece_size, is_target_shared=True)
    )
    run = run_under_tideover(*layout, run_options, arguments, {"events": events})
    check_digest(run, run_under_mpiexec(*layout, arguments))

    recoveries = defaultdict(list)
    last_step_time = run.step_end_times[-1]
    kill_times = [item.time for item in run.select(history.NodeKilled)]
    for kill in run.select(history.NodeKilled)[: options.kills]:
        if kill.time > last_step_time:
            print(f"{kill.member_id} was killed after the last step, and is not counted")
            continue
        if not next(item.step for item in run.select(history.Loaded) if item.time > kill.time):
            print(f"{kill.member_id} was killed before any state was saved, and is not counted")
            continue
        kind, milestones = describe_recovery(run, kill)
        if kill.time + milestones["next step"] > find_next(kill_times, kill.time):
            print(f"no step after the kill of {kill.member_id} was kept, so it is not counted")
            continue
        recoveries[kind].append(milestones)
        for item in run.events if options.events else ():
            if 0 <= item.time - kill.time <= milestones["next step"]:
                print(f"{1000 * (item.time - kill.time):8.1f} {item}")
    killed_ids = {item.member_id for item in run.select(history.NodeKilled)}
    lost_ids = {item.member_id for item in run.select(history.NodeLost)}
    print(f"nodes evicted without a kill: {len(lost_ids - killed_ids)}")
    print(f"one copy {1000 * copy_seconds:.1f} ms, step {1000 * run.step_seconds:.1f} ms")
    for kind, items in sorted(recoveries.items()):
        medians = {name: statistics.median(item[name] for item in items) for name in items[0]}
        ratios = [item["next step"] / copy_seconds for item in items]
        print(f"{kind}, ms: " + ", ".join(f"{key} {1000 * medians[key]:.0f}" for key in medians))
        print(
            f"{kind}: kill to next step / one copy: {statistics.median(ratios):.1f} "
            f"({min(ratios):.1f} to {max(ratios):.1f}, {len(ratios)} kills)"
        )


if __name__ == "__main__":
    main()
