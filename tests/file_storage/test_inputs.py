"""A changed, removed or new input gives the launch's result, or stops the job by name."""

import asyncio
import os
import random
import shutil
import stat

import pytest
from msgspec.structs import replace

from tests.file_storage.harness import JOB_ID, MIB, on_all_stores, wait_until
from tideover.agent.files import store_requests
from tideover.filesystem.content.stored_records import get_record_prefix
from tideover.filesystem.inputs import inbox, registry, scanner, view
from tideover.filesystem.inputs.records import SPAN_BYTES, get_span_name

LARGE_DATA = random.Random(0).randbytes(SPAN_BYTES + 2 * MIB)


@pytest.fixture
def large_input(job, monkeypatch):
    """A file that is neither stored nor hashed at the launch."""
    monkeypatch.setattr(scanner, "MAX_HASHED_BYTES", MIB)
    monkeypatch.setattr(store_requests, "HASHING_DELAY_SECONDS", 3600)
    (path := job.launch_directory / "forcing.bin").write_bytes(LARGE_DATA)
    os.utime(path, ns=(0, 1_700_000_000_123_456_789))
    return path


def overwrite_keeping_mtime(path, offset):
    before = path.stat()
    while path.stat().st_ctime_ns == before.st_ctime_ns:
        with open(path, "r+b") as file:
            file.seek(offset)
            file.write(b"changed")
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def replace_with_copy(path, mtime_ns):
    copy = shutil.copyfile(path, path.with_suffix(".copy"))
    os.utime(copy, ns=(0, mtime_ns))
    copy.replace(path)


def list_problems(job):
    return "\n".join(entry.message for entry in job.entries)


@on_all_stores
@pytest.mark.parametrize("change", ["edit", "remove", "fifo"])
async def test_small_input_that_was_read_survives_a_change(job, change):
    (path := job.launch_directory / "data.nml").write_bytes(b"dt = 1")
    group = await job.start(group_count=2)
    bundles = await job.take_checkpoint()
    assert await group.host.read(bytes(path), 0, 100) == b"dt = 1"
    path.unlink()
    {"edit": lambda: path.write_bytes(b"dt = 22"), "fifo": lambda: os.mkfifo(path)}.get(
        change, int
    )()
    await job.restore(bundles)
    for group in job.groups:
        assert (await group.host.get_status(bytes(path))).size == 6
        assert await group.host.read(bytes(path), 2, 100) == b" = 1"
    await wait_until(lambda: "read the job's copy" in list_problems(job))


@pytest.mark.parametrize("is_removed", [False, True])
async def test_small_input_that_changes_before_its_first_read_stops_the_job(job, is_removed):
    (path := job.launch_directory / "data.nml").write_bytes(b"dt = 100")
    group = await job.start()
    bundles = await job.take_checkpoint()
    path.unlink() if is_removed else overwrite_keeping_mtime(path, 0)
    assert str(path) in await job.expect_failure(group.host.read(bytes(path), 0, 100))
    path.write_bytes(b"dt = 100")
    group = await job.restore(bundles)
    assert await group.host.read(bytes(path), 0, 100) == b"dt = 100"


async def test_large_input_is_read_in_place(job, large_input):
    group = await job.start()
    assert await group.host.read(bytes(large_input), 0, 1 << 40) == LARGE_DATA
    assert job.store.list_keys("chunks") == []
    assert (await job.take_checkpoint())[0].byte_counts[0] < 100_000


@pytest.mark.parametrize("offset", [5 * MIB, SPAN_BYTES + 5], ids=["read_span", "unread_span"])
async def test_change_of_a_large_input_stops_another_group(job, large_input, offset):
    group = await job.start(group_count=2)
    await group.host.read(bytes(large_input), 0, 1)
    overwrite_keeping_mtime(large_input, offset)
    read = job.groups[1].host.read(bytes(large_input), offset, 10)
    assert str(large_input) in await job.expect_failure(read)


