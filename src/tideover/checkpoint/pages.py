"""A sequence of 4 KiB pages, stored by digest.

A section has, in this order and little-endian:

- the stored pages;
- XXH3-128 digests, of which a capture writes one for each page of the sequence;
- for each digest the index of its stored page, or `ABSENT` if a page store has the page;
- for each page of the sequence the index of its digest, or `ZERO_PAGE`;
- the counts of stored pages, digests and pages of the sequence, and the magic.

So a page store can leave pages out, and no reference to the sequence changes.
"""

import struct
from collections.abc import Callable, Iterator

from xxhash import xxh3_128_digest

from tideover.errors import CorruptDataError

PAGE_BYTES = 4096
DIGEST_BYTES = 16
ABSENT = ZERO_PAGE = 0xFFFF_FFFF
MAGIC = b"TDPAGES\x03"  # The last byte is the format version.
_INDEX_BYTES = 4
_TRAILER = struct.Struct("<QQQ8s")
ZERO_DIGEST = xxh3_128_digest(bytes(PAGE_BYTES))
_MAX_FETCHED_PAGES = 512


def compute_table_bytes(page_count: int) -> int:
    """Return the size of a section without its stored pages, if each page has its own digest."""
    return page_count * (DIGEST_BYTES + 2 * _INDEX_BYTES) + _TRAILER.size


def encode_trailer(stored_count: int, page_count: int) -> bytes:
    """Return the end of a section in which each page has its own digest."""
    return _TRAILER.pack(stored_count, page_count, page_count, MAGIC)


class PageReader:
    """Reads `section`, whose tables are `digests`, `locations` and `sequence`.

    `fetch_pages(first_index, count)` returns the absent pages of consecutive digests.
    """

    def __init__(
        self, section: memoryview, fetch_pages: Callable[[int, int], memoryview] | None = None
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
        self.digests = section[digest_offset:location_offset]
        self.locations = section[location_offset:sequence_offset].cast("I")
        self.sequence = section[sequence_offset : -_TRAILER.size].cast("I")
        self.stored_count: int = stored_count
        self._fetch_pages = fetch_pages

    def iterate_runs(
        self, first_page: int, page_count: int
    ) -> Iterator[tuple[int, int, memoryview | None]]:
        """Yield each run's byte offset from `first_page`, size, and data or None for zeros."""
        if not 0 <= first_page <= first_page + page_count <= self.page_count:
            raise CorruptDataError(
                f"pages {first_page} to {first_page + page_count} exceed a section"
                f" of {self.page_count} pages"
            )
        indices = self.sequence[first_page : first_page + page_count]
        start = 0
        while start < page_count:
            end, data = start + 1, None
            if indices[start] == ZERO_PAGE:
                while end < page_count and indices[end] == ZERO_PAGE:
                    end += 1
            elif (location := self._get_location(indices[start])) == ABSENT:
                while (
                    end < min(page_count, start + _MAX_FETCHED_PAGES)
                    and indices[end] == indices[start] + end - start
                    and self._get_location(indices[end]) == ABSENT
                ):
                    end += 1
                data = self._fetch_absent_pages(indices[start], end - start)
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
            return self.locations[index]
        except IndexError:
            raise CorruptDataError(f"a page section has no digest with index {index}") from None

    def _fetch_absent_pages(self, index: int, count: int) -> memoryview:
        if self._fetch_pages is None:
            digest = self.digests[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES]
            raise CorruptDataError(f"a page section leaves out the page {digest.hex()}")
        return self._fetch_pages(index, count)
