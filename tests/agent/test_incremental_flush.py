"""Flushes that reuse packs: what they upload, and that every kept checkpoint stays complete."""

import asyncio
import math
import os
import random
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from tests.agent import caches
from tests.agent.test_store_transfer import create_context
from tests.archive.support import create_job
from tideover.agent.cache.page_store import create_scratch
from tideover.agent.cache.store_transfer import StoreFetch, Upload
from tideover.archive.stored_pages import StoredPages
from tideover.checkpoint.pages import PAGE_BYTES
from tideover.errors import CorruptDataError, StoreError
from tideover.paging import hash_pages
from tideover.protocol.records import Commit, KeepPolicy
from tideover.protocol.steps import Stage, encode_step
from tideover.store import pack_plan, pack_reuse
from tideover.store.checkpoints import CheckpointStore
from tideover.store.commit_log import CommitLog
from tideover.store.packs import PackStore, find_digests
from tideover.store.throttle import TokenBucket
from tideover.support.libc import get_address

PACK_PAGES = 16
CONTEXT_NAMES = ("job_id", "store", "cache", "outbound", "inbound", "save_events", "record")


@pytest.fixture(autouse=True)
def use_small_packs(monkeypatch):
    monkeypatch.setattr(pack_plan, "MAX_PACK_PAGES", PACK_PAGES)
    monkeypatch.setattr(pack_plan, "MIN_PACK_PAGES", PACK_PAGES // 4)
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)


class FlushedJob:
    """One group of two ranks, whose bundles two nodes hold. A page is an integer."""

    def __init__(self, directory, keep=None):
        self.directory, self.keep = directory, keep
        self.holders = [create_context(directory) for _ in range(2)]
        self.store = self.holders[0].store
        create_job(self.store, 1, job_id="id")
        self.log, self.checkpoints = CommitLog(self.store), CheckpointStore(self.store, "id")
        self.contents, self.uploaded_counts = {}, []

    async def capture(self, values, **options):
        """Return the bundle's key. Only the first holder has the previous bundle meanwhile."""
        key, middle = (f"1-0-{len(self.contents) + 1}", 0), len(values) // 2
        self.contents[key[0]] = list(map(caches.create_pages, (values[:middle], values[middle:])))
        for holder in self.holders:
            old_keys = list(holder.cache.bundles)
            if holder is self.holders[0]:
                await caches.capture_pages(holder.cache, key, *self.contents[key[0]], **options)
            for old_key in old_keys:
                holder.cache.release(old_key)
            if holder is not self.holders[0]:
                await caches.capture_pages(holder.cache, key, *self.contents[key[0]], **options)
        return key

    async def start_upload(self, key, holder_index=0, call_count=math.inf):
        """Upload until the store has got `call_count` calls. Return a function that continues."""

        async def call_store(function, *arguments):
            nonlocal call_count
            if (call_count := call_count - 1) < 0:
                is_waiting.set()
                await is_resumed.wait()
            return function(*arguments)

        def upload_pack(pack, parts):
            write_pack(pack, parts)
            self.uploaded_counts.append(len(pack.digests))

        async def resume_upload():
            is_resumed.set()
            await task
            holder.cache.unpin(bundle)

        holder, is_waiting, is_resumed = (
            self.holders[holder_index],
            asyncio.Event(),
            asyncio.Event(),
        )
        context = Mock(**{name: getattr(holder, name) for name in CONTEXT_NAMES})
        context.call_store, bundle = call_store, holder.cache.pin(key)
        upload = Upload(context, bundle, TokenBucket(1e15))
        write_pack, upload._packs.upload_pack = upload._packs.upload_pack, upload_pack
        task = asyncio.create_task(upload.run())
        task.add_done_callback(lambda _: is_waiting.set())
        await is_waiting.wait()
        return resume_upload

    async def upload(self, key, holder_index=0):
        await (await self.start_upload(key, holder_index))()

    def commit(self, key, level="store", stage="steps"):
        step = int(key[0].rpartition("-")[2])
        commit = Commit(
            checkpoint_id=key[0],
            step=step,
            level=level,
            stage=stage,
            is_final=False,
            digests=("",),
            holders=((),),
            largest_group_bytes=0,
        )
        self.log.append(self.log.read_tail().with_commit(commit, self.keep))

    def list_kept_ids(self):
        tail = self.log.read_tail()
        commits = [commit for commit in tail.commits if commit.level == "store"]
        return [commit.checkpoint_id for commit in (*commits, *tail.earlier)]

    def collect_garbage(self, *running_ids):
        self.checkpoints.delete_others([*self.list_kept_ids(), *running_ids], (2, 0, 0))

    async def flush(self, values, stage="steps"):
        """Return the number of uploaded pages."""
        step_word = encode_step(Stage.RETURNED if stage == "return" else Stage.STEPS, 0)
        key, self.uploaded_counts = await self.capture(values, step_word=step_word), []
        self.commit(key, "memory", stage)
        await self.upload(key)
        self.commit(key, "store", stage)
        self.collect_garbage()
        return sum(self.uploaded_counts)

    def list_packs(self, checkpoint_id):
        return sorted(self.directory.glob(f"job/checkpoints/id/{checkpoint_id}/0/*"))

    def count_shared_files(self, *checkpoint_ids):
        first, second = (
            {p.stat().st_ino for p in self.list_packs(item)} for item in checkpoint_ids
        )
        return len(first & second)

    async def check_restore(self, checkpoint_id):
        context = create_context(self.directory)
        fetch = StoreFetch(context, (checkpoint_id, 0))
        await fetch.run(lambda entries: None)
        assert await caches.read_pages(context.cache, fetch) == self.contents[checkpoint_id]


