"""The calls that the kernel would decide from its own cache."""

import json
import sys
from pathlib import Path

import pytest

from tests.filesystem.concurrent_operations import check_history
from tests.filesystem.harness import wait_until
from tideover.filesystem.records import Placement

PROGRAMS = Path(__file__).with_name("programs")
CONTROL_IMPORT = "from tideover.filesystem.call_control import Command, send_command"


def test_concurrent_calls_have_one_order_through_faults(sandbox_job):
    sandbox_job.add_programs(PROGRAMS / "concurrent_calls.py")
    sandbox_job.start(3, 1, "concurrent_calls.py", 0, 600)
    sandbox_job.run_through_faults()
    sandbox_job.finish()
    history = json.loads(sandbox_job.job.read_output()["history.json"])
    assert len(history) == 600
    check_history(history)


@pytest.mark.parametrize(
    ("calls", "links", "log_runs"),
    [
        ([[["rename", "a", "b", 0], None]] * 2, {"b": "target"}, []),
        ([[["lock", "d"], None]] * 2, {"a": "target"}, []),
        ([[["append", 2, 1, False], 2]] * 2, {"a": "target"}, [[0, 1], [1, 2], [0, 1]]),
    ],
)
def test_checker_rejects_calls_that_are_not_atomic(calls, links, log_runs):
    history = [[[[["symlink", "a", "target"], None]], {"a": "target"}, []]]
    check_history(history)
    with pytest.raises(AssertionError, match="round 1"):
        check_history([*history, [calls, links, log_runs]])


def test_calls_after_another_nodes_change_equal_mpiexec(sandbox_job):
    sandbox_job.add_programs(PROGRAMS / "stale_caches.py")
    sandbox_job.start(2, 1, "stale_caches.py")
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(sys.executable, "stale_caches.py")


def test_directories_and_their_locks_equal_mpiexec_through_faults(sandbox_job):
    sandbox_job.add_programs(PROGRAMS / "stale_caches.py")
    sandbox_job.start(2, 1, "stale_caches.py", "restored")
    sandbox_job.run_through_faults()
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(sys.executable, "stale_caches.py", "restored")


def run_between_lookups(job, call, change, link_count=1):
    """Group 1 runs `change` while `call` waits for group 2, after its lookup of `old`."""
    directory, placement = job[0].run("os.stat('.').st_ino"), Placement(0, 3)
    names = {placement.get_entry_owner(directory, b"%d" % index): index for index in range(50)}
    paths = {"old": str(names[0]), "new": str(names[2])}
    job[1].run("Path(old).touch()", **paths)
    if link_count == 2:
        job[1].run("os.link(old, 'other')")
    job[1].run("os.path.exists(new)")
    job.groups[0].run_command("drop_connections", (2,))
    job.unreachable_groups.add(2)
    job[0].start(call, **paths)
    wait_until(job.count_deferred_requests)
    job.unreachable_groups.clear()
    job[1].run(change)
    job.make_reachable()
    return job[0].get_result()


@pytest.mark.parametrize("link_count", [1, 2])
@pytest.mark.parametrize("function", ["rename", "link"])
def test_rename_between_the_kernels_lookups_is_detected(job, function, link_count):
    run_between_lookups(job, "os.rename(old, new)", f"os.{function}(old, new)", link_count)
    has_race = job[0].run(f"{CONTROL_IMPORT}\nsend_command(Command.CHECK_RENAME, os.getpid())")
    assert has_race == (function == "rename")


@pytest.mark.parametrize("function", ["unlink", "stat"])
def test_conflict_of_names_that_never_existed_together_is_detected(job, function):
    call = "ctypes.CDLL(None).renameat2(-100, old.encode(), -100, new.encode(), 1)"
    assert run_between_lookups(job, call, f"os.{function}(old); Path(new).touch()") == -1
    has_race = job[0].run(f"{CONTROL_IMPORT}\nsend_command(Command.CHECK_CONFLICT, os.getpid())")
    assert has_race == (function == "unlink")


def test_restore_keeps_the_parents_of_a_removed_directory(job):
    job[0].run("os.makedirs('work/case'); os.chdir('work/case'); os.rmdir('../case')")
    job[1].run("os.rmdir('work')")
    job[0].run("os.mkdir('../../work')")
    source = "[os.stat(path).st_ino for path in ('.', '..', '../..')]"
    expected = job[0].run(source)
    for _ in range(2):
        job.take_over(0)
        assert job[0].run(source) == expected


def test_restore_keeps_the_size_to_which_another_group_has_extended_a_mapped_file(job):
    job[0].run("Path('f').write_bytes(bytes(4096))")
    job[1].run("files['f'] = os.open('f', os.O_RDONLY)")
    job[1].run("mapping = mmap.mmap(files['f'], 0, prot=mmap.PROT_READ); mapping[0]")
    image = job[1].run("operations.capture_image(files)")  # Its `stat` would refresh the size.
    job[0].run("os.pwrite(os.open('f', os.O_WRONLY), b'x', 8191)")
    checkpoint = job.groups[1].run_command("save", image.references)
    saved = job.take_checkpoint()
    saved[1].segments, saved[1].blocks = checkpoint
    saved[1].rank_images[0].restore_source = "size = os.fstat(files['f']).st_size"
    job.roll_back(saved)
    assert job[1].run("size") == 8192


