"""`output/` has the program's modes, times and directories, and no name blocks another."""

import asyncio
import os
import stat

import pytest

from tests.file_storage.harness import MIB, on_all_stores
from tideover.protocol.records import Commit
from tideover.store.keys import InvalidKeyError
from tideover.store.output_access import share_output

on_file_stores = pytest.mark.parametrize("store", ["directory", "file_server"], indirect=True)


@pytest.fixture
def root(job, request):
    """The job's directory, of either kind of store."""
    if hasattr(job.store, "root"):
        return job.store.root
    return request.getfixturevalue("file_server").directory / job.store.name.rpartition("/")[2]


async def create_file(group, name, mode, mtime_ns, data=b"1"):
    inode = await group.create_file(name, data)
    set_attributes(group, inode, stat.S_IFREG | mode, mtime_ns)
    return inode


def set_attributes(group, inode, mode, mtime_ns):
    record = group.inodes.modify(inode)
    record.mode, record.mtime_ns = mode, mtime_ns


def read_attributes(directory):
    statuses = {str(path.relative_to(directory)): path.stat() for path in directory.rglob("*")}
    return {name: (stat.S_IMODE(item.st_mode), item.st_mtime_ns) for name, item in statuses.items()}


@on_file_stores
async def test_files_have_the_modes_and_times_of_the_program(job, root):
    """FIELD-2"""
    group = await job.start(group_count=2)
    script = await create_file(group, "script", 0o644, 10**18)
    table = await create_file(group, "table", 0o444, -(10**9))
    await job.commit()
    expected = {"script": (0o644, 10**18), "table": (0o444, -(10**9))}
    assert read_attributes(root / "output") == expected
    set_attributes(group, script, stat.S_IFREG | 0o4750, 10**18 + 1)
    await job.commit()
    assert read_attributes(root / "output") == (
        expected := expected | {"script": (0o750, 10**18 + 1)}
    )
    set_attributes(group, table, stat.S_IFREG | 0o600, 7)
    await job.commit(is_final=True)
    assert read_attributes(root / "output") == expected | {"table": (0o600, 7)}
    assert stat.S_IMODE((root / "output").stat().st_mode) == 0o700


@on_file_stores
async def test_shared_files_keep_their_executable_bits(job, root):
    group = await job.start()
    await create_file(group, "early", 0o700, 1)
    await job.commit()
    share_output(job.store, 0o027)
    assert read_attributes(root / "output") == {"early": (0o750, 1)}
    await create_file(group, "late", 0o666, 2)
    set_attributes(group, group.add_file("empty", 0), stat.S_IFDIR | 0o777, 3)
    await job.commit(is_final=True)
    expected = {"early": (0o750, 1), "late": (0o640, 2), "empty": (0o750, 3)}
    assert read_attributes(root / "output") == expected


@on_file_stores
async def test_directories_are_published_even_if_empty(job, root):
    """KB-18"""
    group = await job.start(group_count=3)
    former_files = [await group.create_file(name, b"") for name in ("emptied/a", "replaced")]
    await job.commit()
    for inode in former_files:
        group.remove_file(inode)
    expected = {}
    for index, name in enumerate(("emptied", "replaced", "full", "full/empty")):
        set_attributes(group, group.add_file(name, 0), stat.S_IFDIR | 0o751, index)
        expected[name] = (0o751, index)
    for index in range(8):
        await create_file(group, f"full/{index}", 0o600, 9)
        expected[f"full/{index}"] = (0o600, 9)
    group.add_file("__pycache__", 0, stat.S_IFDIR)
    group.add_file("package", 0, stat.S_IFDIR, host_path=bytes(job.launch_directory / "package"))
    await job.commit(is_final=True)
    assert read_attributes(root / "output") == expected


@on_file_stores
async def test_failed_runs_files_have_their_attributes(job, root):
    group = await job.start(group_count=2)
    await create_file(group, "dump", 0o755, 5)
    await asyncio.gather(*(group.service.save_evidence() for group in job.groups))
    assert read_attributes(root / "failures" / "1") == {"dump": (0o755, 5)}


@on_file_stores
async def test_users_links_are_moved_away(job, root):
    """FILE-130"""
    group, output = await job.start(group_count=2), root / "output"
    inode = await group.create_file("year-1", b"1")
    await group.create_file("plots/a", b"2")
    bundles = await job.commit()
    for name in ("year-1", "plots"):
        (output / name).symlink_to((output / name).rename(job.directory / name))
    (output / "dangling").symlink_to("absent")
    (output / "result" / "empty").mkdir(parents=True)
    group = await job.restore(bundles)
    await group.append(inode, b"!")
    await group.create_file("result", b"3")
    await job.commit()
    assert job.read_files() == {"result": b"3"}
    await job.commit(is_final=True)
    assert job.read_files() == {"year-1": b"1!", "plots/a": b"2", "result": b"3"}
    assert sorted(os.listdir(output)) == ["plots", "result", "year-1"]
    assert sorted(os.listdir(root / "unknown-output")) == ["dangling", "plots", "year-1"]
    assert (root / "unknown-output" / "year-1").read_bytes() == b"1"


@on_file_stores
async def test_linked_output_directory_stops_the_job_at_the_first_file(job, root):
    group = await job.start()
    (root / "output").symlink_to(job.directory)
    await group.create_file("result", b"1")
    with pytest.raises(InvalidKeyError, match="symbolic link"):
        await job.commit()