def change_odd_pages(number, page_count=128):
    return [index + 1 + index % 2 * 1000 * number for index in range(page_count)]


def test_flush_uploads_the_changed_pages_once_two_checkpoints_are_stored(tmp_path):
    async def run():
        await job.capture(change_odd_pages(0))
        counts = [await job.flush(change_odd_pages(number)) for number in range(1, 7)]
        assert counts == [128, 128, 64, 64, 64, 64]
        for checkpoint_id in job.list_kept_ids():
            await job.check_restore(checkpoint_id)

    job = FlushedJob(tmp_path)
    asyncio.run(run())


def damage_pages(path):
    """Keep the table, and the inode that other checkpoints may share."""
    data = path.read_bytes()
    path.write_bytes(data[-(len(data) % PAGE_BYTES) :].rjust(len(data), b"\0"))
    return data


@pytest.mark.parametrize(("flush_count", "expected_count"), [(1, 128), (2, 64), (3, 64)])
def test_return_of_job_run_shares_no_pack_with_its_predecessor(
    tmp_path, flush_count, expected_count
):
    async def run():
        await job.capture(change_odd_pages(0))
        for number in range(flush_count):
            await job.flush(change_odd_pages(1 + number))
        assert await job.flush(change_odd_pages(9), stage="return") == expected_count
        assert not job.count_shared_files(*job.list_kept_ids())
        await job.check_restore(job.list_kept_ids()[0])

    job = FlushedJob(tmp_path)
    asyncio.run(run())


@pytest.mark.parametrize("is_older_first", [True, False])
def test_concurrent_uploads_share_no_pack(tmp_path, is_older_first):
    """A notice can send an uncommitted checkpoint to the store during a flush."""

    async def run():
        for number in range(3):
            await job.flush(change_odd_pages(number))
        job.commit(older := await job.capture(change_odd_pages(3)), "memory")
        resume_older = await job.start_upload(older, call_count=0)
        resume_newer = await job.start_upload(newer := await job.capture(change_odd_pages(4)), 0, 0)
        job.uploaded_counts = []
        for resume_upload in (resume_older, resume_newer)[:: 1 if is_older_first else -1]:
            await resume_upload()
        assert sum(job.uploaded_counts) == 64 + 128
        assert not job.count_shared_files(older[0], newer[0])

    job = FlushedJob(tmp_path)
    asyncio.run(run())


@pytest.mark.parametrize(
    ("min_verified_bytes", "stage", "flush_count"),
    [(1 << 20, "steps", 2), (0, "return", 1), (0, "steps", 2 * pack_reuse.VERIFICATION_PERIOD)],
    ids=["all", "return", "in_turns"],
)
def test_damaged_packs_are_found_and_uploaded_again(
    tmp_path, monkeypatch, min_verified_bytes, stage, flush_count
):
    async def run():
        for _ in range(4):
            await job.flush(values)
        paths = [path for item in job.list_kept_ids() for path in job.list_packs(item)]
        for path in paths:
            damage_pages(path)
        counts = [await job.flush(values, stage) for _ in range(flush_count)]
        assert sum(counts) == len(values) * min(flush_count, 2)
        assert (max(counts) < len(values)) == (flush_count > 2)
        for checkpoint_id in job.list_kept_ids()[:flush_count]:
            await job.check_restore(checkpoint_id)
        (problem,), _ = job.holders[0].record.call_args
        assert problem.message.endswith("its pages are uploaded again")

    monkeypatch.setattr(pack_reuse, "MIN_VERIFIED_BYTES", min_verified_bytes)
    job, values = FlushedJob(tmp_path), range(1, 129)
    asyncio.run(run())


