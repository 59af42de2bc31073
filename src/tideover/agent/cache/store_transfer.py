"""Copies bundles between the cache and the store, in threads."""

import asyncio
import contextlib
import functools
import threading
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import TypeVar

import numpy as np

from tideover.agent.cache.buffers import Buffer
from tideover.agent.cache.bundle_pages import BundlePages, has_returned
from tideover.agent.cache.bundles import Bundle, split_indices
from tideover.agent.cache.page_index import Digests, PageIds, Positions
from tideover.agent.cache.page_store import create_scratch
from tideover.agent.context import NodeContext
from tideover.archive.pack_repair import repair_pack
from tideover.archive.stored_pages import PageRange, Pages, StoredPages
from tideover.errors import CorruptDataError, StoreError
from tideover.paging import hash_pages
from tideover.paging.slots import MISSING, PAGE_BYTES
from tideover.protocol import history
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.records import STORE_COMMIT_COUNT
from tideover.store.base import Bytes
from tideover.store.checkpoints import CheckpointStore, PieceEntry
from tideover.store.commit_log import CommitLog
from tideover.store.pack_blocks import (
    BLOCK_PAGES,
    SAMPLE_STRIDE,
    compress_block,
    compress_pages,
    list_block_slices,
)
from tideover.store.pack_plan import PackPlan, plan_packs
from tideover.store.pack_reuse import claim_reusable_packs, select_verified_names
from tideover.store.packs import Indices, Pack, PackStore, create_pack, find_digests
from tideover.store.s3_settings import CONCURRENT_PART_COUNT, PART_SIZE
from tideover.store.throttle import TokenBucket
from tideover.store.upload_window import UploadWindow
from tideover.support.alignment import round_up
from tideover.support.libc import get_address
from tideover.support.tasks import gather_all, run_in_thread

STREAM_COUNT = 4
# How soon a waiting upload notices a higher rate or its cancellation.
PACING_POLL_SECONDS = 0.25
# The most that an upload has passed to its clients and the store has not confirmed: in each
# stream the concurrent parts, one that waits for them, and one that is being assembled.
MAX_IN_FLIGHT_BYTES = STREAM_COUNT * (CONCURRENT_PART_COUNT + 2) * PART_SIZE
# A rate is reported once this share of the bundle, and `MAX_IN_FLIGHT_BYTES`, have moved at it.
MIN_MEASURED_SHARE = 0.05

Item = TypeVar("Item")


class TransferCancelledError(Exception):
    """The transfer is no longer needed."""


async def _run_streams(transfer: Callable[[Item], Awaitable[None]], items: Sequence[Item]) -> None:
    """Transfer `items` in order, `STREAM_COUNT` at a time. None starts after a failure."""
    queue = deque(items)

    async def run_stream() -> None:
        try:
            while queue:
                await transfer(queue.popleft())
        finally:
            queue.clear()

    await gather_all(run_stream() for _ in range(min(STREAM_COUNT, len(items))))


def _gather_ids(pages: BundlePages, selections: Sequence[Positions]) -> PageIds:
    """Return the ids of the selected pages of all pieces."""
    pairs = zip(pages.ids, selections, strict=True)
    return np.concatenate([ids.take(indices) for ids, indices in pairs])


