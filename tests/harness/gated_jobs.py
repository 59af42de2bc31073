"""Drives the programs that call `gate.run_until_gate`, and verifies their results."""

import os
import signal

from tests.harness.commands import PYTHON, is_running, list_children, read_files
from tests.harness.driver import PROGRAMS
from tests.stencil.oracle import compute_expected_result

STENCIL_ARGUMENTS = ["--block-size", "5", "--output-interval", "7", "--land"]
GATED_STENCIL = [PROGRAMS / "gated_stencil.py", *STENCIL_ARGUMENTS]
VARIED_MODEL = PROGRAMS / "varied_model.py"
FREQUENT_CHECKPOINTS = ["--checkpoint-interval", "0.3s"]
RARE_CHECKPOINTS = ["--checkpoint-interval", "5m", "--store-interval", "1h"]
# A test's losses reset their connections. A node that is merely starved must not count as lost.
LONG_FAILURE_TIMEOUT = ["--failure-timeout", "30s"]
# Otherwise a stall of any process makes the coordinator skip or drop a shadow, and its switch.
FORCED_SHADOW = ["--takeover=live", "--notice=8m"]
# The code after `job.run` runs in the second state.
ACTIVE_STATES = ("running", "finishing")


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
            status.state in ACTIVE_STATES
            and not departed_ids & {node.id for node in status.nodes}
            and sum(not node.ranks for node in status.nodes) >= spare_count
        )

    job.wait_for_status(is_settled, "a settled cluster")
    # The last step must lie beyond every step that was rolled back, whose lines are printed.
    step = max(read_trace(job, 0), default=0) + 3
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
            status.state in ACTIVE_STATES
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
            status.state in ACTIVE_STATES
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
        lambda status: status.state in ACTIVE_STATES and node.id not in {n.id for n in status.nodes}
    )


def open_gate(job):
    job.gates.release()


def read_trace(job, rank):
    """Return each step that the rank has started, with the repeats after a rollback."""
    return job.gates.list_reports("step", rank)


def read_step_count(job):
    return job.gates.list_reports("step_count", 0)[-1]


def list_rank_processes(job, node):
    """Return the host's view of the node's ranks, which are the children of its supervisors."""
    processes = job.list_node_processes(node)[:1]
    for _ in ("fork server", "keeper", "supervisor", "rank"):
        processes = [child for process in processes for child in list_children(process)]
    return processes


def reclaim_and_check_survivors(job, status, source):
    """Like `reclaim`, and assert P5: the other nodes' ranks keep their processes."""
    survivors = [node for node in status.nodes if node.ranks and node.id != source.id]
    processes = [process for node in survivors for process in list_rank_processes(job, node)]
    assert len(processes) == sum(len(node.ranks) for node in survivors)
    step = reclaim(job, source).step
    job.wait_for_step(step + 3)
    assert all(is_running(process.pid) for process in processes)


def assert_no_step_repeated(job, rank_count):
    for rank in range(rank_count):
        assert read_trace(job, rank) == list(range(read_step_count(job)))


def assert_stencil_result(job, rank_count, stdout=None, is_resumed=False):
    arguments = [*STENCIL_ARGUMENTS, "--steps", str(read_step_count(job))]
    expected = compute_expected_result(rank_count, arguments)
    assert read_files(job.output_path) == expected.output_files
    lines = (stdout or job.launcher.stdout).splitlines()
    # A resumed job prints from its checkpoint on.
    assert lines == expected.stdout_lines[-len(lines) if is_resumed else 0 :]


def read_reference_lines(directory):
    """Return the lines of the run that `JobDriver.run_mpiexec` made in `directory`."""
    paths = directory.parent.glob(".stdout-*")
    return [line for path in paths for line in path.read_text().splitlines()]


def run_unprotected(job, rank_count, *program):
    """Run as many steps as the job did, under mpiexec. Return the files and lines."""
    step_count = str(read_step_count(job))
    directory = job.run_mpiexec(rank_count, PYTHON, *program, GATE_STEP_COUNT=step_count)
    return read_files(directory / "output"), read_reference_lines(directory)


def finish_and_compare(job, rank_count, *program):
    open_gate(job)
    summary = job.finish()
    files, lines = run_unprotected(job, rank_count, *program)
    assert read_files(job.output_path) == files
    assert sorted(job.launcher.stdout.splitlines()) == sorted(lines)
    return summary
