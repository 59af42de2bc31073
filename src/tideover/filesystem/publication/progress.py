"""What a publisher has done, so that another node can continue after its loss. Methods block."""

import threading
import time
import uuid

import msgspec

from tideover.filesystem.content.stored_records import put_record, read_optional_record
from tideover.filesystem.publication.manifests import RECORD_THREAD_COUNT, map_in_threads
from tideover.store.base import SharedUpload, Store

SAVE_INTERVAL_SECONDS = 2.0


class Progress(msgspec.Struct, omit_defaults=True):
    """Facts that stay true, so records can be merged in any order.

    Attributes:
        uploads: By the result of `get_upload_label`.
        part_tags: Those of the durable parts, by the upload's name and the part's index.
        equal_ranges: The path and offset of each range in which a stored file has the right bytes.
        failed_paths: Files that a share has left with other bytes, or has not surely written.
    """

    uploads: dict[str, SharedUpload] = {}
    part_tags: dict[tuple[str, int], str] = {}
    equal_ranges: set[tuple[str, int]] = set()
    written_paths: set[str] = set()
    failed_paths: set[str] = set()
    finished_shares: set[int] = set()

    def merge(self, other: "Progress") -> None:
        for name in self.__struct_fields__:
            getattr(self, name).update(getattr(other, name))


class ProgressLog:
    """Records of `Progress` below `prefix`. Thread-safe.

    Attributes:
        state: All that this object has loaded or added.
    """

    def __init__(self, store: Store, prefix: str) -> None:
        self.state = Progress()
        self._store, self._prefix = store, prefix
        self._known_keys: set[str] = set()
        self._unsaved, self._saved_at = Progress(), time.monotonic()
        self._lock, self._save_lock = threading.Lock(), threading.Lock()

    def load_records(self) -> bool:
        """Return whether there was a new record, also in a subdirectory. Skip damaged ones."""
        keys = set(self._store.list_keys(self._prefix)) - self._known_keys
        records = map_in_threads(
            lambda key: read_optional_record(self._store, key), keys, RECORD_THREAD_COUNT
        )
        with self._lock:
            for data in filter(None, records):
                self.state.merge(msgspec.msgpack.decode(data, type=Progress))
        self._known_keys |= keys
        return bool(keys)

    def add_progress(self, progress: Progress) -> bool:
        """Save now and then. Return True if this call did."""
        with self._lock:
            self.state.merge(progress)
            self._unsaved.merge(progress)
            if is_due := time.monotonic() - self._saved_at >= SAVE_INTERVAL_SECONDS:
                self._saved_at = time.monotonic()
        if is_due:
            self.save_progress()
        return is_due

    def save_progress(self) -> None:
        """Return once all added progress is durable."""
        with self._save_lock:
            with self._lock:
                progress, self._unsaved = self._unsaved, Progress()
            if progress == Progress():
                return
            try:
                self._known_keys.add(key := f"{self._prefix}/{uuid.uuid4().hex}")
                put_record(self._store, key, progress)
            except BaseException:
                with self._lock:
                    self._unsaved.merge(progress)
                raise

    def clear_records(self) -> None:
        """Forget all progress. No other call may be running."""
        if self._known_keys:
            self._store.delete_prefix(self._prefix)
        self.state, self._unsaved, self._known_keys = Progress(), Progress(), set()
        self._saved_at = time.monotonic()
