"""Open bugs: a checkpoint, a takeover or the end of a job waits needlessly."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from tests.faults import test_file_waits as file_waits
from tests.harness import gated_jobs as gated
from tests.harness.commands import require_precondition, wait_until
from tests.simulation.test_takeovers import NOTICE, list_methods, run_long_transfers
from tideover.supervisor.idle_threads import list_thread_states
from tideover.support.libc import Call


@pytest.mark.xfail(strict=True, reason="KB-42: a bound address makes a takeover wait for a commit")
def test_takeover_of_a_group_with_a_host_address_needs_no_commit():
    for world in run_long_transfers(NOTICE, has_host_address=True):
        methods = require_precondition(list_methods(world), "a takeover")
        assert "pause" not in methods


@pytest.mark.xfail(strict=True, reason="KB-34: a wait on an inner socket hides a deadlock")
def test_thread_that_reads_its_own_socket_pair_is_idle():
    source = "import os, socket; pair = socket.socketpair(); print(); os.read(pair[0].fileno(), 1)"
    with subprocess.Popen([sys.executable, "-uc", source], stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            path = Path(f"/proc/{process.pid}/syscall")
            wait_until(lambda: path.read_text().startswith(f"{Call.READ.value} "), "the read")
            assert list_thread_states([process.pid])[0].activity != "active"
        finally:
            process.kill()


@pytest.mark.xfail(strict=True, reason="EXT-10: a call's page fault cannot be interrupted")
def test_takeover_succeeds_during_a_page_fault_of_a_call(job, monkeypatch):
    statement = "os.write(os.pipe()[1], memoryview(mapping)[:4096])"
    source = file_waits.MAPPING_SOURCE.replace('assert mapping[:] == b"".join(blocks)', statement)
    monkeypatch.setattr(file_waits, "MAPPING_SOURCE", source)
    sandbox_job = file_waits.start_mapping_job(job, "--notice=8s")
    node = gated.find_node(sandbox_job.advance_to_gate(0), 0)
    (process,) = gated.list_rank_processes(job, node)
    with file_waits.suspend_process(job.find_file_server()):
        file_waits.start_call(job)
        path = Path(f"/proc/{process.pid}/syscall")
        wait_until(lambda: path.read_text().startswith(f"{Call.WRITE.value} "), "the write")
        os.kill(node.pid, signal.SIGTERM)
        time.sleep(8)  # The length of the notice.
        job.kill_nodes([node])
    assert sandbox_job.finish()["rollback_count"] == 0


@pytest.mark.xfail(strict=True, reason="CORE-702: a stopped rank cannot leave its MPI call")
def test_rank_that_is_stopped_in_an_mpi_call_is_saved(sandbox_job):
    source = b"""
import os, signal
from gate import pass_gate
from mpi4py import MPI

if MPI.COMM_WORLD.rank == 0:
    signal.pause()
elif not os.fork():
    pass_gate()
    os.kill(os.getppid(), signal.SIGSTOP)
    os.write(2, b"rank 1 is stopped\\n")
    signal.pause()
MPI.COMM_WORLD.Barrier()
"""
    job = sandbox_job.job
    sandbox_job.add_input("model.py", source)
    launcher = sandbox_job.start(2, 1, "model.py")
    (process,) = gated.list_rank_processes(job, gated.find_node(sandbox_job.advance_to_gate(0), 1))
    sandbox_job.commit()
    path, number = Path(f"/proc/{process.pid}/syscall"), Call.POLL.value
    wait_until(lambda: path.read_text().startswith(f"{number} "), "the sleep in the barrier")
    job.gates.release()
    job.wait_until(lambda: "rank 1 is stopped" in launcher.stderr, "the stop")
    command, obstacle = job.start_command("checkpoint"), "did not leave its MPI call"
    job.wait_until(lambda: command.has_exited() or obstacle in launcher.stderr, "the cut")
    assert command.returncode == 0
