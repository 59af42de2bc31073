"""Messages of the command line itself."""

import contextlib
import os
from collections.abc import Sequence

INTERRUPTED_EXIT_CODE = 130


def print_message(text: str) -> None:
    """Write to standard error. A closed stream must not change the exit code."""
    with contextlib.suppress(OSError), open(os.dup(2), "w", errors="backslashreplace") as stream:
        stream.write(f"tideover: {text.rstrip()}\n")


def format_table(rows: Sequence[Sequence[str]]) -> str:
    """Return the rows with their columns aligned."""
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)
