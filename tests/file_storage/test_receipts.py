"""CORE-13: the requests for the receipts do not grow with the number of commits."""

import pytest

from tests.file_storage.harness import JOB_ID
from tideover.filesystem.content.stored_records import get_record_prefix, put_record
from tideover.filesystem.publication import receipts
from tideover.store.directory import DirectoryStore

PREFIX = f"{get_record_prefix(JOB_ID)}/receipts"
INTERVAL = 8


@pytest.fixture(autouse=True)
def shorten_interval(monkeypatch):
    monkeypatch.setattr(receipts, "MIN_SUMMARY_INTERVAL", INTERVAL, raising=False)


@pytest.mark.parametrize("is_replaced", [False, True], ids=["one_publisher", "many_publishers"])
async def test_reader_skips_the_receipts_of_earlier_commits(job, monkeypatch, is_replaced):
    group, expected = await job.start(), {}
    for index in range(3 * INTERVAL):
        expected[f"part_{index}"] = data = bytes([index])
        await group.create_file(f"part_{index}", data)
        bundles = await job.commit()
        if is_replaced:
            group = await job.restore(bundles)
    assert len(job.store.list_keys(PREFIX)) >= 6 * INTERVAL
    read_keys, read_record = [], receipts.read_optional_record
    with monkeypatch.context() as patch:
        patch.setattr(
            receipts,
            "read_optional_record",
            lambda store, key: read_keys.append(key) or read_record(store, key),
        )
        assert receipts.read_receipts(job.store, JOB_ID).keys() == expected.keys()
    assert len(read_keys) <= INTERVAL + 2
    await job.commit(is_final=True)
    assert (job.read_files(), job.read_files("unknown-output")) == (expected, {})


@pytest.mark.parametrize("fault", ["late_receipt", "damaged_summary"])
def test_summary_hides_no_receipt(tmp_path, fault):
    store, expected = DirectoryStore(tmp_path), {}
    for index in range(3 * INTERVAL):
        versions = {f"part_{index}": b"1", "log": bytes([index])}
        put_record(store, f"{PREFIX}/{2 * index:03d}", versions)
        expected |= versions
        assert receipts.read_receipts(store, JOB_ID, may_summarize=True) == expected
    summary_keys = [key for key in store.list_keys(PREFIX) if "summary" in key]
    assert len(summary_keys) == 3
    if fault == "late_receipt":
        put_record(store, f"{PREFIX}/{2 * INTERVAL + 3:03d}", {"late": b"", "log": b"stale"})
        expected["late"] = b""
    else:
        store.put(summary_keys[-1], b"damaged")
    for _ in range(2):
        assert receipts.read_receipts(store, JOB_ID, may_summarize=True) == expected
