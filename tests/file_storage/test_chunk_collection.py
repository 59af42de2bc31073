"""KB-54, READ-6: the store keeps only the chunks that a checkpoint needs."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.file_storage.harness import MIB, on_all_stores, wait_until
from tests.file_storage.test_contents import create_data, wait_for_uploads
from tests.file_storage.test_damaged_chunks import commit_to_store
from tests.harness.chunks import get_only_chunk_key, has_chunk
from tideover.agent.files.publications import FilePublications
from tideover.filesystem.publication.chunk_collector import ChunkCollector
from tideover.protocol import events
from tideover.protocol.records import KeepPolicy
from tideover.store.throttle import TokenBucket

FILE_BYTES = MIB // 4
VERSIONS = [bytes([index]) + create_data(FILE_BYTES - 1) for index in range(24)]


async def start_with_file(job):
    group = await job.start()
    return group, await group.create_file("restart", VERSIONS[0])


async def rewrite_file(job, inode, *versions):
    for data in versions:
        await job.groups[0].contents.write(inode, 0, data)
        bundles = await job.commit()
    return bundles


def list_stored_versions(job):
    return [index for index, data in enumerate(VERSIONS) if has_chunk(job.store, data)]


@on_all_stores
async def test_store_does_not_keep_every_version_of_a_rewritten_file(job):
    _, inode = await start_with_file(job)
    bundles = await rewrite_file(job, inode, *VERSIONS)
    await wait_for_uploads(job)
    bundles = await job.commit()  # An upload may have ended after its chunk's collection.
    assert list_stored_versions(job) == [23]
    assert len(job.store.list_keys("chunks")) < 8  # The tables too.
    group = await job.restore(bundles)
    assert await group.contents.read(inode, 0, FILE_BYTES) == VERSIONS[23]


async def test_unchanged_bytes_are_stored_once(job):
    _, inode = await start_with_file(job)
    await rewrite_file(job, inode, *[VERSIONS[0]] * 5)
    assert job.observed_store.written_bytes["chunks"] < 1.1 * FILE_BYTES


async def test_store_commits_and_kept_checkpoints_keep_their_chunks(job):
    group, inode = await start_with_file(job)
    job.log.append(replace(job.log.read_tail().with_stop_request(), keep=KeepPolicy(4)))
    for index in range(0, 12, 2):
        await group.contents.write(inode, 0, VERSIONS[index])
        await wait_for_uploads(job)
        bundles = await commit_to_store(job)
        await rewrite_file(job, inode, VERSIONS[index + 1])
    await wait_for_uploads(job)
    await job.commit()
    assert list_stored_versions(job) == [4, 6, 8, 10, 11]
    group = await job.restore(bundles)
    assert await group.contents.read(inode, 0, FILE_BYTES) == VERSIONS[10]


async def test_unreadable_store_commit_prevents_every_deletion(job):
    _, inode = await start_with_file(job)
    await wait_for_uploads(job)
    await commit_to_store(job)
    job.store.delete_prefix("checkpoints")
    await rewrite_file(job, inode, *VERSIONS[1:12])
    assert list_stored_versions(job) == list(range(12))
    assert "keeps the overwritten bytes" in job.entries[-1].message


async def test_late_deletion_spares_the_same_bytes_of_a_later_write(job, monkeypatch):
    late_keys = []
    monkeypatch.setattr(ChunkCollector, "_delete_keys", lambda _, keys: late_keys.extend(keys))
    _, inode = await start_with_file(job)
    await rewrite_file(job, inode, VERSIONS[0], VERSIONS[1])
    assert get_only_chunk_key(job.store, VERSIONS[0]) in late_keys
    await rewrite_file(job, inode, VERSIONS[0])
    await wait_for_uploads(job)
    bundles = await job.commit()
    for key in late_keys:
        job.store.delete(key)
    group = await job.restore(bundles)
    assert await group.contents.read(inode, 0, FILE_BYTES) == VERSIONS[0]
    assert not job.entries


async def test_chunk_after_the_last_commit_is_kept(job):
    group, inode = await start_with_file(job)
    publish = job.publish

    async def write_and_publish(*arguments):
        await group.contents.write(inode, 0, VERSIONS[1])
        group.contents.save()
        group.link._pool.take_snapshot()
        await wait_until(lambda: not group.link._pool._pending)
        await publish(*arguments)

    job.publish = write_and_publish
    await job.commit()
    assert list_stored_versions(job) == [0, 1]


async def test_manifests_of_another_bundle_are_no_base(job):
    """A backup that is restored in place can leave those of a checkpoint with the same id."""
    _, inode = await start_with_file(job)
    await job.commit()
    append = job.log.append
    job.log.append = lambda record: append(
        replace(record, commits=(replace(record.newest_commit, digests=("other",)),))
    )
    await rewrite_file(job, inode, VERSIONS[1])
    assert list_stored_versions(job) == [0, 1]


async def test_stale_server_takes_no_deleted_chunk_for_damage(job):
    _, inode = await start_with_file(job)
    await wait_for_uploads(job)
    stale_bundles = await job.commit()
    await rewrite_file(job, inode, VERSIONS[1])
    group = await job.restore(stale_bundles)
    message = await job.expect_failure(group.contents.read(inode, 0, 1))
    assert "has outlasted the checkpoints" in message
    assert not [item for item in job.events if isinstance(item, events.CommitsUnusable)]


async def test_load_of_a_retired_commit_is_no_failure_of_the_node(job):
    """FILE-801."""
    _, inode = await start_with_file(job)
    await wait_for_uploads(job)
    stale_bundles = await job.commit()
    await rewrite_file(job, inode, VERSIONS[1])
    group = await job.restore(stale_bundles)
    read = asyncio.create_task(group.contents.read(inode, 0, 1))
    await wait_until(lambda: job.failures)
    read.cancel()
    assert job.failures.pop().is_cause_removed


async def test_load_of_an_uncommitted_checkpoint_still_repairs_a_chunk(job):
    """FILE-802. A takeover loads a checkpoint that is after the horizon and in no record."""
    group, inode = await start_with_file(job)
    await rewrite_file(job, await group.create_file("other", VERSIONS[1]), *VERSIONS[1:4])
    await wait_for_uploads(job)
    assert list_stored_versions(job) == [0, 3]
    group = await job.restore(await job.take_checkpoint())
    job.store.delete(get_only_chunk_key(job.store, VERSIONS[0]))
    read = asyncio.create_task(group.contents.read(inode, 0, FILE_BYTES))
    await wait_until(lambda: read.done() or job.failures)
    assert not job.failures
    assert await read == VERSIONS[0]


async def test_fallback_behind_the_horizon_still_repairs_a_chunk(job):
    group, inode = await start_with_file(job)
    await wait_for_uploads(job)
    bundles = await commit_to_store(job)
    await rewrite_file(job, inode, VERSIONS[1], VERSIONS[2], VERSIONS[3])
    job.log.append(job.log.read_tail().with_revocation())
    job.store.delete(get_only_chunk_key(job.store, VERSIONS[0]))
    group = await job.restore(bundles)
    read = asyncio.create_task(group.contents.read(inode, 0, FILE_BYTES))
    await wait_until(lambda: read.done() or job.failures)
    assert not job.failures
    assert await read == VERSIONS[0]


@pytest.mark.parametrize("knows_tables", [False, True])
async def test_stale_publisher_takes_no_deleted_chunk_for_damage(job, monkeypatch, knows_tables):
    _, inode = await start_with_file(job)
    await wait_for_uploads(job)
    bundles = await job.commit()
    prefix = job.publications._running_prefix
    stale = FilePublications(job.context, job.log, lambda: None, TokenBucket(None))
    await stale._upload_piece(
        job.context.cache.pin(bundles[0].key), f"{prefix}/{bundles[0].key[0]}"
    )
    manifests = {key: job.store.get(key) for key in job.store.list_keys(prefix)}
    if knows_tables:
        stale._read_tree(f"{prefix}/{bundles[0].key[0]}")
    await rewrite_file(job, inode, VERSIONS[1], VERSIONS[2], VERSIONS[3])
    for key, data in manifests.items():
        job.store.put(key, data)
    monkeypatch.setattr(stale, "_upload_piece", lambda *_: asyncio.sleep(0, True))
    await stale.publish(bundles[0], False, (1, 0))
    assert not (job.entries or job.failures)
    assert not [item for item in job.events if isinstance(item, events.CommitsUnusable)]
    assert job.read_files() == {"restart": VERSIONS[3]}
