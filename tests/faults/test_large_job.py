"""As many nodes as the machine allows. `python -m benchmarks.scaling` runs more."""

import os

import pytest

from tests.harness.commands import TIMEOUT_SECONDS
from tests.harness.fault_sequence import SQUEEZE_SHARE, FaultSequence
from tests.harness.workload import LONG_TIMEOUT, Workload
from tideover.agent.memory import read_memory
from tideover.protocol import history
from tideover.protocol.coordinator.pacing import MIN_PACED_MEMBER_COUNT

NODES_PER_CORE = 8
MAX_NODE_COUNT = 128
# A node's processes and cache.
BYTES_PER_NODE = 250_000_000


def compute_node_count():
    node_count = max(MIN_PACED_MEMBER_COUNT, NODES_PER_CORE * len(os.sched_getaffinity(0)))
    node_count = min(node_count, MAX_NODE_COUNT, read_memory().total_bytes // BYTES_PER_NODE)
    return max(2, node_count // SQUEEZE_SHARE) * SQUEEZE_SHARE


@pytest.mark.exclusive
def test_reclaims_a_squeeze_and_losses(job):
    node_count = compute_node_count()
    job.workload = Workload(
        steps=0,
        step_seconds=0.3,
        state_bytes=20_000,
        output_interval=25,
        all_to_all_interval=25,
    )
    job.start_workload(
        *("--spares=1", "--checkpoint-interval=1s", f"--notice={TIMEOUT_SECONDS}s", LONG_TIMEOUT),
        nodes=node_count,
    )
    sequence = FaultSequence(job, spare_count=1, poll_seconds=0.1)
    sequence.wait_for_commits()
    coordinator = next(node for node in sequence.status.nodes if node.is_coordinator)
    for inject_fault in (
        sequence.reclaim_node,
        sequence.reclaim_squeezed_nodes,
        sequence.kill_coordinator,
        sequence.kill_node,
    ):
        inject_fault()
        sequence.wait_for_commits()
    # Every link and every file is used again after the last fault.
    job.wait_for_step(sequence.status.step + job.workload.all_to_all_interval + 1)
    summary = job.verify()

    moved_count, lost_count = 1 + node_count // SQUEEZE_SHARE, 1 + bool(coordinator.ranks)
    assert summary["takeover_count"] == moved_count
    assert (summary["rollback_count"], summary["relaunch_count"]) == (lost_count, 0)
    entries = job.read_events()
    loss_time = min(item.time for item in entries if isinstance(item, history.RecoveryStarted))
    loads = [item for item in entries if isinstance(item, history.Loaded) and item.time < loss_time]
    assert not [item for item in loads if item.interrupted_step is not None]
