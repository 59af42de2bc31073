"""Open bug: the window of large sends does not grow for a receiver that waits outside MPI."""

import pytest

from tests.harness.commands import require_precondition
from tests.supervisor.test_cuts import add_program

SOURCE = """
import fcntl, os
from mpi4py import MPI
world, data = MPI.COMM_WORLD, bytearray(24 << 20)
descriptor = os.open("lock", os.O_RDWR | os.O_CREAT)
if world.rank == 0:
    fcntl.flock(descriptor, fcntl.LOCK_EX)
world.Barrier()
if world.rank == 0:
    world.Send(data, 1)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
else:
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    world.Recv(data, 0)
"""


@pytest.mark.xfail(strict=True, reason="CORE-605: a large send waits for a receiver in flock")
def test_large_send_completes_while_its_receiver_waits_for_the_senders_lock(sandbox_job):
    add_program(sandbox_job, SOURCE)
    sandbox_job.start(2, 1, "--failure-timeout", "3s", "model.py")
    launcher = sandbox_job.job.launcher
    exit_code = launcher.wait()
    require_precondition(exit_code == 0 or "deadlock" in launcher.stderr, "no other failure")
    assert exit_code == 0
