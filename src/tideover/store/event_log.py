"""The structured event log: a stream of JSON lines per writer, stored as immutable segments.

A segment's key names its byte range in the stream. Segments can overlap, since a writer creates a
merged segment before it deletes the parts. A reader takes each byte once.
"""

import contextlib
import functools
import itertools
import re
import secrets
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import msgspec

from tideover.errors import CorruptDataError, StoreError
from tideover.protocol.history import AnyEntry, Entry, Problem, StepReached
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog
from tideover.support.console import print_message

MERGE_PERIOD_SECONDS = 10.0
SAMPLE_BATCH_COUNT = 10
MERGE_SEGMENT_COUNT = 32
FULL_SEGMENT_BYTES = 256 << 10
"""A merged segment of at least this size is not merged again."""

REVERTED_PREFIX = "reverted/"
"""The revert of an upgrade puts this before the key of what an earlier release cannot read."""

_PREFIX = "events"
_KEY = re.compile(r"(.+?)(?:\.([0-9]+)-([0-9]+))?\.jsonl")
_READ_THREAD_COUNT = 32
_READ_WINDOW_SEGMENT_COUNT = 256
_decoder: msgspec.json.Decoder[AnyEntry] = msgspec.json.Decoder(AnyEntry)


class Segment(NamedTuple):
    """The bytes [start, end) of `stream`. A key without a range is a whole stream: `end` is 0."""

    stream: str
    start: int
    end: int

    @property
    def byte_count(self) -> int:
        """The size, or 0 if the key has no range."""
        return self.end - self.start

    @property
    def key(self) -> str:
        """The object's key in the store."""
        return self.stream + (f".{self.start:012d}-{self.end:012d}" if self.end else "") + ".jsonl"


class EventLogWriter:
    """Buffers entries and writes them under `events/<writer_id>/`. All methods are thread-safe.

    A writer that can outlive its job gives `job_id`. It names a subdirectory, so that the
    entries are not taken for those of a later job with the same name.
    """

    def __init__(self, store: Store, writer_id: str, job_id: str | None = None) -> None:
        self._store = store
        self._stream = "/".join(filter(None, [_PREFIX, writer_id, job_id, secrets.token_hex(4)]))
        self._entries: list[Entry] = []
        self._mergeable_segments: list[tuple[Segment, bytes]] = []
        self._buffer_lock = threading.Lock()
        self._flush_lock = threading.Lock()
        self._offset = 0
        self._pending_batch = b""
        self._has_events = False
        self._merge_lock = threading.Lock()
        self._obsolete_keys: list[str] = []

    def add(self, entry: Entry) -> None:
        """Buffer `entry`. Never waits for the store."""
        with self._buffer_lock:
            self._entries.append(entry)
            self._has_events |= not isinstance(entry, StepReached)

    @property
    def is_flush_due(self) -> bool:
        """Whether a periodic `flush` has work. Samples of the step alone wait for a batch."""
        is_full = len(self._entries) >= SAMPLE_BATCH_COUNT
        return self._has_events or is_full or bool(self._pending_batch)

    def flush(self) -> None:
        """Write every entry added so far. After a `StoreError` the next call writes them."""
        with self._flush_lock:
            # A failed write may still take effect, so its batch is retried with the same bytes.
            self._write_pending_batch()
            with self._buffer_lock:
                entries, self._entries = self._entries, []
                self._has_events = False
            self._pending_batch = msgspec.json.Encoder().encode_lines(entries)
            self._write_pending_batch()

    def merge_segments(self) -> None:
        """Replace small segments by larger ones. Never blocks `flush`.

        A `StoreError` ends the call silently, and the next call continues.
        """
        with self._merge_lock, contextlib.suppress(StoreError):
            # The newest segment stays, so that a listing that misses a merged one shows a gap.
            while len(self._mergeable_segments) > MERGE_SEGMENT_COUNT:
                with self._buffer_lock:
                    parts = dict(self._mergeable_segments[:MERGE_SEGMENT_COUNT])
                data = b"".join(parts.values())
                merged = self._create_segment(min(parts).start, data)
                is_full = len(data) >= FULL_SEGMENT_BYTES
                with self._buffer_lock:
                    self._mergeable_segments[: len(parts)] = [] if is_full else [(merged, data)]
                self._obsolete_keys += [part.key for part in parts]
            with self._store.batch_writes() as store:
                while self._obsolete_keys:
                    store.delete(self._obsolete_keys[-1])
                    self._obsolete_keys.pop()

    def _write_pending_batch(self) -> None:
        if self._pending_batch:
            segment = self._create_segment(self._offset, self._pending_batch)
            with self._buffer_lock:
                self._mergeable_segments.append((segment, self._pending_batch))
            self._offset, self._pending_batch = segment.end, b""

    def _create_segment(self, start: int, data: bytes) -> Segment:
        segment = Segment(self._stream, start, start + len(data))
        self._store.create(segment.key, data)
        return segment


