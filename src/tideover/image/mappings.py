"""Describes an address space: its mappings, their flags and pages, and the kernel's bounds."""

import functools
import mmap
import os
from array import array

from msgspec import structs

from tideover.errors import RetryError
from tideover.image.contents import Range, open_protected_memory_source
from tideover.image.errors import refuse_object
from tideover.image.mapped_files import MappedOnlyFiles
from tideover.image.memory import SAVED_FLAGS
from tideover.image.records import AddressSpace, MemoryArea, PageRun
from tideover.image.runtime_mappings import RuntimeMappings, overlaps_runtime_addresses
from tideover.image.state import InspectedProcess, Inspection
from tideover.image.vdso import is_vdso_part, save_vdso
from tideover.paging.kernel.process_scan import GUARD_PAGES
from tideover.support import procfs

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
    "mt": "tagged memory",
}
_ANONYMOUS_NAME_PREFIX = b"[anon:"
# The fields of /proc/PID/stat that precede and follow `brk` in `struct prctl_mm_map`.
_FIELDS_BEFORE_BREAK, _FIELDS_AFTER_BREAK = (26, 27, 45, 46, 47), (28, 48, 49, 50, 51)
# A restore maps its digests, job, section and table, and then the engine is attached again.
_RESTORE_MAPPING_COUNT = 16

_PageRanges = tuple[list[Range], list[Range]]  # Those that no file provides, and the guards.


class AddressSpaces:
    """Describes those of one capture. Few of the hundreds of mappings change between two."""

    def __init__(self, inspection: Inspection) -> None:
        self._inspection, context = inspection, inspection.context
        self._former_mappings, context.mappings = context.mappings, {}
        self._file_indices: dict[tuple[int, int, bytes], int | None] = {}
        self._runtime_mappings = RuntimeMappings()
        self._mapped_only_files = MappedOnlyFiles(inspection)
        self._max_mapping_count = int(procfs.read_file("/proc/sys/vm/max_map_count"))

    def list_paths(self) -> list[tuple[int, bytes]]:
        """Return the device and the name of each file that the described processes map."""
        return [(device, name) for device, _, name in self._file_indices]

    def save_address_space(self, inspected: InspectedProcess) -> AddressSpace:
        """Call after the descriptors of all processes are saved, which can reach mapped files."""
        pid, section, inspection = inspected.pid, inspected.section, self._inspection
        executable = inspection.files.add_link_target(b"/proc/%d/exe" % pid, section)
        lines, former_mappings = (
            inspected.answers.mapping_text.split(b"\n")[:-1],
            self._former_mappings,
        )
        if len(lines) + _RESTORE_MAPPING_COUNT > self._max_mapping_count:
            raise RetryError(
                f"{inspected.label} has {len(lines)} mappings, a restore needs"
                f" {_RESTORE_MAPPING_COUNT} more, and vm.max_map_count is {self._max_mapping_count}"
            )
        pairs = [former_mappings.get(line) or self._parse_line(line, inspected) for line in lines]
        inspection.context.mappings.update(zip(lines, pairs, strict=True))
        mappings = [mapping for mapping, _ in pairs if not overlaps_runtime_addresses(mapping)]
        digest_count = len(inspection.context.file_digests)
        auxiliary_vector = procfs.read_file(f"/proc/{pid}/auxv")
        vdso = save_vdso(
            inspected.process,
            inspected.label,
            mappings,
            auxiliary_vector,
            inspection.pages,
            section,
        )
        omitted_starts = {vdso.address, *(start for _, start, _ in vdso.parts)}
        ranges = _group_ranges(inspected.answers.page_ranges)
        areas = [
            self._save_area(mapping, template, ranges.get(index), inspected)
            for index, (mapping, template) in enumerate(pairs)
            if mapping.start not in omitted_starts and not overlaps_runtime_addresses(mapping)
        ]
        if len(inspection.context.file_digests) != digest_count:
            # A digest was read by path, so it is of the mapped file only if that keeps the path.
            names = {mapping.name for mapping in procfs.read_mappings(pid)}
            if not names.issuperset(mapping.name for mapping in mappings):
                raise RetryError(f"the host has just replaced a file that {inspected.label} maps")
        bounds = [
            *(int(inspected.stat_fields[index]) for index in _FIELDS_BEFORE_BREAK),
            inspected.answers.break_address,
            *(int(inspected.stat_fields[index]) for index in _FIELDS_AFTER_BREAK),
        ]
        return AddressSpace(areas, vdso, bounds, auxiliary_vector, executable)

    def _parse_line(
        self, line: bytes, inspected: InspectedProcess
    ) -> tuple[procfs.Mapping, MemoryArea]:
        mapping, area = _parse_area(line, inspected.label)
        if overlaps_runtime_addresses(mapping):
            self._runtime_mappings.check_mapping(mapping, inspected.label)
        return mapping, area

    def _save_area(
        self,
        mapping: procfs.Mapping,
        template: MemoryArea,
        ranges: _PageRanges | None,
        inspected: InspectedProcess,
    ) -> MemoryArea:
        inspection, area = self._inspection, structs.replace(template)
        if mapping.inode or mapping.name.startswith(b"/SYSV"):
            key = (mapping.device, mapping.inode, mapping.name)
            area.file = self._file_indices.get(key)
            if area.file is None:
                self._file_indices[key] = None
                if mapping.name.startswith(b"/SYSV") and not inspection.files.is_on_mount(
                    mapping.device
                ):
                    area.segment = mapping.inode
                    return area
                area.file = self._file_indices[key] = inspection.files.add_mapped_file(mapping)
            if area.file is None:
                copied_ranges = ranges[0] if ranges else []
                area.file = self._mapped_only_files.save_file(mapping, copied_ranges, inspected)
        if ranges:
            private_ranges, area.guards = ranges
            if area.protection & mmap.PROT_READ:
                area.pages = inspection.pages.add_memory(
                    inspected.section, inspected.process, private_ranges
                )
            else:
                area.pages = self._add_protected(inspected, private_ranges)
        return area

    def _add_protected(self, inspected: InspectedProcess, ranges: list[Range]) -> list[PageRun]:
        source = functools.partial(open_protected_memory_source, inspected.pid)
        return self._inspection.pages.add_ranges(inspected.section, source, ranges)


