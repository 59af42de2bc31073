"""What the ranks printed, in immutable batches.

A batch's key is `rank-logs/JOB_ID/MINUTE/TIME-RANKS-ID`. MINUTE is that of the write, so a follower
lists only the last few. TIME is that of the first record, in milliseconds. RANKS is `LOW_HIGH`, or
`all` if the batch has a marker, so a reader of one rank skips the others' batches.
"""

import heapq
import itertools
import math
import sys
import threading
import time
from collections.abc import Collection, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor

import msgspec

from tideover.errors import CorruptDataError
from tideover.protocol.identifiers import NO_EPOCH, Epoch
from tideover.store.base import Store
from tideover.store.log_checksums import add_checksum, has_checksum, remove_checksum
from tideover.store.pending_batches import PendingBatches
from tideover.store.rank_log_merger import (
    MERGED_PREFIX,
    OBJECT_NAME,
    BatchMerger,
    MergedBatches,
    create_object_name,
    parse_milliseconds,
    parse_rank_range,
)

MAX_BUFFERED_BYTES = 64 << 20  # In memory.
WRITER_THREAD_COUNT = 8
# A batch ends with the record that passes this size, so that another node can receive it.
BATCH_BYTES = 8 << 20
# A follower allows for this skew in each listing. A periodic wide one has all minutes.
USUAL_CLOCK_SKEW_SECONDS = 60.0
WIDE_LISTING_PERIOD_SECONDS = 30.0
MAX_WIDE_LISTING_TIME_SHARE = 0.1
READER_THREAD_COUNT = 16
# Each minute takes a request. Beyond this many, and a quarter of all, the whole log is listed.
MAX_LISTED_MINUTE_COUNT = 200
# The commit log's index follows it in the marker that precedes a rerun of a `--restart-from` job.
RERUN_MARKER_PREFIX = "the imported job starts again after record "
_RECORD_OVERHEAD_BYTES = 32


# A random id of one rank's text on one node, and the record's index in it. A launcher and its agent
# may both write a record, which is read once.
Serial = tuple[int, int]


class _Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`time` is in seconds since the Unix epoch, on the writer's clock."""

    time: float


class OutputLines(_Record, frozen=True, tag=0):
    """Lines of standard output, with their ends. `first_index` counts the rank's earlier lines.

    In formats 1 and 2 it counts only those of `step`, and there is no generation. Now `step` is 0.
    With `is_agent_copy`, an agent has written them for its launcher, which may not print them.
    """

    rank: int
    step: int
    first_index: int
    lines: list[bytes]
    generation: Epoch = NO_EPOCH
    serial: Serial | None = None
    is_agent_copy: bool = False


class ErrorText(_Record, frozen=True, tag=1):
    """Bytes of standard error, which may begin and end inside a line."""

    rank: int
    text: bytes
    serial: Serial | None = None


class Marker(_Record, frozen=True, tag=2):
    """A message of the runtime that concerns every rank's log, such as a rollback."""

    text: str


LogRecord = OutputLines | ErrorText | Marker

_decoder = msgspec.msgpack.Decoder(list[LogRecord])


