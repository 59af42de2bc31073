"""Drives the programs that run until a gate file appears, and verifies their results."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from tests.end_to_end.harness import MPIEXEC, TIMEOUT_SECONDS, read_files
from tests.stencil.oracle import compute_expected_result

PROGRAMS = Path(__file__).with_name("programs")
STENCIL_ARGUMENTS = ["--block-size", "5", "--output-interval", "7", "--land"]
GATED_STENCIL = [PROGRAMS / "gated_stencil.py", *STENCIL_ARGUMENTS]
VARIED_MODEL = PROGRAMS / "varied_model.py"
FREQUENT_CHECKPOINTS = ["--checkpoint-interval", "0.3s"]
RARE_CHECKPOINTS = ["--checkpoint-interval", "5m", "--store-interval", "1h"]
# A test's losses reset their connections. A node that is merely starved must not count as lost.
LONG_FAILURE_TIMEOUT = ["--failure-timeout", "30s"]


def start_gated(job, node_count, ranks_per_node, *arguments):
    layout = ["--nodes", node_count, "--ranks-per-node", ranks_per_node]
    return job.start(*layout, *LONG_FAILURE_TIMEOUT, *arguments)


def find_node(status, rank):
    return next(node for node in status.nodes if rank in node.ranks)


def wait_for_progress(job, *departed_nodes, is_committed=True, spare_count=1):
    """Wait until the job runs without these nodes, and then for a further step or commit."""
    departed_ids = {node.id for node in departed_nodes}

    def is_settled(status):
        return (
            status.state == "running"
            and not departed_ids & {node.id for node in status.nodes}
            and sum(not node.ranks for node in status.nodes) >= spare_count
        )

    job.wait_for_status(is_settled, "a settled cluster")
    # The last step must lie beyond every step that was rolled back, whose lines are printed.
    step = max(step for _, step in read_trace(job, 0)) + 3
    return job.wait_for_status(
        lambda status: (
            is_settled(status) and (status.committed_step if is_committed else status.step) > step
        ),
        "progress",
    )


def wait_for_commit(job, step):
    """Wait until the job runs, has an idle spare, and has committed a step above `step`."""
    return job.wait_for_status(
        lambda status: (
            status.state == "running"
            and status.committed_step > step
            and any(not node.ranks and not node.incoming_ranks for node in status.nodes)
        ),
        f"a commit after step {step}",
    )


def reclaim(job, node):
    """Send the notice, and wait until the node's ranks run elsewhere."""
    os.kill(node.pid, signal.SIGTERM)
    return job.wait_for_status(
        lambda status: (
            status.state == "running"
            and any(other.id != node.id and other.ranks == node.ranks for other in status.nodes)
        ),
        "the takeover",
    )


def kill(node):
    os.killpg(node.pid, signal.SIGKILL)


def kill_and_recover(job, node):
    """Return the first status in which the job runs without the node."""
    kill(node)
    return job.wait_for_status(
        lambda status: status.state == "running" and node.id not in {n.id for n in status.nodes}
    )


def open_gate(job):
    (job.directory / "gate").touch()


def read_trace(job, rank):
    """Return (pid, step) for each step that the rank started, without the replays of step 0."""
    lines = (job.directory / f"trace-{rank}").read_text().splitlines()
    entries = [tuple(map(int, line.split())) for line in lines]
    return entries[:1] + [entry for entry in entries if entry[1]]


def count_processes(job, rank):
    return len({pid for pid, _ in read_trace(job, rank)})


def read_step_count(job):
    return int((job.directory / "step_count").read_text())


def assert_no_step_repeated(job, rank_count):
    for rank in range(rank_count):
        assert [step for _, step in read_trace(job, rank)] == list(range(read_step_count(job)))


def assert_stencil_result(job, rank_count, stdout=None, is_resumed=False):
    arguments = [*STENCIL_ARGUMENTS, "--steps", str(read_step_count(job))]
    expected = compute_expected_result(rank_count, arguments)
    assert read_files(job.output_path) == expected.output_files
    lines = (stdout or job.launcher.stdout).splitlines()
    # A resumed job prints from its checkpoint on.
    assert lines == expected.stdout_lines[-len(lines) if is_resumed else 0 :]


def run_unprotected(job, rank_count, *program):
    """Run as many steps as the job did, under mpiexec or python. Return the files and lines."""
    directory = job.directory / "reference"
    directory.mkdir()
    launcher = [MPIEXEC, "-n", str(rank_count), "-outfile-pattern", "stdout-%r"]
    with (directory / "stdout").open("wb") as stdout:
        subprocess.run(
            [*(launcher if rank_count > 1 else []), sys.executable, *program],
            cwd=directory,
            env={**job.environment, "GATE_STEP_COUNT": str(read_step_count(job))},
            stdin=subprocess.DEVNULL,
            stdout=stdout,
            check=True,
            timeout=TIMEOUT_SECONDS,
        )
    paths = directory.glob("stdout*")
    lines = [line for path in paths for line in path.read_text().splitlines()]
    return read_files(directory / "output"), lines


def finish_and_compare(job, rank_count, *program):
    open_gate(job)
    summary = job.finish()
    files, lines = run_unprotected(job, rank_count, *program)
    assert read_files(job.output_path) == files
    assert sorted(job.launcher.stdout.splitlines()) == sorted(lines)
    return summary
