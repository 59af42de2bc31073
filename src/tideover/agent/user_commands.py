"""Runs a command that the user gave in an option, without a shell and without the job token."""

import os
import signal
import subprocess
import sys

from tideover.agent.settings import NodeSettings
from tideover.support.job_token import TOKEN_VARIABLE


def run_user_command(
    arguments: tuple[str, ...],
    variables: dict[str, str],
    settings: NodeSettings,
    timeout_seconds: float,
    timeout_name: str = "the timeout",
) -> str | None:
    """Run the command with `variables` and the job's location. Return why it failed, or None."""
    environment = {
        **{key: value for key, value in os.environ.items() if key != TOKEN_VARIABLE},
        "TIDEOVER_RUN_ID": settings.run_id or "",
        "TIDEOVER_STORE": settings.store_location,
        "TIDEOVER_JOB": settings.job_name,
        **variables,
    }
    try:
        # Standard output belongs to the ranks, and Ctrl-C must not interrupt a request.
        process = subprocess.Popen(
            arguments,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=sys.stderr,
            start_new_session=True,
        )
    except (OSError, UnicodeError) as error:
        return str(error)
    try:
        exit_code = process.wait(timeout_seconds)
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        return f"it did not end within {timeout_name} ({timeout_seconds:g} s)"
    return f"exit code {exit_code}" if exit_code else None
