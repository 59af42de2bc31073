"""The lines before a stored checkpoint are printed by no resume, so `logs` needs them."""

import signal

import pytest

PROGRAM = """
import sys
from gate import pass_gate
from mpi4py import MPI

pass_gate(MPI.COMM_WORLD)
print("committed line", flush=True)
print("committed error", file=sys.stderr)
pass_gate(MPI.COMM_WORLD)
"""


pytestmark = pytest.mark.usefixtures("kernel_support")


def checkpoint_behind_suspended_launcher(job):
    (job.directory / "model.py").write_text(PROGRAM)
    launcher = job.start("--nodes", 1, "--spares", 0, "--failure-timeout", "100s", "model.py")
    job.wait_until(lambda: job.gates.arrivals, "the first gate")
    launcher.process.send_signal(signal.SIGSTOP)
    job.gates.open_count = 1
    job.wait_until(lambda: 1 in job.gates.arrivals, "the second gate")
    job.run_command("checkpoint")
    return launcher


def test_lines_that_a_killed_launcher_has_not_read_are_kept(job):
    """KB-28."""
    checkpoint_behind_suspended_launcher(job).kill()
    text = job.run_command("logs")
    assert text.count("committed line") == text.count("committed error") == 1


def test_lines_that_both_the_agent_and_the_launcher_write_appear_once(job):
    launcher = checkpoint_behind_suspended_launcher(job)
    launcher.process.send_signal(signal.SIGCONT)
    job.gates.release()
    job.finish()
    text = job.run_command("logs")
    assert text.count("committed line") == text.count("committed error") == 1
    assert launcher.stdout == "committed line\n"
