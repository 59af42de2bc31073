"""The simulation against values that are derived by hand."""

import itertools
import math

import pytest
from msgspec.structs import replace

from tideover.planner.inputs import Inputs, combine_inputs
from tideover.planner.schedule import Loss, Schedule, generate_schedule
from tideover.planner.simulation import Simulation
from tideover.planner.timing import LINK_EFFICIENCY
from tideover.protocol.parameters import Parameters

# A transfer takes 10 s, a flush 40 s and a commit 11 s. The last safe moment leaves 34 s.
INPUTS = Inputs(
    node_count=4,
    ranks_per_node=10,
    state_bytes=1000,
    changed_share=1,
    wait_share=0,
    duration_seconds=1000,
    setup_seconds=20,
    link_bytes_per_second=100 / LINK_EFFICIENCY,
    store_bytes_per_second=100,
    failure_domain_count=2,
    pause_seconds=0,
    replication_seconds=0,
    restore_seconds=2,
    flush_slowdown=0,
)
PARAMETERS = Parameters(
    group_count=4,
    group_size=10,
    checkpoint_interval_seconds=100,
    store_interval_seconds=450,
)
DETECTION_SECONDS = 4.75


def simulate(losses, boot_seconds=50, shortages=(), replica_count=2, **changes):
    inputs = replace(INPUTS, **changes)
    parameters = replace(PARAMETERS, replica_count=replica_count)
    schedule = Schedule(iter(losses), itertools.repeat(boot_seconds), shortages)
    return Simulation(inputs, parameters, schedule).run()


def get_losses(outcome):
    lost = outcome.lost_seconds
    return {
        cause: seconds for cause, seconds in lost.items() if seconds > 1e-9 and cause != "finish"
    }


def test_a_run_without_faults_pays_for_checkpoints_flushes_and_the_finish():
    outcome = simulate([], pause_seconds=1, replication_seconds=2, flush_slowdown=0.1)
    assert get_losses(outcome) == pytest.approx({"checkpoints": 11 * 3, "flushes": 2 * 4})
    assert outcome.wall_seconds == pytest.approx(20 + 1000 + 33 + 8 + 1)
    assert outcome.node_seconds == pytest.approx(5 * outcome.wall_seconds)


def test_a_takeover_costs_a_transfer_and_a_restore():
    outcome = simulate([Loss(230, 1, 120)])
    assert get_losses(outcome) == pytest.approx({"takeovers": 10 + 2})
    assert outcome.event_counts["takeover"] == 1


@pytest.mark.parametrize(
    ("notice_seconds", "wait_share", "stall_seconds"),
    # The shadow of the fourth case replays for 86 - 10 - 7 - 1.25 * (7 + 1) seconds.
    [(45, 0.5, 10), (60, 0.5, 5), (120, 0, 5), (120, 0.04, 7 - 0.04 * 59), (120, 0.5, 0)],
    ids=["hold", "preload", "shadow_without_waits", "late_shadow", "shadow"],
)
def test_a_longer_notice_shortens_the_stall(notice_seconds, wait_share, stall_seconds):
    outcome = simulate([Loss(230, 1, notice_seconds)], changed_share=0.5, wait_share=wait_share)
    assert get_losses(outcome) == pytest.approx({"takeovers": stall_seconds + 2})


def test_a_takeover_that_awaits_further_notices_keeps_its_shadow():
    """KB-31."""
    outcome = simulate(
        [Loss(230, 1, 120)], changed_share=0.5, wait_share=0.5, reclaim_interval_seconds=100
    )
    assert get_losses(outcome) == pytest.approx({"takeovers": 2})


@pytest.mark.parametrize(("time", "recomputed_seconds"), [(250, 50), (205, 105)])
def test_a_sudden_loss_returns_to_the_last_commit(time, recomputed_seconds):
    assert get_losses(simulate([Loss(time, 1, None)])) == pytest.approx(
        {"recovery": DETECTION_SECONDS + 10 + 2, "recomputation": recomputed_seconds}
    )


