"""Paused and partitioned nodes, and nodes that outlive their job."""

import os
import signal
import time

import psutil
import pytest

from tests.harness.commands import send_signal
from tests.harness.workload import (
    FOREVER_SECONDS,
    FREQUENT_CHECKPOINTS,
    LONG_TIMEOUT,
    SHORT_TIMEOUT,
    Workload,
)
from tideover.protocol import history


@pytest.mark.parametrize("selector", ["coordinator", "largest_state"])
def test_paused_node_wakes_after_it_was_replaced(job, selector):
    """A coordinator wakes with a commit record that it is about to append."""
    pause = {"kind": "pause", "duration_s": FOREVER_SECONDS, "time_s": 1, "trigger": "commit"}
    job.start_workload(
        *FREQUENT_CHECKPOINTS, SHORT_TIMEOUT, events=[pause | {"selector": selector}]
    )
    (node_id,) = job.wait_for_faults(1)[0].member_ids
    (start,) = job.wait_for_events(history.NodeStarted, 1, lambda entry: entry.node_id == node_id)
    job.wait_for_status(lambda status: all(node.id != node_id for node in status.nodes))
    job.wait_for_commit()
    wake_time = time.time()
    os.killpg(start.pid, signal.SIGCONT)
    job.wait_for_events(
        history.NodeJoined, 1, lambda entry: entry.member_id == node_id and entry.time > wake_time
    )
    job.wait_for_commit()
    job.verify()


def test_pauses_within_the_timeout_cost_no_step(job):
    events = [
        {"kind": "pause", "duration_s": 0.5, "selector": selector, "trigger": trigger}
        for selector, trigger in [
            ("random", "snapshot"),
            ("coordinator", "commit"),
            ("all", "store_flush"),
        ]
    ]
    job.start_workload(*FREQUENT_CHECKPOINTS, LONG_TIMEOUT, events=events)
    job.wait_for_faults(3)
    job.wait_for_commit("store")
    summary = job.verify()
    assert (summary["injected_fault_count"], summary["rollback_count"]) == (3, 0)


@pytest.mark.parametrize("is_store_reachable", [True, False])
def test_partitions(job, is_store_reachable):
    """Both holders of a piece are cut off for a while, and later the coordinator for good."""
    partition = {"kind": "partition", "store_reachable": is_store_reachable, "trigger": "commit"}
    events = [
        {**partition, "selector": "node_and_replica", "time_s": 1, "duration_s": 4},
        {**partition, "selector": "coordinator", "time_s": 6, "duration_s": FOREVER_SECONDS},
    ]
    job.start_workload(*FREQUENT_CHECKPOINTS, SHORT_TIMEOUT, events=events)
    (node_id,) = job.wait_for_faults(2)[1].member_ids
    job.wait_for_status(lambda status: all(node.id != node_id for node in status.nodes))
    job.wait_for_commit()
    job.verify()


def test_nodes_of_a_discarded_job_do_not_disturb_its_successor(job):
    job.workload = Workload(state_bytes=100_000)
    options = (*FREQUENT_CHECKPOINTS, SHORT_TIMEOUT)
    agents = [job.start_agent("--nodes=2", "--ranks-per-node=2", *options) for _ in range(2)]
    job.wait_for_commit("store")
    roots = [psutil.Process(agent.process.pid) for agent in agents]
    processes = [item for root in roots for item in (root, *root.children(recursive=True))]
    send_signal(processes, signal.SIGSTOP)
    job.workload = Workload()
    job.start_workload("--fresh", *options)
    job.wait_for_status(lambda status: len(status.nodes) >= 4 and status.store_step)
    send_signal(processes, signal.SIGCONT)  # A resumed agent kills its ranks at once.
    for agent in agents:
        assert agent.wait() == 1
        assert "discarded" in agent.stderr
        job.commands.remove(agent)
    job.verify()
    assert all(entry.node_id.startswith(("node-", "launcher")) for entry in job.read_events())
