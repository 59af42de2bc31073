"""The host's tree as the ranks see it: immutable, apart from the files of the job's inbox."""

import asyncio
import contextlib
import errno
import itertools
import os
import stat
from collections.abc import Callable, Iterable

import msgspec
from msgspec.structs import replace

from tideover.errors import CorruptDataError, ProgramError
from tideover.filesystem import agent_messages as messages
from tideover.filesystem.content.chunk_pool import CallAgent
from tideover.filesystem.content.chunks import compute_digest
from tideover.filesystem.content.extents import BLOCK_BYTES, split_range
from tideover.filesystem.content.shared_calls import SharedCalls
from tideover.filesystem.inputs.code_files import (
    is_bytecode_path,
    is_code_cache,
    is_in_environment,
    is_installed_code,
)
from tideover.filesystem.inputs.inbox import InboxRecords, InboxView
from tideover.filesystem.inputs.new_files import NewFileWatch
from tideover.filesystem.inputs.records import (
    SPAN_BLOCK_COUNT,
    SPAN_BYTES,
    InboxFile,
    InputDirectory,
    InputEntry,
    InputSpan,
    create_input_error,
    get_span_name,
    is_below,
    read_verified_block,
)
from tideover.filesystem.inputs.registry import MAX_UNCOORDINATED_GROUP_COUNT
from tideover.filesystem.inputs.scanner import read_span, scan_directory
from tideover.filesystem.layout import is_private_path
from tideover.filesystem.records import raise_errno
from tideover.filesystem.settings import SHARED_MEMORY_DIRECTORY, FileServerSettings
from tideover.filesystem.waits import Waits

HostStatus = InputEntry
_SpanKey = tuple[bytes, InputEntry, int]  # The file's path and record, and the span's index.

# A group stores small inputs up to this total. Beyond it, only those of `MAX_TINY_BYTES`.
MAX_STORED_BYTES = 256 << 20
MAX_TINY_BYTES = 64 << 10
MAX_SAVED_SPAN_COUNT = 4096
CACHED_BLOCK_COUNT = 16
MAX_PROBLEM_COUNT = 5
# After this time, a span whose digest is in the index is read first and recorded later.
SPAN_TIMEOUT_SECONDS = 2.0
# Spans are recorded after the start's own requests. In a large job the later groups wait again,
# since the first one has probably read the same code.
RECORDING_DELAY_SECONDS, RECORDING_DELAY_SECONDS_PER_GROUP = 3.0, 0.05
MAX_RECORDED_SPAN_COUNT, MAX_UNLISTED_SPAN_COUNT = 64, 2

_ROOT_ENTRY = InputEntry(stat.S_IFDIR | 0o755, 4096, 0)
_EMPTY_DIRECTORY = InputDirectory({})


class _SavedRecords(msgspec.Struct):
    """The records that a group has used. They are in its piece, so a restore needs no store."""

    directories: dict[tuple[bytes, bytes], bytes] = {}  # By path, and a single entry's name.
    spans: dict[str, InputSpan] = {}  # The most recently used one is the last.
    stored_bytes: int = 0
    unrecorded_spans: dict[str, _SpanKey] = {}  # The store may lack these. The oldest is the first.
    inbox: InboxRecords = msgspec.field(default_factory=InboxRecords)


