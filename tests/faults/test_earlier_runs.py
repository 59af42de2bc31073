"""An earlier run of a job, or a copy of its store, does not disturb the current run."""

import shutil
import signal
import time

from tests.sandbox.harness import require_precondition, send_signal
from tests.sandbox.jobs import (
    UNBOUNDED_STEP_COUNT,
    describe_job,
    find_agent,
    kill_nodes,
    require_step,
)


def test_stop_request_of_a_paused_agent_does_not_stop_the_next_run(sandbox):
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    agents = [sandbox.start_agent() for _ in range(3)]
    status = sandbox.wait_for_status(lambda item: len(item["nodes"]) == 3 and item["step"])
    node = next(item for item in status["nodes"] if not item["is_coordinator"])
    processes = sandbox.list_node_processes(node)
    send_signal(processes, signal.SIGSTOP)
    for agent in agents:
        agent.send_signal(signal.SIGINT)
    agents.remove(find_agent(agents, node))
    for agent in agents:
        agent.wait_for_exit()
    require_precondition(sandbox.get_status()["state"] == "stopped", "the first run stops")

    sandbox.start_agent()
    sandbox.start_agent()
    require_step(sandbox, sandbox.get_status()["step"] + 20)
    send_signal(processes, signal.SIGCONT)
    step = sandbox.get_status()["step"] + 200
    assert sandbox.wait_for_step(step), describe_job(sandbox)


def test_stop_on_a_copy_of_the_store_does_not_stop_the_original(sandbox):
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    sandbox.start_launcher()
    require_step(sandbox, 10)
    original, sandbox.store = sandbox.store, sandbox.root / "copy"
    send_signal(processes := sandbox.list_own_processes(), signal.SIGSTOP)
    shutil.copytree(original, sandbox.store)
    send_signal(processes, signal.SIGCONT)
    command = sandbox.run_tideover("stop", "--timeout", "20s")
    assert command.returncode == 1 and "is a copy" in command.stderr_path.read_text()
    sandbox.store = original
    assert sandbox.wait_for_step(sandbox.get_status()["step"] + 20), describe_job(sandbox)


def test_agents_that_start_one_by_one_resume_with_another_option(sandbox):
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    for _ in range(2):
        sandbox.start_agent()
    kill_nodes(sandbox, require_step(sandbox, 10)["nodes"])
    agents = [sandbox.start_agent("--checkpoint-interval", "2s")]
    time.sleep(4)  # The second agent waits for the old run's nodes longer than the first.
    agents.append(sandbox.start_agent("--checkpoint-interval", "2s"))
    sandbox.wait_for_status(
        lambda item: (item["state"] == "running" and item["step"] > 100) or agents[1].has_exited()
    )
    assert not agents[1].has_exited(), agents[1].describe_result()
