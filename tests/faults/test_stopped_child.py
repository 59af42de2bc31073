"""KB-41 in a job: a child that its rank has stopped survives a rollback and a takeover."""

from tests.harness.sandbox_job import SandboxJob

SOURCE = b"""
import os, signal, subprocess
from gate import pass_gate
from mpi4py import MPI

child = subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
child.send_signal(signal.SIGSTOP)
os.waitid(os.P_PID, child.pid, os.WSTOPPED | os.WNOWAIT)
pass_gate(MPI.COMM_WORLD)
number = os.waitid(os.P_PID, child.pid, os.WSTOPPED | os.WNOHANG).si_status
child.send_signal(signal.SIGCONT)
print(child.communicate(signal.Signals(number).name)[0])
"""


def test_stopped_child_survives_a_rollback_and_a_takeover(job):
    sandbox_job = SandboxJob(job)
    sandbox_job.add_input("model.py", SOURCE)
    sandbox_job.start(2, 1, "--spares=1", "--notice=5min", "model.py")
    sandbox_job.advance_to_gate(0)
    sandbox_job.commit()
    sandbox_job.kill(0)
    sandbox_job.reclaim(1)
    sandbox_job.finish()
    assert sandbox_job.stdout == "SIGSTOP\n" * 2
