"""Messages of a process that prepares, joins or leaves a job."""

import contextlib
import sys


def print_message(message: str) -> None:
    """Write one line to standard error."""
    with contextlib.suppress(OSError):  # A closed pipe must not end the node.
        print(f"tideover: {message}", file=sys.stderr, flush=True)
