"""The page store's two files, as the process that restores a bundle sees them."""

import itertools
import mmap
import os
from collections.abc import Sequence

from tideover.errors import CorruptDataError
from tideover.paging.kernel import store_io
from tideover.paging.library import get_function
from tideover.paging.slots import PAGE_BYTES
from tideover.support.libc import get_address

_MIN_BUFFER_BYTES = 2 << 20


class PageFiles:
    """`descriptors` are the location table, the memory file and, if the node has it, the disk file.

    The table has 64-bit words: the piece count, each piece's page count, and all their locations.
    """

    def __init__(self, descriptors: Sequence[int]) -> None:
        table_descriptor, self.memory_descriptor, *disk_descriptors = descriptors
        table = memoryview(mmap.mmap(table_descriptor, 0, flags=mmap.MAP_PRIVATE)).cast("q")
        bounds = list(itertools.accumulate(table[1 : 1 + table[0]], initial=1 + table[0]))
        self.table_offsets = [bound * table.itemsize for bound in bounds]  # Of each piece.
        self._locations = [table[start:end] for start, end in itertools.pairwise(bounds)]
        self._buffer: bytearray | mmap.mmap = bytearray()
        self._files = files = store_io.Files.create()
        files.memory_descriptor = self.memory_descriptor
        files.disk_descriptor = disk_descriptors[0] if disk_descriptors else -1
        if byte_count := os.fstat(self.memory_descriptor).st_size:
            self._memory = mmap.mmap(self.memory_descriptor, byte_count)
            files.memory_address = get_address(self._memory)

    def get_locations(self, piece_index: int) -> memoryview:
        """Return the location of each digest of a piece's section."""
        return self._locations[piece_index]

    def read_pages(self, locations: memoryview, target_address: int) -> None:
        """Copy the pages of writable `locations` to the aligned `target_address`, unverified."""
        arguments = (get_address(locations), len(locations), target_address)
        if error := get_function(store_io.read_pages)(self._files, *arguments):
            raise CorruptDataError(f"a page of the cache cannot be read: {os.strerror(-error)}")

    def load_pages(self, piece_index: int, first_index: int, page_count: int) -> memoryview:
        """Return the pages of consecutive digests of a piece's section, until the next call."""
        if len(self._buffer) < (size := page_count * PAGE_BYTES):
            self._buffer = mmap.mmap(-1, max(size, _MIN_BUFFER_BYTES), flags=mmap.MAP_PRIVATE)
        locations = self._locations[piece_index][first_index : first_index + page_count]
        self.read_pages(locations, get_address(self._buffer))
        return memoryview(self._buffer)[:size]
