"""A file server's view of the job's inbox. Lookups refresh it, so an idle job polls nothing."""

import asyncio
import functools
import time
from collections.abc import Awaitable, Callable

import msgspec

from tideover.filesystem import agent_messages as messages
from tideover.filesystem.content.chunk_pool import CallAgent
from tideover.filesystem.inputs.records import InboxFile, InputEntry
from tideover.filesystem.waits import Waits

# Each group lists the inbox at most once a second, and all together at most this often.
INBOX_LISTINGS_PER_SECOND = 16
# A lookup waits for a new result if the last one is older than the period plus this.
MAX_RESULT_AGE_SECONDS = 3.0
# No lookup waits while any request is older than this, so an outage stops the ranks only once.
REQUEST_TIMEOUT_SECONDS = 2.0

_LISTING = b""  # The key of the listing's requests. That of a file's requests is its path.
_file_decoder: msgspec.msgpack.Decoder[InboxFile | None] = msgspec.msgpack.Decoder(InboxFile | None)


class InboxRecords(msgspec.Struct):
    """The last results. They are in the group's piece, so an outage hides no file."""

    paths: set[bytes] = set()
    files: dict[bytes, InboxFile] = {}  # By path. Only those that have been looked up.
    entries: dict[bytes, InputEntry] = {}  # By source path, also of replaced files.


class InboxView:
    """Paths are in the launch directory. `check_path` is awaited for each newly listed one."""

    def __init__(
        self,
        records: InboxRecords,
        scope: int,
        group_count: int,
        call_agent: CallAgent,
        waits: Waits,
        check_path: Callable[[bytes], Awaitable[None]],
    ) -> None:
        self._records, self._scope = records, scope
        self._call_agent, self._waits, self._check_path = call_agent, waits, check_path
        self._period_seconds = max(1, group_count / INBOX_LISTINGS_PER_SECOND)
        self._result_times: dict[bytes, float] = {}
        self._requests: dict[bytes, tuple[float, asyncio.Task[None]]] = {}  # With the start time.

    def refresh_listing(self) -> None:
        """Request a listing if one is due, and do not wait for it."""
        self._start_request(_LISTING, self._load_listing)

    async def list_paths(self) -> set[bytes]:
        self.refresh_listing()
        await self._wait_if_outdated(_LISTING)
        return self._records.paths

    async def find_file(self, path: bytes) -> InboxFile | None:
        """Return the inbox's present file for `path`. Its first lookup waits for the job's copy."""
        if path not in await self.list_paths():
            return None
        self._start_request(path, functools.partial(self._load_file, path))
        if path in self._requests and path not in self._records.files:
            with self._waits.count_wait("store"):
                await asyncio.wait([self._requests[path][1]])
        await self._wait_if_outdated(path)
        return self._records.files.get(path)

    async def find_entry(self, source_path: bytes) -> InputEntry | None:
        """Return the record of a file that any group has found."""
        entries = self._records.entries
        if source_path not in entries:
            with self._waits.count_wait("store"):
                data = await self._call_agent(messages.GetInboxEntry(self._scope, source_path))
            if data:
                entries[source_path] = msgspec.msgpack.decode(data, type=InputEntry)
        return entries.get(source_path)

    def _has_result(self, key: bytes, max_age_seconds: float) -> bool:
        result_time = self._result_times.get(key)
        return result_time is not None and time.monotonic() - result_time < max_age_seconds

    def _start_request(self, key: bytes, load_result: Callable[[], Awaitable[None]]) -> None:
        async def run_request() -> None:
            await load_result()
            self._result_times[key] = time.monotonic()
            del self._requests[key]

        if key not in self._requests and not self._has_result(key, self._period_seconds):
            self._requests[key] = time.monotonic(), asyncio.ensure_future(run_request())

    async def _wait_if_outdated(self, key: bytes) -> None:
        max_age_seconds = self._period_seconds + MAX_RESULT_AGE_SECONDS
        if key in self._requests and not self._has_result(key, max_age_seconds):
            first_start_time = min(start_time for start_time, _ in self._requests.values())
            if (seconds := first_start_time + REQUEST_TIMEOUT_SECONDS - time.monotonic()) > 0:
                await asyncio.wait([self._requests[key][1]], timeout=seconds)

    async def _load_listing(self) -> None:
        records = self._records
        data = await self._call_agent(messages.ListInbox())
        paths = msgspec.msgpack.decode(data, type=set[bytes])
        new_paths, records.paths = paths - records.paths, paths
        for path in records.files.keys() - paths:
            del records.files[path]
            self._result_times.pop(path, None)
        for path in sorted(new_paths):
            await self._check_path(path)

    async def _load_file(self, path: bytes) -> None:
        records = self._records
        request = messages.GetInboxFile(self._scope, path, records.files.get(path))
        if file := _file_decoder.decode(await self._call_agent(request)):
            records.files[path], records.entries[file.source_path] = file, file.entry
        else:
            records.files.pop(path, None)
