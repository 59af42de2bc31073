"""Downloads pages from the packs of a stored bundle, and verifies each of them."""

import contextlib
import functools
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tideover.checkpoint.pages import PAGE_BYTES
from tideover.errors import CorruptDataError
from tideover.paging import hash_pages
from tideover.protocol.identifiers import BundleKey
from tideover.store.pack_blocks import BLOCK_PAGES, decompress_block, list_block_slices
from tideover.store.pack_plan import group_indices
from tideover.store.packs import Digests, Indices, Pack, PackStore, find_digests, locate_pages
from tideover.store.verified_reads import repeat_failed_read

# A new request costs less than reading through a longer gap.
MAX_GAP_PAGES = 4 * BLOCK_PAGES

Pages = NDArray[np.uint8]
"""One aligned row for each page."""
AcceptPages = Callable[[Indices, Pages, Indices], None]
"""Gets indices of requested digests, a buffer, and their rows in it. It may get a page again."""


class PageRange(NamedTuple):
    """One request. The digest `digest_indices[i]` is that of the page `page_indices[i]`."""

    pack: Pack
    page_indices: Indices
    digest_indices: Indices


def _hash_rows(pages: Pages, rows: Indices) -> Digests:
    return np.frombuffer(hash_pages(pages.ctypes.data, len(pages)), np.int64).reshape(-1, 2)[rows]


