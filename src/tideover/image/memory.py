"""Restores an address space: its mappings, their flags, and the kernel's bounds."""

import itertools
import mmap
import os
import struct
from collections import defaultdict

from tideover.image import arch
from tideover.image.contents import Range, list_gaps
from tideover.image.errors import RestoreError
from tideover.image.records import AddressSpace, HostFile, MemoryArea, SharedSegment
from tideover.image.retention import DIGEST_ADDRESSES, KeptRange, select_kept_ranges
from tideover.image.state import Restoration
from tideover.image.vdso import park_vdso, restore_vdso
from tideover.support import procfs
from tideover.support.alignment import round_up
from tideover.support.libc import PAGE_SIZE, Call
from tideover.tracing.batch import CONTROL_ADDRESSES, CallBatch
from tideover.tracing.stopped import StoppedProcess, StoppedThread

# The keys of these tables are VmFlags.
_MAP_FLAGS = {"gd": 0x100, "nr": 0x4000}  # MAP_GROWSDOWN, MAP_NORESERVE
_ADVICE = {"dc": 10, "dd": 16, "wf": 18, "sr": 2, "rr": 1}
_OPTIONAL_ADVICE = {"hg": 14, "nh": 15, "mg": 12}  # A kernel can be built without these features.
_MAY_WRITE, _LOCKED, _LOCKED_ON_FAULT, _ACCOUNTED, _UNRESERVED = "mw", "lo", "lf", "ac", "nr"
SAVED_FLAGS = {
    *(*_MAP_FLAGS, *_ADVICE, *_OPTIONAL_ADVICE),
    *(_MAY_WRITE, _LOCKED, _LOCKED_ON_FAULT, _ACCOUNTED),
}

_MAP_FIXED, _SHM_RDONLY, _SHM_REMAP = 0x10, 0o10000, 0o40000
_MADV_GUARD_INSTALL, _MPOL_DEFAULT = 102, 0
_PR_SET_MM, _PR_SET_MM_MAP, _PR_SET_VMA = 35, 14, 0x53564D41
_MEMORY_MAP = struct.Struct("11QQIi")
_MAX_AUXILIARY_VECTOR_BYTES = 368  # What Linux 5.14 accepts.
_READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE
# The kernel refuses one request for more than its memory and swap, but merges smaller ones.
_MAX_REQUEST_BYTES = 1 << 30


def map_address_space(
    process: StoppedProcess, space: AddressSpace, restoration: Restoration
) -> dict[int, KeptRange]:
    """Replace the mappings of `process`. Return the range that an area has kept, by its start.

    A kept range has any content, and all others that of a new mapping.
    """
    leader, calls = process.leader, restoration.calls
    retained = restoration.retained_mappings.get(process.pid, [])
    mappings = [item.mapping for item in retained] or procfs.read_mappings(process.pid)
    attachments = _list_attachments(space.areas, restoration.image.system_v.segments)
    kept_ranges = {
        start: kept
        for start, kept in select_kept_ranges(space.areas, retained).items()
        if not any(low < kept.end and kept.start < high for (low, high), _ in attachments)
    }
    executable = restoration.image.files[space.executable]
    if isinstance(executable, HostFile) and not os.access(executable.path, os.X_OK):
        raise RestoreError(
            f"{os.fsdecode(executable.path)}, which was running at the checkpoint, is not"
            " executable on this node; restore its mode with `chmod +x`"
        )
    restoration.pass_files(leader, [(space.executable, os.O_RDONLY)])
    batch = calls.get_batch(leader)
    vdso = park_vdso(process, batch, mappings)
    add_unmap_calls(
        batch, [*(kept[:2] for kept in kept_ranges.values()), *(part[1:] for part in vdso.parts)]
    )
    # The kernel replaces the executable only while the present one is not mapped.
    vector = space.auxiliary_vector[:_MAX_AUXILIARY_VECTOR_BYTES]
    memory_map = _MEMORY_MAP.pack(*space.bounds, batch.add_data(vector), len(vector), 0)
    batch.add_call(Call.PRCTL, _PR_SET_MM, _PR_SET_MM_MAP, memory_map, len(memory_map))
    for attachment in attachments:
        _add_segment_calls(batch, *attachment)
    for area in space.areas:
        if area.file is None and area.segment is None:
            kept = kept_ranges.get(area.start)
            for gap in list_gaps((area.start, area.end), [kept[:2]] if kept else []):
                _add_map_call(batch, area, gap, -1)
    restore_vdso(process, space.vdso, vdso, restoration)
    _map_files(leader, space.areas, restoration)
    batch = calls.get_batch(leader)
    for area in space.areas:
        _add_flag_calls(batch, area)
    for kept in kept_ranges.values():
        batch.add_optional_call(Call.MBIND, kept.start, kept.end - kept.start, _MPOL_DEFAULT)
    return kept_ranges


