"""A store that is down, slow or full."""

import os
import signal

import psutil
import pytest

from tests.harness.workload import FREQUENT_CHECKPOINTS, LONG_TIMEOUT
from tideover.protocol import history
from tideover.store.commit_log import CommitLog

OPTIONS = (*FREQUENT_CHECKPOINTS, LONG_TIMEOUT, "--store-bandwidth=20MB/s")


@pytest.mark.parametrize("is_coordinator", [False, True])
def test_takeover_succeeds_while_the_store_hangs(job, is_coordinator):
    job.start_workload(*OPTIONS, "--spares=2")
    job.wait_for_commit("store")
    nodes = job.wait_for_status(lambda status: len(status.nodes) == 6).nodes
    server = job.find_file_server()
    server.suspend()
    # A spare that coordinates has no ranks to hand over, so one more node is warned.
    warned = [node for node in nodes if node.is_coordinator and is_coordinator]
    if not any(node.ranks for node in warned):
        warned.append(next(node for node in nodes if node.ranks and not node.is_coordinator))
    for node in warned:
        os.kill(node.pid, signal.SIGTERM)
    (takeover,) = job.wait_for_events(history.TakeoverFinished)
    job.wait_for_events(history.Resumed, 1, lambda entry: entry.node_id == takeover.target_id)
    # Every step needs all four groups.
    job.wait_for_events(history.StepReached, 1, lambda entry: entry.step > takeover.step + 2)
    assert CommitLog(job.store).read_tail().newest_commit.step <= takeover.step
    server.resume()
    job.wait_for_commit("store")
    assert job.verify()["recomputed_step_count"] == 0


def test_losses_during_an_outage_and_a_slowdown(job):
    kill = {"kind": "kill", "is_silent": False, "time_s": 1, "trigger": "store_flush"}
    events = [
        {"kind": "store_outage", "duration_s": 2, "time_s": 1, "trigger": "store_flush"},
        {**kill, "selector": "coordinator", "trigger_delay_s": 0.5},
        {"kind": "store_slowdown", "duration_s": 6, "bandwidth_factor": 0.02, "time_s": 1},
    ]
    job.start_workload(*OPTIONS, "--failure-timeout=2s", events=events)
    job.wait_for_faults(3)
    job.wait_for_commit("store")
    assert job.verify()["injected_fault_count"] == 3


@pytest.mark.parametrize("max_file_bytes", [0, 100_000], ids=["everything", "pieces"])
def test_full_store_is_reported_and_loses_nothing(job, max_file_bytes):
    """The file server's limit on file size fails its writes as a full disk would."""
    job.start_workload(*OPTIONS)
    job.wait_for_commit("store")
    server = job.find_file_server()
    limits = server.rlimit(psutil.RLIMIT_FSIZE)
    server.rlimit(psutil.RLIMIT_FSIZE, (max_file_bytes, limits[1]))
    job.wait_for_events(history.Problem, 1, lambda entry: "File too large" in entry.message)
    assert "File too large" in job.launcher.stderr
    before = job.wait_for_status(lambda status: True)
    after = job.wait_for_status(lambda status: status.step > before.step + 15)
    assert after.store_step <= before.step
    server.rlimit(psutil.RLIMIT_FSIZE, limits)
    job.wait_for_commit("store")
    summary = job.verify()
    assert (summary["revocation_count"], summary["recomputed_step_count"]) == (0, 0)
