"""Moves bundles to disk, so that captures stay in memory and the ranks have what they need."""

import mmap

from tideover.agent.cache.buffers import Buffer, get_capacity
from tideover.agent.cache.bundles import Bundle
from tideover.agent.cache.capacity import count_cached_copies, count_pinned_copies
from tideover.agent.context import NodeContext
from tideover.errors import ConfigurationError
from tideover.support.alignment import round_up
from tideover.support.tasks import run_in_thread


async def spill_bundle(context: NodeContext, bundle: Bundle) -> None:
    """Move the pinned `bundle`, which only waits for its flush, if the memory is too small."""
    pool, replica_count = context.cache.pool, context.settings.parameters.replica_count
    copy_count = count_cached_copies(replica_count) + count_pinned_copies(replica_count)
    capacity = sum(map(get_capacity, bundle.byte_counts))
    with context.cache.unpinning(bundle):
        has_room = pool.disk_budget_bytes - pool.disk_bytes >= replica_count * capacity
        if copy_count * capacity > pool.memory_budget_bytes and has_room:
            await _move_to_disk(context, bundle)


async def shrink_cache(context: NodeContext) -> None:
    """Return to the memory budget: free unused buffers, then move replicas, then own bundles."""
    cache, pool = context.cache, context.cache.pool
    await run_in_thread(pool.free_excess_buffers)
    for key in sorted(cache.bundles, key=lambda key: key[1] in cache.local_groups):
        bundle = cache.bundles.get(key)
        if pool.memory_bytes <= pool.memory_budget_bytes or not pool.has_disk:
            return
        if bundle is not None and bundle.entries.done():
            with cache.unpinning(cache.pin(key)):
                await _move_to_disk(context, bundle)
            await run_in_thread(pool.free_excess_buffers)


async def _move_to_disk(context: NodeContext, bundle: Bundle) -> None:
    """Replace the pinned `bundle` by a copy. Its readers keep the original until they unpin it."""
    cache, pool = context.cache, context.cache.pool
    buffers: list[Buffer] = []

    def copy_piece(index: int) -> None:
        byte_count = bundle.byte_counts[index]
        buffers.append(pool.acquire_on_disk(byte_count))
        source = bundle.buffers[index].view[: round_up(byte_count, mmap.PAGESIZE)]
        buffers[-1].write_to_disk(0, source)
        buffers[-1].sync_to_disk()

    if not any(buffer.is_in_memory for buffer in bundle.buffers):
        return
    try:
        for index in range(len(bundle.buffers)):
            await run_in_thread(copy_piece, index)
    except ConfigurationError:  # The disk is full or failing, and the bundle can stay.
        for buffer in buffers:
            await run_in_thread(pool.destroy, buffer)
        return
    copy = Bundle(bundle.key, buffers, bundle.byte_counts)
    copy.part_digests = bundle.part_digests
    copy.entries.set_result(await bundle.entries)
    # The streams of a running transfer must agree on their number.
    copy.share_count = bundle.share_count
    if cache.bundles.get(bundle.key) is bundle:
        cache.bundles[bundle.key] = copy
        cache.unpin(bundle)
    else:
        cache.unpin(copy)