def _parse_area(line: bytes, label: str) -> tuple[procfs.Mapping, MemoryArea]:
    """Return a mapping of `scan_memory`, and its area without a file and pages."""
    header, _, flag_text = line.partition(b"\0")
    mapping = procfs.parse_mapping(header, flags=flag_text)
    flags = mapping.flags
    for flag in sorted(flags & _REFUSED_FLAGS.keys()) if not is_vdso_part(mapping) else ():
        name = os.fsdecode(mapping.name) or hex(mapping.start)
        refuse_object(label, f"a mapping of {_REFUSED_FLAGS[flag]} ({name})")
    protection = sum(1 << index for index in range(3) if mapping.permissions[index] != "-")
    is_shared = mapping.permissions[3] == "s"
    area = MemoryArea(
        mapping.start, mapping.end, protection, is_shared, sorted(flags & SAVED_FLAGS)
    )
    if mapping.inode or mapping.name.startswith(b"/SYSV"):  # A segment's id can be 0.
        area.offset = mapping.offset
    elif mapping.name.startswith(_ANONYMOUS_NAME_PREFIX):
        area.name = mapping.name[len(_ANONYMOUS_NAME_PREFIX) : -1]
    return mapping, area


def _group_ranges(words: "array[int]") -> dict[int, _PageRanges]:
    """Return the ranges of `scan_memory` by their mapping's index."""
    groups: dict[int, _PageRanges] = {}
    for index, kind, start, end in zip(*[iter(words)] * 4, strict=True):
        if index not in groups:
            groups[index] = [], []
        groups[index][kind == GUARD_PAGES].append((start, end))
    return groups
