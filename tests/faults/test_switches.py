"""Faults while a switch has frozen the moving groups, and their shadows have ended."""

import json
import os
import signal
import sys
from pathlib import Path

import pytest

from tests.harness import gated_jobs as gated
from tideover.protocol import history

PROGRAM = Path(__file__).parents[1] / "supervisor" / "programs" / "shadowed_model.py"
KILL = {"kind": "kill", "is_silent": False}


def run_through_switch(sandbox_job, ranks, *faults):
    """Warn the nodes of `ranks` in a job of three. Return the summary of the verified job."""
    job, trace_path = sandbox_job.job, sandbox_job.job.root / "faults.json"
    events = [{"time_s": 0, "trigger": "switch", **fault} for fault in faults]
    trace_path.write_text(json.dumps({"events": events}))
    sandbox_job.add_programs(PROGRAM)
    options = ("--spares=2", "--link-bandwidth=20MB/s", "--faults", trace_path)
    sandbox_job.start(3, 1, *options, *gated.FORCED_SHADOW, PROGRAM.name)
    job.wait_for_step(8)
    sandbox_job.commit()
    status = job.wait_for_status(lambda status: len(status.nodes) == 5)
    nodes = [gated.find_node(status, rank) for rank in ranks]
    for node in nodes:
        os.kill(node.pid, signal.SIGTERM)
    status = gated.wait_for_progress(job, *nodes, is_committed=False, spare_count=0)
    # The lines of the steps that a rollback undoes are printed, so the job must pass those steps.
    steps = [entry.step for entry in job.read_events(history.Captured | history.StepReached)]
    job.wait_for_step(max(status.step, *steps) + 30)
    (inbox := job.output_path.with_name("inbox")).mkdir(exist_ok=True)
    (inbox / "STOP").touch()
    summary = sandbox_job.finish()

    job.environment["STEP_COUNT"] = str(job.read_output()["shared-log"].count(b"\n"))
    sandbox_job.assert_equal_to_mpiexec(sys.executable, PROGRAM.name)
    assert len(job.read_events(history.FaultInjected)) == len(faults)
    return summary


def test_neighbors_move_in_one_switch(sandbox_job):
    summary = run_through_switch(sandbox_job, [0, 1])
    assert (summary["takeover_count"], summary["rollback_count"]) == (2, 0)
    holds = [entry for entry in sandbox_job.job.read_events(history.Captured) if entry.is_hold]
    assert len({entry.checkpoint_id for entry in holds}) == 1


@pytest.mark.parametrize(
    "fault", [KILL, {"kind": "pause", "duration_s": 20}], ids=lambda fault: fault["kind"]
)
def test_source_goes_on_after_the_loss_of_its_standby(sandbox_job, fault):
    summary = run_through_switch(sandbox_job, [1], {**fault, "selector": "takeover_target"})
    assert (summary["takeover_count"], summary["rollback_count"]) == (1, 0)


@pytest.mark.parametrize("selector", ["takeover_source", "coordinator"])
def test_loss_of_a_node_with_ranks_is_a_rollback(sandbox_job, selector):
    summary = run_through_switch(sandbox_job, [1], {**KILL, "selector": selector})
    assert (summary["relaunch_count"], summary["revocation_count"]) == (0, 0)
