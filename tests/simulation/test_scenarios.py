"""Named races, each with the outcome that the protocol must reach.

A race depends on timing, so each scenario runs with several seeds. `node-0` to `node-2` run the
ranks at first, and `node-3` is the spare.
"""

import itertools
import pickle

import pytest

from tests.simulation.run import SEED_COUNT, list_counts, run_scenario, run_seeds, select_entries
from tests.simulation.scenarios import LOSS_COUNTS, Fault, Scenario
from tideover.analysis.summary import summarize
from tideover.protocol import events, history, instructions


def test_delegate_without_a_plan_adopts_the_running_ranks():
    worlds = run_seeds(
        Fault(3, "reclaim", "all", 12), group_count=1, spare_count=0, forbidden_counts=LOSS_COUNTS
    )
    assert list_counts(worlds, "takeover_count") == [1] * SEED_COUNT


def test_hold_survives_a_delegation_just_before_the_deadline():
    worlds = run_seeds(
        # The first replacement arrives between the last safe moment and the deadline.
        Fault(1.9, "capacity_outage", duration=11),
        Fault(2, "reclaim", "all", 12),
        boot_seconds=0.3,
        step_count=50,
        forbidden_counts=LOSS_COUNTS,
    )
    for world in worlds:
        captures = select_entries(world, history.Captured)
        assert len({capture.checkpoint_id for capture in captures if capture.is_hold}) == 1


def test_delegation_just_before_the_deadline_loses_no_step():
    worlds = run_seeds(
        Fault(2, "reclaim", "all", 12), boot_seconds=11, step_count=50, forbidden_counts=LOSS_COUNTS
    )
    # All replacements of seed 0 boot after the deadline, so it resumes its hold from the store.
    assert min(worlds[0].boot_durations[:4]) > 12
    (hold_step,) = {
        entry.step for entry in select_entries(worlds[0], history.Captured) if entry.is_hold
    }
    starts = select_entries(worlds[0], history.RecoveryFinished)
    assert [entry.step for entry in starts] == [0, hold_step]
    assert list_counts(worlds, "takeover_count") == [0] + [3] * (SEED_COUNT - 1)


def test_newcomer_does_not_depose_a_delegate_after_a_store_outage():
    worlds = run_seeds(
        # The undecided commit record keeps the delegate from appending its leader record.
        Fault(2, "store_outage", duration=10, trigger="commit"),
        Fault(2, "reclaim", "coordinator", 8, trigger="commit", delay=0.1),
        step_count=50,
        forbidden_counts=LOSS_COUNTS,
    )
    assert all(world.store.records[-1].ballot == (1, 1) for world in worlds)


@pytest.mark.parametrize(
    "faults",
    [
        # The coordinator's first read after the outage cannot show a heartbeat change.
        (
            Fault(3, "isolation", "coordinator", 25),
            Fault(3.2, "store_outage", duration=14),
        ),
        # The other holders still follow a coordinator that cannot learn of its successor.
        (
            Fault(3, "store_partition", "coordinator", 25),
            Fault(4, "isolation", "follower", 4),
        ),
    ],
    ids=["after_a_store_outage", "behind_a_deposed_coordinator"],
)
def test_live_holders_block_the_revocation(faults):
    worlds = run_seeds(*faults, spare_count=0, settings={"store_interval_seconds": 100})
    assert list_counts(worlds, "revocation_count") == [0] * SEED_COUNT


def test_cut_off_node_does_not_depose_a_healthy_coordinator():
    worlds = run_seeds(
        Fault(1, "isolation", "follower", 30), Fault(4, "store_outage", duration=8), step_count=80
    )
    assert all(world.store.records[-1].ballot == (1, 0) for world in worlds)


def test_paused_coordinator_wakes_after_its_successor_started():
    worlds = run_seeds(Fault(2, "pause", "coordinator", 12, trigger="commit"), step_count=50)
    assert all(world.store.records[-1].ballot == (2, 0) for world in worlds)
    assert list_counts(worlds, "revocation_count") == [0] * SEED_COUNT


def test_loss_of_every_node_resumes_from_the_store():
    for world in run_seeds(Fault(9, "silent_kill", "all")):
        assert select_entries(world, history.RecoveryFinished)[-1].step > 0
        assert any(entry.source == "store" for entry in select_entries(world, history.BundleHeld))