def test_return_of_job_run_reuses_the_packs_of_the_flush_that_it_interrupts(tmp_path):
    async def run():
        await job.capture(change_odd_pages(0))
        job.commit(key := await job.capture(change_odd_pages(1)), "memory")
        await job.start_upload(key, call_count=6)  # The plan, two pieces and three static packs.
        interrupted = job.log.read_tail().newest_commit
        job.commit(key := await job.capture(change_odd_pages(2)), "memory", "return")
        job.log.append(job.log.read_tail().with_stop_request().with_flush(interrupted))
        job.uploaded_counts = []
        await job.upload(key)
        assert sum(job.uploaded_counts) == 128 - 3 * PACK_PAGES
        job.collect_garbage(key[0])
        await job.check_restore(key[0])

    job = FlushedJob(tmp_path)
    asyncio.run(run())


def test_page_that_ranks_share_is_stored_once(tmp_path):
    async def run():
        assert await job.flush([0, 1, 2, 2, 3, 0, 1, 2, 3, 4]) == 4
        await job.check_restore("1-0-1")

    job = FlushedJob(tmp_path)
    asyncio.run(run())


def test_damage_to_any_pack_leaves_one_of_the_two_newest_checkpoints(tmp_path):
    async def run():
        for number in range(5):
            await job.flush(change_odd_pages(number, 32))
        for damaged_id, other_id in (job.list_kept_ids(), job.list_kept_ids()[::-1]):
            for path in job.list_packs(damaged_id):
                data = damage_pages(path)
                with pytest.raises(CorruptDataError, match="does not match its digests"):
                    await job.check_restore(damaged_id)
                await job.check_restore(other_id)
                path.write_bytes(data)

    job = FlushedJob(tmp_path)
    asyncio.run(run())


@pytest.mark.parametrize("fault", ["truncated_packs", "no_copies"])
def test_pages_of_packs_that_cannot_be_reused_are_uploaded(tmp_path, fault):
    async def run():
        for _ in range(2):
            await job.flush(values)
        if fault == "no_copies":
            job.store.copy = Mock(side_effect=StoreError("not implemented"))
        else:
            for path in job.list_packs("1-0-1"):
                path.write_bytes(path.read_bytes()[:-1])
        assert await job.flush(values) == len(values)
        await job.check_restore("1-0-3")

    job, values = FlushedJob(tmp_path), range(1, 50)
    asyncio.run(run())


@pytest.mark.parametrize("deletes_base", [False, True])
def test_other_holder_continues_after_each_call(tmp_path, deletes_base):
    async def run(job, call_count):
        for number in range(4):
            await job.flush(change_odd_pages(number, 64))
        key, job.uploaded_counts = await job.capture(change_odd_pages(4, 64)), []
        resume_upload = await job.start_upload(key, 0, call_count)
        is_finished = bool(job.checkpoints.list_bundles(key[0]))
        if deletes_base:
            job.checkpoints.delete_others([key[0]], (2, 0, 0))
            await resume_upload()
        else:
            await job.upload(key, 1)
            assert sum(job.uploaded_counts) == 32
        await job.check_restore(key[0])
        return is_finished

    call_count = 0
    while not asyncio.run(run(FlushedJob(tmp_path / str(call_count)), call_count)):
        call_count += 1
    assert call_count >= 7


