"""The piece cache: the bundles that this node holds."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from typing import BinaryIO, TypeVar

import numpy as np

from tideover.agent.cache.buffers import MAX_BUDGET_AGE_SECONDS, Buffer, BufferPool, CacheError
from tideover.agent.cache.bundle_pages import Batch, BundlePages, count_page_runs, split_batches
from tideover.agent.cache.cores import MIN_SHARE_BYTES, RankCores
from tideover.agent.cache.page_index import MIN_SHARE_PAGES, Positions
from tideover.agent.cache.page_store import PageStore
from tideover.agent.cache.staging import Staging
from tideover.paging.slots import PAGE_BYTES
from tideover.protocol import events
from tideover.protocol.identifiers import BundleKey
from tideover.store.checkpoints import PieceEntry, compute_bundle_digest
from tideover.store.digests import combine_part_digests, compute_part_digest, count_parts, get_part
from tideover.support.libc import create_memory_file
from tideover.support.tasks import gather_all

# The memory file grows by this much in one call, so that other allocations need not wait long.
GROWTH_PAGES = 4096
# Work on tables of up to this size takes less time than the wake-up of a thread on a busy core.
MAX_INLINE_PAGES, MAX_INLINE_BYTES = 1 << 16, 2 << 20

Item = TypeVar("Item")
Result = TypeVar("Result")
Part = tuple[int, int]
"""The index of a piece, and that of a part in it."""


class Bundle:
    """The immutable pieces of one group for one checkpoint, indexed by rank within the group.

    Attributes:
        staging: Has the new pages of a capture, until the bundle is hashed.
        entries: Resolves to the sizes and digests.
        pages: Set once `entries` has resolved.
        is_flushing: It only waits for its flush.
    """

    pages: BundlePages

    def __init__(
        self,
        key: BundleKey,
        buffers: list[Buffer],
        byte_counts: list[int],
        staging: Staging | None = None,
    ) -> None:
        self.key = key
        self.buffers = buffers
        self.byte_counts = byte_counts
        self.staging = staging
        self.entries: asyncio.Future[list[PieceEntry]] = asyncio.get_running_loop().create_future()
        self.reference_count = 1
        self.is_corrupt = self.is_flushing = False

    def get_view(self, index: int) -> memoryview:
        """Return the bytes of one piece."""
        return self.buffers[index].view[: self.byte_counts[index]]

    def list_views(self) -> list[memoryview]:
        """Return the bytes of each piece."""
        return list(map(self.get_view, range(len(self.buffers))))

    def count_stored_bytes(self) -> int:
        """Return the size in the store, or an upper bound until the bundle is hashed."""
        if self.entries.done():
            return sum(entry.total_bytes for entry in self.entries.result())
        return sum(self.byte_counts) + sum(map(count_page_runs, self.list_views())) * PAGE_BYTES


class BundleCache:
    """Holds bundles. A released bundle's room is reused once nothing reads it any more.

    Attributes:
        local_groups: The groups that have an instance on this node.
        incoming_bytes: The room that each running fetch of another node's bundle still needs.
        refused_bytes: That of the last such fetch, if it found no room.
        leftovers: By group, the pages of a fetch that has ended early, and the time of that.
        active_at: When the last capture or transfer between nodes ended.
    """

    def __init__(
        self,
        pool: BufferPool,
        submit: Callable[[events.Event], None],
        cores: RankCores | None = None,
    ) -> None:
        self.pool = pool
        self.cores = cores or RankCores()
        self.page_store = PageStore(pool, self.cores)
        self.bundles: dict[BundleKey, Bundle] = {}
        self.local_groups: set[int] = set()
        self.incoming_bytes: dict[object, int] = {}
        self.leftovers: dict[int, tuple[BundlePages, float]] = {}
        self.stagings: dict[Staging, asyncio.Event] = {}
        self.transfer_count = self.refused_bytes = 0
        self.active_at = self._ended_transfer_seconds = self._transfers_started_at = 0.0
        self.handle_transfer_start: Callable[[], None] = lambda: None
        self.balance_lock = asyncio.Lock()
        self._submit = submit
        self._allocation_ends: set[asyncio.Event] = set()  # Of the captures without a staging.
        self._has_new_capture = asyncio.Event()

    @contextlib.contextmanager
    def count_transfer(self) -> Iterator[None]:
        """Mark work that a commit may wait for, and that a spill should not delay."""
        if not self.transfer_count:
            self._transfers_started_at = time.monotonic()
        self.transfer_count += 1
        self.handle_transfer_start()
        try:
            yield
        finally:
            self.transfer_count -= 1
            self.active_at = time.monotonic()
            if not self.transfer_count:
                self._ended_transfer_seconds += self.active_at - self._transfers_started_at

    def get_transfer_seconds(self) -> float:
        """Return the total time for which `transfer_count` has been positive."""
        running_seconds = time.monotonic() - self._transfers_started_at
        return self._ended_transfer_seconds + running_seconds * bool(self.transfer_count)

    def count_own_bytes(self) -> int:
        """Return the size of the local groups' ranks, as far as the held bundles show it."""
        return sum(
            max((item.pages.state_bytes + sum(item.byte_counts) for item in bundles), default=0)
            for bundles in map(self.list_complete, self.local_groups)
        )

    def note_fetch(self, group: int, pages: BundlePages) -> None:
        """Leave the memory to the ranks that a load of the bundle would create."""
        if group in self.local_groups or not self.local_groups:
            self.pool.set_own_bundle_bytes(max(self.pool.own_bundle_bytes, pages.state_bytes))

    async def run_table_work(self, function: Callable[[], Result], byte_count: int = 0) -> Result:
        """Call `function`, which uses the index and `byte_count` of pieces, inline if brief."""
        is_small = self.page_store.index.id_count <= MAX_INLINE_PAGES
        if is_small and byte_count <= MAX_INLINE_BYTES and not self.pool.disk_bytes:
            return function()
        return await self.cores.run_share(None, function)

    async def reserve_slots(self, page_count: int) -> None:
        """Grow the memory file on all cores, until it has `page_count` free slots."""
        store = self.page_store
        if store.index.has_garbage:
            await self.run_table_work(store.index.collect_garbage)
        if self.pool.is_budget_invalid:
            await self.cores.run_share(None, self.pool.update_budget, MAX_BUDGET_AGE_SECONDS)
        store.note_demand(page_count)
        missing_count = min(page_count, store.memory_room_slots) - store.index.memory.free_count
        target_count = store.index.memory.slot_count + missing_count

        def grow_memory(start: int) -> bool:
            """The growth by a concurrent call counts too."""
            remaining_count = target_count - store.index.memory.slot_count
            count = min(GROWTH_PAGES, missing_count - start, remaining_count)
            return count > 0 and store.grow_memory(count)

        await self.run_evenly(grow_memory, list(range(0, missing_count, GROWTH_PAGES)))

    async def open_staging(self, group: int, page_bound: int) -> Staging:
        """Return room for a capture of at most `page_bound` pages. Acquire its buffers first."""
        store = self.page_store
        store.check_size()
        if not self.pool.own_bundle_bytes:
            self.pool.set_own_bundle_bytes(page_bound * PAGE_BYTES)
        store.count_capture()
        self._allocation_ends.add(allocation_end := asyncio.Event())
        try:
            await self.reserve_slots(page_bound)
            extents = await self.cores.run_share(None, store.take_slots, page_bound)
        finally:
            self._allocation_ends.remove(allocation_end)
            allocation_end.set()
        base = self.find_newest(group)
        base = self.pin(base.key) if base and any(map(len, base.pages.ids)) else None
        staging = Staging(store, extents, base, self._end_staging)
        self.stagings[staging] = asyncio.Event()
        return staging

    async def wait_for_captures(self, timeout_seconds: float) -> None:
        """Wait until the running captures have taken their slots and returned the unused ones."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                for event in list(self._allocation_ends):
                    await event.wait()
                for event in list(self.stagings.values()):
                    await event.wait()

    @contextlib.asynccontextmanager
    async def open_pages(self, bundle: Bundle) -> AsyncIterator[list[int]]:
        """Yield the descriptors of a `PageFiles` for the pinned `bundle`."""
        index = self.page_store.index

        def write_table() -> BinaryIO:
            ids = bundle.pages.ids
            table = open(create_memory_file("tideover-locations"), "wb")  # noqa: SIM115
            table.write(np.array([len(ids), *map(len, ids)], np.int64).data)
            table.writelines(index.get_locations(item).data for item in ids)
            table.flush()
            return table

        with index.hold_locations(), await self.cores.run_share(None, write_table) as table:
            yield [table.fileno(), *self.page_store.descriptors]

    async def has_all_pages(self, pages: BundlePages) -> bool:
        """Return whether the node has every page now. A later loss is reported for held bundles."""
        if sum(map(len, pages.ids)) < 2 * MIN_SHARE_PAGES:  # A thread's wake-up takes longer.
            return pages.is_complete()
        index, loss_count = self.page_store.index, None
        while loss_count != index.loss_count:
            loss_count = index.loss_count
            if not await self.cores.run_share(None, pages.is_complete):
                return False
        return True

    def add_verified(self, bundle: Bundle, entries: list[PieceEntry], pages: BundlePages) -> None:
        """Hold a bundle that was fetched."""
        self.release(bundle.key)
        self.release_leftover(bundle.key[1])
        self.bundles[bundle.key] = bundle
        bundle.pages = pages
        bundle.entries.set_result(entries)
        self._submit(events.BundleReady(bundle.key, compute_bundle_digest(bundle.key, entries)))

    def add_unhashed(self, bundle: Bundle) -> None:
        """Hold a bundle that this node's ranks produced. Call `compute_digests` next."""
        self.release(bundle.key)
        self.bundles[bundle.key] = bundle
        bundle.reference_count += 1
        self._has_new_capture.set()

    async def wait_for_bundle(self, key: BundleKey, timeout_seconds: float) -> None:
        """Wait until this node has captured `key`, or for `timeout_seconds`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while key not in self.bundles:
                    self._has_new_capture.clear()
                    await self._has_new_capture.wait()

    async def compute_digests(
        self,
        bundle: Bundle,
        *,
        is_switch: bool = False,
        prerequisite: "asyncio.Task[None] | None" = None,
    ) -> None:
        """Index and hash a bundle that `add_unhashed` added, and announce it after `prerequisite`.

        It counts as a copy only once the pages that the capture has not written are verified.
        Other nodes can fetch it meanwhile. A switch is never committed, and its load verifies each
        page. See journal/static-page-damage.md.
        """
        bundle.pages = pages = BundlePages(self.page_store.index)

        def index_pages() -> tuple[list[Positions], list[int]]:
            pages.add_pieces(views := bundle.list_views())
            reused = [] if is_switch else pages.select_present()
            if bundle.staging:
                with contextlib.suppress(CacheError):  # Then its pages are missing.
                    bundle.staging.adopt_pages(views, pages)
            return reused, pages.count_stored()

        with self.count_transfer(), self.unpinning(bundle):
            await asyncio.sleep(0)  # The report of the capture goes first, since the ranks wait.
            reused, page_counts = await self.run_table_work(index_pages, sum(bundle.byte_counts))
            if bundle.staging:
                bundle.staging.close()
                bundle.staging = None
            entries = create_entries(bundle.byte_counts, page_counts, await self._hash(bundle))
            bundle.entries.set_result(entries)
            await self.verify_pages(pages, reused, lambda: not self._find_held(bundle))
            is_complete = await self.has_all_pages(pages)
        if prerequisite is not None:
            await prerequisite
        if (held := self._find_held(bundle)) is None or held.is_corrupt:
            return
        if is_complete:
            self._submit(events.BundleReady(bundle.key, compute_bundle_digest(bundle.key, entries)))
        else:
            self.report_corruption(held)

    async def verify(self, bundle: Bundle, *, includes_pages: bool = True) -> bool:
        """Hash a pinned bundle again. If it has changed, report all that share the damage."""
        entries = await bundle.entries
        page_counts = [entry.page_count for entry in entries]
        if create_entries(bundle.byte_counts, page_counts, await self._hash(bundle)) != entries:
            self.report_corruption(bundle)
            return False
        if not includes_pages:
            return True
        selections = await self.cores.run_share(None, bundle.pages.select_distinct)
        if await self.verify_pages(bundle.pages, selections):
            return True
        if not bundle.is_corrupt:
            self.report_corruption(bundle)
        return False

    async def verify_pages(
        self,
        pages: BundlePages,
        selections: list[Positions],
        is_cancelled: Callable[[], bool] = lambda: False,
    ) -> bool:
        """Hash the selected `pages` until `is_cancelled`. Report the bundles that lose one."""

        def verify_batch(batch: Batch) -> bool:
            return is_cancelled() or self.page_store.verify_pages(pages.ids[batch[0]][batch[1]])

        async def verify_batches() -> bool:
            if not (is_intact := all(await self.run_evenly(verify_batch, batches, share_count))):
                await self._report_incomplete()
            return is_intact

        share_count = self.cores.count_even_shares(sum(map(len, selections)) * PAGE_BYTES // 2)
        if not (batches := split_batches(selections, share_count)):
            return True
        pages.owner_count += 1  # The threads outlive a cancelled caller.
        task = asyncio.create_task(verify_batches())
        task.add_done_callback(lambda _: pages.release())
        return await asyncio.shield(task)

    def report_corruption(self, bundle: Bundle) -> None:
        """Tell the protocol, which releases the bundle unless another copy has replaced it."""
        bundle.is_corrupt = True
        is_released = self.bundles.get(bundle.key) is not bundle
        self._submit(events.BundleCorrupt(bundle.key, is_released))

    def release(self, key: BundleKey) -> None:
        """Drop a bundle."""
        if bundle := self.bundles.pop(key, None):
            self.unpin(bundle)

    def keep_leftover(self, group: int, pages: BundlePages) -> None:
        """Keep what an unfinished fetch has brought, for the group's next fetch."""
        if pages.ids:
            self.release_leftover(group)
            self.leftovers[group] = pages, time.monotonic()
        else:
            pages.release()

    def release_leftover(self, group: int) -> None:
        """Invert `keep_leftover`."""
        if leftover := self.leftovers.pop(group, None):
            leftover[0].release()

    def pin(self, key: BundleKey) -> Bundle:
        """Return a held bundle, which stays readable until `unpin`."""
        bundle = self.bundles[key]
        self.page_store.check_size()
        for buffer in bundle.buffers:
            buffer.check_size()
        bundle.reference_count += 1
        return bundle

    def list_complete(self, group: int | None = None) -> list[Bundle]:
        """Return the hashed bundles of `group`, or of all groups, oldest first."""
        return [
            bundle
            for key, bundle in self.bundles.items()
            if group in (None, key[1]) and bundle.entries.done() and not bundle.is_corrupt
        ]

    def find_newest(self, group: int) -> Bundle | None:
        """Return the last of `list_complete`."""
        return next(reversed(self.list_complete(group)), None)

    def unpin(self, bundle: Bundle) -> None:
        """Undo one `pin`."""
        bundle.reference_count -= 1
        if not bundle.reference_count:
            bundle.pages.release()
            for buffer in bundle.buffers:
                self.pool.release(buffer)

    @contextlib.contextmanager
    def unpinning(self, bundle: Bundle) -> Iterator[None]:
        """Unpin `bundle` at the end of the block."""
        try:
            yield
        finally:
            self.unpin(bundle)

    async def run_evenly(
        self, function: Callable[[Item], bool], items: list[Item], share_count: int | None = None
    ) -> list[bool]:
        """Call a blocking function for each of `items`, on all cores or on `share_count`."""
        share_count = min(share_count or self.cores.choose_share_count(), len(items))
        results = await gather_all(
            self.cores.run_share(index, list, map(function, items[index::share_count]))
            for index in range(share_count)
        )
        return list(itertools.chain(*results))

    def _find_held(self, bundle: Bundle) -> Bundle | None:
        """Return the hashed `bundle`, or the copy by which a spill has replaced it, if held."""
        held = self.bundles.get(bundle.key)
        return held if held and held.entries.done() and held.pages is bundle.pages else None

    async def _report_incomplete(self) -> None:
        for key in list(self.bundles):
            if (other := self.bundles.get(key)) and other.entries.done() and not other.is_corrupt:
                with self.unpinning(self.pin(key)):
                    is_complete = await self.cores.run_share(None, other.pages.is_complete)
                if not is_complete and (held := self._find_held(other)) and not held.is_corrupt:
                    self.report_corruption(held)

    def _end_staging(self, staging: Staging) -> None:
        self.stagings.pop(staging).set()
        if staging.base:
            self.unpin(staging.base)

    async def _hash(self, bundle: Bundle) -> dict[Part, bytes]:
        part_digests, parts = {}, list_parts(bundle.byte_counts)

        def hash_part(part: Part) -> bool:
            part_digests[part] = compute_part_digest(get_part(bundle.get_view(part[0]), part[1]))
            return True

        if (byte_count := sum(bundle.byte_counts)) <= MAX_INLINE_BYTES:
            await self.run_table_work(lambda: all(map(hash_part, parts)))
        else:
            await self.run_evenly(hash_part, parts, self.cores.count_even_shares(byte_count))
        return part_digests


