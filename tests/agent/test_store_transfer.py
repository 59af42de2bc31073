"""Downloads from a store that fails, and bundles that wait on disk for their upload."""

import asyncio
import errno
import functools
import os
import random
from unittest.mock import Mock

import pytest

from tests.agent import caches
from tideover.agent.cache.buffers import get_capacity
from tideover.agent.cache.spill import spill_bundle
from tideover.agent.cache.store_transfer import StoreFetch, TransferCancelledError, Upload
from tideover.errors import CorruptDataError, StoreError
from tideover.store.digests import PART_BYTES
from tideover.store.location import open_store
from tideover.store.throttle import TokenBucket
from tideover.support.tasks import run_in_thread

KEY = ("1-0-5", 0)
PIECES = [random.Random(size).randbytes(size) for size in (2 * PART_BYTES + 11, 1000)]
CONTENTS = [caches.create_pages(values) for values in (range(1200), [0, 3, 3, 0, 5000], [0])]
BUNDLE_CAPACITY = sum(get_capacity(len(piece)) for piece in PIECES)


def create_context(directory, memory_budget_bytes=1 << 30):
    context = caches.create_context(directory, memory_budget_bytes)
    context.store = open_store(str(directory), "job", create=True)
    return context


async def capture_bundle(cache, key=KEY):
    return await caches.add_bundle(cache, key, PIECES)


async def upload_and_fetch(context, bundle):
    await Upload(context, bundle, TokenBucket(None)).run()
    fetch = StoreFetch(context, KEY)
    await fetch.run(lambda entries: None)
    return [fetch.buffers[index].view[: len(piece)] for index, piece in enumerate(PIECES)]


def interrupt_streams(store, byte_count):
    """Make each stream fail after `byte_count` bytes. Return the list of the sizes read."""
    sizes, get_object = [], functools.cache(store.get)

    def get_stream(key, offset):
        data = memoryview(get_object(key))[offset:]
        if data[:byte_count]:
            sizes.append(len(data[:byte_count]))
            yield data[:byte_count]
        if len(data) >= byte_count:
            raise StoreError("the connection was reset")

    store.get_stream = get_stream
    return sizes


@pytest.mark.parametrize("byte_count", [1000, PART_BYTES + 1])
def test_interrupted_download_reads_each_byte_once(tmp_path, byte_count):
    async def run():
        return await upload_and_fetch(context, await capture_bundle(context.cache))

    context = create_context(tmp_path)
    sizes = interrupt_streams(context.store, byte_count)
    assert asyncio.run(run()) == PIECES
    assert sum(sizes) == sum(map(len, PIECES))
    context.report_store_error.assert_called()


async def upload_pages(context):
    bundle = await caches.capture_pages(context.cache, KEY, *CONTENTS)
    await Upload(context, bundle, TokenBucket(None)).run()


async def fetch_pages(context):
    fetch = StoreFetch(context, KEY)
    await fetch.run(lambda entries: None)
    return await caches.read_pages(context.cache, fetch)


def test_pages_survive_the_store_and_interrupted_downloads(tmp_path):
    asyncio.run(upload_pages(create_context(tmp_path)))
    context = create_context(tmp_path, PART_BYTES)
    interrupt_streams(context.store, 100_001)
    assert asyncio.run(fetch_pages(context)) == CONTENTS


def test_download_skips_the_blocks_that_the_node_has(tmp_path):
    async def run():
        bundle = await caches.capture_pages(source.cache, KEY, b"".join(pages))
        await Upload(source, bundle, TokenBucket(None)).run()
        known = (page for index, page in enumerate(pages) if index not in (600, 1700, 4000))
        await caches.capture_pages(target.cache, ("1-0-4", 0), b"".join(known))
        assert await fetch_pages(target) == [b"".join(pages)]

    pages = [caches.create_pages([value]) for value in range(1, 8 * 512 - 50)]
    source, target = create_context(tmp_path), create_context(tmp_path)
    target.inbound = Mock()
    asyncio.run(run())
    assert sum(call.args[0] for call in target.inbound.consume.call_args_list) < 4.1 * PART_BYTES