class HostView:
    """Paths are absolute and free of symbolic links. A changed input raises `ProgramError`."""

    def __init__(
        self,
        settings: FileServerSettings,
        call_agent: CallAgent,
        waits: Waits,
        report_problem: Callable[[str], None],
    ) -> None:
        self.scope = 0
        self._call_agent, self._waits = call_agent, waits
        self._settings = settings
        self._is_first_group = settings.group == 0
        self._report_problem = report_problem
        self._shared_directories = [os.fsencode(path) for path in settings.shared_directories]
        self._hidden_paths = frozenset(map(os.fsencode, settings.hidden_paths))
        self._output_directory = os.fsencode(settings.output_directory)
        self._records = _SavedRecords()
        self._directories: dict[tuple[bytes, bytes], InputDirectory] = {}
        self._blocks: dict[bytes, bytes] = {}  # By digest.
        self._directory_calls: SharedCalls[tuple[bytes, bytes], InputDirectory] = SharedCalls()
        self._span_calls: SharedCalls[_SpanKey, InputSpan] = SharedCalls()
        self._span_reads: SharedCalls[_SpanKey, InputSpan] = SharedCalls()
        self._block_calls: SharedCalls[bytes, bytes] = SharedCalls()
        self._recording: asyncio.Task[None] | None = None
        self._reported_paths: set[bytes] = set()
        self._new_files = NewFileWatch(self._report_new_file)

    def load(self, scope: int, saved_records: memoryview | None) -> None:
        """`saved_records` is a result of `save`, or None at a launch."""
        self.scope = scope
        if saved_records is not None:
            try:
                self._records = msgspec.msgpack.decode(saved_records, type=_SavedRecords)
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                raise CorruptDataError(f"the piece's input records are invalid: {error}") from error
        self._inbox = InboxView(
            self._records.inbox,
            scope,
            self._settings.group_count,
            self._call_agent,
            self._waits,
            self._check_inbox_path,
        )
        self._inbox.refresh_listing()
        self._start_recording()
        if self._is_first_group:
            self._hashing = asyncio.ensure_future(self._call_agent(messages.HashInputs(scope)))

    def add_private_directories(self, paths: Iterable[str]) -> None:
        """Keep those of the nodes that the group has run on before."""
        directories = tuple({*self._settings.private_directories, *paths})
        self._settings = replace(self._settings, private_directories=directories)

    def save(self) -> bytes:
        self._new_files.recheck_cached_paths()
        return msgspec.msgpack.encode(self._records)

    async def finish_recording(self) -> None:
        """Store the digests of the unrecorded spans at once, for `list_changed_inputs`."""
        spans = self._records.spans
        if last := {name: spans[name] for name in self._records.unrecorded_spans if name in spans}:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(SPAN_TIMEOUT_SECONDS):
                    await self._call_agent(messages.RecordLastSpans(self.scope, last))

    async def load_directory(self, path: bytes) -> None:
        """Fetch the record of `path` for the next two methods, which cannot give way to a freeze.

        May fail with `waits.REFUSAL_ERRNO`.
        """
        if (path, b"") not in self._directories:
            await self._waits.wait_for_store(self._get_directory(path, b""))

    async def get_status(self, path: bytes) -> HostStatus | None:
        """Return the recorded `lstat` of `path`, or None if it is absent or hidden."""
        entry, is_shared = await self._find_entry(path), is_below(path, self._shared_directories)
        if entry is None and not is_private_path(path, self._settings):
            self._new_files.check_path(path, is_cached=not is_shared)
        if entry and is_shared and self._is_first_group:
            self._inbox.refresh_listing()  # A file that cannot appear gets a message.
        return await self._redirect_link(path, entry) if entry and entry.link_target else entry

    async def find_inbox_file(self, path: bytes) -> InboxFile | None:
        """Return the present version of the inbox's file that appears at `path`."""
        if not is_below(path, self._shared_directories[:1]) or self._is_hidden(path):
            return None
        return await self._inbox.find_file(path)

    def check_blocked_inbox_file(self, path: bytes) -> None:
        """Report if the inbox has a file for `path`, where the program has its own."""
        if is_below(path, self._shared_directories[:1]):
            self._inbox.refresh_listing()
            if path in self._records.inbox.paths:
                self._report_once(
                    path, "is the program's own; the inbox's file does not replace it"
                )

    async def list_inbox_names(self, directory: bytes) -> list[bytes]:
        """Return the names of the inbox's files that appear in `directory`."""
        if not is_below(directory, self._shared_directories[:1]):
            return []
        paths = [path for path in await self._inbox.list_paths() if not self._is_hidden(path)]
        return [name for parent, name in map(os.path.split, sorted(paths)) if parent == directory]

    async def list_directory(self, path: bytes) -> list[tuple[bytes, int]]:
        """Return the names and the modes of the entries, or none if `path` is no directory."""
        directory = await self._get_directory(path, b"")
        if not directory.is_listable:
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), path)
        if directory is not _EMPTY_DIRECTORY and not is_private_path(path, self._settings):
            self._new_files.check_listing(path, directory.entries)
        return [
            (name, entry.mode)
            for name, entry in directory.entries.items()
            if os.path.join(path, name) not in self._hidden_paths
        ]

    async def read(self, path: bytes, offset: int, size: int) -> bytes:
        """Return the recorded bytes of a range, up to the file's recorded end.

        May fail with `waits.REFUSAL_ERRNO`.
        """
        entry = await self._find_entry(path) or await self._inbox.find_entry(path)
        if entry is None:
            raise create_input_error(path, "has no record in the store")
        if not entry.is_readable:
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), path)
        ranges = split_range(offset, min(size, entry.size - offset))
        parts = [
            (await self._read_block(path, entry, index))[start:end] for index, start, end in ranges
        ]
        return b"".join(parts)

    async def read_for_program(self, path: bytes, offset: int, size: int) -> bytes:
        """Like `read`. A code cache whose recorded bytes are lost fails as an absent one would.

        Each machine has its own, so the user could not restore that of a reclaimed machine.
        """
        try:
            return await self.read(path, offset, size)
        except ProgramError:
            if is_code_cache(path):
                raise_errno(errno.ENOENT)
            raise

    async def _find_entry(self, path: bytes) -> InputEntry | None:
        parent, name = os.path.split(path)
        if not name:
            return _ROOT_ENTRY
        if path in self._hidden_paths or path == self._output_directory:
            return None
        directory = await self._get_directory(parent, b"")
        if not directory.is_listable:
            directory = await self._get_directory(parent, name)
        return directory.entries.get(name)

    async def _get_directory(self, path: bytes, name: bytes) -> InputDirectory:
        if (directory := self._directories.get((path, name))) is not None:
            return directory
        is_private_root = os.fsdecode(path) in self._settings.private_directories
        if path not in self._shared_directories and not is_private_root:
            entry = await self._find_entry(path)
            if entry is None or not stat.S_ISDIR(entry.mode):
                return _EMPTY_DIRECTORY
            parent, own_name = os.path.split(path)
            if own_name and not name:
                siblings = (await self._get_directory(parent, b"")).subdirectories
                if own_name in siblings:
                    return self._directories.setdefault((path, name), siblings[own_name])
        return await self._directory_calls.call((path, name), self._load_directory)

    async def _load_directory(self, key: tuple[bytes, bytes]) -> InputDirectory:
        if (data := self._records.directories.get(key)) is None:
            is_private = is_private_path(key[0], self._settings)
            if is_private and is_bytecode_path(key[0]):
                data = await asyncio.to_thread(self._scan_bytecode_directory, *key)
            else:
                with self._waits.count_wait("store"):
                    request = messages.GetDirectory(self.scope, *key, is_private)
                    data = await self._call_agent(request)
            self._records.directories[key] = data
        self._directories[key] = msgspec.msgpack.decode(data, type=InputDirectory)
        return self._directories[key]

    def _scan_bytecode_directory(self, path: bytes, name: bytes) -> bytes:
        """Only the piece has this record. No other group and no publication uses that cache."""
        if not os.path.isdir(path):
            return msgspec.msgpack.encode(_EMPTY_DIRECTORY)
        return msgspec.msgpack.encode(scan_directory(path, name, self._hidden_paths))

    async def _get_span(self, path: bytes, entry: InputEntry, index: int) -> InputSpan:
        key = path, entry, index
        if (span := self._records.spans.get(get_span_name(*key))) is not None:
            return self._cache_span(key, span)
        if self._is_recorded_after_use(key):
            if digests := entry.block_digests[index * SPAN_BLOCK_COUNT :][:SPAN_BLOCK_COUNT]:
                return self._add_unrecorded_span(key, digests)
            if entry.size <= BLOCK_BYTES:  # A thread would take longer than the read.
                with contextlib.suppress(ProgramError):
                    digest = compute_digest(block := read_span(*key)[0])
                    self._cache_block(digest, block)
                    return self._add_unrecorded_span(key, (digest,))
        return await self._waits.wait_for_store(self._span_reads.call(key, self._find_span))

    def _cache_span(self, key: _SpanKey, span: InputSpan) -> InputSpan:
        spans, name = self._records.spans, get_span_name(*key)
        spans.pop(name, None)
        spans[name] = span
        if len(spans) > MAX_SAVED_SPAN_COUNT:
            del spans[next(iter(spans))]
        return span

    def _is_recorded_after_use(self, key: _SpanKey) -> bool:
        """Installed code has a digest that all groups know, or belongs to this group alone."""
        path, entry, _ = key
        is_shared = is_below(path, self._shared_directories)
        has_one_version = bool(entry.span_digests) or (is_bytecode_path(path) and not is_shared)
        is_code = has_one_version and is_installed_code(path, is_shared=is_shared)
        return is_code and not self._is_node_local(path)

    def _is_node_local(self, path: bytes) -> bool:
        """No other node may have a file of a temporary directory or of a compiler's cache."""
        return (
            is_private_path(os.path.dirname(path), self._settings)
            and not is_bytecode_path(path)
            and not is_in_environment(path, lambda item: self._directories.get((item, b"")))
        )

    async def _find_span(self, key: _SpanKey) -> InputSpan:
        """The digests in a directory's record fix a file's bytes, even before a span's record."""
        unrecorded, name = self._records.unrecorded_spans, get_span_name(*key)
        if not self._is_recorded_after_use(key):
            if not key[1].span_digests or self._is_node_local(key[0]):
                return await self._span_calls.call(key, self._load_span)
            if all(map(self._is_recorded_after_use, unrecorded.values())):  # No timeout so far.
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(SPAN_TIMEOUT_SECONDS):
                        return await self._span_calls.call(key, self._load_span)
        try:
            digests = await asyncio.to_thread(lambda: tuple(map(compute_digest, read_span(*key))))
        except ProgramError:  # The job may have a copy.
            return await self._span_calls.call(key, self._load_span)
        return self._records.spans.get(name) or self._add_unrecorded_span(key, digests)

    def _add_unrecorded_span(self, key: _SpanKey, digests: tuple[bytes, ...]) -> InputSpan:
        self._records.unrecorded_spans[get_span_name(*key)] = key
        self._start_recording()
        return self._cache_span(key, InputSpan(digests, is_stored=False))

    def _start_recording(self) -> None:
        if self._recording is None and self._records.unrecorded_spans:
            self._recording = asyncio.get_running_loop().create_task(self._record_spans())

    async def _record_spans(self) -> None:
        unrecorded, spans = self._records.unrecorded_spans, self._records.spans
        while unrecorded:
            if all(map(self._is_recorded_after_use, unrecorded.values())):
                await asyncio.sleep(RECORDING_DELAY_SECONDS)
                if await self._wait_for_other_groups():
                    continue
            pending = iter(list(unrecorded))
            while names := list(itertools.islice(pending, MAX_RECORDED_SPAN_COUNT)):
                digests = [spans[name].digests if name in spans else () for name in names]
                requests = [self._create_span_request(unrecorded[name]) for name in names]
                items = list(zip(requests, digests, strict=True))
                await self._call_agent(messages.RecordSpans(self.scope, items))
                for name in names:
                    del unrecorded[name]
        self._recording = None

    async def _wait_for_other_groups(self) -> bool:
        """Drop the unrecorded spans that others have recorded, and return whether there was any."""
        settings, unrecorded = self._settings, self._records.unrecorded_spans
        if self._is_first_group or settings.group_count <= MAX_UNCOORDINATED_GROUP_COUNT:
            return False
        await asyncio.sleep(
            RECORDING_DELAY_SECONDS + RECORDING_DELAY_SECONDS_PER_GROUP * settings.group
        )
        if len(unrecorded) <= MAX_UNLISTED_SPAN_COUNT:
            return False
        data = await self._call_agent(messages.FindSpans(self.scope, list(unrecorded)))
        for name in (names := msgspec.msgpack.decode(data, type=list[str])):
            del unrecorded[name]
        return bool(names)

    def _create_span_request(self, key: _SpanKey) -> messages.GetSpan:
        size = key[1].size
        has_room = self._records.stored_bytes + size <= MAX_STORED_BYTES
        may_store = size <= (SPAN_BYTES if has_room else MAX_TINY_BYTES)
        self._records.stored_bytes += size * may_store
        return messages.GetSpan(self.scope, *key, may_store)

    async def _load_span(self, key: _SpanKey) -> InputSpan:
        if not (data := await self._call_agent(self._create_span_request(key))):
            raise create_input_error(key[0], "differs on this node")
        span = msgspec.msgpack.decode(data, type=InputSpan)
        used = self._records.spans.get(get_span_name(*key))
        # Another group's private file of this name, size and time may have other bytes.
        return self._cache_span(key, used if used and used.digests != span.digests else span)

    async def _read_block(self, path: bytes, entry: InputEntry, index: int) -> bytes:
        span = None
        if entry.inbox_digests:
            digest = entry.inbox_digests[index]
        else:
            span = await self._get_span(path, entry, index // SPAN_BLOCK_COUNT)
            digest = span.digests[index % SPAN_BLOCK_COUNT]
        data = self._blocks.pop(digest, None)
        if data is None and span is not None:
            data = await self._read_host_block(path, entry, span, index)
            if data is None:
                self._report_once(path, "differs on this node; the ranks read the job's copy of it")
        if data is None:
            call = self._block_calls.call(digest, self._fetch_block)
            return await self._waits.wait_for_store(call)
        return self._cache_block(digest, data)

    async def _read_host_block(
        self, path: bytes, entry: InputEntry, span: InputSpan, index: int
    ) -> bytes | None:
        """Return None if only the store has it. It may have got a copy since the first read."""
        try:
            if entry.block_digests:  # The ranks that load it wait for each other's page faults.
                return read_verified_block(path, entry, span, index)
            return await asyncio.to_thread(read_verified_block, path, entry, span, index)
        except ProgramError:
            if entry.size > SPAN_BYTES:
                raise
            call = self._span_calls.call((path, entry, 0), self._load_span)
            if (await self._waits.wait_for_store(call)).is_stored:
                return None
            raise

    async def _fetch_block(self, digest: bytes) -> bytes:
        return self._cache_block(digest, await self._call_agent(messages.FetchChunk(digest)))

    def _cache_block(self, digest: bytes, data: bytes) -> bytes:
        self._blocks[digest] = data
        if len(self._blocks) > CACHED_BLOCK_COUNT:
            del self._blocks[next(iter(self._blocks))]
        return data

    async def _redirect_link(self, path: bytes, entry: InputEntry) -> InputEntry:
        """Let a link to a file in the host's /dev/shm lead there, and not to the ranks' own."""
        target = os.path.normpath(os.path.join(os.path.dirname(path), entry.link_target))
        is_covered = target.startswith(os.fsencode(f"{SHARED_MEMORY_DIRECTORY}/"))
        if not is_covered or await self._find_entry(target) is None:
            return entry
        target = os.fsencode(self._settings.uncovered_root) + target
        return replace(entry, link_target=target, size=len(target))

    def _is_hidden(self, path: bytes) -> bool:
        """The longest prefix decides, since the store may contain the launch directory."""
        prefixes = [
            item
            for item in (*self._hidden_paths, *self._shared_directories)
            if is_below(path, [item])
        ]
        return bool(prefixes) and max(prefixes, key=len) in self._hidden_paths

    async def _check_inbox_path(self, path: bytes) -> None:
        if not self._is_first_group:
            return
        parent = await self._find_entry(directory := os.path.dirname(path))
        if directory != self._shared_directories[0] and not (parent and stat.S_ISDIR(parent.mode)):
            description = "cannot appear, since its directory did not exist at the job's launch"
        elif await self._find_entry(path):
            description = (
                "does not replace the launch directory's file until the program removes it"
            )
        else:
            return
        self._report_problem(f"the inbox's file for {os.fsdecode(path)!r} {description}")

    def _report_new_file(self, path: bytes) -> None:
        if not (self._is_hidden(path) or is_private_path(path, self._settings)):
            self._report_once(
                path,
                "was created after the job's launch, so the ranks do not see it; to give them a "
                "new file, move it into inbox/ in the job's directory in the store",
            )

    def _report_once(self, path: bytes, description: str) -> None:
        if path not in self._reported_paths and len(self._reported_paths) < MAX_PROBLEM_COUNT:
            self._reported_paths.add(path)
            self._report_problem(f"{os.fsdecode(path)!r} {description}")