@on_all_stores
async def test_long_names_are_shortened(job):
    """FILE-108"""
    group = await job.start()
    names = [b"\xff" * 200 + b"a.dat", b"\xff" * 200 + b"b.dat", b"\n" * 255 + b"/c.dat"]
    names += [(b"\xff" * 80 + b"/") * 20 + b"d.dat", b"result.dat"]
    for index, name in enumerate(names):
        await group.create_file(os.fsdecode(name), b"%d" % index)
    for is_final in (False, True):
        await job.commit(is_final=is_final)
        files = job.read_files()
        assert sorted(files.values()) == [b"0", b"1", b"2", b"3", b"4"]
        assert all(name.endswith(".dat") for name in files)


async def test_file_appears_soon_after_a_long_growth(job):
    """FILE-127"""
    group = await job.start()
    inode = await group.create_file("history", bytes(range(256)) * (MIB // 128))
    for _ in range(10):
        await group.append(inode, b"record")
        await job.commit()
    await job.commit()
    await job.commit()
    assert job.store.get_size("output/history") == 2 * MIB + 60


async def test_file_that_grows_with_pauses_is_not_rewritten_in_each(job):
    group = await job.start()
    inode = await group.create_file("history", bytes(range(256)) * (MIB // 128))
    for _ in range(6):
        await group.append(inode, b"record")
        for _ in range(3):
            await job.commit()
    assert job.observed_store.written_bytes["output"] == 2 * MIB + 6


async def test_stop_publishes_a_growing_file(job):
    group = await job.start()
    await group.create_file("history", b"1" * 2 * MIB)
    job.log.append(job.log.read_tail().with_stop_request())
    await job.commit()
    assert job.store.get_size("output/history") == 2 * MIB


@on_file_stores
async def test_links_to_directories_and_inputs_are_published(job, root):
    """KB-18"""
    (job.launch_directory / "data").mkdir()
    group = await job.start(group_count=2)
    former_files = [await group.create_file(name, b"") for name in ("latest", "runs/inputs/a")]
    await job.commit()
    for inode in former_files:
        group.remove_file(inode)
    await group.create_file("runs/2/field", b"2")
    targets = {"latest": "runs/2", "runs/inputs": "../data", "runs/2/up": "..", "hidden": "store"}
    for name, target in targets.items():
        group.add_file(name, 0, stat.S_IFLNK, link_target=target.encode())
    await job.commit(is_final=True)
    await job.commit(is_final=True)
    links = {name: os.readlink(root / "output" / name) for name in targets.keys() - {"hidden"}}
    inputs = str(job.launch_directory / "data")
    assert links == {"latest": "runs/2", "runs/inputs": inputs, "runs/2/up": ".."}
    assert (root / "output" / "latest").lstat().st_mtime_ns == 0
    assert job.read_files() == {"runs/2/field": b"2"}
    assert job.entries[-1].message.endswith(f": '{job.launch_directory}/hidden'")
    assert not (root / "unknown-output").exists()


@on_file_stores
async def test_link_to_a_large_input_is_published(job, root):
    with open(job.launch_directory / "forcing", "wb") as file:
        file.truncate(1 << 40)
    group = await job.start()
    group.add_file("link", 0, stat.S_IFLNK, link_target=b"forcing")
    await job.commit(is_final=True)
    assert (root / "output" / "link").exists()


@pytest.mark.parametrize(
    ("steps", "revoked_cut_number"),
    [
        pytest.param((10, 30, 15, 20, 31), 3, id="steps"),
        pytest.param((0, 0, 0, 0, 0), 3, id="cuts"),
        pytest.param(
            *((0, 0, 0, 0, 0), 2),
            id="more frequent cuts",
            marks=pytest.mark.xfail(
                strict=True, reason="KB-17: no progress within a step is known"
            ),
        ),
    ],
)
async def test_published_file_never_goes_back(job, steps, revoked_cut_number):
    """KB-17. Without steps, the number of cuts tells when the job has passed the revoked commit."""

    async def commit_files(index, cut_number):
        bundles, tail = await job.take_checkpoint(), job.log.read_tail()
        commit = Commit(
            checkpoint_id=bundles[0].key[0],
            step=steps[index],
            cut_number=cut_number,
            level="memory" if index else "store",
            is_final=False,
            digests=(),
            holders=(),
            largest_group_bytes=0,
        )
        job.log.append(tail.with_commit(commit))
        await job.publish(bundles, is_final=False)
        return bundles

    group = await job.start()
    series, progress = [await group.create_file(name, b"1") for name in ("series", "progress")]
    bundles = await commit_files(0, 1)
    await group.append(series, b"234")
    await group.contents.write(progress, 0, b"4")
    await commit_files(1, revoked_cut_number)
    job.log.append(job.log.read_tail().with_revocation())
    group = await job.restore(bundles)
    await group.create_file("new", b"")
    for index in (2, 3):
        await group.append(series, b"%d" % index)
        await group.contents.write(progress, 0, b"%d" % index)
        await commit_files(index, index)
        assert job.read_files() == {"series": b"1234", "progress": b"4", "new": b""}
    await group.append(series, b"45")
    await group.contents.write(progress, 0, b"5")
    await commit_files(4, 4)
    assert job.read_files() == {"series": b"12345", "progress": b"5", "new": b""}
