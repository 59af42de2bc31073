"""A node's cache of compiled functions."""

import shutil

import pytest

from tests.harness.commands import (
    PYTHON,
    assert_equal_files,
    poll_until,
    require_precondition,
)
from tests.harness.mounts import UNSHARE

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
    if step == 10:
        gate.pass_gate(comm)
    if step > 10:
        state["u"] += compute_diagnostic(state["u"]) * 1e-3
    """
    job.write_program(setup="from kernels import compute_diagnostic", step=step, step_count=20)
    (job.directory / "kernels.py").write_text(KERNEL_SOURCE)
    spare_directory = shutil.copytree(job.directory, job.root / "spare")
    (spare_directory / "constants.py").write_text(f"SCALE = {1.25 if has_trigger else 2.0}")
    # A node with another launch directory is refused, so the copy gets the same path.
    script = 'mount --bind "$0" "$PWD" && cd "$PWD" && exec "$@"'
    prefix = (*UNSHARE, "sh", "-c", script, spare_directory)
    code = "import kernels, numpy; kernels.compute_diagnostic(numpy.ones(4))"
    require_success(job.start_process(*prefix, PYTHON, "-c", code), "an earlier run")
    require_precondition(list(spare_directory.rglob("*.nbc")), "that run fills the cache")
    for directory in (job.directory, spare_directory):
        (directory / "constants.py").write_text("SCALE = 2.0")
    expected = job.run_reference()
    agents = [job.start_model_agent("--failure-timeout", "200s") for _ in range(2)]
    job.wait_for_step(10)
    agents.append(job.start_model_agent("--failure-timeout", "200s", prefix=prefix))
    job.reclaim_node(job.wait_for_status(lambda item: len(item.nodes) == 3, "the spare joins"))
    job.wait_until(lambda: any(agent.has_exited() for agent in agents), "the takeover")
    job.gates.release()
    assert sorted(agent.wait() for agent in agents) == [0, 0, 75]
    assert_equal_files(job.read_output(), expected)
