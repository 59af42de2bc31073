"""Makes room in memory for the captures and the ranks: by the disk, or else by compression."""

import asyncio
import contextlib
import functools
import mmap
import time
from collections.abc import Callable

from tideover.agent.cache.buffers import Buffer, CacheError, get_capacity
from tideover.agent.cache.bundle_pages import BundlePages
from tideover.agent.cache.bundles import Bundle, BundleCache
from tideover.agent.cache.capacity import (
    count_cached_copies,
    count_pinned_copies,
    estimate_capture_pages,
    estimate_replica_pages,
    estimate_stored_pages,
)
from tideover.agent.cache.page_index import PageIds
from tideover.agent.cache.page_store import HUGE_PAGE_SLOTS, PageStore
from tideover.agent.context import NodeContext
from tideover.agent.memory import read_memory
from tideover.errors import ConfigurationError
from tideover.paging.slots import PAGE_BYTES
from tideover.support.alignment import round_up
from tideover.support.tasks import run_in_thread

LEFTOVER_SECONDS = 30.0
MOVED_BATCH_PAGES, COMPRESSED_BATCH_PAGES = 16384, 1024
# The memory file shrinks to its recent demand if it exceeds that by this share and these slots.
MIN_SURPLUS_SHARE, MIN_SURPLUS_SLOTS = 0.125, 4096
# With this many times its ranks' size available, a load does not wait for a measurement.
AMPLE_MEMORY_FACTOR = 2
# A transfer holds the slots that it uses, so a load may have to wait for it.
MAX_READER_WAIT_SECONDS, READER_POLL_SECONDS = 10.0, 0.05


async def spill_bundle(context: NodeContext, bundle: Bundle) -> None:
    """Move the pinned `bundle`, which only waits for its flush, if the memory is too small."""
    pool, replica_count = context.cache.pool, context.settings.parameters.replica_count
    copy_count = count_cached_copies(replica_count) + count_pinned_copies(replica_count)
    capacity = sum(map(get_capacity, bundle.byte_counts))
    bundle.is_flushing = True
    with context.cache.unpinning(bundle):
        has_room = pool.disk_budget_bytes - pool.disk_bytes >= replica_count * capacity
        if copy_count * capacity > pool.memory_budget_bytes and has_room:
            await _move_pieces(context.cache, bundle)
    await prepare_capture(context.cache)


