"""Prints each line of standard output once, also if an earlier command or node has printed it."""

import asyncio
import contextlib
import functools
import math
from collections.abc import Callable, Collection

from tideover.agent.logs.lines import LineFilter
from tideover.agent.supervisor_messages import LinesPrinted
from tideover.errors import CorruptDataError, StoreError
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog
from tideover.store.rank_logs import (
    RERUN_MARKER_PREFIX,
    Marker,
    OutputLines,
    RankLogReader,
    find_recent_start_time,
)
from tideover.support.tasks import run_in_thread

# Beyond the recorded running time: the cut before a record, and the minutes that short runs add.
EXTRA_MINUTE_COUNT = 30
RECALL_TIMEOUT_SECONDS = 60.0


def recall_lines(
    store: Store, job_id: str, ranks: Collection[int], first: OutputLines
) -> LineFilter:
    """Return a filter that has seen what `ranks` printed before `first`, since the store's commit.

    If the store fails, the filter lacks some lines, whose repeats then pass.
    """
    line_filter, markers = LineFilter(), set()
    with contextlib.suppress(StoreError, CorruptDataError):
        tail = CommitLog(store).read_tail()
        commit = tail.newest_store_commit if tail else None
        seconds = tail.observed_seconds - (commit.observed_seconds if commit else 0) if tail else 0
        minute_count = math.ceil(seconds / 60) + EXTRA_MINUTE_COUNT
        start_time = find_recent_start_time(store, job_id, minute_count)
        for record in RankLogReader(store, job_id, ranks, start_time).read_new_records():
            if isinstance(record, OutputLines):
                if (record.generation, record.time) < (first.generation, first.time):
                    line_filter.filter(record)
            elif isinstance(record, Marker) and record.text.startswith(RERUN_MARKER_PREFIX):
                line_filter = line_filter if record.text in markers else LineFilter()
                markers.add(record.text)
    return line_filter


class LinePrinter:
    """Holds back the first lines of each `rank_count` ranks while it reads their stored logs.

    Args:
        is_terminal: An unfinished line gets a line end, since the next message would overwrite it.
    """

    def __init__(
        self,
        write: Callable[[bytes], None],
        store: Store,
        job_id: str,
        rank_count: int,
        *,
        is_terminal: bool = False,
    ) -> None:
        self._write = write
        self._is_terminal = is_terminal
        self._unfinished_rank: int | None = None  # That of the last line, if it has no LF.
        self._recall = functools.partial(recall_lines, store, job_id)
        self._rank_count = rank_count
        self._filters: dict[int, LineFilter] = {}
        self._waiting_records: dict[int, list[OutputLines]] = {}
        self._tasks: list[asyncio.Task[None]] = []

    def add_lines(self, lines: LinesPrinted) -> None:
        """Print those that are no repeats. Call this before the lines are recorded."""
        record, key = lines.create_record(), lines.rank // self._rank_count
        if key in self._filters:
            self._print_record(key, record)
        elif key in self._waiting_records:
            self._waiting_records[key].append(record)
        else:
            self._waiting_records[key] = [record]
            self._tasks.append(asyncio.create_task(self._start_filter(key, record)))

    async def flush(self) -> None:
        """Return when no line is held back. A cancellation prints them too."""
        await asyncio.gather(*self._tasks)

    async def _start_filter(self, key: int, first: OutputLines) -> None:
        ranks, line_filter = range(key * self._rank_count, (key + 1) * self._rank_count), None
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RECALL_TIMEOUT_SECONDS):
                    line_filter = await run_in_thread(self._recall, ranks, first)
        finally:
            self._filters[key] = line_filter or LineFilter()
            for record in self._waiting_records.pop(key):
                self._print_record(key, record)

    def _print_record(self, key: int, record: OutputLines) -> None:
        if lines := self._filters[key].filter(record):
            if self._unfinished_rank not in (None, record.rank):  # No line mixes two ranks.
                lines = [b"\n", *lines]
            if self._is_terminal and not lines[-1].endswith(b"\n"):
                lines = [*lines, b"\n"]
            self._unfinished_rank = None if lines[-1].endswith(b"\n") else record.rank
            self._write(b"".join(lines))
