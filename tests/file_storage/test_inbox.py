"""Each version of a file of the inbox is found, whenever a program looks for it."""

import shutil
import stat

import pytest

from tests.file_storage.harness import JOB_ID, on_all_stores, wait_until
from tideover.filesystem.content.chunks import compute_digest
from tideover.filesystem.content.stored_records import get_record_prefix, put_record
from tideover.filesystem.inputs import inbox
from tideover.filesystem.inputs.records import InputEntry


@pytest.fixture(autouse=True)
def wait_for_each_request(monkeypatch):
    monkeypatch.setattr(inbox, "REQUEST_TIMEOUT_SECONDS", 3600)


def outdate_results(group):
    """Have the effect of a long time without a lookup."""
    times = group.host._inbox._result_times
    times.update({key: value - 3600 for key, value in times.items()})


async def test_first_lookup_after_a_long_time_finds_the_file(job):
    group, path = await job.start(), bytes(job.launch_directory / "STOP")
    assert await group.host.find_inbox_file(path) is None
    job.store.put("inbox/STOP", b"")
    outdate_results(group)
    assert await group.host.find_inbox_file(path)


@on_all_stores
async def test_replaced_file_is_a_new_version_and_the_former_stays_readable(job):
    group, path = await job.start(), bytes(job.launch_directory / "command")
    sources = {}
    for data in (b"", b"dump", b"stop"):
        await wait_until(lambda: not group.host._inbox._requests)
        job.store.put("inbox/command", data)
        outdate_results(group)
        sources[data] = (await group.host.find_inbox_file(path)).source_path
    for data, source_path in sources.items():
        assert await group.host.read(source_path, 0, 9) == data


async def test_restore_in_an_outage_keeps_the_files(job, monkeypatch):
    job.store.put("inbox/damping", b"2")
    group, path = await job.start(), bytes(job.launch_directory / "damping")
    file = await group.host.find_inbox_file(path)
    bundles = await job.take_checkpoint()
    job.observed_store.is_reachable = False
    monkeypatch.setattr(inbox, "REQUEST_TIMEOUT_SECONDS", 0.01)
    group = await job.restore(bundles)
    assert await group.host.find_inbox_file(path) == file
    assert await group.host.list_inbox_names(bytes(job.launch_directory)) == [b"damping"]


async def test_copy_of_the_store_has_the_same_version(job):
    job.store.put("inbox/command", b"dump")
    group, path = await job.start(), bytes(job.launch_directory / "command")
    file = await group.host.find_inbox_file(path)
    bundles = await job.take_checkpoint()
    for key in ("job.json", "inbox/command"):
        shutil.copy(job.store.root / key, job.directory / "copy")
        (job.directory / "copy").rename(job.store.root / key)
    group = await job.restore(bundles)
    assert (await group.host.find_inbox_file(path)).source_path == file.source_path


async def test_file_that_format_3_has_recorded_keeps_its_source(job):
    path, entry = bytes(job.launch_directory / "STOP"), InputEntry(stat.S_IFREG | 0o644, 0, 1)
    key = f"{get_record_prefix(JOB_ID)}/inputs/0/inbox/{compute_digest(path).hex()}"
    put_record(job.store, key, entry)
    job.store.put("inbox/STOP", b"")
    file = await (await job.start()).host.find_inbox_file(path)
    assert (file.source_path, file.entry) == (path, entry)


async def test_files_that_cannot_appear_are_named(job):
    (job.launch_directory / "existing").touch()
    for name in ("existing", "absent/file"):
        job.store.put(f"inbox/{name}", b"")
    await job.start()
    await wait_until(lambda: "existing" in str(job.entries) and "absent/file" in str(job.entries))
