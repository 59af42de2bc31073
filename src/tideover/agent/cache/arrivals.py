"""A bundle whose pages are still arriving, from which a load can already start."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping, Sequence

import numpy as np

from tideover.agent.cache.bundle_pages import Batch, split_batches
from tideover.agent.cache.bundles import Bundle, BundleCache
from tideover.paging.slots import MISSING

POLL_SECONDS = 0.02
# A load goes on when this share of the pages that it lacks has arrived, and at least this count.
ROUND_SHARE, MIN_ROUND_PAGES = 1 / 3, 4096


class Arrival:
    """One fetch from a peer.

    Attributes:
        bundle: It has the verified pieces, and is valid until the fetch ends. None before that.
    """

    def __init__(
        self,
        cache: BundleCache,
        count_remaining: Callable[[], int],
        prioritize_batches: Callable[[list[Batch]], None],
    ) -> None:
        self.bundle: Bundle | None = None
        self._cache = cache
        self._count_remaining, self._prioritize_batches = count_remaining, prioritize_batches
        self._has_started, self._has_ended = asyncio.Event(), asyncio.Event()
        self._has_failed = False

    def start_pages(self, bundle: Bundle) -> None:
        """The fetch has ordered the pages of `bundle`."""
        self.bundle = bundle
        self._has_started.set()

    def end_fetch(self, *, is_complete: bool) -> None:
        """The cache holds the bundle now if `is_complete`."""
        self._has_failed = not is_complete
        self._has_ended.set()
        self._has_started.set()

    async def pin_bundle(self) -> Bundle | None:
        """Wait for the pieces. Return None if the fetch has ended by then."""
        await self._has_started.wait()
        if self.bundle is None or self._has_ended.is_set():
            return None
        self.bundle.reference_count += 1
        return self.bundle

    async def wait_for_pages(self, indices: Mapping[int, Sequence[int]]) -> None:
        """Wait for some of the digests `indices`, by piece index, or for all pages if it is empty.

        Raises:
            ConnectionError: The fetch has failed.
        """
        assert self.bundle is not None
        pages, cache = self.bundle.pages, self._cache
        arrays = [np.asarray(indices.get(at, ()), np.int32) for at in range(len(pages.ids))]
        requested_count, remaining_count = sum(map(len, arrays)), self._count_remaining()

        def count_missing() -> int:
            id_arrays = (ids[item] for ids, item in zip(pages.ids, arrays, strict=True))
            locations = map(cache.page_store.index.get_locations, id_arrays)
            return sum(int(np.count_nonzero(item == MISSING)) for item in locations)

        if not requested_count:
            await self._has_ended.wait()
        elif 2 * requested_count < remaining_count:  # The load of all others waits for these.
            selections = await cache.run_table_work(lambda: pages.select_missing_among(arrays))
            self._prioritize_batches(split_batches(selections, 1))
            requested_count = 1
        else:
            round_count = max(MIN_ROUND_PAGES, ROUND_SHARE * remaining_count)
            while self._count_remaining() > remaining_count - round_count and await self._poll():
                pass
        while await cache.run_table_work(count_missing) >= requested_count:
            if not await self._poll():
                break
        if self._has_failed:
            raise ConnectionError("the fetch has failed")

    async def _poll(self) -> bool:
        """Wait briefly, and return whether the fetch is still running."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._has_ended.wait(), POLL_SECONDS)
        return not self._has_ended.is_set()
