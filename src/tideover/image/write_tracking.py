"""Registers mappings with userfaultfd(2), so that a capture can skip their unwritten pages.

The protection is asynchronous: the kernel removes it at a page's first write, whoever writes.
Only the supervisor keeps the descriptor. See journal/page-capture.md.
"""

import bisect
import fcntl
import os
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field

from tideover.image.contents import PlannedMemory
from tideover.image.records import PageRun
from tideover.paging.kernel.capture_tracking import MIN_PROTECTED_PAGE_COUNT
from tideover.support.libc import PAGE_SIZE, Call
from tideover.tracing.batch import RUNTIME_CALL_MARKER

_UFFD_USER_MODE_ONLY = 1  # It needs no privilege, and does not restrict asynchronous protection.
CREATION_CALL = (Call.USERFAULTFD, _UFFD_USER_MODE_ONLY, 0, 0, 0, 0, RUNTIME_CALL_MARKER)
_UFFDIO_API, _UFFDIO_REGISTER, _UFFDIO_WRITEPROTECT = 0xC018AA3F, 0xC020AA00, 0xC018AA06
_UFFD_API, _UFFDIO_REGISTER_MODE_WP = 0xAA, 2
_FEATURES = 1 << 13 | 1 << 15  # UFFD_FEATURE_WP_UNPOPULATED and WP_ASYNC, of Linux 6.7.


@dataclass
class _TrackedProcess:
    """`runs` are those of the last capture in its trackable mappings, in address order."""

    descriptor: int
    section: int = -1
    runs: list[PageRun] = field(default_factory=list)


class WriteTracker:
    """One serves all captures of an incarnation. Without the kernel's support it tracks nothing."""

    def __init__(self) -> None:
        self._processes: dict[int, _TrackedProcess] = {}
        self._checkpoint_id: str | None = None
        self._is_supported = True

    def needs_descriptor(self, pid: int, memory: PlannedMemory) -> bool:
        """Return whether `pid` should make the `CREATION_CALL`, as at first and after an exec."""
        is_registered = any(mapping.is_registered for mapping in memory.trackable_mappings)
        is_tracked = is_registered and pid in self._processes
        return self._is_supported and bool(memory.trackable_mappings) and not is_tracked

    def add_descriptor(self, pid: int, descriptor: int) -> None:
        """Take ownership of a copy of the result of `CREATION_CALL`."""
        self._forget_process(pid)
        self._processes[pid] = _TrackedProcess(descriptor)
        try:
            fcntl.ioctl(descriptor, _UFFDIO_API, struct.pack("3Q", _UFFD_API, _FEATURES, 0))
        except OSError:
            self._is_supported = False
            self._forget_process(pid)

    def register_mappings(self, pid: int, memory: PlannedMemory) -> None:
        """Call before each job of `pid`."""
        if (process := self._processes.get(pid)) is None:
            return
        try:
            for mapping in memory.trackable_mappings:
                if not (mapping.is_registered and process.runs):
                    bounds = mapping.start, mapping.end - mapping.start
                    request = struct.pack("4Q", *bounds, _UFFDIO_REGISTER_MODE_WP, 0)
                    fcntl.ioctl(process.descriptor, _UFFDIO_REGISTER, request)
                    # Some kernels leave the marks of a former registration on written pages.
                    request = struct.pack("3Q", *bounds, 0)
                    fcntl.ioctl(process.descriptor, _UFFDIO_WRITEPROTECT, request)
        except OSError:
            self._forget_process(pid)

    def find_base_indices(
        self, pid: int, memory: PlannedMemory, base_id: str | None
    ) -> Iterator[tuple[int, int, int]]:
        """Yield in order the index, page count and base index of each range that can be skipped."""
        process = self._processes.get(pid)
        if not process or process.section != memory.section:
            return
        if base_id is None or base_id != self._checkpoint_id:
            return
        for run in _list_runs(memory):
            end = run.offset + run.page_count * PAGE_SIZE
            position = bisect.bisect_right(process.runs, run.offset, key=_get_end)
            while position < len(process.runs) and (old := process.runs[position]).offset < end:
                start, position = max(run.offset, old.offset), position + 1
                yield (
                    run.first_page + (start - run.offset) // PAGE_SIZE,
                    (min(end, _get_end(old)) - start) // PAGE_SIZE,
                    old.first_page + (start - old.offset) // PAGE_SIZE,
                )

    def record_capture(self, checkpoint_id: str, memories: dict[int, PlannedMemory]) -> None:
        """The sections of `checkpoint_id` are complete. `memories` has every process, by pid."""
        self._checkpoint_id = checkpoint_id
        for pid, process in list(self._processes.items()):
            if memory := memories.get(pid):
                process.section, process.runs = memory.section, _list_runs(memory)
            else:
                self._forget_process(pid)

    def _forget_process(self, pid: int) -> None:
        """Closing the descriptor ends the registrations."""
        if process := self._processes.pop(pid, None):
            os.close(process.descriptor)


def _list_runs(memory: PlannedMemory) -> list[PageRun]:
    runs = (run for mapping in memory.trackable_mappings for run in mapping.runs)
    return [run for run in runs if run.page_count >= MIN_PROTECTED_PAGE_COUNT]


def _get_end(run: PageRun) -> int:
    return run.offset + run.page_count * PAGE_SIZE
