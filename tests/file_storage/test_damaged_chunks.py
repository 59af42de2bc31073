"""FILE-109, KB-5: no damaged byte of a chunk is used, on a node's disk or in the store."""

import os

import pytest

from tests.file_storage.harness import JOB_ID, MIB, on_all_stores
from tests.file_storage.test_contents import create_data, wait_for_uploads
from tideover.errors import CorruptDataError
from tideover.filesystem.content.chunks import compute_digest, get_chunk_key
from tideover.filesystem.content.disk_cache import SECTOR_BYTES
from tideover.protocol import events
from tideover.protocol.records import Commit
from tideover.store.checkpoints import CheckpointStore, compute_bundle_digest

DATA = create_data(MIB - 100)
DIGEST = compute_digest(DATA)
KEY = get_chunk_key(DIGEST)


async def commit_to_store(job):
    """Return the bundles of a new store commit."""
    (bundle,) = bundles = await job.take_checkpoint()
    checkpoints, entries = CheckpointStore(job.store, JOB_ID), await bundle.entries
    checkpoints.upload_piece(bundle.key, 0, bundle.get_view(0), entries[0].digest, int)
    checkpoints.write_index(bundle.key, entries)
    commit = Commit(
        checkpoint_id=bundle.key[0],
        step=0,
        level="store",
        is_final=False,
        digests=(compute_bundle_digest(bundle.key, entries),),
        holders=(),
        largest_group_bytes=0,
    )
    job.log.append(job.log.read_tail().with_commit(commit))
    return bundles


async def restore_without_other_bundles(job, bundles):
    for key in job.context.cache.bundles.keys() - {bundle.key for bundle in bundles}:
        del job.context.cache.bundles[key]
    return await job.restore(bundles)


@pytest.mark.parametrize("is_stored", [False, True])
@pytest.mark.parametrize("offset", [0, SECTOR_BYTES - 1, SECTOR_BYTES, len(DATA) - 1])
async def test_damaged_byte_on_the_disk_is_never_read(job, is_stored, offset):
    group = await job.start()
    job.observed_store.is_reachable = is_stored
    await group.contents.write(1, 0, DATA)
    if is_stored:
        await wait_for_uploads(job)
    else:
        group.contents.save()
    location = group.link._pool._disk.find(DIGEST)
    os.pwrite(location.file.descriptor, bytes([DATA[offset] ^ 1]), location.offset + offset)
    if is_stored:
        assert await group.contents.read(1, offset, 1) == DATA[offset : offset + 1]
        assert await group.contents.read(1, 0, len(DATA)) == DATA
    else:
        with pytest.raises(CorruptDataError, match="corrupt on this node's disk"):
            await group.contents.read(1, offset, 1)


@on_all_stores
async def test_publication_repairs_a_chunk_from_the_cache(job):
    group = await job.start()
    await group.create_file("field", DATA)
    await wait_for_uploads(job)
    job.context.cache.bundles.clear()
    job.store.put(KEY, DATA[::-1])
    await job.commit(is_final=True)
    assert job.read_files() == {"field": DATA}
    assert job.store.get(KEY) == DATA


@pytest.mark.parametrize("source", ["cached_piece", "stored_piece"])
async def test_read_repairs_a_chunk_from_a_piece(job, source):
    group = await job.start()
    inode = await group.create_file("field", DATA)
    await (commit_to_store(job) if source == "stored_piece" else job.take_checkpoint())
    await wait_for_uploads(job)
    job.store.delete(KEY)
    bundles = await job.take_checkpoint()
    if source == "stored_piece":
        group = await restore_without_other_bundles(job, bundles)
    else:
        group = await job.restore(bundles)
    assert await group.contents.read(inode, 0, len(DATA)) == DATA
    assert job.store.get(KEY) == DATA


@on_all_stores
async def test_lost_chunk_costs_only_the_commits_that_need_it(job):
    group = await job.start()
    await commit_to_store(job)
    inode = await group.create_file("field", DATA)
    await wait_for_uploads(job)
    group = await restore_without_other_bundles(job, bundles := await commit_to_store(job))
    job.store.put(KEY, DATA[::-1])
    assert "no other copy is left" in await job.expect_failure(group.contents.read(inode, 0, 1))
    assert events.CommitsUnusable((bundles[0].key[0],)) in job.events
    group = await job.restore([None])
    await group.create_file("field", DATA)
    await wait_for_uploads(job)
    assert job.store.get(KEY) == DATA
