"""Operations on the job of a sandbox, and views of its store."""

import json
import signal

import pytest

from tests.sandbox.harness import TIDEOVER, require_precondition, send_signal, wait_until

UNBOUNDED_STEP_COUNT = 10**7
with_control = pytest.mark.parametrize("has_fault", [True, False], ids=["fault", "control"])


def start_file_server(sandbox, *options):
    """Serve the sandbox's store, and make later commands use it. Return the server's port."""
    sandbox.store.mkdir(exist_ok=True)
    server = sandbox.start_command(
        TIDEOVER, "store", "serve", sandbox.store, "--listen", "127.0.0.1:0", *options
    )
    url = require_precondition(wait_until(server.stdout_path.read_text), "the server starts")
    sandbox.store = url.split()[-1]
    return int(sandbox.store.rpartition(":")[2])


def list_store_steps(sandbox):
    command = sandbox.run_tideover("checkpoints", "--json")
    return [item["step"] for item in json.loads(command.stdout_path.read_text())]


def kill_nodes(sandbox, nodes):
    """Suspend all processes first, so that no node reacts to the loss of another."""
    processes = [process for node in nodes for process in sandbox.list_node_processes(node)]
    send_signal(processes, signal.SIGSTOP)
    send_signal(processes, signal.SIGKILL)


def start_request(sandbox, name, *options):
    return sandbox.start_command(TIDEOVER, name, "--store", sandbox.store, "--job", "job", *options)


def describe_job(sandbox):
    status = sandbox.get_status()
    nodes = [(node["id"], node["ranks"]) for node in status["nodes"]]
    fields = {key: status.get(key) for key in ("state", "step", "message", "last_problem")}
    return f"{fields}, (id, ranks)={nodes}"


def read_messages(commands):
    return "".join(command.stderr_path.read_text() for command in commands)


def find_agent(agents, node):
    return next(agent for agent in agents if agent.pid == node["pid"])


def read_records(sandbox):
    paths = sorted((sandbox.root / "store").glob("job/log/*/*.json"))
    return [json.loads(path.read_text()) for path in paths]


def read_last_record(sandbox):
    return (read_records(sandbox) or [{}])[-1]


def require_success(command, description):
    has_succeeded = wait_until(command.has_exited) and command.returncode == 0
    require_precondition(has_succeeded, f"{description}; {command.describe_result()}")


def run_until_stopped(sandbox, *options, step=30):
    """Run the job to `step` and stop it. Return the step of its checkpoint in the store."""
    launcher = sandbox.start_launcher(*options)
    require_precondition(sandbox.wait_for_step(step), f"the job reaches step {step}")
    require_success(sandbox.run_tideover("stop"), "stop succeeds")
    launcher.wait_for_exit()
    status = sandbox.get_status()
    require_precondition(status["state"] == "stopped", "the job stops before its last step")
    return status["store_step"]


def stop_and_resume_job(sandbox, step):
    """Stop the job once it has reached `step`, and return the launcher that resumes it."""
    launcher = sandbox.start_launcher()
    if not sandbox.wait_for_step(step):
        return launcher
    sandbox.run_tideover("stop")
    launcher.wait_for_exit()
    is_stopped = "stopped" in launcher.stderr_path.read_text()
    require_precondition(is_stopped, f"the stop precedes the end; {launcher.describe_result()}")
    return sandbox.start_launcher()


def require_step(sandbox, step, field="step"):
    return require_precondition(sandbox.wait_for_step(step, field), f"{field} reaches {step}")