class StoreFetch:
    """Downloads one bundle.

    A `StoreError` before the first byte ends it, so that another source can be tried. After a later
    one it resumes, since a download of a large job's restore lasts as long as the whole restore.

    Attributes:
        buffers: The buffers acquired so far, by piece index. The caller owns them.
        pages: The caller owns them too.
    """

    def __init__(self, context: NodeContext, key: BundleKey) -> None:
        self.buffers: dict[int, Buffer] = {}
        self.pages = BundlePages(context.cache.page_store.index)
        self._context = context
        self._checkpoints = CheckpointStore(context.store, context.job_id)
        self._key = key
        self._loop = asyncio.get_running_loop()
        self._is_cancelled = self._has_progress = False

    def cancel(self) -> None:
        """Make `run` raise `TransferCancelledError` soon."""
        self._is_cancelled = True

    async def run(self, verify_entries: Callable[[list[PieceEntry]], None]) -> list[PieceEntry]:
        """Return the entries of the verified pieces."""
        # A corrupt size must not reach the allocator.
        entries = await run_in_thread(self._checkpoints.read_index, self._key, verify_entries)
        shares = split_indices([entry.byte_count for entry in entries], STREAM_COUNT)
        await gather_all(run_in_thread(self._download, share, entries) for share in shares)
        views = [self.buffers[index].view[: item.byte_count] for index, item in enumerate(entries)]
        await run_in_thread(self.pages.add_pieces, views)
        self._context.cache.note_fetch(self._key[1], self.pages)
        await self._download_pages()
        return entries

    def _download(self, indices: Sequence[int], entries: list[PieceEntry]) -> None:
        for index in indices:
            entry = entries[index]
            buffer = self.buffers[index] = self._context.cache.pool.acquire(entry.byte_count)
            view = buffer.view[: entry.byte_count]
            self._checkpoints.download_piece(
                self._key, index, view, entry.digest, self._pace, self._wait_for_retry
            )

    async def _download_pages(self) -> None:
        """Download only what the node lacks, which an earlier attempt may have reduced."""
        context, store = self._context, self._context.cache.page_store
        packs = PackStore(context.store, context.job_id, self._wait_for_retry)
        stored = StoredPages(packs, self._key, self._is_last_store_commit)
        selections = await run_in_thread(self.pages.select_missing)
        ids = await run_in_thread(_gather_ids, self.pages, selections)
        digests = await run_in_thread(store.index.get_digests, ids)

        def accept_pages(indices: Indices, buffer: Pages, rows: Indices) -> None:
            is_missing = store.index.get_locations(ids[indices]) == MISSING
            addresses = buffer.ctypes.data + rows[is_missing] * PAGE_BYTES
            store.write_pages(ids[indices[is_missing]], addresses)

        async def download_range(page_range: PageRange) -> None:
            await run_in_thread(stored.download_range, page_range, accept_pages, self._pace)

        await _run_streams(download_range, await run_in_thread(stored.find_ranges, digests))

    def _is_last_store_commit(self) -> bool:
        """A damaged commit is revoked if the job can fall back, which discards the damage."""
        commits = tail.commits if (tail := CommitLog(self._context.store).read_tail()) else ()
        stored_ids = [item.checkpoint_id for item in commits if item.level == "store"]
        return stored_ids == [self._key[0]]

    def _wait_for_retry(self, error: StoreError) -> None:
        if self._is_cancelled or not self._has_progress:
            raise error
        self._loop.call_soon_threadsafe(self._context.report_store_error, error)
        time.sleep(self._context.settings.parameters.heartbeat_seconds)

    def _pace(self, byte_count: int) -> None:
        if self._is_cancelled:
            raise TransferCancelledError
        self._has_progress = True
        self._context.inbound.consume(byte_count)


class UploadMeter:
    """Measures the rate at which the store takes a bundle. Thread-safe.

    The clients' buffers fill at once, so the measurement starts after `MAX_IN_FLIGHT_BYTES`.
    """

    def __init__(self, bundle_bytes: int) -> None:
        self._bundle_bytes = bundle_bytes
        self._lock = threading.Lock()
        self._measured_bytes = -MAX_IN_FLIGHT_BYTES
        self._started_at = 0.0

    def add_bytes(self, byte_count: int, now: float) -> None:
        """Count bytes that were passed to a client."""
        with self._lock:
            if self._measured_bytes <= 0:
                self._started_at = now
            self._measured_bytes += byte_count

    def project_seconds(self, now: float) -> float:
        """Return the time for the bytes in flight and one more bundle, or 0 if that is unknown."""
        if self._measured_bytes < max(MAX_IN_FLIGHT_BYTES, MIN_MEASURED_SHARE * self._bundle_bytes):
            return 0.0
        byte_count = MAX_IN_FLIGHT_BYTES + self._bundle_bytes
        return byte_count * (now - self._started_at) / self._measured_bytes


