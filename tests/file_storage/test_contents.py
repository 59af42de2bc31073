"""A file's bytes, through checkpoints, evictions, a full disk and an unreachable store."""

import array
import asyncio
import contextlib
import errno
import os
import random

import pytest

from tests.file_storage.harness import MIB, on_all_stores, wait_until
from tests.harness.chunks import get_only_chunk_key
from tideover.errors import CorruptDataError
from tideover.filesystem.content import chunk_pool
from tideover.filesystem.content import store as content_store


def create_data(size, seed=0):
    return random.Random(seed).randbytes(size)


async def wait_for_uploads(job):
    await job.take_checkpoint()
    await wait_until(lambda: not job.groups[0].link._pool._pending)


def measure_cache_files(job):
    sizes = {}  # By inode, since the agent has a descriptor of its own during an upload.
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(FileNotFoundError):  # Another thread has closed it.
            if os.readlink(path := f"/proc/self/fd/{name}").startswith(str(job.directory / "work")):
                status = os.stat(path)
                sizes[status.st_ino] = status.st_size
    return sum(sizes.values())


@pytest.mark.parametrize(("seed", "disk_bytes"), [(0, None), (1, 3 * MIB), (2, 0)])
async def test_random_operations_equal_those_on_arrays(job, monkeypatch, seed, disk_bytes):
    monkeypatch.setattr(content_store, "MAX_DIRTY_BYTES", MIB)
    monkeypatch.setattr(content_store, "MAX_EXTENT_COUNT", 6)
    generator, file_bytes = random.Random(seed), 3 * MIB
    (path := job.launch_directory / "input").write_bytes(original := create_data(2 * MIB + 5))
    group = await job.start(disk_bytes=disk_bytes)
    files = {inode: bytearray(file_bytes) for inode in range(3)}
    checkpoints = []
    for _ in range(700):
        inode, kind = generator.choice(list(files)), generator.random()
        offset = generator.choice([0, MIB - 50, generator.randrange(file_bytes)])
        offset = min(offset + generator.randrange(100), file_bytes)
        size = min(generator.randrange(generator.choice([20, 5000, 2 * MIB])), file_bytes - offset)
        if kind < 0.55:
            files[inode][offset : offset + size] = data = generator.randbytes(size)
            await group.contents.write(inode, offset, data)
        elif kind < 0.85:
            assert await group.contents.read(inode, offset, size) == files[inode][offset:][:size]
        elif kind < 0.89:
            files[inode][offset:] = bytes(file_bytes - offset)
            await group.contents.truncate(inode, offset)
        elif kind < 0.92:
            group.contents.delete(inode)
            files[inode] = bytearray(file_bytes)
            if generator.random() < 0.5:
                group.contents.adopt_input(inode, bytes(path), len(original))
                files[inode][: len(original)] = original
        elif kind < 0.97:
            copies = {key: bytes(value) for key, value in files.items()}
            checkpoints = [*checkpoints[-2:], (await job.take_checkpoint(), copies)]
        elif checkpoints:
            bundles, copies = generator.choice(checkpoints)
            group = await job.restore(bundles)
            files = {key: bytearray(value) for key, value in copies.items()}
    for inode, expected in files.items():
        assert await group.contents.read(inode, 0, file_bytes) == expected


def update_column(contents, inode, column, data, row_count=4):
    """Write every `row_count`th byte of the first block, from `column` on."""

    def change_bytes(buffer, index):
        buffer[index : index + len(data) - column : row_count] = data[column::row_count]
        return len(data) // row_count

    return contents.update(inode, column, len(data) - column, change_bytes)


async def test_concurrent_updates_of_a_stored_block_lose_no_byte(job):
    """After a restore they wait for the store. The last column is a gap."""
    group, expected, data = await job.start(), bytearray(create_data(MIB)), create_data(MIB, 1)
    await group.contents.write(1, 0, bytes(expected))
    await wait_for_uploads(job)
    group = await job.restore(await job.take_checkpoint())
    assert await group.contents.read_block(1, 0) == expected
    group = await job.restore(await job.take_checkpoint())
    await asyncio.gather(*(update_column(group.contents, 1, column, data) for column in range(2)))
    for column in range(3):
        expected[column::4] = data[column::4]
        if column:
            await update_column(group.contents, 1, column, data)
            assert await group.contents.read_block(1, 0) == expected


