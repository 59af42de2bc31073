"""Nodes of two releases never work on one job."""

import pytest

from tests.sandbox.harness import read_files
from tests.sandbox.jobs import require_step, require_success
from tests.sandbox.releases import RELEASES, RESUME_OPTIONS, install_release
from tests.store.gates import WAIT_FOR_GATE, open_gate, run_reference


def start_released_agent(sandbox, commit):
    options = ("--store", sandbox.store, "--job", "job", "--listen", "127.0.0.1:0", "--nodes", 1)
    program = ("model.py", sandbox.step_seconds)
    return sandbox.start_command(install_release(commit), "agent", *options, *program)


def assert_refused(agent):
    assert agent.wait_for_exit() == 1, agent.describe_result()
    assert "format version" in agent.stderr_path.read_text()


@pytest.mark.parametrize("commit", RELEASES)
def test_spare_of_other_version_does_not_fail_job(sandbox, commit):
    """The job starts under the release, and continues under this version."""
    sandbox.write_program(step=WAIT_FOR_GATE, step_count=400)
    sandbox.step_seconds, expected = 0, run_reference(sandbox, rank_count=1)
    sandbox.job_commands = [agent := start_released_agent(sandbox, commit)]
    require_step(sandbox, 10)
    assert_refused(sandbox.start_agent("--nodes", 1))
    require_success(sandbox.run_tideover("stop"), "this version stops the release's job")
    agent.wait_for_exit()

    agent = sandbox.start_agent("--nodes", 1, *RESUME_OPTIONS[commit])
    require_step(sandbox, 10)
    assert_refused(start_released_agent(sandbox, commit))
    open_gate(sandbox)
    sandbox.assert_output(agent, expected)


@pytest.mark.parametrize("commit", RELEASES)
def test_agent_of_other_version_keeps_earlier_checkpoints(sandbox, commit):
    sandbox.write_program(step=WAIT_FOR_GATE)
    agent = sandbox.start_agent("--nodes", 1, "--keep", 1000)
    require_step(sandbox, 10)
    require_success(sandbox.run_tideover("stop"), "stop succeeds")
    agent.wait_for_exit()
    expected = read_files(sandbox.store)
    assert_refused(start_released_agent(sandbox, commit))
    assert read_files(sandbox.store) == expected
