"""Describes how a process has ended."""

import signal


def describe_exit(exit_code: int) -> str:
    """Describe an exit code, or a signal's number negated."""
    if exit_code >= 0:
        return f"exited with code {exit_code}"
    return f"was killed by signal {-exit_code} ({signal.strsignal(-exit_code)})"
