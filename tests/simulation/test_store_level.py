"""Flushes and restores that last longer than the time between reclaims must not start over."""

import dataclasses

import pytest

from tests.simulation.run import run_scenario
from tests.simulation.scenarios import LOSS_COUNTS, Fault, Scenario
from tests.simulation.test_scenarios import select_entries
from tideover.protocol import history
from tideover.protocol.coordinator import transfers

GROUP_COUNT = 6
BUNDLE_SECONDS = 4.0
SEEDS = range(3)
# A flush takes 24 s, and ten checkpoints commit during it.
SCENARIO = Scenario(
    group_count=GROUP_COUNT,
    spare_count=2,
    step_count=70,
    step_seconds=0.8,
    store_bundle_seconds=BUNDLE_SECONDS,
    is_link_shared=True,
    settings={"store_interval_seconds": 4.0},
)


@pytest.fixture(autouse=True)
def stagger_uploads(monkeypatch):
    monkeypatch.setattr(transfers, "MAX_BACKGROUND_UPLOADS", 2)


def run_with_faults(seed, faults, **changes):
    return run_scenario(dataclasses.replace(SCENARIO, seed=seed, faults=tuple(faults), **changes))


def create_flush_fault(delay, kind, selector="random", duration=8.0):
    return Fault(0, kind, selector, duration, trigger="store_flush", delay=delay)


def list_uploaded_ids(world):
    launch_ids = {entry.launch_id for entry in select_entries(world, history.InstanceStarted)}
    entries = select_entries(world, history.UploadStarted)
    return [entry.checkpoint_id for entry in entries if entry.checkpoint_id not in launch_ids]


def check_first_flush_finishes(world, max_upload_count):
    uploaded_ids = list_uploaded_ids(world)
    stored = next(filter(None, (record.newest_store_commit for record in world.store.records)))
    assert stored.checkpoint_id == uploaded_ids[0]
    assert uploaded_ids.count(stored.checkpoint_id) <= max_upload_count


@pytest.mark.parametrize("seed", SEEDS)
def test_flush_outlasts_the_reclaims_of_its_holders_and_coordinators(seed):
    faults = [
        create_flush_fault(3 + 4 * index, "reclaim", selector)
        for index, selector in enumerate(["coordinator", "follower"] * 2)
    ]
    world = run_with_faults(seed, faults, forbidden_counts=LOSS_COUNTS)
    check_first_flush_finishes(world, GROUP_COUNT + len(faults))


@pytest.mark.parametrize("kind", ["kill", "silent_kill"])
@pytest.mark.parametrize("seed", SEEDS)
def test_elected_coordinator_continues_the_flush(seed, kind):
    world = run_with_faults(seed, [create_flush_fault(10, kind, "coordinator")])
    check_first_flush_finishes(world, GROUP_COUNT + 3)


@pytest.mark.parametrize("seed", SEEDS)
def test_flush_outlasts_the_reclaim_of_both_holders(seed):
    fault = create_flush_fault(5, "reclaim", "node_and_replica", 4.0)
    world = run_with_faults(seed, [fault], forbidden_counts=LOSS_COUNTS)
    check_first_flush_finishes(world, GROUP_COUNT + 2)


@pytest.mark.parametrize("seed", SEEDS)
def test_flush_waits_for_holders_that_reconnect(seed):
    world = run_with_faults(seed, [create_flush_fault(5, "connection_reset", "all")])
    check_first_flush_finishes(world, GROUP_COUNT + 2)


@pytest.mark.parametrize("seed", SEEDS)
def test_flush_of_a_lost_bundle_is_replaced(seed):
    world = run_with_faults(seed, [create_flush_fault(5, "kill", "all")])
    lost_id = list_uploaded_ids(world)[0]
    stored = [record.newest_store_commit for record in world.store.records]
    assert lost_id not in [commit.checkpoint_id for commit in stored if commit]
    assert lost_id not in [key[0] for key in world.store.bundles]
    assert world.store.records[-1].flush is None
