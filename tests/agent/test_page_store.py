"""One node's page store: its index, its sharing, its budgets and its damage."""

import asyncio
import os
import random
from collections import Counter
from threading import Event
from unittest.mock import ANY

import numpy as np
import pytest

from tests.agent.caches import (
    add_bundle,
    capture_pages,
    create_context,
    create_pages,
    damage_page,
    read_pages,
    stage_pages,
)
from tideover.agent.cache.buffers import CacheTruncatedError
from tideover.agent.cache.bundles import GROWTH_PAGES
from tideover.agent.cache.cores import RankCores
from tideover.agent.cache.page_index import PageIndex, list_slots
from tideover.agent.cache.page_store import DEMAND_CAPTURE_COUNT
from tideover.agent.cache.spill import prepare_capture, shrink_cache
from tideover.paging.slots import DISK_SLOT, MIN_PACKED, PAGE_BYTES, SLOT_MASK
from tideover.protocol import events

STATIC_COUNT = CHANGED_COUNT = 1000


def create_state(step):
    """Runs of 100 static and of 100 changing pages alternate."""
    values = range(1, STATIC_COUNT + CHANGED_COUNT + 1)
    return create_pages(value + 10_000 * step * ((value - 1) // 100 % 2) for value in values)


def count_used_slots(cache):
    cache.page_store.index.collect_garbage()
    return cache.page_store.used_slots


def test_index_agrees_with_a_dictionary_when_digests_collide():
    """The first words have few values, so probe sequences are long and wrap around."""
    generator, index, held, counts, expected_ids = (
        random.Random(0),
        PageIndex(RankCores()),
        [],
        Counter(),
        {},
    )
    for _ in range(300):
        if held and generator.random() < 0.45:
            digests, ids = held.pop(generator.randrange(len(held)))
            index.release(ids)
            index.collect_garbage()
            counts -= Counter(digests)
            expected_ids = {key: value for key, value in expected_ids.items() if counts[key]}
        else:
            digests = [(generator.randrange(-40, 40), generator.randrange(50)) for _ in range(200)]
            held.append((digests, ids := index.add_references([np.array(digests)])[0]))
            counts.update(digests)
            assert [*map(expected_ids.setdefault, digests, ids)] == ids.tolist()
            assert len(set(expected_ids.values())) == len(expected_ids)


def test_threads_that_add_and_remove_the_same_digests_agree():
    generator, index, held = np.random.default_rng(0), PageIndex(RankCores()), []
    values = generator.integers(1, 1 << 62, (200_000, 2))
    for round_index in range(8):
        selection = np.arange(round_index * 20_000, (round_index + 3) * 20_000)
        arrays = index.add_references([values[selection]] * 8)
        assert all((ids == arrays[0]).all() for ids in arrays)
        assert len(np.unique(arrays[0])) == len(selection)
        if held:
            assert (held[0][20_000:] == arrays[0][:40_000]).all()
        with_slots = index.append_slots(index.memory, len(selection))
        index.add_locations(arrays[0], list_slots(with_slots))
        index.release_extents(with_slots)
        for ids in held:
            index.release(ids)
        index.collect_garbage()
        held = arrays
        assert index.memory.state.used_count == len(selection)


def test_checkpoints_and_ranks_share_pages_until_the_last_release(tmp_path):
    cache = create_context(tmp_path).cache

    async def run():
        first = await capture_pages(cache, ("a", 0), create_state(1), create_state(2))
        assert count_used_slots(cache) == STATIC_COUNT + 2 * CHANGED_COUNT
        second = await capture_pages(cache, ("b", 0), create_state(1), create_state(3))
        assert (first.pages.changed_count, second.pages.changed_count) == (None, CHANGED_COUNT)
        assert count_used_slots(cache) == STATIC_COUNT + 3 * CHANGED_COUNT
        cache.release(first.key)
        assert count_used_slots(cache) == STATIC_COUNT + 2 * CHANGED_COUNT
        assert await read_pages(cache, second) == [create_state(1), create_state(3)]
        cache.release(second.key)
        assert count_used_slots(cache) == 0

    asyncio.run(run())


def test_abandoned_capture_returns_its_slots_and_its_base(tmp_path):
    cache = create_context(tmp_path).cache

    async def run():
        base = await capture_pages(cache, ("a", 0), create_state(1))
        _, staging = await stage_pages(cache, ("b", 0), create_state(2))
        cache.release(base.key)
        assert await cache.verify(staging.base)
        staging.close()
        assert count_used_slots(cache) == 0

    asyncio.run(run())


@pytest.mark.parametrize("budget_pages", [1200, 2400])
def test_captures_stay_in_a_memory_that_holds_the_changed_pages(tmp_path, budget_pages):
    cache = create_context(tmp_path, budget_pages * PAGE_BYTES).cache
    cache.local_groups = {0}

    async def run():
        for step in range(1, 6):
            bundle = await capture_pages(cache, (str(step), 0), create_state(step))
            changed_ids = bundle.pages.ids[0].reshape(-1, 100)[1::2].ravel()
            assert step == 1 or cache.page_store.index.get_locations(changed_ids).max() < DISK_SLOT
            cache.release((str(step - 1), 0))
            await prepare_capture(cache)
            assert await read_pages(cache, bundle) == [create_state(step)]
            assert cache.pool.memory_bytes <= budget_pages * PAGE_BYTES

    asyncio.run(run())


def get_resident_bytes(cache):
    return os.fstat(cache.page_store.descriptors[0]).st_blocks * 512


def test_memory_file_does_not_grow_while_a_commit_is_pending(tmp_path):
    """Group 1 stands for the replica. With d = 0.5, the bundles take 2 + 2d states."""
    cache = create_context(tmp_path).cache
    cache.local_groups = {0}
    page_count = 4096

    def create_group_state(step, group):
        first_values = (1 + 10**6 * group, 1 + 10**6 * group + step * page_count)
        return create_pages(item + at for item in first_values for at in range(page_count // 2))

    async def run():
        for step in range(1, 5):
            await capture_pages(cache, (str(step), 0), create_group_state(step, 0))
            await capture_pages(cache, (str(step), 1), create_group_state(step, 1))
            resident_bytes = get_resident_bytes(cache)
            await prepare_capture(cache)
            assert step == 1 or get_resident_bytes(cache) == resident_bytes
            for group in (0, 1):
                cache.release((str(step - 1), group))
            await prepare_capture(cache)
            assert cache.page_store.index.memory.free_count >= page_count
        # The first bundles have no base, so d is estimated as 1 once.
        assert get_resident_bytes(cache) <= 4 * page_count * PAGE_BYTES

    asyncio.run(run())


def test_memory_file_has_no_reserve_for_the_repeated_pages_of_replicas(tmp_path):
    cache = create_context(tmp_path).cache
    cache.local_groups = {0}
    states = [create_pages(range(first, first + 512)) * 8 for first in (1, 1001)]

    async def run():
        for group, state in enumerate(states):
            await capture_pages(cache, ("a", group), state)
        await prepare_capture(cache)
        assert get_resident_bytes(cache) <= len(states[0]) + 2 * 512 * PAGE_BYTES

    asyncio.run(run())


def test_memory_file_shrinks_after_a_peak(tmp_path):
    """The static pages of the later captures are above those of group 1, at the file's end."""
    cache = create_context(tmp_path).cache
    cache.local_groups = {0}

    async def run():
        await capture_pages(cache, ("peak", 1), create_pages(range(10**6, 10**6 + 8192)))
        for step in range(1, DEMAND_CAPTURE_COUNT + 3):
            bundle = await capture_pages(cache, (str(step), 0), create_state(step))
            cache.release((str(step - 1), 0))
            cache.release(("peak", 1))
            await prepare_capture(cache)
            assert await read_pages(cache, bundle) == [create_state(step)]
            assert step > DEMAND_CAPTURE_COUNT or get_resident_bytes(cache) > 8192 * PAGE_BYTES
        assert get_resident_bytes(cache) == cache.pool.page_memory_bytes == 4096 * PAGE_BYTES
        assert not cache.pool.page_disk_bytes

    asyncio.run(run())


def test_concurrent_reservations_share_the_growth_of_the_memory_file(tmp_path):
    cache = create_context(tmp_path).cache
    cache.pool.update_budget()
    cache.cores.choose_share_count = lambda: 1
    page_count = 8 * GROWTH_PAGES

    async def run():
        await asyncio.gather(*(cache.reserve_slots(page_count) for _ in range(3)))

    asyncio.run(run())
    assert page_count <= cache.page_store.index.memory.free_count
    # Two calls can see another's growth as used, and can each exceed the target by one step.
    assert get_resident_bytes(cache) <= (page_count + 4 * GROWTH_PAGES) * PAGE_BYTES


def test_scattered_free_slots_are_reused_before_the_memory_file_grows(tmp_path):
    """Each step changes a random half of the pages, so the runs of free slots are short."""
    cache = create_context(tmp_path).cache
    cache.local_groups = {0}
    generator, values = np.random.default_rng(0), np.arange(1, 2049)

    async def run():
        for step in range(1, 11):
            values[generator.random(len(values)) < 0.5] += len(values)
            state = create_pages(values.tolist())
            bundle = await capture_pages(cache, (str(step), 0), state)
            cache.release((str(step - 1), 0))
            await prepare_capture(cache)
            assert await read_pages(cache, bundle) == [state]
            assert get_resident_bytes(cache) <= 2 * len(state)

    asyncio.run(run())


def test_reader_keeps_the_slots_that_a_shrinking_cache_has_vacated(tmp_path):
    cache = create_context(tmp_path).cache

    async def run():
        bundle = await capture_pages(cache, ("a", 0), create_state(1))
        cache.pool.memory_budget_bytes = 0
        async with cache.open_pages(bundle) as (_, memory_descriptor):
            await shrink_cache(cache)
            await capture_pages(cache, ("a", 1), create_state(2))
            assert os.pread(memory_descriptor, 2000 * PAGE_BYTES, 0) == create_state(1)
        await shrink_cache(cache)
        assert cache.pool.memory_bytes == os.fstat(memory_descriptor).st_size == 0
        assert await read_pages(cache, cache.bundles[bundle.key]) == [create_state(1)]

    asyncio.run(run())


@pytest.mark.parametrize("budget_bytes", [0, 1 << 30])
def test_damaged_page_ends_the_bundles_that_share_it_but_no_later_one(tmp_path, budget_bytes):
    context = create_context(tmp_path, budget_bytes)
    cache = context.cache

    async def run():
        other = await capture_pages(cache, ("a", 1), create_pages([5]))
        base = await capture_pages(cache, ("a", 0), create_state(1))
        running_capture = await stage_pages(cache, ("b", 0), create_state(2))
        context.events.clear()
        damage_page(cache, base, 0)
        assert not await cache.verify(base)
        await add_bundle(cache, ("b", 0), *running_capture)
        assert context.events == [events.BundleCorrupt(key) for key in (("a", 0), ("b", 0))]
        later = await capture_pages(cache, ("c", 0), create_state(3))
        assert await read_pages(cache, later) == [create_state(3)]
        assert await cache.verify(other)

    asyncio.run(run())


def test_shrinking_cache_moves_the_pages_of_an_unfinished_fetch(tmp_path):
    cache = create_context(tmp_path).cache

    async def run():
        bundle = await capture_pages(cache, ("a", 0), create_state(1))
        del cache.bundles[bundle.key]
        cache.pool.memory_budget_bytes = 0
        await shrink_cache(cache)
        assert cache.pool.page_memory_bytes == 0
        assert await read_pages(cache, bundle) == [create_state(1)]

    asyncio.run(run())


def test_cancelled_verification_keeps_its_bundle_until_its_threads_end(tmp_path, monkeypatch):
    context, has_started, may_continue = create_context(tmp_path), Event(), Event()
    cache = context.cache
    verify_pages = cache.page_store.verify_pages

    def verify_later(*arguments):
        has_started.set()
        may_continue.wait()
        return verify_pages(*arguments)

    async def run():
        task = asyncio.create_task(
            cache.verify(await capture_pages(cache, ("a", 0), create_state(1)))
        )
        await asyncio.to_thread(has_started.wait)
        task.cancel()
        await asyncio.wait([task])
        cache.release(("a", 0))
        assert count_used_slots(cache) == STATIC_COUNT + CHANGED_COUNT
        may_continue.set()
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
        await asyncio.sleep(0)
        assert count_used_slots(cache) == 0

    monkeypatch.setattr(cache.page_store, "verify_pages", verify_later)
    try:
        asyncio.run(run())
    finally:
        may_continue.set()


@pytest.mark.parametrize("budget_bytes", [0, 1 << 30], ids=["disk", "memory"])
@pytest.mark.parametrize("has_base", [True, False])
def test_capture_with_a_damaged_static_page_is_no_copy(tmp_path, budget_bytes, has_base):
    """Without a base the capture copies the page, but the index keeps the earlier slot."""
    context, content = create_context(tmp_path, budget_bytes), create_pages(range(1, 1001))
    cache, keys = context.cache, [("a", 0 if has_base else 1), ("b", 0)]

    async def run():
        damage_page(cache, await capture_pages(cache, keys[0], content), 999)
        context.events.clear()
        await capture_pages(cache, keys[1], content)
        assert context.events == list(map(events.BundleCorrupt, keys))
        bundle = await capture_pages(cache, ("c", 0), content)
        assert isinstance(context.events[-1], events.BundleReady)
        assert await read_pages(cache, bundle) == [content]

    asyncio.run(run())


def test_capture_is_announced_if_it_moves_to_the_disk_during_its_verification(tmp_path):
    context, has_started, may_continue = create_context(tmp_path), Event(), Event()
    cache = context.cache
    verify_pages = cache.page_store.verify_pages

    def verify_later(ids):
        has_started.set()
        may_continue.wait()
        return verify_pages(ids)

    async def run():
        await capture_pages(cache, ("a", 0), create_state(1))
        cache.page_store.verify_pages = verify_later
        task = asyncio.create_task(capture_pages(cache, ("b", 0), create_state(2)))
        await asyncio.to_thread(has_started.wait)
        cache.pool.memory_budget_bytes = 0
        await shrink_cache(cache)
        assert [event.key for event in context.events] == [("a", 0)]
        may_continue.set()
        assert await task is not cache.bundles["b", 0]
        assert context.events[1:] == [events.BundleReady(("b", 0), ANY)]

    try:
        asyncio.run(run())
    finally:
        may_continue.set()


def create_compressible_pages(page_count):
    """Repetitions of every period and length, between random bytes."""
    generator, pages = random.Random(page_count), []
    for _ in range(page_count):
        page, max_length = b"", generator.choice([4, 20, 300, 3000])
        while len(page) < PAGE_BYTES:
            literals = generator.randbytes(generator.randrange(1, max_length))
            page += (literals * 5000)[: generator.randrange(8 * max_length)]
        pages.append(page[:PAGE_BYTES])
    return b"".join(pages)


def test_node_without_a_disk_compresses_its_static_pages_to_make_room(tmp_path):
    cache, static = (
        create_context(tmp_path, 4000 * PAGE_BYTES).cache,
        create_compressible_pages(2000),
    )
    cache.local_groups, cache.pool.has_disk = {0}, False

    async def run():
        for step in range(1, 4):
            content = static + create_pages(range(step * 1000, (step + 1) * 1000))
            bundle = await capture_pages(cache, (str(step), 0), content)
            cache.release((str(step - 1), 0))
            await prepare_capture(cache)
            assert await read_pages(cache, bundle) == [content]
        assert count_used_slots(cache) < 2400
        cache.pool.has_disk = True
        for budget_pages in (2600, 600, 0):
            cache.pool.memory_budget_bytes = budget_pages * PAGE_BYTES
            await shrink_cache(cache)
            assert cache.pool.page_memory_bytes <= budget_pages * PAGE_BYTES
            assert await read_pages(cache, cache.bundles[bundle.key]) == [content]

    asyncio.run(run())


@pytest.mark.parametrize("byte", [b"\0", b"\x1f", b"\xf0", b"\xff"])
def test_damaged_compressed_pages_are_found(tmp_path, byte):
    cache = create_context(tmp_path).cache
    store = cache.page_store

    async def run():
        bundle = await capture_pages(cache, ("a", 0), create_compressible_pages(300))
        store.compress_pages(bundle.pages.ids[0])
        assert await cache.verify(bundle)
        locations = store.index.get_locations(bundle.pages.ids[0])
        for slot in np.unique(locations[locations >= MIN_PACKED] & SLOT_MASK):
            os.pwrite(store.descriptors[0], byte * 2000, slot * PAGE_BYTES + slot % 50)
        assert not await cache.verify(bundle)

    asyncio.run(run())


def test_truncated_memory_file_ends_the_node(tmp_path):
    cache = create_context(tmp_path).cache

    async def run():
        await capture_pages(cache, ("a", 0), create_state(1))
        os.ftruncate(cache.page_store.descriptors[0], PAGE_BYTES)
        with pytest.raises(CacheTruncatedError):
            cache.pin(("a", 0))

    asyncio.run(run())