def test_loss_of_both_copies_revokes_explicitly():
    worlds = run_seeds(
        Fault(5, "kill", "node_and_replica"), settings={"store_interval_seconds": 100}
    )
    assert list_counts(worlds, "revocation_count") == [1] * SEED_COUNT


def test_squeeze_of_a_failure_domain_and_a_replica_pair_loses_nothing():
    worlds = run_seeds(
        Fault(2, "reclaim", "failure_domain", 12),
        Fault(3, "reclaim", "node_and_replica", 12),
        Fault(9, "reclaim", "newest", 12),
        group_count=16,
        failure_domain_count=4,
        boot_seconds=6,
        step_count=50,
        forbidden_counts=LOSS_COUNTS,
        seed_count=2,
    )
    assert min(list_counts(worlds, "takeover_count")) >= 4


def test_ranks_are_packed_without_capacity_and_move_back():
    worlds = run_seeds(
        Fault(2, "no_capacity", "follower", 24),
        spare_count=0,
        step_count=80,
        free_memory_bytes=10**9,
        forbidden_counts=LOSS_COUNTS,
        seed_count=2,
    )
    assert list_counts(worlds, "takeover_count") == [2, 2]


def test_first_replacement_of_a_batch_takes_no_second_group_within_the_pack_delay():
    pack_delay_seconds = 10.0
    for world in run_seeds(
        *(Fault(2, "reclaim", f"node-{number}", 8) for number in (1, 2, 3)),
        group_count=4,
        spare_count=0,
        boot_seconds=50,
        step_count=60,
        free_memory_bytes=10**9,
        settings={"pack_delay_seconds": pack_delay_seconds},
    ):
        first = select_entries(world, history.NodeStarted)[4]
        early_groups = {
            entry.group
            for entry in select_entries(world, history.InstanceStarted)
            if entry.node_id == first.node_id and entry.time < first.time + pack_delay_seconds
        }
        assert len(early_groups) <= 1


def test_old_instance_of_a_packed_group_causes_no_rollback():
    worlds = run_seeds(
        Fault(2, "no_capacity", "follower", 24),
        spare_count=0,
        step_count=80,
        free_memory_bytes=10**9,
        message_delay_seconds=0.3,
    )
    assert list_counts(worlds, "rollback_count") == [0] * SEED_COUNT


def test_last_safe_moment_leaves_time_for_the_upload_when_all_nodes_go():
    worlds = run_seeds(
        Fault(2, "reclaim", "all", 20), upload_seconds=3, boot_seconds=50, step_count=70
    )
    assert list_counts(worlds, "recomputed_step_count") == [0] * SEED_COUNT


def test_link_that_keeps_failing_gets_one_end_evicted():
    worlds = run_seeds(Fault(2, "link_failure", "follower", 1000), group_count=5)
    assert max(world.now for world in worlds) < 100
    problems = [entry for world in worlds for entry in select_entries(world, history.Problem)]
    assert any(problem.message.startswith("evicting") for problem in problems)


@pytest.mark.parametrize("selector", ["coordinator", "follower", "all"])
def test_reset_control_connection_costs_no_step(selector):
    for world in run_seeds(Fault(4, "connection_reset", selector), forbidden_counts=LOSS_COUNTS):
        assert not select_entries(world, history.NodeLost)


def test_second_loss_four_transfer_times_into_a_restore_revokes_nothing():
    run_seeds(
        Fault(20, "kill", "follower"),
        Fault(19, "kill", "source", trigger="restore", delay=4),
        group_count=4,
        spare_count=2,
        setup_seconds=12,
        transfer_seconds=1,
        is_link_shared=True,
        step_count=80,
        settings={"store_interval_seconds": 1000, "checkpoint_interval_seconds": 8},
        forbidden_counts=("revocation_count",),
    )


