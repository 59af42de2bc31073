"""Races as exact event lists."""

import pytest
from msgspec.structs import replace

from tests.protocol.scripted_job import (
    COMMIT_ID,
    COMMITTED_STEP,
    GENERATION,
    HOST_IDS,
    LAUNCH_ID,
    MEASUREMENTS,
    ROUTES,
    ScriptedJob,
    create_commit,
)
from tideover.agent.process_usage import ActivityMeter, ProcessUsage
from tideover.protocol import history, instructions
from tideover.protocol.messages import Failure, LinkFailure
from tideover.protocol.records import Record
from tideover.protocol.steps import Stage

CRASH = Failure("crash", "killed by signal 9")


def list_problems(job):
    return [entry.message for entry in job.select(history.Problem)]


def finish_restore(job, position=COMMIT_ID):
    for node_id in job.states:
        for order in job.directives[node_id].instances:
            instances = {item.instance_id: item for item in job.states[node_id].instances}
            if order.instance_id not in instances:
                job.report_instance(node_id)
        instances = [
            replace(item, phase="held", position=position, generation=None)
            for item in job.states[node_id].instances
        ]
        job.report(node_id, instances=tuple(instances))
    job.run_round()
    assert job.plan.header.state == "running"


def finish_preload(job, node_id):
    assert job.directives[node_id].instances[-1].position == COMMIT_ID
    job.report_instance(node_id, phase="held", position=COMMIT_ID, generation=None)
    job.run_rounds(2 * MEASUREMENTS.transfer_seconds)


@pytest.mark.parametrize("has_current_generation", [False, True])
def test_instance_that_returns_from_a_partition_becomes_a_ready_standby(has_current_generation):
    job = ScriptedJob(pack_delay_seconds=1.0, uses_shadows=False)
    stale_state = job.kill("node-3")
    job.run_rounds(2)
    finish_restore(job)
    assert job.plan.routes[3].node_id == "node-0"

    generation = job.plan.header.generation if has_current_generation else GENERATION
    instance = replace(stale_state.instances[0], generation=generation)
    job.join("node-3", replace(stale_state, instances=(instance,)))
    job.run_round()
    finish_preload(job, "node-3")
    switch_id = job.capture_switch(20)
    assert job.directives["node-0"].cut.is_hold
    assert (switch_id, 3) in [order.key for order in job.directives["node-3"].fetches]


def test_takeover_continues_across_a_delegation():
    job = ScriptedJob(uses_shadows=False)
    job.join("spare")
    job.report_notice("node-3", 120)
    job.run_round()
    job.report_instance("spare", phase="held", position=LAUNCH_ID)
    job.run_round()
    finish_preload(job, "spare")
    (order,) = job.directives["spare"].instances
    job.report_notice("node-0", 600)
    job.run_round()

    successor = ScriptedJob(job.states, job.get_delegation(), job.deadlines, uses_shadows=False)
    assert successor.directives["node-0"].cut == job.directives["node-0"].cut is not None
    assert successor.directives["spare"].instances == (order,)


def test_spare_prepares_for_a_suspected_node_and_replaces_it_at_the_timeout():
    job = ScriptedJob()
    job.join("spare")
    del job.states["node-3"]
    job.run_rounds(2.6)
    (order,) = job.directives["spare"].instances
    sources = {item.key: item.sources[0].node_id for item in job.directives["spare"].fetches}
    assert sources == {(COMMIT_ID, 3): "node-2"}

    job.report_instance("spare", phase="held", position=LAUNCH_ID)
    job.run_rounds(1)
    assert job.directives["node-0"].cut is None and job.plan.routes == ROUTES
    job.run_rounds(1.5)
    assert job.plan.routes[3].instance_id == order.instance_id


def test_suspected_node_that_reports_again_keeps_its_ranks_although_its_standby_failed():
    job = ScriptedJob()
    job.join("spare")
    state = job.states.pop("node-3")
    job.run_rounds(2.6)
    job.report_instance("spare", phase="failed", failure=CRASH)
    job.run_round()
    job.states["node-3"] = state
    job.run_rounds(10)
    assert not job.directives["spare"].instances and job.directives["node-0"].cut is None
    assert job.plan.header.generation == GENERATION


def test_finished_flush_keeps_a_newer_commit_of_the_same_step():
    tail = Record(index=5, kind="commit", commits=(create_commit("1-0-10"),))
    tail = tail.with_commit(create_commit("1-0-9", level="store"))
    assert [commit.checkpoint_id for commit in tail.commits] == ["1-0-10", "1-0-9"]


def test_lost_copy_is_repaired_during_a_restore_as_soon_as_the_load_has_left_its_link():
    job = ScriptedJob()
    job.join("spare")
    job.kill("node-3")
    job.run_round()
    assert job.list_fetched_keys() & {(COMMIT_ID, 2), (COMMIT_ID, 3)} == {(COMMIT_ID, 3)}

    job.finish_fetches()
    assert job.plan.header.state == "restoring"
    assert (COMMIT_ID, 2) in job.list_fetched_keys()


