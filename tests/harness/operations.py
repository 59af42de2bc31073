"""Operations on a `JobDriver`'s job, and views of its store."""

import json

import pytest

with_control = pytest.mark.parametrize("has_fault", [True, False], ids=["fault", "control"])


def start_file_server(job, *options):
    """Serve the job's store, and make later commands use it. Return the server's port."""
    job.store_path.mkdir(exist_ok=True)
    job.store_location = job.serve_store(*options)
    return int(job.store_location.rpartition(":")[2])


def list_store_steps(job):
    return [item["step"] for item in json.loads(job.try_command("checkpoints", "--json").stdout)]


def read_messages(commands):
    return "".join(command.stderr for command in commands)


def find_agent(agents, node):
    return next(agent for agent in agents if agent.pid == node.pid)


def read_records(job):
    paths = sorted(job.store_path.glob("job/log/*/*.json"))
    return [json.loads(path.read_text()) for path in paths]


def read_last_record(job):
    return (read_records(job) or [{}])[-1]


def require_success(command, description):
    assert command.wait() == 0, f"expected: {description}; {command.describe_result()}"


def run_until_stopped(job, *options, step=30):
    """Run the model to `step` and stop it. Return the step of its checkpoint in the store."""
    launcher = job.start_model(*options)
    job.wait_for_step(step)
    job.run_command("stop")
    launcher.wait()
    status = job.read_status()
    assert status.state == "stopped", "the job must stop before its last step"
    return status.store_step