async def test_blocks_that_writers_complete_late_are_stored_once(job):
    group, blocks = await job.start(), [create_data(MIB, seed) for seed in range(40)]
    add_chunk, sizes = group.link._pool.add, []
    group.link._pool.add = lambda data: sizes.append(len(data)) or add_chunk(data)
    for column in range(4):
        for inode, data in enumerate(blocks):
            await update_column(group.contents, inode, column, data)
    assert 20 < len(sizes) < 40
    await job.take_checkpoint()
    assert sizes == [MIB] * 40


async def test_concurrent_strided_writers_lose_no_byte(job, monkeypatch):
    monkeypatch.setattr(content_store, "MAX_DIRTY_BYTES", 2000)
    monkeypatch.setattr(content_store, "MAX_EXTENT_COUNT", 20)
    group, data = await job.start(disk_bytes=0), create_data(40_000)
    await group.contents.write(1, 0, bytes(len(data)))
    await wait_for_uploads(job)

    async def write_rows(first_offset):
        for offset in range(first_offset, len(data), 400):
            await group.contents.write(1, offset, data[offset : offset + 100])
            await asyncio.sleep(0)

    await asyncio.gather(*map(write_rows, range(0, 400, 100)))
    group = await job.restore(await job.take_checkpoint())
    assert await group.contents.read(1, 0, len(data)) == data


@on_all_stores
async def test_job_writes_and_reads_ten_times_its_disk(job):
    group, peak_bytes = await job.start(disk_bytes=4 * MIB), 0
    for index in range(60):
        await group.contents.write(1, index * MIB, create_data(MIB, index))
        peak_bytes = max(peak_bytes, measure_cache_files(job))
    group = await job.restore(await job.take_checkpoint())
    previous_bytes = measure_cache_files(job)  # Until a garbage collection.
    for index in range(60):
        assert await group.contents.read(1, index * MIB, MIB) == create_data(MIB, index)
        peak_bytes = max(peak_bytes, measure_cache_files(job) - previous_bytes)
    assert 0 < peak_bytes < 6 * MIB


async def test_piece_has_only_the_chunks_that_the_store_lacks(job):
    group, data = await job.start(), create_data(20 * MIB)
    await group.contents.write(1, 0, data)
    await wait_for_uploads(job)
    job.observed_store.is_reachable = False
    await group.contents.write(1, len(data), b"new" * 10_000)
    bundles = await job.take_checkpoint()
    assert 30_000 < bundles[0].byte_counts[0] < 60_000
    group = await job.restore(bundles)
    assert await group.contents.read(1, len(data), 30_000) == b"new" * 10_000
    old_read = asyncio.create_task(group.contents.read(1, 5, MIB))
    refusal_count = job.observed_store.refusal_count
    await wait_until(lambda: job.observed_store.refusal_count > refusal_count + 10)
    assert not old_read.done()
    job.observed_store.is_reachable = True
    assert await old_read == data[5 : MIB + 5]


@pytest.mark.parametrize("is_disk_full", [False, True])
async def test_writer_waits_for_the_store_and_gets_no_error(job, monkeypatch, is_disk_full):
    def refuse_write(descriptor, data, offset, write=os.pwrite):
        if os.readlink(f"/proc/self/fd/{descriptor}").startswith(str(job.directory / "work")):
            raise OSError(errno.ENOSPC, "No space left on device")
        return write(descriptor, data, offset)

    monkeypatch.setattr(chunk_pool, "MAX_PENDING_BYTES", 12 * MIB)
    if is_disk_full:
        monkeypatch.setattr(os, "pwrite", refuse_write)
    group, data = await job.start(), create_data(40 * MIB)
    job.observed_store.is_reachable = False
    write = asyncio.create_task(group.contents.write(1, 0, data))
    await wait_until(lambda: job.observed_store.refusal_count > 50)
    assert not write.done()
    assert (await job.take_checkpoint())[0].byte_counts[0] < 30 * MIB
    job.observed_store.is_reachable = True
    await write
    assert await group.contents.read(1, 0, len(data)) == data


async def test_piece_of_a_burst_fits_into_a_notice(job):
    group = await job.start(link_bytes_per_second=12e6, notice_seconds=4)
    job.observed_store.is_reachable = False
    write = asyncio.create_task(group.contents.write(1, 0, create_data(40 * MIB)))
    await wait_until(lambda: job.observed_store.refusal_count > 5)
    assert not write.done()
    assert (await job.take_checkpoint())[0].byte_counts[0] < 12e6


