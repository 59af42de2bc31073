"""Runs the user's provisioning commands."""

from dataclasses import dataclass
from typing import Literal

from tideover.agent.settings import NodeSettings, ProvisioningSettings
from tideover.agent.user_commands import run_user_command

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
    timeout_seconds, variables = provisioning.boot_timeout_seconds, {"TIDEOVER_NODE_ID": name}
    reason = run_user_command(arguments, variables, settings, timeout_seconds, "--boot-timeout")
    return CommandResult(action, name, reason and f"--{action}-command failed for {name}: {reason}")
