"""An earlier run of a job, or a copy of its store, does not disturb the current run."""

import shutil
import signal
import time

from tests.harness.commands import require_precondition, send_signal
from tests.harness.model import UNBOUNDED_STEP_COUNT
from tests.harness.operations import find_agent


def test_stop_request_of_a_paused_agent_does_not_stop_the_next_run(job):
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    agents = [job.start_model_agent() for _ in range(3)]
    status = job.wait_for_status(lambda item: len(item.nodes) == 3 and item.step)
    node = next(item for item in status.nodes if not item.is_coordinator)
    processes = job.list_node_processes(node)
    send_signal(processes, signal.SIGSTOP)
    for agent in agents:
        agent.process.send_signal(signal.SIGINT)
    agents.remove(find_agent(agents, node))
    for agent in agents:
        agent.wait()
    require_precondition(job.read_status().state == "stopped", "the first run stops")

    job.start_model_agent()
    job.start_model_agent()
    job.wait_for_step(job.read_status().step + 20)
    send_signal(processes, signal.SIGCONT)
    step = job.read_status().step + 200
    job.wait_for_step(step)


def test_stop_on_a_copy_of_the_store_does_not_stop_the_original(job):
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    job.start_model()
    job.wait_for_step(10)
    original, job.store_location = job.store_path, job.root / "copy"
    send_signal(processes := job.list_own_processes(), signal.SIGSTOP)
    shutil.copytree(original, job.store_location)
    send_signal(processes, signal.SIGCONT)
    command = job.try_command("stop", "--timeout", "20s")
    assert command.returncode == 1 and "is a copy" in command.stderr
    job.store_location = original
    job.wait_for_step(job.read_status().step + 20)


def test_agents_that_start_one_by_one_resume_with_another_option(job):
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    for _ in range(2):
        job.start_model_agent()
    job.kill_nodes(job.wait_for_step(10).nodes)
    agents = [job.start_model_agent("--checkpoint-interval", "2s")]
    time.sleep(4)  # The second agent waits for the old run's nodes longer than the first.
    agents.append(job.start_model_agent("--checkpoint-interval", "2s"))
    job.wait_for_status(
        lambda item: (item.state == "running" and item.step > 100) or agents[1].has_exited()
    )
    assert not agents[1].has_exited(), agents[1].describe_result()