@pytest.mark.parametrize(
    "damage", [lambda data: data[:-1], lambda data: data + b"0", lambda data: b"0" + data[1:]]
)
def test_damaged_pages_in_the_store_are_refused(tmp_path, damage):
    asyncio.run(upload_pages(create_context(tmp_path)))
    path = next(tmp_path.rglob("*.pages"))
    path.write_bytes(damage(path.read_bytes()))
    with pytest.raises(CorruptDataError, match="does not match"):
        asyncio.run(fetch_pages(create_context(tmp_path)))


@pytest.mark.parametrize("damaged_offset", [None, 0, 5, 300])
def test_static_pages_are_compressed_and_verified(tmp_path, damaged_offset):
    async def upload_static_pages():
        context = create_context(tmp_path)
        await caches.capture_pages(context.cache, ("1-0-4", 0), content)
        bundle = await caches.capture_pages(context.cache, KEY, content)
        await Upload(context, bundle, TokenBucket(None)).run()

    sparse = b"".join((b"%d" % index).ljust(4096, b"\0") for index in range(1200))
    content = (
        sparse[: 2 * PART_BYTES] + caches.create_pages(range(1, 513)) + sparse[2 * PART_BYTES :]
    )
    asyncio.run(upload_static_pages())
    (path,) = tmp_path.rglob("*.pages")
    data = bytearray(path.read_bytes())
    assert PART_BYTES < len(data) < 1.1 * PART_BYTES
    context = create_context(tmp_path)
    if damaged_offset is None:
        interrupt_streams(context.store, 100_001)
        assert asyncio.run(fetch_pages(context)) == [content]
    else:
        data[damaged_offset : damaged_offset + 8] = b"corrupt!"
        path.write_bytes(data)
        with pytest.raises(CorruptDataError, match="does not match its digests"):
            asyncio.run(fetch_pages(context))


@pytest.mark.parametrize("offset", [0, 4096, -40, -16], ids=["digest", "group", "header", "magic"])
def test_damaged_piece_is_not_uploaded(tmp_path, offset):
    async def run():
        bundle = await caches.capture_pages(context.cache, KEY, CONTENTS[1], step_word=1)
        bundle.get_view(0)[offset : offset + 8] = b"corrupt!"
        await Upload(context, bundle, TokenBucket(None)).run()

    context = create_context(tmp_path)
    with pytest.raises(CorruptDataError):
        asyncio.run(run())
    assert not any(key.endswith((".piece", ".json")) for key in context.store.list_keys(""))


def test_damaged_page_is_not_uploaded(tmp_path):
    async def run():
        bundle = await caches.capture_pages(context.cache, KEY, *CONTENTS)
        caches.damage_page(context.cache, bundle, 1100)
        await Upload(context, bundle, TokenBucket(None)).run()

    context = create_context(tmp_path)
    with pytest.raises(CorruptDataError):
        asyncio.run(run())
    assert not any(b"\xee" * 4096 in path.read_bytes() for path in tmp_path.rglob("*.pages"))
    assert not list(tmp_path.rglob("index/*"))


def test_download_without_progress_fails_so_that_a_peer_can_be_tried(tmp_path):
    async def run():
        await upload_and_fetch(context, await capture_bundle(context.cache))

    context = create_context(tmp_path)
    interrupt_streams(context.store, 0)
    with pytest.raises(StoreError, match="reset"):
        asyncio.run(run())


