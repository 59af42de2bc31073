"""Executes `PublishOutput` for a job that runs in sandboxes.

Each group stores its manifest of a commit. While the job runs, the node of the first group then
publishes all files. At the finish, that node combines the manifests into one record, for which each
other group waits, and each group publishes its share of a plan. So the requests grow linearly with
the nodes.
"""

import contextlib
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from typing import TypeVar

from msgspec.structs import replace

from tideover.agent.cache.bundles import Bundle
from tideover.agent.context import NodeContext
from tideover.agent.files.chunk_collection import ChunkCollection
from tideover.agent.files.chunk_repair import abandon_chunk, list_unusable_commits, repair_chunk
from tideover.agent.files.pacing import consume_in_background
from tideover.agent.files.store_requests import PollDelay
from tideover.checkpoint.piece import PieceLabel
from tideover.errors import CorruptDataError, StoreError
from tideover.filesystem.content.chunks import DamagedChunkError
from tideover.filesystem.content.piece import read_piece
from tideover.filesystem.content.stored_records import get_record_prefix
from tideover.filesystem.publication.chunk_collector import PublishedCommit, read_horizon
from tideover.filesystem.publication.chunk_copies import has_written_chunk
from tideover.filesystem.publication.file_writer import Guard, SupersededError, check_guard
from tideover.filesystem.publication.final_plan import MAX_SHARE_COUNT, FinalPlan, Share
from tideover.filesystem.publication.final_publisher import FinalPublisher, read_plan
from tideover.filesystem.publication.manifests import (
    CombinedManifests,
    put_combined_manifests,
    read_combined_manifests,
    read_manifests,
    upload_piece,
)
from tideover.filesystem.publication.output_tree import OutputTree, TreeShare
from tideover.filesystem.publication.publishers import RunningPublisher
from tideover.filesystem.publication.temporary_files import publish_temporary_files
from tideover.protocol import events, history
from tideover.protocol.cache import OUTDATED_OUTPUT_MESSAGE
from tideover.protocol.identifiers import Ballot, parse_epoch
from tideover.protocol.messages import LogPosition
from tideover.protocol.records import Record
from tideover.store.base import StoreFullError
from tideover.store.checkpoints import compute_bundle_digest
from tideover.store.commit_log import CommitLog
from tideover.store.keys import InvalidKeyError
from tideover.store.throttle import TokenBucket
from tideover.support.tasks import run_in_thread

# A running job's manifests are decoded for at most this share of the time.
MAX_CPU_SHARE = 0.05
MAX_LISTED_COUNT = 10
SHARE_TIMEOUT_SECONDS = 30.0
# A stop waits for the last publication, which therefore gives up after these limits.
STOP_MANIFEST_TIMEOUT_SECONDS, MAX_STOP_FAILURE_COUNT = 30.0, 3

Result = TypeVar("Result")


class _TreeDamageError(Exception):
    """A chunk of a file of `tree` is damaged, or with None a chunk of the tables."""

    def __init__(self, error: DamagedChunkError, tree: OutputTree | None) -> None:
        self.error, self.tree = error, tree


@contextlib.contextmanager
def _attribute_damage(tree: OutputTree | None) -> Iterator[None]:
    try:
        yield
    except DamagedChunkError as error:
        raise _TreeDamageError(error, tree) from error


