"""The jobs of docs/performance.md at their real times: `python -m tests.simulation.fleets --help`.

The time lost has the stalls and the repeated steps, but not the slower steps beside transfers.
"""

import argparse
import json
import random
import time
from collections import Counter

from tests.simulation.run import run_scenario, select_entries
from tests.simulation.scenarios import Fault, Scenario
from tideover.analysis.summary import summarize
from tideover.protocol import history, instructions
from tideover.protocol.coordinator.coordinator import Coordinator
from tideover.protocol.intervals import PRIOR_NODE_COUNT, PRIOR_SECONDS_PER_NOTICE

# The first reclaim follows the first whole commit.
WARM_UP_SECONDS = 40.0


def create_fleet(faults, prior_node_count=PRIOR_NODE_COUNT, **changes):
    """Return nodes of 40 GB on links of 25 Gbit/s, with the default settings.

    The coordinator expects the fault rates of `prior_node_count` nodes.
    """
    node_count = max(PRIOR_NODE_COUNT, changes["group_count"])
    fields = {
        "failure_domain_count": 4,
        "step_seconds": 1.0,
        "time_spread": 0.01,
        "capture_seconds": 1.07,
        "load_seconds": 3.25,
        "transfer_seconds": 13.06,
        "changed_share": 0.5,
        "catch_up_rate": 0.05,
        "is_link_shared": True,
        "repair_transfer_count": 12,
        "store_bundle_seconds": 4.0,
        "boot_seconds": 150.0,
        "message_delay_seconds": 0.002,
        "settings": {
            "checkpoint_interval_seconds": None,
            "store_interval_seconds": 86_400.0,
            "failure_timeout_seconds": 5.0,
            "max_loss_seconds": 600.0,
            "step_timeout_seconds": 600.0,
            "pack_delay_seconds": 30.0,
            "skips_final_flush": True,
            "time_scale": max(1.0, prior_node_count / node_count),
        },
    }
    return Scenario(faults=tuple(faults), **fields | changes)


def create_reclaims(seed, mean_seconds, count, notice_seconds, is_regular=False):
    """Return notices to nodes that run ranks, as a Poisson process or at equal intervals."""
    generator, fault_time, faults = random.Random(seed), WARM_UP_SECONDS, []
    for _ in range(count):
        faults.append(Fault(fault_time, "reclaim", "unwarned", notice_seconds))
        fault_time += mean_seconds if is_regular else generator.expovariate(1 / mean_seconds)
    return faults


def create_coupled_lab(seed, **changes):
    """Return 53 nodes of 51 GB at 37.5 Gbit/s, of which 13 get 30 s of notice in 3 minutes."""
    generator = random.Random(seed)
    times = sorted(WARM_UP_SECONDS + generator.uniform(0, 180) for _ in range(13))
    fields = {
        "group_count": 53,
        "group_size": 96,
        "spare_count": 2,
        "step_count": 240,
        "step_seconds": 0.5,
        "transfer_seconds": 51e9 / (37.5e9 / 8),
        "store_bundle_seconds": 5.1,
    }
    faults = (Fault(item, "reclaim", "unwarned", 30.0) for item in times)
    return create_fleet(faults, seed=seed, **fields | changes)


def create_storm(seed, node_count, notice_count):
    """Return a notice every 6 s, each with a spare, and a sudden loss during a checkpoint."""
    faults = create_reclaims(seed, 6.0, notice_count, 120.0, is_regular=True)
    faults.append(Fault(WARM_UP_SECONDS, "kill", "unwarned", trigger="snapshot", delay=12.0))
    return create_fleet(
        faults, seed=seed, group_count=node_count, spare_count=notice_count + 1, step_count=120
    )


def measure_scenario(scenario):
    """Return the job's costs, and those of its coordinators."""
    counts, round_times, run_round = Counter(), [], Coordinator._run_round

    def count_message(now, node_id, item):
        if isinstance(item, instructions.Send):
            counts[type(item.message).__name__] += 1

    def time_round(coordinator):
        start_time = time.process_time()
        run_round(coordinator)
        round_times.append(time.process_time() - start_time)

    Coordinator._run_round = time_round
    try:
        world = run_scenario(scenario, count_message)
    finally:
        Coordinator._run_round = run_round
    summary, steps = (
        summarize(world.entries, "finished"),
        select_entries(world, history.StepReached),
    )
    step_seconds = (steps[-1].step - steps[0].step) * scenario.step_seconds
    holds = (item for item in select_entries(world, history.Captured) if item.is_hold)
    return {
        "simulated_seconds": round(world.now),
        "lost_seconds": round(steps[-1].time - steps[0].time - step_seconds, 1),
        "longest_stall_seconds": round(max(item.seconds for item in summary.interruptions), 1),
        "takeover_count": summary.takeover_count,
        "stall_count": len({item.checkpoint_id for item in holds}),
        "checkpoint_count": summary.checkpoint_count,
        "rollback_count": summary.rollback_count,
        "recomputed_step_count": summary.recomputed_step_count,
        "revocation_count": summary.revocation_count,
        "round_count": len(round_times),
        "round_cpu_seconds": round(sum(round_times), 2),
        "longest_round_seconds": round(max(round_times), 3),
        "messages_per_node": {
            name: round(count / scenario.group_count, 1) for name, count in counts.items()
        },
    }


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation.fleets", description=__doc__)
    parser.add_argument("--case", choices=["reclaims", "storm", "coupled-lab"], default="reclaims")
    parser.add_argument("--nodes", type=int, default=20)
    parser.add_argument("--reclaims", type=int, default=20)
    parser.add_argument("--reclaim-interval", type=float, default=154.0, metavar="SECONDS")
    parser.add_argument("--regular", action="store_true", help="equal intervals between reclaims")
    parser.add_argument("--wait-share", type=float, default=0.05)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    faults = create_reclaims(
        arguments.seed, arguments.reclaim_interval, arguments.reclaims, 120.0, arguments.regular
    )
    scenario = create_fleet(
        faults,
        PRIOR_NODE_COUNT * PRIOR_SECONDS_PER_NOTICE / arguments.reclaim_interval,
        seed=arguments.seed,
        group_count=arguments.nodes,
        spare_count=12,
        step_count=int(faults[-1].time) + 80,
        catch_up_rate=arguments.wait_share,
    )
    if arguments.case == "storm":
        scenario = create_storm(arguments.seed, arguments.nodes, arguments.reclaims)
    elif arguments.case == "coupled-lab":
        scenario = create_coupled_lab(arguments.seed)
    print(json.dumps(measure_scenario(scenario)))


if __name__ == "__main__":
    main()
