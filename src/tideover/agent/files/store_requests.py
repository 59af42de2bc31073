"""Executes a file server's requests to the store."""

import asyncio
import functools
import time
from collections.abc import Iterable
from typing import cast

import msgspec

from tideover.agent.context import NodeContext
from tideover.agent.files.pacing import consume_in_background
from tideover.errors import ConfigurationError, CorruptDataError, ProgramError
from tideover.filesystem import agent_messages as messages
from tideover.filesystem.content.chunks import download_chunk, upload_chunk, verify_chunk
from tideover.filesystem.content.disk_cache import CacheFile, Location
from tideover.filesystem.inputs.code_files import is_code_cache
from tideover.filesystem.inputs.inbox_copies import list_inbox
from tideover.filesystem.inputs.registry import InputRegistry
from tideover.filesystem.settings import FileServerSettings
from tideover.store.base import Bytes, Store
from tideover.store.commit_log import CommitLog

FIRST_POLL_SECONDS = 0.02
POLL_SECONDS_PER_GROUP = 0.005  # All groups together poll at most 200 times a second.
# The hashing of large inputs leaves the disk and the store to a launch, a restore and the ranks.
HASHING_DELAY_SECONDS, HASHING_TIME_SHARE = 10.0, 0.2


class PollDelay:
    """A delay that grows to the heartbeat's period, or to more in a job of many groups."""

    def __init__(self, context: NodeContext) -> None:
        parameters = context.settings.parameters
        min_seconds = POLL_SECONDS_PER_GROUP * parameters.group_count
        self._seconds = max(FIRST_POLL_SECONDS, min_seconds)
        self._max_seconds = max(parameters.heartbeat_seconds, min_seconds)

    @property
    def is_at_maximum(self) -> bool:
        return self._seconds >= self._max_seconds

    async def sleep(self) -> None:
        await asyncio.sleep(self._seconds)
        self._seconds = min(1.5 * self._seconds, self._max_seconds)


class _DiscardingStore:
    """The part of a store that the records of inputs need. It drops every write."""

    def __init__(self, store: Store) -> None:
        self.get, self.get_stream = store.get, store.get_stream
        self.get_size, self.list_keys = store.get_size, store.list_keys
        self.get_object_identity = store.get_object_identity

    def create(self, key: str, data: Bytes) -> bytes:
        return bytes(data)

    def put(self, key: str, data: Bytes) -> None:
        pass

    def sync_keys(self, keys: Iterable[str]) -> None:
        pass


class StoreRequests:
    """The requests of one instance's servers. Those of a shadow change nothing in the store."""

    def __init__(
        self, context: NodeContext, settings: FileServerSettings, *, is_shadow: bool = False
    ) -> None:
        self._is_shadow = is_shadow
        store = cast(Store, _DiscardingStore(context.store)) if is_shadow else context.store
        self._context = context
        self._settings = settings
        self._consume = functools.partial(consume_in_background, context.outbound)
        self._get_registry = functools.lru_cache(1)(
            lambda scope: InputRegistry(store, settings, scope, self._consume)
        )

    async def execute(self, request: messages.StoreRequest, file: CacheFile | None) -> bytes:
        """Return the reply, after any outage. A `TideoverError` must stop the job.

        `file` has the descriptor that came with `request`.
        """
        is_upload = isinstance(request, messages.StoreChunk | messages.StoreCachedChunks)
        if self._is_shadow and is_upload:
            return b""
        if isinstance(request, messages.StoreCachedChunks):
            assert file is not None
            return await self._context.call_store(self._upload_cached, request, file)
        if isinstance(request, messages.StartInputs):
            return b"%d" % await self._start_inputs()
        if isinstance(request, messages.HashInputs):
            await self._hash_inputs(self._get_registry(request.scope))
            return b""
        return await self._context.call_store(self._execute_blocking, request)

    async def _hash_inputs(self, registry: InputRegistry) -> None:
        """Give digests to the inputs that were too large for the launch."""
        await asyncio.sleep(HASHING_DELAY_SECONDS)
        for batch in await self._context.call_store(registry.list_unhashed_batches):
            start_time = time.monotonic()
            await self._context.call_store(registry.hash_batch, *batch)
            await asyncio.sleep((time.monotonic() - start_time) * (1 / HASHING_TIME_SHARE - 1))

    async def _start_inputs(self) -> int:
        """Return once the launch directory is recorded. Only the first group walks it."""
        context, delay = self._context, PollDelay(self._context)
        if (tail := await context.call_store(CommitLog(context.store).read_tail)) is None:
            raise ConfigurationError("the job was deleted from the store")
        registry = self._get_registry(tail.run_index)
        if self._settings.group == 0:
            await context.call_store(registry.create_index, context.settings.input_files)
        while not await context.call_store(registry.has_index):
            await delay.sleep()
        return tail.run_index

    def _upload_cached(self, request: messages.StoreCachedChunks, file: CacheFile) -> bytes:
        """A damaged disk is a fault of the node, so it is no error of the job."""
        with self._context.store.batch_writes() as store:
            for digest, offset, size, is_new in request.chunks:
                try:
                    data = Location(file, offset, size).read_verified(digest)
                except CorruptDataError as error:
                    return str(error).encode()
                upload_chunk(store, digest, data, self._consume, is_new)
        return b""

    def _execute_blocking(self, request: messages.StoreRequest) -> bytes:
        context = self._context
        match request:
            case messages.StoreChunk(digest, data):
                verify_chunk(digest, data, "the file server's message")
                upload_chunk(context.store, digest, data, self._consume)
            case messages.FetchChunk(digest):
                data = download_chunk(context.store, digest)
                context.inbound.consume(len(data))
                return data
            case messages.GetDirectory(scope, path, name, is_private):
                return self._get_registry(scope).get_directory(path, name, is_private=is_private)
            case messages.GetSpan(scope, path, entry, index, may_store):
                registry = self._get_registry(scope)
                try:
                    return registry.get_span(path, entry, index, may_store=may_store)
                except ProgramError:
                    if not is_code_cache(path):  # For a cache, the file server decides.
                        raise
            case messages.FindSpans(scope, names):
                return msgspec.msgpack.encode(self._get_registry(scope).filter_span_names(names))
            case messages.RecordSpans(scope, spans) if not self._is_shadow:
                self._get_registry(scope).record_spans(spans)
            case messages.RecordLastSpans(scope, last_spans):
                self._get_registry(scope).record_last_spans(last_spans)
            case messages.ListInbox():
                return msgspec.msgpack.encode(list_inbox(context.store, self._settings))
            case messages.GetInboxFile(scope, path, known):
                file = self._get_registry(scope).inbox.find_file(path, known)
                return msgspec.msgpack.encode(file)
            case messages.GetInboxEntry(scope, source_path):
                return self._get_registry(scope).inbox.read_entry(source_path) or b""
        return b""
