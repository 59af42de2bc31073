"""Runs the user's provisioning commands, without a shell and without the job token."""

import os
import signal
import subprocess
import sys
from dataclasses import dataclass
from typing import Literal

from tideover.job_token import TOKEN_VARIABLE
from tideover.node.settings import NodeSettings, ProvisioningSettings

Action = Literal["request", "fallback", "release"]


@dataclass(frozen=True)
class CommandResult:
    """The end of one command for the machine `name`. `error` is None after a success."""

    action: Action
    name: str
    error: str | None = None


def run_command(
    action: Action, name: str, provisioning: ProvisioningSettings, settings: NodeSettings
) -> CommandResult:
    """Run a command for the machine `name` until it ends, or for `--boot-timeout`."""
    arguments = {
        "request": provisioning.request_command,
        "fallback": provisioning.fallback_command,
        "release": provisioning.release_command,
    }[action]
    environment = {
        **{key: value for key, value in os.environ.items() if key != TOKEN_VARIABLE},
        "TIDEOVER_NODE_ID": name,
        "TIDEOVER_RUN_ID": settings.run_id or "",
        "TIDEOVER_STORE": settings.store_location,
        "TIDEOVER_JOB": settings.job_name,
    }
    reason = _run_process(arguments, environment, provisioning.boot_timeout_seconds)
    return CommandResult(action, name, reason and f"--{action}-command failed for {name}: {reason}")


def _run_process(
    arguments: tuple[str, ...], environment: dict[str, str], timeout_seconds: float
) -> str | None:
    try:
        # Standard output belongs to the ranks, and Ctrl-C must not interrupt a request.
        process = subprocess.Popen(
            arguments,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=sys.stderr,
            start_new_session=True,
        )
    except OSError as error:
        return str(error)
    try:
        exit_code = process.wait(timeout_seconds)
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        return f"it did not end within --boot-timeout ({timeout_seconds:g} s)"
    return f"exit code {exit_code}" if exit_code else None
