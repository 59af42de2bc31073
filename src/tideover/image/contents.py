"""The content of memory and files: planned at the inspection, copied later, and restored."""

import contextlib
import errno
import functools
import os
import re
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

from tideover.checkpoint.pages import PAGE_BYTES
from tideover.image.records import PageRun
from tideover.support import procfs
from tideover.support.alignment import round_up
from tideover.support.libc import Call, get_address, transfer_memory
from tideover.tracing.stopped import StoppedProcess

Range = tuple[int, int]  # Start and end, in bytes.
ReadInto = Callable[[memoryview, int], None]
Source = Callable[[], contextlib.AbstractContextManager[ReadInto]]

_RESIDENCY_TABLE = bytes(value & 1 for value in range(256))


@dataclass
class PlannedCopy:
    """Pages that the supervisor reads from `source`, at their offsets plus `shift`."""

    source: Source
    runs: list[PageRun]
    shift: int = 0


@dataclass
class PlannedMemory:
    """The pages that a process can read itself."""

    section: int
    runs: list[PageRun] = field(default_factory=list)

    def convert_to_copy(self, pid: int) -> PlannedCopy:
        return PlannedCopy(functools.partial(open_memory_source, pid), self.runs)


class PagePlan:
    """The pages that each of `section_count` sections will hold. It keeps no descriptor open."""

    def __init__(self, section_count: int) -> None:
        self.copies: list[list[PlannedCopy]] = [[] for _ in range(section_count)]
        self.memories: dict[StoppedProcess, PlannedMemory] = {}
        self.page_counts = [0] * section_count

    def add_ranges(
        self, section: int, source: Source, ranges: Iterable[Range], shift: int = 0
    ) -> list[PageRun]:
        """Plan a copy of the aligned `ranges`, which `source` has at their offsets plus `shift`."""
        if runs := self._append_runs(section, ranges):
            self.copies[section].append(PlannedCopy(source, runs, shift))
        return runs

    def add_memory(
        self, section: int, process: StoppedProcess, ranges: Iterable[Range]
    ) -> list[PageRun]:
        """Plan a copy of aligned `ranges` that `process` can read without a signal."""
        if (memory := self.memories.get(process)) is None:
            memory = self.memories[process] = PlannedMemory(section)
        runs = self._append_runs(section, ranges)
        memory.runs += runs
        return runs

    def _append_runs(self, section: int, ranges: Iterable[Range]) -> list[PageRun]:
        runs = []
        for start, end in ranges:
            page_count = (end - start) // PAGE_BYTES
            runs.append(PageRun(start, page_count, section, self.page_counts[section]))
            self.page_counts[section] += page_count
        return runs


@contextlib.contextmanager
def open_descriptor(path: str | bytes, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def open_file_source(path: str | bytes) -> Iterator[ReadInto]:
    """Read a file that the supervisor's user owns, or any other. Beyond its end are zeros."""
    flags = os.O_NOATIME if os.stat(path).st_uid == os.geteuid() else 0
    with open_descriptor(path, os.O_RDONLY | flags) as descriptor:

        def read_into(view: memoryview, offset: int) -> None:
            while view and (byte_count := os.preadv(descriptor, [view], offset)):
                view, offset = view[byte_count:], offset + byte_count
            view[:] = bytes(len(view))

        yield read_into


@contextlib.contextmanager
def open_memory_source(pid: int) -> Iterator[ReadInto]:
    """Read the readable memory of `pid`."""

    def read_into(view: memoryview, address: int) -> None:
        transfer_memory(Call.PROCESS_VM_READV, pid, get_address(view), [(address, len(view))])

    yield read_into


@contextlib.contextmanager
def open_protected_memory_source(pid: int) -> Iterator[ReadInto]:
    """Read memory of `pid` with any protection. Beyond the end of a mapped file are zeros."""
    with open_descriptor(f"/proc/{pid}/mem", os.O_RDONLY) as descriptor:

        def read_into(view: memoryview, address: int) -> None:
            while view:
                try:
                    byte_count = os.preadv(descriptor, [view], address)
                except OSError as error:
                    if error.errno != errno.EIO:
                        raise
                    view[:PAGE_BYTES], byte_count = bytes(PAGE_BYTES), PAGE_BYTES
                if not byte_count:
                    raise ProcessLookupError(f"process {pid} ended during a capture")
                view, address = view[byte_count:], address + byte_count

        yield read_into


def list_data_ranges(path: str | bytes) -> list[Range]:
    """Return the page ranges of a regular file that are no holes."""
    ranges: list[Range] = []
    end = 0
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        while True:
            try:
                start = os.lseek(descriptor, end, os.SEEK_DATA)
            except OSError as error:
                if error.errno != errno.ENXIO:
                    raise
                return ranges
            end = round_up(os.lseek(descriptor, start, os.SEEK_HOLE), PAGE_BYTES)
            ranges.append((start - start % PAGE_BYTES, end))


def list_gaps(whole: Range, parts: Iterable[Range]) -> list[Range]:
    """Return the ranges of `whole` between the sorted and disjoint `parts`."""
    bounds = [whole[0], *(bound for part in parts for bound in part), whole[1]]
    return [gap for gap in zip(bounds[::2], bounds[1::2], strict=True) if gap[0] < gap[1]]


def find_marked_ranges(marks: bytes, start: int, mark: bytes = b"\1") -> list[Range]:
    """Return the ranges of the pages from `start` whose byte in `marks` is `mark`."""
    return [
        (start + run.start() * PAGE_BYTES, start + run.end() * PAGE_BYTES)
        for run in re.finditer(mark + b"+", marks)
    ]


def find_shared_ranges(residency: bytes, start: int) -> list[Range]:
    """Return the ranges of shared memory that can have data, given the result of mincore(2).

    A read of any other page would allocate it. While swap space is in use, none can be excluded.
    """
    if not re.search(rb"SwapTotal: +(\d+) kB\nSwapFree: +\1 kB", procfs.read_file("/proc/meminfo")):
        return [(start, start + len(residency) * PAGE_BYTES)]
    return find_marked_ranges(residency.translate(_RESIDENCY_TABLE), start)
