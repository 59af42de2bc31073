"""The lines before a stored checkpoint are printed by no resume, so `logs` needs them."""

import signal

import pytest

PROGRAM = """
from gate import pass_gate
from mpi4py import MPI

pass_gate(MPI.COMM_WORLD)
print("committed line", flush=True)
pass_gate(MPI.COMM_WORLD)
"""


@pytest.mark.usefixtures("kernel_support")
@pytest.mark.xfail(strict=True, reason="KB-28: a commit does not wait for the launcher's write")
def test_lines_that_a_killed_launcher_has_not_read_are_kept(job):
    (job.directory / "model.py").write_text(PROGRAM)
    launcher = job.start("--nodes", 1, "--spares", 0, "--failure-timeout", "100s", "model.py")
    job.wait_until(lambda: job.gates.arrivals, "the first gate")
    launcher.process.send_signal(signal.SIGSTOP)
    job.gates.open_count = 1
    job.wait_until(lambda: 1 in job.gates.arrivals, "the second gate")
    job.run_command("checkpoint")
    launcher.kill()
    assert "committed line" in job.run_command("logs")
