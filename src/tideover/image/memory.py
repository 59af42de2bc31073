"""Restores an address space: its mappings, their flags and pages, and the kernel's bounds."""

import contextlib
import mmap
import os
import struct
from collections import defaultdict

from tideover.image import arch
from tideover.image.contents import (
    open_descriptor,
)
from tideover.image.records import AddressSpace, MemoryArea
from tideover.image.state import Restoration
from tideover.image.vdso import park_vdso, restore_vdso
from tideover.support import procfs
from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.support.libc import Call
from tideover.tracing.batch import CallBatch
from tideover.tracing.stopped import StoppedProcess, StoppedThread

# The keys of these tables are VmFlags.
_MAP_FLAGS = {"gd": 0x100, "nr": 0x4000}  # MAP_GROWSDOWN, MAP_NORESERVE
_ADVICE = {"dc": 10, "dd": 16, "wf": 18, "sr": 2, "rr": 1}
_OPTIONAL_ADVICE = {"hg": 14, "nh": 15, "mg": 12}  # A kernel can be built without these features.
_MAY_WRITE, _LOCKED, _LOCKED_ON_FAULT = "mw", "lo", "lf"
SAVED_FLAGS = {*_MAP_FLAGS, *_ADVICE, *_OPTIONAL_ADVICE, _MAY_WRITE, _LOCKED, _LOCKED_ON_FAULT}

_MAP_FIXED, _MADV_GUARD_INSTALL, _SHM_RDONLY, _SHM_REMAP = 0x10, 102, 0o10000, 0o40000
_PR_SET_MM, _PR_SET_MM_MAP, _PR_SET_VMA = 35, 14, 0x53564D41
_MEMORY_MAP = struct.Struct("11QQIi")
_MAX_AUXILIARY_VECTOR_BYTES = 368  # What Linux 5.14 accepts.
_MAX_OPEN_FILE_COUNT = 256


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