async def test_file_that_is_deleted_soon_never_reaches_the_store(job, monkeypatch):
    monkeypatch.setattr(chunk_pool, "UPLOAD_DELAY_SECONDS", 1000)
    group = await job.start()
    await group.contents.write(1, 0, create_data(24 * MIB))
    await asyncio.sleep(0)
    group.contents.delete(1)
    await wait_for_uploads(job)
    assert job.store.list_keys("chunks") == []
    assert measure_cache_files(job) == 0


async def test_small_new_files_share_chunks(job):
    group = await job.start()
    for inode in range(3000):
        await group.contents.write(inode, 0, b"%d" % inode)
    await wait_for_uploads(job)
    assert len(job.store.list_keys("chunks")) == 1
    group = await job.restore(await job.take_checkpoint())
    assert await group.contents.read(2999, 0, 5) == b"2999\0"


@pytest.mark.parametrize(("stored", "word"), [(None, "missing from"), (b"other", "corrupt in")])
async def test_damaged_chunk_in_the_store_stops_the_job_by_name(job, stored, word):
    group = await job.start()
    await group.contents.write(1, 0, b"bytes")
    await wait_for_uploads(job)
    key = get_only_chunk_key(job.store, b"bytes")
    job.store.put(key, stored) if stored else job.store.delete(key)
    job.context.cache.bundles.clear()  # The earlier piece has a copy.
    group = await job.restore(await job.take_checkpoint())
    assert f"{key} is {word} the store" in await job.expect_failure(group.contents.read(1, 0, 5))


@pytest.mark.parametrize("is_stored", [False, True])
async def test_disk_that_loses_a_chunk_never_gives_a_short_read(job, is_stored):
    group = await job.start()
    job.observed_store.is_reachable = is_stored
    await group.contents.write(1, 0, b"bytes")
    if is_stored:
        await wait_for_uploads(job)
    else:
        group.contents.save()
    (location,) = group.link._pool._disk._locations.values()
    os.ftruncate(location.file.descriptor, 0)
    if is_stored:
        assert await group.contents.read(1, 0, 5) == b"bytes"
    else:
        with pytest.raises(CorruptDataError, match="read 0 bytes"):
            await group.contents.read(1, 0, 5)
        # The agent finds it too. That ends the server, and does not stop the job.
        with pytest.raises(CorruptDataError, match="read 0 bytes"):
            await group.task
        job.groups.pop().service.close()
        assert not job.failures


async def test_piece_of_another_checkpoint_is_refused(job):
    await job.start()
    bundles = await job.take_checkpoint()
    bundles[0].key = ("9-9-9", 0)
    with pytest.raises(CorruptDataError, match="expected the piece"):
        await job.restore(bundles)


async def test_snapshot_after_a_cancelled_one_is_complete(job):
    group, data = await job.start(), create_data(3 * MIB)
    await group.contents.write(1, 0, data)
    for turn_count in range(1, 60, 3):
        task = asyncio.create_task(job.take_checkpoint())
        for _ in range(turn_count):
            await asyncio.sleep(0)
        task.cancel()
    group = await job.restore(await job.take_checkpoint())
    assert await group.contents.read(1, 0, len(data)) == data


async def test_many_small_files_are_sealed_before_the_cut(job, monkeypatch):
    monkeypatch.setattr(content_store, "MAX_DIRTY_BLOCK_COUNT", 10)
    group = await job.start()
    for inode in range(100):
        await group.contents.write(inode, 0, b"%3d" % inode)
    assert len(group.contents._dirty_blocks) <= 11
    group = await job.restore(await job.take_checkpoint())
    for inode in range(100):
        assert await group.contents.read(inode, 0, 3) == b"%3d" % inode


@pytest.mark.parametrize("disk_bytes", [None, 0])
async def test_lists_of_ranges_equal_writes_to_an_array(job, monkeypatch, disk_bytes):
    """Without a disk, a block with many extents cannot be merged once its chunks are stored."""
    monkeypatch.setattr(content_store, "MAX_EXTENT_COUNT", 6)
    generator, expected = random.Random(0), bytearray(2 * MIB)
    group = await job.start(disk_bytes=disk_bytes)
    for index in range(100):
        ranges, data = array.array("q"), bytearray()
        for _ in range(generator.randrange(1, 30)):
            offset, size = MIB + generator.randrange(-3000, 3000), generator.randrange(1, 300)
            expected[offset : offset + size] = part = generator.randbytes(size)
            ranges.extend((offset, size))
            data += part
        group.contents.write_ranges(1, ranges, data)
        if index % 10 == 0:
            assert await group.contents.read(1, 0, 2 * MIB) == expected
            await wait_for_uploads(job)
    assert await group.contents.read(1, 0, 2 * MIB) == expected