def test_a_notice_that_is_shorter_than_a_transfer_causes_a_rollback():
    losses = get_losses(simulate([Loss(250, 1, 5)]))
    assert losses == pytest.approx({"recovery": 12, "recomputation": 55})


def test_without_a_spare_the_job_waits_from_the_last_safe_moment():
    notice = [Loss(230, 1, 120)]
    outcome = simulate(notice, boot_seconds=150, spare_count=0)
    assert get_losses(outcome) == pytest.approx({"capacity": 150 - 86, "takeovers": 12})
    assert outcome.node_seconds == pytest.approx(4 * outcome.wall_seconds - 30)
    delayed = simulate(notice, boot_seconds=150, spare_count=0, shortages=((200, 300),))
    assert delayed.lost_seconds["capacity"] == pytest.approx(150 - 86 + 70)


def test_the_loss_of_all_holders_restores_from_the_store():
    losses = [Loss(650, group, None) for group in (1, 2, 3)]
    outcome = simulate(losses, spare_count=3)
    assert outcome.event_counts["store_restore"] == 1
    assert get_losses(outcome) == pytest.approx(
        {"recovery": DETECTION_SECONDS + 10 + 40, "recomputation": 250}
    )
    # Replicas are in the other failure domain, so they survive the loss of a whole one.
    domain = [Loss(650, group, None) for group in (1, 3)]
    assert simulate(domain, spare_count=2).lost_seconds["recomputation"] == pytest.approx(50)


@pytest.mark.parametrize("seed", range(30))
def test_every_second_is_progress_or_has_one_cause(seed):
    options = {
        "node_count": (1, 2, 5, 64)[seed % 4],
        "spare_count": seed % 3,
        "duration_seconds": 20_000,
        "reclaim_interval_seconds": 600,
        "sudden_share": 0.3,
        "notice_seconds": (10, 45, 120, 120, 600)[seed % 5],
        "burst_interval_seconds": 5000,
        "burst_share": 0.5,
        "communication_overhead": 0.02,
    }
    inputs, _ = combine_inputs(options, {})
    parameters = Parameters(group_count=inputs.node_count, group_size=48)
    outcome = Simulation(inputs, parameters, generate_schedule(inputs, str(seed))).run()
    assert outcome.is_finished
    assert min(outcome.lost_seconds.values()) >= 0
    assert outcome.wall_seconds == pytest.approx(30 + 20_000 + sum(outcome.lost_seconds.values()))


def test_random_sudden_losses_cost_what_the_first_order_formula_gives():
    inputs = replace(
        INPUTS, duration_seconds=2e6, reclaim_interval_seconds=4000, sudden_share=1, spare_count=3
    )
    parameters = replace(PARAMETERS, store_interval_seconds=math.inf)
    outcome = Simulation(inputs, parameters, generate_schedule(inputs, "1")).run()
    rollback_count = outcome.event_counts["rollback"]
    assert rollback_count == pytest.approx(outcome.wall_seconds / 4000, rel=0.1)
    assert outcome.lost_seconds["recomputation"] / rollback_count == pytest.approx(50 + 11, rel=0.1)


def test_measured_costs_and_rates_follow_another_size():
    measured = {"node_count": 4, "state_bytes": 10**6, "restore_seconds": 0.2}
    measured["reclaim_interval_seconds"] = 100
    inputs, origins = combine_inputs({"node_count": 8, "state_bytes": 40 * 10**9}, measured)
    assert inputs.restore_seconds == pytest.approx(0.2 + 2.64, rel=0.01)
    assert inputs.reclaim_interval_seconds == 50
    assert [origins[name] for name in ("node_count", "restore_seconds", "step_seconds")] == [
        *("option", "measured", "default")
    ]
    assert combine_inputs({"node_count": 1000}, {})[0].reclaim_interval_seconds == 153.6


def test_a_run_without_progress_ends_after_a_thousand_losses():
    losses = (Loss(float(time), time % 4, None) for time in itertools.count(1))
    outcome = simulate(losses, duration_seconds=1e5)
    assert not outcome.is_finished
    assert next(losses).time == 1002  # The simulation has read one loss ahead.
