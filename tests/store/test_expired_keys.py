"""Exported session keys that expire while a job runs."""

import re
import shlex

from tests.sandbox.harness import require_precondition, wait_until
from tests.sandbox.jobs import UNBOUNDED_STEP_COUNT, describe_job, require_step
from tests.sandbox.loopback_s3 import ACCESS_KEY, SECRET_KEY, create_error
from tests.store.gates import WAIT_FOR_GATE, open_gate, run_reference


def reject_session_keys(s3):
    def reject_session(request):
        is_expired = "x-amz-security-token" in request.headers
        return create_error(400, "ExpiredToken") if is_expired else s3.forward_request(request)

    s3.handle_request = reject_session


def run_until_keys_expire(sandbox, s3, *options):
    sandbox.environment["AWS_SESSION_TOKEN"] = "dummy-token"
    sandbox.write_program(step=WAIT_FOR_GATE)
    sandbox.step_seconds, expected = 0, run_reference(sandbox, rank_count=1)
    agent = sandbox.start_agent("--nodes", 1, *options)
    require_step(sandbox, 10)
    reject_session_keys(s3)
    open_gate(sandbox)
    is_reported = wait_until(lambda: "ExpiredToken" in agent.stderr_path.read_text())
    require_precondition(is_reported, "the agent reports the expiry")
    return agent, expected


def test_job_finishes_once_a_credentials_file_replaces_expired_keys(sandbox, s3):
    agent, expected = run_until_keys_expire(sandbox, s3)
    write_credentials_file(sandbox)
    sandbox.assert_output(agent, expected)


def write_credentials_file(sandbox):
    (directory := sandbox.root / "home" / ".aws").mkdir()
    (directory / "credentials").write_text(
        f"[default]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n"
    )


def test_job_with_expired_keys_notifies_and_keeps_its_progress(sandbox, s3):
    """K33. An exit would lose the commits in memory, so the job waits and tells the user."""
    path = sandbox.root / "notifications"
    command = shlex.join(["sh", "-c", f'echo "$TIDEOVER_EVENT $TIDEOVER_EVENT_MESSAGE" >> {path}'])
    options = ("--notify-command", command, "--notify-delay", "1s")
    agent, expected = run_until_keys_expire(sandbox, s3, *options)

    def is_notified():
        return path.exists() and "rejects the requests" in path.read_text()

    assert wait_until(is_notified), agent.describe_result()
    assert re.search("^stalled .*ExpiredToken", path.read_text(), re.MULTILINE)
    del sandbox.environment["AWS_SESSION_TOKEN"]  # The user's own keys are valid.
    assert sandbox.wait_for_status(lambda status: "ExpiredToken" in status.get("message", ""))
    write_credentials_file(sandbox)
    sandbox.assert_output(agent, expected)


def test_job_with_expired_keys_pauses_at_max_loss(sandbox, s3):
    sandbox.environment["AWS_SESSION_TOKEN"] = "dummy-token"
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    sandbox.start_agent("--nodes", 1, "--max-loss", "5s")
    require_step(sandbox, 10, "committed_step")
    reject_session_keys(s3)
    del sandbox.environment["AWS_SESSION_TOKEN"]

    status = sandbox.wait_for_status(
        lambda item: item.get("state") == "paused" and "ExpiredToken" in item["message"]
    )
    assert status, describe_job(sandbox)
    write_credentials_file(sandbox)
    assert sandbox.wait_for_step(status["step"] + 1, "committed_step")
