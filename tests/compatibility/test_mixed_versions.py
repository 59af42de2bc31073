"""Nodes of two releases never work on one job."""

import pytest

from tests.harness.commands import read_files
from tests.harness.model import WAIT_FOR_GATE
from tests.harness.operations import require_success
from tests.harness.releases import RELEASES, RESUME_OPTIONS, install_release


def start_released_agent(job, commit):
    options = (
        "--store",
        job.store_location,
        "--job",
        "job",
        "--listen",
        "127.0.0.1:0",
        "--nodes",
        1,
    )
    program = ("model.py", job.step_seconds)
    return job.start_process(install_release(commit), "agent", *options, *program)


def assert_refused(agent):
    assert agent.wait() == 1, agent.describe_result()
    assert "format version" in agent.stderr


@pytest.mark.parametrize("commit", RELEASES)
def test_spare_of_other_version_does_not_fail_job(job, commit):
    """The job starts under the release, and continues under this version."""
    job.write_program(step=WAIT_FOR_GATE, step_count=400)
    job.step_seconds, expected = 0, job.run_reference(rank_count=1)
    job.job_commands = [agent := start_released_agent(job, commit)]
    job.wait_for_step(10)
    assert_refused(job.start_model_agent("--nodes", 1))
    require_success(job.try_command("stop"), "this version stops the release's job")
    agent.wait()

    agent = job.start_model_agent("--nodes", 1, *RESUME_OPTIONS[commit])
    job.wait_for_step(10)
    assert_refused(start_released_agent(job, commit))
    job.gates.release()
    job.assert_output(agent, expected)


@pytest.mark.parametrize("commit", RELEASES)
def test_agent_of_other_version_keeps_earlier_checkpoints(job, commit):
    job.write_program(step=WAIT_FOR_GATE)
    agent = job.start_model_agent("--nodes", 1, "--keep", 1000)
    job.wait_for_step(10)
    require_success(job.try_command("stop"), "stop succeeds")
    agent.wait()
    expected = read_files(job.store_location)
    assert_refused(start_released_agent(job, commit))
    assert read_files(job.store_location) == expected
