"""The pages to which the pieces of a bundle refer. See `checkpoint.pages`."""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from tideover.agent.cache.page_index import ZERO_PAGE_ID, Digests, PageIds, PageIndex
from tideover.checkpoint.pages import PageReader
from tideover.checkpoint.piece import find_section
from tideover.paging.slots import MISSING

MIN_BATCH_PAGES = 256
MAX_BATCH_PAGES = 4096
# Streams take batches from one queue, so each should get several.
BATCHES_PER_SHARE = 4

Batch = tuple[int, PageIds]
"""The index of a piece, and indices of digests in it."""


def open_page_section(piece: memoryview) -> PageReader | None:
    """Return the piece's section if it leaves its pages to the page store."""
    if (section := find_section(piece, "pages")) is None:
        return None
    reader = PageReader(section)
    return None if reader.stored_count else reader


def get_page_digests(piece: memoryview) -> Digests:
    """Return a view of the digests of the pages that the page store has for `piece`."""
    reader = open_page_section(piece)
    return np.frombuffer(reader.digests if reader else b"", np.int64).reshape(-1, 2)


def split_batches(selections: Sequence[PageIds], share_count: int) -> list[Batch]:
    """Divide the digest indices of each piece, for `share_count` threads."""
    size = sum(map(len, selections)) // (BATCHES_PER_SHARE * share_count)
    size = min(max(size, MIN_BATCH_PAGES), MAX_BATCH_PAGES)
    return [
        (piece_index, indices[start : start + size])
        for piece_index, indices in enumerate(selections)
        for start in range(0, len(indices), size)
    ]


class BundlePages:
    """Holds a reference to each page, until every owner has called `release`.

    Attributes:
        ids: By piece, the page id of each digest.
        changed_count: The pages that the bundle's capture has copied, or None if it had no base.
    """

    def __init__(self, index: PageIndex) -> None:
        self.ids: list[PageIds] = []
        self.changed_count: int | None = None
        self.owner_count = 1
        self._index = index

    def add_pieces(self, pieces: Iterable[memoryview]) -> None:
        """Refer to the pages of verified pieces. Blocks."""
        for piece in pieces:
            self.ids.append(self._index.add_references(get_page_digests(piece)))

    def count_pages(self, piece_index: int) -> int:
        """Return how many pages of a piece are not zero."""
        return int(np.count_nonzero(self.ids[piece_index] != ZERO_PAGE_ID))

    def select_missing(self) -> list[PageIds]:
        """Like `select_distinct`, for the pages that the node lacks. Blocks."""
        return self.select_distinct(self._index.get_locations(ids) == MISSING for ids in self.ids)

    def select_distinct(self, masks: Iterable[np.ndarray] | None = None) -> list[PageIds]:
        """Return by piece one digest index for each distinct page in `masks` that is not zero."""
        masks = (ids != ZERO_PAGE_ID for ids in self.ids) if masks is None else masks
        id_count = max((int(ids.max(initial=0)) for ids in self.ids), default=0) + 1
        positions, selections = np.zeros(id_count, np.int32), []
        for ids, mask in zip(self.ids, masks, strict=True):
            indices = np.flatnonzero(mask).astype(np.int32)
            indices = indices[positions[ids[indices]] == 0]  # Not in an earlier piece.
            selected_ids = ids[indices]
            positions[selected_ids] = indices + 1
            selections.append(indices[positions[selected_ids] == indices + 1])
        return selections

    def iterate_ids(self, max_count: int) -> Iterator[PageIds]:
        """Yield all page ids, at most `max_count` at a time."""
        for ids in self.ids:
            yield from (ids[start : start + max_count] for start in range(0, len(ids), max_count))

    def is_complete(self) -> bool:
        """Return whether the node has every page. Blocks."""
        return all(map(self._index.has_pages, self.ids))

    def release(self) -> None:
        """End one owner's use."""
        self.owner_count -= 1
        if not self.owner_count:
            for ids in self.ids:
                self._index.release(ids)
