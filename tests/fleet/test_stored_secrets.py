"""The token and the text of commands never reach the store."""

import json

import pytest

from tests.harness.commands import PYTHON, read_files


@pytest.mark.parametrize("option", ["--request-command", "--release-command", "--fallback-command"])
def test_token_in_request_command_is_not_stored(job, option):
    token = job.environment["TIDEOVER_TOKEN"]
    job.write_program(step_count=10)
    commands = ("--request-command", "true", "--release-command", "true")
    agent = job.start_model_agent(
        "--nodes", 1, "--spares", 0, *commands, option, f"true --env TIDEOVER_TOKEN={token}"
    )
    assert agent.wait() == 0, agent.describe_result()
    assert f"{option} COMMAND" in job.read_status().resume_command
    assert not [
        name for name, data in read_files(job.store_location).items() if token.encode() in data
    ]


def test_variable_that_is_no_option_is_not_stored(job):
    job.environment.update(TIDEOVER_CHAT_ADDRESS="private-value", TIDEOVER_SPARES="0")
    job.write_program(step_count=10)
    assert job.start_model().wait() == 0
    assert "TIDEOVER_SPARES=0" in job.read_status().resume_command
    assert not [
        name for name, data in read_files(job.store_location).items() if b"private-value" in data
    ]


@pytest.mark.xfail(reason="K35: set-up's os.urandom derives from a seed in the store", strict=True)
def test_random_bytes_of_setup_cannot_be_computed_from_store(job):
    job.write_program(setup="print(os.urandom(16).hex())", step_count=2)
    launcher = job.start_model("--nodes", 1)
    assert launcher.wait() == 0
    seed = json.loads((job.store_path / "job" / "job.json").read_text())["job"]["secret_seed"]
    script = (
        "import os; from tideover.rank.global_generators import seed_default_generators; "
        f"seed_default_generators({seed!r}, 0); print(os.urandom(16).hex())"
    )
    (job.directory / "reader.py").write_text(script)
    reader = job.start_process(PYTHON, "reader.py")
    assert reader.wait() == 0
    assert reader.stdout != launcher.stdout
