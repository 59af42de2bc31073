"""The nodes keep running while their launcher or its terminal takes nothing."""

import contextlib
import os
import pty
import signal
import subprocess
import termios
import threading

import pytest

from tests.harness.commands import TIDEOVER, TIMEOUT_SECONDS, poll_until, wait_until
from tests.harness.gated_jobs import find_node
from tideover.launcher.cluster import _DRAIN_TIMEOUT_SECONDS
from tideover.launcher.launcher import EXIT_GRACE_SECONDS
from tideover.store.commit_log import CommitLog

pytestmark = pytest.mark.usefixtures("kernel_support")

# Between its gates, each rank prints several times what the socket to the launcher holds.
PROGRAM = """
from gate import pass_gate
from mpi4py import MPI

for part in range(2):
    pass_gate(MPI.COMM_WORLD)
    for index in range(2000):
        print(MPI.COMM_WORLD.rank, part, index, "x" * 1000, flush=True)
"""
FLOODING_PROGRAM = """
import itertools, os, select
from gate import pass_gate
from mpi4py import MPI

pass_gate(MPI.COMM_WORLD)
for index in itertools.count():
    if index > 3000 and not select.select([], [1], [], 2)[1]:
        break
    os.write(1, b"%d %s\\n" % (index, b"x" * 1000))
pass_gate(MPI.COMM_WORLD)
"""
OPTIONS = ("--nodes", "2", "--failure-timeout", "30s", "model.py")


def test_suspended_launcher_blocks_no_agent(job):
    (job.directory / "model.py").write_text(PROGRAM)
    launcher = job.start(*OPTIONS)
    job.wait_until(lambda: job.gates.arrivals, "the first gate")

    launcher.process.send_signal(signal.SIGSTOP)
    job.gates.open_count = 1
    job.wait_until(lambda: 1 in job.gates.arrivals, "the second gate")
    assert len(job.wait_for_status(lambda status: status.state == "running").nodes) >= 2
    launcher.process.send_signal(signal.SIGCONT)
    job.gates.release()

    assert job.finish()["rollback_count"] == 0
    lines = launcher.stdout.splitlines()
    assert len(lines) == len(set(lines)) == 8000


@pytest.mark.parametrize("is_source_killed", [False, True])
def test_suspended_launcher_delays_no_takeover_and_loses_no_line(job, is_source_killed):
    """CORE-205. Most lines of the first part are only in the source's backlog."""
    (job.directory / "model.py").write_text(PROGRAM + "pass_gate(MPI.COMM_WORLD)")
    launcher = job.start("--spares", 1, "--notice", "600s", *OPTIONS)
    job.wait_until(lambda: job.gates.arrivals, "the first gate")
    status = job.wait_for_status(lambda status: len(status.nodes) == 3, "the spare")
    source = find_node(status, 1)

    launcher.process.send_signal(signal.SIGSTOP)
    job.gates.open_count = 1
    job.wait_until(lambda: 1 in job.gates.arrivals, "the second gate")
    job.run_command("checkpoint")
    job.reclaim_node(status, 1)
    job.wait_for_status(
        lambda status: any(1 in node.ranks and node.id != source.id for node in status.nodes),
        "the takeover",
    )
    job.gates.open_count = 2
    job.wait_until(lambda: 2 in job.gates.arrivals, "the third gate")
    job.run_command("checkpoint")
    if is_source_killed:
        job.kill_nodes([source])
    launcher.process.send_signal(signal.SIGCONT)
    job.gates.release()

    assert job.finish()["rollback_count"] == 0
    lines = [line.split()[:3] for line in launcher.stdout.splitlines()]
    for rank in "01":
        expected = [[rank, part, str(index)] for part in "01" for index in range(2000)]
        assert [line for line in lines if line[0] == rank] == expected


def test_launcher_prints_the_backlogs_of_a_job_that_has_finished(job, s3):
    """CORE-701. The first lines wait for the stored logs, beyond all timeouts of the exit.

    The spare has no text, so the launcher learns the outcome from it at once.
    """
    is_resumed, is_released = threading.Event(), threading.Event()

    def hold_listing(request):
        if is_resumed.is_set() and "rank-logs" in request.query.get("prefix", ""):
            is_released.wait(TIMEOUT_SECONDS)
        return s3.forward_request(request)

    s3.handle_request = hold_listing
    (job.directory / "model.py").write_text(PROGRAM.replace("range(2000)", "range(1200)"))
    launcher = job.start("--nodes", 3, "--spares", 1, *OPTIONS[2:])
    job.wait_until(lambda: job.gates.arrivals, "the first gate")
    job.wait_for_status(lambda status: len(status.nodes) == 4, "the spare")

    launcher.process.send_signal(signal.SIGSTOP)
    job.gates.release()
    job.wait_until(lambda: "finished" in job.run_command("status"), "the outcome")
    is_resumed.set()
    launcher.process.send_signal(signal.SIGCONT)
    poll_until(launcher.has_exited, EXIT_GRACE_SECONDS + _DRAIN_TIMEOUT_SECONDS + 4)
    is_released.set()

    assert launcher.wait() == 0, launcher.stderr
    lines = launcher.stdout.splitlines()
    assert len(lines) == len(set(lines)) == 7200


def test_suspended_launcher_blocks_a_rank_that_prints_without_limit(job):
    """CORE-205, LIMIT-101. The rank fills its pipe, and its agent still answers."""
    (job.directory / "model.py").write_text(FLOODING_PROGRAM)
    launcher = job.start("--nodes", 1, "--spares", 0, "--failure-timeout", "30s", "model.py")
    job.wait_until(lambda: job.gates.arrivals, "the first gate")

    launcher.process.send_signal(signal.SIGSTOP)
    job.gates.open_count = 1
    job.wait_until(lambda: 1 in job.gates.arrivals, "a pipe that stays full")
    job.wait_for_status(lambda status: status.state == "running")
    launcher.process.send_signal(signal.SIGCONT)
    job.run_command("checkpoint")
    job.gates.release()

    assert job.finish()["rollback_count"] == 0
    indices = [int(line.split()[0]) for line in launcher.stdout.splitlines()]
    assert indices == list(range(len(indices)))
    assert len(job.run_command("logs").split("x" * 1000)) == len(indices) + 1


def test_terminal_that_stalls_and_hangs_up_saves_the_job(job):
    (job.directory / "model.py").write_text(PROGRAM)
    master, terminal = pty.openpty()
    command = ["setsid", "--ctty", TIDEOVER, "run", "--store", job.store_path, "--job", "job"]
    streams = {"stdin": terminal, "stdout": terminal, "stderr": terminal}
    environment = job.environment | {"TERM": "xterm"}
    launcher = subprocess.Popen([*command, *OPTIONS], cwd=job.directory, env=environment, **streams)
    try:
        wait_until(lambda: job.gates.arrivals, "the first gate")
        termios.tcflow(terminal, termios.TCOOFF)
        job.gates.open_count = 1
        wait_until(lambda: 1 in job.gates.arrivals, "the second gate")
        job.run_command("checkpoint")
        os.close(master)

        assert launcher.wait(TIMEOUT_SECONDS) == 130
    finally:
        os.close(terminal)
        with contextlib.suppress(ProcessLookupError):
            launcher.kill()
    tail = CommitLog(job.store).read_tail()
    assert (tail.outcome.state, tail.newest_commit.level) == ("stopped", "store")