class FilePublications:
    """The publications of one node."""

    def __init__(
        self,
        context: NodeContext,
        log: CommitLog,
        get_log_position: Callable[[], LogPosition | None],
        flush_bucket: TokenBucket,
    ) -> None:
        self._context = context
        self._log = log
        self._get_log_position = get_log_position
        self._flush_bucket = flush_bucket
        self._final_bucket: TokenBucket | None = None
        self._may_transfer = threading.Event()
        self._may_transfer.set()
        self._settings = context.server_settings
        self._running_prefix = f"{get_record_prefix(context.job_id)}/commits"
        self._running_publisher = RunningPublisher(context.store, context.job_id)
        self.collection = ChunkCollection(context, context.inbound.consume)
        self._segments: dict[bytes, bytes] = {}
        self._next_running_time = 0.0
        self._stop_failure_count = 0

    def set_paused(self, is_paused: bool) -> None:
        """While `is_paused`, publications wait before their next chunk."""
        if is_paused:
            self._may_transfer.clear()
        else:
            self._may_transfer.set()

    async def publish(self, bundle: Bundle, is_final: bool, ballot: Ballot) -> None:
        """Publish the files of a pinned bundle of a recorded commit."""
        context, (checkpoint_id, group) = self._context, bundle.key
        directory = (
            f"{get_record_prefix(context.job_id)}/final" if is_final else self._running_prefix
        )
        if is_final and self._final_bucket is None:
            self._final_bucket = TokenBucket(None)
        if not await self._upload_piece(bundle, f"{directory}/{checkpoint_id}"):
            return
        repaired_digests: set[bytes] = set()
        while True:
            try:
                with contextlib.suppress(SupersededError):
                    if is_final:
                        prefix = f"{directory}/{checkpoint_id}"
                        await self._publish_final(prefix, checkpoint_id, group)
                    elif group == 0:
                        await self._publish_running(checkpoint_id, ballot)
            except _TreeDamageError as damage:
                if damage.error.digest in repaired_digests:
                    raise damage.error from None  # The store damages what it is given.
                if await self._repair(damage, checkpoint_id, is_final):
                    repaired_digests.add(damage.error.digest)
                    continue
                if is_final:  # The output is captured again, and this copy stays until then.
                    context.submit(events.CommitsUnusable((checkpoint_id,)))
                    context.submit(events.BundleCorrupt(bundle.key, is_released=True))
                    return
            context.submit(events.PublishDone(bundle.key))
            return

    async def _repair(self, damage: _TreeDamageError, checkpoint_id: str, is_final: bool) -> bool:
        """Return False if the chunk is lost. The next commit stores a lost table again."""
        error, tree = damage.error, damage.tree
        if await repair_chunk(self._context, error, tree):
            return True
        if tree is not None:
            uses = (has_written_chunk(item, tree.segments, error.digest) for item in tree.manifests)
            if not await run_in_thread(any, uses):
                raise error  # No rollback computes an input's chunk again.
            context = self._context
            checkpoint_ids = await list_unusable_commits(context, error)
            # A later publication must not return to the manifests of a revoked commit.
            await context.call_store(context.store.delete_prefix, self._running_prefix)
            # After a fallback, `tree` says nothing about the job's present files and commits.
            if not await context.call_store(self._has_revocation_after, checkpoint_id):
                abandon_chunk(context, error, checkpoint_ids, ends_ranks=not is_final)
        return False

    def _has_revocation_after(self, checkpoint_id: str) -> bool:
        """Return whether any commit was revoked after the last one of `checkpoint_id`."""
        for record in self._iterate_records_backwards():
            if record.kind == "revoke":
                return True
            if record.kind in ("commit", "output") and record.checkpoint_id == checkpoint_id:
                break
        return False

    def _is_repeated(self, checkpoint_id: str) -> bool:
        """Return whether the commit has not passed a revoked one."""
        for record in self._iterate_records_backwards():
            if record.newest_commit and record.newest_commit.checkpoint_id == checkpoint_id:
                return bool(record.revoked)
        return False

    def _iterate_records_backwards(self) -> Iterator[Record]:
        if tail := self._log.read_tail():
            yield tail
            yield from filter(None, map(self._log.read, range(tail.index - 1, 0, -1)))

    async def _upload_piece(self, bundle: Bundle, prefix: str) -> bool:
        """Unpin the bundle. Return False if it is corrupt, which the protocol then knows."""
        context, index = self._context, len(bundle.buffers) - 1
        label = PieceLabel(context.job_id, *bundle.key, index)

        def upload() -> None:
            self._log.read_job()  # It raises if the job has been deleted.
            piece = read_piece(bundle.get_view(index), label)
            piece = piece._replace(manifest=replace(piece.manifest, bundle_digest=digest))
            upload_piece(context.store, piece, prefix, label.group, self._pace)

        with context.cache.unpinning(bundle):
            digest = compute_bundle_digest(bundle.key, await bundle.entries)
            if self._final_bucket and not await context.cache.verify(bundle, includes_pages=False):
                return False
            try:
                await context.call_store(upload)
            except CorruptDataError:
                if await context.cache.verify(bundle, includes_pages=False):
                    raise
                return False
        return True

    async def _publish_final(self, prefix: str, output_id: str, group: int) -> None:
        def is_current() -> bool:
            """Only a later record supersedes the output commit. An old tail does not."""
            tail = self._log.read_tail()
            if tail is None or tail.kind == "finish":
                return False
            newest_id = tail.output.checkpoint_id if tail.output else output_id
            return parse_epoch(newest_id) <= parse_epoch(output_id)

        async def wait_for_result(read: Callable[[], Result | None]) -> Result:
            delay = PollDelay(context)
            while (result := await context.call_store(read)) is None:
                if delay.is_at_maximum and not await context.call_store(is_current):
                    raise SupersededError
                await delay.sleep()
            return result

        context, plan = self._context, None
        if 0 < group < MAX_SHARE_COUNT:
            plan = await wait_for_result(
                lambda: read_plan(context.store, context.job_id, output_id)
            )
        if group == 0:
            tree = await wait_for_result(lambda: self._combine_manifests(prefix))
        else:
            share = plan.shares[group] if plan and group < len(plan.shares) else None
            tree = await wait_for_result(lambda: self._read_combined_tree(prefix, share))
        publisher = FinalPublisher(context.store, context.job_id, tree, output_id, is_current)
        arguments = (context.store, self._settings, tree, group, output_id, is_current)
        with _attribute_damage(tree):
            if group == 0:
                plan = await context.call_store(publisher.create_plan, self._settings.group_count)
            elif plan is None:
                await context.call_store(publisher.fence_writers)
            if plan and group < len(plan.shares):
                await context.call_store(publisher.publish_share, plan, group)
            errors = await context.call_store(publish_temporary_files, *arguments)
            if plan and group == 0:
                await self._wait_for_shares(publisher, plan, is_current)
                if links := await context.call_store(publisher.complete_output, plan):
                    message = (
                        f"output/ lacks {len(links)} symbolic links that lead to no output file or "
                        f"small input: {', '.join(map(ascii, links[:MAX_LISTED_COUNT]))}"
                    )
                    errors.insert(0, message)
        for message in errors[:MAX_LISTED_COUNT]:
            context.record(history.Problem(message=message))

    async def _wait_for_shares(
        self, publisher: FinalPublisher, plan: FinalPlan, guard: Guard
    ) -> None:
        """Execute a share that nobody advances: its group may have given up the output commit."""
        context, delay, progress_time = self._context, PollDelay(self._context), time.monotonic()
        while True:
            indices, has_progressed = await context.call_store(publisher.poll_shares, plan)
            if not indices:
                return
            if has_progressed:
                delay, progress_time = PollDelay(context), time.monotonic()
            if delay.is_at_maximum:
                await context.call_store(check_guard, guard)
            if time.monotonic() - progress_time >= SHARE_TIMEOUT_SECONDS:
                await context.call_store(publisher.publish_share, plan, indices[0])
            else:
                await delay.sleep()

    async def _publish_running(self, checkpoint_id: str, ballot: Ballot) -> None:
        """Wait for the other groups until the next commit, and publish the newest complete one."""

        def is_current() -> bool:
            position = self._get_log_position()
            if position and position.ballot <= ballot and self._log.is_tail(position.index):
                return True
            tail = self._log.read_tail()
            return tail is not None and tail.output is None and tail.ballot <= ballot

        def is_newest() -> bool:
            tail = self._log.read_tail()
            commit = tail.newest_commit if tail else None
            return commit is not None and commit.checkpoint_id == checkpoint_id and is_current()

        context, delay = self._context, PollDelay(self._context)
        is_stopping = self._running_publisher.is_job_stopping
        tail = await context.call_store(self._log.read_tail)
        if tail and tail.newest_commit and tail.newest_commit.is_final:
            return  # This node would write alone what all groups are about to share.
        while time.monotonic() < self._next_running_time:
            if not await context.call_store(is_newest):
                return
            if await context.call_store(is_stopping):
                break
            await delay.sleep()
        deadline = time.monotonic() + STOP_MANIFEST_TIMEOUT_SECONDS
        while checkpoint_id not in (
            complete_ids := await context.call_store(self._list_complete_ids)
        ):
            if not await context.call_store(is_newest):
                break
            if time.monotonic() >= deadline and await context.call_store(is_stopping):
                context.record(history.Problem(message=OUTDATED_OUTPUT_MESSAGE))
                break
            await delay.sleep()
        earlier_ids = [
            item for item in complete_ids if parse_epoch(item) <= parse_epoch(checkpoint_id)
        ]
        if not earlier_ids:  # Slow groups may skip different commits for a long time.
            if slowest_id := await context.call_store(self._find_slowest_id):
                self.collection.start_collection(slowest_id, None)
            return
        published_id = max(earlier_ids, key=parse_epoch)
        try:
            commit, error = await context.call_store(self._write_files, published_id, is_current)
        except _TreeDamageError:
            horizon = await context.call_store(
                read_horizon, context.store, context.job_id, self._log
            )
            if parse_epoch(published_id) < horizon:  # Another node has published a later commit.
                raise SupersededError from None
            raise
        if error is not None and await context.call_store(is_stopping):
            context.record(history.Problem(message=f"{error}; {OUTDATED_OUTPUT_MESSAGE}"))
        elif error is not None:
            context.report_store_error(error)
        if commit is not None:
            self.collection.start_collection(published_id, commit)

    def _list_complete_ids(self) -> list[str]:
        keys = self._context.store.list_keys(self._running_prefix)
        counts = Counter(key.split("/")[-2] for key in keys)
        return [item for item, count in counts.items() if count >= self._settings.group_count]

    def _find_slowest_id(self) -> str | None:
        """Return the earliest of the groups' last manifests, if each group has one."""
        keys = (key.split("/")[-2:] for key in self._context.store.list_keys(self._running_prefix))
        last_ids = {group: item for item, group in sorted(keys, key=lambda k: parse_epoch(k[0]))}
        has_all_groups = len(last_ids) >= self._settings.group_count
        return min(last_ids.values(), key=parse_epoch) if has_all_groups else None

    def _write_files(
        self, checkpoint_id: str, guard: Guard
    ) -> tuple[PublishedCommit | None, StoreError | None]:
        """Also return the error for which the files are left to a later commit."""
        store, start_seconds, commit, error = self._context.store, time.thread_time(), None, None
        tree = self._read_tree(f"{self._running_prefix}/{checkpoint_id}")
        try:
            if tree is not None:
                with _attribute_damage(tree):
                    error = self._publish_tree(tree, guard, self._is_repeated(checkpoint_id))
                digests = tuple(item.bundle_digest for item in tree.manifests)
                commit = PublishedCommit(digests, tree.list_references())
        finally:
            cpu_seconds = time.thread_time() - start_seconds
            self._next_running_time = time.monotonic() + cpu_seconds / MAX_CPU_SHARE
        for name in store.list_directories(self._running_prefix):
            if parse_epoch(name) <= parse_epoch(checkpoint_id):
                store.delete_prefix(f"{self._running_prefix}/{name}")
        return commit, error

    def _publish_tree(self, tree: OutputTree, guard: Guard, is_repeated: bool) -> StoreError | None:
        """Give up in a full store, since only later commits can remove files and free chunks."""
        try:
            self._running_publisher.publish(tree, guard, is_repeated=is_repeated)
        except StoreFullError as error:
            return error
        except InvalidKeyError:
            raise
        except StoreError as error:
            self._stop_failure_count += self._running_publisher.is_job_stopping()
            if self._stop_failure_count < MAX_STOP_FAILURE_COUNT:
                raise
            return error
        return None

    def _read_tree(self, prefix: str) -> OutputTree | None:
        store = self._context.store
        if (manifests := read_manifests(store, prefix, self._settings.group_count)) is None:
            return None
        with _attribute_damage(None):
            tree = OutputTree(store, self._settings, manifests, self._segments, self._pace)
        self._segments = tree.segments
        return tree

    def _combine_manifests(self, prefix: str) -> OutputTree | None:
        if (tree := self._read_tree(prefix)) is not None:
            combined = CombinedManifests(tree.manifests, tree.segments)
            put_combined_manifests(self._context.store, prefix, combined)
        return tree

    def _read_combined_tree(self, prefix: str, share: Share | None) -> OutputTree | None:
        store = self._context.store
        if (combined := read_combined_manifests(store, prefix)) is None:
            return None
        arguments = (store, self._settings, combined.manifests, combined.segments, self._pace)
        return OutputTree(*arguments, share=share.decode_tree() if share else TreeShare())

    def _pace(self, byte_count: int) -> None:
        if self._final_bucket is None:
            self._flush_bucket.consume(byte_count)
        else:
            # The final output delays the flush, and does not queue behind its reservations.
            self._flush_bucket.reserve(byte_count)
            self._final_bucket.bytes_per_second = self._flush_bucket.bytes_per_second
            self._final_bucket.consume(byte_count)
        consume_in_background(self._context.outbound, byte_count)
        self._may_transfer.wait()
