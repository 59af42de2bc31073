"""The sandbox's promises, through `tideover run`."""

import contextlib
import signal
import sys

import psutil

from tests.harness import gated_jobs as gated
from tests.harness.commands import wait_until

MODEL = b"""
import os, signal, subprocess
from gate import pass_gate
from mpi4py import MPI

comm, signal_numbers = MPI.COMM_WORLD, []
signal.signal(signal.SIGTERM, lambda number, _: signal_numbers.append(number))
with open(f"result-{comm.rank}", "wb") as file:
    child = subprocess.Popen(["sort", "-r"], stdin=subprocess.PIPE, stdout=file)
    identity = os.fstat(file.fileno())
for index in range(3):
    child.stdin.write(b"%d %d\\n" % (index, comm.allreduce(index + comm.rank)))
    child.stdin.flush()
    pass_gate(comm)
child.communicate()
is_same_file = os.path.samestat(identity, os.stat(f"result-{comm.rank}"))
print(comm.rank, child.returncode, signal_numbers, is_same_file)
"""


def list_node_processes(sandbox_job, gate, rank):
    node = gated.find_node(sandbox_job.advance_to_gate(gate), rank)
    return node, psutil.Process(node.pid).children(recursive=True)


def test_signals_to_every_process_of_a_node_change_no_output(sandbox_job):
    """OPS-26, OPS-27, OPS-28 and EXEC-32. Then the out-of-memory killer takes a child."""
    sandbox_job.add_input("model.py", MODEL)
    sandbox_job.start(2, 1, "model.py")
    node, processes = list_node_processes(sandbox_job, gate=0, rank=0)
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal.SIGTERM)
            process.send_signal(signal.SIGCONT)
    gated.reclaim(sandbox_job.job, node)
    sandbox_job.commit()
    _, processes = list_node_processes(sandbox_job, gate=1, rank=1)
    (child,) = (process for process in processes if process.name() == "sort")
    child.kill()
    wait_until(lambda: not child.is_running(), "the child's end")
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(sys.executable, "model.py")


def test_refused_call_stops_the_job_although_the_program_ignores_it(kernel_support, job):
    (job.directory / "model.py").write_text("import ctypes\nctypes.CDLL(None).inotify_init()\n")
    launcher = job.start("--nodes", 1, "--spares", 0, "--failure-timeout", "100s", "model.py")
    assert launcher.wait() == 1
    assert "rank 0 called inotify_init for an inotify instance" in launcher.stderr
