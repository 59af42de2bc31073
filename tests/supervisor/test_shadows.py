"""A takeover with a shadow changes no result, however well the shadow follows its original."""

import sys
from pathlib import Path

from tests.harness import gated_jobs as gated
from tideover.protocol import history

PROGRAM = Path(__file__).with_name("programs") / "shadowed_model.py"


def run_through_takeover(sandbox_job, ranks_per_node, *arguments, after_commit=lambda: None):
    """Return the end of the first group's shadow or None, once the results are verified."""
    job = sandbox_job.job
    sandbox_job.add_programs(PROGRAM)
    bandwidth = f"{10 * ranks_per_node}MB/s"
    sandbox_job.start(2, ranks_per_node, "--link-bandwidth", bandwidth, PROGRAM.name, *arguments)
    job.wait_for_step(8)
    sandbox_job.commit()
    (inbox := job.output_path.with_name("inbox")).mkdir(exist_ok=True)
    after_commit()
    status = gated.reclaim(job, gated.find_node(gated.wait_for_commit(job, 0), 0))
    job.wait_for_step(status.step + 20)
    (inbox / "STOP").touch()
    summary = sandbox_job.finish()

    job.environment["STEP_COUNT"] = str(job.read_output()["shared-log"].count(b"\n"))
    sandbox_job.assert_equal_to_mpiexec(sys.executable, PROGRAM.name, *arguments)
    assert summary["rollback_count"] == 0
    return next(iter(job.read_events(history.ShadowEnded)), None)


def test_shadow_follows_messages_and_files_to_the_switch(sandbox_job):
    assert run_through_takeover(sandbox_job, 2).problem is None
    assert sandbox_job.job.list_takeover_methods() == ["live"]


def test_shadow_that_diverges_costs_only_time(sandbox_job):
    run_through_takeover(sandbox_job, 1, "random")
    assert len(sandbox_job.job.list_takeover_methods()) == 1


def test_shadow_ends_before_it_uses_an_outside_socket(sandbox_job):
    assert "socket" in run_through_takeover(sandbox_job, 1, "socket").problem
    steps = gated.read_trace(sandbox_job.job, 0)
    assert steps == list(range(len(steps)))


def test_standby_takes_no_address_from_the_running_ranks(sandbox_job):
    job = sandbox_job.job

    def release_address():
        (job.output_path.with_name("inbox") / "RELEASE").touch()
        job.wait_until(lambda: "the address is free" in job.launcher.stderr, "the release")

    run_through_takeover(sandbox_job, 1, "address", after_commit=release_address)
    assert len(job.list_takeover_methods()) == 1
    assert "already in use" not in job.launcher.stderr
