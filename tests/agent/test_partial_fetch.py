"""A load pulls the pieces of a bundle, and only the pages that it asks for."""

import asyncio
from unittest.mock import Mock

import pytest

from tests.agent.caches import NodePair, capture_pages, create_pages, damage_page
from tideover.agent.cache.partial_fetch import PartialFetch
from tideover.paging.page_files import PageFiles
from tideover.paging.slots import MISSING, PAGE_BYTES

KEY = ("switch", 0)
CONTENTS = (create_pages(range(1, 101)), create_pages([0, 7, 200, 200]))


@pytest.fixture
def nodes(tmp_path):
    nodes = NodePair(tmp_path)
    nodes.target.settings.piece_count = len(CONTENTS)
    return nodes


def count_used_slots(cache):
    cache.page_store.index.collect_garbage()
    return cache.page_store.used_slots


def test_only_the_requested_pages_cross_the_link_and_none_is_kept(nodes):
    async def run():
        cache = nodes.target.cache
        async with PartialFetch(nodes.target, KEY, Mock()) as fetch:
            task = asyncio.create_task(fetch.fetch_pieces())
            await asyncio.sleep(0.01)  # The request precedes the capture.
            await capture_pages(nodes.source.cache, KEY, *CONTENTS)
            bundle = await task
            await fetch.fetch_pages({0: [6, 50], 1: [0, 1, 2, 3]})
            async with cache.open_pages(bundle) as descriptors:
                files = PageFiles(descriptors)
                assert files.load_pages(1, 0, 4) == CONTENTS[1]
                assert files.load_pages(0, 50, 1) == create_pages([51])
                assert list(files.get_locations(0)).count(MISSING) == 98
            assert nodes.target.received_bytes == sum(bundle.byte_counts) + 3 * PAGE_BYTES
        await asyncio.gather(*nodes.senders)
        assert (cache.bundles, nodes.target.events, count_used_slots(cache)) == ({}, [], 0)

    asyncio.run(run())


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_cancellation_and_a_corrupt_page_are_connection_errors(nodes, is_cancelled):
    async def run():
        original = await capture_pages(nodes.source.cache, KEY, *CONTENTS)
        async with PartialFetch(nodes.target, KEY, Mock()) as fetch:
            await fetch.fetch_pieces()
            fetch.cancel() if is_cancelled else damage_page(nodes.source.cache, original, 5)
            with pytest.raises(ConnectionError):
                await fetch.fetch_pages({0: [5]})
        await asyncio.gather(*nodes.senders, return_exceptions=True)
        assert count_used_slots(nodes.target.cache) == 0
        assert original.is_corrupt != is_cancelled

    asyncio.run(run())