class StoredPages:
    """The pages of one bundle. Methods block, and raise `StoreError` or `CorruptDataError`.

    If `may_substitute` returns True, an equal page of another checkpoint replaces a damaged one.
    """

    def __init__(
        self, store: PackStore, key: BundleKey, may_substitute: Callable[[], bool] = lambda: True
    ) -> None:
        self._store, self._key, self._may_substitute = store, key, may_substitute
        self._read_other_packs = functools.cache(lambda: store.read_other_packs(key))
        self._packs: list[Pack] = []

    def find_ranges(self, digests: Digests) -> list[PageRange]:
        """Return the requests that download the pages with `digests`, none of which is zero."""
        if not len(digests):
            return []
        with contextlib.suppress(CorruptDataError):
            if self._packs:
                return self._select_ranges(self._packs, digests)

        def read_tables() -> list[PageRange]:
            self._packs = self._store.read_packs(self._key, self._store.list_names(self._key))
            return self._select_ranges(self._packs, digests)

        try:
            return repeat_failed_read(self._store.store, read_tables)
        except CorruptDataError:
            if not self._may_substitute():
                raise
            return self._select_ranges(self._packs + self._read_other_packs(), digests)

    def download_range(
        self, page_range: PageRange, accept_pages: AcceptPages, pace: Callable[[int], None]
    ) -> None:
        """Pass on the verified pages. `pace` is called with the size of each downloaded part."""
        pack, page_indices, digest_indices = page_range
        accepted_count = 0

        def download_rest() -> None:
            nonlocal accepted_count
            first_index, last_index = (page_indices[[accepted_count, -1]] // BLOCK_PAGES).tolist()
            start = first_index * BLOCK_PAGES
            for pages in self._read_blocks(pack, range(first_index, last_index + 1), pace):
                selected = slice(accepted_count, np.searchsorted(page_indices, start + len(pages)))
                rows = page_indices[selected] - start
                actual = _hash_rows(pages, rows)
                if (is_wrong := (actual != pack.digests[start + rows]).any(axis=1)).any():
                    index = is_wrong.argmax()
                    raise CorruptDataError(
                        f"{self._store.get_object_key(pack)} in the store does not match its "
                        f"digests: page {start + rows[index]} has {actual[index].tobytes().hex()}"
                    )
                accept_pages(digest_indices[selected], pages, rows)
                start, accepted_count = start + len(pages), accepted_count + len(rows)

        try:
            repeat_failed_read(self._store.store, download_rest)
        except CorruptDataError:
            if not self._may_substitute():
                raise
            digests, indices = (
                pack.digests[page_indices],
                np.arange(accepted_count, len(page_indices)),
            )
            for source in (pack, *self._packs, *self._read_other_packs()):
                source_indices = find_digests(source.digests, digests[indices])
                found = PageRange(source, source_indices, digest_indices[indices])
                indices = indices[~self._download_intact_pages(found, accept_pages, pace)]
                if not len(indices):
                    return
            raise

    def _download_intact_pages(
        self, page_range: PageRange, accept_pages: AcceptPages, pace: Callable[[int], None]
    ) -> NDArray[np.bool_]:
        """Return which pages were accepted. A page index of -1 means that the pack lacks it."""
        pack, page_indices, digest_indices = page_range
        block_indices, is_accepted = page_indices // BLOCK_PAGES, np.zeros(len(page_indices), bool)
        for index in np.unique(block_indices[block_indices >= 0]).tolist():
            with contextlib.suppress(CorruptDataError):
                (pages,) = self._read_blocks(pack, range(index, index + 1), pace)
                selected = np.flatnonzero(block_indices == index)
                actual = _hash_rows(pages, page_indices[selected] % BLOCK_PAGES)
                selected = selected[(actual == pack.digests[page_indices[selected]]).all(axis=1)]
                accept_pages(digest_indices[selected], pages, page_indices[selected] % BLOCK_PAGES)
                is_accepted[selected] = True
        return is_accepted

    def _select_ranges(self, packs: list[Pack], digests: Digests) -> list[PageRange]:
        pack_indices, page_indices = locate_pages(packs, digests)
        if missing_count := np.count_nonzero(pack_indices < 0):
            raise CorruptDataError(
                f"{self._store.get_directory(self._key)} in the store does not match its pieces: "
                f"no valid pack has {missing_count} of their pages"
            )
        ranges = []
        for pack, indices in zip(packs, group_indices(pack_indices, len(packs)), strict=True):
            ordered = indices[np.argsort(page_indices[indices], kind="stable")]
            starts = np.flatnonzero(np.diff(page_indices[ordered]) > MAX_GAP_PAGES) + 1
            parts = np.split(ordered, starts)
            ranges += [PageRange(pack, page_indices[part], part) for part in parts if len(part)]
        return ranges

    def _read_blocks(
        self, pack: Pack, indices: range, pace: Callable[[int], None]
    ) -> Iterator[Pages]:
        """Yield the pages of each block, in one reused buffer."""
        memory = np.empty((2 * BLOCK_PAGES + 1) * PAGE_BYTES, np.uint8)
        aligned = memory[-memory.ctypes.data % PAGE_BYTES :]
        page_buffer, frame_buffer = np.split(aligned, [BLOCK_PAGES * PAGE_BYTES])
        stream, data = filter(len, self._store.stream_blocks(pack, indices[0])), memory[:0]
        slices = list_block_slices(len(pack.digests))
        for index in indices:
            pages = page_buffer[: (slices[index].stop - slices[index].start) * PAGE_BYTES]
            byte_count = pack.get_block_offset(index + 1) - pack.get_block_offset(index)
            block = unfilled = pages if byte_count == len(pages) else frame_buffer[:byte_count]
            while len(unfilled):
                if not len(data) and not len(data := np.frombuffer(next(stream, b""), np.uint8)):
                    raise CorruptDataError(
                        f"{self._store.get_object_key(pack)} in the store does not match its "
                        f"digests: it ends {len(unfilled)} bytes before the end of block {index}"
                    )
                size = min(len(data), len(unfilled))
                unfilled[:size] = data[:size]
                unfilled, data = unfilled[size:], data[size:]
            pace(byte_count)
            if block is not pages:
                pages[:] = 0  # The error for a damaged frame must not depend on earlier blocks.
                decompress_block(block.data, pages.data)
            yield pages.reshape(-1, PAGE_BYTES)
