"""Simulates the checkpoints of a job on uneven links, with reclaims and a silent loss.

For each commit it prints when half, 90% and all of its bundles had a second copy, as multiples of
the limit: the changed pages over the median link. The slowest link bounds the last copy.
"""

import argparse
import random
import statistics
from collections import defaultdict

from tests.simulation.scenarios import Fault, Scenario
from tests.simulation.world import World
from tideover.protocol import history

TRANSFER_SECONDS = 21.5
CHANGED_SHARE = 0.5
LINK_MEGABYTES_PER_SECOND = (81, 265, 170)  # The lowest, the highest and the most frequent rate.
RUN_SECONDS = 1500


def create_scenario(node_count, seed, has_faults):
    generator = random.Random(seed)
    rates = [generator.triangular(*LINK_MEGABYTES_PER_SECOND) for _ in range(2 * node_count)]
    faults = (
        Fault(generator.uniform(200, 320), "reclaim", "follower", 200),
        Fault(generator.uniform(600, 720), "reclaim", "follower", 200),
        Fault(generator.uniform(1000, 1120), "silent_kill", "follower"),
    )
    return Scenario(
        seed=seed,
        group_count=node_count,
        step_count=10**6,
        step_seconds=5.0,
        time_spread=0.05,
        transfer_seconds=TRANSFER_SECONDS,
        changed_share=CHANGED_SHARE,
        allocation_iteration=1,
        load_seconds=8.0,
        repair_transfer_count=20,
        is_link_shared=True,
        link_factors=tuple(LINK_MEGABYTES_PER_SECOND[2] / rate for rate in rates),
        store_bundle_seconds=10.0,
        boot_seconds=120.0,
        message_delay_seconds=0.002,
        settings={
            "checkpoint_interval_seconds": 100.0,
            "store_interval_seconds": 300.0,
            "max_loss_seconds": 600.0,
            "step_timeout_seconds": 600.0,
            "failure_timeout_seconds": 5.0,
            "pack_delay_seconds": None,
        },
        faults=faults if has_faults else (),
    )


def list_copy_times(entries):
    """Yield for each commit its time, and the sorted seconds from its capture to each copy."""
    captured_at, seconds = {}, defaultdict(dict)
    for entry in entries:
        if isinstance(entry, history.Captured):
            captured_at[entry.checkpoint_id] = entry.time
        elif isinstance(entry, history.BundleHeld) and entry.source != "capture":
            elapsed_seconds = entry.time - captured_at[entry.checkpoint_id]
            seconds[entry.checkpoint_id].setdefault(entry.group, elapsed_seconds)
        elif isinstance(entry, history.RecordAppended) and entry.kind == "commit":
            if entry.level == "memory" and entry.step:
                yield entry.time, sorted(seconds[entry.checkpoint_id].values())
            seconds.pop(entry.checkpoint_id, None)


def measure_recovery(entries):
    """Return the seconds from the silent loss until the job runs."""
    killed_at = [entry.time for entry in entries if isinstance(entry, history.NodeKilled)][-1]
    times = (entry.time for entry in entries if isinstance(entry, history.RecoveryFinished))
    return min(time for time in times if time > killed_at) - killed_at


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--no-faults", action="store_true")
    options = parser.parse_args()
    limit_seconds, last_times = CHANGED_SHARE * TRANSFER_SECONDS, []
    for seed in options.seeds:
        world = World(create_scenario(options.nodes, seed, not options.no_faults))
        while world.now < RUN_SECONDS:
            world.run_next()
        slowest = max(world.scenario.link_factors[: options.nodes])
        print(f"seed {seed}: the slowest link allows {slowest:.2f}")
        for time, seconds in list_copy_times(world.entries):
            marks = [seconds[int(share * (len(seconds) - 1))] for share in (0.5, 0.9, 1)]
            print(f"  {time:6.0f} s:", *(f"{mark / limit_seconds:.2f}" for mark in marks))
            last_times.append(seconds[-1] / limit_seconds)
        if not options.no_faults:
            print(f"  silent loss: {measure_recovery(world.entries):.1f} s")
    print(f"last copy: mean {statistics.mean(last_times):.2f}, highest {max(last_times):.2f}")


if __name__ == "__main__":
    main()
