"""Captures the frozen process trees of a group."""

import contextlib
import errno
import os
import time
from collections.abc import Callable, Mapping, Sequence

from tideover.checkpoint.pages import PAGE_BYTES
from tideover.errors import RetryError
from tideover.filesystem.references import get_inode_path, prepare_snapshot
from tideover.image import arch, system_v
from tideover.image.attributes import save_attributes
from tideover.image.contents import PagePlan, ReadInto, open_descriptor
from tideover.image.context import ImageContext
from tideover.image.descriptor_budget import check_descriptor_budget
from tideover.image.descriptors.table import save_descriptors
from tideover.image.directories import save_directories
from tideover.image.files import FileTable
from tideover.image.hierarchy import read_last_pid, save_hierarchy
from tideover.image.mapping_locks import save_mapping_locks
from tideover.image.mappings import AddressSpaces
from tideover.image.page_writing import SectionTarget, SectionWriter
from tideover.image.records import (
    FORMAT_VERSION,
    Clocks,
    Image,
    MountFile,
    PageRun,
    ProcessState,
    encode_image,
)
from tideover.image.signals import save_signals
from tideover.image.state import Inspection
from tideover.image.threads import save_threads
from tideover.support.alignment import round_up
from tideover.tracing.queries import ProcessAnswers, make_dumpable, query_processes
from tideover.tracing.stopped import StoppedProcess

_SAVED_CLOCKS = (time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME, time.CLOCK_MONOTONIC_RAW)


class Capture:
    """All of an image except its pages. It is valid until the thaw, and holds no resource.

    Attributes:
        file_references: Each file of the mount that is open, mapped, bound or a working directory.
        page_counts: For each rank, the length of its sequence of pages.
        writer_counts: For each rank, how many extents can stay partly unused.
    """

    def __init__(
        self,
        context: ImageContext,
        image: Image,
        pages: PagePlan,
        undumpable: list[StoppedProcess],
        save_tracer_state: Callable[[], bytes],
    ) -> None:
        self._has_file_server = context.has_file_server
        references = {
            index: file.reference
            for index, file in enumerate(image.files)
            if isinstance(file, MountFile)
        }
        self.file_references = list(references.values())
        self._image, self._save_tracer_state, self._undumpable = (
            image,
            save_tracer_state,
            undumpable,
        )
        self._pages, self._writer = pages, SectionWriter(pages, undumpable)
        self.page_counts, self.writer_counts = pages.page_counts, self._writer.writer_counts
        self._metadata = b""
        self._shared_inodes = {
            references[area.file].inode
            for process in image.processes
            if process.state
            for area in process.state.address_space.areas
            if area.is_shared and area.file in references
        }

    def flush_mappings(self) -> None:
        """Write the dirty pages of shared mappings to the file server. syncfs(2) misses some."""
        for inode in self._shared_inodes:
            with open_descriptor(get_inode_path(inode), os.O_RDONLY) as descriptor:
                os.fsync(descriptor)
        if self._has_file_server:
            prepare_snapshot()

    def add_stream(self, section: int, read_into: ReadInto, byte_count: int) -> PageRun:
        """Add bytes that no process has to a rank's pages. The caller keeps the result."""
        ranges = [(0, round_up(byte_count, PAGE_BYTES))]
        (run,) = self._pages.add_ranges(section, lambda: contextlib.nullcontext(read_into), ranges)
        return run

    def write_pages(self, targets: Sequence[SectionTarget]) -> list[int]:
        """Write each rank's page section, and return their sizes."""
        return self._writer.write_sections(targets)

    def encode(self) -> bytes:
        """Return the group's metadata. The first call adds what can be no obstacle to a cut."""
        if not self._metadata:
            with make_dumpable(self._undumpable):
                self._image.tracer_state = self._save_tracer_state()
            self._metadata = encode_image(self._image)
        return self._metadata


def inspect_trees(context: ImageContext, stopped: Mapping[int, StoppedProcess]) -> Capture:
    """Describe the result of `Tracer.freeze`.

    Raises:
        RetryError: The trees are in a state that no image holds, and that can end.
        ProgramError: A process has a kind of object that no image holds.
    """
    pages = PagePlan(len(context.root_pids))
    answers = query_processes(stopped.values())
    undumpable = [process for pid, process in stopped.items() if not answers[pid].is_dumpable]
    with make_dumpable(undumpable):
        try:
            image, mapped_paths = _describe_trees(context, stopped, answers, pages)
        except OSError as error:
            if error.errno != errno.ENAMETOOLONG:
                raise
            raise RetryError(
                f"{os.fsdecode(error.filename)[:80]} in the sandbox leads to a file or directory"
                " whose path has 4096 bytes or more (PATH_MAX)"
            ) from None
    arguments = (context.saved_directories, answers, mapped_paths)
    return Capture(context, image, pages, undumpable, lambda: context.tracer.save_state(*arguments))


def _describe_trees(
    context: ImageContext,
    stopped: Mapping[int, StoppedProcess],
    answers: Mapping[int, ProcessAnswers],
    pages: PagePlan,
) -> tuple[Image, list[tuple[int, bytes]]]:
    """Return the image without the tracer's state, and the result of `AddressSpaces.list_paths`."""
    files = FileTable(context, pages)
    inspection = Inspection(context, pages, files)
    processes, live_processes = save_hierarchy(context, stopped, answers)
    links = save_directories(context.saved_directories, files)
    descriptions, tables = save_descriptors(live_processes, inspection)
    spaces = AddressSpaces(inspection)
    states = {
        inspected.pid: ProcessState(
            save_threads(inspected, context.tracer.affinities),
            spaces.save_address_space(inspected),
            tables[inspected.pid],
            save_signals(inspected),
            save_attributes(inspected, inspection),
            inspected.answers.runtime_descriptor_count,
        )
        for inspected in live_processes
    }
    for process in processes:
        process.state = states.get(process.pid)
    image = Image(
        version=FORMAT_VERSION,
        architecture=arch.ARCHITECTURE,
        register_layout=arch.read_register_layout(),
        root_pids=list(context.root_pids),
        last_pid=read_last_pid(),
        processes=processes,
        files=files.files,
        links=links,
        descriptions=descriptions,
        system_v=system_v.save_objects(pages),
        tracer_state=b"",
        clocks=Clocks(*map(time.clock_gettime_ns, _SAVED_CLOCKS)),
    )
    save_mapping_locks(image)
    check_descriptor_budget(image, {item.pid: item.label for item in live_processes})
    return image, spaces.list_paths()
