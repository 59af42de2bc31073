"""Drains and requested checkpoints. `node-0` to `node-2` run the ranks at first."""

import pytest
from msgspec.structs import replace

from tests.simulation.invariants import Invariants
from tests.simulation.run import SEED_COUNT, list_counts, run_seeds, select_entries
from tests.simulation.scenarios import LOSS_COUNTS, Fault, Scenario
from tests.simulation.world import World
from tideover.protocol import history
from tideover.protocol.coordinator.membership import Members

RARE_CHECKPOINTS = {
    "checkpoint_interval_seconds": 100.0,
    "store_interval_seconds": 100.0,
    "max_loss_seconds": 600.0,
}


def list_dismissed_ids(world):
    exits = select_entries(world, history.NodeExited)
    return [entry.node_id for entry in exits if entry.reason == "dismissed"]


@pytest.mark.parametrize("selector", ["coordinator", "follower"])
def test_drained_node_exits_and_no_step_is_repeated(selector):
    worlds = run_seeds(
        Fault(3, "drain", selector),
        spare_count=0,
        step_count=50,
        forbidden_counts=LOSS_COUNTS,
    )
    assert list_counts(worlds, "takeover_count") == [1] * SEED_COUNT
    for world in worlds:
        assert list_dismissed_ids(world) == [select_entries(world, history.DrainChanged)[0].node_id]


def test_drain_without_a_replacement_neither_holds_the_job_nor_uses_the_store():
    for world in run_seeds(
        Fault(0, "capacity_outage", duration=100),
        Fault(2, "drain", "all"),
        group_count=2,
        spare_count=0,
        settings={"store_interval_seconds": 100.0, "max_loss_seconds": 6.0},
        forbidden_counts=LOSS_COUNTS,
    ):
        assert not list_dismissed_ids(world)
        assert not any(entry.is_hold for entry in select_entries(world, history.Captured))
        commits = [item.newest_commit for item in world.store.records if item.kind == "commit"]
        assert all(
            commit.level == "memory" or commit.stage in ("return", "epilogue") for commit in commits
        )


def test_notice_takes_the_only_spare_from_a_drain():
    for world in run_seeds(
        Fault(0, "capacity_outage", duration=100),
        Fault(4, "drain", "node-1"),
        Fault(4.05, "reclaim", "node-2", 12),
        setup_seconds=2.0,
        step_count=60,
        forbidden_counts=LOSS_COUNTS,
    ):
        assert "node-1" not in list_dismissed_ids(world)
        assert not select_entries(world, history.CapacityChanged)


@pytest.mark.parametrize(("selector", "is_exempt"), [("all", True), ("coordinator", False)])
def test_reclaim_in_a_store_outage_costs_steps_only_if_drains_took_every_spare(selector, is_exempt):
    for world in run_seeds(
        Fault(0, "capacity_outage", duration=40),
        Fault(1, "drain", selector),
        Fault(8, "store_outage", duration=15),
        Fault(9, "reclaim", "coordinator", 12),
        group_count=1,
        spare_count=2,
        step_count=80,
        forbidden_counts=LOSS_COUNTS,
    ):
        assert world.are_spares_drained == is_exempt


@pytest.mark.parametrize(
    "faults",
    [
        (),
        (Fault(4, "kill", "coordinator", trigger="store_flush"),),
        (Fault(4, "drain", "coordinator"),),
        (Fault(4, "store_outage", duration=5),),
    ],
)
def test_requested_checkpoint_reaches_the_store(faults):
    for world in run_seeds(
        Fault(4.1, "save_request"), *faults, step_count=80, settings=RARE_CHECKPOINTS
    ):
        [(_, step)] = world._injector.saves
        assert 5 < step < 80


def test_requested_checkpoint_includes_undone_steps_after_every_survivor_has_moved():
    for world in run_seeds(
        Fault(40, "kill", "node-1"),
        Fault(47, "drain", "node-0"),
        Fault(47, "drain", "node-2"),
        Fault(58, "drain", "coordinator"),
        Fault(64, "save_request"),
        spare_count=3,
        step_count=220,
        settings=RARE_CHECKPOINTS,
    ):
        loads = select_entries(world, history.Loaded)
        [(_, step)] = world._injector.saves
        assert len(list_dismissed_ids(world)) == 3
        assert max(load.interrupted_step or 0 for load in loads) <= step < 220


