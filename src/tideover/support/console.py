"""Messages of the commands, and of a node that prepares, joins or leaves a job."""

import contextlib
import os


def print_message(text: str) -> None:
    """Write to standard error. A closed stream must not change the exit code."""
    with contextlib.suppress(OSError), open(os.dup(2), "w", errors="backslashreplace") as stream:
        stream.write(f"tideover: {text.rstrip()}\n")
