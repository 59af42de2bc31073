"""Moves a bundle that only waits for its flush to disk, so that captures stay in memory."""

import shutil

from tideover.errors import ConfigurationError
from tideover.node.cache.buffers import Buffer, get_capacity
from tideover.node.cache.bundles import Bundle
from tideover.node.cache.capacity import count_cached_copies, count_pinned_copies
from tideover.node.context import NodeContext
from tideover.node.tasks import run_in_thread
from tideover.store.digests import count_parts, get_part


async def spill_bundle(context: NodeContext, bundle: Bundle) -> None:
    """Replace the pinned `bundle` by a copy on disk if the memory is too small, and unpin it."""
    cache, pool = context.cache, context.cache.pool
    replica_count = context.settings.parameters.replica_count
    copy_count = count_cached_copies(replica_count) + count_pinned_copies(replica_count)
    capacity = sum(map(get_capacity, bundle.byte_counts))

    def copy_piece(index: int) -> Buffer:
        source = bundle.get_view(index)
        buffer = pool.acquire_on_disk(len(source))
        # One copy of the whole piece would hold the interpreter's lock for too long.
        for part_index in range(count_parts(len(source))):
            get_part(buffer.view[: len(source)], part_index)[:] = get_part(source, part_index)
        return buffer

    with cache.unpinning(bundle):
        if (
            copy_count * capacity <= pool.memory_budget_bytes
            or not any(buffer.is_in_memory for buffer in bundle.buffers)
            or shutil.disk_usage(pool.spill_directory).free < replica_count * capacity
        ):
            return
        buffers = []
        try:
            for index in range(len(bundle.buffers)):
                buffers.append(await run_in_thread(copy_piece, index))
        except ConfigurationError:  # The disk has filled meanwhile, and the bundle can stay.
            for buffer in buffers:
                await run_in_thread(pool.destroy, buffer)
            return
        copy = Bundle(bundle.key, buffers, bundle.byte_counts)
        copy.part_digests = bundle.part_digests
        copy.entries.set_result(await bundle.entries)
        if cache.bundles.get(bundle.key) is bundle:
            cache.bundles[bundle.key] = copy
            cache.unpin(bundle)
        else:
            cache.unpin(copy)
