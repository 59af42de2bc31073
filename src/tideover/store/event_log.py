"""The structured event log: JSON lines in numbered, immutable batches, per writer."""

import threading

import msgspec

from tideover.errors import CorruptDataError
from tideover.protocol.history import AnyEntry, Entry
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog

_PREFIX = "events"
_decoder: msgspec.json.Decoder[AnyEntry] = msgspec.json.Decoder(AnyEntry)


class EventLogWriter:
    """Buffers entries and writes them under `events/<writer_id>/`. All methods are thread-safe.

    A writer that can outlive its job gives `job_id`. It names a subdirectory, so that the
    entries are not taken for those of a later job with the same name.
    """

    def __init__(self, store: Store, writer_id: str, job_id: str | None = None) -> None:
        self._store = store
        self._prefix = f"{_PREFIX}/{writer_id}" + (f"/{job_id}" if job_id else "")
        self._entries: list[Entry] = []
        self._entries_lock = threading.Lock()
        self._flush_lock = threading.Lock()
        self._batch_index = 0
        self._pending_batch = b""

    def add(self, entry: Entry) -> None:
        """Buffer `entry`. Never waits for the store."""
        with self._entries_lock:
            self._entries.append(entry)

    def flush(self) -> None:
        """Write every entry added so far. After a `StoreError` the next call writes them."""
        with self._flush_lock:
            # A failed write may still take effect, so its batch is retried with the same bytes.
            self._write_pending_batch()
            with self._entries_lock:
                entries, self._entries = self._entries, []
            self._pending_batch = msgspec.json.Encoder().encode_lines(entries)
            self._write_pending_batch()

    def _write_pending_batch(self) -> None:
        while self._pending_batch:
            key = f"{self._prefix}/{self._batch_index:010d}.jsonl"
            if self._store.create(key, self._pending_batch) == self._pending_batch:
                self._pending_batch = b""
                self._batch_index += 1
            else:
                # An earlier run used the same writer id.
                batch_count = len(self._store.list_keys(self._prefix))
                self._batch_index = max(self._batch_index + 1, batch_count)


def read_events(store: Store) -> list[AnyEntry]:
    """Return the entries of the job's writers by time. Equal times keep their writer's order."""
    entries: list[AnyEntry] = []
    job = CommitLog(store).read_job()
    for key in store.list_keys(_PREFIX):
        job_ids = key.split("/")[2:-1]
        if job and job_ids not in ([], [job.job_id]):
            continue
        try:
            entries += _decoder.decode_lines(store.get(key) or b"")
        except msgspec.DecodeError as error:
            raise CorruptDataError(f"{key} is not a valid event log batch: {error}") from error
    return sorted(entries, key=lambda entry: entry.time)
