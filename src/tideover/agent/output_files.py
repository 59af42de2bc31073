"""The agent's part in output files: publishing them, and staging chunks for a restore."""

import asyncio
import contextlib
import functools
import threading
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec

from tideover.agent.cache.bundles import Bundle
from tideover.agent.connections.requests import ChunkRequest, ManifestRequest
from tideover.agent.context import NodeContext
from tideover.agent.tasks import run_in_thread
from tideover.errors import ConfigurationError, CorruptDataError
from tideover.output.chunks import run_in_threads, stage_chunks, write_staged_chunk
from tideover.output.manifest import ChunkReference, Manifest, OutputSection
from tideover.output.publisher import Publisher, SupersededError
from tideover.output.receipts import get_key_scope
from tideover.protocol import events
from tideover.protocol.identifiers import Ballot, parse_epoch
from tideover.protocol.messages import LogPosition, Route
from tideover.rank.piece import PieceLabel, PieceReader
from tideover.store.commit_log import CommitLog
from tideover.store.throttle import TokenBucket

_chunk_decoder: msgspec.msgpack.Decoder[bytes | None] = msgspec.msgpack.Decoder(bytes | None)
_references_decoder = msgspec.msgpack.Decoder(list[ChunkReference])


def read_section(context: NodeContext, bundle: Bundle, index: int) -> OutputSection:
    """Return the output section of one piece."""
    rank = bundle.key[1] * context.settings.parameters.group_size + index
    label = PieceLabel(context.job_id, bundle.key[0], rank)
    return OutputSection(PieceReader(bundle.get_view(index), label).output)


class Publications:
    """Executes `PublishOutput`. `mark_stored` learns a rank's chunks that are now in the store."""

    def __init__(
        self,
        context: NodeContext,
        log: CommitLog,
        get_log_position: Callable[[], LogPosition | None],
        flush_bucket: TokenBucket,
        mark_stored: Callable[[int, Manifest], None],
    ) -> None:
        self._context = context
        self._log = log
        self._get_log_position = get_log_position
        self._flush_bucket = flush_bucket
        self._final_bucket: TokenBucket | None = None
        self._mark_stored = mark_stored
        self._may_transfer = threading.Event()
        self._may_transfer.set()

    def set_paused(self, is_paused: bool) -> None:
        """While `is_paused`, publications wait before their next chunk."""
        if is_paused:
            self._may_transfer.clear()
        else:
            self._may_transfer.set()

    @functools.cached_property
    def _publisher(self) -> Publisher:
        """Blocks at the first access."""
        context, job = self._context, self._log.read_job()
        if job is None or job.job_id != context.job_id:
            raise ConfigurationError("the job was deleted from the store")
        allows_copies = context.settings.program.model is None
        return Publisher(
            context.store, self._pace, allows_copies=allows_copies, scope=get_key_scope(job)
        )

    async def publish(self, bundle: Bundle, is_final: bool, ballot: Ballot) -> None:
        """Publish the files of a pinned bundle of a recorded commit."""
        context = self._context

        def is_current() -> bool:
            position = self._get_log_position()
            if position and position.ballot <= ballot and self._log.is_tail(position.index):
                return True
            tail = self._log.read_tail()
            return tail is not None and tail.output is None and tail.ballot <= ballot

        def is_output_current() -> bool:
            """Only a later record supersedes the output commit. An old tail does not."""
            tail = self._log.read_tail()
            if tail is None or tail.kind == "finish":
                return False
            newest_id = tail.output.checkpoint_id if tail.output else bundle.key[0]
            return parse_epoch(newest_id) <= parse_epoch(bundle.key[0])

        def publish_pieces() -> list[Manifest]:
            sections = {
                first_rank + index: read_section(context, bundle, index)
                for index in range(len(bundle.buffers))
            }
            if is_final:
                group_count = context.settings.parameters.group_count
                try:
                    self._publisher.publish_final(
                        sections, bundle.key, group_count, is_output_current
                    )
                except SupersededError:
                    return []  # Its chunks may not be in the store.
            else:
                for rank, section in sections.items():
                    self._publisher.publish(rank, section, is_current, bundle.key[0])
            return [section.manifest for section in sections.values()]

        if is_final and self._final_bucket is None:
            self._final_bucket = TokenBucket(None)
        first_rank = bundle.key[1] * context.settings.parameters.group_size
        with context.cache.unpinning(bundle):
            if is_final and not await context.cache.verify(bundle):
                return
            try:
                manifests = await context.call_store(publish_pieces)
            except CorruptDataError:
                # If the bundle is intact, the store has lost a chunk, which stops the job.
                if await context.cache.verify(bundle):
                    raise
                return
        for rank, manifest in enumerate(manifests, start=first_rank):
            self._mark_stored(rank, manifest)
        context.submit(events.PublishDone(bundle.key))

    def _pace(self, byte_count: int) -> None:
        if self._final_bucket is None:
            self._flush_bucket.consume(byte_count)
        else:
            # The final output delays the flush, and does not queue behind its reservations.
            self._flush_bucket.reserve(byte_count)
            self._final_bucket.bytes_per_second = self._flush_bucket.bytes_per_second
            self._final_bucket.consume(byte_count)
        self._context.outbound.consume(byte_count)
        self._may_transfer.wait()


class ChunkSource:
    """Fetches one rank's output chunks, in any thread, from the node that runs the rank now."""

    def __init__(self, context: NodeContext, rank: int, route: Route | None) -> None:
        self._context = context
        self._rank = rank
        self._route = route
        self._loop = asyncio.get_running_loop()

    def fetch(self, reference: ChunkReference) -> bytes | None:
        """Return None if that node lacks the chunk or has failed to answer."""
        if route := self._route:
            self._context.inbound.consume(reference.size)
            request, network = ChunkRequest(self._rank, reference), self._context.network
            call = network.call(route.node_id, route.address, request, _chunk_decoder)
            with contextlib.suppress(OSError):
                return asyncio.run_coroutine_threadsafe(call, self._loop).result()
            self._route = None
        return None


async def stage_for_rank(
    context: NodeContext,
    rank: int,
    references: Iterable[ChunkReference],
    staging_directory: Path,
    source: Route | None,
) -> None:
    """Stage chunks from the node that runs the rank now, if there is one, else from the store."""
    fetch = ChunkSource(context, rank, source).fetch
    await context.call_store(
        stage_chunks, list(references), staging_directory, context.store, fetch
    )


async def prefetch_for_rank(
    context: NodeContext, rank: int, staging_directory: Path, source: Route
) -> None:
    """Stage a rank's earlier output while it still runs, so that its move need not wait for it.

    The store is not asked: a chunk that the rank no longer has is of no use to its next piece.
    """
    chunk_source = ChunkSource(context, rank, source)

    def stage(reference: ChunkReference) -> None:
        if (data := chunk_source.fetch(reference)) is not None:
            write_staged_chunk(staging_directory, reference.digest, data)

    # Whatever is not staged here, or is corrupt, is fetched when the piece is loaded.
    with contextlib.suppress(OSError):
        references = await context.network.call(
            source.node_id, source.address, ManifestRequest(rank), _references_decoder
        )
        if references:
            await run_in_thread(run_in_threads, stage, references)
