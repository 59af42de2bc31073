"""The slots of a first capture are allocated before its freeze, and no replica takes them."""

import asyncio
import threading
from unittest.mock import Mock

from tests.agent.test_resources import UNIT, SimulatedNode
from tideover.agent import resources
from tideover.agent.cache.buffers import BufferPool
from tideover.agent.cache.bundles import BundleCache
from tideover.paging.slots import PAGE_BYTES


def test_node_prepares_until_it_has_slots_for_its_grown_ranks(tmp_path, monkeypatch):
    """The ranks have more than a quarter of the free memory."""
    node = SimulatedNode(tmp_path, monkeypatch)
    monkeypatch.setattr(resources, "MIN_AWAITED_GROWTH_BYTES", 10 * UNIT)
    memory = node.context.cache.page_store.index.memory

    async def run():
        for node.size, expected in [(5, False), (100, True), (400, True), (400, False)]:
            assert memory.free_count * PAGE_BYTES < 400 * UNIT
            await node.sample_once()
            assert node.resources.is_preparing == expected
        assert memory.free_count * PAGE_BYTES >= 400 * UNIT

    asyncio.run(run())


def test_fetch_waits_for_a_capture_that_still_allocates(tmp_path, monkeypatch):
    async def run():
        cache = BundleCache(BufferPool(64 << 20, str(tmp_path)), Mock())
        may_allocate, take_slots = threading.Event(), cache.page_store.take_slots
        monkeypatch.setattr(
            cache.page_store, "take_slots", lambda count: may_allocate.wait() and take_slots(count)
        )
        capture = asyncio.create_task(cache.open_staging(0, 100))
        fetch = asyncio.create_task(cache.wait_for_captures(600))
        await asyncio.wait([fetch], timeout=0.1)
        has_waited = not fetch.done()
        may_allocate.set()
        staging = await capture
        await asyncio.wait([fetch], timeout=0.1)
        assert has_waited
        assert not fetch.done()
        staging.close()
        await fetch

    asyncio.run(run())
