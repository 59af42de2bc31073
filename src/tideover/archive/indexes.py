"""Reads a rank's state out of its image, through the index that `job.run` has left there."""

import bisect
import functools
import os
from collections.abc import Callable, Iterable, Iterator

import msgspec
import numpy as np

from tideover.checkpoint.pages import PAGE_BYTES, PageReader
from tideover.errors import ConfigurationError, CorruptDataError
from tideover.image.records import Image, MemoryArea, MountFile, PageRun, SavedFile
from tideover.job.records import FORMAT_VERSION, INDEX_PATH, IndexedValue, StateIndex
from tideover.state.format import DATA_START, Array, Block, create_content
from tideover.state.memory import compute_reach, get_address, pack_block

# Takes an inode and a range. Yields the bytes that the job has written, by offset in the range.
FileReader = Callable[[int, int, int], Iterator[tuple[int, bytes]]]


class RankImage:
    """One rank of the group that `image` describes. `read_pages` takes a piece's index.

    Raises:
        ConfigurationError: The rank was not at a step boundary of `job.run`.
    """

    def __init__(
        self,
        image: Image,
        rank: int,
        read_pages: Callable[[int], PageReader],
        read_file: FileReader,
    ) -> None:
        self.image, self._rank, self._read_file = image, rank, read_file
        self._get_pages = functools.cache(read_pages)
        file_index = dict(image.links).get(os.fsencode(INDEX_PATH.format(rank=rank)))
        if file_index is None or not isinstance(file := image.files[file_index], SavedFile):
            raise ConfigurationError(f"rank {rank} has saved no state of job.run at this step")
        data = np.zeros(file.size, np.uint8)
        self._read_range(_sort_runs(file.pages), 0, data)
        try:
            self.index = msgspec.msgpack.decode(data.data, type=StateIndex)
        except msgspec.DecodeError as error:
            raise CorruptDataError(f"the index of rank {rank} is invalid: {error}") from error
        states = {process.pid: process.state for process in image.processes}
        if self.index.version != FORMAT_VERSION or not (state := states.get(self.index.pid)):
            raise CorruptDataError(f"the index of rank {rank} has no process, or another version")
        areas = state.address_space.areas
        self._runs = _sort_runs(run for area in areas for run in _list_area_runs(image, area))
        self._file_areas = [
            (area, file.reference.inode)
            for area in areas
            if area.is_shared and area.file is not None
            if isinstance(file := image.files[area.file], MountFile)
        ]

    def get_state(self) -> IndexedValue:
        """Raise `ConfigurationError`, which names the value, if the state cannot be encoded."""
        if isinstance(state := self.index.state, str):
            raise ConfigurationError(
                f"the state of rank {self._rank} at step {self.index.step} can only resume its "
                f"job: {state}"
            )
        return state

    def read_value(self, value: IndexedValue) -> memoryview:
        """Return the stored form of an encoded state."""
        content = create_content(value.prefix, value.header)
        for index, (block, source) in enumerate(value.blocks):
            target = content[DATA_START + block.data_offset :][: block.byte_count]
            if target.size != block.byte_count:
                raise CorruptDataError(f"the index of rank {self._rank} has an invalid block")
            if isinstance(source, bytes):
                target.data[:] = source
                if index in value.copied_addresses:
                    self._update_from_file(block, value.copied_addresses[index], target)
            elif not block.shape:
                self._read_range(self._runs, source + block.offset, target)
            else:
                span = np.zeros(compute_reach(block), np.uint8)
                self._read_range(self._runs, source + block.offset, span)
                pack_block(
                    block, get_address(span) - block.offset, get_address(content) + DATA_START
                )
        return content.data

    def _update_from_file(self, block: Block, address: int, target: Array) -> None:
        """If `block` is in a shared mapping of a job's file, give `target` that file's bytes."""
        start, size = address + block.offset, compute_reach(block)
        for area, inode in self._file_areas:
            if not area.start <= start <= area.end - size:
                continue
            spans = np.zeros(
                (2, size), np.uint8
            )  # The bytes, and whether the job has written each.
            for offset, data in self._read_file(inode, area.offset + start - area.start, size):
                spans[0, offset : offset + len(data)] = np.frombuffer(data, np.uint8)
                spans[1, offset : offset + len(data)] = 1
            packed = np.zeros((2, block.byte_count), np.uint8)
            for span, row in zip(spans, packed, strict=True):
                source_address = get_address(span) - block.offset
                pack_block(block, source_address, get_address(row) - block.data_offset)
            np.copyto(target, packed[0], where=packed[1].view(np.bool_))

    def _read_range(self, runs: list[PageRun], start: int, target: Array) -> None:
        """Fill `target`, which is zero, as is every page that `runs` lacks."""
        end = start + target.size
        first_index = max(bisect.bisect_right(runs, start, key=lambda run: run.offset) - 1, 0)
        for run in runs[first_index : bisect.bisect_left(runs, end, key=lambda run: run.offset)]:
            first_page = max(start - run.offset, 0) // PAGE_BYTES
            page_count = min(run.page_count, -((run.offset - end) // PAGE_BYTES)) - first_page
            if page_count <= 0:
                continue
            pages = self._get_pages(run.section)
            for offset, size, data in pages.iterate_runs(run.first_page + first_page, page_count):
                address = run.offset + first_page * PAGE_BYTES + offset
                low, high = max(address, start), min(address + size, end)
                if data is not None:
                    target.data[low - start : high - start] = data[low - address : high - address]


def _list_area_runs(image: Image, area: MemoryArea) -> list[PageRun]:
    """Return the pages by address. Those of a shared mapping are its file's or segment's."""
    file = image.files[area.file] if area.is_shared and area.file is not None else None
    if area.segment is not None:
        pages = {item.identifier: item.pages for item in image.system_v.segments}[area.segment]
    elif isinstance(file, SavedFile):
        pages = file.pages
    else:
        return area.pages
    runs = []
    for run in pages:
        start = max(run.offset, area.offset)
        end = min(run.offset + run.page_count * PAGE_BYTES, area.offset + area.end - area.start)
        if start < end:
            first_page = run.first_page + (start - run.offset) // PAGE_BYTES
            address, page_count = area.start + start - area.offset, (end - start) // PAGE_BYTES
            runs.append(PageRun(address, page_count, run.section, first_page))
    return runs


def _sort_runs(runs: Iterable[PageRun]) -> list[PageRun]:
    return sorted(runs, key=lambda run: run.offset)
