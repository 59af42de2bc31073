"""The requests and bytes of a publication, and its continuation by another node."""

import asyncio
import os
import random
import threading
from unittest.mock import patch

import pytest

from tests.file_storage.harness import JOB_ID, MIB, TIMEOUT_SECONDS, on_all_stores
from tideover.agent.files import publications
from tideover.filesystem.content.chunks import compute_digest
from tideover.filesystem.publication import file_writer, final_plan, progress
from tideover.store.directory import DirectoryStore
from tideover.store.file_server import client
from tideover.store.s3_settings import PART_SIZE

LARGE_DATA = random.Random(0).randbytes(5 * PART_SIZE + 1000)


class NodeLostError(Exception):
    pass


@pytest.fixture(autouse=True)
def use_small_shares(monkeypatch):
    monkeypatch.setattr(final_plan, "MIN_SHARE_BYTES", 2 * PART_SIZE)
    monkeypatch.setattr(progress, "SAVE_INTERVAL_SECONDS", 0)


def count_chunk_reads(job):
    """Return a context whose mock has a call for each whole object that is read."""
    return patch.object(job.store, "get", wraps=job.store.get)


def list_chunk_reads(get):
    return [call.args[0] for call in get.call_args_list if call.args[0].startswith("chunks/")]


def lose_node_after_parts(job, monkeypatch, part_count):
    """Return the indices of the written parts. One publisher ends after `part_count` of them."""
    monkeypatch.setattr(file_writer, "RUNNING_TRANSFER_COUNT", 1)
    monkeypatch.setattr(file_writer, "FINAL_TRANSFER_COUNT", 1)
    indices, errors = [], [NodeLostError()]

    def write_part(upload, index, content):
        if len(indices) == part_count and errors:
            raise errors.pop()
        indices.append(index)
        return job.store.write_part(upload, index, content)

    monkeypatch.setattr(job.observed_store, "write_part", write_part)
    return indices


async def test_many_chunks_of_a_file_are_read_at_once(job):
    """EXT-8: with S3's latency of 100 ms, each read of 1 MiB in flight adds 10 MB/s."""
    group = await job.start()
    await group.create_file("restart", LARGE_DATA)
    names = {compute_digest(LARGE_DATA[i * MIB :][:MIB]).hex() for i in range(40)}
    barrier, get = threading.Barrier(len(names), timeout=TIMEOUT_SECONDS), job.store.get

    def get_together(key):
        if key.rpartition("/")[2] in names:
            barrier.wait()
        return get(key)

    with patch.object(job.store, "get", get_together):
        await job.commit(is_final=True)
    assert job.read_files() == {"restart": LARGE_DATA}


