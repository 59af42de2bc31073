"""Prints each line of standard output once, also if an earlier command or node has printed it."""

import asyncio
import contextlib
import functools
import math
from collections import deque
from collections.abc import Callable, Collection

from tideover.agent.logs.lines import LineFilter
from tideover.agent.supervisor_messages import LinesPrinted
from tideover.errors import CorruptDataError, StoreError
from tideover.protocol.identifiers import Epoch
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog
from tideover.store.rank_logs import (
    RERUN_MARKER_PREFIX,
    Marker,
    OutputLines,
    RankLogReader,
    estimate_size,
    find_recent_start_time,
)
from tideover.support.tasks import run_in_thread

# Beyond the recorded running time: the cut before a record, and the minutes that short runs add.
EXTRA_MINUTE_COUNT = 30
RECALL_TIMEOUT_SECONDS = 60.0
MAX_WAITING_BYTES = 4 << 20
ROOM_POLL_SECONDS = 0.02

Position = tuple[Epoch, float]
"""The generation and the time of a record."""


def recall_lines(
    store: Store,
    job_id: str,
    ranks: Collection[int],
    first: OutputLines,
    last_position: Position | None,
) -> LineFilter | None:
    """Return a filter that has seen what `ranks` printed before `first`, since the store's commit.

    If the store fails, the filter lacks some lines, whose repeats then pass. Return None if the
    store has nothing after `last_position`, which is that of the caller's own filter.
    """
    line_filter, markers, is_newer = LineFilter(), set(), last_position is None
    with contextlib.suppress(StoreError, CorruptDataError):
        tail = CommitLog(store).read_tail()
        commit = tail.newest_store_commit if tail else None
        seconds = tail.observed_seconds - (commit.observed_seconds if commit else 0) if tail else 0
        minute_count = math.ceil(seconds / 60) + EXTRA_MINUTE_COUNT
        start_time = find_recent_start_time(store, job_id, minute_count)
        reader = RankLogReader(store, job_id, ranks, start_time, skips_agent_copies=True)
        for record in reader.read_new_records():
            if isinstance(record, OutputLines):
                if (position := _get_position(record)) < _get_position(first):
                    line_filter.filter(record)
                    is_newer |= last_position is not None and position > last_position
            elif isinstance(record, Marker) and record.text.startswith(RERUN_MARKER_PREFIX):
                line_filter = line_filter if record.text in markers else LineFilter()
                markers.add(record.text)
    return line_filter if is_newer else None


def _get_position(record: OutputLines) -> Position:
    return record.generation, record.time


class LinePrinter:
    """Holds back the first lines of each `rank_count` ranks while it reads their stored logs.

    It also does after a rollback, while its filter collects the undone lines in many short turns.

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
        self._waiting_records: dict[int, deque[OutputLines]] = {}
        self._last_positions: dict[int, Position] = {}
        self._current_keys: set[int] = set()  # Their filters have seen all earlier lines.
        self._waiting_bytes = 0
        self._tasks: dict[int, asyncio.Task[None]] = {}

    @property
    def is_behind(self) -> bool:
        """Whether more than `MAX_WAITING_BYTES` are held back."""
        return self._waiting_bytes > MAX_WAITING_BYTES

    def add_lines(self, lines: LinesPrinted) -> None:
        """Print those that are no repeats. Call this before the lines are recorded."""
        record, key = lines.create_record(), lines.rank // self._rank_count
        if key not in self._waiting_records:
            if key in self._current_keys and not self._filters[key].undo_some_lines(record):
                self._print_record(key, record)
                return
            self._waiting_records[key] = deque()
            self._tasks[key] = asyncio.create_task(self._print_waiting_records(key))
        self._waiting_records[key].append(record)
        self._waiting_bytes += estimate_size(record)

    def invalidate_filter(self, group: int) -> None:
        """Other nodes may have printed lines of `group` since its last ones here."""
        self._current_keys.discard(group)

    async def wait_for_room(self) -> None:
        """Return once the printer is not behind, after at least one turn of the loop."""
        await asyncio.sleep(0)
        while self.is_behind:
            await asyncio.sleep(ROOM_POLL_SECONDS)

    async def flush(self) -> None:
        """Return when no line is held back. A cancellation prints them too."""
        await asyncio.gather(*self._tasks.values())

    async def _print_waiting_records(self, key: int) -> None:
        records = self._waiting_records[key]
        try:
            if key not in self._current_keys:
                self._current_keys.add(key)
                ranks = range(key * self._rank_count, (key + 1) * self._rank_count)
                self._filters.setdefault(key, LineFilter())
                arguments = (ranks, records[0], self._last_positions.get(key))
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(RECALL_TIMEOUT_SECONDS):
                        if (
                            line_filter := await run_in_thread(self._recall, *arguments)
                        ) is not None:
                            self._filters[key] = line_filter
            while records:
                if not self._filters[key].undo_some_lines(records[0]):
                    self._print_waiting_record(key)
                await asyncio.sleep(0)
        finally:
            while records:
                self._print_waiting_record(key)
            del self._waiting_records[key]

    def _print_waiting_record(self, key: int) -> None:
        record = self._waiting_records[key].popleft()
        self._waiting_bytes -= estimate_size(record)
        self._print_record(key, record)

    def _print_record(self, key: int, record: OutputLines) -> None:
        self._last_positions[key] = _get_position(record)
        if lines := self._filters[key].filter(record):
            if self._unfinished_rank not in (None, record.rank):  # No line mixes two ranks.
                lines = [b"\n", *lines]
            if self._is_terminal and not lines[-1].endswith(b"\n"):
                lines = [*lines, b"\n"]
            self._unfinished_rank = None if lines[-1].endswith(b"\n") else record.rank
            self._write(b"".join(lines))
