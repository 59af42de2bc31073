"""Chooses the process that gets a rank's retained address space, and the ranges that it keeps."""

import mmap
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from tideover.image.context import RetainedMapping
from tideover.image.records import MemoryArea, Process
from tideover.paging.kernel.hashing import DIGEST_BYTES, PAGE_BYTES
from tideover.support import procfs
from tideover.support.address_space import RUNTIME_ADDRESSES

# For the digests of the retained pages. The engine has the lower half of the runtime's addresses.
DIGEST_ADDRESSES = RUNTIME_ADDRESSES[512 << 30 : 768 << 30]
# The VmFlags that follow from the protection or the kernel's bookkeeping, or that a restore resets.
_IGNORED_FLAGS = frozenset(("rd", "wr", "ex", "mr", "mw", "me", "ac", "sd", "lo", "lf"))
_KERNEL_NAMES = (b"", b"[heap]", b"[stack]")


class KeptRange(NamedTuple):
    """`digests_address` is that of the first page's digest."""

    start: int
    end: int
    digests_address: int

    def locate_digest(self, address: int) -> int:
        """Return the address of the digest of the page at `address`."""
        return self.digests_address + (address - self.start) // PAGE_BYTES * DIGEST_BYTES


def find_retained_path(root: Process, children: Mapping[int, list[Process]]) -> list[Process]:
    """Return the processes from `root` down to the one with the most pages that can be reached.

    The others call exec once they have created their children, which would end their threads.
    """
    paths = [[root]]
    if root.state is not None and len(root.state.threads) == 1:
        live_children = (child for child in children.get(root.pid, ()) if child.state)
        paths += ([root, *find_retained_path(child, children)] for child in live_children)
    return max(paths, key=lambda path: _count_pages(path[-1])) if paths[1:] else paths[0]


def _count_pages(process: Process) -> int:
    areas = process.state.address_space.areas if process.state else ()
    return sum(run.page_count for area in areas for run in area.pages)


def select_kept_ranges(
    areas: Sequence[MemoryArea], mappings: Sequence[RetainedMapping]
) -> dict[int, KeptRange]:
    """Return for the start of an area the largest part of it that one of `mappings` can serve as.

    Both are in address order. Parts of two mappings would not become one mapping.
    """
    candidates = [item for item in mappings if item.digests_address]
    kept_ranges, first_index = {}, 0
    for area in filter(_can_keep_pages, areas if candidates else ()):
        while first_index < len(candidates) and candidates[first_index].mapping.end <= area.start:
            first_index += 1
        overlaps, index = [], first_index
        while index < len(candidates) and candidates[index].mapping.start < area.end:
            mapping, digests_address = candidates[index]
            if _is_equivalent(mapping, area):
                whole, start = (
                    KeptRange(mapping.start, mapping.end, digests_address),
                    max(mapping.start, area.start),
                )
                overlaps.append(
                    KeptRange(start, min(whole.end, area.end), whole.locate_digest(start))
                )
            index += 1
        if overlaps:
            kept_ranges[area.start] = max(overlaps, key=lambda item: item.end - item.start)
    return kept_ranges


def _can_keep_pages(area: MemoryArea) -> bool:
    is_anonymous = area.file is None and area.segment is None and not area.is_shared
    is_data = area.protection == mmap.PROT_READ | mmap.PROT_WRITE
    return is_anonymous and is_data and bool(area.pages)


def _is_equivalent(mapping: procfs.Mapping, area: MemoryArea) -> bool:
    names = (b"[anon:%s]" % area.name,) if area.name else _KERNEL_NAMES
    return (
        mapping.name in names and mapping.flags - _IGNORED_FLAGS == {*area.flags} - _IGNORED_FLAGS
    )
