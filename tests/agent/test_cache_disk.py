"""With little memory, replicas go to the disk and leave the memory to the node's own captures."""

import asyncio
import errno
import fcntl
import os
from unittest.mock import Mock

import psutil
import pytest

from tests.agent.caches import NodePair, add_bundle, capture_pages, read_pages
from tests.agent.test_peer_transfer import CONTENT, PIECE
from tideover.agent.cache.buffers import BufferPool, get_capacity
from tideover.agent.cache.capacity import compute_default_budget
from tideover.agent.startup.file_systems import is_in_memory
from tideover.errors import ConfigurationError

CHANGED_PIECE = b"changed" + PIECE[7:]
CAPACITY = get_capacity(len(PIECE))


def create_nodes(directory, budget_bundle_count, local_groups):
    nodes = NodePair(str(directory))
    nodes.target.cache.pool.memory_budget_bytes = budget_bundle_count * CAPACITY
    nodes.target.cache.local_groups = local_groups
    return nodes


def fetch_pieces(nodes, *pieces):
    """Return whether each copy is in memory."""

    async def run():
        locations = []
        for index, piece in enumerate(pieces):
            copy, _ = await nodes.fetch(
                await add_bundle(nodes.source.cache, (str(index), 0), [piece])
            )
            if copy is None:
                raise ConfigurationError(nodes.target.events[-1].message)
            assert bytes(copy.get_view(0)) == piece
            locations.append(copy.buffers[0].is_in_memory)
            nodes.target.cache.release((str(index - 1), 0))
        return locations

    return asyncio.run(run())


def raise_error(number):
    def fail(*arguments):
        raise OSError(number, os.strerror(number))

    return fail


@pytest.mark.parametrize(
    ("budget_bundle_count", "local_groups", "is_in_memory"),
    [(2, {1}, False), (4, {1}, True), (2, {0, 1}, True), (2, set(), True)],
)
def test_only_a_replica_on_a_node_with_ranks_yields_the_memory(
    tmp_path, budget_bundle_count, local_groups, is_in_memory
):
    nodes = create_nodes(tmp_path, budget_bundle_count, local_groups)
    # The third copy overwrites the first.
    assert fetch_pieces(nodes, PIECE, CHANGED_PIECE, PIECE[::-1]) == [is_in_memory] * 3


def test_growing_piece_extends_its_buffer_and_stays_in_memory(tmp_path):
    pool, grown_bytes = BufferPool(int(1.2 * CAPACITY), str(tmp_path)), int(1.1 * len(PIECE))
    first = pool.acquire(len(PIECE))
    pool.release(first)
    pool.release(pool.acquire_on_disk(grown_bytes))
    grown = pool.acquire(grown_bytes)
    assert (grown.is_in_memory, grown.descriptor) == (True, first.descriptor)
    assert grown.buffer_id != first.buffer_id  # A rank maps it again.
    assert pool.memory_bytes == os.fstat(grown.descriptor).st_size == get_capacity(grown_bytes)
    assert grown.has_huge_pages == first.has_huge_pages


def test_file_system_without_direct_io_takes_replicas(tmp_path, monkeypatch):
    def open_file(path, flags, *arguments):
        if flags & os.O_DIRECT:
            raise_error(errno.EINVAL)()
        return original_open(path, flags, *arguments)

    original_open = os.open
    monkeypatch.setattr(os, "open", open_file)
    assert fetch_pieces(create_nodes(tmp_path, 2, {1}), PIECE) == [False]


def test_full_disk_uses_the_rest_of_the_memory_and_then_names_the_options(tmp_path, monkeypatch):
    def allocate(descriptor, offset, byte_count):
        if os.fstat(descriptor).st_dev == tmp_path.stat().st_dev:
            raise_error(errno.ENOSPC)()
        original_allocate(descriptor, offset, byte_count)

    original_allocate = os.posix_fallocate
    monkeypatch.setattr(os, "posix_fallocate", allocate)
    assert fetch_pieces(create_nodes(tmp_path, 1, {1}), PIECE) == [True]
    with pytest.raises(ConfigurationError, match=r"No space left.*--cache-directory"):
        fetch_pieces(create_nodes(tmp_path, 0, {1}), PIECE)


def test_failing_disk_is_blamed_on_this_node_and_gives_no_copy(tmp_path, monkeypatch):
    nodes = create_nodes(tmp_path, 0, {1})

    async def run():
        bundle = await add_bundle(nodes.source.cache, ("a", 0), [PIECE])
        monkeypatch.setattr(os, "pwrite", raise_error(errno.EIO))
        await nodes.fetch(bundle)

    asyncio.run(run())
    (failure,) = nodes.target.events
    assert failure.cause == "cache"
    assert "write to its disk: Input/output error" in failure.message
    assert not nodes.target.cache.bundles


@pytest.mark.parametrize(
    ("machine_bytes", "expected_bytes"),
    [(1100, 850), (320, 209), (220, 102), (210, 104), (200, 85)],
)
def test_reserve_shrinks_if_that_keeps_a_capture_in_memory(machine_bytes, expected_bytes):
    assert compute_default_budget(0, machine_bytes - 100, 100) == expected_bytes


def test_reserve_shrinks_if_the_copies_fit_only_then():
    assert compute_default_budget(0, 640, 100, required_bytes=600) == 608


def test_disk_that_is_mounted_over_a_tmpfs_is_not_memory(tmp_path, monkeypatch):
    mounts = [Mock(mountpoint=tmp_path, fstype=name) for name in ("tmpfs", "ext4")]
    monkeypatch.setattr(psutil, "disk_partitions", lambda **_: mounts)
    assert not is_in_memory(tmp_path)


@pytest.mark.parametrize("has_pages", [False, True])
def test_replica_with_a_deferred_write_error_is_not_held(tmp_path, monkeypatch, has_pages):
    nodes = create_nodes(tmp_path, 0, {1})
    nodes.target.cache.pool.memory_budget_bytes = has_pages * len(CONTENT) // 2
    monkeypatch.setattr(os, "fdatasync", raise_error(errno.EIO))

    async def run():
        if has_pages:
            await nodes.fetch(await capture_pages(nodes.source.cache, ("a", 0), CONTENT))
        else:
            await nodes.fetch(await add_bundle(nodes.source.cache, ("a", 0), [PIECE]))

    asyncio.run(run())
    assert [event.cause for event in nodes.target.events] == ["cache"]
    assert not nodes.target.cache.bundles


def test_pages_go_to_a_disk_without_direct_io(tmp_path, monkeypatch):
    nodes = create_nodes(tmp_path, 0, {1})
    monkeypatch.setattr(fcntl, "fcntl", raise_error(errno.EINVAL))

    async def run():
        copy, _ = await nodes.fetch(await capture_pages(nodes.source.cache, ("a", 0), CONTENT))
        assert await read_pages(nodes.target.cache, copy) == [CONTENT]

    asyncio.run(run())


def test_pages_that_find_no_room_are_refused_and_take_none(tmp_path):
    nodes = create_nodes(tmp_path, 1, {0})
    store, nodes.target.cache.pool.has_disk = nodes.target.cache.page_store, False

    async def run():
        await nodes.fetch(await capture_pages(nodes.source.cache, ("a", 0), CONTENT))

    asyncio.run(run())
    (failure,) = nodes.target.events
    assert failure.cause == "cache"
    assert "--cache-directory" in failure.message
    store.index.collect_garbage()
    assert store.used_slots == 0