class RankLogWriter:
    """Buffers records. All methods are thread-safe.

    Attributes:
        buffered_bytes: The approximate size of the records that no batch has yet.
    """

    def __init__(self, store: Store, job_id: str) -> None:
        self.buffered_bytes = 0
        self._store = store
        self._prefix = _get_prefix(job_id)
        self._records: list[LogRecord] = []
        self._dropped_bytes = 0
        self._records_lock = threading.Lock()
        self._flush_lock = threading.Lock()
        self._pending_batches = PendingBatches(MAX_BUFFERED_BYTES)
        self._merger = BatchMerger(store, self._prefix)

    @property
    def is_empty(self) -> bool:
        """Whether `flush` has nothing to write or to wait for."""
        return not (self._records or self._pending_batches or self._flush_lock.locked())

    def add(self, record: LogRecord) -> None:
        """Buffer `record`, on the disk if the store is far behind. Never waits for the store."""
        with self._records_lock:
            self._records.append(record)
            self.buffered_bytes += estimate_size(record)
        if self.buffered_bytes >= min(BATCH_BYTES, MAX_BUFFERED_BYTES):
            self._end_batches()

    def flush(self) -> None:
        """Write every record added so far. After a `StoreError` the next call writes them."""
        with self._flush_lock:
            self._write_pending_batches()
            self._end_batches()
            self._write_pending_batches()

    def list_unwritten_batches(self) -> list[str]:
        """Return the names of the batches that the store lacks. Never waits for the store."""
        self._end_batches()
        with self._records_lock:
            return self._pending_batches.list_names()

    def read_batch(self, name: str) -> bytes | None:
        """Return what `add_batch` takes, or None if the store has the batch by now."""
        with self._records_lock:
            return self._pending_batches.read(name)

    def add_batch(self, name: str, data: bytes) -> None:
        """Buffer a batch that another node could not write."""
        with self._records_lock:
            self._keep_batch(name, data)

    def _keep_batch(self, name: str, data: bytes, reported_bytes: int = 0) -> None:
        """`reported_bytes` is the count of the batch's marker of missing bytes."""
        try:
            self._pending_batches.add(name, data)
        except OSError:
            self._dropped_bytes += len(data) + reported_bytes

    def _end_batches(self) -> None:
        with self._records_lock:
            records, self._records, self.buffered_bytes = self._records, [], 0
            dropped_bytes, self._dropped_bytes = self._dropped_bytes, 0
            if dropped_bytes:
                text = f"about {dropped_bytes} bytes are missing: no store or disk had room"
                records.insert(0, Marker(records[0].time if records else time.time(), text))
            offsets = itertools.accumulate(map(estimate_size, records), initial=0)
            for _, group in itertools.groupby(records, lambda _: next(offsets) // BATCH_BYTES):
                batch = list(group)
                data = add_checksum(msgspec.msgpack.encode(batch))
                self._keep_batch(_create_batch_name(batch), data, dropped_bytes)
                dropped_bytes = 0

    def _write_pending_batches(self) -> None:
        """A failed write may still take effect. Its retry has the same name, in any minute."""

        def write_batch(name: str) -> tuple[int, str, bytes]:
            minute, data = _get_minute(time.time()), self.read_batch(name)
            assert data is not None
            self._store.put(f"{self._prefix}/{minute}/{name}", data)
            return minute, name, data

        with self._records_lock:
            names = self._pending_batches.list_names()
        with ThreadPoolExecutor(WRITER_THREAD_COUNT) as executor:
            # The batches of one rank must appear in their order, which a follower keeps.
            for window in _split_into_disjoint_windows(names):
                for minute, name, data in (executor.map if window[1:] else map)(
                    write_batch, window
                ):
                    with self._records_lock:
                        self._pending_batches.remove(name)
                    self._merger.add_written_batch(minute, name, data)


class _IndexSet:
    """A set of integers that takes little memory if they are added nearly in order."""

    def __init__(self, start_index: int) -> None:
        self._start_index = self._end_index = start_index
        self._other_indices: set[int] = set()

    def add_index(self, index: int) -> bool:
        """Return whether `index` is new."""
        if self._start_index <= index < self._end_index or index in self._other_indices:
            return False
        self._other_indices.add(index)
        while self._end_index in self._other_indices:
            self._other_indices.remove(self._end_index)
            self._end_index += 1
        return True


class RankLogReader:
    """Merges the batches of all writers by time.

    Args:
        ranks: The ranks to read; all if it is empty.
        start_time: Earlier records are skipped.
        is_following: `start_time` applies only to the batches that the first read finds, since a
            later one can be from a node whose clock is behind.
    """

    def __init__(
        self,
        store: Store,
        job_id: str,
        ranks: Collection[int] = (),
        start_time: float = 0.0,
        *,
        is_following: bool = False,
        skips_agent_copies: bool = False,
    ) -> None:
        self._skips_agent_copies = skips_agent_copies
        self._is_following = is_following
        self._store = store
        self._prefix = _get_prefix(job_id)
        self._ranks = frozenset(ranks)
        self._start_time = start_time
        self._listed_at: float | None = None
        self._wide_listing_time = 0.0
        self._read_names: set[str] = set()
        # The batches of earlier minutes count as read, although `_read_names` may lack them.
        self._first_minute = _get_minute(start_time)
        self._heap: list[tuple[float, int, LogRecord]] = []
        self._errors: list[str] = []
        self._serials = itertools.count()
        self._read_indices: dict[int, _IndexSet] = {}  # By the id of a `Serial`.

    def read_new_records(self, *, is_last: bool = False) -> Iterator[LogRecord]:
        """Yield the records that earlier calls have not. It can be called again after an error.

        Without `is_last`, those of a writer whose clock is far off may be left to a later call.
        """
        now = time.time()
        is_wide, first_minute = is_last or now >= self._wide_listing_time, self._first_minute
        keys = self._list_objects(now, first_minute, is_wide=is_wide)
        listing_seconds = time.time() - now
        missing_names: set[str] = set()
        while missing_name := (yield from self._read_objects(keys)):
            # Its writer has merged it. Newer batches are left out, so that the loop ends.
            missing_names.add(missing_name)
            keys = {
                name: key
                for name, key in self._list_objects(now, first_minute, is_wide=True).items()
                if name not in missing_names and (name in keys or name.startswith(MERGED_PREFIX))
            }
        yield from self._pop_records(math.inf)
        self._listed_at = now
        if is_wide:
            self._read_names.intersection_update(keys)
            self._wide_listing_time = now + max(
                WIDE_LISTING_PERIOD_SECONDS, listing_seconds / MAX_WIDE_LISTING_TIME_SHARE
            )
        if self._is_following and self._start_time:
            for key in self._list_all_keys():
                *_, minute, name = key.split("/")
                if minute.isdecimal() and int(minute) < first_minute:
                    self._read_names.add(name)
            self._start_time, self._first_minute = 0.0, 0

    def check_batches(self) -> None:
        """Raise `CorruptDataError` if a marker has replaced an invalid batch."""
        if self._errors:
            raise CorruptDataError(f"{self._errors[0]} (invalid batches: {len(self._errors)})")

    def _list_objects(self, now: float, first_minute: int, *, is_wide: bool) -> dict[str, str]:
        keys = self._list_keys(now, first_minute, is_wide=is_wide)
        return {key.rpartition("/")[2]: key for key in keys}

    def _list_keys(self, now: float, first_minute: int, *, is_wide: bool) -> list[str]:
        if (self._listed_at is None or is_wide) and not self._start_time:
            return self._list_all_keys()
        if self._listed_at is None or is_wide:
            all_minutes = sorted(_list_minutes(self._store, self._prefix))
            minutes = [minute for minute in all_minutes if minute >= first_minute]
            if len(minutes) > max(MAX_LISTED_MINUTE_COUNT, len(all_minutes) // 4):
                names = set(map(str, minutes))
                return [key for key in self._list_all_keys() if key.split("/")[-2] in names]
        else:
            first_minute = _get_minute(self._listed_at - USUAL_CLOCK_SKEW_SECONDS)
            minutes = list(range(first_minute, _get_minute(now + USUAL_CLOCK_SKEW_SECONDS) + 1))
        return [key for item in minutes for key in self._store.list_keys(f"{self._prefix}/{item}")]

    def _list_all_keys(self) -> list[str]:
        """A directory is listed in any order, so one listing can miss both sides of a merge."""
        return self._store.list_keys(self._prefix) + self._store.list_keys(self._prefix)

    def _read_objects(self, keys: dict[str, str]) -> Generator[LogRecord, None, str | None]:
        """`keys` are by name. Stop at the first object that is gone, and return its name."""
        names = sorted(filter(self._is_selected_batch, keys))
        names.sort(key=parse_milliseconds)
        with ThreadPoolExecutor(READER_THREAD_COUNT) as executor:
            for start in range(0, len(names), 2 * READER_THREAD_COUNT):
                window = names[start : start + 2 * READER_THREAD_COUNT]
                window = [name for name in window if name not in self._read_names]
                contents = executor.map(self._store.get, (keys[name] for name in window))
                for name, data in zip(window, contents, strict=True):
                    if name in self._read_names:
                        continue
                    if data is None:
                        return name
                    yield from self._pop_records(parse_milliseconds(name) / 1000)
                    self._push_object(keys[name], name, data)
        return None

    def _is_selected_batch(self, name: str) -> bool:
        if name in self._read_names or not OBJECT_NAME.fullmatch(name):
            return False
        bounds = parse_rank_range(name)
        return not (self._ranks and bounds) or any(
            bounds[0] <= rank <= bounds[1] for rank in self._ranks
        )

    def _push_object(self, key: str, name: str, data: bytes) -> None:
        try:
            if name.startswith(MERGED_PREFIX):
                batches = msgspec.msgpack.decode(remove_checksum(data), type=MergedBatches)
                for minute, batch_name, batch in batches:
                    if minute >= self._first_minute and self._is_selected_batch(batch_name):
                        self._push_object(key, batch_name, batch)
            else:
                self._push_records(_decode_batch(data))
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            self._errors.append(f"{key} is not a valid log batch: {error}")
            marker_time = max(parse_milliseconds(name) / 1000, self._start_time)
            self._push_records([Marker(marker_time, f"lines are missing: {self._errors[-1]}")])
        self._read_names.add(name)

    def _push_records(self, records: list[LogRecord]) -> None:
        latest_time = 0.0
        for record in records:
            latest_time = max(latest_time, record.time)  # A clock that steps back reorders nothing.
            if self._skips_agent_copies and getattr(record, "is_agent_copy", False):
                continue
            is_selected = (
                isinstance(record, Marker) or not self._ranks or record.rank in self._ranks
            )
            if is_selected and record.time >= self._start_time:
                heapq.heappush(self._heap, (latest_time, next(self._serials), record))

    def _pop_records(self, end_time: float) -> Iterator[LogRecord]:
        while self._heap and self._heap[0][0] < end_time:
            record = heapq.heappop(self._heap)[2]
            if isinstance(record, Marker) or not record.serial or self._add_serial(*record.serial):
                yield record

    def _add_serial(self, text_id: int, index: int) -> bool:
        if text_id not in self._read_indices:
            self._read_indices[text_id] = _IndexSet(index)
        return self._read_indices[text_id].add_index(index)


def list_expired_directories(store: Store, job_id: str, end_time: float) -> list[str]:
    """Return the directories of the batches that were all written before `end_time`."""
    prefix = _get_prefix(job_id)
    return [
        f"{prefix}/{item}" for item in _list_minutes(store, prefix) if item + 1 <= end_time / 60
    ]


def find_recent_start_time(store: Store, job_id: str, minute_count: int) -> float:
    """Return the start of the last `minute_count` minutes in which a batch was written."""
    minutes = sorted(_list_minutes(store, _get_prefix(job_id)))
    return 60.0 * minutes[-minute_count] if len(minutes) > minute_count else 0.0


def _decode_batch(data: bytes) -> list[LogRecord]:
    records = _decoder.decode(remove_checksum(data))
    if not has_checksum(data):  # Those formats omitted the line ends.
        for record in records:
            if isinstance(record, OutputLines):
                record.lines[:] = (line + b"\n" for line in record.lines)
    return records


def estimate_size(record: LogRecord) -> int:
    """Return about how many bytes `record` takes in a batch."""
    texts = record.lines if isinstance(record, OutputLines) else [record.text]
    return _RECORD_OVERHEAD_BYTES + len(texts) + sum(map(len, texts))


def _create_batch_name(records: list[LogRecord]) -> str:
    ranks = [record.rank for record in records if not isinstance(record, Marker)]
    has_marker = len(ranks) < len(records)
    return create_object_name(int(records[0].time * 1000), [] if has_marker else ranks)


def _split_into_disjoint_windows(names: list[str]) -> Iterator[list[str]]:
    """Yield runs of at most `WRITER_THREAD_COUNT` batches of which no two share a rank."""
    window: dict[str, list[int]] = {}
    for name in names:
        low, high = bounds = parse_rank_range(name) or [0, sys.maxsize]
        overlaps = any(low <= other[1] and other[0] <= high for other in window.values())
        if overlaps or len(window) == WRITER_THREAD_COUNT:
            yield list(window)
            window = {}
        window[name] = bounds
    if window:
        yield list(window)


def _list_minutes(store: Store, prefix: str) -> list[int]:
    return [int(name) for name in store.list_directories(prefix) if name.isdecimal()]


def _get_minute(seconds: float) -> int:
    return int(seconds // 60)


def _get_prefix(job_id: str) -> str:
    return f"rank-logs/{job_id}"
