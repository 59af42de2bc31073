"""Names, directories and the zones of the tree."""

import contextlib
import errno
import os

import pytest

from tests.filesystem.harness import Job, wait_until
from tideover.errors import ProgramError
from tideover.filesystem.manifest import list_published_files
from tideover.filesystem.records import Entry, Name
from tideover.filesystem.tables import TableSet


def run_on_all(job, source, **variables):
    for group in range(job.group_count):
        job[group].start(source, group=group, **variables)
    return [job[group].get_result() for group in range(job.group_count)]


def get_errno(rank, source):
    with pytest.raises(OSError) as error:
        rank.run(source)
    return error.value.errno


def test_identities_are_equal_on_all_groups_and_after_a_restore(job):
    job[1].run("os.mkdir('d'); Path('d/f').touch(); os.link('d/f', 'g'); os.symlink('g', 's')")
    source = """[
        (status.st_ino, status.st_nlink, status.st_mode, status.st_mtime_ns, status.st_ctime_ns)
        for status in map(os.lstat, ('.', 'd', 'd/f', 'g', 's', 'input', 'inputs/forcing'))
    ], [(entry.name, entry.inode() == os.lstat(entry).st_ino) for entry in os.scandir()]"""
    expected = statuses, listing = job[0].run(source)
    assert statuses[2] == statuses[3]
    assert statuses[2][1] == 2
    assert len({status[0] for status in statuses}) == 6
    assert listing == [(name, True) for name in (".venv", "d", "g", "input", "inputs", "s")]
    checkpoint = job.take_over(1)
    assert run_on_all(job, source) == [expected] * 3
    job[2].run("os.unlink('g')")
    job.roll_back(checkpoint)
    assert run_on_all(job, source) == [expected] * 3


def test_hard_links_among_inputs_stay_one_file(job):
    (job.launch_directory / "a" / "b").mkdir(parents=True)
    for name in ("a/b/link", "inputs/link"):
        os.link(job.launch_directory / "input", job.launch_directory / name)
    job[0].run("open('input', 'r+b').write(b'edit'); os.rename('inputs', 'moved')")
    checkpoint = job.take_over(1)
    files = list_published_files(saved.segments for saved in checkpoint)
    paths = {os.path.relpath(os.fsdecode(file.path), job.launch_directory) for file in files}
    assert paths == {"input", "a/b/link", "moved", "moved/link"}
    job[2].run("os.unlink('a/b/link')")
    source = "Path('moved/link').read_bytes()[:8], os.stat('moved/link').st_nlink"
    assert job[1].run(source) == (b"edithost", 2)


def test_each_change_of_a_directory_changes_its_mtime(job):
    job[0].run("os.mkdir('d')")
    times = [job[1].run("os.stat('d').st_mtime_ns")]
    for index in range(12):
        job[index % 3].run("Path('d', name).touch()", name=str(index))
        times.append(job[1].run("os.stat('d').st_mtime_ns"))
    assert times == sorted(set(times))
    job[0].run("os.unlink('d/0'); os.utime('d', ns=(1, 2))")
    assert job[2].run("os.stat('d').st_mtime_ns") == 2


def test_entries_of_one_directory_are_spread_over_the_groups(job):
    run_on_all(job, "for index in range(100): Path(f'{group}.{index}').touch()")
    for saved in job.take_checkpoint():
        assert len(TableSet(saved.segments).open_table("entries", Name, Entry)) > 60


def test_one_group_wins_each_exclusive_creation(job):
    source = """
        won = []
        for index in range(100):
            try:
                os.mkdir(f'n{index}') if index % 2 else open(f'n{index}', 'x').close()
                won.append(index)
            except FileExistsError:
                pass
        won
    """
    assert sorted(index for won in run_on_all(job, source) for index in won) == list(range(100))


def test_reader_always_finds_a_whole_file_while_it_is_replaced(job):
    job[0].run("Path('state').write_bytes(b'a' * 100)")
    source = """
        contents = set()
        for index in range(150):
            if group:
                Path(f'new{group}').write_bytes(bytes([97 + group]) * 100)
                os.replace(f'new{group}', 'state')
            contents.add(Path('state').read_bytes())
        contents
    """
    for contents in run_on_all(job, source):
        assert contents <= {b"a" * 100, b"b" * 100, b"c" * 100}
    assert job[0].run("os.stat('state').st_nlink") == 1


