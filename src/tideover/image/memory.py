"""An address space: its mappings, their flags and pages, and the bounds that the kernel keeps."""

import contextlib
import functools
import mmap
import os
import struct
from collections import defaultdict

from tideover.errors import RetryError
from tideover.image import arch
from tideover.image.contents import (
    Range,
    find_marked_ranges,
    find_shared_ranges,
    open_descriptor,
    open_memory_source,
    open_protected_memory_source,
)
from tideover.image.errors import refuse_object
from tideover.image.records import AddressSpace, MemoryArea
from tideover.image.state import InspectedProcess, Inspection, Restoration
from tideover.image.vdso import is_vdso_part, park_vdso, restore_vdso, save_vdso
from tideover.support import procfs
from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.support.libc import PAGE_SIZE, Call
from tideover.tracing.batch import CallBatch
from tideover.tracing.stopped import StoppedProcess, StoppedThread

# The keys of these tables are VmFlags.
_REFUSED_FLAGS = {
    "io": "a device's memory",
    "pf": "a device's memory",
    "ht": "hugetlbfs pages",
    "um": "a userfaultfd range",
    "uw": "a userfaultfd range",
    "ui": "a userfaultfd range",
    "ss": "a shadow stack",
    "sl": "sealed memory",
}
_MAP_FLAGS = {"gd": 0x100, "nr": 0x4000}  # MAP_GROWSDOWN, MAP_NORESERVE
_ADVICE = {"dc": 10, "dd": 16, "wf": 18, "sr": 2, "rr": 1}
_OPTIONAL_ADVICE = {"hg": 14, "nh": 15, "mg": 12}  # A kernel can be built without these features.
_MAY_WRITE, _LOCKED, _LOCKED_ON_FAULT = "mw", "lo", "lf"
_SAVED_FLAGS = {*_MAP_FLAGS, *_ADVICE, *_OPTIONAL_ADVICE, _MAY_WRITE, _LOCKED, _LOCKED_ON_FAULT}

_MAP_FIXED, _MADV_GUARD_INSTALL, _SHM_RDONLY, _SHM_REMAP = 0x10, 102, 0o10000, 0o40000
_PR_SET_MM, _PR_SET_MM_MAP, _PR_SET_VMA = 35, 14, 0x53564D41
_ANONYMOUS_NAME_PREFIX = b"[anon:"
# The fields of /proc/PID/stat that precede and follow `brk` in `struct prctl_mm_map`.
_FIELDS_BEFORE_BREAK, _FIELDS_AFTER_BREAK = (26, 27, 45, 46, 47), (28, 48, 49, 50, 51)
_MEMORY_MAP = struct.Struct("11QQIi")
_MAX_AUXILIARY_VECTOR_BYTES = 368  # What Linux 5.14 accepts.
_BLOCK_BYTES = 1 << 30  # Of address space, for one read of the page map or of the residency.
_MAX_OPEN_FILE_COUNT = 256

# The last byte of a /proc/PID/pagemap entry.
_IS_PRESENT_OR_SWAPPED, _IS_FILE_PAGE, _IS_GUARD = 0xC0, 0x20, 0x04
_PRIVATE_MARK, _GUARD_MARK = b"\1", b"\2"
_PAGE_MARKS = b"".join(
    _GUARD_MARK
    if value & _IS_GUARD
    else _PRIVATE_MARK
    if value & _IS_PRESENT_OR_SWAPPED and not value & _IS_FILE_PAGE
    else b"\0"
    for value in range(256)
)


def save_address_space(inspected: InspectedProcess, inspection: Inspection) -> AddressSpace:
    """Call after the descriptors of all processes are saved, which can reach mapped files."""
    pid, section = inspected.pid, inspected.section
    executable = inspection.files.add_link_target(b"/proc/%d/exe" % pid, section)
    mappings = [
        mapping
        for mapping in procfs.read_mappings(pid, has_flags=True)
        if mapping.start not in RUNTIME_ADDRESSES and mapping.start < arch.USER_END_ADDRESS
    ]
    digest_count = len(inspection.context.file_digests)
    auxiliary_vector = procfs.read_file(f"/proc/{pid}/auxv")
    vdso = save_vdso(pid, inspected.label, mappings, auxiliary_vector, inspection.pages, section)
    with open_descriptor(f"/proc/{pid}/pagemap", os.O_RDONLY) as page_map:
        areas = [
            _save_area(mapping, page_map, inspected, inspection)
            for mapping in mappings
            if not is_vdso_part(mapping) and mapping.start != vdso.address
        ]
    if len(inspection.context.file_digests) != digest_count:
        # A digest was read by path, so it is of the mapped file only if that still has the path.
        names = {mapping.name for mapping in procfs.read_mappings(pid)}
        if not names.issuperset(mapping.name for mapping in mappings):
            raise RetryError(f"the host has just replaced a file that {inspected.label} maps")
    fields = procfs.read_stat_fields(pid)
    bounds = [
        *(int(fields[index]) for index in _FIELDS_BEFORE_BREAK),
        inspected.leader.run_system_call(Call.BRK, 0),
        *(int(fields[index]) for index in _FIELDS_AFTER_BREAK),
    ]
    return AddressSpace(areas, vdso, bounds, auxiliary_vector, executable)


