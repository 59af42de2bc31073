"""Faults between the decision on an outcome and its record."""

import pytest

from tests.simulation.invariants import Invariants
from tests.simulation.run import run_seeds, select_entries
from tests.simulation.scenarios import Fault, Scenario
from tests.simulation.test_operations import RARE_CHECKPOINTS
from tests.simulation.world import World
from tideover.protocol import history
from tideover.protocol.coordinator.finish import Finish
from tideover.protocol.coordinator.termination import Termination


def list_outcomes(world):
    return [record.outcome.state for record in world.store.records if record.outcome]


def run_until(world, predicate):
    while not predicate():
        assert world.now < 100
        world.run_next()


def lose_both_holders():
    fault = Fault(0, "kill", "node_and_replica", trigger="final_output", delay=3)
    return run_seeds(fault, group_count=4, store_bundle_seconds=3.0, step_count=10)


def test_final_state_is_computed_again_after_loss_of_both_holders():
    for world in lose_both_holders():
        assert "revoke" in [record.kind for record in world.store.records]
        assert world.store.records[-1].newest_store_commit.is_final


def test_checker_finds_finish_without_final_state(monkeypatch):
    monkeypatch.setattr(Termination, "withdraw_finish", lambda _: None)
    monkeypatch.setattr(Finish, "lacks_final_state", lambda _: False)
    monkeypatch.setattr(Invariants, "check_append", lambda *_: None)
    with pytest.raises(AssertionError, match=r"check P3.*without its final state"):
        lose_both_holders()


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("loss", ["coordinator", "all", "all_with_resume", "in_store_outage"])
def test_failure_outlives_its_coordinator(loss, seed):
    world = World(
        Scenario(seed=seed, faults=(Fault(6, "program_error", "node-1"),), upload_seconds=8.0)
    )
    if loss == "in_store_outage":
        run_until(world, lambda: select_entries(world, history.FaultInjected))
        world.store.outage_count += 1
    run_until(world, lambda: any(h.machine.agent.directive.failure for h in world.hosts.values()))
    end_time = world.now + 0.5
    run_until(world, lambda: world.now > end_time)
    for host in world.get_live_hosts():
        if loss.startswith("all") or host.machine.coordinator:
            world.kill(host, is_silent=False)
    world.store.outage_count = 0
    if loss == "all_with_resume":
        world._start_index = world.store.records[-1].index
    world.run()
    assert list_outcomes(world) == ["failed", "finished"]


@pytest.mark.parametrize(
    "fault",
    [
        Fault(5, "store_partition", "coordinator", 500),
        Fault(5, "coordinator_link_failure", "spare", 500),
        Fault(7, "reclaim", "coordinator", 2),
    ],
    ids=lambda fault: fault.kind,
)
def test_stop_saves_current_step_despite_fault(fault):
    faults = (fault, Fault(6, "stop", "follower"))
    for world in run_seeds(*faults, settings=RARE_CHECKPOINTS, store_bundle_seconds=2.0):
        stop = next(record for record in world.store.records if record.outcome)
        assert stop.newest_store_commit.step > 10
        assert select_entries(world, history.JobEnded)[0].time < 100


def test_stop_saves_current_step_if_coordinator_and_successor_are_warned():
    notices = [Fault(8, "reclaim", f"node-{index}", 120) for index in range(3)]
    faults = (Fault(6, "stop", "follower"), *notices)
    for world in run_seeds(*faults, group_count=4, settings=RARE_CHECKPOINTS, transfer_seconds=4.0):
        stop = next(record for record in world.store.records if record.outcome)
        assert stop.newest_store_commit.step > 10


def test_checkpoint_request_during_stop_is_not_answered_with_older_step():
    faults = (Fault(1, "save_request"), Fault(8, "stop", "coordinator"))
    world = World(Scenario(faults=faults, settings=RARE_CHECKPOINTS, transfer_seconds=1.0))
    run_until(world, lambda: world.now > 8 and not world.hosts["node-1"].instances)
    follower = next(host for host in world.get_live_hosts() if not host.machine.coordinator)
    leader = next(host for host in world.get_live_hosts() if host.machine.coordinator)
    world.kill(follower, is_silent=False)
    while leader.is_alive:
        assert leader.machine.request_save(None, 0).stored_step is None
        world.run_next()


def test_abandoned_flush_is_deleted_before_the_last_one_is_stored():
    def list_stored_ids():
        return {checkpoint_id for checkpoint_id, _ in world.store.bundles}

    world = World(Scenario(group_count=6, upload_seconds=10.0, step_count=200))
    records = world.store.records
    run_until(
        world, lambda: records[-1].flush and records[-1].flush.checkpoint_id in list_stored_ids()
    )
    flush_id = records[-1].flush.checkpoint_id
    world._injector._fire(Fault(0, "stop"))
    run_until(world, lambda: records[-1].newest_commit.checkpoint_id in list_stored_ids())
    assert flush_id not in list_stored_ids()


def test_exit_of_the_ranks_does_not_wait_for_an_earlier_checkpoint():
    settings = {"checkpoint_interval_seconds": 10.0, "max_loss_seconds": 600.0}
    for world in run_seeds(
        boundary_stride=0, step_count=60, transfer_seconds=8.0, settings=settings
    ):
        captures = select_entries(world, history.Captured)
        recorded_ids = {record.checkpoint_id for record in world.store.records}
        final_id = world.store.records[-1].newest_commit.checkpoint_id
        final_time = min(entry.time for entry in captures if entry.checkpoint_id == final_id)
        assert final_time - select_entries(world, history.StepReached)[-1].time < 1
        assert {entry.checkpoint_id for entry in captures} - recorded_ids
