"""A job fails as deadlocked or unloadable only if no link and no node explains the symptom."""

import pytest

from tests.protocol.scripted_job import HOST_IDS, ScriptedJob
from tideover.protocol.messages import Failure, Traffic

LOAD_ERROR = Failure("error", "too many descriptors", is_in_load=True, is_first_load=True)
LOAD_CRASH = Failure("crash", "killed by signal 9", is_in_load=True, is_first_load=True)


def get_message(job):
    return job.coordinator.get_status(job.now).message


def run_blocked_job(outgoing, incoming, **fields):
    """Group 1 sends to group 2."""
    job = ScriptedJob()
    for group, host in enumerate(HOST_IDS):
        traffic = {1: outgoing, 2: incoming}.get(group, ())
        job.report_step(host, 11, blocked_calls=("MPI_Recv",), traffic=traffic, **fields)
    job.run_rounds(11)
    return job


@pytest.mark.parametrize(
    ("outgoing", "incoming"),
    [
        ([Traffic(2, 101)], [Traffic(1, 0, 100)]),
        ([Traffic(2, 100)], [Traffic(1, 0, 100, unread_bytes=1)]),
        ([Traffic(2, 100)], []),
        ([Traffic(2, is_connecting=True)], []),
    ],
    ids=["missing byte", "unread byte", "unaccepted connection", "pending connection"],
)
def test_undelivered_byte_costs_a_rollback(outgoing, incoming):
    job = run_blocked_job(tuple(outgoing), tuple(incoming))
    assert job.plan.header.state == "restoring"
    assert "deadlock" not in get_message(job)


@pytest.mark.parametrize("incoming", [Traffic(1, 0, 100), Traffic(1, 0, 60, 60, 60)])
def test_deadlock_is_declared_if_no_byte_can_reach_a_rank(incoming):
    assert get_message(run_blocked_job((Traffic(2, 100),), (incoming,))).startswith("deadlock")


def test_no_deadlock_is_declared_without_counts_or_during_a_wait_for_the_store():
    assert "deadlock" not in get_message(run_blocked_job((Traffic(2, 100),), None))
    assert "deadlock" not in get_message(run_blocked_job((), (), is_waiting_for_store=True))


def start_replacement(spare_count, is_lost):
    job = ScriptedJob(uses_shadows=False)
    for index in range(spare_count):
        job.join(f"spare-{index}")
    if is_lost:
        job.kill("node-3")
    else:
        job.report_notice("node-3", 120)
    job.run_round()
    return job


def list_loaders(job):
    return [name for name in job.states if "spare" in name and job.directives[name].instances]


def fail_load(job, failure=LOAD_ERROR):
    (node_id,) = list_loaders(job)
    job.report_instance(node_id, phase="failed", failure=failure)
    job.run_round()
    job.run_round()
    return node_id


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("unsuitable_count", [1, 4])
def test_each_present_spare_is_tried_once(unsuitable_count, is_lost):
    job = start_replacement(unsuitable_count + 1, is_lost)
    failed_ids = {fail_load(job) for _ in range(unsuitable_count)}
    assert len(failed_ids | {*list_loaders(job)}) == unsuitable_count + 1
    assert "giving up" not in get_message(job)


@pytest.mark.parametrize("is_lost", [False, True])
def test_job_waits_for_a_suitable_node_and_fails_on_the_third_unsuitable_one(is_lost):
    job = start_replacement(1, is_lost)
    for index in (1, 2):
        fail_load(job)
        assert job.coordinator.get_status(job.now).state not in ("failed", "stopping")
        job.join(f"spare-{index}")
        job.run_round()
    fail_load(job)
    assert get_message(job).startswith("giving up after 3 attempts on different nodes")
    assert get_message(job).endswith(LOAD_ERROR.message)


@pytest.mark.parametrize("is_lost", [False, True])
def test_node_is_evicted_at_its_second_crash_in_a_load(is_lost):
    job = start_replacement(2, is_lost)
    assert [fail_load(job, LOAD_CRASH) for _ in range(2)] == ["spare-0"] * 2
    assert list_loaders(job) == ["spare-1"]


def test_standby_whose_checkpoint_was_retired_is_not_evicted():
    """FILE-801. The job has deleted a chunk of the preloaded checkpoint."""
    job = start_replacement(2, is_lost=False)
    failure = Failure("crash", "a read has outlasted", is_in_load=True, is_cause_removed=True)
    assert [fail_load(job, failure) for _ in range(3)] == ["spare-0"] * 3
