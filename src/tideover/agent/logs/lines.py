"""Drops the lines of standard output that a rollback or a replay repeats."""

import sqlite3

from tideover.agent.supervisor_messages import LinesPrinted

MAX_PENDING_RANGES = 4096
MAX_DATABASE_BYTES = 256 << 20
_PAGE_BYTES = 4096


class LineFilter:
    """Passes each (rank, step, line index) once, in whatever order the messages arrive.

    The passed index ranges are in a temporary database, so memory use is bounded. Only a message
    that starts before the end of its rank's newest one needs a query.

    Args:
        is_live: The messages come from a running job, which may print without limit. If the
            database reaches `MAX_DATABASE_BYTES` or the disk is full, it is emptied, and each line
            before a rank's newest one counts as passed.
    """

    def __init__(self, *, is_live: bool = True) -> None:
        self._is_live = is_live
        self._database = self._create_database()
        self._pending_ranges: list[tuple[int, int, int, int]] = []
        # The values of both are (step, line index), by rank.
        self._end_positions: dict[int, tuple[int, int]] = {}
        self._forgotten_positions: dict[int, tuple[int, int]] = {}

    def filter(self, message: LinesPrinted) -> list[bytes]:
        """Return the lines of `message` that have not passed before."""
        rank, step, first_index = message.rank, message.step, message.first_index
        lines, end_index = message.lines, first_index + len(message.lines)
        end_position = self._end_positions.get(rank, (step, first_index))
        if (step, first_index) < end_position:
            lines = self._select_new_lines(message)
        if lines:
            self._end_positions[rank] = max(end_position, (step, end_index))
            self._pending_ranges.append((rank, step, end_index, first_index))
            if len(self._pending_ranges) >= MAX_PENDING_RANGES:
                self._insert_pending_ranges()
        return lines

    def _select_new_lines(self, message: LinesPrinted) -> list[bytes]:
        self._insert_pending_ranges()
        step, first_index = message.step, message.first_index
        end_index = first_index + len(message.lines)
        rows = self._database.execute(
            "SELECT first_index, end_index FROM ranges "
            "WHERE rank = ? AND step = ? AND end_index > ? AND first_index < ?",
            (message.rank, step, first_index, end_index),
        )
        passed_indices: set[int] = set()
        for low, high in rows:
            passed_indices.update(range(max(low, first_index), min(high, end_index)))
        forgotten_position = self._forgotten_positions.get(message.rank, (step, first_index))
        return [
            line
            for index, line in enumerate(message.lines, first_index)
            if index not in passed_indices and (step, index) >= forgotten_position
        ]

    def _insert_pending_ranges(self) -> None:
        ranges, self._pending_ranges = self._pending_ranges, []
        try:
            self._database.executemany("INSERT INTO ranges VALUES (?, ?, ?, ?)", ranges)
        except sqlite3.OperationalError:
            if not self._is_live:
                raise
            self._database.close()
            self._database = self._create_database()
            self._forgotten_positions = dict(self._end_positions)

    def _create_database(self) -> sqlite3.Connection:
        database = sqlite3.connect("", check_same_thread=False)
        database.executescript(
            f"PRAGMA page_size = {_PAGE_BYTES}; PRAGMA journal_mode = OFF; "
            "CREATE TABLE ranges (rank, step, end_index, first_index, "
            "PRIMARY KEY (rank, step, end_index, first_index)) WITHOUT ROWID"
        )
        if self._is_live:
            database.execute(f"PRAGMA max_page_count = {MAX_DATABASE_BYTES // _PAGE_BYTES}")
        return database
