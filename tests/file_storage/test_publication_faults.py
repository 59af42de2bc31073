"""Publications in a full or failing store, with damaged records, and without an input."""

import pytest
from msgspec.structs import replace

from tests.file_storage.harness import JOB_ID, on_all_stores
from tests.file_storage.test_publication_requests import (
    LARGE_DATA,
    NodeLostError,
    lose_node_after_parts,
)
from tideover.agent.files import publications
from tideover.errors import StoreError
from tideover.filesystem.content.stored_records import get_record_prefix
from tideover.filesystem.publication import progress
from tideover.protocol.cache import OUTDATED_OUTPUT_MESSAGE
from tideover.store.base import StoreFullError

RECORD_PREFIX = get_record_prefix(JOB_ID)


def fail_later_parts(job, monkeypatch, errors):
    """Each write of the part 1 raises and removes the first of `errors`."""

    def write_part(upload, index, content):
        tag = job.store.write_part(upload, index, content)
        if index == 1 and errors:
            raise errors.pop(0)
        return tag

    monkeypatch.setattr(job.observed_store, "write_part", write_part)


def damage_records(job, prefix):
    keys = job.store.list_keys(prefix)
    assert keys
    for key in keys:
        job.store.put(key, job.store.get(key)[:-1])


@on_all_stores
async def test_full_store_ends_a_running_publication_and_its_upload(job, monkeypatch):
    """OPS-601"""
    group = await job.start()
    await group.create_file("restart", LARGE_DATA)
    await job.commit()
    fail_later_parts(job, monkeypatch, [StoreFullError("no space")])
    await job.commit()
    assert (job.read_files(), job.store.list_incomplete_writes()) == ({}, [])
    assert "no space" in job.entries[-1].message
    await job.commit()
    assert job.read_files() == {"restart": LARGE_DATA}


@pytest.mark.parametrize("error_type", [StoreFullError, StoreError])
async def test_repeated_final_publication_accumulates_no_uploads(job, monkeypatch, error_type):
    """A full store must have room for a stop's record between two attempts."""
    group, upload_counts = await job.start(), []
    await group.create_file("restart", LARGE_DATA)
    fail_later_parts(job, monkeypatch, [StoreFullError("no space"), error_type(), error_type()])
    monkeypatch.setattr(
        job.context,
        "report_store_error",
        lambda _: upload_counts.append(len(job.store.list_incomplete_writes())),
    )
    await job.commit(is_final=True)
    assert upload_counts == ([0, 0, 0] if error_type is StoreFullError else [0, 1, 1])
    assert job.read_files() == {"restart": LARGE_DATA}
    assert job.store.list_incomplete_writes() == []


async def test_resume_deletes_the_uploads_of_earlier_runs(job, monkeypatch):
    group = await job.start()
    await group.create_file("restart", LARGE_DATA)
    bundles = await job.commit()
    lose_node_after_parts(job, monkeypatch, 1)
    with pytest.raises(NodeLostError):
        await job.commit()
    assert job.store.list_incomplete_writes()
    tail = job.log.read_tail()
    job.log.append(replace(tail, index=tail.index + 1, run_index=tail.run_index + 1))
    await job.restore(bundles)
    await job.commit()
    assert job.store.list_incomplete_writes() == []


async def test_stop_gives_up_a_failing_publication(job, monkeypatch):
    """OPS-604: the stop's record waits for it."""
    group = await job.start()
    await group.create_file("restart", LARGE_DATA)
    job.log.append(job.log.read_tail().with_stop_request())
    fail_later_parts(job, monkeypatch, [StoreError("denied")] * publications.MAX_STOP_FAILURE_COUNT)
    await job.commit()
    assert job.entries[-1].message == f"denied; {OUTDATED_OUTPUT_MESSAGE}"


async def test_stop_gives_up_an_absent_manifest(job, monkeypatch):
    monkeypatch.setattr(publications, "STOP_MANIFEST_TIMEOUT_SECONDS", 0)
    await job.start(group_count=2)
    bundles = await job.commit()
    job.log.append(job.log.read_tail().with_stop_request())
    await job.publish(bundles[:1], is_final=False)
    assert job.entries[-1].message == OUTDATED_OUTPUT_MESSAGE


async def test_damaged_receipts_and_upload_records_are_skipped(job, monkeypatch):
    """OPS-605"""
    group = await job.start()
    await group.create_file("restart", LARGE_DATA)
    await group.create_file("log", b"1")
    bundles = await job.commit()
    lose_node_after_parts(job, monkeypatch, 1)
    with pytest.raises(NodeLostError):
        await job.commit()
    for name in ("receipts", "uploads"):
        damage_records(job, f"{RECORD_PREFIX}/{name}")
    await job.restore(bundles)
    await job.commit()
    await job.commit(is_final=True)
    assert job.read_files() == {"restart": LARGE_DATA, "log": b"1"}


async def test_final_publication_survives_damaged_progress_records(job, monkeypatch):
    monkeypatch.setattr(publications, "SHARE_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(progress, "put_record", lambda store, key, _: store.put(key, b"damaged"))
    group = await job.start(group_count=2)
    await group.create_file("restart", LARGE_DATA)
    await job.commit(is_final=True)
    assert job.read_files() == {"restart": LARGE_DATA}
