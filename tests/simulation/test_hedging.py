"""A late copy is hedged. Transfers take `TRANSFER_SECONDS`, or five times that on a slow path."""

import pytest

from tests.simulation.run import run_seeds, select_entries
from tests.simulation.scenarios import LOSS_COUNTS, Fault
from tideover.protocol import history

TRANSFER_SECONDS = 8.0


def run_job(*faults, **settings):
    (world,) = run_seeds(
        *faults,
        group_count=6,
        step_count=200,
        step_seconds=2.0,
        time_spread=0.05,
        transfer_seconds=TRANSFER_SECONDS,
        slow_link_factor=5,
        settings={
            "checkpoint_interval_seconds": 90.0,
            "max_loss_seconds": 900.0,
            "store_interval_seconds": 9000.0,
        },
        forbidden_counts=LOSS_COUNTS,
        seed_count=1,
        **settings,
    )
    return world


def list_latencies(world):
    """Return the time from each periodic capture to its commit, in transfers."""
    times = {item.checkpoint_id: item.time for item in select_entries(world, history.Captured)}
    return [
        (item.time - times[item.checkpoint_id]) / TRANSFER_SECONDS
        for item in select_entries(world, history.RecordAppended)
        if item.kind == "commit" and item.level == "memory" and 1 < item.step < 200
    ]


def list_paths(world):
    held = select_entries(world, history.BundleHeld)
    return {(item.source, item.node_id) for item in held if item.source.startswith("node-")}


@pytest.fixture(scope="module")
def usual_paths():
    return list_paths(run_job())


def test_job_without_a_slow_path_keeps_one_partner_per_node(usual_paths):
    assert len(usual_paths) == 6


def test_slow_path_delays_no_commit_by_more_than_a_second_copy(usual_paths):
    latencies = list_latencies(run_job(slow_paths=(min(usual_paths),)))
    assert len(latencies) >= 3
    assert max(latencies) < 2.5


def test_slow_source_is_not_hedged_again_after_a_hedge_has_lost():
    latencies = list_latencies(run_job(slow_paths=(("node-1", None),), is_link_shared=True))
    assert len(latencies) >= 3
    assert max(latencies) < 5.5


def test_copy_that_ends_before_a_whole_one_could_is_not_hedged():
    """A hedge would halve the rest of the slowest link's copy, which takes 1.8 transfers."""
    world = run_job(link_factors=(1, 1, 1, 1, 1, 1.8, 1), is_link_shared=True)
    assert len(list_latencies(world)) >= 3
    assert max(list_latencies(world)) < 1.85


def test_hedge_that_cannot_win_is_withdrawn():
    world = run_job(link_factors=(1, 1, 1, 1, 1, 4, 1), is_link_shared=True)
    assert max(list_latencies(world)) < 4.3


def test_node_that_lost_to_a_hedge_gets_no_first_copy():
    notice = Fault(130, "reclaim", "node-0", 30)
    world = run_job(notice, slow_node_ids=("node-5",), spare_count=0, boot_seconds=60)
    notice_time = select_entries(world, history.NoticeReceived)[0].time
    assert [
        item.node_id
        for item in select_entries(world, history.BundleHeld)
        if item.source == "node-0" and item.time > notice_time
    ] not in ([], ["node-5"])
