"""Messages of the command line itself."""

import contextlib
import os

INTERRUPTED_EXIT_CODE = 130


def print_message(text: str) -> None:
    """Write to standard error. A closed stream must not change the exit code."""
    with contextlib.suppress(OSError), open(os.dup(2), "w", errors="backslashreplace") as stream:
        stream.write(f"tideover: {text.rstrip()}\n")
