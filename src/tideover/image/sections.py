"""The page sections that a restore reads, and the page store that has their pages."""

import contextlib
import functools
import math
import mmap
import os
from array import array
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

from xxhash import xxh3_128_digest

from tideover.checkpoint.pages import ABSENT, DIGEST_BYTES, PAGE_BYTES, ZERO_PAGE, PageReader
from tideover.errors import CorruptDataError
from tideover.image.records import PageRun
from tideover.paging.page_files import PageFiles
from tideover.paging.slots import MISSING

# Gets the indices of digests by section. Returns the descriptors of a `PageFiles` with at least one
# of those pages. Without any index, it waits for the pages that are being fetched.
PageRequest = Callable[[dict[int, "array[int]"]], list[int]]


class SectionFile(NamedTuple):
    """A section is at the aligned `offset` of the file `descriptor`."""

    descriptor: int
    offset: int
    size: int


class PageSections(contextlib.ExitStack):
    """`store_descriptors` are those of a `PageFiles`. Only with `request_pages` may it lack pages.

    Attributes:
        store: Has the pages that the sections leave out.
    """

    def __init__(
        self,
        files: Sequence[SectionFile],
        store_descriptors: Sequence[int] = (),
        request_pages: PageRequest | None = None,
    ) -> None:
        super().__init__()
        self.files, self.store_descriptors = files, store_descriptors
        self.store = PageFiles(store_descriptors) if store_descriptors else None
        self._request_pages = request_pages
        self._supplied = self.enter_context(contextlib.ExitStack())
        self._readers = [
            PageReader(
                memoryview(mmap.mmap(file.descriptor, file.size, offset=file.offset)),
                functools.partial(self._load_pages, index) if self.store else None,
            )
            for index, file in enumerate(files)
        ]
        for index, reader in enumerate(self._readers) if self.store else ():
            assert self.store is not None
            if reader.stored_count == 0 and len(self.store.get_locations(index)) != len(
                reader.locations
            ):
                raise CorruptDataError(f"the page store has other pages than section {index}")

    def get_reader(self, run: PageRun) -> PageReader:
        """Return the section of `run`, or raise `CorruptDataError` if `run` exceeds it."""
        if not 0 <= run.section < len(self._readers):
            raise CorruptDataError(f"the image lacks its page section {run.section}")
        reader = self._readers[run.section]
        if not 0 <= run.first_page <= run.first_page + run.page_count <= reader.page_count:
            raise CorruptDataError(f"{run} exceeds a section of {reader.page_count} pages")
        return reader

    def request_pages(
        self, indices: dict[int, "array[int]"], find_missing: Callable[[], dict[int, "array[int]"]]
    ) -> None:
        """Have `store` get the pages of the digests `indices`, which may take several rounds.

        After each, `find_missing` returns those that are still missing.
        """
        previous_count = math.inf
        while count := sum(map(len, indices.values())):
            if self._request_pages is None or count >= previous_count:
                raise CorruptDataError(f"the page store lacks {count} pages of the image")
            self._replace_store(self._request_pages(indices))
            previous_count, indices = count, find_missing()

    def wait_for_fetch(self) -> None:
        """Make `store` have the pages that arrive without a request."""
        if self._request_pages is not None:
            self._replace_store(self._request_pages({}))

    def request_runs(self, runs: Iterable[PageRun]) -> None:
        """Make `store` have the pages of `runs`."""
        if self._request_pages is not None and self.store is not None:
            find_missing = functools.partial(self._find_missing, list(runs))
            self.request_pages(find_missing(), find_missing)

    def _replace_store(self, descriptors: list[int]) -> None:
        self._supplied.close()
        for descriptor in descriptors:
            self._supplied.callback(os.close, descriptor)
        self.store_descriptors, self.store = descriptors, PageFiles(descriptors)

    def _find_missing(self, runs: list[PageRun]) -> dict[int, "array[int]"]:
        assert self.store is not None
        missing: dict[int, array[int]] = {}
        for run in runs:
            reader, locations = self.get_reader(run), self.store.get_locations(run.section)
            for index in reader.sequence[run.first_page : run.first_page + run.page_count]:
                if (
                    index != ZERO_PAGE
                    and reader.locations[index] == ABSENT
                    and locations[index] == MISSING
                ):
                    missing.setdefault(run.section, array("I")).append(index)
        return missing

    def iterate_data(
        self, runs: Iterable[PageRun], includes_zeros: bool = False
    ) -> Iterator[tuple[int, memoryview]]:
        """Yield the offset and the verified bytes of each part of `runs`, valid until the next."""
        zero_page = memoryview(bytes(PAGE_BYTES))
        for run in runs:
            reader = self.get_reader(run)
            for offset, size, data in reader.iterate_runs(run.first_page, run.page_count):
                start = run.offset + offset
                if data is not None:
                    _verify_pages(reader, run.first_page + offset // PAGE_BYTES, data)
                    yield start, data
                elif includes_zeros:
                    for page_offset in range(start, start + size, PAGE_BYTES):
                        yield page_offset, zero_page

    def iterate_stream(
        self, run: PageRun, start: int, end: int
    ) -> Iterator[tuple[int, int, memoryview | None]]:
        """Read a range of a result of `Capture.add_stream`, after `request_runs`.

        Yield the offset, the size and the bytes, or None for zeros, of consecutive whole pages.
        """
        if not 0 <= start <= end <= run.page_count * PAGE_BYTES:
            raise CorruptDataError(f"bytes {start} to {end} exceed {run}")
        index, position = start // PAGE_BYTES, start - start % PAGE_BYTES
        part = PageRun(position, -(-end // PAGE_BYTES) - index, run.section, run.first_page + index)
        for offset, data in self.iterate_data([part]):
            if position < offset:
                yield position, offset - position, None
            yield offset, len(data), data
            position = offset + len(data)
        if position < end:
            yield position, end - position, None

    def write_runs(
        self, descriptor: int, runs: Iterable[PageRun], includes_zeros: bool = False
    ) -> None:
        """Write `runs` at their offsets in the file `descriptor`."""
        for offset, data in self.iterate_data(runs, includes_zeros):
            while data:
                byte_count = os.pwrite(descriptor, data, offset)
                offset, data = offset + byte_count, data[byte_count:]

    def _load_pages(self, section: int, first_index: int, page_count: int) -> memoryview:
        assert self.store is not None
        return self.store.load_pages(section, first_index, page_count)


def _verify_pages(reader: PageReader, first_page: int, data: memoryview) -> None:
    for page, offset in enumerate(range(0, len(data), PAGE_BYTES), first_page):
        start = reader.sequence[page] * DIGEST_BYTES
        if (
            xxh3_128_digest(data[offset : offset + PAGE_BYTES])
            != reader.digests[start : start + DIGEST_BYTES]
        ):
            raise CorruptDataError(f"page {page} of a section does not match its digest")
