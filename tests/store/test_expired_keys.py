"""Exported session keys that expire while a job runs."""

import pytest

from tests.sandbox.harness import require_precondition, wait_until
from tests.sandbox.jobs import require_step
from tests.sandbox.loopback_s3 import ACCESS_KEY, SECRET_KEY, create_error
from tests.store.gates import WAIT_FOR_GATE, open_gate, run_reference


def run_until_keys_expire(sandbox, s3):
    def reject_session(request):
        is_expired = "x-amz-security-token" in request.headers
        return create_error(400, "ExpiredToken") if is_expired else s3.forward_request(request)

    sandbox.environment["AWS_SESSION_TOKEN"] = "dummy-token"
    sandbox.write_program(step=WAIT_FOR_GATE)
    sandbox.step_seconds, expected = 0, run_reference(sandbox, rank_count=1)
    agent = sandbox.start_agent("--nodes", 1)
    require_step(sandbox, 10)
    s3.handle_request = reject_session
    open_gate(sandbox)
    is_reported = wait_until(lambda: "ExpiredToken" in agent.stderr_path.read_text())
    require_precondition(is_reported, "the agent reports the expiry")
    return agent, expected


def test_job_finishes_once_a_credentials_file_replaces_expired_keys(sandbox, s3):
    agent, expected = run_until_keys_expire(sandbox, s3)
    (directory := sandbox.root / "home" / ".aws").mkdir()
    (directory / "credentials").write_text(
        f"[default]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n"
    )
    sandbox.assert_output(agent, expected)


@pytest.mark.xfail(reason="K33: retried without end", raises=AssertionError, strict=True)
def test_job_ends_if_nothing_replaces_expired_keys(sandbox, s3):
    agent, _ = run_until_keys_expire(sandbox, s3)
    assert wait_until(agent.has_exited, 5)
