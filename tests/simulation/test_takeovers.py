"""Takeovers that overlap with each other, or with a loss. `node-3` is the spare of three nodes."""

from collections import Counter
from dataclasses import replace

import pytest

from tests.simulation import mutations
from tests.simulation.fleets import create_fleet
from tests.simulation.invariants import InvariantError
from tests.simulation.run import list_counts, run_scenario, run_seeds, select_entries
from tests.simulation.scenarios import LOSS_COUNTS, TAKEOVER_TRIGGERS, Fault
from tests.simulation.shadows import Shadow
from tideover.analysis.summary import summarize
from tideover.protocol import history

TRANSFER_SECONDS = 4.0
NOTICE = Fault(20, "reclaim", "follower", 45)


def run_long_transfers(*faults, uses_shadows=True, **settings):
    """Return the worlds of a job whose only periodic checkpoint precedes the faults."""
    defaults = {"seed_count": 2, "changed_share": 0.5, "forbidden_counts": LOSS_COUNTS}
    return run_seeds(
        *faults,
        step_count=250,
        time_spread=0.1,
        transfer_seconds=TRANSFER_SECONDS,
        is_link_shared=True,
        settings={
            "checkpoint_interval_seconds": 200.0,
            "store_interval_seconds": 600.0,
            "max_loss_seconds": 600.0,
            "uses_shadows": uses_shadows,
        },
        **defaults | settings,
    )


def measure_stall(world):
    """Return the only interruption's length, in transfer times."""
    (interruption,) = summarize(world.entries, "finished").interruptions
    return interruption.seconds / TRANSFER_SECONDS


def list_held_groups(world):
    return [entry.group for entry in select_entries(world, history.Captured) if entry.is_hold]


def measure_delay(world, entry_type, predicate=lambda entry: True):
    """Return the seconds from the notice until the first such entry."""
    (notice,) = select_entries(world, history.NoticeReceived)
    return next(filter(predicate, select_entries(world, entry_type))).time - notice.time


def list_methods(world):
    return [entry.method for entry in select_entries(world, history.TakeoverFinished)]


def test_switch_moves_only_changed_pages_and_stops_no_other_group():
    for world in run_long_transfers(NOTICE, uses_shadows=False):
        (takeover,) = select_entries(world, history.TakeoverFinished)
        (exit_entry, *_) = select_entries(world, history.NodeExited)
        assert list_held_groups(world) == [takeover.group]
        assert 0.5 < measure_stall(world) < 0.55
        (notice,) = select_entries(world, history.NoticeReceived)
        appends = select_entries(world, history.AppendStarted)
        assert not [entry for entry in appends if notice.time < entry.time < exit_entry.time]


def test_shadow_that_catches_up_leaves_almost_no_transfer():
    for world in run_long_transfers(NOTICE):
        assert list_methods(world) == ["live"]
        assert measure_stall(world) < 0.1


def test_shadow_that_is_still_behind_at_the_end_of_the_slack_is_awaited():
    for world in run_long_transfers(NOTICE, catch_up_rate=0.05):
        assert list_methods(world) == ["live"]
        assert 0.1 < measure_stall(world) < 0.35


@pytest.mark.parametrize(
    ("faults", "catch_up_rate"),
    [((Fault(20, "divergence", "target", trigger="StartShadow", delay=1),), 0.3), ((), -0.2)],
    ids=["diverging", "slow"],
)
def test_useless_shadow_costs_no_more_than_the_changed_pages(faults, catch_up_rate):
    for world in run_long_transfers(NOTICE, *faults, catch_up_rate=catch_up_rate):
        assert select_entries(world, history.ShadowStarted)
        assert list_methods(world) == ["copy"]
        assert measure_stall(world) < 0.55


@pytest.mark.parametrize(
    "fault",
    [
        Fault(20, "obstacle", "source", 7, "takeover"),
        Fault(20, "slow_inbound", "target", 60, "PauseLinks"),
    ],
    ids=lambda fault: fault.kind,
)
def test_switch_that_cannot_end_becomes_a_hold_with_a_commit(fault):
    for world in run_long_transfers(NOTICE, fault, uses_shadows=False, slow_link_factor=30):
        holds = (entry for entry in select_entries(world, history.Captured) if entry.is_hold)
        assert {entry.checkpoint_id for entry in holds} & {
            record.checkpoint_id for record in world.store.records
        }


@pytest.mark.parametrize("selector", ["source", "target", "coordinator"])
@pytest.mark.parametrize("trigger", TAKEOVER_TRIGGERS)
def test_loss_of_a_node_in_each_phase(selector, trigger):
    fault = Fault(20, "silent_kill", selector, trigger=trigger)
    worlds = run_long_transfers(NOTICE, fault, seed_count=1, forbidden_counts=("relaunch_count",))
    assert len(select_entries(worlds[0], history.FaultInjected)) == 2
    if selector == "target" and trigger != "Resume":
        assert list_counts(worlds, "rollback_count") == [0]


@pytest.mark.parametrize(
    ("mutate", "promise"),
    [(mutations.switch_before_drain, "P3"), (mutations.resume_shadow_without_load, "P2")],
)
def test_defect_of_a_switch_is_caught(monkeypatch, mutate, promise):
    mutate(monkeypatch)
    with pytest.raises(InvariantError, match=f"^{promise}"):
        run_long_transfers(NOTICE, wire_seconds=1.0, seed_count=6)