@pytest.mark.parametrize("selector", ["follower", "coordinator"])
def test_silent_loss_costs_less_than_the_timeout_and_one_transfer(selector):
    timeout_seconds, transfer_seconds = 5, 8
    for world in run_seeds(
        Fault(50, "silent_kill", selector),
        group_count=4,
        spare_count=1,
        setup_seconds=4,
        transfer_seconds=transfer_seconds,
        is_link_shared=True,
        step_count=150,
        settings={
            "failure_timeout_seconds": timeout_seconds,
            "checkpoint_interval_seconds": 100,
            "max_loss_seconds": 600,
        },
    ):
        (kill,) = select_entries(world, history.NodeKilled)
        resume_time = select_entries(world, history.RecoveryFinished)[-1].time
        assert resume_time - kill.time < timeout_seconds + transfer_seconds - 1


def test_spare_whose_load_never_ends_is_evicted():
    for world in run_seeds(
        Fault(6, "stuck_sandbox", "spare"), Fault(7, "reclaim", "follower", 6), step_count=60
    ):
        (problem,) = select_entries(world, history.Problem)
        assert problem.message.startswith("evicting")


def test_program_error_stops_the_job_and_the_resume_finishes_it():
    for world in run_seeds(Fault(4, "program_error", "follower")):
        outcomes = [entry.outcome.state for entry in select_entries(world, history.JobEnded)]
        assert outcomes == ["failed", "finished"]


def test_lost_message_ends_in_a_rollback():
    assert (
        list_counts(run_seeds(Fault(2, "lost_message", "follower")), "rollback_count")
        == [1] * SEED_COUNT
    )


def test_deadlock_ends_in_a_diagnosis():
    for world in run_seeds(Fault(2, "deadlock", "follower")):
        assert "allreduce" in select_entries(world, history.JobEnded)[0].outcome.message


def test_waking_coordinator_reports_no_loss_after_it_is_deposed():
    for world in run_seeds(Fault(4, "pause", "coordinator", 12), step_count=60):
        paused_id = select_entries(world, history.CoordinatorStarted)[0].node_id
        losses = select_entries(world, history.NodeLost)
        assert [entry.member_id for entry in losses] == [paused_id]


def test_coordinator_that_wakes_without_a_successor_waits_for_slow_reconnections():
    worlds = run_seeds(
        Fault(4, "pause", "coordinator", 2.5),
        Fault(6.3, "partition", "newest", 1.6),
        Fault(6.4, "connection_reset", "newest"),
        spare_count=0,
    )
    assert not any(select_entries(world, history.NodeLost) for world in worlds)


def test_new_coordinator_reports_its_predecessor_and_no_wait_for_the_spare():
    for world in run_seeds(Fault(5, "kill", "coordinator"), boot_seconds=20, seed_count=12):
        (killed,) = select_entries(world, history.NodeKilled)
        losses = select_entries(world, history.NodeLost)
        assert [entry.member_id for entry in losses] == [killed.member_id]
        assert not select_entries(world, history.CapacityChanged)


def test_wait_under_a_new_coordinator_is_counted_from_its_start():
    for world in run_seeds(Fault(5, "kill", "coordinator"), spare_count=0, boot_seconds=20):
        wait, end = select_entries(world, history.CapacityChanged)
        start_time = select_entries(world, history.RecoveryStarted)[0].time
        assert wait.time - wait.waited_seconds == pytest.approx(start_time)
        capacity_seconds = summarize(world.entries, "finished").lost_seconds.capacity
        assert capacity_seconds == pytest.approx(end.time - start_time)


@pytest.mark.parametrize("group_count", [2, 3])
def test_node_that_never_reaches_the_coordinator_again_is_replaced(group_count):
    fault = Fault(4, "coordinator_link_failure", "follower", 1000)
    for world in run_seeds(fault, group_count=group_count, spare_count=0, seed_count=3):
        reasons = [entry.reason for entry in select_entries(world, history.NodeExited)]
        assert reasons.count("unreachable") == 1
        assert world.now < 120


def test_cut_off_nodes_stay_while_they_have_the_only_copies():
    worlds = run_seeds(
        Fault(5, "isolation", "node_and_replica", 100),
        group_count=4,
        settings={"store_interval_seconds": 1000},
        forbidden_counts=("revocation_count",),
        seed_count=3,
    )
    # They put the commit into the store, and only then may they exit.
    for world in worlds:
        records = select_entries(world, history.RecordAppended)
        stored_at = min(item.time for item in records if item.level == "store" and item.step)
        assert all(entry.time > stored_at for entry in select_entries(world, history.NodeExited))
        assert "unreachable" in {item.reason for item in select_entries(world, history.NodeExited)}


