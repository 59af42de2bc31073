"""A notice moves a node's ranks with no restart of a survivor and no repeated step."""

import os
import signal

import pytest

from tests.harness import gated_jobs as gated
from tests.harness.commands import is_running


@pytest.mark.parametrize("is_coordinator", [False, True])
def test_takeover_keeps_survivors_and_repeats_no_step(job, is_coordinator):
    gated.start_gated(job, 2, 2, *gated.GATED_STENCIL)
    status = gated.wait_for_progress(job, is_committed=False)
    while is_coordinator and not any(node.ranks and node.is_coordinator for node in status.nodes):
        # The spare won the election. Its notice passes the role on.
        spare = next(node for node in status.nodes if node.is_coordinator)
        os.kill(spare.pid, signal.SIGTERM)
        status = gated.wait_for_progress(job, spare, is_committed=False)
    source = next(
        node for node in status.nodes if node.ranks and node.is_coordinator == is_coordinator
    )

    gated.reclaim_and_check_survivors(job, status, source)
    gated.wait_for_progress(job, source, is_committed=False)
    gated.open_gate(job)

    summary = job.finish()
    gated.assert_stencil_result(job, 4)
    gated.assert_no_step_repeated(job, 4)
    assert summary["takeover_count"] == 1
    assert summary["rollback_count"] == summary["relaunch_count"] == 0
    assert summary["recomputed_step_count"] == 0


def test_every_node_is_replaced_in_turn(job):
    gated.start_gated(job, 3, 1, *gated.FREQUENT_CHECKPOINTS, *gated.GATED_STENCIL)
    status = gated.wait_for_progress(job)
    for rank in (0, 1, 2, 0):
        source = gated.find_node(status, rank)
        gated.reclaim_and_check_survivors(job, status, source)
        status = gated.wait_for_progress(job, source)
    gated.open_gate(job)

    summary = job.finish()
    gated.assert_stencil_result(job, 3)
    gated.assert_no_step_repeated(job, 3)
    assert (summary["takeover_count"], summary["rollback_count"]) == (4, 0)


def test_without_a_replacement_the_job_commits_and_pauses(job):
    arguments = ["--nodes", 2, "--notice", "8s", "--pack-delay", "never"]
    arguments += [*gated.LONG_FAILURE_TIMEOUT, *gated.GATED_STENCIL]  # The pause outlasts a stall.
    agents = [job.start_agent(*arguments) for _ in range(2)]
    status = gated.wait_for_progress(job, is_committed=False, spare_count=0)
    source = gated.find_node(status, 1)
    (survivor_rank,) = gated.list_rank_processes(job, gated.find_node(status, 0))

    os.kill(source.pid, signal.SIGTERM)
    paused = job.wait_for_status(
        lambda status: status.state == "paused" and status.committed_step == status.step > 0
    )
    next(agent for agent in agents if agent.process.pid == source.pid).kill()
    replacement = job.start_agent(*arguments)
    job.wait_for_status(lambda status: status.step > paused.step + 3)
    assert is_running(survivor_rank.pid)
    gated.open_gate(job)

    survivor = next(agent for agent in agents if agent.process.pid != source.pid)
    assert survivor.wait() == replacement.wait() == 0
    job.check_history()
    gated.assert_stencil_result(job, 2, survivor.stdout)
    gated.assert_no_step_repeated(job, 2)
    assert job.list_takeover_methods() == ["pause"]
