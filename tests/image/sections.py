"""A page store for captures, and page sections that hold their own pages."""

import contextlib
import os
import struct
from array import array

from xxhash import xxh3_128_digest

from tideover.checkpoint.pages import ABSENT, MAGIC, PAGE_BYTES, ZERO_PAGE
from tideover.image.page_writing import (
    BaseDigests,
    FreeSlots,
    SectionTarget,
    compute_section_bound,
)
from tideover.image.sections import PageSections, SectionFile
from tideover.paging.slots import DISK_SLOT, MAX_EXTENT_PAGES
from tideover.support.libc import create_memory_file

ZEROS = bytes(PAGE_BYTES)


def encode_section(pages):
    """Return a section that has each distinct page of the list `pages` once."""
    indices = {page: index for index, page in enumerate(dict.fromkeys(filter(ZEROS.__ne__, pages)))}
    tables = array("I", [*range(len(indices)), *(indices.get(page, ZERO_PAGE) for page in pages)])
    trailer = struct.pack("<QQQ8s", len(indices), len(indices), len(pages), MAGIC)
    return b"".join([*indices, *map(xxh3_128_digest, indices), tables.tobytes(), trailer])


def create_sections(capture, store):
    return list(map(encode_section, store.write_pages(capture)))


class RecordingStore:
    """Verifies each capture, and makes it the base of the next.

    Attributes:
        copied_count: The pages that the last capture has copied.
    """

    def __init__(self):
        self.copied_count = 0
        self._bases = {}  # The digests and the pages of each section.

    def write_pages(self, capture, extents=None):
        """Return the pages of each section. `extents` has each first slot and count of pages."""
        if extents is None:
            count = sum(capture.page_counts) // MAX_EXTENT_PAGES + sum(capture.writer_counts)
            extents = [(index * MAX_EXTENT_PAGES, MAX_EXTENT_PAGES) for index in range(count)]
        with contextlib.ExitStack() as stack:

            def create_file(data, size):
                stack.callback(os.close, descriptor := create_memory_file("test"))
                os.write(descriptor, data)
                os.ftruncate(descriptor, max(size, len(data)))
                return descriptor

            table = struct.pack("2q", 0, len(extents))
            table += b"".join(struct.pack("2I", *extent) for extent in extents)
            slot_count = max((sum(item) for item in extents if item[0] < DISK_SLOT), default=0)
            memory, disk = create_file(b"", slot_count * PAGE_BYTES), create_file(b"", 0)
            slots, targets = FreeSlots(create_file(table, 0), memory, disk), []
            for index, page_count in enumerate(capture.page_counts):
                digests = b"".join(self._bases.get(index, ((), ()))[0])
                base = BaseDigests(create_file(bytes(5000) + digests, 0), 5000, len(digests) // 16)
                descriptor = create_file(b"\xee" * compute_section_bound(page_count), 0)
                targets.append(SectionTarget(descriptor, slots, base))
            sizes, self.copied_count = capture.write_pages(targets), 0
            return [
                self._read_pages(*item)
                for item in zip(range(len(sizes)), targets, sizes, strict=True)
            ]

    def _read_pages(self, section_index, target, size):
        section, count = os.pread(target.descriptor, size, 0), size // 24 - 1
        assert section[24 * count :] == struct.pack("<QQQ8s", 0, count, count, MAGIC)
        digests = [section[16 * index : 16 * index + 16] for index in range(count)]
        tables = array("I", section[16 * count : 24 * count])
        known_pages = dict(zip(*self._bases.get(section_index, ((), ())), strict=True))
        known_pages[xxh3_128_digest(ZEROS)], pages = ZEROS, []
        for index, (digest, slot) in enumerate(zip(digests, tables[:count], strict=True)):
            if slot == ABSENT:
                page = known_pages[digest]
            else:
                descriptor = target.slots.disk if slot >= DISK_SLOT else target.slots.memory
                page = os.pread(descriptor, PAGE_BYTES, slot % DISK_SLOT * PAGE_BYTES)
                assert page != ZEROS
                assert xxh3_128_digest(page) == digest
                self.copied_count += 1
            assert tables[count + index] == (ZERO_PAGE if page == ZEROS else index)
            pages.append(page)
        self._bases[section_index] = digests, pages
        return pages


@contextlib.contextmanager
def open_sections(sections):
    """Yield the `PageSections` of a list of sections that hold their own pages."""
    with contextlib.ExitStack() as stack:
        files = []
        for section in sections:
            stack.callback(os.close, descriptor := create_memory_file("test"))
            files.append(
                SectionFile(descriptor, PAGE_BYTES, os.pwrite(descriptor, section, PAGE_BYTES))
            )
        yield stack.enter_context(PageSections(files))
