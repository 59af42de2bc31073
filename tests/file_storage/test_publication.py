"""`output/` has only files of a commit, and after the finish exactly those of the last one."""

import asyncio
import os
import random
import stat

from tests.file_storage.harness import JOB_ID, MIB, on_all_stores
from tideover.filesystem.content.stored_records import get_record_prefix
from tideover.filesystem.manifest import STRIPE_BYTES


@on_all_stores
async def test_output_follows_the_commits(job):
    first = await job.start(group_count=3)
    scratch = await first.create_file("scratch", b"temporary")
    former_file = await first.create_file("becomes_directory", b"1")
    former_child = await job.groups[1].create_file("becomes_file/child", b"2")
    log = await job.groups[2].create_file("/tideover/output/logs/log", b"one\n")
    await job.commit()
    await job.groups[2].append(log, b"two\n")
    await job.take_checkpoint()
    expected = {"scratch": b"temporary", "becomes_directory": b"1", "becomes_file/child": b"2"}
    assert job.read_files() == expected | {"logs/log": b"one\n"}
    first.remove_file(scratch)
    first.remove_file(former_file)
    job.groups[1].remove_file(former_child)
    await first.create_file("becomes_directory/child", b"3")
    await first.create_file("becomes_file", b"")
    await job.commit()
    assert job.read_files() == expected | {"logs/log": b"one\ntwo\n"}
    assert job.store.list_keys(f"{get_record_prefix(JOB_ID)}/commits") == []
    await job.commit(is_final=True)
    assert job.read_files() == {
        "becomes_directory/child": b"3",
        "becomes_file": b"",
        "logs/log": b"one\ntwo\n",
    }
    assert job.read_files("unknown-output") == {}


async def test_file_is_put_together_from_stripes_inputs_and_holes(job):
    (path := job.launch_directory / "series").write_bytes(b"original\n")
    group = await job.start(group_count=2)
    inode = group.add_file("series", STRIPE_BYTES + 6)
    group.contents.adopt_input(inode, bytes(path), 9)
    await group.contents.write(inode, 2, b"I")
    group.stripes[inode] = {1: 1}
    await job.groups[1].contents.write(inode, STRIPE_BYTES, b"end")
    group.add_file("renamed", 9, has_content=False, host_path=bytes(path))
    path.unlink()
    await job.commit(is_final=True)
    expected = b"orIginal\n".ljust(STRIPE_BYTES, b"\0") + b"end\0\0\0"
    assert job.read_files() == {"series": expected, "renamed": b"original\n"}


async def test_every_file_gets_a_path(job):
    group = await job.start()
    names = ["/tideover/output/same", "same", "../extra/a", os.fsdecode(b"caf\xe9\n")]
    for index, name in enumerate(names):
        await group.create_file(os.path.normpath(job.launch_directory / name), b"%d" % index)
    await group.create_file("__pycache__/module.pyc", b"")
    for name, target in {
        "last": b"up/launch/same",
        "up": b"..",
        "loop": b"loop",
        "x": b"/x",
    }.items():
        group.add_file(name, 0, stat.S_IFLNK, link_target=target)
    await job.commit(is_final=True)
    assert job.read_files() == {
        "same": b"0",
        f"by-path{job.launch_directory}/same": b"1",
        f"by-path{job.directory}/extra/a": b"2",
        "caf%E9%0A": b"3",
        "last": b"1",
    }


@on_all_stores
async def test_link_to_an_input_is_copied_or_named(job):
    (job.directory / "grid").write_bytes(b"grid")
    (job.launch_directory / "hosts_link").symlink_to("../grid")
    with open(job.launch_directory / "forcing", "wb") as file:
        file.truncate(1 << 40)
    group = await job.start()
    targets = {"small": b"hosts_link", "large": b"forcing", "hidden": b"store/job.json"}
    for name, target in targets.items():
        group.add_file(name, 0, stat.S_IFLNK, link_target=target)
    await job.commit(is_final=True)
    assert job.read_files() == {"small": b"grid"}
    names = ["hidden"] if job.store.has_links() else ["hidden", "large"]
    paths = ", ".join(f"'{job.launch_directory}/{name}'" for name in names)
    assert job.entries[-1].message.endswith(f": {paths}")


