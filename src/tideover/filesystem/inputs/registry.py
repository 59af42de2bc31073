"""The job's input records in the store, which is the one place where all nodes agree.

A record is created if absent, before any rank sees what it describes. So it holds for all groups,
and through every rollback.
"""

import contextlib
import functools
import os
import stat
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

import msgspec

from tideover.errors import ProgramError
from tideover.filesystem.agent_messages import GetSpan
from tideover.filesystem.content.chunks import compute_digest, download_chunk, upload_chunk
from tideover.filesystem.content.extents import split_range
from tideover.filesystem.content.stored_records import (
    get_record_prefix,
    put_record,
    read_or_create_record,
    read_record,
)
from tideover.filesystem.inputs.code_files import scan_code_tree
from tideover.filesystem.inputs.inbox_copies import InboxCopies
from tideover.filesystem.inputs.records import (
    SPAN_BLOCK_COUNT,
    SPAN_BYTES,
    InputDirectory,
    InputEntry,
    InputSpan,
    create_input_error,
    get_directory_name,
    get_span_name,
    is_below,
    read_verified_block,
)
from tideover.filesystem.inputs.scanner import (
    compute_span_digest,
    read_span,
    scan_directory,
    scan_trees,
)
from tideover.filesystem.layout import is_private_path
from tideover.filesystem.settings import FileServerSettings
from tideover.store.base import Store

BATCH_SPAN_COUNT = 16
RECORDING_THREAD_COUNT = 8
MAX_UNCOORDINATED_GROUP_COUNT = 4
FIRST_POLL_SECONDS, CREATOR_TIMEOUT_SECONDS = 0.05, 2.0


