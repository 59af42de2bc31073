"""Libraries and modules are read without a request for each, and all ranks see one version."""

import asyncio
import os
from collections import Counter

import pytest

from tests.file_storage.harness import MIB, wait_until
from tests.file_storage.test_inputs import LARGE_DATA, overwrite_keeping_mtime
from tideover.filesystem.inputs import registry, view
from tideover.filesystem.inputs.changes import list_changed_inputs

MODULE_COUNT = 20


@pytest.fixture
def contents(job, monkeypatch):
    """The files of an environment, by path."""
    monkeypatch.setattr(view, "is_private_path", lambda path, settings: b"__pycache__" in path)
    monkeypatch.setattr(view, "RECORDING_DELAY_SECONDS", 0)
    root = job.directory / "environment"
    contents = {root / "lib/libsolver.so.1": LARGE_DATA[: 3 * MIB], root / "lib/liba.so": b"ELF a"}
    for index in range(MODULE_COUNT):
        package = root / "package" / (f"part{index}" if index else "")
        contents[package / "__init__.py"] = b"index = %d" % index
    contents[root / "package/part1/__pycache__/__init__.pyc"] = b"bytecode of part 1"
    for path, data in contents.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
    return {bytes(path): data for path, data in contents.items()}


async def read_files(group, paths):
    return {path: await group.host.read(path, 0, 4 * MIB) for path in paths}


async def wait_for_records(group):
    await wait_until(lambda: not group.host._records.unrecorded_spans)


async def test_code_is_read_during_an_outage_and_stored_after_a_restore(job, contents):
    group, paths = await job.start(), list(contents)
    for path in paths[1:3]:  # One of each of the two trees.
        await group.host.get_status(path)
    job.observed_store.is_reachable = False

    assert await read_files(group, paths) == contents

    bundles = await job.take_checkpoint()
    group = await job.restore(bundles)
    job.observed_store.is_reachable = True
    await wait_for_records(group)
    for path in paths:
        os.unlink(path)
    group.host._blocks.clear()
    assert await read_files(group, paths) == contents


@pytest.mark.parametrize("marker", [None, "conda-meta", "pyvenv.cfg"])
async def test_private_library_is_stored_first_outside_an_environment(job, monkeypatch, marker):
    """CORE-302. A commit would otherwise need a file that only its node has."""
    monkeypatch.setattr(view, "RECORDING_DELAY_SECONDS", 3600)
    monkeypatch.setattr(view, "SPAN_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(view, "is_private_path", lambda path, settings: b"/node-local" in path)
    (root := job.directory / "node-local/lib").mkdir(parents=True)
    (path := root / "libkernel.so").write_bytes(b"ELF")
    (root.parent / (marker or "other")).touch()
    group = await job.start()

    assert await read_files(group, [bytes(path)]) == {bytes(path): b"ELF"}

    assert bool(group.host._records.unrecorded_spans) == bool(marker)
    if marker is None:
        bundles = await job.take_checkpoint()
        path.unlink()
        group = await job.restore(bundles)
        assert await read_files(group, [bytes(path)]) == {bytes(path): b"ELF"}


async def test_later_groups_make_few_requests(job, contents, monkeypatch):
    first = await job.start(group_count=registry.MAX_UNCOORDINATED_GROUP_COUNT + 1)
    await read_files(first, contents)
    await wait_for_records(first)
    counts, store = Counter(), job.store

    class CountingStore:
        def __getattr__(self, name):
            method = getattr(store, name)

            def count_call(key, *arguments):
                counts[name] += "/spans" in key or "/creators" in key or "chunks" in key
                return method(key, *arguments)

            return count_call

    monkeypatch.setattr(job.observed_store, "_store", CountingStore())

    for path in contents:
        await job.groups[1].host.get_status(path)
    assert await read_files(job.groups[1], contents) == contents  # It lets no other task run.
    await wait_for_records(job.groups[1])

    assert +counts == {"list_keys": 1}


@pytest.mark.parametrize("name", ["lib/liba.so", "package/part7/__init__.py"])
@pytest.mark.parametrize("is_stored", [False, True])
async def test_group_never_reads_another_version(job, contents, name, is_stored, monkeypatch):
    """The change keeps the size and the time, and may precede the record of the file's span."""
    await job.start(group_count=registry.MAX_UNCOORDINATED_GROUP_COUNT + 1)
    path = job.directory / "environment" / name
    path.write_bytes(data := b"the first version")
    reader = job.groups[0]
    monkeypatch.setattr(view, "RECORDING_DELAY_SECONDS", 0 if is_stored else 3600)
    assert await reader.host.read(bytes(path), 0, 100) == data
    if is_stored:
        await wait_for_records(reader)
    overwrite_keeping_mtime(path, 0)

    read = asyncio.ensure_future(job.groups[2].host.read(bytes(path), 0, 100))

    await wait_until(lambda: read.done() or job.failures)
    if is_stored:
        assert read.result() == data
    else:
        assert name in job.failures[0].message
        read.cancel()


@pytest.mark.parametrize("is_finished_early", [False, True])
async def test_finished_job_finds_a_changed_module(job, contents, is_finished_early, monkeypatch):
    """The change precedes the record of the file's span."""
    monkeypatch.setattr(view, "RECORDING_DELAY_SECONDS", 3600 * is_finished_early)
    monkeypatch.setattr(view, "SPAN_TIMEOUT_SECONDS", 3600)
    group = await job.start()
    path = job.directory / "environment/package/part7/__init__.py"
    for parent in path.parents:  # As the kernel does.
        await group.host.get_status(bytes(parent))
    await read_files(group, [bytes(path)])
    overwrite_keeping_mtime(path, 0)
    await (job.take_checkpoint() if is_finished_early else wait_for_records(group))

    assert not job.failures
    assert list_changed_inputs(job.store, job.log.read_job(), "1-0-1") == [str(path)]
