"""Simulates one flush of the fleet, the loss of all nodes, and the restore from the store.

The production state machines run under Poisson reclaims, 5% of them without notice. The first
reclaim of each phase hits the coordinator's node. The simulator's cost grows with the simulated
time, so the fleet's times are divided by X; those printed are multiplied by X again.
"""

import argparse
import random

from benchmarks import scaled_lab
from benchmarks.storm import STORE_SECONDS_PER_BUNDLE
from tests.simulation.scenarios import Fault, Scenario
from tests.simulation.world import World
from tideover.protocol import history

SECONDS_PER_RECLAIM = 154.0
CHECKPOINT_SECONDS = 95.0
# A phase that lasts this many times as long as the store needs has made no progress.
TIMEOUT_FACTOR = 3


def create_scenario(node_count, scale, seed):
    return Scenario(
        seed=seed,
        group_count=node_count,
        spare_count=max(2, node_count // 100),
        failure_domain_count=4,
        step_count=10**6,
        step_seconds=10 / scale,
        setup_seconds=scaled_lab.SETUP_SECONDS / scale,
        transfer_seconds=scaled_lab.NODE_TRANSFER_SECONDS / scale,
        store_bundle_seconds=STORE_SECONDS_PER_BUNDLE / scale,
        upload_seconds=0.02,
        boot_seconds=scaled_lab.MEDIAN_BOOT_SECONDS / scale,
        message_delay_seconds=0.002,
        settings={
            "checkpoint_interval_seconds": CHECKPOINT_SECONDS / scale,
            "store_interval_seconds": 2 * CHECKPOINT_SECONDS / scale,
            "pack_delay_seconds": None,
        },
    )


def run_until_entry(world, is_match, inject_faults=lambda: None):
    """Run until an entry matches. `inject_faults` returns True to give up."""
    position = len(world.entries)
    while not inject_faults():
        world.run_next()
        if any(map(is_match, world.entries[position:])):
            return True
        position = len(world.entries)
    return False


def run_phase(world, name, is_end, scale, generator):
    node_count = world.scenario.group_count
    store_seconds = node_count * STORE_SECONDS_PER_BUNDLE
    start_time, start_count = world.now, world.store.bandwidth.moved_bundle_count
    kinds, next_time = [], start_time + SECONDS_PER_RECLAIM / scale

    def inject_faults():
        nonlocal next_time
        if world.now >= next_time:
            next_time += generator.expovariate(scale / SECONDS_PER_RECLAIM)
            kind = "silent_kill" if generator.random() < 0.05 else "reclaim"
            selector = "random" if kinds else "coordinator"
            world._injector._fire(Fault(0, kind, selector, scaled_lab.NOTICE_SECONDS / scale))
            kinds.append(kind)
        return (world.now - start_time) * scale > TIMEOUT_FACTOR * store_seconds

    is_finished = run_until_entry(world, is_end, inject_faults)
    moved_count = world.store.bandwidth.moved_bundle_count - start_count
    print(
        f"{name}: {'finished' if is_finished else 'not finished'} after "
        f"{(world.now - start_time) * scale:.0f} s, with {store_seconds:.0f} s at the store's "
        f"limit; {moved_count:.1f} bundles moved for {node_count}; {len(kinds)} reclaims, "
        f"{kinds.count('silent_kill')} of them without notice",
        flush=True,
    )
    return is_finished


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--time-scale", type=float, default=20, help="X")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    scale, generator = options.time_scale, random.Random(options.seed)
    world = World(create_scenario(options.nodes, scale, options.seed))
    run_until_entry(world, lambda entry: getattr(entry, "phase", None) == "store_flush")
    if run_phase(world, "flush", lambda e: getattr(e, "level", None) == "store", scale, generator):
        world._injector._fire(Fault(0, "kill", "all"))
        run_until_entry(world, lambda entry: type(entry) is history.InstanceStarted)
        run_phase(world, "restore", lambda e: type(e) is history.RecoveryFinished, scale, generator)


if __name__ == "__main__":
    main()
