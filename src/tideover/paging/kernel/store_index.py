"""The page store's index: from a digest to a page id, and from that to a location.

A page id is stable while it has references, and the id 0 is never freed. A location is a slot, or
`MISSING` while the node lacks the page. Several threads may call `add_references` at once, or
`remove_references`. Otherwise the caller serialises the calls. It provides large enough arrays.
"""

from tideover.native.functions import (
    add_atomically,
    callback,
    compare_and_swap,
    native,
    prefetch_line,
)
from tideover.native.structures import (
    Array,
    Atomic,
    Inline,
    Int32Array,
    Int64Array,
    Structure,
    UInt8,
    UInt16,
    UInt32,
)
from tideover.paging.slots import DISK_SLOT, MAX_EXTENT_PAGES, MISSING, SLOT_MASK

BUCKET_WORDS = 8
CLAIMED_ID_COUNT = 256  # By one thread at a time.
_PREFETCH_DISTANCE = 16
_TAG_MASK = (1 << 31) - 1
_ID_MASK = (1 << 32) - 1


class Bucket(Array[Atomic[int]]):
    """A cell publishes the digest of its page id to other threads."""


class FlagArray(Array[UInt8]):
    pass


class CountArray(Array[UInt16]):
    pass


class ExtentArray(Array[UInt32]):
    """Pairs of a first slot and a page count."""


class Tier(Structure):
    """The slots of one file.

    Attributes:
        use_counts: By slot: the pages in it, plus 1 while it is part of an allocation.
        slot_limit: Allocations use only the slots below it.
        first_free: No lower slot is free.
    """

    use_counts: CountArray
    slot_limit: int
    used_count: int
    first_free: int


class Index(Structure):
    """A hash table whose buckets are cache lines, and the arrays that a page id indexes.

    Attributes:
        claim_count: The ids that the running `add_references` calls have taken: the free ones
            from the last, and then new ones.
        buckets: The first word of each counts the entries that have passed it when it was full.
            Each other is a cell: 0, or 31 bits of a digest above its page id plus 1.
        digests: Two words for each page id.
        shared_flags: Set once a page has had a second reference, so that it is probably static.
        tried_flags: Set once the page has been compressed, or has proved incompressible.
        id_count: The page ids that have ever been used.
    """

    claim_count: int
    buckets: Int64Array
    bucket_mask: int
    digests: Int64Array
    locations: Int64Array
    reference_counts: Int64Array
    shared_flags: FlagArray
    tried_flags: FlagArray
    free_ids: Int32Array
    free_id_count: int
    id_count: int
    memory: Inline[Tier]
    disk: Inline[Tier]


@native
def change_use_count(index: Index, location: int, change: int) -> None:
    tier = index.disk if location & DISK_SLOT else index.memory
    slot = location & SLOT_MASK
    old_count = tier.use_counts[slot]
    tier.use_counts[slot] = old_count + change
    if not old_count:
        tier.used_count += 1
    elif not old_count + change:
        tier.used_count -= 1
        if slot < tier.first_free:
            tier.first_free = slot


@native
def get_bucket(index: Index, number: int) -> Bucket:
    return Bucket(index.buckets + 8 * BUCKET_WORDS * (number & index.bucket_mask))


@native
def has_key(index: Index, cell: int, low: int, high: int) -> bool:
    if cell >> 32 != low & _TAG_MASK or not cell:
        return False
    page_id = (cell & _ID_MASK) - 1
    return index.digests[2 * page_id] == low and index.digests[2 * page_id + 1] == high


@native
def find_cell(index: Index, low: int, high: int) -> int:
    """Return 0 if the digest is absent. It may miss one that another thread is inserting."""
    for number in range(low & _TAG_MASK, (low & _TAG_MASK) + index.bucket_mask + 1):
        bucket = get_bucket(index, number)
        for word in range(1, BUCKET_WORDS):
            if has_key(index, bucket[word], low, high):
                return bucket[word]
        if not bucket[0]:
            break
    return 0


@native
def insert_cell(index: Index, new_cell: int) -> int:
    """Return `new_cell`, or that of another thread that has inserted the same digest.

    No cell becomes empty meanwhile, so both threads compete for the same one.
    """
    page_id, number = (new_cell & _ID_MASK) - 1, new_cell >> 32
    while True:
        bucket = get_bucket(index, number)
        for word in range(1, BUCKET_WORDS):
            cell = bucket[word] or compare_and_swap(bucket + 8 * word, 0, new_cell)
            if not cell:
                for passed_number in range(new_cell >> 32, number):
                    add_atomically(get_bucket(index, passed_number), 1)
                return new_cell
            if cell >> 32 == new_cell >> 32 and has_key(
                index, cell, index.digests[2 * page_id], index.digests[2 * page_id + 1]
            ):
                return cell
        number += 1


@native
def remove_cell(index: Index, page_id: int) -> None:
    number = index.digests[2 * page_id] & _TAG_MASK
    while True:
        bucket = get_bucket(index, number)
        for word in range(1, BUCKET_WORDS):
            if bucket[word] & _ID_MASK == page_id + 1:
                bucket[word] = 0
                return
        add_atomically(bucket, -1)
        number += 1


@native
def get_claimed_id(index: Index, claim: int) -> int:
    if claim < index.free_id_count:
        return index.free_ids[index.free_id_count - 1 - claim]
    return index.id_count + claim - index.free_id_count


