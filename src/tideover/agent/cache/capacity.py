"""How much memory and disk the piece cache may use."""

from collections.abc import Sequence

from tideover.agent.cache.buffers import CacheError, get_capacity
from tideover.agent.cache.bundles import BundleCache
from tideover.agent.context import NodeContext
from tideover.agent.memory import read_memory
from tideover.agent.settings import NodeSettings
from tideover.agent.startup.file_systems import is_in_memory
from tideover.paging.slots import PAGE_BYTES
from tideover.support.limits import limit_cache_size, measure_usable_disk
from tideover.support.units import format_size

# Left to the operating system and to the growth of the ranks.
MEMORY_RESERVE_SHARE = 0.15
# The reserve shrinks to this if that keeps a capture off the disk, or if the disk is too small.
MIN_MEMORY_RESERVE_SHARE = 0.05
OWN_BUNDLE_COUNT = 2
# A capture is expected to copy this many times the pages of the previous one.
CHANGE_MARGIN = 1.05


def count_cached_copies(replica_count: int) -> int:
    """Return how many times its state a node caches while a checkpoint is in flight."""
    return 2 * replica_count


def count_pinned_copies(replica_count: int) -> int:
    """Return how many more it keeps, in memory or on disk, while a flush outlasts a commit."""
    return replica_count


def get_free_memory(settings: NodeSettings) -> int:
    """Return this node's share of the memory that is available now."""
    return int(read_memory().available_bytes * settings.memory_share)


def get_initial_budget(settings: NodeSettings) -> int:
    """Return the cache's memory budget for the time in which the size of the state is unknown."""
    if settings.cache_memory_bytes is not None:
        return limit_cache_size(settings.cache_memory_bytes)
    return compute_budget(get_free_memory(settings), 0, 0, settings.parameters.replica_count)


def belongs_on_disk(context: NodeContext, group: int, byte_counts: Sequence[int]) -> bool:
    """Return whether fetched pieces must leave the memory to this node's own captures."""
    cache = context.cache
    if not cache.local_groups or group in cache.local_groups:
        return False
    copy_count = count_cached_copies(context.settings.parameters.replica_count)
    return copy_count * sum(map(get_capacity, byte_counts)) > cache.pool.memory_budget_bytes


def estimate_capture_pages(cache: BundleCache) -> int:
    """Return how many pages the next captures of this node's ranks will probably copy."""
    return _estimate_new_pages(cache, cache.local_groups)


def estimate_replica_pages(cache: BundleCache) -> int:
    """Like `estimate_capture_pages`, for the other groups that this node holds or has refused."""
    groups = {group for _, group in cache.bundles} - cache.local_groups
    return max(_estimate_new_pages(cache, groups), cache.refused_bytes // PAGE_BYTES)


def estimate_stored_pages(cache: BundleCache) -> int:
    """Return how many slots the next bundles of all groups will add. Equal pages share one."""
    page_count = 0
    for group in {group for _, group in cache.bundles}:
        if bundle := cache.find_newest(group):
            distinct_count = sum(entry.page_count for entry in bundle.entries.result())
            page_count += min(distinct_count, _estimate_new_pages(cache, {group}))
    return page_count


def _estimate_new_pages(cache: BundleCache, groups: set[int]) -> int:
    page_count = 0
    for bundle in filter(None, map(cache.find_newest, groups)):
        total_count = bundle.pages.state_bytes // PAGE_BYTES
        if (changed_count := bundle.pages.changed_count) is not None:
            total_count = min(total_count, int(CHANGE_MARGIN * changed_count))
        page_count += total_count
    return page_count


def check_replica_room(context: NodeContext, fetch: object, group: int, byte_count: int) -> None:
    """Note that `fetch` needs `byte_count` more bytes, if `group` is another node's.

    Raises:
        CacheError: They would take the room of this node's captures.
    """
    cache = context.cache
    if group in cache.local_groups:
        return
    cache.incoming_bytes[fetch] = byte_count
    slot_count = cache.page_store.used_slots - sum(item.slot_count for item in cache.stagings)
    required_bytes = sum(cache.incoming_bytes.values()) + slot_count * PAGE_BYTES
    own_bytes = dict.fromkeys(cache.local_groups, 0)
    for (_, held_group), bundle in cache.bundles.items():
        capacity = sum(map(get_capacity, bundle.byte_counts))
        if held_group in own_bytes:
            own_bytes[held_group] = max(own_bytes[held_group], capacity)
        else:
            required_bytes += capacity
    required_bytes += OWN_BUNDLE_COUNT * sum(own_bytes.values())
    own_counts = [len(cache.list_complete(item)) for item in cache.local_groups]
    if min(own_counts, default=0) == 0:
        required_bytes += cache.pool.own_bundle_bytes
    elif min(own_counts) < OWN_BUNDLE_COUNT:  # Otherwise the release of one frees that room.
        required_bytes += estimate_capture_pages(cache) * PAGE_BYTES
    excess_bytes = required_bytes - cache.pool.memory_budget_bytes
    is_refused = excess_bytes > 0 and excess_bytes > cache.pool.disk_budget_bytes
    cache.refused_bytes = byte_count * is_refused
    if is_refused:
        raise CacheError(
            f"a copy of {format_size(byte_count)} would leave the piece cache no room for this "
            "node's own checkpoints; see --cache-memory and --cache-directory"
        )


def measure_disk_budget(context: NodeContext) -> int:
    """Return the room for buffers on disk, with those that exist. Blocks."""
    pool = context.cache.pool
    try:
        if is_in_memory(pool.spill_directory):
            return 0  # It is part of the memory that the budget counts.
        free_bytes = measure_usable_disk(pool.spill_directory)
    except OSError:
        return 0
    return pool.disk_bytes + int(free_bytes * context.settings.memory_share)


def compute_default_budget(
    cached_bytes: int, free_bytes: int, bundle_bytes: int, required_bytes: int = 0
) -> int:
    """Return the budget of a cache that has `cached_bytes`, with `free_bytes` left beside it."""
    usual_bytes, max_bytes = (
        cached_bytes + int(free_bytes * (1 - share))
        for share in (MEMORY_RESERVE_SHARE, MIN_MEMORY_RESERVE_SHARE)
    )
    is_short = usual_bytes // bundle_bytes < min(OWN_BUNDLE_COUNT, max_bytes // bundle_bytes)
    return max_bytes if is_short or usual_bytes < required_bytes else usual_bytes


def compute_budget(
    usable_bytes: int, bundle_bytes: int, disk_bytes: int, replica_count: int
) -> int:
    """Return the cache's part of the `usable_bytes` that the ranks leave at their peak.

    `bundle_bytes` is 0 until the node has ranks of a known size, which then get a third.
    """
    if not bundle_bytes:
        return limit_cache_size(int(usable_bytes * (1 - MEMORY_RESERVE_SHARE) * 2 / 3))
    copy_count = count_cached_copies(replica_count) + count_pinned_copies(replica_count)
    required_bytes = copy_count * bundle_bytes - disk_bytes
    return limit_cache_size(compute_default_budget(0, usable_bytes, bundle_bytes, required_bytes))
