"""FILE-109, KB-5: no damaged byte of a chunk is used, on a node's disk or in the store."""

import asyncio
import os

import pytest
from msgspec.structs import replace

from tests.file_storage.harness import JOB_ID, MIB, on_all_stores, wait_until
from tests.file_storage.test_contents import create_data, wait_for_uploads
from tests.harness.chunks import get_only_chunk_key, has_chunk
from tideover.errors import CorruptDataError, StoreError
from tideover.filesystem.content.disk_cache import SECTOR_BYTES
from tideover.protocol import events
from tideover.protocol.records import Commit
from tideover.store.checkpoints import CheckpointStore, compute_bundle_digest

DATA = create_data(MIB - 100)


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
    (location,) = group.link._pool._disk._locations.values()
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
    job.store.put(key := get_only_chunk_key(job.store, DATA), DATA[::-1])
    await job.commit(is_final=True)
    assert job.read_files() == {"field": DATA}
    assert job.store.get(key) == DATA


@pytest.mark.parametrize("source", ["cached_piece", "stored_piece"])
async def test_read_repairs_a_chunk_from_a_piece(job, source):
    group = await job.start()
    inode = await group.create_file("field", DATA)
    await (commit_to_store(job) if source == "stored_piece" else job.take_checkpoint())
    await wait_for_uploads(job)
    job.store.delete(key := get_only_chunk_key(job.store, DATA))
    bundles = await job.take_checkpoint()
    if source == "stored_piece":
        group = await restore_without_other_bundles(job, bundles)
    else:
        group = await job.restore(bundles)
    assert await group.contents.read(inode, 0, len(DATA)) == DATA
    assert job.store.get(key) == DATA


@on_all_stores
async def test_lost_chunk_costs_only_the_commits_that_need_it(job):
    group = await job.start()
    await commit_to_store(job)
    inode = await group.create_file("field", DATA)
    await wait_for_uploads(job)
    group = await restore_without_other_bundles(job, bundles := await commit_to_store(job))
    job.store.put(get_only_chunk_key(job.store, DATA), DATA[::-1])
    assert "no other copy is left" in await job.expect_failure(group.contents.read(inode, 0, 1))
    assert events.CommitsUnusable((bundles[0].key[0],)) in job.events
    group = await job.restore([None])
    await group.create_file("field", DATA)
    await wait_for_uploads(job)
    assert has_chunk(job.store, DATA)


class WrongReplyStore:
    """Answers the first `reply_count` reads of the chunk with `reply`.

    With `ends_with_outage`, the next request for the chunk then fails.
    """

    def __init__(self, store, reply, reply_count, ends_with_outage):
        self._store, self._reply, self.key = store, reply, get_only_chunk_key(store, DATA)
        self._ends_with_outage, self.reply_count = ends_with_outage, reply_count

    def __getattr__(self, name):
        return getattr(self._store, name)

    def get(self, key):
        if not self._is_wrong(key):
            return self._store.get(key)
        self.reply_count -= 1
        return self._reply

    def get_size(self, key):
        return None if self._is_wrong(key) and self._reply is None else self._store.get_size(key)

    def _is_wrong(self, key):
        if self._ends_with_outage and not self.reply_count and key == self.key:
            self._ends_with_outage = False
            raise StoreError("the store is unreachable")
        return self.reply_count > 0 and key == self.key


@on_all_stores
@pytest.mark.parametrize(
    ("reply", "reply_count", "ends_with_outage"),
    [(None, 4, True), (None, 8, False), (b"", 4, True), (b"", 8, False)],
)
async def test_wrong_replies_for_a_valid_chunk_revoke_nothing(
    job, reply, reply_count, ends_with_outage
):
    """OPS-401."""
    group = await job.start()
    inode = await group.create_file("field", DATA)
    await wait_for_uploads(job)
    group = await restore_without_other_bundles(job, await commit_to_store(job))
    job.context.store = WrongReplyStore(job.store, reply, reply_count, ends_with_outage)
    read = asyncio.create_task(group.contents.read(inode, 0, len(DATA)))
    await wait_until(lambda: read.done() or job.failures)
    assert not [event for event in job.events if isinstance(event, events.CommitsUnusable)]
    assert await read == job.store.get(job.context.store.key) == DATA


@pytest.mark.parametrize("is_final", [False, True])
async def test_publication_from_before_a_fallback_revokes_no_later_commit(job, is_final):
    """OPS-402."""
    group = await job.start()
    await group.create_file("field", DATA)
    await wait_for_uploads(job)
    await restore_without_other_bundles(job, await commit_to_store(job))
    job.store.delete(chunk_key := get_only_chunk_key(job.store, DATA))
    get = job.store.get

    def fall_back_and_get(key):
        """Another node finds the loss first, and the job commits without the chunk."""
        if key == chunk_key and not (tail := job.log.read_tail()).revoked:
            commit = replace(tail.newest_commit, checkpoint_id="1-0-99", level="memory")
            while tail.commits:
                tail = job.log.append(tail.with_revocation())
            job.log.append(tail.with_commit(commit))
        return get(key)

    job.store.get = fall_back_and_get
    await job.commit(is_final)
    reports = [event for event in job.events if isinstance(event, events.CommitsUnusable)]
    assert job.log.read_tail().newest_commit.checkpoint_id == "1-0-99"
    assert not any("1-0-99" in report.checkpoint_ids for report in reports)
    assert not job.failures
