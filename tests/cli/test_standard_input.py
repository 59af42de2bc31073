"""A piped standard input reaches rank 0 exactly once."""

import os

import pytest

from tideover.agent.stdin import MAX_STDIN_BYTES

pytestmark = pytest.mark.usefixtures("kernel_support")

# The input is far larger than a pipe, and each gate is at an offset within a page.
PROGRAM = """
import os
import gate
from mpi4py import MPI
comm = MPI.COMM_WORLD
with open(f"copy_{comm.rank}", "wb") as file:
    for _ in range(4):
        for _ in range(100_003):
            file.write(os.read(0, 1))
        gate.pass_gate(comm)
    while data := os.read(0, 4096):
        file.write(data)
"""
DATA = b"".join(b"%d\n" % number for number in range(1, 100_001))


def start_with_input(job, source, *arguments):
    """Pipe the shell command `source` to a launcher, which replaces the shell."""
    prefix = ("bash", "-c", f'exec "$@" < <({source})', "bash")
    return job.start(*arguments, prefix=prefix)


def test_input_is_exact_through_a_kill_a_reclaim_and_a_resume(job, sandbox_job):
    (job.directory / "model.py").write_text(PROGRAM)
    start = job.start
    job.start = lambda *arguments: start(
        *arguments, prefix=("bash", "-c", 'exec "$@" < <(seq 100000)', "bash")
    )
    sandbox_job.start(2, 1, "model.py")
    sandbox_job.run_through_faults()
    sandbox_job.finish()
    assert job.read_output() == {"copy_0": DATA, "copy_1": b""}


def test_resume_refuses_another_input_and_needs_none(job):
    (job.directory / "model.py").write_text(PROGRAM)
    launcher = start_with_input(job, "seq 100000", "model.py")
    job.wait_until(lambda: job.gates.arrivals, "the first gate")
    job.run_command("stop")
    launcher.wait()

    launcher = start_with_input(job, "seq 2 100001", "model.py")
    assert launcher.wait() == 1
    assert "the standard input differs" in launcher.stderr

    job.gates.release()
    job.start("model.py")
    job.finish()
    assert job.read_output()["copy_0"] == DATA


def test_agent_passes_its_input(job):
    prefix = ("bash", "-c", 'seq 100000 | "$@"', "bash")
    agents = [job.start_agent("sh", "-c", "cat >> copy", prefix=prefix) for _ in range(2)]
    assert [agent.wait() for agent in agents] == [0, 0], agents[0].stderr
    assert job.read_output() == {"copy": DATA}


def test_pipe_that_never_ends_delays_no_program_that_ignores_it(job):
    os.mkfifo(path := job.root / "pipe")
    prefix = ("sh", "-c", 'exec "$@" <> "$0"', path)
    assert job.start("true", prefix=prefix).wait() == 0


def test_input_beyond_the_limit_stops_the_job(job):
    launcher = start_with_input(job, f"head -c {MAX_STDIN_BYTES + 1} /dev/zero", "-n", 1, "wc")
    assert launcher.wait() == 1
    assert "< FILE" in launcher.stderr
    assert launcher.stdout == ""


def test_spare_with_another_input_is_refused_and_the_job_goes_on(job):
    (job.directory / "model.py").write_text(PROGRAM)

    def start_agent(source):
        prefix = ("bash", "-c", f'exec "$@" < <({source})', "bash")
        options = ("--nodes", 1, "--node-id", f"node-{len(job.commands)}")
        return job.start_agent(*options, "model.py", prefix=prefix)

    agent = start_agent("seq 100000")
    job.wait_until(lambda: job.gates.arrivals, "the first gate")
    spare = start_agent("echo other")

    assert spare.wait() == 1
    assert "the standard input differs" in spare.stderr
    job.assert_output(agent, {"copy_0": DATA})
