"""A node's cache of compiled functions."""

import shutil

import pytest

from tests.harness.commands import (
    PYTHON,
    TIMEOUT_SECONDS,
    assert_equal_files,
    poll_until,
    require_precondition,
)

with_control = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])


def require_success(command, description):
    has_succeeded = poll_until(command.has_exited) and command.returncode == 0
    require_precondition(has_succeeded, f"{description}; {command.describe_result()}")


KERNEL_SOURCE = """
import numba
from constants import SCALE

@numba.njit(cache=True)
def compute_diagnostic(u):
    return SCALE * u.sum()
"""


@with_control
def test_stale_numba_cache_on_one_node_changes_no_output(job, has_trigger):
    """STORE-7. All nodes have equal sources. The spare's cache predates an edit of constants.py."""
    step = """
    if step % 10 == 0:
        with open(output_directory / f"diagnostic_{comm.rank}.txt", "a") as file:
            print(step, compute_diagnostic(state["u"]), file=file)
    """
    job.write_program(setup="from kernels import compute_diagnostic", step=step, step_count=600)
    (job.directory / "kernels.py").write_text(KERNEL_SOURCE)
    spare_directory = shutil.copytree(job.directory, job.root / "spare")
    (spare_directory / "constants.py").write_text(f"SCALE = {1.25 if has_trigger else 2.0}")
    code = "import kernels, numpy; kernels.compute_diagnostic(numpy.ones(4))"
    command = job.start_process(PYTHON, "-c", code, directory=spare_directory)
    require_success(command, "an earlier run fills the cache")
    for directory in (job.directory, spare_directory):
        (directory / "constants.py").write_text("SCALE = 2.0")
    expected = job.run_reference()
    agents = [job.start_model_agent() for _ in range(2)]
    job.wait_for_step(5)
    agents.append(job.start_model_agent(directory=spare_directory))
    status = job.wait_for_status(lambda item: len(item.nodes) == 3 or agents[2].has_exited())
    job.reclaim_node(require_precondition(status, "the spare joins or is refused"))
    exit_codes = sorted(agent.wait(2 * TIMEOUT_SECONDS) for agent in agents)
    require_precondition(exit_codes != [0, 0, 0], "the notice precedes the last step")
    if 0 in exit_codes:
        assert_equal_files(job.read_output(), expected)
