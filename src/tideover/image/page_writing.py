"""Writes the planned pages: in each frozen process its own memory, and the rest in this process."""

import contextlib
import mmap
import os
import resource
import socket
import struct
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from tideover.checkpoint.pages import PAGE_BYTES, compute_table_bytes, encode_trailer
from tideover.errors import RetryError
from tideover.image.contents import PagePlan, PlannedCopy, PlannedMemory
from tideover.native.structures import get_fields
from tideover.paging.kernel import capture_writer
from tideover.paging.kernel.capture_job import (
    CLAIMED_PAGE_COUNT,
    RUN_WORD_COUNT,
    CaptureJob,
    write_own_pages,
)
from tideover.paging.kernel.capture_writer import SCRATCH_HEADER_BYTES, Writer
from tideover.paging.library import get_function
from tideover.support.alignment import round_up
from tideover.support.libc import Call, copy_descriptor, get_address
from tideover.tracing.batch import MAX_DATA_BYTES, STACK_COUNT, CallBatch
from tideover.tracing.queries import make_dumpable
from tideover.tracing.stopped import StoppedProcess, StoppedThread, run_batches

_BLOCK_PAGE_COUNT = 128  # A block that this process has read is hashed while it is in the L2 cache.
_MIN_SHARE_PAGE_COUNT = 2 * CLAIMED_PAGE_COUNT  # Fewer do not pay for another thread.
_RUN = struct.Struct(f"{RUN_WORD_COUNT}q")
_MAX_RUN_COUNT = (MAX_DATA_BYTES - PAGE_BYTES) // _RUN.size
_JOB_HEADER, _DESCRIPTORS = struct.Struct("5q"), struct.Struct("5i")
_ERROR_FIELD = struct.Struct(f"{get_fields(CaptureJob)['error'][0]}xq")


class FreeSlots(NamedTuple):
    """The descriptors of a table of free extents, and of the files that have their slots."""

    extents: int
    memory: int
    disk: int | None = None


class BaseDigests(NamedTuple):
    """A table in the file `descriptor`, whose pages need no copy."""

    descriptor: int
    offset: int
    digest_count: int


class SectionTarget(NamedTuple):
    """The section starts the file `descriptor`, of at least `compute_section_bound` bytes."""

    descriptor: int
    slots: FreeSlots
    base: BaseDigests | None = None


def compute_section_bound(page_count: int) -> int:
    """Return the size of the tables of `page_count` pages, with the writers' scratch space."""
    return _get_scratch_offset(page_count) + SCRATCH_HEADER_BYTES + 4 * _count_anchors(page_count)


def _get_scratch_offset(page_count: int) -> int:
    return round_up(compute_table_bytes(page_count), SCRATCH_HEADER_BYTES)


def _count_anchors(page_count: int) -> int:
    """At most a quarter of the index is used, so few anchors collide."""
    return 1 << (4 * page_count // capture_writer.ANCHOR_INTERVAL).bit_length()


@dataclass
class _Section:
    """`settings` and `descriptors` have the fields of the writers' structures."""

    settings: bytes
    descriptors: tuple[int, ...]
    has_disk: bool
    copies: list[PlannedCopy]


class SectionWriter:
    """Writes the sections of `plan`, which hold no pages themselves.

    Attributes:
        writer_counts: For each section, how many writers can leave an extent partly unused.
    """

    def __init__(self, plan: PagePlan, undumpable: Sequence[StoppedProcess]) -> None:
        self._plan, self._undumpable = plan, undumpable
        # The cores are shared in proportion to the pages.
        share = max(sum(plan.page_counts) // len(os.sched_getaffinity(0)), _MIN_SHARE_PAGE_COUNT)
        self._threads: dict[StoppedProcess, list[StoppedThread]] = {}
        self.writer_counts = [1] * len(plan.page_counts)
        for process, memory in plan.memories.items():
            count = round(sum(run.page_count for run in memory.runs) / share)
            self._threads[process] = [*process.threads.values()][: max(1, min(count, STACK_COUNT))]
            self.writer_counts[memory.section] += len(self._threads[process])

    def write_sections(self, targets: Sequence[SectionTarget]) -> list[int]:
        """Return each section's size. After an `OSError`, such as `ENOSPC`, it can be repeated."""
        plan = self._plan
        sections = list(map(_prepare_section, targets, plan.page_counts, plan.copies))
        for process in self._write_in_processes(sections):
            memory = plan.memories[process]
            sections[memory.section].copies.append(memory.convert_to_copy(process.pid))
        if any(section.copies for section in sections):
            with make_dumpable(self._undumpable):
                for section in sections:
                    _write_copies(section)
        return list(map(compute_table_bytes, plan.page_counts))

    def _write_in_processes(self, sections: list[_Section]) -> list[StoppedProcess]:
        """Return the processes that could not, as for a limit that the program has reached."""
        memories, preparations = self._plan.memories, {}
        for process, memory in memories.items():
            if _can_write_itself(process, memory, sections[memory.section]):
                batch = preparations[process] = CallBatch()
                batch.add_call(Call.SOCKETPAIR, socket.AF_UNIX, socket.SOCK_SEQPACKET, 0, bytes(8))
        _run_despite_stop_signals((item.leader, batch) for item, batch in preparations.items())
        jobs = {
            process: self._create_job(process, batch.data, sections[memories[process].section])
            for process, batch in preparations.items()
            if batch.results[0] == 0
        }
        _run_despite_stop_signals(
            (thread, batch) for process, batch in jobs.items() for thread in self._threads[process]
        )
        return [
            process
            for process in memories
            if process not in jobs or _ERROR_FIELD.unpack_from(jobs[process].data)[0]
        ]

    def _create_job(
        self, process: StoppedProcess, socket_pair: bytearray, section: _Section
    ) -> CallBatch:
        memory, thread_count = self._plan.memories[process], len(self._threads[process])
        receiver, sender = struct.unpack_from("2i", socket_pair)
        rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, _DESCRIPTORS.pack(*section.descriptors))]
        # A thread that finds no message reports that. It must run, since it closes the sockets.
        with contextlib.suppress(OSError), _open_socket(process.pid, sender) as connection:
            for _ in range(thread_count):
                connection.sendmsg([b"\0"], rights, socket.MSG_DONTWAIT)
        batch, job = CallBatch(), _JOB_HEADER.pack(0, thread_count, 0, receiver, sender)
        runs = b"".join(
            [_RUN.pack(run.offset, run.page_count, run.first_page) for run in memory.runs]
        )
        batch.add_function_call(write_own_pages, job + section.settings, runs, len(memory.runs))
        return batch