@pytest.mark.parametrize(
    ("mtime_ns", "is_accepted"),
    [
        (1_700_000_000_123_456_789, True),
        (1_700_000_000 * 10**9, True),
        (1_700_000_000_200_000_000, False),
    ],
)
async def test_copy_of_a_large_input_needs_its_mtime(job, large_input, mtime_ns, is_accepted):
    group = await job.start()
    replace_with_copy(large_input, mtime_ns)
    read = group.host.read(bytes(large_input), SPAN_BYTES, 10)
    if is_accepted:
        assert await read == LARGE_DATA[SPAN_BYTES:][:10]
    else:
        assert "touch -d @1700000000.123456789" in await job.expect_failure(read)


async def test_many_small_inputs_are_stored_only_up_to_a_total(job, monkeypatch):
    monkeypatch.setattr(view, "MAX_STORED_BYTES", 3 * MIB)
    for index in range(8):
        (job.launch_directory / f"{index}.nc").write_bytes(bytes([index]) * MIB)
    group = await job.start()
    for index in range(8):
        assert await group.host.read(bytes(job.launch_directory / f"{index}.nc"), 9, 1) == bytes(
            [index]
        )
        group = await job.restore(await job.take_checkpoint())
    assert len(job.store.list_keys("chunks")) == 3


@pytest.mark.parametrize("is_linked", [False, True])
async def test_names_are_those_of_the_launch(job, is_linked):
    directory = (job.directory if is_linked else job.launch_directory) / "forcing" / "1990"
    directory.mkdir(parents=True)
    (directory / "january").write_text("1")
    if is_linked:
        (job.launch_directory / "link").symlink_to("../forcing")
    await job.start(group_count=2)
    (directory / "january").rename(directory / "february")
    await job.restore(await job.take_checkpoint())
    for group in job.groups:
        assert [name for name, _ in await group.host.list_directory(bytes(directory))] == [
            b"january"
        ]
        assert await group.host.get_status(bytes(directory / "february")) is None
    if not is_linked:
        await wait_until(lambda: "february' was created after" in list_problems(job))


async def test_outside_directory_is_recorded_at_its_first_use(job):
    group = await job.start()
    bundles, path = await job.take_checkpoint(), job.directory / "late"
    assert await group.host.get_status(bytes(path)) is None
    path.write_text("new")
    group = await job.restore(bundles)
    assert await group.host.get_status(bytes(path)) is None


async def test_new_run_without_a_checkpoint_sees_the_host_anew(job):
    group, path = await job.start(), job.launch_directory / "forgotten"
    path.write_text("new")
    group = await job.restore([None])
    assert await group.host.get_status(bytes(path)) is None
    job.log.append(replace(job.log.read_tail(), index=1, kind="leader", job=None, run_index=1))
    group = await job.restore([None])
    assert await group.host.read(bytes(path), 0, 9) == b"new"


async def test_hidden_paths_are_absent(job):
    group = await job.start()
    assert await group.host.list_directory(bytes(job.launch_directory)) == []
    for path in (job.launch_directory / "store" / "job.json", job.directory / "work"):
        assert await group.host.get_status(bytes(path)) is None
    assert not job.entries


async def test_restore_reads_known_inputs_without_the_store(job, large_input):
    group = await job.start()
    await group.host.read(bytes(large_input), 0, 1)
    bundles = await job.take_checkpoint()
    job.observed_store.is_reachable = False
    group = await job.restore(bundles)
    assert await group.host.read(bytes(large_input), MIB, 10) == LARGE_DATA[MIB:][:10]


async def test_directory_that_cannot_be_listed_has_records_by_name(job, monkeypatch):
    (directory := job.launch_directory / "closed").mkdir()
    (directory / "known").write_text("1")
    list_names = os.listdir

    def refuse_listing(path):
        if path == bytes(directory):
            raise PermissionError
        return list_names(path)

    monkeypatch.setattr(os, "listdir", refuse_listing)
    group = await job.start()
    assert await group.host.read(bytes(directory / "known"), 0, 9) == b"1"
    with pytest.raises(PermissionError):
        await group.host.list_directory(bytes(directory))