def test_uploads_and_publications_leave_a_node_without_the_store():
    for world in run_seeds(Fault(1, "store_partition", "follower", 1000), step_count=70):
        commits = [record.newest_store_commit for record in world.store.records]
        assert any(commit and 1 < commit.step < 70 for commit in commits)
        assert world.now < 100


def test_state_stays_bounded_over_many_checkpoints_and_replacements():
    def measure_state_bytes(replacement_count):
        kinds = ["reclaim", "reclaim", "kill"] * replacement_count
        faults = [Fault(2 + 5 * i, kinds[i], "follower", 4) for i in range(replacement_count)]
        (world,) = run_seeds(
            *faults,
            step_count=12 * replacement_count,
            settings={"checkpoint_interval_seconds": 0.5},
            seed_count=1,
        )
        machine = world.hosts[world.store.records[-1].leader.node_id].machine
        return len(pickle.dumps(machine)), len(world.store.bundles)

    (short_bytes, _), (long_bytes, bundle_count) = map(measure_state_bytes, (10, 60))
    assert long_bytes < 1.25 * short_bytes
    assert bundle_count <= 3 * 5


def test_new_coordinator_does_not_wait_out_a_node_that_died_with_the_old_one():
    timeout_seconds = 60
    worlds = run_seeds(
        Fault(3, "kill", "coordinator"),
        Fault(3, "kill", "follower"),
        spare_count=2,
        settings={"failure_timeout_seconds": timeout_seconds, "replica_count": 3},
    )
    for world in worlds:
        assert select_entries(world, history.RecoveryFinished)[1].time < timeout_seconds / 2


@pytest.mark.parametrize("notice_times", [(12, 13.5), (12, 18), (12, 15, 19)])
def test_overlapping_notices_on_shared_links_repeat_no_step(notice_times):
    """The lab's times divided by 10, on so few nodes that copies must take turns."""
    worlds = run_seeds(
        *(Fault(time, "reclaim", f"node-{index}", 12) for index, time in enumerate(notice_times)),
        group_count=4,
        failure_domain_count=2,
        step_count=150,
        step_seconds=0.2,
        setup_seconds=4.5,
        transfer_seconds=1.3,
        is_link_shared=True,
        boot_seconds=15,
        poll_seconds=0.12,
        settings={"checkpoint_interval_seconds": 8.0, "pack_delay_seconds": None},
    )
    assert list_counts(worlds, "recomputed_step_count") == [0] * SEED_COUNT


def test_own_record_counts_as_durable_only_after_its_append_has_returned():
    """A read can see a record whose directory is not synced yet."""
    returned, early_read_count = set(), 0
    pending = {}

    def observe(now, node_id, item):
        nonlocal early_read_count
        match item:
            case instructions.Append(record=record):
                pending[node_id] = record
            case events.SlotFilled(record=record):
                returned.add((node_id, record.index))
            case events.StoreRead(tail=tail) if tail == pending.get(node_id):
                early_read_count += (node_id, tail.index) not in returned
            case history.RecordAppended():
                assert (node_id, item.index) in returned

    for seed in range(SEED_COUNT):
        returned.clear()
        run_scenario(Scenario(seed=seed, store_latency_seconds=0.6), observe)
    assert early_read_count


@pytest.mark.parametrize(
    ("checkpoint_seconds", "expected_state"), [(1000, "failed"), (2, "finished")]
)
def test_crashes_at_varying_steps_stop_the_job_only_without_commits(
    checkpoint_seconds, expected_state
):
    # Each attempt passes the step at which the one before failed.
    crash_times = itertools.accumulate(range(4, 28, 4))
    worlds = run_seeds(
        *(Fault(time, "rank_crash") for time in crash_times),
        step_count=250,
        spare_count=0,
        settings={
            "checkpoint_interval_seconds": checkpoint_seconds,
            "store_interval_seconds": 1000,
            "max_loss_seconds": 2000,
        },
        seed_count=2,
    )
    for world in worlds:
        outcome = next(record.outcome for record in world.store.records if record.outcome)
        assert outcome.state == expected_state
        assert ("6 attempts with no new checkpoint" in outcome.message) == (
            expected_state == "failed"
        )
