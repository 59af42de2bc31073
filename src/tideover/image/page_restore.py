"""Has all restored processes write their own pages at once, apart from those that they have."""

import ctypes
import errno
import mmap
import os
import struct
from array import array
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from tideover.errors import CorruptDataError
from tideover.image.contents import Range, list_gaps
from tideover.image.records import Image, MemoryArea, PageRun, SavedFile
from tideover.image.retention import DIGEST_ADDRESSES, KeptRange
from tideover.image.state import Restoration
from tideover.native.structures import Int64Array, get_fields, get_size
from tideover.paging.kernel import restore_job
from tideover.paging.kernel.capture_writer import IndexArray
from tideover.paging.kernel.disk_reads import DISK_READS_BYTES
from tideover.paging.kernel.restore_job import RestoreJob
from tideover.support.alignment import round_up
from tideover.support.libc import PAGE_SIZE, Call
from tideover.tracing.batch import CONTROL_ADDRESSES, STACK_COUNT, CallBatch
from tideover.tracing.stopped import StoppedProcess, StoppedThread, run_batches

# The job and its arrays, the section, and the store's locations. Each has 64 GiB.
_JOB_ADDRESS, _SECTION_ADDRESS, _TABLE_ADDRESS = (
    DIGEST_ADDRESSES.stop + (index << 36) for index in range(3)
)
_JOB_BYTES = get_size(RestoreJob)
_RUNS_ADDRESS, _RUN = (
    _JOB_ADDRESS + _JOB_BYTES,
    struct.Struct("q" * len(get_fields(restore_job.Run))),
)
_READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE
_MAX_EARLY_THREAD_COUNT = 2  # Of a process that is written while its pages arrive.
_MAP_FIXED, _MAP_NORESERVE = 0x10, 0x4000


class MappedSpace(NamedTuple):
    """`kept_ranges` is the result of `map_address_space` for `process`."""

    process: StoppedProcess
    areas: list[MemoryArea]
    kept_ranges: dict[int, KeptRange]


def iterate_indirect_runs(image: Image) -> Iterator[PageRun]:
    """Yield the runs that the supervisor writes, since no process can write them itself."""
    for file in image.files:
        yield from file.pages if isinstance(file, SavedFile) else ()
    for segment in image.system_v.segments:
        yield from segment.pages
    for state in (process.state for process in image.processes if process.state):
        yield from state.address_space.vdso.pages


def restore_pages(spaces: Sequence[MappedSpace], restoration: Restoration) -> int:
    """Return how many pages of the kept ranges had their content already."""
    writers = [_ProcessWriter(space, restoration) for space in spaces]
    # The cores are shared in proportion to the pages, and a thread needs a few claims to gain.
    share = sum(writer.page_count for writer in writers) // len(os.sched_getaffinity(0))
    share = max(share, 4 * restore_job.CLAIMED_PAGE_COUNT)
    if any(len(writer.choose_threads(share)) > _MAX_EARLY_THREAD_COUNT for writer in writers):
        restoration.sections.wait_for_fetch()  # Only one thread would write the later pages.
    for writer in writers:
        writer.prepare_job(share)
    restoration.calls.run()
    run_batches(pair for writer in writers for pair in writer.start_job())
    incomplete = list(writers)

    def finish_jobs() -> dict[int, "array[int]"]:
        missing: dict[int, array[int]] = {}
        incomplete[:] = [writer for writer in incomplete if writer.finish_job(missing)]
        return missing

    def complete_jobs() -> dict[int, "array[int]"]:
        for writer in incomplete:
            writer.complete_job()
        restoration.calls.run()
        return finish_jobs()

    restoration.sections.request_pages(finish_jobs(), complete_jobs)
    for process, _, _ in spaces:
        size = CONTROL_ADDRESSES.start - DIGEST_ADDRESSES.start
        restoration.calls.get_batch(process.leader).add_call(
            Call.MUNMAP, DIGEST_ADDRESSES.start, size
        )
    return sum(writer.kept_count for writer in writers)


