"""Exported session keys that expire while a job runs."""

import re
import shlex

from tests.harness.commands import poll_until, require_precondition
from tests.harness.loopback_s3 import ACCESS_KEY, SECRET_KEY, create_error
from tests.harness.model import UNBOUNDED_STEP_COUNT, WAIT_FOR_GATE


def reject_session_keys(s3):
    def reject_session(request):
        is_expired = "x-amz-security-token" in request.headers
        return create_error(400, "ExpiredToken") if is_expired else s3.forward_request(request)

    s3.handle_request = reject_session


def run_until_keys_expire(job, s3, *options):
    job.environment["AWS_SESSION_TOKEN"] = "dummy-token"
    job.write_program(step=WAIT_FOR_GATE)
    job.step_seconds, expected = 0, job.run_reference(rank_count=1)
    agent = job.start_model_agent("--nodes", 1, *options)
    job.wait_for_step(10)
    reject_session_keys(s3)
    job.gates.release()
    is_reported = poll_until(lambda: "ExpiredToken" in agent.stderr)
    require_precondition(is_reported, "the agent reports the expiry")
    return agent, expected


def test_job_finishes_once_a_credentials_file_replaces_expired_keys(job, s3):
    agent, expected = run_until_keys_expire(job, s3)
    write_credentials_file(job)
    job.assert_output(agent, expected)


def write_credentials_file(job):
    (directory := job.root / "home" / ".aws").mkdir()
    (directory / "credentials").write_text(
        f"[default]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n"
    )


def test_job_with_expired_keys_notifies_and_keeps_its_progress(job, s3):
    """K33. An exit would lose the commits in memory, so the job waits and tells the user."""
    path = job.root / "notifications"
    command = shlex.join(["sh", "-c", f'echo "$TIDEOVER_EVENT $TIDEOVER_EVENT_MESSAGE" >> {path}'])
    options = ("--notify-command", command, "--notify-delay", "1s")
    agent, expected = run_until_keys_expire(job, s3, *options)

    def is_notified():
        return path.exists() and "rejects the requests" in path.read_text()

    assert poll_until(is_notified), agent.describe_result()
    assert re.search("^stalled .*ExpiredToken", path.read_text(), re.MULTILINE)
    del job.environment["AWS_SESSION_TOKEN"]  # The user's own keys are valid.
    assert job.wait_for_status(lambda status: "ExpiredToken" in status.message)
    write_credentials_file(job)
    job.assert_output(agent, expected)


def test_job_with_expired_keys_pauses_at_max_loss(job, s3):
    job.environment["AWS_SESSION_TOKEN"] = "dummy-token"
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    job.start_model_agent("--nodes", 1, "--max-loss", "5s")
    job.wait_for_step(10, "committed_step")
    reject_session_keys(s3)
    del job.environment["AWS_SESSION_TOKEN"]

    status = job.wait_for_status(
        lambda item: item.state == "paused" and "ExpiredToken" in item.message
    )
    assert status, job.read_status()
    write_credentials_file(job)
    assert job.wait_for_step(status.step + 1, "committed_step")