def test_load_of_a_spare_that_connects_just_after_a_loss_gets_the_link_to_itself():
    job = ScriptedJob()
    job.kill("node-3")
    job.run_round()
    assert job.list_fetched_keys() >= {(COMMIT_ID, 2), (COMMIT_ID, 3)}

    job.join("spare")
    job.run_round()
    fetches = [(node, item.key) for node in job.states for item in job.directives[node].fetches]
    assert [item for item in fetches if item[1][0] == COMMIT_ID] == [("spare", (COMMIT_ID, 3))]


def test_lost_copy_is_repaired_while_a_standby_exists():
    job = ScriptedJob()
    job.join("spare")
    job.report_notice("node-3", 120)
    job.run_round()
    assert job.directives["spare"].instances

    bundles = [item for item in job.states["node-1"].bundles if item[0] != (COMMIT_ID, 0)]
    job.report("node-1", bundles=tuple(bundles))
    job.run_round()
    assert (COMMIT_ID, 0) in job.list_fetched_keys()


def test_reset_control_connection_causes_no_rollback():
    job = ScriptedJob()
    state = job.reset_connection("node-2")
    job.run_rounds(1)
    job.join("node-2", state)
    job.run_rounds(10)
    assert job.plan.header.generation == GENERATION
    assert not job.select(history.NodeLost)


@pytest.mark.parametrize(("is_refused", "seconds"), [(True, 0.1), (False, 5.1)])
def test_node_with_a_closed_connection_is_lost_at_a_refusal_or_the_timeout(is_refused, seconds):
    job = ScriptedJob()
    (job.kill if is_refused else job.reset_connection)("node-2")
    job.run_rounds(seconds)
    assert [entry.member_id for entry in job.select(history.NodeLost)] == ["node-2"]


def test_stop_request_is_recorded_before_the_ranks_have_captured():
    job = ScriptedJob()
    job.report("node-2", is_stop_requested=True)
    job.run_round()
    record = job.confirm_append()
    assert (record.kind, record.stop_request_index) == ("stop_request", record.index)


def break_link(job, node_id, peer_id):
    for _ in range(2):
        job.send(node_id, LinkFailure(peer_id))
        job.run_rounds(6)


def test_quarantine_survives_an_election():
    job = ScriptedJob()
    job.join("spare")
    break_link(job, "node-1", "spare")
    assert job.directives["spare"].is_dismissed

    # Every node repeats the directive's list. The spare has received none.
    quarantined_ids = job.directives["node-0"].quarantined_ids
    states = {host: replace(job.states[host], quarantined_ids=quarantined_ids) for host in HOST_IDS}
    successor = ScriptedJob(states | {"spare": None})
    assert successor.directives["spare"].is_dismissed


def test_quarantine_of_the_coordinator_survives_its_delegation():
    job = ScriptedJob()
    job.send("node-0", LinkFailure("node-2"))
    break_link(job, "node-0", "node-1")

    successor = ScriptedJob(job.states, job.get_delegation())
    assert successor.plan.routes[0] is None


@pytest.mark.parametrize("phase", ["running", "loading"])
def test_simultaneous_crashes_count_as_one_attempt(phase):
    job = ScriptedJob()
    for host in HOST_IDS[1:]:
        generation = GENERATION if phase == "running" else None
        job.report_instance(host, phase="failed", generation=generation, failure=CRASH)
        job.run_round()
    assert job.coordinator.get_status(job.now).state == "recovering"
    assert not set(job.plan.routes) & set(ROUTES[1:])


def test_crashed_groups_are_replaced_in_one_round():
    job = ScriptedJob()
    for host in HOST_IDS[1:]:
        job.report_instance(host, phase="failed", failure=CRASH)
    job.run_round()
    assert all(job.plan.routes) and not set(job.plan.routes) & set(ROUTES[1:])


def test_replacements_that_keep_crashing_fail_the_job():
    job = ScriptedJob()
    for _ in range(3):
        job.report_instance("node-1", phase="failed", failure=CRASH)
        job.run_round()
    assert job.coordinator.get_status(job.now).message.startswith("giving up after 3 attempts")


@pytest.mark.parametrize("is_standby", [False, True])
def test_replacement_that_does_not_finish_its_load_moves_to_an_idle_node(is_standby):
    job = ScriptedJob()
    job.join("stuck")
    job.report_notice("node-3", 120) if is_standby else job.kill("node-3")
    job.run_round()
    job.report_instance("stuck", phase="loading")
    job.report_step("stuck", 0, is_awaited=True)
    job.join("healthy")
    job.run_rounds(19)
    assert job.directives["stuck"].instances

    job.run_rounds(1.5)
    assert [order.group for order in job.directives["healthy"].instances] == [3]
    assert job.directives["stuck"].is_dismissed