@pytest.mark.parametrize("is_final", [False, True])
async def test_chunks_of_small_files_are_read_once(job, is_final):
    """LIMIT-110: the names sort by station, and the chunks have the files by step."""
    group, generator, expected = await job.start(), random.Random(0), {}
    for step in range(48):
        for station in range(32):
            name = f"{station}-{step}"
            expected[name] = generator.randbytes(MIB // 32)
            await group.create_file(name, expected[name])
    with count_chunk_reads(job) as get:
        await job.commit(is_final)
    assert job.read_files() == expected
    assert len(list_chunk_reads(get)) < 1.5 * len(set(list_chunk_reads(get)))
    with count_chunk_reads(job) as get:  # A comparison.
        await job.commit(is_final=True)
    assert len(list_chunk_reads(get)) < 1.5 * len(set(list_chunk_reads(get)))


@on_all_stores
async def test_interleaved_chunks_of_a_file_are_read_once(job):
    """Each checkpoint adds one value to the series of each station."""
    group, expected = await job.start(), bytearray(LARGE_DATA[: 40 * 8 * 100])
    inode = group.add_file("series", len(expected))
    for step in range(40):
        for offset in range(8 * step, len(expected), 8 * 40):
            await group.contents.write(inode, offset, bytes(expected[offset : offset + 8]))
        group.contents.save()
    for _ in ("write", "comparison"):
        with patch.object(
            DirectoryStore, "get", autospec=True, side_effect=DirectoryStore.get
        ) as get:
            await job.commit(is_final=True)
        assert sum(call.args[1].startswith("chunks/") for call in get.call_args_list) < 80
        assert job.read_files() == {"series": expected}


async def test_listings_of_the_output_do_not_grow_with_the_number_of_groups(job):
    """LAB-3"""
    await job.start(group_count=8)
    for group in job.groups:
        for index in range(20):
            await group.create_file(f"result-{group.index}-{index}", b"1")
    with patch.object(job.store, "list_keys", wraps=job.store.list_keys) as list_keys:
        await job.commit(is_final=True)
    assert sum(call.args == ("output",) for call in list_keys.call_args_list) == 2


@pytest.mark.parametrize("store", ["file_server"], indirect=True)
async def test_file_server_takes_few_requests_and_no_bytes(job):
    group, expected = await job.start(), {"restart": LARGE_DATA}
    expected |= {f"result-{index}": b"%d" % index for index in range(1000)}
    for name, data in expected.items():
        await group.create_file(name, data)
    await job.commit()
    with (
        count_chunk_reads(job) as get,
        patch.object(job.store, "_execute_command", wraps=job.store._execute_command) as execute,
    ):
        await job.commit(is_final=True)
    assert job.read_files() == expected
    assert list_chunk_reads(get) == []
    assert execute.call_count < 20


@pytest.mark.parametrize("store", ["file_server"], indirect=True)
async def test_file_server_of_an_earlier_release_gets_the_bytes(job, monkeypatch):
    monkeypatch.setattr(client, "GUARDED_COMMAND_KEY", f"{client.GUARDED_COMMAND_KEY}-unknown")
    group, expected = await job.start(group_count=2), {"restart": LARGE_DATA, "log": b"1"}
    for name, data in expected.items():
        await group.create_file(name, data)
    await job.commit()
    await job.commit(is_final=True)
    assert job.read_files() == expected


@on_all_stores
async def test_groups_share_the_parts_of_a_large_file(job):
    group = await job.start(group_count=3)
    inode = await group.create_file("restart", LARGE_DATA)
    group.inodes.modify(inode).size += 3 * MIB  # A hole.
    await group.create_file("log", b"1")
    with patch.object(final_plan, "Share", wraps=final_plan.Share) as create_share:
        await job.commit(is_final=True)
    assert create_share.call_count == 3
    assert job.read_files() == {"restart": LARGE_DATA + bytes(3 * MIB), "log": b"1"}
    assert job.observed_store.written_bytes["output"] == len(LARGE_DATA) + 3 * MIB + 1
    assert job.store.list_incomplete_writes() == []


@on_all_stores
@pytest.mark.parametrize("is_final", [False, True])
async def test_replacement_continues_a_large_file(job, monkeypatch, is_final):
    group = await job.start()
    await group.create_file("restart", LARGE_DATA)
    bundles = await job.commit()
    indices = lose_node_after_parts(job, monkeypatch, 3)
    with pytest.raises(NodeLostError):
        await job.commit(is_final)
    assert job.read_files() == {}
    output_bundles = job._bundles[-1:]
    await job.restore(bundles)
    if is_final:
        await job.publish(output_bundles, is_final)
    else:
        await job.commit()
        await job.commit()
    assert job.read_files() == {"restart": LARGE_DATA}
    assert indices == list(range(6))
    assert job.store.list_incomplete_writes() == []


@on_all_stores
async def test_upload_of_a_file_that_has_changed_is_deleted(job, monkeypatch):
    group = await job.start()
    inode = await group.create_file("restart", LARGE_DATA)
    bundles = await job.commit()
    lose_node_after_parts(job, monkeypatch, 3)
    with pytest.raises(NodeLostError):
        await job.commit()
    group = await job.restore(bundles)
    await group.contents.write(inode, 0, b"changed")
    await job.commit()
    assert job.store.list_incomplete_writes() == []
    await job.commit()
    assert job.read_files() == {"restart": b"changed" + LARGE_DATA[7:]}
    assert job.store.list_keys(f"claims/{JOB_ID}/files/uploads") == []


@on_all_stores
async def test_upload_that_a_stale_publisher_has_fenced_is_repeated(job, monkeypatch):
    group = await job.start(group_count=3)
    await group.create_file("restart", LARGE_DATA)
    fences = [job.store.fence_guarded_writes]

    def write_part(upload, index, content):
        if index == 4 and fences:
            fences.pop()("earlier-output")
        return job.store.write_part(upload, index, content)

    monkeypatch.setattr(job.observed_store, "write_part", write_part)
    await job.commit(is_final=True)
    assert not fences
    assert job.read_files() == {"restart": LARGE_DATA}


@on_all_stores
@pytest.mark.parametrize("offset", [None, 0, len(LARGE_DATA) - 1])
async def test_groups_share_the_comparison_of_a_large_file(job, offset):
    group = await job.start(group_count=3)
    await group.create_file("restart", LARGE_DATA)
    await job.commit()
    await job.commit()
    if offset is not None:
        (data := bytearray(LARGE_DATA))[offset] ^= 1
        job.store.put("output/restart", data)
    job.observed_store.written_bytes.clear()
    await job.commit(is_final=True)
    assert job.read_files() == {"restart": LARGE_DATA}
    assert job.observed_store.written_bytes["output"] == (offset is not None) * len(LARGE_DATA)


async def test_first_group_executes_a_share_that_nobody_advances(job, monkeypatch):
    monkeypatch.setattr(publications, "SHARE_TIMEOUT_SECONDS", 0)
    group = await job.start(group_count=3)
    await group.create_file("restart", LARGE_DATA)
    late_groups, publish_final = asyncio.Event(), job.publications._publish_final

    async def publish_late(prefix, output_id, group):
        if group:
            await late_groups.wait()
        await publish_final(prefix, output_id, group)
        assert job.read_files() == {"restart": LARGE_DATA}
        late_groups.set()

    monkeypatch.setattr(job.publications, "_publish_final", publish_late)
    await job.commit(is_final=True)
    assert job.observed_store.written_bytes["output"] == len(LARGE_DATA)


async def test_part_that_is_written_after_the_completion_keeps_the_time(job, monkeypatch):
    group = await job.start()
    await group.create_file("restart", LARGE_DATA)
    uploads, pwrite, is_writing, may_write = [], os.pwrite, threading.Event(), threading.Event()

    def write_late(*arguments):
        if threading.current_thread() is thread:
            is_writing.set()
            may_write.wait()
        return pwrite(*arguments)

    def repeat_part():
        with pytest.raises(file_writer.UploadEndedError):
            job.store.write_part(uploads[0], 0, [LARGE_DATA[:PART_SIZE]])

    def complete_upload(upload, *arguments):
        uploads.append(upload)
        thread.start()
        is_writing.wait()
        return job.store.complete_upload(upload, *arguments)

    thread = threading.Thread(target=repeat_part)
    monkeypatch.setattr(os, "pwrite", write_late)
    monkeypatch.setattr(job.observed_store, "complete_upload", complete_upload, raising=False)
    await job.commit(is_final=True)
    may_write.set()
    thread.join()
    assert job.read_files() == {"restart": LARGE_DATA}
    assert (job.store.root / "output" / "restart").stat().st_mtime_ns == 0
