"""The capacity squeeze, packing, and pausing for lack of nodes.

A test that kills nodes at the deadline of a short notice is exclusive, since others could stall it.
"""

import os
import signal

import pytest

from tests.harness.workload import (
    FOREVER_SECONDS,
    FREQUENT_CHECKPOINTS,
    LONG_TIMEOUT,
    SHORT_TIMEOUT,
)
from tideover.protocol import history

SQUEEZE_OPTIONS = ("--checkpoint-interval=300ms", "--store-interval=2s", "--pack-delay=never")


def kill_warned_nodes_when_saved(job):
    """Kill them after their deadlines, once their ranks are saved."""

    def list_warned(status):
        return [node for node in status.nodes if node.seconds_to_deadline is not None]

    def is_saved(status):
        warned_ids = {node.id for node in list_warned(status)}
        return (status.state, status.committed_step) == ("paused", status.step) and all(
            node.seconds_to_deadline <= 0 and (not node.ranks or {*node.replica_nodes} - warned_ids)
            for node in list_warned(status)
        )

    status = job.wait_for_status(lambda item: list_warned(item) and is_saved(item), "a saved pause")
    job.kill_nodes(list_warned(status))


@pytest.mark.exclusive
def test_squeeze_with_notices_loses_no_commit(job):
    """Three of eight nodes, among them both holders of a piece, and then a replacement."""
    notice = {"kind": "reclaim", "notice_s": 5}
    events = [
        {**notice, "selector": "node_and_replica", "time_s": 1, "trigger": "store_flush"},
        {**notice, "selector": "random", "trigger": "takeover", "trigger_delay_s": 0.5},
        {**notice, "selector": "newest", "trigger": "takeover", "trigger_delay_s": 3},
    ]
    job.start_workload(
        *SQUEEZE_OPTIONS, LONG_TIMEOUT, events=events, nodes=8, boot_delays_s=[2, 6, 7, 3]
    )
    job.wait_for_events(history.NodeKilled, 3)
    job.wait_for_faults(3)
    job.wait_for_commit()
    summary = job.verify()
    assert (summary["revocation_count"], summary["skipped_fault_count"]) == (0, 0)
    assert summary["takeover_count"] >= 3


def test_squeeze_with_late_replacements_repeats_no_step(job):
    """The same notices, but the last replacements start after the kills."""
    notice = {"kind": "reclaim", "notice_s": 5, "kill_after_s": None}
    events = [
        {**notice, "selector": "node_and_replica", "time_s": 1, "trigger": "store_flush"},
        {**notice, "selector": "random", "trigger": "takeover", "trigger_delay_s": 0.5},
        {**notice, "selector": "newest", "trigger": "takeover", "trigger_delay_s": 3},
    ]
    options = (*SQUEEZE_OPTIONS, LONG_TIMEOUT)
    job.start_workload(*options, events=events, nodes=8, boot_delays_s=[2, *[FOREVER_SECONDS] * 9])
    warned_ids = {item for fault in job.wait_for_faults(3) for item in fault.member_ids}
    job.wait_for_events(history.NoticeReceived, len(warned_ids))
    kill_warned_nodes_when_saved(job)
    job.wait_for_events(history.NodeKilled, 3)
    for _ in range(3):
        job.start_agent("--nodes=8", *options)
    job.wait_for_commit()
    summary = job.verify()
    assert (summary["revocation_count"], summary["skipped_fault_count"]) == (0, 0)
    assert summary["takeover_count"] >= 3
    assert summary["recomputed_step_count"] == 0


def test_squeeze_without_notices_revokes_and_resumes_from_the_store(job):
    job.start_workload(*SQUEEZE_OPTIONS, SHORT_TIMEOUT, nodes=8, boot_delays_s=[1, 2])
    job.wait_for_commit("store")
    status = job.wait_for_status(
        lambda status: (
            status.committed_step > status.store_step
            and any(node.replica_nodes for node in status.nodes)
        )
    )
    first, *others = (node for node in status.nodes if node.replica_nodes)
    others.sort(key=lambda node: node.id not in first.replica_nodes)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for node in (first, *others[:2]):
            os.killpg(node.pid, signal_number)
    job.wait_for_events(history.RecoveryFinished, predicate=lambda entry: entry.kind != "start")
    job.verify()
    # The checker has verified that a commit was revoked if, and only if, it had no copy left.
    recoveries = job.read_events(history.RecoveryFinished)
    assert recoveries[-1].step >= status.store_step
    if recoveries[-1].step < status.committed_step:
        assert "revoking the checkpoint" in job.launcher.stderr


def test_ranks_are_packed_onto_a_survivor_and_moved_back(job):
    job.start_workload(
        *FREQUENT_CHECKPOINTS,
        *(LONG_TIMEOUT, "--spares=0", "--pack-delay=100ms"),
        boot_delays_s=[FOREVER_SECONDS],
    )
    os.killpg(job.wait_for_commit().nodes[1].pid, signal.SIGKILL)
    job.wait_for_status(lambda status: any(len(node.ranks) == 2 for node in status.nodes))
    assert len(job.wait_for_commit().nodes) == 3
    agent = job.start_agent("--nodes=4", LONG_TIMEOUT)
    job.wait_for_status(lambda status: [len(node.ranks) for node in status.nodes] == [1] * 4)
    summary = job.verify()
    assert (summary["takeover_count"], summary["relaunch_count"]) == (1, 0)
    assert agent.wait() == 0


@pytest.mark.exclusive
def test_without_packing_the_job_pauses_and_flushes(job):
    """The paused job survives the loss of every node without a repeated step."""
    options = (LONG_TIMEOUT, "--spares=0", "--pack-delay=never", "--store-interval=1h")
    job.start_workload(*options, "--notice=3s", boot_delays_s=[FOREVER_SECONDS])
    node = job.wait_for_step(5).nodes[2]
    os.kill(node.pid, signal.SIGTERM)
    status = job.wait_for_status(
        lambda status: (
            (status.state, len(status.nodes)) == ("paused", 3)
            and status.store_step == status.step > 1
        )
    )
    assert all(len(node.ranks) <= 1 for node in status.nodes)
    # The checker needs the entries, which the launcher writes once a second.
    job.wait_for_events(
        history.RecordAppended, 1, lambda entry: (entry.level, entry.step) == ("store", status.step)
    )
    job.launcher.kill()
    job.start_workload(*options)
    job.verify(may_repeat_lines=True)
    assert job.read_events(history.RecoveryFinished)[-1].step == status.step
