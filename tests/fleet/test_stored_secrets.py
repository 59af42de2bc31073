"""The token and the text of commands never reach the store."""

import json

import pytest

from tests.sandbox.harness import PYTHON, read_files


@pytest.mark.parametrize("option", ["--request-command", "--release-command", "--fallback-command"])
def test_token_in_request_command_is_not_stored(sandbox, option):
    token = sandbox.environment["TIDEOVER_TOKEN"]
    sandbox.write_program(step_count=10)
    commands = ("--request-command", "true", "--release-command", "true")
    agent = sandbox.start_agent(
        "--nodes", 1, "--spares", 0, *commands, option, f"true --env TIDEOVER_TOKEN={token}"
    )
    assert agent.wait_for_exit() == 0, agent.describe_result()
    assert f"{option} COMMAND" in sandbox.get_status()["resume_command"]
    assert not [name for name, data in read_files(sandbox.store).items() if token.encode() in data]


def test_variable_that_is_no_option_is_not_stored(sandbox):
    sandbox.environment.update(TIDEOVER_CHAT_ADDRESS="private-value", TIDEOVER_SPARES="0")
    sandbox.write_program(step_count=10)
    assert sandbox.start_launcher().wait_for_exit() == 0
    assert "TIDEOVER_SPARES=0" in sandbox.get_status()["resume_command"]
    assert not [
        name for name, data in read_files(sandbox.store).items() if b"private-value" in data
    ]


@pytest.mark.xfail(reason="K35: set-up's os.urandom derives from a seed in the store", strict=True)
def test_random_bytes_of_setup_cannot_be_computed_from_store(sandbox):
    sandbox.write_program(setup="print(os.urandom(16).hex())", step_count=2)
    launcher = sandbox.start_launcher("--nodes", 1)
    assert launcher.wait_for_exit() == 0
    seed = json.loads((sandbox.store / "job" / "job.json").read_text())["job"]["secret_seed"]
    script = (
        "import os; from tideover.rank.global_generators import seed_default_generators; "
        f"seed_default_generators({seed!r}, 0); print(os.urandom(16).hex())"
    )
    (sandbox.current_directory / "reader.py").write_text(script)
    reader = sandbox.start_command(PYTHON, "reader.py")
    assert reader.wait_for_exit() == 0
    assert reader.stdout_path.read_text() != launcher.stdout_path.read_text()
