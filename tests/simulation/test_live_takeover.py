"""Live takeover under each of its faults. `node-3` is the spare."""

import pytest

from tests.simulation.run import list_counts, run_seeds, select_entries
from tests.simulation.scenarios import LOSS_COUNTS, Fault, Scenario
from tests.simulation.world import World
from tideover.protocol import history

LIVE = {"takeover_method": "live"}


def list_methods(worlds):
    return [
        entry.method
        for world in worlds
        for entry in select_entries(world, history.TakeoverFinished)
    ]


@pytest.mark.parametrize(
    ("method", "transfer_seconds", "expected"),
    [("live", 0.2, "live"), ("copy", 0.6, "copy"), ("auto", 0.2, "copy"), ("auto", 0.6, "live")],
)
def test_method_follows_the_setting_and_the_costs(method, transfer_seconds, expected):
    worlds = run_seeds(
        Fault(6, "reclaim", "node-1", 12),
        transfer_seconds=transfer_seconds,
        settings={"takeover_method": method},
        forbidden_counts=LOSS_COUNTS,
        seed_count=2,
    )
    assert list_methods(worlds) == [expected] * 2


@pytest.mark.parametrize(("log_share", "expected"), [(0.3, "live"), (0.4, "copy")])
def test_logs_that_would_take_over_half_of_the_link_select_the_copy(log_share, expected):
    worlds = run_seeds(
        Fault(6, "reclaim", "node-1", 12),
        step_seconds=0.4,
        transfer_seconds=0.6,
        log_share=log_share,
        forbidden_counts=LOSS_COUNTS,
        seed_count=2,
    )
    assert list_methods(worlds) == [expected] * 2


@pytest.mark.parametrize(
    ("slow_node_ids", "expected"), [(("node-0", "node-2"), "copy"), (("node-3",), "live")]
)
def test_only_a_slow_link_of_the_warned_node_s_holders_prevents_a_live_takeover(
    slow_node_ids, expected
):
    worlds = run_seeds(
        Fault(40, "reclaim", "node-1", 20),
        group_count=4,
        step_count=160,
        transfer_seconds=3.0,
        slow_node_ids=slow_node_ids,
        settings={"checkpoint_interval_seconds": 100.0, "max_loss_seconds": 600.0},
        forbidden_counts=LOSS_COUNTS,
        seed_count=2,
    )
    assert list_methods(worlds) == [expected] * 2


def test_very_slow_link_elsewhere_does_not_prevent_a_live_takeover():
    worlds = run_seeds(
        Fault(90, "reclaim", "node-1", 20),
        group_count=6,
        step_count=260,
        transfer_seconds=3.0,
        slow_node_ids=("node-3",),
        slow_link_factor=6,
        is_link_shared=True,
        settings={"checkpoint_interval_seconds": 200.0, "max_loss_seconds": 600.0},
        forbidden_counts=LOSS_COUNTS,
        seed_count=2,
    )
    assert list_methods(worlds) == ["live"] * 2


@pytest.mark.parametrize("method", ["live", "copy"])
def test_staggered_burst_with_enough_spares_holds_the_job_once(method):
    for world in run_seeds(
        *(Fault(20 + 1.5 * index, "reclaim", f"node-{index}", 40) for index in (1, 2, 3)),
        group_count=8,
        spare_count=3,
        setup_seconds=4.0,
        transfer_seconds=1.0,
        step_count=100,
        settings={"takeover_method": method, "checkpoint_interval_seconds": None},
        forbidden_counts=LOSS_COUNTS,
    ):
        assert len({entry.step for entry in select_entries(world, history.TakeoverFinished)}) == 1


