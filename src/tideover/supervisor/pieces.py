"""The ranks' pieces of a sandbox's bundle.

Each has the section "pages" of its rank's process tree. The first also has the sections "image",
"mpi" and "group", which describe the whole group.
"""

import itertools
import mmap
from collections.abc import Sequence

import msgspec

from tideover.checkpoint.piece import PieceLabel, PieceReader, PieceWriter, compute_piece_bound
from tideover.errors import CorruptDataError
from tideover.image.capture import Capture
from tideover.image.page_writing import BaseDigests, FreeSlots, SectionTarget, compute_section_bound
from tideover.image.records import PageRun
from tideover.image.sections import PageRequest, PageSections, SectionFile
from tideover.paging.slots import MAX_EXTENT_PAGES
from tideover.supervisor.messages import GroupSettings, WritePieces
from tideover.supervisor.streams import LinePosition


class GroupState(msgspec.Struct, frozen=True):
    """What the supervisor itself knows. Before the launch, a bundle has no other section.

    Attributes:
        first_runtime_descriptor: That of the launch. The ranks' client has it in its memory.
        steps: The step word of each rank.
        is_at_boundary: Each rank has exited, or waits at a step boundary.
        message_pages: The payload streams of the section "mpi", for the ranks that have one.
    """

    is_launched: bool
    first_runtime_descriptor: int
    steps: tuple[int, ...]
    line_positions: tuple[LinePosition, ...]
    stdin_offset: int = 0  # Of a piped standard input.
    step_count: int = 0
    is_at_boundary: bool = True
    message_pages: tuple[PageRun, ...] = ()


class GroupWriter:
    """The frozen state of a group, whose pages are not copied yet."""

    def __init__(self, state: GroupState, capture: Capture | None, mpi_state: bytes) -> None:
        self._capture = capture
        self._sections = {"group": msgspec.msgpack.encode(state), "mpi": mpi_state}
        page_counts = capture.page_counts if capture else [0] * len(state.steps)
        first, *others = map(compute_section_bound, page_counts)
        self.slot_bound = (
            sum(page_counts) + MAX_EXTENT_PAGES * sum(capture.writer_counts) if capture else 0
        )
        image_bytes = len(capture.encode()) if capture else 0
        first_bound = compute_piece_bound(first, image_bytes, *map(len, self._sections.values()))
        self.byte_bounds = (first_bound, *map(compute_piece_bound, others))

    def write_pieces(
        self,
        settings: GroupSettings,
        request: WritePieces,
        descriptors: Sequence[int],
        bases: Sequence[BaseDigests],
    ) -> tuple[int, ...]:
        """Fill the buffers and the slots of `descriptors`. Return the pieces' sizes."""
        count = len(self.byte_bounds)
        writers = [
            PieceWriter(buffer, _create_label(settings, request.checkpoint_id, index), request.step)
            for index, buffer in enumerate(_map_buffers(descriptors[:count], self.byte_bounds))
        ]
        if self._capture:
            slots = FreeSlots(*descriptors[count:])
            pairs = itertools.zip_longest(descriptors[:count], bases)
            targets = [SectionTarget(descriptor, slots, base) for descriptor, base in pairs]
            byte_counts = self._capture.write_pages(targets)
            for writer, byte_count in zip(writers, byte_counts, strict=True):
                writer.end_section("pages", byte_count)
            writers[0].add_section("image", self._capture.encode())
        for name, data in self._sections.items():
            writers[0].add_section(name, data)
        return tuple(writer.finish() for writer in writers)


class GroupReader:
    """Raises `CorruptDataError` for another checkpoint's piece."""

    def __init__(
        self,
        settings: GroupSettings,
        checkpoint_id: str,
        descriptors: Sequence[int],
        byte_counts: Sequence[int],
    ) -> None:
        self._page_descriptors = descriptors[len(byte_counts) :]
        self._descriptors = descriptors = descriptors[: len(byte_counts)]
        self._pieces = [
            PieceReader(buffer, _create_label(settings, checkpoint_id, index))
            for index, buffer in enumerate(_map_buffers(descriptors, byte_counts))
        ]
        self.step = self._pieces[0].step
        if any(piece.step != self.step for piece in self._pieces):
            raise CorruptDataError(f"checkpoint {checkpoint_id} has pieces of different steps")
        self.state = msgspec.msgpack.decode(self.get_section("group"), type=GroupState)

    def get_section(self, name: str) -> bytes:
        """Return a section that describes the whole group."""
        return bytes(self._pieces[0].sections[name])

    def open_sections(self, request_pages: PageRequest | None) -> PageSections:
        """Return the pages of each rank."""
        files = [
            SectionFile(descriptor, *piece.section_ranges["pages"])
            for descriptor, piece in zip(self._descriptors, self._pieces, strict=True)
        ]
        return PageSections(files, self._page_descriptors, request_pages)


def _create_label(settings: GroupSettings, checkpoint_id: str, index: int) -> PieceLabel:
    return PieceLabel(settings.job_id, checkpoint_id, settings.group, index)


def _map_buffers(descriptors: Sequence[int], byte_counts: Sequence[int]) -> list[memoryview]:
    """Each mapping lasts until its last view is dropped."""
    pairs = zip(descriptors, byte_counts, strict=True)
    return [memoryview(mmap.mmap(descriptor, byte_count)) for descriptor, byte_count in pairs]
