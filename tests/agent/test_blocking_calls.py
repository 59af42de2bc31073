"""An agent's event loop sends its heartbeats, so it makes no call that can block (FLEET-4)."""

import signal
from pathlib import Path

import pytest

from tests.sandbox.compiled_models import build_model
from tests.sandbox.harness import PYTHON, TIDEOVER, require_precondition, send_signal, wait_until
from tests.sandbox.jobs import read_messages, require_step
from tests.store.gates import WAIT_FOR_GATE, open_gate

AUDITED_AGENT = Path(__file__).with_name("programs") / "audited_agent.py"
WRITE_FILES = """
if step % 10 == 1:
    (output_directory / f"frame_{comm.rank}_{step}").write_bytes(os.urandom(100_000))
    print("step", step)
"""
# With this budget the replicas are on disk, and bundles are spilled.
OPTIONS = ("--checkpoint-interval", "1s", "--store-interval", "2s", "--cache-memory", "1MiB")


def start_agent(sandbox, *arguments):
    name = f"host{len(sandbox.commands)}"
    agent = sandbox.start_command(
        *(PYTHON, AUDITED_AGENT, sandbox.root / "calls.txt", TIDEOVER, "agent"),
        *("--store", sandbox.store, "--job", "job", "--listen", "127.0.0.1:0"),
        *("--node-id", name, "--failure-domain", name, *OPTIONS, *arguments),
    )
    sandbox.job_commands.append(agent)
    return agent


def assert_no_blocking_call(sandbox):
    assert set((sandbox.root / "calls.txt").read_text().splitlines()) == {"started"}


def wait_for_move(sandbox, node):
    """Wait until the job runs without `node`, and has a later commit."""

    def has_moved(status):
        node_ids = [item["id"] for item in status["nodes"] if item["ranks"]]
        return len(node_ids) == 2 and node["id"] not in node_ids and status["state"] == "running"

    status = require_precondition(sandbox.wait_for_status(has_moved), "the ranks move")
    return require_step(sandbox, status["committed_step"] + 1, "committed_step")


def find_node(status, rank):
    return next(node for node in status["nodes"] if rank in node["ranks"])


def test_takeover_rollback_and_finish(sandbox):
    sandbox.write_program(step=WRITE_FILES + WAIT_FOR_GATE, step_count=400)
    agents = [start_agent(sandbox, "model.py", 0) for _ in range(4)]
    status = require_step(sandbox, 20, "store_step")
    sandbox.reclaim_node(status, rank=0)
    status = wait_for_move(sandbox, find_node(status, rank=0))
    send_signal(sandbox.list_node_processes(find_node(status, rank=1)), signal.SIGKILL)
    wait_for_move(sandbox, find_node(status, rank=1))
    open_gate(sandbox)

    assert wait_until(lambda: all(agent.has_exited() for agent in agents)), read_messages(agents)
    assert sandbox.get_status()["state"] == "finished", read_messages(agents)
    assert_no_blocking_call(sandbox)


def test_failure_of_a_compiled_model(sandbox):
    abort = 'if (step == 15) fputs("NaN", fopen("dump", "w")), MPI_Abort(MPI_COMM_WORLD, 3);'
    build_model(sandbox, "c", step=abort)
    agents = [start_agent(sandbox, "--exec", sandbox.root / "model") for _ in range(2)]

    assert [agent.wait_for_exit() for agent in agents] == [1, 1], read_messages(agents)
    assert "failures/1" in read_messages(agents)
    assert_no_blocking_call(sandbox)


@pytest.mark.usefixtures("kernel_support")
def test_start_and_failure_of_a_sandbox(sandbox):
    abort = 'if (step == 15) fputs("NaN", fopen("dump", "w")), MPI_Abort(MPI_COMM_WORLD, 3);'
    build_model(sandbox, "c", step=abort)
    model = (sandbox.root / "model").rename(sandbox.current_directory / "model")
    agents = [start_agent(sandbox, "--sandbox", "--exec", model) for _ in range(2)]

    assert [agent.wait_for_exit() for agent in agents] == [1, 1], read_messages(agents)
    assert "failures/1" in read_messages(agents)
    assert_no_blocking_call(sandbox)
