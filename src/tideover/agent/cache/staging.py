"""The free slots into which a group's ranks copy their changed pages during one capture."""

import mmap
import os
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

import numpy as np

from tideover.agent.cache.bundle_pages import BundlePages, open_page_section
from tideover.agent.cache.page_index import Extents, PageIds, count_slots
from tideover.agent.cache.page_store import PageStore
from tideover.checkpoint.pages import ABSENT
from tideover.support.libc import create_memory_file

if TYPE_CHECKING:
    from tideover.agent.cache.bundles import Bundle

_HEADER_BYTES = 16


class Staging:
    """Close it, or give it to a `Bundle`, only once no process can write to its slots.

    Attributes:
        descriptors: The table of extents, and the page store's files.
        base: A pinned bundle, whose pages the capture need not copy.
    """

    def __init__(
        self,
        store: PageStore,
        extents: Extents,
        base: "Bundle | None",
        handle_close: Callable[["Staging"], None],
    ) -> None:
        self.base = base
        self._store, self._extents, self._handle_close = store, extents, handle_close
        self.descriptors = [create_memory_file("tideover-extents"), *store.descriptors]
        os.ftruncate(self.descriptors[0], _HEADER_BYTES + extents.nbytes)
        with mmap.mmap(self.descriptors[0], 0) as table:
            table[:] = np.array([0, len(extents)], np.int64).tobytes() + extents.tobytes()

    @property
    def slot_count(self) -> int:
        """It is below the capture's bound if the node is short of room."""
        return count_slots(self._extents)

    def adopt_pages(self, pieces: Sequence[memoryview], pages: BundlePages) -> None:
        """Give `pages` the slots that the capture has filled, and clear them in `pieces`. Blocks.

        Raises:
            CacheError: The disk has deferred the error of a write.
        """

        def adopt_piece(ids: PageIds, piece: memoryview) -> int:
            if (reader := open_page_section(piece)) is None:
                return 0
            table = np.frombuffer(reader.locations, np.uint32)
            indices = np.flatnonzero(table != ABSENT)
            slots = table[indices].astype(np.int64)
            table[:] = ABSENT
            self._store.confirm_pages(ids[indices], slots)
            return len(indices)

        copied_count = sum(self._store.index.map_arrays(adopt_piece, pages.ids, pieces))
        pages.changed_count = copied_count if self.base else None

    def close(self) -> None:
        """Free the slots that hold no adopted page, and unpin the base."""
        if self.descriptors:
            os.close(self.descriptors[0])
            self.descriptors = []
            self._store.index.defer_extents(self._extents)
            self._handle_close(self)
