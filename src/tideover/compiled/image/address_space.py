"""Describes a paused process's mappings, and rebuilds them in another process."""

import bisect
import contextlib
import errno
import mmap
import os
from collections.abc import Callable, Collection, Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from tideover.compiled.calls.protocol import CHANNEL_ADDRESS
from tideover.compiled.image import vdso
from tideover.compiled.image.format import FileReference, MappingEntry, ProcessImage
from tideover.compiled.image.pages import (
    PAGE_BYTES,
    Addresses,
    assign_slots,
    merge_pages,
    select_nonzero_pages,
    split_ranges,
)
from tideover.compiled.image.paused_process import (
    CONTROL_ADDRESS,
    VDSO_ADDRESS,
    VDSO_SIZE,
    Call,
    PausedProcess,
    Ranges,
)
from tideover.compiled.image.process_resources import MappedFile, ProcessResources
from tideover.compiled.image.requirements import create_reference, locate_file
from tideover.rank.compiled.process_files import Mapping, list_mappings

_PROTECTIONS = {"r": mmap.PROT_READ, "w": mmap.PROT_WRITE, "x": mmap.PROT_EXEC}
_READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE
_MAP_FIXED, _MAP_GROWSDOWN, _MAP_NORESERVE = 0x10, 0x100, 0x4000
# In an entry of /proc/PID/pagemap, bit 63 is "present", 62 "swapped" and 61 "page of a file".
_PAGEMAP_SHIFT, _PAGEMAP_ENTRY_BYTES = 61, 8
_PAGEMAP_SPAN_BYTES = 1 << 32


