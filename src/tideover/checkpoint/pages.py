"""A sequence of 4 KiB pages, stored by digest.

A section has, in this order and little-endian:

- the stored pages, each distinct page once;
- the XXH3-128 digest of each distinct page;
- for each digest the index of its stored page, or `ABSENT` if a page store has the page;
- for each page of the sequence the index of its digest, or `ZERO_PAGE`;
- the counts of stored pages, digests and pages of the sequence, and the magic.

So a page store can leave pages out, and no reference to the sequence changes.
"""

import struct
from array import array
from collections.abc import Callable, Iterator

from xxhash import xxh3_128_digest

from tideover.errors import CorruptDataError

PAGE_BYTES = 4096
DIGEST_BYTES = 16
ABSENT = ZERO_PAGE = 0xFFFF_FFFF
MAGIC = b"TDPAGES\x03"  # The last byte is the format version.
_INDEX_BYTES = 4
_TRAILER = struct.Struct("<QQQ8s")
_ZERO_DIGEST = xxh3_128_digest(bytes(PAGE_BYTES))
_BLOCK_PAGE_COUNT = 128  # A block is hashed while it is in the L2 cache.


def compute_section_bound(page_count: int) -> int:
    """Return the largest size of a section for a sequence of `page_count` pages."""
    return page_count * (PAGE_BYTES + DIGEST_BYTES + 2 * _INDEX_BYTES) + _TRAILER.size


class PageWriter:
    """Writes a section into `buffer`, which has at least `compute_section_bound` bytes."""

    def __init__(self, buffer: memoryview) -> None:
        self._buffer = buffer
        self._indices = {_ZERO_DIGEST: ZERO_PAGE}
        self._sequence = array("I")

    def add_pages(
        self, read_into: Callable[[memoryview, int], None], offset: int, page_count: int
    ) -> None:
        """Append `page_count` pages from `offset`. `read_into(view, offset)` fills a view."""
        buffer, indices, append = self._buffer, self._indices, self._sequence.append
        for first_page in range(0, page_count, _BLOCK_PAGE_COUNT):
            stored_count = len(indices) - 1
            start = stored_count * PAGE_BYTES
            end = start + min(_BLOCK_PAGE_COUNT, page_count - first_page) * PAGE_BYTES
            read_into(buffer[start:end], offset + first_page * PAGE_BYTES)
            for source in range(start, end, PAGE_BYTES):
                page = buffer[source : source + PAGE_BYTES]
                index = indices.setdefault(xxh3_128_digest(page), stored_count)
                append(index)
                if index == stored_count:
                    if (target := index * PAGE_BYTES) != source:
                        buffer[target : target + PAGE_BYTES] = page
                    stored_count += 1

    def finish(self) -> int:
        """Write the tables, and return the section's size."""
        del self._indices[_ZERO_DIGEST]
        count = len(self._indices)
        offset = count * PAGE_BYTES
        for table in (
            b"".join(self._indices),
            array("I", range(count)).tobytes(),
            self._sequence.tobytes(),
            _TRAILER.pack(count, count, len(self._sequence), MAGIC),
        ):
            self._buffer[offset : offset + len(table)] = table
            offset += len(table)
        return offset


class PageReader:
    """Reads `section`. `fetch_page(digest)` returns a page that the section leaves out."""

    def __init__(
        self, section: memoryview, fetch_page: Callable[[bytes], memoryview] | None = None
    ) -> None:
        if len(section) < _TRAILER.size or section[-len(MAGIC) :] != MAGIC:
            raise CorruptDataError(f"a page section does not end with {MAGIC!r}")
        stored_count, digest_count, self.page_count, _ = _TRAILER.unpack(section[-_TRAILER.size :])
        digest_offset = stored_count * PAGE_BYTES
        location_offset = digest_offset + digest_count * DIGEST_BYTES
        sequence_offset = location_offset + digest_count * _INDEX_BYTES
        expected_size = sequence_offset + self.page_count * _INDEX_BYTES + _TRAILER.size
        if len(section) != expected_size:
            raise CorruptDataError(
                f"a page section has {len(section)} bytes, expected {expected_size}"
            )
        self._pages = section[:digest_offset]
        self._digests = section[digest_offset:location_offset]
        self._locations = section[location_offset:sequence_offset].cast("I")
        self._sequence = section[sequence_offset : -_TRAILER.size].cast("I")
        self._fetch_page = fetch_page

    def iterate_runs(
        self, first_page: int, page_count: int
    ) -> Iterator[tuple[int, int, memoryview | None]]:
        """Yield each run's byte offset from `first_page`, size, and data or None for zeros."""
        if not 0 <= first_page <= first_page + page_count <= self.page_count:
            raise CorruptDataError(
                f"pages {first_page} to {first_page + page_count} exceed a section"
                f" of {self.page_count} pages"
            )
        indices = self._sequence[first_page : first_page + page_count]
        start = 0
        while start < page_count:
            end, data = start + 1, None
            if indices[start] == ZERO_PAGE:
                while end < page_count and indices[end] == ZERO_PAGE:
                    end += 1
            elif (location := self._get_location(indices[start])) == ABSENT:
                data = self._fetch_absent_page(indices[start])
            else:
                while (
                    end < page_count
                    and indices[end] != ZERO_PAGE
                    and self._get_location(indices[end]) == location + end - start
                ):
                    end += 1
                data = self._pages[location * PAGE_BYTES : (location + end - start) * PAGE_BYTES]
            if data is not None and len(data) != (end - start) * PAGE_BYTES:
                raise CorruptDataError(f"page {first_page + start} is outside its section")
            yield start * PAGE_BYTES, (end - start) * PAGE_BYTES, data
            start = end

    def _get_location(self, index: int) -> int:
        try:
            return self._locations[index]
        except IndexError:
            raise CorruptDataError(f"a page section has no digest with index {index}") from None

    def _fetch_absent_page(self, index: int) -> memoryview:
        digest = bytes(self._digests[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES])
        if self._fetch_page is None:
            raise CorruptDataError(f"a page section leaves out the page {digest.hex()}")
        return self._fetch_page(digest)
