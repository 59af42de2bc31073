"""The format of a page section."""

import struct

import pytest
import xxhash
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from tests.image.sections import encode_section
from tideover.checkpoint import pages
from tideover.checkpoint.pages import PAGE_BYTES, PageReader
from tideover.errors import CorruptDataError


def create_pages(values):
    return b"".join(struct.pack("H", value).rjust(PAGE_BYTES, b"\0") for value in values)


def write_section(*parts):
    data = b"".join(parts)
    offsets = range(0, len(data), PAGE_BYTES)
    return memoryview(
        bytearray(encode_section([data[item : item + PAGE_BYTES] for item in offsets]))
    )


def read_pages(reader, first_page, page_count):
    result = bytearray()
    for offset, size, data in reader.iterate_runs(first_page, page_count):
        assert offset == len(result)
        result += bytes(size) if data is None else data
    return result


@settings(deadline=None, max_examples=50, derandomize=True, suppress_health_check=list(HealthCheck))
@given(st.lists(st.lists(st.integers(0, 6), max_size=20), max_size=4), st.integers(0, 300))
def test_reader_repeats_distinct_pages_and_fills_in_zero_pages(lists, distinct_count):
    lists = [*lists, range(distinct_count), *lists]
    parts = [create_pages(values) for values in lists]
    section, first_page = write_section(*parts), 0
    for values, part in zip(lists, parts, strict=True):
        assert read_pages(PageReader(section), first_page, len(values)) == part
        first_page += len(values)


def test_section_can_leave_out_a_page_that_a_store_has():
    first, second = create_pages([1]), create_pages([2])
    digests = [xxhash.xxh3_128_digest(page) for page in (first, second)]
    tables = struct.pack("<2I4I", pages.ABSENT, 0, 0, 1, pages.ZERO_PAGE, 0)
    trailer = struct.pack("<QQQ8s", 1, 2, 4, pages.MAGIC)
    section = memoryview(second + b"".join(digests) + tables + trailer)
    reader = PageReader(section, lambda *run: {(0, 1): memoryview(first)}[run])
    assert read_pages(reader, 0, 4) == create_pages([1, 2, 0, 1])
    with pytest.raises(CorruptDataError, match=f"leaves out the page {digests[0].hex()}"):
        read_pages(PageReader(section), 0, 4)


@pytest.mark.parametrize("part", [slice(0, 0), slice(0, -1), slice(4, None)])
def test_truncated_section_is_refused(part):
    with pytest.raises(CorruptDataError):
        PageReader(write_section(create_pages([1, 2]))[part])


@pytest.mark.parametrize("offset", [-36, -44])
def test_index_outside_the_section_is_refused(offset):
    section = write_section(create_pages([1, 2]))
    section[offset] = 9
    with pytest.raises(CorruptDataError):
        read_pages(PageReader(section), 0, 2)


def test_range_outside_the_sequence_is_refused():
    with pytest.raises(CorruptDataError, match="pages 1 to 3 exceed a section of 2 pages"):
        read_pages(PageReader(write_section(create_pages([1, 2]))), 1, 2)