def _open_socket(pid: int, number: int) -> socket.socket:
    return socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET, 0, copy_descriptor(pid, number))


def _run_despite_stop_signals(pairs: Iterable[tuple[StoppedThread, CallBatch]]) -> None:
    """The image is already described, and a SIGSTOP stays pending until the thaw."""
    with contextlib.suppress(RetryError):
        run_batches(pairs, check=False)


def _can_write_itself(process: StoppedProcess, memory: PlannedMemory, section: _Section) -> bool:
    """A write beyond the limit of the file size would send SIGXFSZ to the program."""
    if (
        section.has_disk
        and resource.prlimit(process.pid, resource.RLIMIT_FSIZE)[0] != resource.RLIM_INFINITY
    ):
        return False
    return len(memory.runs) < _MAX_RUN_COUNT


def _prepare_section(target: SectionTarget, page_count: int, copies: list[PlannedCopy]) -> _Section:
    descriptor, slots = target.descriptor, target.slots
    base = target.base or BaseDigests(descriptor, 0, 0)
    trailer, scratch_offset = encode_trailer(0, page_count), _get_scratch_offset(page_count)
    offset = compute_table_bytes(page_count) - len(trailer)
    os.pwrite(
        descriptor, trailer.ljust(scratch_offset + SCRATCH_HEADER_BYTES - offset, b"\0"), offset
    )
    sizes = (
        page_count,
        scratch_offset,
        _count_anchors(page_count),
        os.fstat(slots.extents).st_size,
    )
    disk = descriptor if slots.disk is None else slots.disk  # No extent is on an absent disk.
    return _Section(
        struct.pack("6q", *sizes, base.offset, base.digest_count),
        (descriptor, slots.extents, slots.memory, disk, base.descriptor),
        slots.disk is not None,
        copies.copy(),
    )


def _write_copies(section: _Section) -> None:
    if not section.copies:
        return
    memory = memoryview(mmap.mmap(-1, (_BLOCK_PAGE_COUNT + 1) * PAGE_BYTES, mmap.MAP_PRIVATE))
    settings = bytearray(section.settings)
    descriptors = bytearray(_DESCRIPTORS.pack(*section.descriptors))
    writer, block, address = Writer.create(), memory[PAGE_BYTES:], get_address(memory) + PAGE_BYTES
    writer.settings = capture_writer.WriterSettings(get_address(settings))
    writer.descriptors = capture_writer.WriterDescriptors(get_address(descriptors))
    writer.buffer, write_pages = get_address(memory), get_function(capture_writer.write_local_pages)
    get_function(capture_writer.open_local_writer)(writer)
    try:
        for copy in section.copies:
            with copy.source() as read_into:
                for offset, page_count, first_page in _split_runs(copy):
                    read_into(block[: page_count * PAGE_BYTES], offset)
                    _check_error(write_pages(writer, address, page_count, first_page))
    finally:
        error = get_function(capture_writer.close_local_writer)(writer)
    _check_error(error)


def _split_runs(copy: PlannedCopy) -> Iterator[tuple[int, int, int]]:
    """Yield each block's offset in the source, its count of pages, and its index in the section."""
    for run in copy.runs:
        for index in range(0, run.page_count, _BLOCK_PAGE_COUNT):
            offset = run.offset + copy.shift + index * PAGE_BYTES
            yield offset, min(_BLOCK_PAGE_COUNT, run.page_count - index), run.first_page + index


def _check_error(result: int) -> None:
    if result:
        raise OSError(-result, f"cannot store the pages of an image: {os.strerror(-result)}")
