"""Saves the files that only mappings can reach. /proc/PID/map_files is closed to a user."""

import bisect
import contextlib
import functools
import mmap
import os
from collections.abc import Iterator

from tideover.errors import RetryError
from tideover.image.contents import (
    Range,
    ReadInto,
    Source,
    find_shared_ranges,
    open_descriptor,
    open_protected_memory_source,
)
from tideover.image.file_views import VIEW_ADDRESSES, count_further_pages, map_view
from tideover.image.records import SavedFile
from tideover.image.state import InspectedProcess, Inspection
from tideover.support import procfs
from tideover.support.libc import PAGE_SIZE, Call
from tideover.tracing.batch import CallBatch
from tideover.tracing.stopped import StoppedProcess

_BLOCK_BYTES = 1 << 30  # Of address space, for one read of the residency.
_MADV_DONTNEED_LOCKED = 24  # From Linux 5.18.


class MappedOnlyFiles:
    """Those of one capture."""

    def __init__(self, inspection: Inspection) -> None:
        self._inspection = inspection
        self._complete_offsets: dict[int, int] = {}  # From these on, a file is saved to its end.

    def save_file(
        self, mapping: procfs.Mapping, private_ranges: list[Range], inspected: InspectedProcess
    ) -> int:
        """Return the index of the file of `mapping`, whose `private_ranges` are copied on write."""
        index, file = self._inspection.files.add_mapped_only_file(mapping)
        shift, end = mapping.start - mapping.offset, mapping.offset + mapping.end - mapping.start
        file.size = max(file.size, end)
        if mapping.offset >= self._complete_offsets.get(index, end):
            return index
        advice = _MADV_DONTNEED_LOCKED if "lo" in mapping.flags else mmap.MADV_DONTNEED
        source = functools.partial(_open_file_source, inspected.process, private_ranges, advice)
        is_in_memory = self._inspection.files.is_in_memory(mapping.device)
        self._add_pages(file, (mapping.offset, end), shift, source, is_in_memory, inspected)
        if is_in_memory and mapping.permissions[3] == "s":
            self._complete_offsets[index] = mapping.offset
            if page_count := count_further_pages(mapping, inspected):
                file.size = max(file.size, file_end := end + page_count * PAGE_SIZE)
                shift = VIEW_ADDRESSES.start + PAGE_SIZE - end
                view_source = functools.partial(_open_view_source, mapping, page_count, inspected)
                with map_view(mapping, page_count, inspected):
                    self._add_pages(file, (end, file_end), shift, view_source, True, inspected)
        return index

    def _add_pages(
        self,
        file: SavedFile,
        offsets: Range,
        shift: int,
        source: Source,
        has_holes: bool,
        inspected: InspectedProcess,
    ) -> None:
        """Add the pages at `offsets`, which the process has mapped at their offset plus `shift`."""
        for offset in range(*offsets, _BLOCK_BYTES):
            page_count, batch = min(_BLOCK_BYTES, offsets[1] - offset) // PAGE_SIZE, CallBatch()
            address = batch.add_data(bytes(page_count))
            batch.add_call(Call.MINCORE, offset + shift, page_count * PAGE_SIZE, address)
            inspected.leader.run_batch(batch)
            residency = bytearray(batch.get_data(address, page_count))
            if not has_holes:
                residency = bytearray(b"\1" * page_count)
            for run in file.pages:  # Another mapping provides these.
                first_page = (run.offset - offset) // PAGE_SIZE
                first, last = max(first_page, 0), min(first_page + run.page_count, page_count)
                residency[first : max(first, last)] = bytes(max(last - first, 0))
            ranges = find_shared_ranges(bytes(residency), offset)
            file.pages += self._inspection.pages.add_ranges(
                inspected.section, source, ranges, shift
            )


@contextlib.contextmanager
def _open_view_source(
    mapping: procfs.Mapping, page_count: int, inspected: InspectedProcess
) -> Iterator[ReadInto]:
    with (
        map_view(mapping, page_count, inspected),
        open_protected_memory_source(inspected.pid) as read_into,
    ):
        yield read_into


@contextlib.contextmanager
def _open_file_source(
    process: StoppedProcess, private_ranges: list[Range], advice: int
) -> Iterator[ReadInto]:
    """Read the file behind a mapping. `advice` discards a private page, which is then rewritten."""
    with (
        open_protected_memory_source(process.pid) as read_memory,
        open_descriptor(f"/proc/{process.pid}/mem", os.O_WRONLY) as descriptor,
    ):

        def read_into(view: memoryview, address: int) -> None:
            read_memory(view, address)
            first_index = bisect.bisect_right(private_ranges, address, key=lambda item: item[1])
            for index in range(first_index, len(private_ranges)):
                start, end = private_ranges[index]
                if (start := max(start, address)) >= (end := min(end, address + len(view))):
                    return
                part = view[start - address : end - address]
                private_data, batch = bytes(part), CallBatch()
                batch.add_call(Call.MADVISE, start, end - start, advice)
                try:
                    with contextlib.suppress(RetryError):  # A SIGSTOP stays pending until the thaw.
                        process.leader.run_batch(batch)
                    read_memory(part, start)
                finally:
                    byte_count = os.pwrite(descriptor, private_data, start)
                    assert byte_count == len(private_data)

        yield read_into
