"""Chooses the process that gets a rank's retained address space, and the ranges that it keeps."""

import mmap
from collections.abc import Callable, Mapping, Sequence

from tideover.image.attributes import get_stack_limits, reset_memory_attributes
from tideover.image.contents import Range
from tideover.image.records import MemoryArea, Process
from tideover.image.state import Restoration
from tideover.image.vdso import has_whole_vdso
from tideover.support import procfs
from tideover.tracing.stopped import StoppedProcess

# The VmFlags that follow from the protection or the kernel's bookkeeping, or that a restore resets.
_IGNORED_FLAGS = frozenset(("rd", "wr", "ex", "mr", "mw", "me", "ac", "sd", "gu", "lo", "lf"))
_KERNEL_NAMES = (b"", b"[heap]", b"[stack]")


def find_retained_path(root: Process, children: Mapping[int, list[Process]]) -> list[Process]:
    """Return the processes from `root` down to the one with the most pages that can be reached.

    The others call exec once they have created their children, which would end their threads.
    """
    paths = [[root]]
    if root.state is not None and len(root.state.threads) == 1:
        live_children = (child for child in children.get(root.pid, ()) if child.state)
        paths += ([root, *find_retained_path(child, children)] for child in live_children)
    return max(paths, key=lambda path: _count_pages(path[-1]))


def _count_pages(process: Process) -> int:
    areas = process.state.address_space.areas if process.state else ()
    return sum(run.page_count for area in areas for run in area.pages)


def create_seed(
    restoration: Restoration, index: int, process: Process, reserve_pid: Callable[[], int]
) -> StoppedProcess | None:
    """Return a process in an address space of rank `index` that `process` can take over."""
    memory, state = restoration.context.retained_memory, process.state
    if memory is None or state is None:
        return None
    limits = get_stack_limits(state.attributes)
    for _ in range(2):  # The second address space is a new one.
        if seed := memory.create_seed(index, reserve_pid(), limits, restoration.channel.number):
            if reset_memory_attributes(seed, state.attributes) and has_whole_vdso(seed.pid):
                return seed
            restoration.context.tracer.kill_process(seed)
            memory.release_memory(index)
    return None


def select_kept_ranges(
    areas: Sequence[MemoryArea], mappings: Sequence[procfs.Mapping]
) -> dict[int, Range]:
    """Return for the start of an area the largest part of it that one of `mappings` can serve as.

    Both are in address order. Parts of two mappings would not become one mapping.
    """
    candidates = [item for item in mappings if not item.inode and item.anonymous_bytes]
    kept_ranges, first_index = {}, 0
    for area in filter(_is_keepable, areas):
        while first_index < len(candidates) and candidates[first_index].end <= area.start:
            first_index += 1
        overlaps, index = [], first_index
        while index < len(candidates) and (mapping := candidates[index]).start < area.end:
            if _is_equivalent(mapping, area):
                overlaps.append((max(mapping.start, area.start), min(mapping.end, area.end)))
            index += 1
        if overlaps:
            kept_ranges[area.start] = max(overlaps, key=lambda item: item[1] - item[0])
    return kept_ranges


def _is_keepable(area: MemoryArea) -> bool:
    is_anonymous = area.file is None and area.segment is None and not area.is_shared
    is_data = area.protection == mmap.PROT_READ | mmap.PROT_WRITE
    return is_anonymous and is_data and bool(area.pages)


def _is_equivalent(mapping: procfs.Mapping, area: MemoryArea) -> bool:
    names = (b"[anon:%s]" % area.name,) if area.name else _KERNEL_NAMES
    has_same_flags = mapping.flags - _IGNORED_FLAGS == {*area.flags} - _IGNORED_FLAGS
    return mapping.permissions == "rw-p" and mapping.name in names and has_same_flags