@pytest.mark.parametrize("seed", range(6))
def test_kept_checkpoints_survive_stale_uploads_abandonment_and_revocation(tmp_path, seed):
    async def flush_with_faults():
        key = await job.capture(values)
        for _ in range(generator.randrange(3)):
            call_count = generator.randrange(15)
            stale_uploads.append(await job.start_upload(key, generator.randrange(2), call_count))
        if generator.random() < 0.15 and job.log.read_tail().commits:
            job.log.append(job.log.read_tail().with_revocation())
        job.collect_garbage(key[0])
        if generator.random() < 0.85:
            await job.upload(key, generator.randrange(2))
            job.commit(key)
        job.collect_garbage()

    async def run():
        for _ in range(15):
            share = generator.choice([0.02, 0.2, 0.6])
            for index in generator.sample(range(len(values)), int(share * len(values))):
                values[index] = generator.randrange(500)  # Old pages return, and ranks share some.
            await flush_with_faults()
            while stale_uploads and generator.random() < 0.5:
                await stale_uploads.pop(generator.randrange(len(stale_uploads)))()
            for checkpoint_id in job.list_kept_ids():
                await job.check_restore(checkpoint_id)

    generator, values, stale_uploads = random.Random(seed), list(range(100)), []
    job = FlushedJob(tmp_path, KeepPolicy(2 + seed % 3))
    asyncio.run(run())


def test_stored_bytes_and_object_count_stay_bounded(tmp_path):
    async def run():
        for number in range(1, 80):
            for index in generator.sample(range(len(values)), 3):
                values[index] = number * 1000 + index
            await job.flush(values)
            paths = job.list_packs(job.list_kept_ids()[0])
            page_count = sum(path.stat().st_size // PAGE_BYTES for path in paths)
            assert page_count <= len(values) / pack_plan.MIN_LIVE_SHARE
            assert len(paths) <= len(values) // pack_plan.MIN_PACK_PAGES + 7
        assert len(job.store.list_directories("checkpoints/id")) == 2

    job, generator, values = FlushedJob(tmp_path), random.Random(0), list(range(1, 97))
    asyncio.run(run())


def test_digests_with_equal_first_words_are_distinguished():
    generator = np.random.default_rng(0)
    words = np.array([-(2**63), -1, 0, 1, 2**40, 2**63 - 1])
    table, queries = generator.choice(words, (30, 2)), generator.choice(words, (200, 2))
    rows = table.tolist()
    expected = [rows.index(query) if query in rows else -1 for query in queries.tolist()]
    assert find_digests(table, queries).tolist() == expected


@pytest.mark.parametrize("damage", [damage_pages, Path.unlink])
def test_static_pages_of_a_damaged_pack_are_read_from_another_checkpoint(tmp_path, damage):
    """KB-6. No flush repairs an earlier checkpoint of --keep, and none follows the last commit."""

    async def run():
        await job.capture(change_odd_pages(0))
        for number in range(1, 7):
            await job.flush(change_odd_pages(number))
        _, older_id, earlier_id, _, _ = job.list_kept_ids()
        for checkpoint_id in (older_id, earlier_id):
            paths = job.list_packs(checkpoint_id)
            reused = [path for path in paths if not path.name.startswith(f"{checkpoint_id}.")]
            damage(reused[0 if checkpoint_id == older_id else -1])
        job.log.append(job.log.read_tail().with_revocation())
        await job.check_restore(older_id)
        packs, pages = PackStore(job.store, "id"), {}
        content = b"".join(job.contents[earlier_id])
        expected = np.frombuffer(content, np.uint8).reshape(-1, PAGE_BYTES)
        digests = np.array([np.frombuffer(digest_page(page), np.int64) for page in expected])
        stored = StoredPages(packs, (earlier_id, 0))
        for page_range in stored.find_ranges(digests):
            stored.download_range(
                page_range,
                lambda indices, buffer, rows: pages.update(zip(indices, buffer[rows], strict=True)),
                int,
            )
        assert b"".join(pages[index].tobytes() for index in sorted(pages)) == content

    def digest_page(page):
        buffer = create_scratch(1)
        buffer[:PAGE_BYTES] = page.tobytes()
        return hash_pages(get_address(buffer), 1)

    job = FlushedJob(tmp_path, KeepPolicy(5))
    asyncio.run(run())


def test_damaged_pack_of_an_earlier_checkpoint_is_rewritten(tmp_path):
    async def run():
        await job.capture(change_odd_pages(0))
        for number in range(1, 7):
            await job.flush(change_odd_pages(number))
        earlier_id = job.list_kept_ids()[2]
        paths = job.list_packs(earlier_id)
        path = next(path for path in paths if not path.name.startswith(f"{earlier_id}."))
        data = damage_pages(path)
        for number in range(7, 27):  # Enough for the verification of every reused pack.
            await job.flush(change_odd_pages(number))
        assert path.read_bytes() == data

    job = FlushedJob(tmp_path, KeepPolicy(100))
    asyncio.run(run())
