"""A node that outlives its run does not disturb the next run of the job."""

import signal

from tests.sandbox.harness import require_precondition, send_signal
from tests.sandbox.jobs import UNBOUNDED_STEP_COUNT, describe_job, find_agent, require_step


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