def _save_area(
    mapping: procfs.Mapping, page_map: int, inspected: InspectedProcess, inspection: Inspection
) -> MemoryArea:
    for flag in sorted(mapping.flags & _REFUSED_FLAGS.keys()):
        name = os.fsdecode(mapping.name) or hex(mapping.start)
        refuse_object(inspected.label, f"a mapping of {_REFUSED_FLAGS[flag]} ({name})")
    protection = sum(1 << index for index in range(3) if mapping.permissions[index] != "-")
    flags = sorted(mapping.flags & _SAVED_FLAGS)
    area = MemoryArea(mapping.start, mapping.end, protection, mapping.permissions[3] == "s", flags)
    if mapping.name.startswith(b"/SYSV") and not inspection.files.is_on_mount(mapping.device):
        area.segment, area.offset = mapping.inode, mapping.offset
        return area
    if mapping.inode:
        area.file, area.offset = inspection.files.add_mapped_file(mapping), mapping.offset
    elif mapping.name.startswith(_ANONYMOUS_NAME_PREFIX):
        area.name = mapping.name[len(_ANONYMOUS_NAME_PREFIX) : -1]
    is_file_unreachable = bool(mapping.inode) and area.file is None
    if area.is_shared:
        if is_file_unreachable:
            area.file = _save_mapped_only_file(mapping, inspected, inspection)
        return area
    ranges: list[Range] = []
    if is_file_unreachable:  # It becomes anonymous memory.
        ranges, area.offset = [(mapping.start, mapping.end)], 0
    elif mapping.anonymous_bytes:
        ranges, area.guards = _find_private_pages(page_map, mapping)
    is_readable = protection & mmap.PROT_READ and not is_file_unreachable
    open_source = open_memory_source if is_readable else open_protected_memory_source
    source = functools.partial(open_source, inspected.pid)
    area.pages = inspection.pages.add_ranges(inspected.section, source, ranges)
    return area