def add_unmap_calls(batch: CallBatch, kept_ranges: list[Range]) -> None:
    """Unmap all but the disjoint `kept_ranges`, the survey's digests and the control area."""
    remaining_ranges = sorted((*kept_ranges, (DIGEST_ADDRESSES.start, CONTROL_ADDRESSES.stop)))
    for start, end in list_gaps((0, arch.USER_END_ADDRESS), remaining_ranges):
        batch.add_call(Call.MUNMAP, start, end - start)


def replace_split_areas(
    process: StoppedProcess, areas: list[MemoryArea], kept_ranges: dict[int, KeptRange]
) -> None:
    """Give up a kept range that has not merged with the rest of its area, as mremap(2) can tell.

    The kernel does not extend a mapping that has been moved. Call once all areas are mapped.
    """
    joined_addresses = {
        area.start for previous, area in itertools.pairwise(areas) if _is_joined(previous, area)
    }
    inner_bounds = [
        (area, bounds)
        for area in areas
        if (kept := kept_ranges.get(area.start))
        and (bounds := {*kept[:2]} - ({area.start, area.end} - joined_addresses))
    ]
    text = b"\n" + procfs.read_file(f"/proc/{process.pid}/maps") if inner_bounds else b""
    for area, bounds in inner_bounds:
        if any(b"\n%08x-" % bound in text for bound in bounds):
            del kept_ranges[area.start]
            _add_map_call(batch := CallBatch(), area, (area.start, area.end), -1)
            _add_flag_calls(batch, area)
            process.leader.run_batch(batch)


def _is_joined(first: MemoryArea, second: MemoryArea) -> bool:
    """Return whether only their protection separates two areas, as after an mprotect(2)."""
    return (
        first.end == second.start
        and first.protection != second.protection
        and (first.flags, first.name) == (second.flags, second.name)
        and all(
            area.file is None and _get_initial_protection(area) == _READ_WRITE
            for area in (first, second)
        )
    )


def _get_initial_protection(area: MemoryArea) -> int:
    """Return the protection of `area` until `add_final_calls`.

    An area that has been writable is so again. It then shares the kernel's accounting and reverse
    mapping with its neighbours, without which they could never merge again.
    """
    was_writable = bool(area.pages) or _ACCOUNTED in area.flags
    return _READ_WRITE if was_writable and not area.is_shared else area.protection


def add_final_calls(batch: CallBatch, space: AddressSpace) -> None:
    """Protect and lock the areas, once their pages are written."""
    for area in space.areas:
        if area.protection != _get_initial_protection(area):
            batch.add_call(Call.MPROTECT, area.start, area.end - area.start, area.protection)
        if _LOCKED in area.flags:
            is_lazy = _LOCKED_ON_FAULT in area.flags or not area.protection
            batch.add_call(Call.MLOCK2, area.start, area.end - area.start, int(is_lazy))


