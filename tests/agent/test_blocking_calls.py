"""An agent's event loop sends its heartbeats, so it makes no call that can block (FLEET-4)."""

import signal
from pathlib import Path

import pytest

from tests.harness.builds import build_model
from tests.harness.commands import PYTHON, TIDEOVER, poll_until, require_precondition, send_signal
from tests.harness.model import WAIT_FOR_GATE
from tests.harness.operations import read_messages

pytestmark = pytest.mark.usefixtures("kernel_support")

AUDITED_AGENT = Path(__file__).with_name("programs") / "audited_agent.py"
WRITE_FILES = """
if step % 10 == 1:
    (output_directory / f"frame_{comm.rank}_{step}").write_bytes(os.urandom(100_000))
    print("step", step)
"""
# With this budget the replicas are on disk, and bundles are spilled.
OPTIONS = ("--checkpoint-interval", "1s", "--store-interval", "2s", "--cache-memory", "1MiB")


def start_agent(job, *arguments):
    name = f"host{len(job.commands)}"
    agent = job.start_process(
        *(PYTHON, AUDITED_AGENT, job.root / "calls.txt", TIDEOVER, "agent"),
        *("--store", job.store_location, "--job", "job", "--listen", "127.0.0.1:0"),
        *("--node-id", name, "--failure-domain", name, *OPTIONS, *arguments),
    )
    job.job_commands.append(agent)
    return agent


def assert_no_blocking_call(job):
    assert set((job.root / "calls.txt").read_text().splitlines()) == {"started"}


def wait_for_move(job, node):
    """Wait until the job runs without `node`, and has a later commit."""

    def has_moved(status):
        node_ids = [item.id for item in status.nodes if item.ranks]
        return len(node_ids) == 2 and node.id not in node_ids and status.state == "running"

    status = require_precondition(job.wait_for_status(has_moved), "the ranks move")
    return job.wait_for_step(status.committed_step + 1, "committed_step")


def find_node(status, rank):
    return next(node for node in status.nodes if rank in node.ranks)


def test_takeover_rollback_and_finish(job):
    job.write_program(step=WRITE_FILES + WAIT_FOR_GATE, step_count=400)
    agents = [start_agent(job, "model.py", 0) for _ in range(4)]
    status = job.wait_for_step(20, "store_step")
    job.reclaim_node(status, rank=0)
    status = wait_for_move(job, find_node(status, rank=0))
    send_signal(job.list_node_processes(find_node(status, rank=1)), signal.SIGKILL)
    wait_for_move(job, find_node(status, rank=1))
    job.gates.release()

    assert poll_until(lambda: all(agent.has_exited() for agent in agents)), read_messages(agents)
    assert job.read_status().state == "finished", read_messages(agents)
    assert_no_blocking_call(job)


def test_start_and_failure_of_a_sandbox(job):
    abort = 'if (step == 15) fputs("NaN", fopen("dump", "w")), MPI_Abort(MPI_COMM_WORLD, 3);'
    build_model(job, "c", step=abort)
    model = (job.root / "model").rename(job.directory / "model")
    agents = [start_agent(job, model) for _ in range(2)]

    assert [agent.wait() for agent in agents] == [1, 1], read_messages(agents)
    assert "failures/1" in read_messages(agents)
    assert_no_blocking_call(job)