@pytest.mark.parametrize("busy_seconds", [0, 1])
def test_load_that_stops_after_its_use_of_a_core_moves_within_96_seconds(busy_seconds):
    """The bound of the suspended sandbox in tests/faults/test_availability.py."""
    job, meter = ScriptedJob(), ActivityMeter()
    job.join("stuck")
    job.kill("node-3")
    job.run_round()
    assert job.confirm_append().kind == "attempt"
    job.report_instance("stuck", phase="loading")
    job.join("healthy")
    for seconds in range(96):
        meter.add_sample({1: ProcessUsage(0, 0, 0, 10 * min(seconds, busy_seconds))}, seconds)
        job.report_step("stuck", 0, is_awaited=True, is_computing=meter.is_computing(seconds))
        job.run_rounds(1)
        if job.directives["stuck"].is_dismissed:
            break
    assert job.directives["stuck"].is_dismissed
    assert [order.group for order in job.directives["healthy"].instances] == [3]
    assert (seconds > 60) == bool(busy_seconds)


@pytest.mark.parametrize("is_standby", [False, True])
def test_replacement_that_does_not_finish_its_load_stays_until_a_node_is_idle(is_standby):
    job = ScriptedJob()
    job.join("stuck")
    job.report_notice("node-3", 120) if is_standby else job.kill("node-3")
    job.run_round()
    job.report_instance("stuck", phase="loading")
    job.report_step("stuck", 0, is_awaited=True)
    job.run_rounds(30)
    assert job.directives["stuck"].instances

    job.join("healthy")
    job.run_rounds(0.2)
    assert [order.group for order in job.directives["healthy"].instances] == [3]
    assert job.directives["stuck"].is_dismissed


def test_checkpoint_request_waits_until_survivors_report_their_interrupted_step():
    job = ScriptedJob()
    job.coordinator.request_save(None, 0)
    job.run_round()
    job.capture_cut(20)
    job.finish_fetches()
    commit_id = job.confirm_append().checkpoint_id
    job.run_round()
    for group, host in enumerate(HOST_IDS):
        job.report(host, stored=((commit_id, group),))
    job.run_round()
    assert job.confirm_append().newest_store_commit.step == 20

    job.kill("node-3")
    job.run_round()
    job.report_instance("node-1", phase="loading", generation=None)
    assert job.coordinator.request_save(None, 0).stored_step is None
    job.report("node-1", interrupted_word=35)
    assert job.coordinator.request_save(None, 0).required_step == 35


@pytest.mark.parametrize("counts_collectives", [False, True])
def test_checkpoint_request_forgets_the_collectives_before_declared_steps(counts_collectives):
    job = ScriptedJob()
    assert job.coordinator.request_save(None, 99, counts_collectives).required_step == 99
    for host in HOST_IDS:
        job.report_step(host, 0, stage=Stage.SETUP)
        job.report(host)
    job.run_round()
    assert job.coordinator.request_save(None, 0).required_step == (0 if counts_collectives else 99)


def test_checkpoint_request_includes_the_steps_of_ranks_that_a_crash_ends():
    job = ScriptedJob()
    for host in HOST_IDS:
        job.report_step(host, COMMITTED_STEP + 7)
    job.report_instance("node-1", phase="failed", failure=CRASH)
    job.run_round()
    assert job.coordinator.request_save(None, 0).required_step == COMMITTED_STEP + 7


def test_drain_of_the_coordinator_does_not_interrupt_a_recovery():
    """Its successor would count the end of a pause as a rollback."""
    job = ScriptedJob()
    job.join("spare-0")
    job.join("spare-1")
    job.kill("node-3")
    job.report("node-0", is_draining=True)
    job.run_rounds(1)
    assert job.get_delegation() is None

    finish_restore(job)
    job.run_round()
    assert job.get_delegation() is not None


def test_delegated_hold_at_which_a_group_has_moved_ends_as_a_pause():
    job = ScriptedJob()
    job.report_notice("node-3", 1)
    job.run_round()
    hold_id = job.capture_cut(20)
    job.finish_fetches()
    job.finish_fetches()
    job.confirm_append()
    job.report_instance("node-2", capture=None)  # As if it had loaded the hold.
    job.report_notice("node-0", 600)
    job.run_round()

    del job.states["node-3"]
    successor = ScriptedJob(job.states | {"spare": None}, job.get_delegation())
    successor.run_rounds(5.1)
    finish_restore(successor, hold_id)
    assert [entry.kind for entry in successor.select(history.RecoveryFinished)] == ["pause"]


def test_interval_above_max_loss_is_reported_once():
    job = ScriptedJob(checkpoint_interval_seconds=1800.0)
    job.run_rounds(1)
    (problem,) = list_problems(job)
    assert "--checkpoint-interval 30m" in problem and "--max-loss 10m" in problem


def test_slow_commit_is_reported_and_leaves_a_positive_interval():
    job = ScriptedJob(checkpoint_interval_seconds=None)
    assert not list_problems(job)
    job.measurements = replace(MEASUREMENTS, transfer_seconds=300.0)
    job.run_rounds(1)
    (problem,) = list_problems(job)
    assert "--max-loss 10m" in problem
    assert job.coordinator.get_status(job.now).checkpoint_interval_seconds >= 300
    assert not job.select(instructions.Append)