@callback
def add_references(
    index: Index, digests: Int64Array, count: int, ids: Int32Array, spare_ids: Int32Array
) -> int:
    """Write the page id of each digest. An unknown one gets a new id without a location.

    Write the claimed ids that remain to `spare_ids`, and return their number.
    """
    claim = end_claim = 0
    for position in range(count):
        if position + _PREFETCH_DISTANCE < count:
            prefetch_line(get_bucket(index, digests[2 * (position + _PREFETCH_DISTANCE)]))
        low, high = digests[2 * position], digests[2 * position + 1]
        cell, new_cell = find_cell(index, low, high), 0
        if not cell:
            if claim == end_claim:
                claim = add_atomically(index, CLAIMED_ID_COUNT)
                end_claim = claim + CLAIMED_ID_COUNT
            page_id = get_claimed_id(index, claim)
            index.digests[2 * page_id], index.digests[2 * page_id + 1] = low, high
            index.locations[page_id], index.reference_counts[page_id] = MISSING, 1
            index.shared_flags[page_id] = index.tried_flags[page_id] = 0
            new_cell = (low & _TAG_MASK) << 32 | (page_id + 1)
            cell = insert_cell(index, new_cell)
        ids[position] = page_id = (cell & _ID_MASK) - 1
        if cell == new_cell:
            claim += 1
        elif page_id:
            index.shared_flags[page_id] = 1
            add_atomically(index.reference_counts + 8 * page_id, 1)
    for position in range(end_claim - claim):
        spare_ids[position] = get_claimed_id(index, claim + position)
        index.locations[spare_ids[position]] = MISSING
    return end_claim - claim


@callback
def remove_references(index: Index, ids: Int32Array, count: int, unused_ids: Int32Array) -> int:
    """Write the ids that lose their last reference, for `free_pages`. Return their number."""
    unused_count = 0
    for position in range(count):
        if position + _PREFETCH_DISTANCE < count:
            next_id = ids[position + _PREFETCH_DISTANCE]
            if index.reference_counts[next_id] == 1:
                prefetch_line(get_bucket(index, index.digests[2 * next_id]))
        page_id = ids[position]
        if page_id and add_atomically(index.reference_counts + 8 * page_id, -1) == 1:
            remove_cell(index, page_id)
            unused_ids[unused_count] = page_id
            unused_count += 1
    return unused_count


@callback
def free_pages(index: Index, ids: Int32Array, count: int) -> int:
    """Free the ids and their slots. Go backwards, so that they are claimed in this order again."""
    for position in range(count - 1, -1, -1):
        page_id = ids[position]
        if index.locations[page_id] != MISSING:
            change_use_count(index, index.locations[page_id], -1)
        index.free_ids[index.free_id_count] = page_id
        index.free_id_count += 1
    return 0


@callback
def insert_cells(index: Index, old_buckets: Int64Array, word_count: int) -> int:
    """Fill an empty table with the cells of a smaller one."""
    for position in range(word_count):
        cell = old_buckets[position]
        if cell and position % BUCKET_WORDS:
            insert_cell(index, cell)
    return 0


@callback
def replace_locations(
    index: Index, ids: Int32Array, old: Int64Array, new: Int64Array, count: int
) -> int:
    """Set `new` where the location is still `old`, whose slot stays in use.

    Elsewhere, set `old` to `MISSING`.
    """
    for position in range(count):
        if index.locations[ids[position]] != old[position]:
            old[position] = MISSING
            continue
        index.locations[ids[position]] = new[position]
        if new[position] != MISSING:
            change_use_count(index, new[position], 1)
    return 0


@callback
def release_locations(index: Index, locations: Int64Array, count: int) -> int:
    for position in range(count):
        if locations[position] != MISSING:
            change_use_count(index, locations[position], -1)
    return 0


@callback
def select_first_uses(
    ids: Int32Array, count: int, seen_bits: FlagArray, positions: Int32Array
) -> int:
    """Write the position of each id that is neither 0 nor seen yet, and return their number.

    Threads that share `seen_bits` may select an id twice, but they skip none.
    """
    selected_count = 0
    for position in range(count):
        page_id = ids[position]
        if page_id and not seen_bits[page_id >> 3] & 1 << (page_id & 7):
            seen_bits[page_id >> 3] |= 1 << (page_id & 7)
            positions[selected_count] = position
            selected_count += 1
    return selected_count


@callback
def take_extents(
    tier: Tier, flag: int, page_count: int, min_run_pages: int, extents: ExtentArray
) -> int:
    """Allocate up to `page_count` of the lowest free slots, and return the number of extents.

    `flag` is added to each slot. Runs of fewer than `min_run_pages` free slots are skipped.
    """
    counts, limit = tier.use_counts, tier.slot_limit
    start, extent_count, has_skipped = tier.first_free, 0, False
    while page_count and start < limit:
        if counts[start]:
            start += 1
            continue
        end = start + 1
        max_end = min(limit, start + min(page_count, MAX_EXTENT_PAGES))
        while end < max_end and not counts[end]:
            end += 1
        if end - start < min(min_run_pages, page_count):
            if not has_skipped:
                tier.first_free, has_skipped = start, True
        else:
            for slot in range(start, end):
                counts[slot] = 1
            extents[2 * extent_count], extents[2 * extent_count + 1] = flag | start, end - start
            extent_count += 1
            page_count -= end - start
            tier.used_count += end - start
        start = end
    if not has_skipped:
        tier.first_free = start
    return extent_count


@callback
def release_extents(index: Index, extents: ExtentArray, extent_count: int) -> int:
    for position in range(extent_count):
        first_slot = extents[2 * position]
        for slot in range(first_slot, first_slot + extents[2 * position + 1]):
            change_use_count(index, slot, -1)
    return 0