@pytest.mark.parametrize("path", ["shared", "../private"])
def test_write_back_keeps_a_time_that_was_set_after_the_mapped_write(job, path):
    job[0].run("Path(path).write_bytes(bytes(4096)); f = os.open(path, os.O_RDWR)", path=path)
    job[0].run("mapping = mmap.mmap(f, 0); mapping[0] = 1; os.utime(path, (1000, 1000))")
    assert job[0].run("mapping.flush(); os.stat(path).st_mtime") == 1000


@pytest.mark.parametrize("path", ["shared", "../private"])
def test_stat_keeps_the_pages_of_a_large_mapping(job, path):
    job[0].run("Path(path).write_bytes(bytes(1 << 20)); f = os.open(path, os.O_RDWR)", path=path)
    job[0].run(CONTROL_IMPORT)
    job[0].run("send_command(Command.PREPARE_MAPPING, os.getpid(), os.fstat(f).st_ino)")
    job[0].run("import resource; mapping = mmap.mmap(f, 0); mapping[0] = 1")
    fault_count = job[0].run("resource.getrusage(resource.RUSAGE_SELF).ru_majflt")
    job[0].run("for _ in range(100): os.stat(path); mapping[0] += 1")
    assert job[0].run("resource.getrusage(resource.RUSAGE_SELF).ru_majflt") < fault_count + 100


@pytest.mark.parametrize(
    ("group", "path", "size"),
    [
        (0, "f", 4096),
        (1, "f", 4096),
        (0, "../private", 4096),
        pytest.param(
            *(0, "f", 1 << 20),
            marks=pytest.mark.xfail(strict=True, reason="FIELD-10: a large file keeps its pages"),
        ),
    ],
)
def test_time_of_a_mapped_write_does_not_depend_on_its_write_back(job, group, path, size):
    """A write-back by the kernel just before the `stat` hides the bug, so five files must pass."""
    for file_path in (f"{path}{index}" for index in range(5)):
        job[0].run("Path(path).write_bytes(bytes(size))", path=file_path, size=size)
        job[0].run("os.utime(path, (1000, 1000))")
        job[0].run(f"{CONTROL_IMPORT}\nf = os.open(path, os.O_RDWR)")
        job[0].run("send_command(Command.PREPARE_MAPPING, os.getpid(), os.fstat(f).st_ino)")
        job[0].run("mapping = mmap.mmap(f, 0); mapping[0] = 1")
        time_ns = job[group].run("os.stat(path).st_mtime_ns", path=file_path)
        job[0].run("mapping.flush()")
        assert job[group].run("os.stat(path).st_mtime_ns") == time_ns != 1000 * 10**9


@pytest.mark.xfail(strict=True, reason="KB-15: the kernel adds the count to its own stale size")
def test_offset_after_an_append_is_the_end_of_the_file(job):
    for group in (0, 1):
        job[group].run("log = os.open('log', os.O_WRONLY | os.O_CREAT | os.O_APPEND)")
    job[0].run("os.write(log, b'first')")
    assert job[1].run("os.write(log, b'second'); os.lseek(log, 0, os.SEEK_CUR)") == 11


@pytest.mark.xfail(strict=True, reason="KB-15: no tracer sees a writev of one or two buffers")
def test_large_append_of_two_buffers_is_atomic(job):
    """The second buffer is a page that group 0 must fetch from group 2."""
    job[2].run("Path('page').write_bytes(b'0' * 4096)")
    for group in (0, 1):
        job[group].run("log = os.open('log', os.O_WRONLY | os.O_CREAT | os.O_APPEND)")
    job[0].run("page = mmap.mmap(os.open('page', os.O_RDONLY), 0, prot=mmap.PROT_READ)")
    job.groups[0].run_command("drop_connections", (2,))
    job.unreachable_groups.add(2)
    job[0].start("os.writev(log, [b'0' * (1 << 20), page])")
    wait_until(job.count_deferred_requests)
    job[1].run("os.write(log, b'1')")
    job.make_reachable()
    job[0].get_result()
    assert job[1].run("Path('log').read_bytes().index(b'1')") == (1 << 20) + 4096


@pytest.mark.xfail(strict=True, reason="KB-15: the kernel resolves `..` without a request")
def test_parent_of_a_directory_that_another_group_has_moved_is_the_new_one(job):
    job[0].run("os.makedirs('old/inner'); os.mkdir('new'); os.chdir('old/inner')")
    expected = job[1].run("os.rename('old/inner', 'new/inner'); os.stat('new').st_ino")
    assert job[0].run("os.stat('..').st_ino") == expected
