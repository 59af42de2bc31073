"""A load takes the pages of a running fetch."""

import asyncio
import threading
from unittest.mock import Mock

import numpy as np
import pytest

from tests.agent.caches import NodePair, capture_pages, create_pages, read_pages
from tideover.agent.cache import arrivals, bundle_pages
from tideover.agent.cache.bundle_pages import interleave_batches
from tideover.paging.slots import MISSING
from tideover.protocol.instructions import StartFetch

KEY, PAGE_COUNT = ("a", 0), 6000
CONTENT = create_pages(range(1, PAGE_COUNT + 1))


def test_all_pieces_advance_together():
    batches = [(0, "a"), (0, "b"), (0, "c"), (0, "d"), (1, "e"), (1, "f"), (2, "g")]
    assert "".join(name for _, name in interleave_batches(batches)) == "aebgcfd"


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_load_gets_pages_in_rounds_and_its_few_urgent_ones_first(
    tmp_path, monkeypatch, is_cancelled
):
    nodes, permits = NodePair(tmp_path), threading.Semaphore(0)
    cache, nodes.target.settings.piece_count = nodes.target.cache, 1
    receive_pages = cache.page_store.receive_pages

    def receive_with_permit(*arguments):
        permits.acquire()
        receive_pages(*arguments)

    def count_missing(bundle):
        return np.count_nonzero(
            cache.page_store.index.get_locations(bundle.pages.ids[0]) == MISSING
        )

    async def wait_for_pages(arrival, indices, permit_count):
        task = asyncio.create_task(arrival.wait_for_pages({0: indices}))
        while len(indices) == 1 and arrival._count_remaining() == PAGE_COUNT:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0)
        permits.release(permit_count)
        await task

    async def run():
        await capture_pages(nodes.source.cache, KEY, CONTENT)
        nodes.transfers.start_fetch(StartFetch(KEY, Mock(), None))
        fetch = asyncio.create_task(nodes.target.tasks.start.call_args.args[0])
        arrival = nodes.target.arrivals[KEY]
        bundle = await arrival.pin_bundle()
        await wait_for_pages(arrival, [PAGE_COUNT - 1], 3)
        await wait_for_pages(arrival, range(PAGE_COUNT), 10)
        assert 0 < count_missing(bundle) < 0.7 * PAGE_COUNT
        if is_cancelled:
            nodes.transfers.cancel_fetch(KEY)
        permits.release(100)
        (error,) = await asyncio.gather(arrival.wait_for_pages({}), return_exceptions=True)
        await asyncio.gather(fetch, *nodes.senders, return_exceptions=True)
        assert isinstance(error, ConnectionError) == is_cancelled
        assert is_cancelled or await read_pages(cache, cache.bundles[KEY]) == [CONTENT]
        cache.release(KEY)
        cache.release_leftover(0)
        assert bundle.list_views() == nodes.source.cache.bundles[KEY].list_views()
        cache.unpin(bundle)
        cache.page_store.index.collect_garbage()
        assert (cache.page_store.used_slots, nodes.target.arrivals) == (0, {})

    monkeypatch.setattr(cache.page_store, "receive_pages", receive_with_permit)
    monkeypatch.setattr(cache.cores, "count_even_shares", lambda _: 1)
    monkeypatch.setattr(bundle_pages, "MAX_BATCH_PAGES", 256)
    monkeypatch.setattr(arrivals, "MIN_ROUND_PAGES", 1)
    asyncio.run(run())
