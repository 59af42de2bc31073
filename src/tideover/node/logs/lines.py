"""Drops the lines of standard output that a rollback or a replay repeats."""

from collections import defaultdict

from tideover.node.supervisor_messages import LinesPrinted

# Lines of one rank arrive out of order only around a move, so older steps need no own count.
MAX_REMEMBERED_STEPS = 256


class LineFilter:
    """Passes each (rank, step, line index) once."""

    def __init__(self) -> None:
        self._line_counts: dict[int, dict[int, int]] = defaultdict(dict)
        self._forgotten_steps: dict[int, int] = {}

    def filter(self, message: LinesPrinted) -> list[bytes]:
        """Return the lines of `message` that have not passed before."""
        if message.step <= self._forgotten_steps.get(message.rank, message.step - 1):
            return []
        counts = self._line_counts[message.rank]
        passed_count = counts.get(message.step, 0)
        counts[message.step] = max(passed_count, message.first_index + len(message.lines))
        if len(counts) > 2 * MAX_REMEMBERED_STEPS:
            for step in sorted(counts)[:MAX_REMEMBERED_STEPS]:
                del counts[step]
                self._forgotten_steps[message.rank] = step
        return message.lines[max(0, passed_count - message.first_index) :]