class AddressSpace:
    """The mappings of a paused process.

    Args:
        root: The real path of the rank's working directory.
        embedded_paths: Files that the image holds whole, like those with no name or descriptor.
    """

    def __init__(
        self, process: PausedProcess, root: Path, embedded_paths: Collection[Path] = ()
    ) -> None:
        self._process = process
        self._root = root
        self._embedded_paths = embedded_paths
        mappings = list_mappings(process.pid)
        if not mappings:
            raise ProcessLookupError
        self._all_mappings = mappings
        self._mappings = [item for item in mappings if _is_part_of_image(item)]

    def read_vdso_entry_points(self) -> dict[str, int]:
        """Call for a process that has not been restored."""
        return vdso.read_entry_points(self._process, self._mappings)

    def describe_mappings(self, resources: ProcessResources) -> tuple[MappingEntry, ...]:
        """Return an entry for each mapping."""
        code_paths, references = list_code_paths(self._mappings), dict[Path, FileReference]()
        entries = []
        for mapping in self._mappings:
            start, end, permissions, name, offset, *_ = mapping
            flags = mmap.MAP_SHARED if permissions.endswith("s") else mmap.MAP_PRIVATE
            flags |= _MAP_GROWSDOWN * (name == "[stack]")
            entry = MappingEntry(start, end, _get_protection(mapping), flags)
            if file := self._find_file(mapping, resources):
                if file.path and file.path not in references:
                    has_code = file.path in code_paths
                    references[file.path] = create_reference(
                        file.path, self._root, has_code=has_code
                    )
                entry = replace(
                    entry,
                    file=references[file.path] if file.path else None,
                    offset=offset,
                    descriptor=file.descriptor,
                    may_write=resources.may_write(mapping, file),
                )
            if entry.may_write:
                # Only a page fault updates the file's time, by which a checkpoint finds a change.
                self._process.invoke(Call.MADVISE, start, end - start, mmap.MADV_DONTNEED)
            entries.append(entry)
        return tuple(entries)

    def select_pages(
        self, resources: ProcessResources, previous: Addresses, cleanup: contextlib.ExitStack
    ) -> Addresses:
        """Return the pages that differ from a new mapping's, in slots like the `previous` ones.

        They stay readable until `cleanup` is closed.
        """
        anonymous: list[Addresses] = [previous[:0]]
        required: list[Addresses] = [previous[:0]]
        with open(f"{self._process.proc_directory}/pagemap", "rb", buffering=0) as pagemap:
            for mapping in self._mappings:
                start, end, _, name, *_ = mapping
                has_file = self._find_file(mapping, resources) is not None
                if not has_file and (name.startswith("/") or name == vdso.CODE_NAME):
                    self._allow_reading(mapping, cleanup)
                    anonymous.append(self._list_readable_pages(start, end))
                elif len(addresses := _list_private_pages(pagemap.fileno(), start, end)):
                    self._allow_reading(mapping, cleanup)
                    (required if has_file else anonymous).append(addresses)
        candidates, known = np.concatenate(anonymous), np.sort(previous)
        required_pages = np.concatenate(required)
        is_kept = _test_membership(previous, candidates) | _test_membership(
            previous, required_pages
        )
        added = [
            select_nonzero_pages(self._process, candidates[~_test_membership(candidates, known)]),
            required_pages[~_test_membership(required_pages, known)],
        ]
        return assign_slots(previous, is_kept, np.concatenate(added))

    def rebuild(
        self,
        image: ProcessImage,
        ranges: Ranges,
        pages: memoryview,
        may_grow: Callable[[Path], bool],
    ) -> None:
        """Replace every mapping but the channel and the control area. The object is then stale.

        The process must have the image's descriptors. See `locate_file` for `may_grow`.
        """
        process = self._process
        libraries = {path.name: path for path in list_code_paths(self._mappings)}
        references = {entry.file for entry in image.mappings if entry.file}
        paths = {item: locate_file(item, self._root, libraries, may_grow) for item in references}
        entry_points = vdso.move_vdso(process, self._all_mappings)
        process.invoke_all([(Call.MUNMAP, start, end - start) for start, end, *_ in self._mappings])
        protections = self._map_entries(image.mappings, paths, ranges, pages)
        vdso.redirect_entry_points(process, image.vdso_entry_points, entry_points)
        process.invoke_all(protections)

    def move(self, resources: ProcessResources, root: Path) -> None:
        """Map the files of the working directory from its copy `root`. The object is then stale.

        Call after `Descriptors.move`, before which the file monitor redirects paths in `root`.
        """
        self._mappings = [
            mapping
            for mapping in self._mappings
            if (file := self._find_file(mapping, resources))
            and file.path
            and file.path.is_relative_to(self._root)
        ]
        entries = self.describe_mappings(resources)
        with contextlib.ExitStack() as cleanup:
            addresses = self.select_pages(resources, np.empty(0, np.uint64), cleanup)
            ranges, pages = merge_pages(addresses), bytearray(len(addresses) * PAGE_BYTES)
            self._process.read_ranges(ranges, memoryview(pages))
        paths = {entry.file: locate_file(entry.file, root, {}) for entry in entries if entry.file}
        self._process.invoke_all(self._map_entries(entries, paths, ranges, memoryview(pages)))

    def _map_entries(
        self,
        entries: Sequence[MappingEntry],
        paths: dict[FileReference, bytes],
        ranges: Ranges,
        pages: memoryview,
    ) -> list[tuple[int, ...]]:
        """Map and fill them. Return the calls that give them their protection."""
        process, addresses = self._process, np.sort(split_ranges(ranges))
        groups: dict[tuple[FileReference | None, int | None, bool], list[MappingEntry]] = {}
        for entry in entries:
            groups.setdefault((entry.file, entry.descriptor, entry.may_write), []).append(entry)
        protections: list[tuple[int, ...]] = []
        for (file, number, may_write), group in groups.items():
            flags, descriptor = os.O_RDWR if may_write else os.O_RDONLY, -1
            if file is not None:
                open_file = process.open_file if os.path.isabs(file.path) else process.open_own_file
                descriptor = open_file(paths[file], flags)
            elif number is not None:
                descriptor = process.open_file(b"/proc/self/fd/%d" % number, flags)
            commands = _create_map_commands(group, descriptor, addresses, protections)
            process.invoke_all([*commands, *[(Call.CLOSE, descriptor)] * (descriptor >= 0)])
        process.write_ranges(ranges, pages)
        return protections

    def _find_file(self, mapping: Mapping, resources: ProcessResources) -> MappedFile | None:
        file = resources.find_mapped_file(mapping)
        return None if file and file.path in self._embedded_paths else file

    def _allow_reading(self, mapping: Mapping, cleanup: contextlib.ExitStack) -> None:
        if not (protection := _get_protection(mapping)) & mmap.PROT_READ:
            command = Call.MPROTECT, mapping.start, mapping.end - mapping.start
            self._process.invoke(*command, protection | mmap.PROT_READ)
            cleanup.callback(self._process.invoke, *command, protection)

    def _list_readable_pages(self, start: int, end: int) -> Addresses:
        """A mapping may extend beyond the end of its file."""

        def is_beyond_file(address: int) -> bool:
            try:
                self._process.read_bytes(address, 1)
            except OSError as error:
                if error.errno != errno.EFAULT:
                    raise
                return True
            return False

        count = bisect.bisect_left(range(start, end, PAGE_BYTES), True, key=is_beyond_file)
        return np.arange(start, start + count * PAGE_BYTES, PAGE_BYTES, dtype=np.uint64)