def test_upload_without_a_rate_probes_the_store_and_leaves_no_probe(tmp_path, monkeypatch):
    async def run():
        return await upload_and_fetch(context, await capture_bundle(context.cache))

    for module in ("agent.cache.store_transfer", "store.upload_window"):
        monkeypatch.setattr(f"tideover.{module}.PART_SIZE", PART_BYTES)
    context = create_context(tmp_path)
    context.store.queues_parts = True
    context.store.put = put = Mock(wraps=context.store.put)
    assert asyncio.run(run()) == PIECES
    assert any(call.args[0].endswith(".probe") for call in put.call_args_list)
    assert not any(key.endswith(".probe") for key in context.store.list_keys(""))


def test_paced_upload_of_small_pieces_ends_after_their_time(tmp_path):
    async def run():
        await Upload(context, await capture_bundle(context.cache), bucket).run()
        assert bucket.get_backlog_seconds() == 0

    context, bucket = create_context(tmp_path), TokenBucket(sum(map(len, PIECES)) / 0.3)
    asyncio.run(run())


def test_cancelled_upload_returns_the_bandwidth_of_its_waiting_parts(tmp_path):
    async def run():
        upload = Upload(context, await capture_bundle(context.cache), bucket)
        task = asyncio.create_task(upload.run())
        while bucket.get_backlog_seconds() <= 1000:
            await asyncio.sleep(0.01)
        upload.cancel()
        assert 900 < bucket.get_backlog_seconds() <= 1000
        with pytest.raises(TransferCancelledError):
            await task

    context, bucket = create_context(tmp_path), TokenBucket(1000)
    context.call_store = run_in_thread
    bucket.reserve(1000 * 1000)
    asyncio.run(run())


@pytest.mark.parametrize(("budget_bundle_count", "is_spilled"), [(4, True), (6, False)])
def test_pinned_bundle_spills_before_a_capture_does(tmp_path, budget_bundle_count, is_spilled):
    async def run():
        await capture_bundle(cache)
        await spill_bundle(context, cache.pin(KEY))
        newer = [await capture_bundle(cache, ("1-0-6", group)) for group in range(4)]
        assert all(buffer.is_in_memory for bundle in newer for buffer in bundle.buffers)
        pinned = cache.bundles[KEY]
        assert [not buffer.is_in_memory for buffer in pinned.buffers] == [is_spilled] * 2
        assert await upload_and_fetch(context, pinned) == PIECES

    context = create_context(tmp_path, budget_bundle_count * BUNDLE_CAPACITY)
    cache = context.cache
    asyncio.run(run())


def test_bundle_that_is_released_during_its_spill_stays_released(tmp_path):
    async def run():
        bundle = await capture_bundle(cache)
        spill = spill_bundle(context, cache.pin(KEY))
        cache.release(KEY)
        await spill
        assert (cache.bundles, bundle.reference_count) == ({}, 0)
        buffers = [cache.pool.take_free(len(PIECES[0]), None) for _ in range(2)]
        assert [buffer.is_in_memory for buffer in buffers] == [True, False]

    context = create_context(tmp_path, BUNDLE_CAPACITY)
    cache = context.cache
    asyncio.run(run())


def test_bundle_stays_in_memory_if_the_disk_fills_during_its_spill(tmp_path, monkeypatch):
    def allocate_one_file(descriptor, offset, byte_count):
        descriptors.append(os.dup(descriptor))
        if len(descriptors) > 1:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        os.ftruncate(descriptor, byte_count)

    async def run():
        bundle = await capture_bundle(cache)
        monkeypatch.setattr(os, "posix_fallocate", allocate_one_file)
        await spill_bundle(context, cache.pin(KEY))
        monkeypatch.undo()
        assert (cache.bundles, bundle.reference_count) == ({KEY: bundle}, 1)
        assert await upload_and_fetch(context, bundle) == PIECES

    context, descriptors = create_context(tmp_path, BUNDLE_CAPACITY), []
    cache = context.cache
    asyncio.run(run())
    for descriptor in descriptors:
        with open(descriptor, "rb") as file:
            assert file.read() == b""