@on_all_stores
@pytest.mark.parametrize("data", [b"", LARGE_DATA[: MIB + 1]], ids=["empty", "two_blocks"])
async def test_file_in_the_inbox_appears_until_it_is_removed(job, data, monkeypatch):
    group, path = await job.start(), bytes(job.launch_directory / "STOP")
    assert await group.host.find_inbox_file(path) is None
    job.store.put("inbox/STOP", data)
    while (file := await group.host.find_inbox_file(path)) is None:
        await asyncio.sleep(0.05)
    assert await group.host.list_inbox_names(bytes(job.launch_directory)) == [b"STOP"]
    assert stat.S_ISREG(file.entry.mode)
    job.store.delete("inbox/STOP")
    monkeypatch.setattr(inbox, "REQUEST_TIMEOUT_SECONDS", 3600)
    group = await job.restore(await job.take_checkpoint())
    assert await group.host.find_inbox_file(path) is None
    read = group.host.read(file.source_path, 0, 2 * MIB)
    assert await read == data, "an open descriptor still reads it"


async def test_hard_links_of_an_input_know_each_other(job):
    first, second, single = (job.launch_directory / name for name in ("a", "b", "single"))
    first.write_text("1")
    single.write_text("1")
    second.hardlink_to(first)
    group = await job.start()
    assert (await group.host.get_status(bytes(second))).link_paths == (bytes(first), bytes(second))
    assert (await group.host.get_status(bytes(single))).link_paths == ()


async def test_unread_part_of_a_large_input_gets_a_digest(job, large_input, monkeypatch):
    """The other file has the same size and time, as on a node with another data set."""
    monkeypatch.setattr(store_requests, "HASHING_DELAY_SECONDS", 0)
    monkeypatch.setattr(registry, "BATCH_SPAN_COUNT", 1)
    group = await job.start()
    await wait_until(lambda: sum("/digests/" in key for key in job.store.list_keys("claims")) == 2)
    mtime_ns = large_input.stat().st_mtime_ns
    overwrite_keeping_mtime(large_input, SPAN_BYTES + 5)
    replace_with_copy(large_input, mtime_ns)
    read = group.host.read(bytes(large_input), SPAN_BYTES, 10)
    assert "has other bytes" in await job.expect_failure(read)
    replace_with_copy(large_input, 0)
    assert await group.host.read(bytes(large_input), 0, 10) == LARGE_DATA[:10]


async def test_new_and_removed_hard_links_are_no_change(job, large_input):
    os.link(large_input, job.directory / "cached")
    group = await job.start()
    ctime_ns = large_input.stat().st_ctime_ns
    while large_input.stat().st_ctime_ns == ctime_ns:
        os.link(large_input, job.directory / "other")
        os.unlink(job.directory / "other")
    os.unlink(job.directory / "cached")
    assert await group.host.read(bytes(large_input), 0, 10) == LARGE_DATA[:10]


async def test_groups_that_read_an_input_at_once_upload_it_once(job, monkeypatch):
    (path := job.launch_directory / "library.so").write_bytes(data := LARGE_DATA[: 3 * MIB])
    await job.start(group_count=registry.MAX_UNCOORDINATED_GROUP_COUNT + 1)
    monkeypatch.setattr(registry, "CREATOR_TIMEOUT_SECONDS", 3600)
    digests = []
    upload_chunk = registry.upload_chunk
    monkeypatch.setattr(
        registry,
        "upload_chunk",
        lambda store, digest, *rest: digests.append(digest) or upload_chunk(store, digest, *rest),
    )

    results = await asyncio.gather(*(g.host.read(bytes(path), 0, len(data)) for g in job.groups))

    assert results == [data] * len(job.groups)
    assert len(digests) == len(set(digests)) == 3


async def test_input_is_read_although_its_first_reader_has_recorded_nothing(job, monkeypatch):
    (path := job.launch_directory / "data.nml").write_bytes(b"dt = 1")
    await job.start(group_count=registry.MAX_UNCOORDINATED_GROUP_COUNT + 1)
    monkeypatch.setattr(registry, "CREATOR_TIMEOUT_SECONDS", 0.1)
    entry = await job.groups[1].host.get_status(bytes(path))
    prefix = f"{get_record_prefix(JOB_ID)}/inputs/{job.groups[1].host.scope}"
    job.store.create(f"{prefix}/creators/{get_span_name(bytes(path), entry, 0)}", b"0")

    assert await job.groups[1].host.read(bytes(path), 0, 100) == b"dt = 1"
    assert len(job.store.list_keys(f"{prefix}/creators")) == 1