def test_removal_of_a_directory_loses_no_concurrent_file(job):
    job[0].run("for index in range(100): os.mkdir(f'd{index}')")
    source = """
        done = set()
        for index in range(100):
            try:
                Path(f'd{index}/{group}').touch() if group else os.rmdir(f'd{index}')
                done.add(index)
            except OSError as error:
                assert error.errno in (errno.ENOENT, errno.ENOTEMPTY), error
        done
    """
    removed, first, second = run_on_all(job, source)
    assert not removed & (first | second)
    assert job[0].run("len(list(Path().glob('d*/*')))") == len(first) + len(second)


def test_crossing_moves_of_directories_make_no_cycle(job):
    job[0].run("for index in range(50): os.mkdir(f'a{index}'); os.mkdir(f'b{index}')")
    source = """
        for index in range(50 if group else 0):
            moved, target = (f'a{index}', f'b{index}')[:: 1 if group == 1 else -1]
            try:
                os.rename(moved, f'{target}/{moved}')
            except OSError as error:
                assert error.errno in (errno.ENOENT, errno.EINVAL), error
    """
    run_on_all(job, source)
    assert job[0].run("len(list(Path().glob('[ab]*/[ab]*')))") == 50


def test_kernel_with_stale_entries_follows_moved_directories(job):
    job[0].run("os.makedirs('a/b/c'); os.mkdir('d'); os.chdir('a/b/c')")
    job[1].run("os.rename('a/b', 'd/b'); os.rename('a', 'd/b/c/a')")
    job[0].run("os.rename(root / 'd/b/c', root / 'e')", root=job.launch_directory)
    assert job[0].run("os.listdir(root / 'e/a'), os.listdir()") == ([], ["a"])


def test_directory_offset_continues_its_listing_after_a_restore(job):
    """Trap: a new listing would repeat or omit entries, since the directory has changed."""
    job[0].run("os.mkdir('d')\nfor index in range(100, 200): Path(f'd/{index}').touch()")
    source = """
        buffer = ctypes.create_string_buffer(10 * 24)
        size = ctypes.CDLL(None).getdents64(files['d'], buffer, len(buffer))
        [buffer.raw[start + 19 :].split(b'\\0')[0] for start in range(0, size, 24)]
    """
    job[1].run("files['d'] = os.open('d', os.O_RDONLY)")
    names = job[1].run(source)
    job[2].run("for name in ('100', '101', '150'): os.unlink('d/' + name)")
    job.take_over(1)
    while part := job[1].run(source):
        names += part
    assert names == [b".", b"..", *(b"%d" % index for index in range(100, 200))]


def test_restore_keeps_the_paths_of_the_working_directory_and_open_files(job):
    """Trap: an open by inode number changes what `getcwd` returns."""
    job[0].run("os.makedirs('a/b'); Path('a/b/f').touch(); os.link('a/b/f', 'other')")
    job[1].run("os.chdir('a/b'); files['f'] = os.open('f', os.O_RDONLY)")
    job.roll_back(job.take_checkpoint())
    directory = str(job.launch_directory / "a" / "b")
    assert job[1].run("os.listdir(), os.stat('f').st_nlink") == (["f"], 2)
    assert job[1].run("os.getcwd()") == directory
    assert job[1].run("os.readlink(f'/proc/self/fd/{files[\"f\"]}')") == directory + "/f"


@pytest.mark.parametrize("path", ["file", "../private"])
def test_unlinked_file_survives_restores_and_is_then_deleted(job, path):
    writer = job[1 if path.startswith("..") else 0]
    inode = writer.run("Path(path).write_bytes(b'old'); os.stat(path).st_ino", path=path)
    job[1].run("files['f'] = os.open(path, os.O_RDWR)", path=path)
    writer.run("os.unlink(path); Path(path).write_bytes(b'new')", path=path)
    job.take_over(0)
    job.roll_back(job.take_over(1))
    assert job[1].run("os.pwrite(files['f'], b'er', 3); os.pread(files['f'], 9, 0)") == b"older"
    assert job[1].run("os.fstat(files['f']).st_nlink, Path(path).read_text()", path=path) == (
        0,
        "new",
    )
    job[1].run("os.close(files.pop('f'))")
    job.take_checkpoint()
    wait_until(lambda: not any(job.count_stored_bytes(inode)))


