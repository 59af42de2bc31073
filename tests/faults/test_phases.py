"""A notice or a kill at the start of every phase, and notices of every shape."""

import contextlib
import os
import signal

import pytest

from tests.harness.workload import FREQUENT_CHECKPOINTS, LONG_TIMEOUT
from tideover.protocol import history

FAULTS = {
    "notice": {"kind": "reclaim", "notice_s": 3},
    "kill": {"kind": "kill", "is_silent": False},
}
OPTIONS = (*FREQUENT_CHECKPOINTS, "--failure-timeout=2s")


def list_triggers(job):
    return [entry.trigger for entry in job.read_events(history.FaultInjected)]


@pytest.mark.parametrize("selector", ["coordinator", "largest_state"])
@pytest.mark.parametrize("fault", FAULTS)
def test_fault_in_each_checkpoint_phase(job, fault, selector):
    """A node that runs ranks is both the source of one copy and the target of another."""
    triggers = ["snapshot", "commit", "store_flush", "final_output"]
    events = [
        {**FAULTS[fault], "selector": selector, "trigger": trigger, "time_s": index % 3 + 0.5}
        for index, trigger in enumerate(triggers)
    ]
    job.start_workload(*OPTIONS, events=events)
    job.wait_for_faults(3)
    job.wait_for_commit()
    job.verify()
    assert sorted(list_triggers(job)) == sorted(triggers)


@pytest.mark.parametrize(
    ("restore_selector", "takeover_selector"),
    [
        ("restore_source", "takeover_source"),
        ("newest", "takeover_target"),
        ("coordinator", "coordinator"),
    ],
    ids=["source", "target", "coordinator"],
)
@pytest.mark.parametrize("fault", FAULTS)
def test_fault_in_restore_and_takeover(job, fault, restore_selector, takeover_selector):
    """Without spares, the newest node is the target of the restore."""
    events = [
        {**FAULTS[fault], "selector": restore_selector, "trigger": "restore"},
        {**FAULTS[fault], "selector": takeover_selector, "trigger": "takeover"},
    ]
    job.start_workload(*OPTIONS, "--spares=0", events=events)
    for fault_count, send_signal, signal_number in (
        (1, os.killpg, signal.SIGKILL),
        (2, os.kill, signal.SIGTERM),
    ):
        nodes = job.wait_for_commit().nodes
        if len(list_triggers(job)) < fault_count:
            node = next(node for node in nodes if node.ranks and node.seconds_to_deadline is None)
            send_signal(node.pid, signal_number)
        job.wait_for_faults(fault_count)
    job.wait_for_commit()
    job.verify()
    assert sorted(list_triggers(job)) == ["restore", "takeover"]


def test_notices_that_are_too_short_or_late(job):
    events = [
        {"kind": "reclaim", "time_s": 0.5, "notice_s": 0},
        {"kind": "reclaim", "time_s": 1.0, "notice_s": 0.02, "selector": "coordinator"},
        {"kind": "reclaim", "time_s": 2.0, "notice_s": 120, "kill_after_s": 0.01},
    ]
    job.start_workload(*OPTIONS, events=events)
    job.wait_for_faults(3)
    job.wait_for_commit()
    job.verify()
    assert job.read_events(history.NodeKilled)


def test_repeated_notice_causes_one_takeover(job):
    job.start_workload(*FREQUENT_CHECKPOINTS, LONG_TIMEOUT, "--spares=0", "--boot-delay=2s")
    node = job.wait_for_commit().nodes[0]
    os.kill(node.pid, signal.SIGTERM)
    job.wait_for_events(history.NoticeReceived)
    with contextlib.suppress(ProcessLookupError):
        os.kill(node.pid, signal.SIGTERM)
    job.wait_for_events(history.TakeoverFinished)
    summary = job.verify()
    assert (summary["takeover_count"], summary["recomputed_step_count"]) == (1, 0)


def test_notices_without_a_kill_lose_nothing(job):
    events = [
        {"kind": "reclaim", "selector": "all", "time_s": 0.5, "notice_s": 1, "kill_after_s": None}
    ]
    job.start_workload(
        *FREQUENT_CHECKPOINTS, LONG_TIMEOUT, "--spares=0", "--boot-delay=2s", events=events
    )
    job.wait_for_events(history.NoticeExpired | history.NodeExited)
    job.wait_for_commit()
    summary = job.verify()
    assert (summary["revocation_count"], summary["recomputed_step_count"]) == (0, 0)