def list_unpaused_hosts(world):
    return [host for host in world.get_live_hosts() if not host.pause_count]


@pytest.mark.parametrize("selector", ["coordinator", "node-1"])
@pytest.mark.parametrize("kind", ["kill", "silent_kill", "drain"])
def test_stop_request_outlives_the_node_that_took_it(selector, kind):
    faults = (Fault(4, "stop", selector), Fault(4.1, kind, selector))
    for world in run_seeds(*faults, upload_seconds=2.0, step_count=60):
        assert [record.kind for record in world.store.records].count("stop") == 1


def test_stop_request_outlives_all_nodes():
    faults = (Fault(4, "stop", "node-1"), Fault(4.2, "kill", "all"))
    for world in run_seeds(*faults, upload_seconds=2.0, step_count=60):
        assert [record.kind for record in world.store.records].count("stop") == 1


def test_run_that_starts_after_an_unfinished_stop_is_not_stopped():
    faults = (Fault(4, "stop", "node-1"), Fault(4.2, "kill", "all"))
    world = World(Scenario(faults=faults, upload_seconds=2.0, step_count=60))
    while not select_entries(world, history.NodeKilled):
        world.run_next()
    assert world.store.records[-1].stop_request_index is not None
    world._start_index = world.store.records[-1].index
    world.run()
    assert "stop" not in [record.kind for record in world.store.records]


@pytest.mark.parametrize("selector", ["coordinator", "node-1"])
def test_node_that_was_paused_during_a_stop_does_not_stop_the_next_run(selector, monkeypatch):
    # The user resumes the job without waiting for the paused node.
    monkeypatch.setattr(World, "list_awaited_hosts", list_unpaused_hosts)
    faults = (Fault(4, "stop", selector), Fault(4.1, "pause", selector, duration=25))
    for world in run_seeds(*faults, step_count=120):
        assert [record.kind for record in world.store.records].count("stop") == 1
        assert world.store.records[-1].run_index == 1


def test_new_coordinator_reports_state_sizes_and_copies_in_the_store(monkeypatch):
    statuses = []
    monkeypatch.setattr(Invariants, "check_status", lambda _, status: statuses.append(status))
    faults = Fault(4, "save_request"), Fault(12, "kill", "coordinator")
    run_seeds(*faults, step_count=120, settings=RARE_CHECKPOINTS)
    nodes = [
        node
        for status in statuses
        if status.sudden_loss_count and status.state == "running"
        if 0 < status.store_step == status.committed_step
        for node in status.nodes
        if node.ranks
    ]
    assert nodes
    assert all(node.state_bytes and node.is_in_store for node in nodes)


def test_checkpoint_request_returns_while_the_job_is_paused():
    for world in run_seeds(
        Fault(0, "capacity_outage", duration=40),
        Fault(2, "reclaim", "follower", 6),
        Fault(15, "save_request"),
        spare_count=0,
        step_count=50,
        settings=RARE_CHECKPOINTS,
    ):
        [(time, _)] = world._injector.saves
        assert time < 40


def test_work_at_risk_is_at_most_the_time_since_the_committed_cut(monkeypatch):
    statuses = []
    monkeypatch.setattr(Invariants, "check_status", lambda _, status: statuses.append(status))
    get_costs = Members.get_highest_costs
    monkeypatch.setattr(
        Members, "get_highest_costs", lambda self: replace(get_costs(self), step_seconds=100.0)
    )
    run_seeds(step_count=100, settings={"max_loss_seconds": 3600.0})
    seconds = [status.seconds_at_risk for status in statuses if status.committed_step]
    assert 0 < max(seconds) < 10


def test_work_at_risk_does_not_depend_on_the_estimated_step_time(monkeypatch):
    statuses = []
    monkeypatch.setattr(Invariants, "check_status", lambda _, status: statuses.append(status))
    get_costs = Members.get_highest_costs
    monkeypatch.setattr(
        Members, "get_highest_costs", lambda self: replace(get_costs(self), step_seconds=1e-6)
    )
    run_seeds(step_count=100, settings=RARE_CHECKPOINTS)
    assert max(status.seconds_at_risk for status in statuses) > 1