def _find_private_pages(page_map: int, mapping: procfs.Mapping) -> tuple[list[Range], list[Range]]:
    """Return the ranges of `mapping` that no file provides, and its guard ranges."""
    ranges, guards = [], []
    for start in range(mapping.start, mapping.end, _BLOCK_BYTES):
        page_count = min(_BLOCK_BYTES, mapping.end - start) // PAGE_SIZE
        entries = os.pread(page_map, 8 * page_count, 8 * (start // PAGE_SIZE))
        if len(entries) != 8 * page_count:
            raise ProcessLookupError("a process ended during a capture")
        marks = entries[7::8].translate(_PAGE_MARKS)
        ranges += find_marked_ranges(marks, start, _PRIVATE_MARK)
        guards += find_marked_ranges(marks, start, _GUARD_MARK)
    return ranges, guards


def _save_mapped_only_file(
    mapping: procfs.Mapping, inspected: InspectedProcess, inspection: Inspection
) -> int:
    """Read the file through `mapping`, since /proc/PID/map_files is closed to a user namespace."""
    index, file = inspection.files.add_mapped_only_file(mapping)
    shift, end = mapping.start - mapping.offset, mapping.offset + mapping.end - mapping.start
    file.size = max(file.size, end)
    source = functools.partial(open_protected_memory_source, inspected.pid)
    for offset in range(mapping.offset, end, _BLOCK_BYTES):
        page_count, batch = min(_BLOCK_BYTES, end - offset) // PAGE_SIZE, CallBatch()
        address = batch.add_data(bytes(page_count))
        batch.add_call(Call.MINCORE, offset + shift, page_count * PAGE_SIZE, address)
        inspected.leader.run_batch(batch)
        residency = bytearray(batch.get_data(address, page_count))
        if not inspection.files.is_in_memory(mapping.device):
            residency = bytearray(b"\1" * page_count)
        for run in file.pages:  # Another mapping provides these.
            first_page = (run.offset - offset) // PAGE_SIZE
            first, last = max(first_page, 0), min(first_page + run.page_count, page_count)
            residency[first : max(first, last)] = bytes(max(last - first, 0))
        ranges = find_shared_ranges(bytes(residency), offset)
        file.pages += inspection.pages.add_ranges(inspected.section, source, ranges, shift)
    return index


def restore_address_space(
    process: StoppedProcess, space: AddressSpace, restoration: Restoration
) -> None:
    """Replace all that a new `process` has outside the runtime's addresses."""
    leader, batch = process.leader, CallBatch()
    restoration.pass_file(leader, space.executable, os.O_RDONLY)
    vdso_parts = park_vdso(batch, procfs.read_mappings(process.pid))
    batch.add_call(Call.MUNMAP, 0, RUNTIME_ADDRESSES.start)
    upper_bytes = arch.USER_END_ADDRESS - RUNTIME_ADDRESSES.stop
    batch.add_call(Call.MUNMAP, RUNTIME_ADDRESSES.stop, upper_bytes)
    # The kernel replaces the executable only while the present one is not mapped.
    vector = space.auxiliary_vector[:_MAX_AUXILIARY_VECTOR_BYTES]
    memory_map = _MEMORY_MAP.pack(*space.bounds, batch.add_data(vector), len(vector), 0)
    batch.add_call(Call.PRCTL, _PR_SET_MM, _PR_SET_MM_MAP, memory_map, len(memory_map))
    _add_segment_calls(batch, space.areas)
    for area in space.areas:
        if area.file is None and area.segment is None:
            _add_map_call(batch, area, -1)
    leader.run_batch(batch)
    restore_vdso(process, space.vdso, vdso_parts, restoration.sections)
    _map_files(leader, space.areas, restoration)
    _apply_optional_flags(leader, space.areas)
    # A tracer may write any private page through this file, whatever its protection.
    with open_descriptor(f"/proc/{process.pid}/mem", os.O_WRONLY) as descriptor:
        for area in space.areas:
            restoration.sections.write_runs(descriptor, area.pages, area.file is not None)
    _apply_flags(leader, space.areas)


def _add_map_call(batch: CallBatch, area: MemoryArea, descriptor: int) -> None:
    flags = _MAP_FIXED | (mmap.MAP_SHARED if area.is_shared else mmap.MAP_PRIVATE)
    flags |= sum(_MAP_FLAGS.get(flag, 0) for flag in area.flags)
    flags |= mmap.MAP_ANONYMOUS if descriptor < 0 else 0
    size = area.end - area.start
    batch.add_call(Call.MMAP, area.start, size, area.protection, flags, descriptor, area.offset)


def _add_segment_calls(batch: CallBatch, areas: list[MemoryArea]) -> None:
    """Attach System V segments. Call first, since an attachment covers its whole segment."""
    attachments: dict[tuple[int, int], list[MemoryArea]] = defaultdict(list)
    for area in areas:
        if area.segment is not None:
            attachments[area.start - area.offset, area.segment].append(area)
    for (address, segment), parts in sorted(attachments.items()):
        flags = _SHM_REMAP | (0 if _MAY_WRITE in parts[0].flags else _SHM_RDONLY)
        batch.add_call(Call.SHMAT, segment, address, flags)
        limit = RUNTIME_ADDRESSES.start
        limit = limit if address < limit else arch.USER_END_ADDRESS
        gap_starts, gap_ends = [address], []
        for part in parts:
            batch.add_call(Call.MPROTECT, part.start, part.end - part.start, part.protection)
            gap_ends.append(part.start)
            gap_starts.append(part.end)
        for start, end in zip(gap_starts, [*gap_ends, limit], strict=True):
            if start < end:
                batch.add_call(Call.MUNMAP, start, end - start)


def _map_files(leader: StoppedThread, areas: list[MemoryArea], restoration: Restoration) -> None:
    areas_by_source: dict[tuple[int, int], list[MemoryArea]] = defaultdict(list)
    for area in areas:
        if area.file is not None:
            is_writable = area.is_shared and _MAY_WRITE in area.flags
            areas_by_source[area.file, os.O_RDWR if is_writable else os.O_RDONLY].append(area)
    sources = list(areas_by_source)
    for first in range(0, len(sources), _MAX_OPEN_FILE_COUNT):
        batch, entries = CallBatch(), []
        with contextlib.ExitStack() as stack:
            for number, source in enumerate(sources[first : first + _MAX_OPEN_FILE_COUNT]):
                descriptor = restoration.files.open_file(*source)
                stack.callback(os.close, descriptor)
                entries.append((number, descriptor, False))
                for area in areas_by_source[source]:
                    _add_map_call(batch, area, number)
            restoration.channel.replace_descriptors(leader, entries)
        leader.run_batch(batch)


def _apply_optional_flags(leader: StoppedThread, areas: list[MemoryArea]) -> None:
    """Call before the pages are written, so that they become huge pages where they were."""
    batch = CallBatch()
    for area in areas:
        size = area.end - area.start
        for flag in _OPTIONAL_ADVICE.keys() & area.flags:
            batch.add_call(Call.MADVISE, area.start, size, _OPTIONAL_ADVICE[flag])
        for start, end in area.guards:
            batch.add_call(Call.MADVISE, start, end - start, _MADV_GUARD_INSTALL)
        if area.name:
            batch.add_call(Call.PRCTL, _PR_SET_VMA, 0, area.start, size, area.name + b"\0")
    leader.run_batch(batch, check=False)


def _apply_flags(leader: StoppedThread, areas: list[MemoryArea]) -> None:
    batch = CallBatch()
    for area in areas:
        size = area.end - area.start
        for flag in _ADVICE.keys() & area.flags:
            batch.add_call(Call.MADVISE, area.start, size, _ADVICE[flag])
        if _LOCKED in area.flags:
            is_lazy = _LOCKED_ON_FAULT in area.flags or not area.protection
            batch.add_call(Call.MLOCK2, area.start, size, int(is_lazy))
    leader.run_batch(batch)
