"""Describes an address space: its mappings, their flags and pages, and the kernel's bounds."""

import functools
import mmap
import os

from tideover.errors import RetryError
from tideover.image import arch
from tideover.image.contents import (
    Range,
    find_marked_ranges,
    find_shared_ranges,
    open_descriptor,
    open_protected_memory_source,
)
from tideover.image.errors import refuse_object
from tideover.image.memory import SAVED_FLAGS
from tideover.image.records import AddressSpace, MemoryArea
from tideover.image.state import InspectedProcess, Inspection
from tideover.image.vdso import is_vdso_part, save_vdso
from tideover.support import procfs
from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.support.libc import PAGE_SIZE, Call
from tideover.tracing.batch import CallBatch

# The keys are VmFlags.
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
_ANONYMOUS_NAME_PREFIX = b"[anon:"
# The fields of /proc/PID/stat that precede and follow `brk` in `struct prctl_mm_map`.
_FIELDS_BEFORE_BREAK, _FIELDS_AFTER_BREAK = (26, 27, 45, 46, 47), (28, 48, 49, 50, 51)
_BLOCK_BYTES = 1 << 30  # Of address space, for one read of the page map or of the residency.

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
    vdso = save_vdso(
        inspected.process, inspected.label, mappings, auxiliary_vector, inspection.pages, section
    )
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
    flags = sorted(mapping.flags & SAVED_FLAGS)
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
    if protection & mmap.PROT_READ and not is_file_unreachable:
        area.pages = inspection.pages.add_memory(inspected.section, inspected.process, ranges)
    else:
        source = functools.partial(open_protected_memory_source, inspected.pid)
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
