"""What the commands share in their output."""

from collections.abc import Sequence

INTERRUPTED_EXIT_CODE = 130


def format_table(rows: Sequence[Sequence[str]]) -> str:
    """Return the rows with their columns aligned."""
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)