def test_stale_entry_of_another_kernel_does_not_keep_a_removed_file(job):
    job[0].run("Path('f').write_bytes(b'data')")
    inode = job[1].run("os.stat('f').st_ino")
    job[2].run("os.unlink('f')")
    wait_until(lambda: not any(job.count_stored_bytes(inode)))


@pytest.mark.parametrize("path", ["socket", "../socket"])
def test_restore_binds_a_socket_again_with_its_inode(job, path):
    bind = "listener = socket.socket(socket.AF_UNIX); listener.bind(path); listener.listen()"
    job[1].run(bind, path=path)
    reference = job[1].run(
        "references.FileReference(os.stat(path).st_ino, os.fsencode(os.path.abspath(path)))",
        path=path,
    )
    checkpoint = job.take_checkpoint()
    checkpoint[1].segments, _ = job.groups[1].run_command("save", [reference])
    checkpoint[1].rank_images[0].restore_source = f"path = {path!r}; os.unlink(path); {bind}"
    job.roll_back(checkpoint)
    job[1].run("socket.socket(socket.AF_UNIX).connect(path)")
    assert job[1].run("os.stat(path).st_ino") == reference.inode


@pytest.mark.parametrize("directory", ["tmp", "home/.cache", "outside/__pycache__"])
def test_private_directory_is_saved_and_differs_between_groups(job, directory):
    path = job.directory / directory / "scratch"
    source = "path.parent.mkdir(exist_ok=True); path.write_text(str(group))"
    run_on_all(job, source, path=path)
    checkpoint = job.take_checkpoint()
    job[0].run("path.unlink()")
    job.roll_back(checkpoint)
    assert run_on_all(job, "path.read_text()", path=path) == ["0", "1", "2"]
    assert not path.exists()


def test_output_directory_and_further_directories_are_shared(job):
    for directory in ("/tideover/output", job.directory / "extra"):
        job[0].run(
            "Path('f').write_text('x'); os.rename('f', f'{directory}/f')", directory=directory
        )
        assert job[1].run("Path(directory, 'f').read_text()", directory=directory) == "x"


@pytest.mark.parametrize(
    ("source", "path"),
    [
        ("open(path, 'w')", "outside/new"),
        ("open(path, 'w')", "outside/file"),
        ("os.write(os.open(path, os.O_RDWR), b'x')", "outside/file"),
        ("os.unlink(path)", "outside/file"),
        ("os.chmod(path, 0o600)", "outside/file"),
        ("os.rename('input', path)", "outside/new"),
        ("os.mkdir(path)", "home/results"),
        ("open(path, 'a').write('x')", "tmp/launch/.venv/module.py"),
    ],
)
def test_write_outside_the_job_stops_it_by_name(job, source, path):
    path = job.directory / path
    job[1].start(source, path=path)
    assert f"the program writes {str(path)!r}" in job.wait_for_failure()
    with pytest.raises(ProgramError, match="outside the job's directories"):
        job.groups[1].run_command("save", [])
    assert job.groups[1].run_command("save", [], True)[0]
    assert not job[1].has_result()


def test_outside_file_may_be_opened_for_update_and_read(job):
    assert job[0].run("open('../../outside/file', 'r+b').read(4)") == b"host"
    assert job.failures == []


def test_errors_that_the_program_sees(job):
    assert get_errno(job[0], "os.rename('input', '../moved')") == errno.EXDEV
    assert get_errno(job[0], "os.link('input', '../linked')") == errno.EXDEV
    assert get_errno(job[0], "os.rmdir('.venv')") == errno.EBUSY
    assert get_errno(job[0], "os.stat('store/record')") == errno.ENOENT
    assert get_errno(job[0], "os.mkdir('x' * 256)") == errno.ENAMETOOLONG
    assert get_errno(job[0], "os.rmdir('inputs')") == errno.ENOTEMPTY
    assert get_errno(job[0], "os.truncate('input', 1 << 60)") == errno.EFBIG