@pytest.mark.parametrize("notice_time", [12, 12.7, 13.4])
def test_waves_do_not_share_the_link_with_a_periodic_checkpoint(notice_time):
    transfer_seconds = 1.5
    for world in run_seeds(
        Fault(notice_time, "reclaim", "node-1", 25),
        step_count=60,
        transfer_seconds=transfer_seconds,
        # This time scale makes automatic checkpoints run back to back.
        settings={"checkpoint_interval_seconds": None, "time_scale": 1e5},
        forbidden_counts=LOSS_COUNTS,
        seed_count=2,
    ):
        (takeover,) = select_entries(world, history.TakeoverFinished)
        starts = select_entries(world, history.PhaseStarted)
        *_, previous, hold = [
            entry for entry in starts if entry.time < takeover.time and entry.phase != "store_flush"
        ]
        assert (takeover.method, previous.phase, hold.phase) == ("live", "commit", "snapshot")
        assert hold.time - previous.time > transfer_seconds


def test_ranks_that_write_files_get_their_state_at_the_hold():
    worlds = run_seeds(
        Fault(6, "reclaim", "node-1", 12),
        write_probability=1.0,
        settings=LIVE,
        forbidden_counts=LOSS_COUNTS,
    )
    assert list_methods(worlds) == ["live"] * len(worlds)


@pytest.mark.parametrize("kind", ["broken_stream", "stalled_stream"])
def test_failed_stream_falls_back_to_stop_and_copy(kind):
    worlds = run_seeds(
        Fault(6, kind, "node-1", 12), step_count=60, settings=LIVE, forbidden_counts=LOSS_COUNTS
    )
    assert list_methods(worlds) == ["copy"] * len(worlds)


def test_hold_is_saved_when_a_shadow_lags_past_the_deadline():
    worlds = run_seeds(
        Fault(6, "reclaim", "node-1", 7),
        step_count=50,
        transfer_seconds=0.6,
        replay_time_factor=10,
        spare_count=1,
        settings=LIVE,
        forbidden_counts=LOSS_COUNTS,
    )
    assert list_counts(worlds, "takeover_count") == [1] * len(worlds)


@pytest.mark.parametrize("side", ["source", "target"])
@pytest.mark.parametrize("kind", ["kill", "silent_kill"])
def test_loss_of_either_side_at_any_point(side, kind):
    for index in range(12):
        worlds = run_seeds(
            Fault(5, "reclaim", "node-1", 12),
            Fault(4, kind, side, trigger="takeover", delay=0.25 * index),
            settings=LIVE,
            seed_count=1,
        )
        assert list_counts(worlds, "relaunch_count") == [0]


def test_divergence_fails_the_job_with_the_primary_state_in_the_store():
    for world in run_seeds(Fault(6, "divergence", "node-1", 12), settings=LIVE):
        end = next(record for record in world.store.records if record.outcome)
        assert (end.outcome.state, end.outcome.message) == ("failed", "injected divergence")
        end_time = select_entries(world, history.JobEnded)[0].time
        captures = select_entries(world, history.Captured)
        hold = [entry for entry in captures if entry.is_hold and entry.time < end_time][-1]
        assert end.newest_store_commit.checkpoint_id == hold.checkpoint_id


def test_diverged_standby_ends_the_job_only_after_all_groups_have_captured():
    """Its copy of one group's piece takes less time than a step of another group."""
    fault = Fault(6, "divergence", "node-2", 12)
    timing = {"step_seconds": 1.5, "transfer_seconds": 0.001, "message_delay_seconds": 0.001}
    for world in run_seeds(fault, settings=LIVE, **timing):
        end = next(record for record in world.store.records if record.outcome)
        end_time = select_entries(world, history.JobEnded)[0].time
        captures = select_entries(world, history.Captured)
        hold = [entry for entry in captures if entry.is_hold and entry.time < end_time][-1]
        assert end.newest_store_commit.checkpoint_id == hold.checkpoint_id


def test_notice_to_the_coordinator_does_not_turn_a_rehearsal_into_a_takeover():
    for seed in range(30):
        world = World(Scenario(seed=seed, store_latency_seconds=0.3))
        while not (world.entries and isinstance(world.entries[-1], history.Synchronized)):
            world.run_next()
        world._injector._fire(Fault(0, "reclaim", "coordinator", 12))
        world.run()
        assert len(list_methods([world])) == 1
