"""Drops the lines of standard output that a rollback repeats. See journal/printed-lines.md."""

import itertools
import sqlite3
import struct
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from tideover.protocol.identifiers import NO_EPOCH
from tideover.store.rank_logs import OutputLines

MAX_PENDING_SEGMENTS = 4096
# The hashes of about 30 million lines.
MAX_DATABASE_BYTES = 256 << 20
# A call of `undo_some_lines` handles this many records.
UNDONE_SEGMENT_COUNT = 4
_HASH_BYTES = 8
_SEGMENT_OVERHEAD_BYTES = 96


class LineFilter:
    """Passes every line, unless it equals one that the rank printed in work that was undone.

    Each such line cancels one repeat. So no line is lost, however many the repeated work prints.
    Records may arrive in any order. The hashes of the lines that are not undone are in a temporary
    database, which only a rollback or a late record queries.

    Args:
        is_live: The job may print without limit, so the oldest hashes are deleted beyond
            `MAX_DATABASE_BYTES` or on a full disk. A repeat of their lines then passes.
    """

    def __init__(self, *, is_live: bool = True) -> None:
        self._is_live = is_live
        self._database = _create_database()
        self._pending_segments: list[tuple[int, int, int, int, bytes, bytes]] = []
        self._stored_bytes = 0
        self._undone_hashes: defaultdict[int, Counter[int]] = defaultdict(Counter)
        # By rank: the highest (generation, step, line index) so far.
        self._end_positions: dict[int, tuple[bytes, int, int]] = {}

    def filter(self, record: OutputLines) -> list[bytes]:
        """Return the lines of `record` that are no repeats."""
        rank, generation = record.rank, struct.pack(">3q", *record.generation)
        lines, hashes = record.lines, array("q", map(hash, record.lines))
        start = (generation, record.step, record.first_index)
        end = self._end_positions.get(rank, start)
        if start < end or generation != end[0]:
            while self.undo_some_lines(record):
                pass
            if record.generation == NO_EPOCH:
                lines = self._select_unversioned_lines(record)
            else:
                lines = lines[: self._count_current_lines(record, generation)]
                del hashes[len(lines) :]
        if lines:
            end_index = record.first_index + len(hashes)
            self._end_positions[rank] = max(end, (generation, record.step, end_index))
            segment = (rank, record.step, end_index, record.first_index, generation, bytes(hashes))
            self._pending_segments.append(segment)
            self._stored_bytes += _SEGMENT_OVERHEAD_BYTES + _HASH_BYTES * len(hashes)
            is_full = self._is_live and self._stored_bytes > MAX_DATABASE_BYTES
            if is_full or len(self._pending_segments) >= MAX_PENDING_SEGMENTS:
                self._insert_pending_segments()
        if not (undone := self._undone_hashes.get(rank)):
            return lines
        return [line for line in lines if not _remove_one(undone, hash(line))]

    def undo_some_lines(self, record: OutputLines) -> bool:
        """Do a bounded part of the work that `filter(record)` has after a rollback.

        A later generation has restarted at or before the record's first line. Return whether any
        work was left.
        """
        index, generation = record.first_index, struct.pack(">3q", *record.generation)
        start = (generation, record.step, index)
        end = self._end_positions.get(record.rank, start)
        if start >= end and generation == end[0]:
            return False
        self._insert_pending_segments()
        condition = f"end_index > ? AND generation < ? LIMIT {UNDONE_SEGMENT_COUNT}"
        rows = self._select_segments(record, condition, index, generation)
        for row, first_index, data in rows:
            kept_bytes = _HASH_BYTES * max(0, index - first_index)
            self._undone_hashes[record.rank].update(array("q", data[kept_bytes:]))
            if kept_bytes:
                statement = "UPDATE segments SET end_index = ?, hashes = ? WHERE rowid = ?"
                self._database.execute(statement, (index, data[:kept_bytes], row))
            else:
                self._database.execute("DELETE FROM segments WHERE rowid = ?", (row,))
        return bool(rows)

    def iterate_gaps(self) -> Iterator[tuple[int, int]]:
        """Yield (rank, line count) wherever lines between two records have not arrived."""
        self._insert_pending_segments()
        rows = self._database.execute(
            "SELECT rank, first_index, end_index FROM segments WHERE generation > zeroblob(24) "
            "ORDER BY rank, first_index"
        )
        for (rank, _, end_index), (next_rank, first_index, _) in itertools.pairwise(rows):
            if rank == next_rank and first_index > end_index:
                yield rank, first_index - end_index

    def _select_segments(self, record: OutputLines, condition: str, *values: object) -> list[Any]:
        query = "SELECT rowid, first_index, hashes FROM segments WHERE rank = ? AND step = ? AND "
        arguments = (record.rank, record.step, *values)
        return self._database.execute(query + condition, arguments).fetchall()

    def _count_current_lines(self, record: OutputLines, generation: bytes) -> int:
        """A late record's other lines are undone, and a later generation prints its own."""
        (restart_index,) = self._database.execute(
            "SELECT MIN(first_index) FROM segments WHERE rank = ? AND generation > ?",
            (record.rank, generation),
        ).fetchone()
        if restart_index is None:
            return len(record.lines)
        return max(0, restart_index - record.first_index)

    def _select_unversioned_lines(self, record: OutputLines) -> list[bytes]:
        """In the logs of formats 1 and 2, a repeat has the step and the index of its original."""
        rows = self._select_segments(record, "end_index > ?", record.first_index)
        passed = {key for _, index, data in rows for key in enumerate(array("q", data), index)}
        lines = enumerate(record.lines, record.first_index)
        return [line for index, line in lines if (index, hash(line)) not in passed]

    def _insert_pending_segments(self) -> None:
        segments, self._pending_segments = self._pending_segments, []
        try:
            self._database.executemany("INSERT INTO segments VALUES (?, ?, ?, ?, ?, ?)", segments)
            if self._is_live and self._stored_bytes > MAX_DATABASE_BYTES:
                self._delete_older_half()
        except sqlite3.OperationalError:
            if not self._is_live:
                raise
            self._database.close()
            self._database, self._stored_bytes = _create_database(), 0

    def _delete_older_half(self) -> None:
        self._database.execute(
            "DELETE FROM segments WHERE 2 * rowid < (SELECT MIN(rowid) + MAX(rowid) FROM segments)"
        )
        query = f"SELECT TOTAL(LENGTH(hashes) + {_SEGMENT_OVERHEAD_BYTES}) FROM segments"
        self._stored_bytes = int(self._database.execute(query).fetchone()[0])


def _create_database() -> sqlite3.Connection:
    database = sqlite3.connect("", check_same_thread=False)
    database.executescript(
        "PRAGMA journal_mode = OFF; "
        "CREATE TABLE segments (rank, step, end_index, first_index, generation, hashes); "
        "CREATE INDEX by_index ON segments (rank, step, end_index); "
        "CREATE INDEX by_generation ON segments (rank, generation)"
    )
    return database


def _remove_one(counts: Counter[int], key: int) -> bool:
    if key not in counts:
        return False
    counts[key] -= 1
    if not counts[key]:
        del counts[key]
    return True
