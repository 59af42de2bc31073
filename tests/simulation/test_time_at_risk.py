"""FLEET-2: the time at risk stays below the bound. `check_risk` requires that in every run."""

from dataclasses import replace

import pytest

from tests.simulation import mutations
from tests.simulation.invariants import InvariantError
from tests.simulation.run import list_counts, run_scenario, select_entries
from tests.simulation.scenarios import (
    FIRST_SLOW_COMMIT_SEED,
    LOSS_COUNTS,
    Fault,
    Scenario,
    generate_scenario,
)
from tests.simulation.test_job_end import run_until
from tests.simulation.world import World
from tideover.protocol import history

MAX_LOSS_SECONDS = 12.0
FAULT_SECONDS = 5000
# A copy on a slow link takes 100 s.
SCENARIO = Scenario(
    step_count=150,
    time_spread=0.1,
    is_link_shared=True,
    slow_link_factor=500,
    settings={"max_loss_seconds": MAX_LOSS_SECONDS},
)
OUTAGE = replace(SCENARIO, faults=(Fault(5, "read_only_store", "all", 100),))
OUTAGE_AFTER_OBSTACLE = replace(
    SCENARIO, faults=(Fault(1, "obstacle", "owner", 5), Fault(15, "read_only_store", "all", 100))
)
TAKEOVER_IN_OUTAGE = replace(
    OUTAGE,
    group_count=1,
    spare_count=2,
    faults=(*OUTAGE.faults, Fault(10, "reclaim", "owner", 12)),
)


def list_problems(world, text):
    return [item.message for item in select_entries(world, history.Problem) if text in item.message]


def get_status(world):
    (host,) = (host for host in world.get_live_hosts() if host.machine.coordinator)
    return host.machine.get_status(world.now + host._monotonic_offset)


@pytest.mark.parametrize("kind", ["store_outage", "read_only_store"])
def test_job_waits_for_a_store_that_takes_no_record_and_says_so(kind):
    world = World(replace(SCENARIO, faults=(Fault(5, kind, "all", 100),)))
    run_until(world, lambda: world.now > 30)
    status = get_status(world)
    assert status.state == "paused"
    assert "--max-loss 12s: the store has not confirmed a record" in status.message
    assert MAX_LOSS_SECONDS / 2 < status.seconds_at_risk < MAX_LOSS_SECONDS
    world.run()
    assert list_problems(world, "waits for a commit")
    assert list_counts([world], "recomputed_step_count") == [0]


def test_ranks_wait_without_a_coordinator():
    world = World(OUTAGE)
    run_until(world, lambda: world.now > 7)
    (host,) = (host for host in world.get_live_hosts() if host.machine.coordinator)
    host.machine.coordinator.poll = lambda now: None
    run_until(world, lambda: world.now > 60)
    step = select_entries(world, history.StepReached)[-1].step
    steps_at_risk = step - world.store.records[-1].newest_commit.step
    assert 0 < steps_at_risk * SCENARIO.step_seconds < MAX_LOSS_SECONDS


@pytest.mark.parametrize("group_count", [2, 3, 6])
@pytest.mark.parametrize("kind", ["slow_link", "slow_outbound"])
@pytest.mark.parametrize("selector", ["follower", "coordinator"])
def test_node_that_sends_slowly_is_evicted(selector, kind, group_count):
    fault = Fault(5, kind, selector, FAULT_SECONDS)
    world = run_scenario(replace(SCENARIO, group_count=group_count, faults=(fault,)))
    (node_id,) = select_entries(world, history.FaultInjected)[0].member_ids
    is_spare = node_id not in {item.node_id for item in select_entries(world, history.Resumed)}
    evictions = [message.split(":")[0] for message in list_problems(world, "its link is slow")]
    assert evictions == ([] if is_spare else [f"evicting {node_id}"])
    assert world.now < 150
    assert list_counts([world], "revocation_count") == [0]


def test_node_that_sends_slowly_is_evicted_later_without_a_spare():
    fault = Fault(5, "slow_link", "follower", FAULT_SECONDS)
    world = run_scenario(replace(SCENARIO, group_count=4, spare_count=0, faults=(fault,)))
    (message,) = list_problems(world, "its link is slow")
    assert "has waited 48" in message


@pytest.mark.parametrize("group_count", [2, 3, 6])
def test_copies_avoid_a_node_that_receives_slowly(group_count):
    fault = Fault(5, "slow_inbound", "follower", FAULT_SECONDS)
    scenario = replace(SCENARIO, group_count=group_count, forbidden_counts=LOSS_COUNTS)
    world = run_scenario(replace(scenario, faults=(fault,)))
    assert not select_entries(world, history.Problem)


@pytest.mark.parametrize("group_count", [2, 6])
def test_slow_network_evicts_no_node(group_count):
    scenario = replace(SCENARIO, group_count=group_count, forbidden_counts=LOSS_COUNTS)
    world = run_scenario(replace(scenario, faults=(Fault(5, "slow_link", "all", 400),)))
    assert list_problems(world, "are not yet on another node")
    assert not list_problems(world, "evicting")


def test_hang_is_found_although_the_other_ranks_pause():
    settings = SCENARIO.settings | {"step_timeout_seconds": 3 * MAX_LOSS_SECONDS}
    world = World(replace(SCENARIO, settings=settings))
    run_until(world, lambda: world.now > 5)
    instance = next(item for host in world.get_live_hosts() for item in host.instances.values())
    run_until(world, lambda: instance.image.point == "compute")
    instance.is_hung = True
    world.run()
    assert list_problems(world, "made no progress")


@pytest.mark.parametrize(
    ("mutate", "scenario"),
    [
        (mutations.never_pause, OUTAGE),
        (mutations.pause_later, OUTAGE_AFTER_OBSTACLE),
        (mutations.count_capture_as_commit, OUTAGE),
        (mutations.forget_risk_in_takeover, TAKEOVER_IN_OUTAGE),
    ],
    ids=lambda item: getattr(item, "__name__", ""),
)
def test_simulator_catches_the_defect(monkeypatch, mutate, scenario):
    scenario = replace(scenario, settings=scenario.settings | {"checkpoint_interval_seconds": 5.0})
    run_scenario(scenario)
    mutate(monkeypatch)
    with pytest.raises(InvariantError, match=r"^P4: .* at risk"):
        run_scenario(scenario)


@pytest.mark.parametrize("offset", [1005, 1112, 1311, 2160])
def test_seed_that_has_failed(offset):
    world = run_scenario(generate_scenario(FIRST_SLOW_COMMIT_SEED + offset))
    assert world.store.records[-1].kind == "finish"