def read_events(store: Store) -> list[AnyEntry]:
    """Return the entries of the job's writers by time. Equal times keep their writer's order."""
    return sorted(iterate_events(store), key=lambda entry: entry.time)


def iterate_events(store: Store, *, skips_corrupt: bool = False) -> Iterator[AnyEntry]:
    """Yield the entries of one writer after another, each in the order in which it added them."""
    return itertools.chain.from_iterable(
        read_segments(store, list_segments(store), skips_corrupt=skips_corrupt)
    )


def list_segments(store: Store) -> list[Segment]:
    """Return disjoint segments that cover the streams of the job's writers, in order."""
    job = CommitLog(store).read_job()
    return [
        segment
        for segment in _list_segments(store, _PREFIX)
        if not job or segment.stream.split("/")[2:-1] in ([], [job.job_id])
    ]


def read_segments(
    store: Store, segments: Sequence[Segment], *, skips_corrupt: bool = False
) -> Iterator[list[AnyEntry]]:
    """Yield each segment's entries. With `skips_corrupt`, an invalid one becomes a `Problem`."""
    messages, last_time = [], None
    with ThreadPoolExecutor(_READ_THREAD_COUNT) as executor:
        for index in range(0, len(segments), _READ_WINDOW_SEGMENT_COUNT):
            window = segments[index : index + _READ_WINDOW_SEGMENT_COUNT]
            # Decoding holds the interpreter's lock, so it would stall the reading threads.
            contents = list(executor.map(functools.partial(_read_segment, store), window))
            for segment, data in zip(window, contents, strict=True):
                try:
                    if data is None:
                        raise msgspec.DecodeError("it is truncated")
                    entries = _decoder.decode_lines(data)
                    last_time = entries[-1].time if entries else last_time
                    yield entries
                except (msgspec.DecodeError, UnicodeDecodeError) as error:
                    message = f"{segment.key} is not a valid event log segment: {error}"
                    if not skips_corrupt:
                        raise CorruptDataError(message) from error
                    print_message(f"warning: {message}")
                    messages.append(f"events are missing: {message}")
    if messages and last_time is not None:
        yield [Problem(message, time=last_time) for message in messages]


def _list_segments(store: Store, prefix: str) -> Iterator[Segment]:
    """Yield disjoint segments that cover each stream, including one for each gap in the listing."""
    keys = {*store.list_keys(prefix)}
    keys.update(key[len(REVERTED_PREFIX) :] for key in store.list_keys(REVERTED_PREFIX + prefix))
    matches = filter(None, map(_KEY.fullmatch, keys))
    segments = [Segment(match[1], int(match[2] or 0), int(match[3] or 0)) for match in matches]
    offsets: dict[str, int] = {}
    for segment in sorted(segments, key=lambda item: (item.stream, item.start, -item.end)):
        offset = offsets.get(segment.stream, 0)
        if segment.start > offset:
            yield Segment(segment.stream, offset, segment.start)
        if segment.start >= offset:  # Otherwise it is a part of the previous segment.
            yield segment
            offsets[segment.stream] = segment.end


def _read_segment(store: Store, segment: Segment) -> bytes | None:
    """Return the bytes of `segment`, from the segments that overlap it if it does not exist.

    Return None if an object is shorter than the range in its key.
    """
    for key in (segment.key, REVERTED_PREFIX + segment.key):
        if (data := store.get(key)) is not None:
            return data if len(data) >= segment.byte_count else None
    (stream, start, end), parts = segment, []
    for other in _list_segments(store, stream.rpartition("/")[0]):
        if other != segment and other.stream == stream and other.start < end and start < other.end:
            if (data := _read_segment(store, other)) is None:
                return None
            parts.append(data[max(0, start - other.start) : end - other.start])
    return b"".join(parts)