def list_code_paths(mappings: Sequence[Mapping]) -> list[Path]:
    """Return the executable and its libraries."""
    names = (item.name for item in mappings if "x" in item.permissions)
    return [path for path in map(Path, dict.fromkeys(names)) if path.is_file()]


def _get_protection(mapping: Mapping) -> int:
    return sum(_PROTECTIONS.get(letter, 0) for letter in mapping.permissions)


def _is_part_of_image(mapping: Mapping) -> bool:
    start, is_kernel_data = mapping.start, mapping.name.startswith(("[vvar", "[vsyscall"))
    is_runtime = start == CHANNEL_ADDRESS or CONTROL_ADDRESS <= start < VDSO_ADDRESS + VDSO_SIZE
    return not (is_runtime or is_kernel_data)


def _list_private_pages(pagemap: int, start: int, end: int) -> Addresses:
    """Return the pages that are present or swapped, and are not those of a file."""
    parts = []
    for address in range(start, end, _PAGEMAP_SPAN_BYTES):
        byte_count = min(_PAGEMAP_SPAN_BYTES, end - address) // PAGE_BYTES * _PAGEMAP_ENTRY_BYTES
        data = os.pread(pagemap, byte_count, address // PAGE_BYTES * _PAGEMAP_ENTRY_BYTES)
        if len(data) != byte_count:
            raise ProcessLookupError
        bits = np.frombuffer(data, np.uint64) >> _PAGEMAP_SHIFT
        indices = np.flatnonzero((bits > 1) & (bits & 1 == 0)).astype(np.uint64)
        parts.append(address + indices * PAGE_BYTES)
    return np.concatenate(parts)


def _test_membership(addresses: Addresses, sorted_addresses: Addresses) -> np.ndarray:
    if not len(sorted_addresses):
        return np.zeros(len(addresses), bool)
    indices = np.searchsorted(sorted_addresses, addresses)
    return np.equal(sorted_addresses.take(indices, mode="clip"), addresses)


def _create_map_commands(
    entries: Sequence[MappingEntry],
    descriptor: int,
    addresses: Addresses,
    protections: list[tuple[int, ...]],
) -> list[tuple[int, ...]]:
    """Map those that have pages writable, and add the calls that undo that to `protections`."""
    commands: list[tuple[int, ...]] = []
    for entry in entries:
        first, last = np.searchsorted(addresses, np.array([entry.start, entry.end], np.uint64))
        size, saved_bytes = entry.end - entry.start, (last - first) * PAGE_BYTES
        protection = _READ_WRITE if saved_bytes else entry.protection
        flags = entry.flags | _MAP_FIXED | _MAP_NORESERVE | mmap.MAP_ANONYMOUS * (descriptor < 0)
        commands.append((Call.MMAP, entry.start, size, protection, flags, descriptor, entry.offset))
        if protection != entry.protection:
            protections.append((Call.MPROTECT, entry.start, size, entry.protection))
    return commands