async def test_two_files_with_one_path_are_both_published(job):
    group = await job.start()
    await group.create_file("/tideover/output/by-path", b"1")
    await group.create_file(str(job.directory / "extra" / "a"), b"2")
    await job.commit(is_final=True)
    files = {name.partition("~")[0]: data for name, data in job.read_files().items()}
    assert files == {"by-path": b"1", "a": b"2"}


@on_all_stores
async def test_final_output_is_exact_in_a_restored_backup(job):
    """STORE-23: the receipts are older than the files, and a file has other bytes of equal size."""
    group, data = await job.start(group_count=2), random.Random(0).randbytes(MIB)
    for name in ("changed", "missing", "intact"):
        await group.create_file(name, data)
    bundles = await job.commit()
    job.store.put("output/changed", data[:-1] + b"!")
    job.store.delete("output/missing")
    job.store.put("output/from_a_later_commit", b"unknown")
    await job.restore(bundles)
    await job.publish(bundles, is_final=False)
    assert job.read_files()["missing"] == data
    job.observed_store.written_bytes.clear()
    await job.commit(is_final=True)
    assert job.read_files() == dict.fromkeys(("changed", "missing", "intact"), data)
    assert job.read_files("unknown-output") == {"from_a_later_commit": b"unknown"}
    assert job.observed_store.written_bytes["output"] == MIB


async def test_rollback_and_users_file_in_the_way(job):
    group = await job.start()
    inode = await group.create_file("series", b"1")
    bundles = await job.commit()
    await group.append(inode, b"2")
    await group.create_file("later", b"3")
    await job.commit()
    group = await job.restore(bundles)
    job.store.put("output/plots/users", b"4")
    await group.create_file("plots", b"5")
    await job.commit()
    assert job.read_files()["series"] == b"1"
    await job.commit(is_final=True)
    assert job.read_files() == {"series": b"1", "plots": b"5"}
    assert job.read_files("unknown-output") == {"plots/users": b"4"}


@on_all_stores
async def test_stale_publisher_changes_nothing_after_the_output_commit(job):
    group = await job.start()
    inode = await group.create_file("series", b"1")
    await group.create_file("other", b"")
    stale_bundles = await job.take_checkpoint()
    await group.append(inode, b"2")
    await job.commit(is_final=True)
    await job.restore(stale_bundles)
    await job.publish(stale_bundles, is_final=False)
    assert job.read_files() == {"series": b"12", "other": b""}


async def test_upload_that_completes_after_its_abort_is_removed_again(job, monkeypatch):
    """K19: the store applies the upload of a removed file during the final publication."""
    group = await job.start()
    inode = await group.create_file("scratch", b"1")
    await job.commit()
    group.remove_file(inode)
    await group.create_file("result", b"2")

    def complete_late_upload(*arguments):
        assert job.read_files() == {}
        job.store.put("output/scratch", b"1")
        return job.store.put_guarded_files(*arguments)

    monkeypatch.setattr(job.observed_store, "put_guarded_files", complete_late_upload)
    await job.commit(is_final=True)
    assert job.read_files() == {"result": b"2"}


async def test_growing_file_is_written_twice(job):
    group, generator = await job.start(), random.Random(0)
    inode, data = group.add_file("history", 0), b""
    for _ in range(20):
        data += (record := generator.randbytes(MIB + 1000))
        await group.append(inode, record)
        await job.commit()
    await job.commit(is_final=True)
    assert job.read_files() == {"history": data}
    assert job.observed_store.written_bytes["output"] == len(data)
    assert job.observed_store.written_bytes.total() < 2.01 * len(data)


async def test_large_file_appears_once_it_has_settled(job):
    group = await job.start()
    inode = await group.create_file("history", b"1" * 2 * MIB)
    await job.commit()
    await group.append(inode, b"2")
    await job.commit()
    await job.commit()
    assert job.read_files() == {}
    await job.commit()
    assert job.read_files() == {"history": b"1" * 2 * MIB + b"2"}


@on_all_stores
async def test_failed_run_keeps_the_files_that_output_lacks(job):
    group = await job.start(group_count=2)
    await group.create_file("published", b"1")
    log = await job.groups[1].create_file("log", b"step\n")
    await job.commit()
    await job.groups[1].append(log, b"error\n")
    await group.create_file("dump", b"2")
    await asyncio.gather(*(group.service.save_evidence() for group in job.groups))
    assert job.read_files("failures/1") == {"log": b"step\nerror\n", "dump": b"2"}
    assert job.read_files() == {"published": b"1", "log": b"step\n"}