class Upload:
    """Uploads one pinned bundle, retrying each object until the store takes it.

    It uploads only the pages that neither an earlier attempt nor a reusable pack has stored.
    It follows the rate of `flush_bucket`, or without one the store's latency.
    """

    def __init__(self, context: NodeContext, bundle: Bundle, flush_bucket: TokenBucket) -> None:
        self._context = context
        self.meter = UploadMeter(bundle.count_stored_bytes())
        self._checkpoints = CheckpointStore(context.store, context.job_id)
        self._packs = PackStore(context.store, context.job_id)
        self._bundle = bundle
        self._flush_bucket = flush_bucket
        self._window = UploadWindow(lambda: self._checkpoints.write_probe(bundle.key))
        self._cpus: list[int] = []
        self._verified_names: set[str] = set()  # Of the packs to read back before their reuse.
        self._damaged_packs: list[Pack] = []
        self._cancellation, self._lock = threading.Event(), threading.Lock()
        self._waiting_bytes = 0

    def cancel(self) -> None:
        """Make `run` raise `TransferCancelledError` soon. The next upload gets its reservations."""
        with self._lock:
            self._cancellation.set()
            self._flush_bucket.refund(self._waiting_bytes)

    async def run(self) -> None:
        """Return when the bundle is durable."""
        bundle, call_store = self._bundle, self._context.call_store
        entries = await bundle.entries
        # `UploadStarted` is durable before the index, from which a new coordinator may commit.
        await gather_all([self._context.save_events(), self._upload_objects(entries)])
        # The next node's upload starts after this one, so the last parts' time must pass too.
        end_time = time.monotonic() + self._flush_bucket.get_backlog_seconds()
        while (
            seconds := min(end_time - time.monotonic(), self._flush_bucket.get_backlog_seconds())
        ) > 0:
            await asyncio.sleep(min(seconds, PACING_POLL_SECONDS))
            self._check_cancellation()
        await call_store(self._write_index, entries)

    async def _upload_objects(self, entries: list[PieceEntry]) -> None:
        bundle, call_store = self._bundle, self._context.call_store
        selections = await run_in_thread(bundle.pages.select_distinct)
        ids = await run_in_thread(_gather_ids, bundle.pages, selections)
        digests = await run_in_thread(self._context.cache.page_store.index.get_digests, ids)
        plan = await call_store(self._plan_packs, ids, digests) if len(ids) else PackPlan([], [])

        def upload_pages(indices: Indices, is_static: bool) -> None:
            self._upload_pack(ids[indices], digests.take(indices, axis=0), is_static=is_static)

        async def reuse_pack(item: tuple[Pack, Indices]) -> None:
            self._check_cancellation()
            if not await self._reuse_pack(item[0], digests.take(item[1], axis=0)):
                replacements.append(functools.partial(upload_pages, item[1], True))

        async def upload_object(upload: Callable[[], None]) -> None:
            self._cpus = self._context.cache.cores.list_cpus()
            await call_store(upload)

        replacements: list[Callable[[], None]] = []
        uploads = [functools.partial(self._upload_piece, *item) for item in enumerate(entries)]
        uploads += [functools.partial(upload_pages, *item) for item in plan.uploads]
        # The reads use the link's other direction.
        await gather_all(
            [_run_streams(reuse_pack, plan.copies), _run_streams(upload_object, uploads)]
        )
        await _run_streams(upload_object, replacements)
        # The replacements have pages that a repair may need. Without `--keep`, this flush retires
        # the checkpoint of the damaged packs.
        for pack in self._damaged_packs:
            with contextlib.suppress(StoreError):  # It must not delay this checkpoint further.
                await run_in_thread(self._repair_kept_pack, pack)

    def _repair_kept_pack(self, pack: Pack) -> None:
        tail = CommitLog(self._context.store).read_tail()
        if tail and tail.keep and tail.keep.count > STORE_COMMIT_COUNT:
            repair_pack(self._packs, pack, self._pace_read)

    def _plan_packs(self, ids: PageIds, digests: Digests) -> PackPlan:
        self._check_cancellation()
        context, packs, key = self._context, self._packs, self._bundle.key
        stored = packs.read_packs(key, packs.list_names(key))
        packs.sync_packs(stored)
        reusable = claim_reusable_packs(packs, self._checkpoints, CommitLog(context.store), key)
        is_shared = context.cache.page_store.index.get_shared_flags(ids)
        plan = plan_packs(digests, is_shared, stored, reusable.packs, STREAM_COUNT)
        reused = [pack for pack, _ in plan.copies]
        if has_returned(self._bundle.get_view(0)):  # No later checkpoint has the final state.
            self._verified_names = {pack.name for pack in reused}
        else:
            arguments = (reusable.reuse_count, len(ids) * PAGE_BYTES)
            self._verified_names = select_verified_names(reused, *arguments)
        return plan

    async def _reuse_pack(self, pack: Pack, digests: Digests) -> bool:
        """Return whether the bundle now has a copy of `pack`, for its pages with `digests`."""
        context = self._context
        if pack.name in self._verified_names:
            self._cpus = context.cache.cores.list_cpus()
            if damage := await context.call_store(self._find_damage, pack, digests):
                # Otherwise its checkpoint was deleted meanwhile.
                if await context.call_store(
                    context.store.get_size, self._packs.get_object_key(pack)
                ):
                    context.record(history.Problem(f"{damage}; its pages are uploaded again"))
                    self._damaged_packs.append(pack)
                return False
        return await context.call_store(self._packs.copy_pack, pack, self._bundle.key)

    def _pace_read(self, byte_count: int) -> None:
        self._check_cancellation()
        if (rate := self._flush_bucket.bytes_per_second) is not None:
            self._wait_for_part(byte_count, rate)
        self._context.cache.cores.rotate_thread(self._cpus)
        self._context.inbound.consume(byte_count)

    def _find_damage(self, pack: Pack, digests: Digests) -> CorruptDataError | None:
        indices = np.sort(find_digests(pack.digests, digests))
        try:
            stored = StoredPages(self._packs, pack.key, may_substitute=lambda: False)
            stored.download_range(
                PageRange(pack, indices, indices), lambda *_: None, self._pace_read
            )
        except CorruptDataError as error:
            return error
        return None

    def _upload_piece(self, index: int, entry: PieceEntry) -> None:
        view = self._bundle.get_view(index)
        pace = self._create_pace(len(view))
        self._checkpoints.upload_piece(self._bundle.key, index, view, entry.digest, pace)

    def _upload_pack(self, ids: PageIds, digests: Digests, *, is_static: bool) -> None:
        """Only static pages are compressed, since later flushes reuse them."""
        cache, buffer = self._context.cache, create_scratch(BLOCK_PAGES)

        def read_pages(selected: slice) -> memoryview:
            pages = buffer[: len(selected_ids := ids[selected]) * PAGE_BYTES]
            cache.page_store.read_pages(selected_ids, pages)
            if hash_pages(get_address(pages), len(selected_ids)) != digests[selected].tobytes():
                raise CorruptDataError(f"a page of {self._bundle.key} has changed in the cache")
            return pages

        def compress(selected: slice) -> bytes | None:
            self._check_cancellation()
            cache.cores.rotate_thread(self._cpus)
            sample = read_pages(slice(selected.start, selected.stop, SAMPLE_STRIDE))
            return compress_pages(sample) and compress_block(read_pages(selected))

        def iterate_parts() -> Iterator[Bytes]:
            for selected, block, byte_count in zip(slices, blocks, sizes, strict=True):
                pace(byte_count)
                yield block or read_pages(selected)
            pace(len(table := pack.encode_table()))
            yield table

        slices = list_block_slices(len(ids))
        blocks = [compress(selected) if is_static else None for selected in slices]
        sizes = [
            len(block) if block else (selected.stop - selected.start) * PAGE_BYTES
            for selected, block in zip(slices, blocks, strict=True)
        ]
        pack = create_pack(self._bundle.key, digests, sizes)
        pace = self._create_pace(pack.byte_count)
        self._packs.upload_pack(pack, iterate_parts())

    def _create_pace(self, object_bytes: int) -> Callable[[int], None]:
        offset = 0

        def pace(byte_count: int) -> None:
            """Wait for the start of a whole part's time, since a client sends only whole parts."""
            nonlocal offset
            self._check_cancellation()
            if (part_offset := round_up(offset, PART_SIZE)) < offset + byte_count:
                part_bytes = min(PART_SIZE, object_bytes - part_offset)
                if (rate := self._flush_bucket.bytes_per_second) is not None:
                    self._wait_for_part(part_bytes, rate)
                elif self._context.store.queues_parts:
                    self._window.admit(part_bytes)
            self._context.cache.cores.rotate_thread(self._cpus)
            time.sleep(self._context.outbound.reserve(byte_count))
            offset += byte_count
            self.meter.add_bytes(byte_count, time.monotonic())

        self._check_cancellation()
        return pace

    def _wait_for_part(self, byte_count: int, bytes_per_second: float) -> None:
        with self._lock:
            self._check_cancellation()
            seconds = self._flush_bucket.reserve(byte_count) - byte_count / bytes_per_second
            self._waiting_bytes += byte_count
        self._cancellation.wait(max(0.0, seconds))
        with self._lock:
            self._waiting_bytes -= byte_count
            self._check_cancellation()

    def _write_index(self, entries: list[PieceEntry]) -> None:
        self._check_cancellation()
        if self._window.has_probed:
            self._checkpoints.delete_probe(self._bundle.key)
        self._checkpoints.write_index(self._bundle.key, entries)

    def _check_cancellation(self) -> None:
        if self._cancellation.is_set():
            raise TransferCancelledError
