"""Gives the heap blocks from set-up and step 0 the same order in every process of a rank.

That is the order of their allocation, unless threads have allocated some of one size. Those of that
size are in the order in which a walk from the roots reaches them.
"""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from tideover.rank.libraries.allocations import WORKER_FLAG
from tideover.rank.libraries.parts import split_regions
from tideover.rank.libraries.pointers import NO_TARGET, Mask, PointerTargets
from tideover.rank.libraries.regions import MemoryRegion, Roots, group_blocks
from tideover.rank.libraries.shared_objects import Words


class InitialHeap(NamedTuple):
    """The results of `group_blocks`.

    Attributes:
        is_unordered: For each block, whether threads have allocated it and have built a tree or
            a list. Its shape depends on their timing, so no other process has the same block.
    """

    blocks: Words
    regions: list[MemoryRegion]
    is_unordered: Mask


def order_initial_blocks(blocks: Words, roots: Roots) -> InitialHeap:
    """`blocks` are the loader's entries."""
    blocks, heap = group_blocks(blocks, "initial")
    is_parallel = np.isin(blocks[:, 1], blocks[blocks[:, 2] >= WORKER_FLAG, 1])
    if not is_parallel.any():
        return InitialHeap(blocks, heap, is_parallel)
    space = PointerTargets(heap)
    successors = _list_successors(heap, space)
    pending = []
    for part in split_regions(roots.statics + roots.objects, None):
        part.scan(space)
        pending += part.pointers.targets.tolist()
    pending += space.find_pointers(np.frombuffer(roots.handles, np.uint8)).targets.tolist()
    positions = {NO_TARGET: 0}
    for index in pending:  # The list grows.
        if index not in positions:
            positions[index] = len(positions)
            pending += successors.get(index, ())
    order, start, ranges = np.arange(len(blocks)), 0, []
    for region in heap:
        rows = slice(start, start := start + len(region.addresses))
        if is_parallel[rows.start]:
            order[rows] = sorted(order[rows].tolist(), key=lambda x: positions.get(x, WORKER_FLAG))
            ranges.append((region, rows))
    is_linked = any(
        is_parallel[source] and source != target and blocks[source, 1] == blocks[target, 1]
        for source, targets in successors.items()
        for target in targets
    )
    blocks = blocks[order]
    for region, rows in ranges:
        region.addresses[:] = blocks[rows, 0]
    return InitialHeap(blocks, heap, is_parallel & is_linked)


def _list_successors(heap: list[MemoryRegion], space: PointerTargets) -> dict[int, list[int]]:
    successors = defaultdict(list)
    for part in split_regions(heap, 0):
        part.scan(space)
        offsets, _, targets = part.pointers.select(part.pointers.targets != NO_TARGET)
        assert part.items is not None
        sources = part.items.start + offsets // part.row_bytes
        for source, target in zip(sources.tolist(), targets.tolist(), strict=True):
            successors[source].append(target)
    return successors
