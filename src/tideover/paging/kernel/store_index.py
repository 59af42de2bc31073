"""The page store's index: from a digest to a page id, and from that to a location.

A page id is stable while it has references, and the id 0 is never freed. A location is a slot, or
`MISSING` while the node lacks the page. The caller serialises all calls, and provides arrays that
are large enough.
"""

from tideover.native.functions import callback, native, prefetch_line
from tideover.native.structures import (
    Array,
    Inline,
    Int32Array,
    Int64Array,
    Structure,
    UInt8,
    UInt16,
    UInt32,
)
from tideover.paging.slots import DISK_SLOT, MAX_EXTENT_PAGES, MISSING, SLOT_MASK

_PREFETCH_DISTANCE = 16
_TAG_MASK = (1 << 31) - 1
_ID_MASK = (1 << 32) - 1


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
    """A hash table with linear probing, and the arrays that a page id indexes.

    Attributes:
        cells: 0, or 31 bits of a digest above its page id plus 1.
        digests: Two words for each page id.
        shared_flags: Set once a page has had a second reference, so that it is probably static.
        tried_flags: Set once the page has been compressed, or has proved incompressible.
        id_count: The page ids that have ever been used.
    """

    cells: Int64Array
    cell_mask: int
    digests: Int64Array
    locations: Int64Array
    reference_counts: Int32Array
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


@callback
def add_references(index: Index, digests: Int64Array, count: int, ids: Int32Array) -> int:
    """Write the page id of each digest. An unknown one gets a new id without a location."""
    cells, mask, known = index.cells, index.cell_mask, index.digests
    for position in range(count):
        if position + _PREFETCH_DISTANCE < count:
            prefetch_line(cells + 8 * (digests[2 * (position + _PREFETCH_DISTANCE)] & mask))
        low, high = digests[2 * position], digests[2 * position + 1]
        cell_index = low & mask
        page_id = -1
        while cells[cell_index]:
            cell = cells[cell_index]
            other_id = (cell & _ID_MASK) - 1
            has_tag = cell >> 32 == low & _TAG_MASK
            if has_tag and known[2 * other_id] == low and known[2 * other_id + 1] == high:
                page_id = other_id
                break
            cell_index = (cell_index + 1) & mask
        if page_id >= 0:
            index.shared_flags[page_id] = 1
        else:
            page_id = take_id(index)
            cells[cell_index] = (low & _TAG_MASK) << 32 | (page_id + 1)
            known[2 * page_id], known[2 * page_id + 1] = low, high
            index.locations[page_id] = MISSING
            index.shared_flags[page_id] = index.tried_flags[page_id] = 0
        index.reference_counts[page_id] += page_id != 0
        ids[position] = page_id
    return 0


@native
def take_id(index: Index) -> int:
    if index.free_id_count:
        index.free_id_count -= 1
        return index.free_ids[index.free_id_count]
    index.id_count += 1
    return index.id_count - 1


@callback
def remove_references(index: Index, ids: Int32Array, count: int) -> int:
    """Go backwards, so that `take_id` returns the freed ids in their former order."""
    for position in range(count - 1, -1, -1):
        if position >= _PREFETCH_DISTANCE:
            next_id = ids[position - _PREFETCH_DISTANCE]
            if index.reference_counts[next_id] == 1:
                prefetch_line(index.cells + 8 * (index.digests[2 * next_id] & index.cell_mask))
        page_id = ids[position]
        if not page_id:
            continue
        index.reference_counts[page_id] -= 1
        if not index.reference_counts[page_id]:
            remove_cell(index, page_id)
            if index.locations[page_id] != MISSING:
                change_use_count(index, index.locations[page_id], -1)
                index.locations[page_id] = MISSING
            index.free_ids[index.free_id_count] = page_id
            index.free_id_count += 1
    return 0


@native
def remove_cell(index: Index, page_id: int) -> None:
    """Move later cells back, so that no probe sequence has a gap."""
    cells, mask = index.cells, index.cell_mask
    gap = index.digests[2 * page_id] & mask
    while cells[gap] & _ID_MASK != page_id + 1:
        gap = (gap + 1) & mask
    cell_index = (gap + 1) & mask
    while cells[cell_index]:
        cell = cells[cell_index]
        if (cell_index - (cell >> 32)) & mask >= (cell_index - gap) & mask:
            cells[gap] = cell
            gap = cell_index
        cell_index = (cell_index + 1) & mask
    cells[gap] = 0


@callback
def insert_cells(index: Index, old_cells: Int64Array, count: int) -> int:
    """Fill an empty table with the cells of a smaller one."""
    cells, mask = index.cells, index.cell_mask
    for position in range(count):
        cell = old_cells[position]
        if cell:
            cell_index = (cell >> 32) & mask
            while cells[cell_index]:
                cell_index = (cell_index + 1) & mask
            cells[cell_index] = cell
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
    ids: Int32Array, locations: Int64Array, count: int, seen_bits: FlagArray, positions: Int32Array
) -> int:
    """Write the position of each id that is neither 0 nor seen yet, and return their number.

    With `locations`, which has one for each position, skip the pages that are not missing.
    """
    selected_count = 0
    for position in range(count):
        page_id = ids[position]
        if page_id == 0 or (locations and locations[position] != MISSING):
            continue
        if not seen_bits[page_id >> 3] & 1 << (page_id & 7):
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