class InputRegistry:
    """Methods block and are thread-safe. Those named `get` return MessagePack.

    `scope` is the `run_index` of the job's launch. So a job that has saved nothing sees the host
    anew when the user starts it again. `consume` is called with a byte count before an upload.
    """

    def __init__(
        self, store: Store, settings: FileServerSettings, scope: int, consume: Callable[[int], None]
    ) -> None:
        self._store = store
        self._settings = settings
        self._consume = consume
        self._prefix = f"{get_record_prefix(settings.job_id)}/inputs/{scope}"
        self._hidden_paths = frozenset(map(os.fsencode, settings.hidden_paths))
        self._index: dict[bytes, msgspec.Raw] | None = None
        self._index_lock = threading.Lock()
        self.inbox = InboxCopies(store, settings, self._prefix, self._upload_block)
        self._find_directory = functools.lru_cache(64)(self._read_directory)
        self._find_entry = functools.lru_cache(1024)(self._read_entry)
        self._find_span = functools.lru_cache(64)(self._read_span)

    def has_index(self) -> bool:
        return self._store.get_size(f"{self._prefix}/index") is not None

    def create_index(self, linked_paths: Iterable[str] = ()) -> dict[bytes, msgspec.Raw]:
        """Record the shared directories and `linked_paths`, unless another call has."""

        def scan_host() -> dict[bytes, InputDirectory]:
            return scan_trees(
                map(os.fsencode, self._settings.shared_directories),
                map(os.fsencode, linked_paths),
                self._hidden_paths,
                frozenset(map(os.fsencode, self._settings.read_only_directories)),
            )

        with self._index_lock:
            if self._index is None:
                data = read_or_create_record(self._store, f"{self._prefix}/index", scan_host)
                self._index = msgspec.msgpack.decode(data, type=dict[bytes, msgspec.Raw])
            return self._index

    def get_directory(self, path: bytes, name: bytes, *, is_private: bool) -> bytes:
        """Return the `InputDirectory` of `path`, or with a `name` one for that entry alone.

        Temporary directories and caches differ between nodes, so each group has its own record of
        one that `is_private`. Of the home directory, it has its own dot names.
        """
        if not name and (indexed := self.create_index().get(path)) is not None:
            return bytes(indexed)
        home = os.fsencode(self._settings.home_directory or "/")

        def scan() -> InputDirectory:
            if name or is_below(home, [path]):
                return scan_directory(path, name, self._hidden_paths)
            return scan_code_tree(path, self._hidden_paths, self._may_nest)

        def scan_private() -> InputDirectory:
            return scan() if os.path.isdir(path) else InputDirectory({})

        def get_shared(scan_host: Callable[[], InputDirectory]) -> bytes:
            key = self._get_directory_key("all", path, name)
            return read_or_create_record(self._store, key, scan_host)

        def scan_home() -> InputDirectory:
            shared = msgspec.msgpack.decode(get_shared(scan_private), type=InputDirectory)
            own_entries = scan_private().entries if path == home else shared.entries
            entries = {key: item for key, item in shared.entries.items() if key[:1] != b"."}
            entries |= {key: item for key, item in own_entries.items() if key[:1] == b"."}
            return InputDirectory(entries, shared.is_listable)

        key = self._get_directory_key(self._settings.group, path, name)
        if is_private:
            return read_or_create_record(self._store, key, scan_private)
        if is_below(home, [path]):  # In format 3, those above it have no shared record either.
            return read_or_create_record(self._store, key, scan_home)
        return get_shared(scan)

    def get_span(self, path: bytes, entry: InputEntry, index: int, *, may_store: bool) -> bytes:
        """Return an `InputSpan`. Raise `ProgramError` if it is new and the file has changed."""

        def create_span() -> InputSpan:
            batch_index, position = divmod(index, BATCH_SPAN_COUNT)
            key = self._get_batch_key(path, entry, batch_index)
            data = None if entry.span_digests else read_record(self._store, key)
            digest = msgspec.msgpack.decode(data)[position] if data else b""
            blocks = read_span(path, entry, index, digest)
            digest_block = self._upload_block if may_store else compute_digest
            return InputSpan(tuple(map(digest_block, blocks)), may_store)

        name = get_span_name(path, entry, index)
        key, data = f"{self._prefix}/spans/{name}", None
        if may_store and self._settings.group_count > MAX_UNCOORDINATED_GROUP_COUNT:
            data = read_record(self._store, key) or self._wait_for_creator(name, key)
            if data is not None:
                self._store.sync_keys([key])
        data = data or read_or_create_record(self._store, key, create_span)
        span = msgspec.msgpack.decode(data, type=InputSpan)
        if may_store and not span.is_stored:  # A publication has read it before any rank.
            with contextlib.suppress(ProgramError):  # The read of a changed block reports that.
                blocks = read_span(path, entry, index, compute_digest(b"".join(span.digests)))
                span = InputSpan(tuple(map(self._upload_block, blocks)), is_stored=True)
                put_record(self._store, key, span)
        return msgspec.msgpack.encode(span)

    def filter_span_names(self, names: Iterable[str]) -> list[str]:
        """Return those that have a record, after one listing."""
        keys = set(self._store.list_keys(f"{self._prefix}/spans"))
        return [name for name in names if f"{self._prefix}/spans/{name}" in keys]

    def record_spans(self, spans: list[tuple[GetSpan, tuple[bytes, ...]]]) -> None:
        """Record spans after their use. One that has changed since has only its digests."""

        def record_span(span: GetSpan, digests: tuple[bytes, ...]) -> None:
            try:
                self.get_span(span.path, span.entry, span.index, may_store=span.may_store)
            except ProgramError:
                key = f"{self._prefix}/spans/{get_span_name(span.path, span.entry, span.index)}"
                if digests:
                    read_or_create_record(self._store, key, lambda: InputSpan(digests, False))

        with ThreadPoolExecutor(RECORDING_THREAD_COUNT, "tideover-inputs") as executor:
            list(executor.map(lambda item: record_span(*item), spans))

    def record_last_spans(self, spans: dict[str, InputSpan]) -> None:
        put_record(self._store, f"{self._prefix}/last-spans/{self._settings.group}", spans)

    def find_span(self, path: bytes, entry: InputEntry, index: int) -> InputSpan | None:
        """Return the record of a span if the job has read it. Create none."""
        data = read_record(self._store, f"{self._prefix}/spans/{get_span_name(path, entry, index)}")
        return msgspec.msgpack.decode(data, type=InputSpan) if data else None

    def find_span_digest(self, path: bytes, entry: InputEntry, index: int) -> bytes:
        """Return the result of `compute_span_digest` that any record has, or b"". Create none."""
        if entry.span_digests:
            return entry.span_digests[index]
        if span := self.find_span(path, entry, index):
            return compute_digest(b"".join(span.digests))
        batch_index, position = divmod(index, BATCH_SPAN_COUNT)
        data = read_record(self._store, self._get_batch_key(path, entry, batch_index))
        return msgspec.msgpack.decode(data, type=list[bytes])[position] if data else b""

    def list_unhashed_batches(self) -> list[tuple[bytes, InputEntry, int]]:
        """Return the arguments of `hash_batch` for the index's files, the smallest file first."""
        batches = [
            (os.path.join(path, name), entry, index)
            for path, data in self.create_index().items()
            for name, entry in msgspec.msgpack.decode(data, type=InputDirectory).entries.items()
            if entry.is_readable and not entry.span_digests
            for index in range(-(-entry.size // (BATCH_SPAN_COUNT * SPAN_BYTES)))
        ]
        keys = set(self._store.list_keys(f"{self._prefix}/digests") if batches else ())
        batches = [item for item in batches if self._get_batch_key(*item) not in keys]
        return sorted(batches, key=lambda item: item[1].size)

    def hash_batch(self, path: bytes, entry: InputEntry, batch_index: int) -> None:
        """Record the digests of consecutive spans, unless this node's file has changed."""

        def compute_digests() -> list[bytes]:
            indices = range(-(-entry.size // SPAN_BYTES))[batch_index * BATCH_SPAN_COUNT :]
            spans = (read_span(path, entry, index) for index in indices[:BATCH_SPAN_COUNT])
            return list(map(compute_span_digest, spans))

        with contextlib.suppress(ProgramError):  # It stops the job only if the program reads it.
            key = self._get_batch_key(path, entry, batch_index)
            read_or_create_record(self._store, key, compute_digests)

    def read(self, path: bytes, offset: int, size: int) -> bytes:
        """Return a verified range of a file, or raise `ProgramError`."""
        entry, parts = self._find_entry(path), []
        for index, start, end in split_range(offset, size):
            if entry.inbox_digests:
                block = download_chunk(self._store, entry.inbox_digests[index])
            else:
                span = self._find_span(path, index // SPAN_BLOCK_COUNT)
                block = read_verified_block(path, entry, span, index) or download_chunk(
                    self._store, span.digests[index % SPAN_BLOCK_COUNT]
                )
            parts.append(block[start:end])
        return b"".join(parts)

    def find_status(self, path: bytes) -> InputEntry | None:
        """Return the record of `path`, or None if it is absent, hidden or in a read-only mount."""
        parent, name = os.path.split(path)
        if not name or os.fsdecode(path) in self._settings.read_only_directories:
            return None
        is_root = parent == b"/" or os.fsdecode(parent) in self._settings.private_directories
        if not is_root and parent not in self.create_index():
            entry = self.find_status(parent)
            if entry is None or not stat.S_ISDIR(entry.mode):
                return None
        directory = self._find_directory(parent, b"")
        if not directory.is_listable:
            directory = self._find_directory(parent, name)
        return directory.entries.get(name)

    def list_entries(self, path: bytes) -> dict[bytes, InputEntry]:
        """Return the recorded entries of `path`, or none if the host has no such directory."""
        is_directory = (entry := self.find_status(path)) and stat.S_ISDIR(entry.mode)
        return self._find_directory(path, b"").entries if is_directory else {}

    def _may_nest(self, path: bytes) -> bool:
        """Return whether no other record, and no directory of the settings, is at `path`."""
        settings = self._settings
        anchors = (
            *settings.shared_directories,
            *settings.private_directories,
            *settings.read_only_directories,
        )
        return path not in self.create_index() and os.fsdecode(path) not in anchors

    def _wait_for_creator(self, name: str, key: str) -> bytes | None:
        """Return the record `key`, or None if this group is the first to ask, or after a timeout.

        All groups load the same libraries at the same time, and each would upload them.
        """
        group = b"%d" % self._settings.group
        if self._store.create(f"{self._prefix}/creators/{name}", group) == group:
            return None
        deadline, seconds = time.monotonic() + CREATOR_TIMEOUT_SECONDS, FIRST_POLL_SECONDS
        while (data := read_record(self._store, key)) is None and time.monotonic() < deadline:
            time.sleep(seconds)
            seconds *= 1.5
        return data

    def _get_batch_key(self, path: bytes, entry: InputEntry, batch_index: int) -> str:
        return f"{self._prefix}/digests/{get_span_name(path, entry, batch_index)}"

    def _get_directory_key(self, owner: int | str, path: bytes, name: bytes) -> str:
        return f"{self._prefix}/directories/{owner}/{get_directory_name(path, name)}"

    def _read_directory(self, path: bytes, name: bytes) -> InputDirectory:
        """The group's own record comes first, since its node may have had other settings."""
        data = None
        if name or path not in self.create_index():
            parent, own_name = os.path.split(path)
            if not name and own_name and self._may_nest(path):
                siblings = self._find_directory(parent, b"").subdirectories
                if own_name in siblings:
                    return siblings[own_name]
            key = self._get_directory_key(self._settings.group, path, name)
            data = read_record(self._store, key)
        is_private = is_private_path(path, self._settings)
        data = data or self.get_directory(path, name, is_private=is_private)
        return msgspec.msgpack.decode(data, type=InputDirectory)

    def _read_entry(self, path: bytes) -> InputEntry:
        if entry := self.find_status(path):
            return entry
        if (data := self.inbox.read_entry(path)) is None:
            raise create_input_error(path, "has no record in the store")
        return msgspec.msgpack.decode(data, type=InputEntry)

    def _read_span(self, path: bytes, index: int) -> InputSpan:
        data = self.get_span(path, self._find_entry(path), index, may_store=False)
        return msgspec.msgpack.decode(data, type=InputSpan)

    def _upload_block(self, data: bytes) -> bytes:
        digest = compute_digest(data)
        upload_chunk(self._store, digest, data, self._consume)
        return digest