def _add_map_call(batch: CallBatch, area: MemoryArea, part: Range, descriptor: int) -> None:
    flags = _MAP_FIXED | (mmap.MAP_SHARED if area.is_shared else mmap.MAP_PRIVATE)
    for flag in area.flags:
        flags |= _MAP_FLAGS.get(flag, 0)
    # The kernel ignores MAP_DENYWRITE, with which the seccomp filter does not stop the call.
    flags |= mmap.MAP_ANONYMOUS if descriptor < 0 else mmap.MAP_DENYWRITE
    (start, end), protection = part, _get_initial_protection(area)
    is_accounted = protection & mmap.PROT_WRITE and not area.is_shared
    step = _MAX_REQUEST_BYTES if is_accounted and _UNRESERVED not in area.flags else end - start
    for address in range(start, end, step):
        size, offset = min(step, end - address), area.offset + address - area.start
        offset = 0 if descriptor < 0 else offset
        batch.add_call(Call.MMAP, address, size, protection, flags, descriptor, offset)


def _list_attachments(
    areas: list[MemoryArea], segments: list[SharedSegment]
) -> list[tuple[Range, list[MemoryArea]]]:
    """Return the whole range of each attached System V segment, and the parts that are mapped."""
    sizes = {segment.identifier: round_up(segment.size, PAGE_SIZE) for segment in segments}
    attachments: dict[tuple[int, int], list[MemoryArea]] = defaultdict(list)
    for area in areas:
        if area.segment is not None:
            attachments[area.start - area.offset, area.segment].append(area)
    return [
        ((address, address + sizes[segment]), parts)
        for (address, segment), parts in sorted(attachments.items())
    ]


def _add_segment_calls(batch: CallBatch, whole_range: Range, parts: list[MemoryArea]) -> None:
    """Call before other areas are mapped, since an attachment covers its whole segment."""
    flags = _SHM_REMAP | (0 if _MAY_WRITE in parts[0].flags else _SHM_RDONLY)
    batch.add_call(Call.SHMAT, parts[0].segment or 0, whole_range[0], flags)
    for part in parts:
        batch.add_call(Call.MPROTECT, part.start, part.end - part.start, part.protection)
    for start, end in list_gaps(whole_range, [(part.start, part.end) for part in parts]):
        batch.add_call(Call.MUNMAP, start, end - start)


def _map_files(leader: StoppedThread, areas: list[MemoryArea], restoration: Restoration) -> None:
    areas_by_source: dict[tuple[int, int], list[MemoryArea]] = defaultdict(list)
    for area in areas:
        if area.file is not None:
            is_writable = area.is_shared and _MAY_WRITE in area.flags
            areas_by_source[area.file, os.O_RDWR if is_writable else os.O_RDONLY].append(area)
    sources = list(areas_by_source)
    for first in range(0, len(sources), batch_size := restoration.files.batch_size):
        restoration.pass_files(leader, part := sources[first : first + batch_size])
        batch = restoration.calls.get_batch(leader)
        for number, source in enumerate(part):
            for area in areas_by_source[source]:
                _add_map_call(batch, area, (area.start, area.end), number)


def _add_flag_calls(batch: CallBatch, area: MemoryArea) -> None:
    """Call before the pages are written, so that they become huge pages where they were."""
    size = area.end - area.start
    for flag in area.flags:
        if flag in _ADVICE:
            batch.add_call(Call.MADVISE, area.start, size, _ADVICE[flag])
        elif flag in _OPTIONAL_ADVICE:
            batch.add_optional_call(Call.MADVISE, area.start, size, _OPTIONAL_ADVICE[flag])
    for start, end in area.guards:
        batch.add_optional_call(Call.MADVISE, start, end - start, _MADV_GUARD_INSTALL)
    if area.name:
        batch.add_optional_call(Call.PRCTL, _PR_SET_VMA, 0, area.start, size, area.name + b"\0")