class _ProcessWriter:
    """The job of one process. All its pages are in one section."""

    def __init__(self, space: MappedSpace, restoration: Restoration) -> None:
        self._space, self._sections = space, restoration.sections
        self._calls = restoration.calls
        self._runs, self.page_count, self.kept_count = bytearray(), 0, 0
        areas = [area for area in space.areas if area.pages]
        first_run = areas[0].pages[0] if areas else PageRun(0, 0, 0, 0)
        self._section, self._reader = first_run.section, self._sections.get_reader(first_run)
        for area in areas:
            self._add_area(area)

    def _add_area(self, area: MemoryArea) -> None:
        kept = self._space.kept_ranges.get(area.start)
        content = restore_job.ZERO_CONTENT if area.file is None else restore_job.FILE_CONTENT
        for run in area.pages:
            if self._sections.get_reader(run) is not self._reader:
                raise CorruptDataError(f"process {self._space.process.pid} has two page sections")
            self.page_count += run.page_count
            start, end = run.offset, run.offset + run.page_count * PAGE_SIZE
            if kept is None or end <= kept.start or kept.end <= start:
                self._add_run(run, (start, end), content)
                continue
            low, high = max(start, kept.start), min(end, kept.end)
            self._add_run(run, (low, high), kept.locate_digest(low))
            for gap in list_gaps((start, end), [(low, high)]):
                self._add_run(run, gap, content)

    def _add_run(self, run: PageRun, part: Range, content: int) -> None:
        start, end = part
        first_page = run.first_page + (start - run.offset) // PAGE_SIZE
        page_count = (end - start) // PAGE_SIZE
        self._runs += _RUN.pack(start, page_count, first_page, content)

    def choose_threads(self, share: int) -> list[StoppedThread]:
        """Return one thread for each `share` of pages, as far as the process has threads."""
        thread_count = min(max(1, round(self.page_count / share)), STACK_COUNT)
        return [*self._space.process.threads.values()][:thread_count]

    def prepare_job(self, share: int) -> None:
        """Queue the calls that clear the kept pages outside the runs, and map the job's memory."""
        _, areas, kept_ranges = self._space
        self._threads = self.choose_threads(share)
        batch = self._pass_store()
        for area in areas:
            if area.start in kept_ranges:
                runs = [(run.offset, run.offset + run.page_count * PAGE_SIZE) for run in area.pages]
                for start, end in list_gaps((area.start, area.end), runs):
                    batch.add_call(Call.MADVISE, start, end - start, mmap.MADV_DONTNEED)
        size = self._get_scratch_address() + len(self._threads) * DISK_READS_BYTES - _JOB_ADDRESS
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_FIXED | _MAP_NORESERVE
        batch.add_call(Call.MMAP, _JOB_ADDRESS, size, _READ_WRITE, flags, -1, 0)
        file = self._sections.files[self._section]
        _add_map_call(
            batch, _SECTION_ADDRESS, file.size, restore_job.SECTION_DESCRIPTOR, file.offset
        )

    def start_job(self) -> Iterator[tuple[StoppedThread, CallBatch]]:
        """Yield the batch of each thread."""
        process, reader, store = self._space.process, self._reader, self._sections.store
        digests = _SECTION_ADDRESS + reader.stored_count * PAGE_SIZE
        stored_indices = digests + reader.digests.nbytes
        job = RestoreJob.create()
        job.section_offset = self._sections.files[self._section].offset
        job.digest_count, job.digests = len(reader.locations), digests
        job.stored_indices = IndexArray(stored_indices)
        job.sequence = IndexArray(stored_indices + reader.locations.nbytes)
        if store is not None and not reader.stored_count:
            job.locations = Int64Array(_TABLE_ADDRESS + store.table_offsets[self._section])
        job.missing_addresses = Int64Array(_RUNS_ADDRESS + len(self._runs))
        job.missing_indices = IndexArray(self._get_indices_address())
        job.scratch = self._get_scratch_address()
        process.write_memory(_JOB_ADDRESS, ctypes.string_at(job, _JOB_BYTES) + self._runs)
        batch, run_count = CallBatch(), len(self._runs) // _RUN.size
        batch.add_function_call(
            restore_job.restore_own_pages, _JOB_ADDRESS, _RUNS_ADDRESS, run_count
        )
        return ((thread, batch) for thread in self._threads)

    def finish_job(self, missing: dict[int, "array[int]"]) -> bool:
        """Add the digests that the store lacks to `missing`, and return whether there are any."""
        process, job = self._space.process, RestoreJob.create()
        ctypes.memmove(job, process.read_memory(_JOB_ADDRESS, _JOB_BYTES), _JOB_BYTES)
        if job.error in (-errno.EBADMSG, -errno.EIO):
            raise CorruptDataError(
                f"a page of process {process.pid} cannot be read, or does not match its digest"
            )
        if job.error:
            message = f"process {process.pid} cannot read its pages: {os.strerror(-job.error)}"
            raise OSError(-job.error, message)
        self.kept_count = job.kept_count
        if job.missing_count:
            indices = process.read_memory(job.missing_indices, 4 * job.missing_count)
            missing.setdefault(self._section, array("I")).frombytes(indices)
        return bool(job.missing_count)

    def complete_job(self) -> None:
        """Queue the calls that write the pages that the store has received."""
        self._pass_store().add_function_call(restore_job.restore_missing_pages, _JOB_ADDRESS)

    def _pass_store(self) -> CallBatch:
        leader, store_descriptors = self._space.process.leader, self._sections.store_descriptors
        descriptors = (self._sections.files[self._section].descriptor, *store_descriptors)
        entries = [(number, item, False) for number, item in enumerate(descriptors)]
        self._calls.replace_descriptors(leader, entries)
        batch = self._calls.get_batch(leader)
        if store_descriptors:
            size = os.fstat(store_descriptors[0]).st_size
            _add_map_call(batch, _TABLE_ADDRESS, size, restore_job.TABLE_DESCRIPTOR, 0)
        return batch

    def _get_indices_address(self) -> int:
        return _RUNS_ADDRESS + len(self._runs) + 8 * self.page_count

    def _get_scratch_address(self) -> int:
        return round_up(self._get_indices_address() + 4 * self.page_count, PAGE_SIZE)


def _add_map_call(batch: CallBatch, address: int, size: int, descriptor: int, offset: int) -> None:
    flags = mmap.MAP_SHARED | _MAP_FIXED | mmap.MAP_DENYWRITE
    batch.add_call(Call.MMAP, address, size, mmap.PROT_READ, flags, descriptor, offset)
