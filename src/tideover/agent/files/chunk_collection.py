"""Runs the chunk collector in the background of the node that publishes a running job's files."""

import asyncio
from collections.abc import Callable, Iterator

from tideover.agent.context import NodeContext
from tideover.archive.earlier_commits import read_restorable_commit
from tideover.archive.released.jobs import is_released_checkpoint
from tideover.errors import CorruptDataError, StoreError
from tideover.filesystem.content.extents import Block, open_block_table
from tideover.filesystem.content.piece import GroupManifest
from tideover.filesystem.publication.chunk_collector import (
    ChunkCollector,
    PublishedCommit,
    References,
    create_references,
)
from tideover.filesystem.publication.chunk_copies import iterate_pieces
from tideover.filesystem.tables import TableSet
from tideover.protocol import history
from tideover.protocol.records import Commit, EarlierCommit
from tideover.store.commit_log import CommitLog
from tideover.support.tasks import run_in_thread

# A commit that is retired during its read looks damaged too, so one failure is not reported.
REPORTED_FAILURE_COUNT = 10


class ChunkCollection:
    """Nothing waits for a collection, and the next one repeats what has failed.

    Attributes:
        task: The running collection, if any.
    """

    def __init__(self, context: NodeContext, consume: Callable[[int], None]) -> None:
        self.task: asyncio.Task[None] | None = None
        self._context, self._consume = context, consume
        self._log = log = CommitLog(context.store)
        self._collector = ChunkCollector(context.store, context.job_id, log, self._read_references)
        self._next_base: tuple[str, PublishedCommit | None] | None = None
        self._failure_count = 0

    def start_collection(self, max_base_id: str, published: PublishedCommit | None) -> None:
        """Call `collect_garbage` with these arguments, unless later ones come first."""
        self._next_base = max_base_id, published
        if self.task is None:
            self.task = self._context.tasks.start(self._run_collections())

    async def _run_collections(self) -> None:
        while base := self._next_base:
            self._next_base = None
            try:
                await run_in_thread(self._collector.collect_garbage, *base)
                self._failure_count = 0
            except (CorruptDataError, StoreError) as error:
                self._failure_count += 1
                if self._failure_count == REPORTED_FAILURE_COUNT:
                    message = f"the store keeps the overwritten bytes of files: {error}"
                    self._context.record(history.Problem(message=message))
        self.task = None

    def _read_references(self, item: Commit | EarlierCommit) -> References:
        job = self._log.read_job()
        if job and job.upgrade and is_released_checkpoint(job, item.checkpoint_id):
            return {}
        commit = item if isinstance(item, Commit) else read_restorable_commit(self._log, item)
        if commit is None:
            raise CorruptDataError(f"no valid record has the kept checkpoint of step {item.step}")
        return create_references(self._iterate_tables(commit))

    def _iterate_tables(self, commit: Commit) -> Iterator[tuple[GroupManifest, Iterator[Block]]]:
        context = self._context
        for piece in iterate_pieces(context.store, context.job_id, commit, self._consume):
            tables = TableSet(bytes(piece.chunks[item]) for item in piece.manifest.contents)
            yield piece.manifest, iter(open_block_table(tables).values())
