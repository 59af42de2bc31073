"""The pages to which the pieces of a bundle refer. See `checkpoint.pages`."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

import msgspec
import numpy as np

from tideover.agent.cache.page_index import Digests, PageIds, PageIndex, Positions
from tideover.checkpoint.pages import PAGE_BYTES, ZERO_DIGEST, PageReader
from tideover.checkpoint.piece import find_section
from tideover.errors import CorruptDataError
from tideover.protocol.steps import Stage, get_stage

MIN_BATCH_PAGES = 256
MAX_BATCH_PAGES = 4096
# Streams take batches from one queue, so each should get several, unless those get smaller than
# `EFFICIENT_BATCH_PAGES`. The interpreter's work for a batch equals the transfer of 100 pages.
BATCHES_PER_SHARE, EFFICIENT_BATCH_PAGES = 4, 2048
_ZERO_WORD = np.frombuffer(ZERO_DIGEST, np.int64)[0]

Batch = tuple[int, Positions]
"""The index of a piece, and indices of digests in it."""


class _Steps(msgspec.Struct):
    """The part of `supervisor.pieces.GroupState` that the agent reads."""

    steps: tuple[int, ...]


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


def has_returned(first_piece: memoryview) -> bool:
    """Return whether a bundle's ranks have ended the last step of `job.run`."""
    if (section := find_section(first_piece, "group")) is None:
        return False
    try:
        return Stage.RETURNED in map(get_stage, msgspec.msgpack.decode(section, type=_Steps).steps)
    except (msgspec.DecodeError, ValueError) as error:
        raise CorruptDataError(f"the section 'group' of a piece is invalid: {error}") from error


def count_page_runs(piece: memoryview) -> int:
    """Return how many of the piece's pages are neither zero nor equal to the preceding one."""
    words = get_page_digests(piece)[:, 0]
    is_counted = words != _ZERO_WORD
    is_counted[1:] &= words[1:] != words[:-1]
    return int(np.count_nonzero(is_counted))


def split_batches(selections: Sequence[Positions], share_count: int) -> list[Batch]:
    """Divide the digest indices of each piece, for `share_count` threads."""
    share_pages = sum(map(len, selections)) // share_count
    size = max(share_pages // BATCHES_PER_SHARE, min(share_pages, EFFICIENT_BATCH_PAGES))
    size = min(max(size, MIN_BATCH_PAGES), MAX_BATCH_PAGES)
    return [
        (piece_index, batch)
        for piece_index, indices in enumerate(selections)
        if len(indices)
        for batch in np.array_split(indices, max(1, round(len(indices) / size)))
    ]


def interleave_batches(batches: list[Batch]) -> list[Batch]:
    """Order `batches` so that all pieces advance together, and their ranks can load at once."""
    totals, counts = Counter(index for index, _ in batches), Counter[int]()

    def get_share(batch: Batch) -> float:
        counts[batch[0]] += 1
        return (counts[batch[0]] - 0.5) / totals[batch[0]]

    return sorted(batches, key=get_share)


class BundlePages:
    """Holds a reference to each page, until every owner has called `release`.

    Attributes:
        ids: By piece, the page id of each digest.
        state_bytes: The size of the pages that are not zero, repeated or not.
        changed_count: The pages that the bundle's capture has copied, or None if it had no base.
    """

    def __init__(self, index: PageIndex) -> None:
        self.ids: list[PageIds] = []
        self.changed_count: int | None = None
        self.state_bytes = 0
        self.owner_count = 1
        self._index = index
        index.holders.add(self)

    def add_pieces(self, pieces: Iterable[memoryview]) -> None:
        """Refer to the pages of verified pieces. Blocks."""
        id_arrays = self._index.add_references(list(map(get_page_digests, pieces)))
        counts = self._index.map_arrays(np.count_nonzero, id_arrays)
        self.state_bytes += int(sum(counts)) * PAGE_BYTES
        self.ids += id_arrays

    def select_stored(self, piece_index: int) -> Positions:
        """Return the digest indices of a piece's distinct pages that are not zero."""
        return self._index.select_distinct([self.ids[piece_index]])[0]

    def count_stored(self) -> list[int]:
        """Return the length of `select_stored` for each piece. Blocks."""
        indices = range(len(self.ids))
        return self._index.map_arrays(lambda _, at: len(self.select_stored(at)), self.ids, indices)

    def select_missing(self) -> list[Positions]:
        """Like `select_distinct`, for the pages that the node lacks. Blocks."""
        return self._index.select_by_presence(self.ids, is_present=False)

    def select_missing_among(self, indices: Sequence[Positions]) -> list[Positions]:
        """Like `select_missing`, among the digests `indices` of each piece. Blocks."""
        id_arrays = [ids[item] for ids, item in zip(self.ids, indices, strict=True)]
        positions = self._index.select_by_presence(id_arrays, is_present=False)
        return [item[selected] for item, selected in zip(indices, positions, strict=True)]

    def select_present(self) -> list[Positions]:
        """Like `select_distinct`, for the pages that the node has. Blocks."""
        return self._index.select_by_presence(self.ids, is_present=True)

    def select_distinct(self) -> list[Positions]:
        """Return by piece one digest index for each of the bundle's pages that is not zero."""
        return self._index.select_distinct(self.ids)

    def iterate_ids(self, max_count: int) -> Iterator[PageIds]:
        """Yield all page ids, at most `max_count` at a time."""
        for ids in self.ids:
            yield from (ids[start : start + max_count] for start in range(0, len(ids), max_count))

    def is_complete(self) -> bool:
        """Return whether the node has every page. Blocks."""
        return all(self._index.map_arrays(self._index.has_pages, self.ids))

    def release(self) -> None:
        """End one owner's use."""
        self.owner_count -= 1
        if not self.owner_count:
            self._index.holders.remove(self)
            for ids in self.ids:
                self._index.release(ids)
