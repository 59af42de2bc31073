"""A takeover with a shadow changes no result, however well the shadow follows its original."""

import sys
from pathlib import Path

import pytest

from tests.harness import gated_jobs as gated
from tideover.protocol import history

PROGRAM = Path(__file__).with_name("programs") / "shadowed_model.py"


def start_model(sandbox_job, ranks_per_node, *arguments, options=()):
    """Return after a commit of the model, which runs until `finish_and_compare`."""
    job = sandbox_job.job
    sandbox_job.add_programs(PROGRAM)
    options = (*options, f"--link-bandwidth={10 * ranks_per_node}MB/s")
    sandbox_job.start(2, ranks_per_node, *options, PROGRAM.name, *arguments)
    job.wait_for_step(8)
    sandbox_job.commit()
    job.output_path.with_name("inbox").mkdir(exist_ok=True)


def reclaim_first_group(job):
    """Return the takeover's method and its `ShadowEnded` entries, after 20 further steps."""
    status = gated.reclaim(job, gated.find_node(gated.wait_for_commit(job, 0), 0))
    (takeover,) = job.wait_for_events(history.TakeoverFinished)
    # The standby records this after the end of its shadow.
    job.wait_for_events(history.Resumed, predicate=lambda item: item.node_id == takeover.target_id)
    job.wait_for_step(status.step + 20)
    return takeover.method, job.read_events(history.ShadowEnded)


def finish_and_compare(sandbox_job, *arguments):
    job = sandbox_job.job
    (job.output_path.with_name("inbox") / "STOP").touch()
    summary = sandbox_job.finish()

    job.environment["STEP_COUNT"] = str(job.read_output()["shared-log"].count(b"\n"))
    sandbox_job.assert_equal_to_mpiexec(sys.executable, PROGRAM.name, *arguments)
    assert summary["rollback_count"] == 0


def test_shadow_follows_messages_and_files_to_the_switch(sandbox_job):
    start_model(sandbox_job, 2, options=gated.FORCED_SHADOW)
    method, (end,) = reclaim_first_group(sandbox_job.job)
    finish_and_compare(sandbox_job)
    assert (method, end.problem) == ("live", None)


def test_shadow_that_diverges_costs_only_time(sandbox_job):
    start_model(sandbox_job, 1, "random")
    reclaim_first_group(sandbox_job.job)
    finish_and_compare(sandbox_job, "random")
    assert len(sandbox_job.job.list_takeover_methods()) == 1


def test_shadow_ends_before_it_uses_an_outside_socket(sandbox_job):
    start_model(sandbox_job, 1, "socket", options=gated.FORCED_SHADOW)
    _, (end,) = reclaim_first_group(sandbox_job.job)
    finish_and_compare(sandbox_job, "socket")
    assert "socket" in end.problem
    steps = gated.read_trace(sandbox_job.job, 0)
    assert steps == list(range(len(steps)))


def test_standby_takes_no_address_from_the_running_ranks(sandbox_job):
    job = sandbox_job.job
    start_model(sandbox_job, 1, "address")
    (job.output_path.with_name("inbox") / "RELEASE").touch()
    job.wait_until(lambda: "the address is free" in job.launcher.stderr, "the release")

    reclaim_first_group(job)

    finish_and_compare(sandbox_job, "address")
    assert len(job.list_takeover_methods()) == 1
    assert "already in use" not in job.launcher.stderr


def test_takeover_on_one_machine_ends_the_source_that_holds_an_address(sandbox_job):
    start_model(sandbox_job, 1, "address")
    method, _ = reclaim_first_group(sandbox_job.job)
    finish_and_compare(sandbox_job, "address")
    assert method == "pause"


@pytest.mark.timeout(900)
def test_default_policy_starts_a_shadow_on_a_slow_link(sandbox_job):
    """KB-65. A copy takes so long that no stall of a few seconds changes the decision."""
    job = sandbox_job.job
    sandbox_job.add_programs(PROGRAM)
    sandbox_job.start(2, 1, "--link-bandwidth=1MB/s", "--notice=30m", "--max-loss=1h", PROGRAM.name)
    job.wait_for_step(8)
    sandbox_job.commit()
    job.output_path.with_name("inbox").mkdir(exist_ok=True)
    _, shadow_ends = reclaim_first_group(job)
    finish_and_compare(sandbox_job)
    assert len(shadow_ends) == 1
