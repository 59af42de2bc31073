"""A request for a checkpoint after a rollback, where the ranks repeat other steps."""

import pytest
from msgspec.structs import replace

from tests.protocol.scripted_job import (
    COMMITTED_STEP,
    HOST_IDS,
    ScriptedJob,
    create_commit,
    create_running_state,
)
from tideover.protocol.messages import LostWork
from tideover.protocol.records import KeepPolicy, Record
from tideover.protocol.steps import Stage, encode_step

LOST_SECONDS, INTERRUPTED_STEP = 2.0, 1000


def start_repeat(interrupted_word, call_count=0, stage="collectives"):
    """Return a job that has resumed after a rollback, with a request for a checkpoint."""
    lost_work = LostWork((1, 0, 30), LOST_SECONDS, call_count)
    states = {
        host: replace(
            create_running_state(group), interrupted_word=interrupted_word, lost_work=lost_work
        )
        for group, host in enumerate(HOST_IDS)
    }
    job = ScriptedJob(states, stage=stage)
    assert job.coordinator.request_save(None, 0).is_repeating
    return job


def run_until_cut(job, get_fields):
    """Return the time until a cut starts. `get_fields` gives the samples' fields for a time."""
    while job.directives["node-0"].cut is None and job.now < 90:
        for host in HOST_IDS:
            job.report_step(host, busy_ranks=(0,), **get_fields(job.now))
        job.run_round()
    return job.now


def test_request_ends_if_the_program_has_no_further_collective():
    """CORE-109."""
    job = start_repeat(INTERRUPTED_STEP)
    assert 2 * LOST_SECONDS <= run_until_cut(job, lambda _: {"step": COMMITTED_STEP}) < 5
    job.capture_cut(COMMITTED_STEP)
    job.finish_fetches()
    commit_id = job.confirm_append().checkpoint_id
    job.run_round()
    for group, host in enumerate(HOST_IDS):
        job.report(host, stored=((commit_id, group),))
    job.run_round()
    job.confirm_append()
    job.run_round()
    progress = job.coordinator.request_save((2, 0, 1), INTERRUPTED_STEP, True)
    assert (progress.stored_step, progress.required_step) == (COMMITTED_STEP, 0)


def test_request_ends_if_the_collectives_have_become_rare():
    """KB-38."""
    job = start_repeat(INTERRUPTED_STEP)
    assert 30 < run_until_cut(job, lambda time: {"step": COMMITTED_STEP + int(time)}) < 35


def test_request_waits_for_a_slow_repeat_of_the_communication_calls():
    job = start_repeat(COMMITTED_STEP + 1, call_count=120)
    seconds = run_until_cut(
        job, lambda time: {"step": COMMITTED_STEP, "call_count": int(10 * time)}
    )
    assert 11.5 < seconds < 12.5


def test_request_waits_for_declared_steps_however_long_they_take():
    job = start_repeat(encode_step(Stage.STEPS, COMMITTED_STEP + 1), stage="steps")
    seconds = run_until_cut(
        job, lambda time: {"step": COMMITTED_STEP + (time > 60), "stage": Stage.STEPS}
    )
    assert 60 < seconds < 61


def test_declared_steps_follow_the_interrupted_collectives():
    """CORE-303."""
    job = start_repeat(INTERRUPTED_STEP)
    assert run_until_cut(job, lambda _: {"step": 1, "stage": Stage.STEPS}) < 1
    progress = job.coordinator.request_save(None, 1)
    assert (progress.required_step, progress.is_repeating) == (1, False)


def test_collectives_do_not_stand_for_the_interrupted_declared_steps():
    """CORE-303."""
    job = start_repeat(encode_step(Stage.STEPS, 1))
    assert run_until_cut(job, lambda time: {"step": COMMITTED_STEP + int(time)}) >= 90


@pytest.mark.parametrize("epoch", [None, (1, 0, 20)], ids=["after_loss", "before_loss"])
def test_only_a_request_before_the_loss_must_pass_its_own_step(epoch):
    """CORE-305. The ranks wait at a gate beyond the interrupted step, so no time passes."""
    job, step = start_repeat(INTERRUPTED_STEP), INTERRUPTED_STEP + 5
    for host in HOST_IDS:
        job.report_step(host, step, is_at_limit=True)
        job.report(host)
    job.run_round()
    assert job.coordinator.request_save(epoch, step, True).is_repeating == (epoch is not None)


def test_keep_retains_no_checkpoint_inside_a_step():
    """OPS-108."""
    record = Record(index=0, kind="job")
    for number in range(1, 11):
        commit = create_commit(f"1-0-{number}", number // 2, "store")
        commit = replace(commit, cut_number=number, is_boundary=number % 2 == 0)
        record = record.with_commit(commit, KeepPolicy(5))
    assert [item.checkpoint_id for item in record.earlier] == ["1-0-8", "1-0-6", "1-0-4"]


def test_time_at_risk_of_the_lost_host_counts():
    """CORE-601. The other groups have exited, so their clocks stand still."""
    job = ScriptedJob(stage="collectives")
    create_report = job._create_report
    job._create_report = lambda node_id: replace(
        create_report(node_id), seconds_at_risk=50.0 * (node_id == "node-1")
    )
    job.run_round()
    job.kill("node-1")
    job.run_round()
    assert job.directives["node-0"].lost_work.seconds >= 50
