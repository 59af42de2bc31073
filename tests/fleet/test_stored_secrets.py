"""The token and the text of commands never reach the store."""

import pytest

from tests.harness.commands import read_files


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


def test_only_an_image_holds_a_variable_that_is_no_option(job):
    job.environment.update(TIDEOVER_CHAT_ADDRESS="private-value", TIDEOVER_SPARES="0")
    job.write_program(step_count=10)
    assert job.start_model(TIDEOVER_NOTIFY_COMMAND="true secret-value").wait() == 0
    assert "TIDEOVER_SPARES=0" in job.read_status().resume_command
    for name, data in read_files(job.store_location).items():
        assert b"secret-value" not in data, name
        assert b"private-value" not in data or name.endswith((".piece", ".pages")), name