@pytest.mark.parametrize("gap_seconds", [0.1, 1.5])
@pytest.mark.parametrize("uses_shadows", [False, True])
def test_staggered_burst_with_enough_spares_holds_once(gap_seconds, uses_shadows):
    for world in run_seeds(
        *(Fault(20 + gap_seconds * index, "reclaim", f"node-{index}", 40) for index in (1, 2, 3)),
        group_count=8,
        spare_count=3,
        setup_seconds=4.0,
        transfer_seconds=1.0,
        step_count=100,
        settings={"checkpoint_interval_seconds": None, "uses_shadows": uses_shadows},
        forbidden_counts=LOSS_COUNTS,
    ):
        assert len(select_entries(world, history.TakeoverFinished)) >= 2
        captures = select_entries(world, history.Captured)
        assert len({entry.checkpoint_id for entry in captures if entry.is_hold}) == 1


@pytest.mark.parametrize("side", ["source", "target"])
@pytest.mark.parametrize("kind", ["kill", "silent_kill"])
def test_loss_of_either_side_at_any_point(side, kind):
    for index in range(12):
        worlds = run_seeds(
            Fault(5, "reclaim", "node-1", 12),
            Fault(4, kind, side, trigger="takeover", delay=0.25 * index),
            seed_count=1,
        )
        assert len(select_entries(worlds[0], history.FaultInjected)) == 2
        assert list_counts(worlds, "relaunch_count") == [0]


def test_slow_links_of_other_nodes_do_not_prevent_a_shadow():
    """All nodes but the new spare, `node-4`, have measured 2.7 times its transfer time."""
    slow_ids = tuple(f"node-{index}" for index in range(4))
    faults = (Fault(1, "drain", "spare"), Fault(55, "reclaim", "follower", 15 * TRANSFER_SECONDS))
    for world in run_long_transfers(*faults, slow_node_ids=slow_ids, slow_link_factor=2.7):
        assert list_methods(world) == ["live"]
        assert measure_stall(world) < 0.1


@pytest.mark.parametrize(("catch_up_rate", "method"), [(0.0, "copy"), (0.5, "live")])
def test_group_leaves_early_in_a_long_notice_once_its_shadow_gains_no_more(catch_up_rate, method):
    notice = Fault(20, "reclaim", "follower", 120)
    for world in run_long_transfers(notice, catch_up_rate=catch_up_rate):
        assert list_methods(world) == [method]
        assert measure_delay(world, history.TakeoverFinished) < 5 * TRANSFER_SECONDS


@pytest.mark.parametrize("notice_seconds", [7, 10, 14, 25, 45])
def test_reclaim_after_an_allocation_that_no_commit_has(notice_seconds):
    notice = Fault(20, "reclaim", "follower", notice_seconds)
    for world in run_long_transfers(notice, allocation_iteration=35):
        assert len(world.small_ids) == 2
        if notice_seconds == 45:
            assert list_methods(world) == ["live"]
            assert measure_stall(world) < 0.1


@pytest.mark.parametrize("spare_count", [1, 2])
def test_source_that_holds_an_address_ends_after_a_commit_and_before_the_load(spare_count):
    for world in run_long_transfers(NOTICE, has_host_address=True, spare_count=spare_count):
        assert list_methods(world) == ["pause"]
        seconds = measure_delay(world, history.Captured, lambda entry: entry.is_hold)
        assert seconds < 2 * TRANSFER_SECONDS  # The refused preload is not awaited.


@pytest.mark.parametrize(("node_count", "expected_counts"), [(64, [1, 1]), (4000, [2])])
def test_takeover_waits_for_the_next_notice_only_if_notices_are_frequent(
    node_count, expected_counts
):
    faults = (Fault(time, "reclaim", "unwarned", 120) for time in (40, 90))
    scenario = create_fleet(
        faults, node_count, group_count=6, spare_count=2, step_count=200, catch_up_rate=0.0
    )
    world = run_scenario(replace(scenario, forbidden_counts=LOSS_COUNTS))
    times = [round(entry.time / 10) for entry in select_entries(world, history.TakeoverFinished)]
    assert list(Counter(times).values()) == expected_counts


def test_useless_shadows_become_rare():
    faults = (Fault(20 + 20 * index, "reclaim", "follower", 45) for index in range(5))
    (world,) = run_long_transfers(*faults, catch_up_rate=0.0, seed_count=1, group_count=8)
    assert list_methods(world) == 5 * ["copy"]
    assert len(select_entries(world, history.ShadowStarted)) == 3


@pytest.mark.parametrize("allocation_iteration", [0, 35])
def test_takeover_waits_for_no_checkpoint_while_an_append_is_undecided(allocation_iteration):
    faults = (Fault(19, "store_outage", duration=60), Fault(20, "reclaim", "coordinator", 120))
    for world in run_long_transfers(*faults, allocation_iteration=allocation_iteration):
        assert measure_delay(world, history.TakeoverFinished) < 3 * TRANSFER_SECONDS


def test_shadow_that_reports_no_lag_is_not_awaited(monkeypatch):
    monkeypatch.setattr(Shadow, "get_lag", lambda shadow: None)
    for world in run_long_transfers(Fault(20, "reclaim", "follower", 120)):
        assert list_methods(world) == ["copy"]
        assert measure_delay(world, history.TakeoverFinished) < 4 * TRANSFER_SECONDS