def create_entries(
    byte_counts: Sequence[int], page_counts: Iterable[int], part_digests: dict[Part, bytes]
) -> list[PieceEntry]:
    """Return the entries of pieces whose parts have these digests."""
    entries = []
    for index, (byte_count, page_count) in enumerate(zip(byte_counts, page_counts, strict=True)):
        digests = (part_digests[index, part_index] for part_index in range(count_parts(byte_count)))
        entries.append(PieceEntry(byte_count, combine_part_digests(digests), page_count))
    return entries


def list_parts(byte_counts: Sequence[int]) -> list[Part]:
    """Return the parts of all pieces."""
    return [
        (index, part_index)
        for index, byte_count in enumerate(byte_counts)
        for part_index in range(count_parts(byte_count))
    ]


def split_indices(byte_counts: Sequence[int], share_count: int) -> list[list[int]]:
    """Divide the pieces into at most `share_count` similar shares, or fewer if they are small."""
    share_count = max(1, min(share_count, len(byte_counts), sum(byte_counts) // MIN_SHARE_BYTES))
    shares: list[list[int]] = [[] for _ in range(share_count)]
    totals = [0] * share_count
    for index in sorted(range(len(byte_counts)), key=lambda item: -byte_counts[item]):
        smallest = totals.index(min(totals))
        shares[smallest].append(index)
        totals[smallest] += byte_counts[index]
    return shares