async def prepare_capture(cache: BundleCache) -> None:
    """Free the memory for the pages that the next capture is expected to copy."""
    store = cache.page_store
    async with cache.balance_lock:
        for group, (_, kept_at) in list(cache.leftovers.items()):
            if time.monotonic() - kept_at > LEFTOVER_SECONDS:
                cache.release_leftover(group)
        if store.index.has_garbage:
            await cache.run_table_work(store.index.collect_garbage)
        if cache.stagings or cache.transfer_count:
            return
        page_count = estimate_capture_pages(cache)
        if page_count > store.memory_room_slots:
            await _spill_pages(cache, page_count)
        elif store.index.disk.free_count > 2 * store.index.disk.state.used_count:
            await run_in_thread(store.trim_disk, cache.pool.own_bundle_bytes // PAGE_BYTES)
        await _compress_pages(cache, page_count + estimate_replica_pages(cache))
        if not (cache.stagings or cache.transfer_count or _is_commit_pending(cache)):
            newest = filter(None, map(cache.find_newest, cache.local_groups))
            bound = sum(len(ids) for item in newest for ids in item.pages.ids)
            await cache.reserve_slots(max(bound, estimate_stored_pages(cache)))
            slot_count = round_up(store.demanded_slots, HUGE_PAGE_SLOTS)
            surplus_count = store.index.memory.slot_count - slot_count
            if surplus_count > max(MIN_SURPLUS_SLOTS, MIN_SURPLUS_SHARE * slot_count):
                await run_in_thread(store.index.limit_slots, store.index.memory, slot_count)
                await _truncate_memory(store, slot_count)


async def prepare_full_capture(cache: BundleCache, group: int) -> None:
    """Like `prepare_capture`, after a capture of `group` has run out of slots."""
    if bundle := cache.find_newest(group):
        bundle.pages.changed_count = None
    await prepare_capture(cache)


async def prepare_load(cache: BundleCache, bundle: Bundle) -> None:
    """Free the memory that the ranks of `bundle` will take, beyond what they already have."""
    pool, state_bytes = cache.pool, bundle.pages.state_bytes
    pool.set_own_bundle_bytes(max(pool.own_bundle_bytes, cache.count_own_bytes(), state_bytes))
    memory = await run_in_thread(read_memory)
    if memory.available_bytes > AMPLE_MEMORY_FACTOR * pool.own_bundle_bytes:
        return
    deadline = time.monotonic() + MAX_READER_WAIT_SECONDS
    while True:
        await run_in_thread(pool.update_budget)
        if pool.memory_bytes > pool.memory_budget_bytes:
            await asyncio.shield(shrink_cache(cache))  # The load can be cancelled.
        is_blocked = cache.page_store.index.count_retired_slots() or cache.transfer_count
        is_excessive = pool.memory_bytes > pool.memory_budget_bytes
        if not (is_excessive and is_blocked) or time.monotonic() > deadline:
            return
        await asyncio.sleep(READER_POLL_SECONDS)


async def shrink_cache(cache: BundleCache) -> None:
    """Return to the memory budget: free unused room, then move replicas, then own bundles."""
    pool, store = cache.pool, cache.page_store
    async with cache.balance_lock:
        await run_in_thread(pool.free_excess_buffers)
        if store.index.memory.slot_count > (slot_count := store.max_memory_slots):
            await _compress_pages(cache, 0)
            await run_in_thread(store.index.limit_slots, store.index.memory, slot_count)
            await _spill_pages(cache, 0)
            await _truncate_memory(store, slot_count)
        for key in sorted(cache.bundles, key=lambda key: key[1] in cache.local_groups):
            bundle = cache.bundles.get(key)
            if pool.buffer_memory_bytes <= pool.memory_budget_bytes or not pool.has_disk:
                return
            if bundle is not None and bundle.entries.done():
                with cache.unpinning(cache.pin(key)):
                    await _move_pieces(cache, bundle)
                await run_in_thread(pool.free_excess_buffers)


def _is_commit_pending(cache: BundleCache) -> bool:
    """Return whether a group has two bundles, of which a commit or an abort will free one."""
    groups = [group for (_, group), bundle in cache.bundles.items() if not bundle.is_flushing]
    return len(groups) > len(set(groups))


async def _spill_pages(cache: BundleCache, room_slots: int) -> None:
    """Move pages to disk until the memory has `room_slots`.

    Static pages go first, since they need to be written only once. Among them, and among the
    others, those of flushes and replicas go first.
    """
    store, index = cache.page_store, cache.page_store.index
    for group in list(cache.leftovers):
        cache.release_leftover(group)
    await run_in_thread(index.collect_garbage)
    # Slots that a reader still holds count as freed.
    excess_count = room_slots - store.memory_room_slots - index.count_retired_slots()

    def spill_batch(ids: PageIds, *, is_static_only: bool) -> bool:
        nonlocal excess_count
        if is_static_only:
            ids = ids[index.get_shared_flags(ids)]
        if excess_count > 0:
            excess_count -= store.move_pages(ids, 0, excess_count, may_use_memory=False)
        return excess_count > 0

    bundles = cache.list_complete()
    bundles.sort(key=lambda item: (not item.is_flushing, item.key[1] in cache.local_groups))
    for is_static_only in (True, False):
        for bundle in bundles:
            if excess_count > 0 and cache.pool.has_disk:
                spill = functools.partial(spill_batch, is_static_only=is_static_only)
                await _move_pages(bundle.pages, spill)
    await run_in_thread(index.collect_garbage)


async def _compress_pages(cache: BundleCache, room_slots: int) -> None:
    """Compress pages, static ones first, until the memory and the disk have `room_slots`.

    It takes several copies' time on the ranks' cores, and a write to the disk takes none.
    """
    store, index, pool = cache.page_store, cache.page_store.index, cache.pool

    def is_short() -> bool:
        disk_slots = index.disk.free_count + (pool.disk_budget_bytes - pool.disk_bytes) / PAGE_BYTES
        memory_slots = store.memory_room_slots + index.count_retired_slots()
        return memory_slots + (disk_slots if pool.has_disk else 0) < room_slots

    def compress_batch(ids: PageIds, *, is_static_only: bool) -> bool:
        if is_short():
            with contextlib.suppress(CacheError):
                store.compress_pages(ids[index.get_shared_flags(ids)] if is_static_only else ids)
            index.collect_garbage()
        return True

    for is_static_only in (True, False):
        for key in [bundle.key for bundle in cache.list_complete()]:
            if is_short() and (bundle := cache.bundles.get(key)) and bundle.entries.done():
                with cache.unpinning(cache.pin(key)):
                    batches = list(bundle.pages.iterate_ids(COMPRESSED_BATCH_PAGES))
                    compress = functools.partial(compress_batch, is_static_only=is_static_only)
                    await cache.run_evenly(compress, batches)


async def _truncate_memory(store: PageStore, slot_count: int) -> None:
    """Move the pages out of the slots that `limit_slots` has excluded, and free their memory."""
    for pages in list(store.index.holders):
        await _move_pages(pages, lambda ids: _vacate_slots(store, ids, slot_count))
    await run_in_thread(store.index.collect_garbage)
    await run_in_thread(store.trim_memory, slot_count)


def _vacate_slots(store: PageStore, ids: PageIds, first_slot: int) -> bool:
    store.move_compressed_pages(ids, first_slot)
    store.move_pages(ids, first_slot, len(ids), may_use_memory=True)
    return True


async def _move_pages(pages: BundlePages, move_batch: Callable[[PageIds], bool]) -> None:
    """Call the blocking `move_batch` until it returns False, unless `pages` was released."""
    if pages.owner_count:
        pages.owner_count += 1
        with contextlib.suppress(CacheError):  # The pages stay where they are.
            await run_in_thread(all, map(move_batch, pages.iterate_ids(MOVED_BATCH_PAGES)))
        pages.release()


async def _move_pieces(cache: BundleCache, bundle: Bundle) -> None:
    """Replace the pinned `bundle` by a copy. Its readers keep the original until they unpin it."""
    pool = cache.pool
    buffers: list[Buffer] = []

    def copy_piece(index: int) -> None:
        byte_count = bundle.byte_counts[index]
        buffers.append(pool.acquire_on_disk(byte_count))
        source = bundle.buffers[index].view[: round_up(byte_count, mmap.PAGESIZE)]
        buffers[-1].write_to_disk(0, source)
        buffers[-1].sync_to_disk()

    if not any(buffer.is_in_memory for buffer in bundle.buffers):
        return
    entries = await bundle.entries
    try:
        for index in range(len(bundle.buffers)):
            await run_in_thread(copy_piece, index)
    except ConfigurationError:  # The disk is full or failing, and the bundle can stay.
        for buffer in buffers:
            await run_in_thread(pool.destroy, buffer)
        return
    copy = Bundle(bundle.key, buffers, bundle.byte_counts)
    copy.entries.set_result(entries)
    copy.pages, copy.is_flushing = bundle.pages, bundle.is_flushing
    copy.pages.owner_count += 1
    if cache.bundles.get(bundle.key) is bundle:
        cache.bundles[bundle.key] = copy
        cache.unpin(bundle)
    else:
        cache.unpin(copy)