def test_modes_bind_a_user_other_than_root(kernel_support, tmp_path):
    with Job(tmp_path.resolve(), 2, user_id=1000) as job:
        job[0].run("os.mkdir('d'); files['f'] = os.open('d/f', os.O_WRONLY | os.O_CREAT, 0o444)")
        assert get_errno(job[1], "open('d/f', 'w')") == errno.EACCES
        assert job[1].run("[os.access('d/f', mode) for mode in (4, 2, 1)]") == [True, False, False]
        job[1].run("os.chmod('d', 0o555)")
        assert get_errno(job[0], "Path('d/f').unlink()") == errno.EACCES
        assert get_errno(job[0], "os.mkdir('d/e')") == errno.EACCES
        job.roll_back(job.take_checkpoint())
        assert job[0].run("os.write(files['f'], b'x')") == 1
        job[1].run("os.chmod('d', 0o755)")
        job[0].run("os.unlink('d/f')")


def test_manifest_has_each_name_of_each_changed_file(job):
    job[0].run("os.makedirs('a/b'); Path('../private').touch(); Path('inputs/forcing').read_text()")
    job[1].run("Path('a/b/f').write_text('abc'); os.link('a/b/f', '/tideover/output/g')")
    job[2].run("os.rename('a', 'inputs/c'); os.rename('input', 'moved'); os.symlink('x', 's')")
    job[2].run("files['f'] = os.open('gone', os.O_CREAT | os.O_RDWR); os.unlink('gone')")
    files = {
        os.path.relpath(os.fsdecode(file.path), job.launch_directory): file
        for file in list_published_files(saved.segments for saved in job.take_checkpoint())
    }
    linked = files.pop(os.path.relpath("/tideover/output/g", job.launch_directory))
    assert files.keys() == {"inputs/c", "inputs/c/b", "inputs/c/b/f", "moved", "s"}
    assert (linked.inode, linked.size, linked.home_group) == (files["inputs/c/b/f"].inode, 3, 1)
    assert files["moved"].host_path == os.fsencode(job.launch_directory / "input")
    assert files["s"].link_target == b"x"


def test_snapshot_of_many_files_costs_what_changed(job):
    # A group's share of the names depends on the directory's path, and has about 20,000 bytes.
    job[0].run("for index in range(2000): os.close(os.open(str(index), os.O_CREAT))")
    before = job.take_checkpoint()
    job[1].run("Path('5').write_text('x')")
    for old, new in zip(before, job.take_checkpoint(), strict=True):
        assert sum(map(len, old.segments)) > 10_000
        assert sum(map(len, set(new.segments) - set(old.segments))) < 1000


def test_rename_of_a_directory_of_the_job_stops_it(job):
    job[0].start("os.rename('.venv', 'other')")
    assert f"renames '{job.launch_directory}/.venv'" in job.wait_for_failure()


def test_exchange_swaps_a_file_and_a_directory(job):
    source = "ctypes.CDLL(None).renameat2(-100, first, -100, second, 2)"
    job[1].run("os.makedirs('a/b'); Path('a/b/f').write_text('nested'); os.chdir('a/b')")
    assert job[0].run(source, first=b"input", second=b"a/b") == 0
    assert job[0].run(source, first=b"input", second=b"absent") == -1
    job.roll_back(job.take_checkpoint())
    for group in (0, 2):
        assert job[group].run("Path('input/f').read_text()") == "nested"
        assert job[group].run("Path('a/b').read_bytes()") == b"host" * 2048
    assert job[1].run("os.listdir()") == ["f"]


def test_extended_attributes_are_shared_and_roll_back(job):
    expected_values = {"user.step": b"1" * 300}
    with contextlib.suppress(OSError):  # Before Linux 6.6 a tmpfs has no such attributes.
        os.setxattr(job.launch_directory / "input", "user.origin", b"host")
        expected_values["user.origin"] = b"host"
    job[0].run("os.setxattr('input', 'user.step', b'1' * 300)")
    checkpoint = job.take_checkpoint()
    job[1].run("for name in os.listxattr('input'): os.removexattr('input', name)")
    job[1].run("os.setxattr('input', 'user.step', b'2')")
    source = "{name: os.getxattr('input', name) for name in os.listxattr('input')}"
    assert job[2].run(source) == {"user.step": b"2"}
    job.roll_back(checkpoint)
    assert job[2].run(source) == expected_values
    for call, expected in {
        "getxattr('input', 'user.absent')": errno.ENODATA,
        "removexattr('input', 'user.absent')": errno.ENODATA,
        "setxattr('input', 'user.absent', b'', os.XATTR_REPLACE)": errno.ENODATA,
        "setxattr('input', 'user.step', b'', os.XATTR_CREATE)": errno.EEXIST,
    }.items():
        assert get_errno(job[1], f"os.{call}") == expected
