"""Copies between two caches over socket pairs."""

import asyncio

import numpy as np
import pytest

from tests.agent.caches import (
    NodePair,
    add_bundle,
    capture_pages,
    create_pages,
    damage_page,
    read_pages,
)
from tideover.agent.cache.cores import MIN_SHARE_COUNT
from tideover.protocol import events
from tideover.store.digests import PART_BYTES

PIECE = np.random.default_rng(0).bytes(9 * PART_BYTES + 11)
PAGE_COUNT = 5000
CONTENT = create_pages(range(1, PAGE_COUNT + 1))


@pytest.fixture
def nodes(tmp_path):
    return NodePair(tmp_path)


def test_pieces_cross_the_link_in_several_streams(nodes):
    async def run():
        copy, _ = await nodes.fetch(await add_bundle(nodes.source.cache, ("a", 0), [PIECE, b"b"]))
        assert copy.list_views() == [PIECE, b"b"]
        assert len(nodes.senders) == MIN_SHARE_COUNT

    asyncio.run(run())


@pytest.mark.parametrize("budgets", [(1 << 30, 1 << 30), (8 << 20, 1 << 30), (1 << 30, 8 << 20)])
def test_each_page_crosses_the_link_once(nodes, budgets):
    """Zeros, repeated pages, and pages of earlier checkpoints, other ranks and other groups."""
    changed = create_pages(-value % 9000 if value % 3 else value for value in range(1, 3001))

    async def run():
        for key, contents, expected_count in [
            (("a", 0), [CONTENT, create_pages([0, 7, 9001, 9001, 0])], PAGE_COUNT + 1),
            (("b", 0), [changed, CONTENT], 2000),
            (("b", 1), [create_pages([9002]) + changed, create_pages([0])], 1),
        ]:
            bundle = await capture_pages(nodes.source.cache, key, *contents)
            copy, page_count = await nodes.fetch(bundle)
            assert await read_pages(nodes.target.cache, copy) == contents
            assert page_count == expected_count
            assert nodes.target.events[-1] == nodes.source.events[-1]

    for node, budget_bytes in zip((nodes.source, nodes.target), budgets, strict=True):
        node.cache.pool.memory_budget_bytes = budget_bytes
    asyncio.run(run())


@pytest.mark.parametrize("budget_bytes", [0, 1 << 30], ids=["disk", "memory"])
def test_corrupt_page_of_the_receiver_is_reported_and_fetched_again(
    nodes, monkeypatch, budget_bytes
):
    """The verification waits for the transfer, which could otherwise replace the page at once."""
    source, target = nodes.source.cache, nodes.target.cache
    target.pool.memory_budget_bytes, verify_pages = budget_bytes, target.verify_pages

    async def verify_later(*arguments):
        await asyncio.gather(*nodes.senders)
        return await verify_pages(*arguments)

    async def run():
        old, _ = await nodes.fetch(await capture_pages(source, ("a", 0), CONTENT))
        damage_page(target, old, 5)
        monkeypatch.setattr(target, "verify_pages", verify_later)
        assert await nodes.fetch(await capture_pages(source, ("b", 0), CONTENT)) == (None, 0)
        _, corruption, failure = nodes.target.events
        assert (corruption, failure.cause) == (events.BundleCorrupt(old.key), "missing")
        new, page_count = await nodes.fetch(source.bundles["b", 0])
        assert (await read_pages(target, new), page_count) == ([CONTENT], 1)

    asyncio.run(run())


@pytest.mark.parametrize("is_in_page", [False, True])
def test_corruption_in_the_last_stream_is_reported_on_both_sides(nodes, is_in_page):
    async def run():
        if is_in_page:
            bundle = await capture_pages(nodes.source.cache, ("a", 0), CONTENT)
            damage_page(nodes.source.cache, bundle, PAGE_COUNT - 1)
        else:
            bundle = await add_bundle(nodes.source.cache, ("a", 0), [PIECE])
            bundle.get_view(0)[-1] ^= 1
        assert (await nodes.fetch(bundle))[0] is None
        (failure,) = nodes.target.events
        assert failure.cause == "corrupt"
        assert "wrong digest" in failure.message
        assert nodes.source.events.count(events.BundleCorrupt(bundle.key)) == 1

    asyncio.run(run())


def test_next_fetch_reuses_the_pages_of_a_cancelled_one(nodes, monkeypatch):
    store = nodes.target.cache.page_store

    def confirm_and_cancel(ids, slots):
        monkeypatch.undo()
        store.confirm_pages(ids, slots)
        nodes.transfers.cancel_fetch(("a", 0))

    async def run():
        monkeypatch.setattr(store, "confirm_pages", confirm_and_cancel)
        bundle = await capture_pages(nodes.source.cache, ("a", 0), CONTENT)
        assert (await nodes.fetch(bundle))[0] is None
        assert not nodes.target.events
        copy, page_count = await nodes.fetch(bundle)
        assert await read_pages(nodes.target.cache, copy) == [CONTENT]
        assert page_count < PAGE_COUNT
        nodes.target.cache.release(bundle.key)
        store.index.collect_garbage()
        assert store.used_slots == 0

    asyncio.run(run())
