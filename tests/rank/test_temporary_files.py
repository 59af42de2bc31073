"""Temporary files that steps leave for the code after job.run are complete, or it is stopped."""

import contextlib
import os
import shutil
import tempfile
from contextlib import nullcontext
from pathlib import Path

import pytest

from tests.rank.file_processes import RankProcess
from tests.rank.test_files import enter_directory  # noqa: F401
from tideover.errors import ProgramError
from tideover.rank.files.temporary_files import MAX_SAVED_BYTES

DIRECTORY_SETUP = "directory = tempfile.mkdtemp()"
MERGE = "result = b''.join(map(read, sorted(glob.glob(f'{directory}/*'))))"
LARGE_WRITE = f"Path(directory, 'large').write_bytes(bytes({MAX_SAVED_BYTES + 1}))"
# Set-up, the step `{0}`, and the code that assigns all records to `result`.
PROGRAMS = {
    "snapshots": (DIRECTORY_SETUP, "Path(directory, '{0}').write_text('{0}')", MERGE),
    "links": (
        f"{DIRECTORY_SETUP}; os.symlink(os.devnull, f'{{directory}}/a')",
        "Path(directory, '.{0}').write_text('{0}'); os.symlink('.{0}', directory + '/{0}')",
        f"os.readlink(f'{{directory}}/a'); {MERGE}",
    ),
    "child process": (DIRECTORY_SETUP, "shell('printf {0} >> ' + directory + '/log')", MERGE),
    "fixed names": (
        "directory = tempfile.gettempdir()",
        "Path(directory, '{0}').write_text('{0}')",
        MERGE,
    ),
    "process id in the name": (
        "os.mkdir(directory := f'{tempfile.gettempdir()}/model_{os.getpid()}')",
        "Path(directory, '{0}').write_text('{0}')",
        MERGE,
    ),
    "UUID below a fixed directory": (
        "import uuid; os.makedirs(directory := f'{tempfile.gettempdir()}/0/{uuid.uuid4()}')",
        "Path(directory, '{0}').write_text('{0}')",
        MERGE,
    ),
    "process id in the file names": (
        "directory = f'{tempfile.gettempdir()}/model_{os.getpid()}'",
        "Path(directory + '_{0}').write_text('{0}')",
        MERGE.replace("/*", "_*"),
    ),
    "padded process id in the file names": (
        "directory = tempfile.gettempdir()",
        "Path(directory, '%010d_{0}' % os.getpid()).write_text('{0}')",
        MERGE.replace("/*", "/{os.getpid():010d}_*"),
    ),
    "short number after a time in the file names": (
        "import time; directory = f'{tempfile.gettempdir()}/{time.time_ns()}_{os.getpid() % 9973}'",
        "Path(directory + '_{0}').write_text('{0}')",
        MERGE.replace("/*", "_*"),
    ),
    "UUID in the file names": (
        "import uuid; directory = f'{tempfile.gettempdir()}/model_{uuid.uuid4().hex[:12]}'",
        "Path(directory + '_{0}').write_text('{0}')",
        MERGE.replace("/*", "_*"),
    ),
    "time in the file names": (
        "import time; directory = f'{tempfile.gettempdir()}/model_{time.time_ns()}'",
        "Path(directory + '_{0}').write_text('{0}')",
        MERGE.replace("/*", "_*"),
    ),
    "start of a digest in the file names": (
        "import secrets; token = secrets.token_hex(20)",
        "Path(f'{{tempfile.gettempdir()}}/{{token[:8]}}_{0}').write_text('{0}')",
        "directory = f'{tempfile.gettempdir()}/{token[:8]}'; " + MERGE.replace("/*", "_*"),
    ),
    "spooled file": (
        "file = tempfile.SpooledTemporaryFile(1000)",
        "file.write(b'{0}')",
        "file.seek(0); result = file.read()",
    ),
    "fixed directory": (
        "os.makedirs(directory := f'{tempfile.gettempdir()}/model', exist_ok=True)",
        "Path(directory, '{0}').write_text('{0}')",
        MERGE,
    ),
    "hidden directory": (
        "directory = tempfile.mkdtemp(prefix='.frames', dir='.')",
        "Path(directory, '{0}').write_text('{0}')",
        MERGE,
    ),
    "renamed directories": (
        f"{DIRECTORY_SETUP}; new = Path(directory, 'new')",
        "new.mkdir(); (new / 'a').write_text('{0}'); new.rename(Path(directory, '{0}'))",
        MERGE.replace("/*", "/*/a"),
    ),
    "open file": (
        f"{DIRECTORY_SETUP}; file = open(f'{{directory}}/log', 'w')",
        "file.write('{0}')",
        f"file.close(); {MERGE}",
    ),
    "named file": (
        "file = tempfile.NamedTemporaryFile()",
        "file.write(b'{0}')",
        "file.flush(); result = read(file.name)",
    ),
    "unnamed file": (
        "file = tempfile.TemporaryFile()",
        "file.write(b'{0}')",
        "file.seek(0); result = file.read()",
    ),
}


def create_replacement(setup, original, first_step=""):
    """Start it on a node with an empty temporary directory."""
    shutil.rmtree(tempfile.gettempdir())
    os.mkdir(tempfile.gettempdir())
    return RankProcess(setup, first_step, original)


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("name", PROGRAMS)
def test_records_are_complete_after_faults(name, is_replaced):
    setup, statement, merge = PROGRAMS[name]
    steps = [statement.format(step) for step in range(8)]
    process = RankProcess(setup, steps[0])
    for step in (1, 3):
        process.run_steps(*steps[step : step + 2])
        piece = process.save()
        process.run_steps(*steps[step + 2 :])
        process = create_replacement(setup, process, steps[0]) if is_replaced else process
        process.restore(piece)
    process.run_steps(*steps[5:])
    process.return_and_run(merge)
    assert process.evaluate("result") == b"01234567"


def test_file_of_a_later_step_keeps_its_path_and_may_be_moved_to_the_output():
    original = RankProcess()
    original.run_steps("path = tempfile.mkstemp()[1]", "write(path, 'a')")
    piece, path = original.save(), original.evaluate("path")
    original.run_steps("write(path, 'a')")
    replacement = RankProcess(original=original)
    replacement.restore(piece)
    replacement.run_steps(f"write('{path}', 'a')", f"shutil.move('{path}', 'output/log')")
    assert Path("output/log").read_text() == "datadata"


def test_other_log_may_not_be_moved_to_the_output_after_a_fault():
    process = RankProcess()
    process.run_steps("write('log', 'a')", "os.rename('log', 'output/a')", "write('log', 'a')")
    process.restore(process.save())
    with pytest.raises(ProgramError, match="moves 'log'"):
        process.run_steps("os.rename('log', 'output/b')")


@pytest.mark.parametrize(
    "use",
    [
        MERGE,
        "read(f'{directory}/large')",
        "os.path.exists(path := f'{directory}/large') and read(path)",
        "os.path.getsize(path := f'{directory}/large') and read(path)",
        "os.rename(directory, 'output/all')",
    ],
)
def test_use_of_a_lost_large_file_is_an_error(use):
    process = RankProcess(DIRECTORY_SETUP)
    process.run_steps(LARGE_WRITE)
    for _ in range(2):
        piece, process = process.save(), create_replacement(DIRECTORY_SETUP, process)
        process.restore(piece)
    with pytest.raises(ProgramError, match="large', which a fault has lost"):
        process.return_and_run(use)


@pytest.mark.parametrize(
    "end",
    [
        "shutil.rmtree(directory)",
        "shell(f'rm -r {directory}')",
        f"{LARGE_WRITE}; {MERGE}",
        f"netCDF4.Dataset(f'{{directory}}/large', 'w').close(); {MERGE}",
    ],
)
def test_large_scratch_file_may_be_lost(end):
    original = RankProcess(DIRECTORY_SETUP)
    original.run_steps(LARGE_WRITE)
    piece, replacement = original.save(), create_replacement(DIRECTORY_SETUP, original)
    replacement.restore(piece)
    replacement.return_and_run(end)
    assert len(piece[0]) < 10_000


@pytest.mark.parametrize("name", ["large", "new"])
def test_lost_cache_may_be_written_again(name):
    original = RankProcess(DIRECTORY_SETUP)
    original.run_steps(LARGE_WRITE)
    piece, replacement = original.save(), create_replacement(DIRECTORY_SETUP, original)
    replacement.restore(piece)
    replacement.run_steps(
        "try: read(path := f'{directory}/large')\n"
        f"except OSError: write(new := directory + '/{name}'); os.rename(new, path)"
    )
    replacement.return_and_run(MERGE)


def test_ignored_directory_may_lack_files():
    original = RankProcess(DIRECTORY_SETUP)
    original.run_steps(LARGE_WRITE)
    replacement = RankProcess(DIRECTORY_SETUP, ignored_files=(tempfile.gettempdir(),))
    replacement.restore(original.save())
    replacement.return_and_run(MERGE)


@pytest.mark.parametrize("is_written_early", [False, True])
def test_listing_that_lacks_the_file_of_another_rank_is_an_error(is_written_early):
    original = RankProcess(DIRECTORY_SETUP)
    path = Path(original.evaluate("directory"), "part")
    if is_written_early:
        path.touch()
    piece = original.save()
    path.touch()
    original.restore(piece)
    original.run_steps("assert os.listdir(directory) == ['part']")
    replacement = RankProcess(DIRECTORY_SETUP, original=original)
    if is_written_early:
        path.unlink()
    replacement.restore(piece)
    with pytest.raises(ProgramError, match="part' of another process"):
        replacement.return_and_run(MERGE)


def test_repeated_step_may_list_a_directory_before_it_writes_a_file_again():
    step = "os.listdir(directory); write(f'{directory}/a')"
    original = RankProcess(DIRECTORY_SETUP)
    piece = original.save()
    original.run_steps(step)
    replacement = RankProcess(DIRECTORY_SETUP, original=original)
    replacement.restore(piece)
    replacement.run_steps(step)
    replacement.return_and_run(f"{MERGE}; assert result == b'data'")


def test_step_may_not_list_a_lost_large_file():
    original = RankProcess(DIRECTORY_SETUP)
    original.run_steps(LARGE_WRITE)
    piece, replacement = original.save(), create_replacement(DIRECTORY_SETUP, original)
    replacement.restore(piece)
    with pytest.raises(ProgramError, match="large', which a fault has lost"):
        replacement.run_steps("[item.stat().st_size for item in os.scandir(directory)]")


def test_prefix_of_a_directory_may_have_another_length():
    original = RankProcess("directory = tempfile.mkdtemp(prefix='node9_')")
    original.run_steps("write(f'{directory}/a')")
    piece = original.save()
    replacement = create_replacement("directory = tempfile.mkdtemp(prefix='node10_')", original)
    replacement.restore(piece)
    replacement.return_and_run(MERGE)
    assert replacement.evaluate("result") == b"data"


def test_directories_whose_prefixes_have_other_lengths_are_not_exchanged():
    setup = "directory, _ = [tempfile.mkdtemp(prefix='{}' + name) for name in ('temp', 'sal')]"
    original = RankProcess(setup.format("node9"))
    original.run_steps("write(f'{directory}/a')")
    piece = original.save()
    replacement = create_replacement(setup.format("node10"), original)
    replacement.restore(piece)
    replacement.return_and_run(MERGE)
    assert replacement.evaluate("result") == b"data"


@pytest.mark.parametrize("pattern", ["part_*", "*.cfg"])
def test_merge_of_a_current_directory_on_another_disk_is_an_error(tmp_path, monkeypatch, pattern):
    def start_process(original=None):
        (tmp_path / "run").mkdir()
        monkeypatch.chdir(tmp_path / "run")
        return RankProcess(original=original, local_prefix=bytes(tmp_path / "run") + b"/")

    original = start_process()
    original.run_steps("write('part_1')")
    piece = original.save()
    (tmp_path / "run").rename(tmp_path / "lost")
    replacement = start_process(original)
    replacement.restore(piece)
    replacement.run_steps("write('part_2')")
    error = pytest.raises(ProgramError, match="'part_1' has stayed")
    with error if pattern == "part_*" else contextlib.nullcontext():
        replacement.return_and_run(f"glob.glob('{pattern}'); read('part_2')")


def test_dataset_that_stays_open_is_an_error_after_a_fault():
    setup = f"{DIRECTORY_SETUP}; dataset = netCDF4.Dataset(f'{{directory}}/a.nc', 'w')"
    original = RankProcess(setup, "dataset.sync()")
    replacement = RankProcess(setup, "dataset.sync()", original)
    replacement.restore(original.save())
    with pytest.raises(ProgramError, match=r"a\.nc', which a fault has lost"):
        replacement.return_and_run("")


@pytest.mark.parametrize("has_same_disk", [False, True])
def test_path_of_an_earlier_process_leads_to_the_same_file(has_same_disk):
    original = RankProcess(DIRECTORY_SETUP)
    path = f"{original.evaluate('directory')}/log"
    step = f"write({path!r}, 'a')"
    original.run_steps(step)
    piece = original.save()
    if not has_same_disk:
        shutil.rmtree(original.evaluate("directory"))
    replacement = RankProcess(DIRECTORY_SETUP, original=original)
    replacement.restore(piece)
    replacement.run_steps(step)
    replacement.return_and_run(f"{MERGE}; assert result == b'datadata' == read({path!r})")


def test_path_of_an_earlier_process_is_an_error_after_a_lost_write():
    original = RankProcess(DIRECTORY_SETUP)
    step = f"write('{original.evaluate('directory')}/log', 'a')"
    original.run_steps(step)
    piece = original.save()
    original.run_steps(step)
    replacement = RankProcess(DIRECTORY_SETUP, original=original)
    replacement.restore(piece)
    replacement.run_steps(step)
    with pytest.raises(ProgramError, match="a fault has lost"):
        replacement.return_and_run(MERGE)


@pytest.mark.parametrize("has_same_disk", [False, True])
def test_other_directory_with_a_process_id_is_complete_or_an_error(has_same_disk):
    setup = "os.makedirs(directory := f'scratch/run_{os.getpid()}')"
    original = RankProcess(setup)
    original.run_steps("write(f'{directory}/a')")
    piece = original.save()
    if not has_same_disk:
        shutil.rmtree("scratch")
    replacement = RankProcess(setup, original=original)
    replacement.restore(piece)
    replacement.run_steps("write(f'{directory}/b')")
    with nullcontext() if has_same_disk else pytest.raises(ProgramError, match="a fault has lost"):
        replacement.return_and_run(f"{MERGE}; assert result == b'datadata'")


@pytest.mark.parametrize("later_step", ["", "write('frames/b')"])
@pytest.mark.parametrize("has_same_disk", [False, True])
def test_merge_of_a_directory_on_another_disk_is_an_error(has_same_disk, later_step):
    setup = "os.makedirs(directory := 'frames', exist_ok=True)"
    original = RankProcess(setup)
    original.run_steps("write('frames/a')")
    piece = original.save()
    os.rename("frames/a" if has_same_disk else "frames", "archive")
    replacement = RankProcess(setup, original=original)
    replacement.restore(piece)
    replacement.run_steps(later_step, "os.listdir('frames')")
    with nullcontext() if has_same_disk else pytest.raises(ProgramError, match="'frames/a' has"):
        replacement.return_and_run(MERGE)


@pytest.mark.parametrize("use", ["", "records[:]", "list(file)"])
def test_open_hdf5_file_is_an_error_after_a_fault_unless_it_is_scratch(use):
    setup = f"{DIRECTORY_SETUP}; import h5py; file = h5py.File(f'{{directory}}/a.h5', 'w')\n"
    setup += "records = file.create_dataset('u', 1, 'f8')"
    original = RankProcess(setup)
    original.run_steps("records[0] = 1")
    replacement = RankProcess(setup, original=original)
    replacement.restore(original.save())
    with pytest.raises(ProgramError, match="a fault has lost") if use else nullcontext():
        replacement.return_and_run(f"{use}\nfile.close()")


def test_restored_variable_may_hold_the_earlier_process_id():
    original = RankProcess("path = f'{tempfile.gettempdir()}/model_{os.getpid()}'")
    original.run_steps("write(path)")
    piece, replacement = original.save(), create_replacement("", original)
    replacement.restore(piece)
    replacement.return_and_run(f"assert read({original.evaluate('path')!r}) == b'data'")


def test_lost_files_of_another_directory_with_a_process_id_may_be_listed_and_removed():
    setup = "os.makedirs(directory := f'debug_{os.getpid()}')"
    original = RankProcess(setup)
    original.run_steps("write(f'{directory}/a')")
    piece = original.save()
    original.run_steps("shutil.rmtree(directory)")
    replacement = RankProcess(setup, original=original)
    replacement.restore(piece)
    replacement.run_steps("os.rename(f'{directory}/a', f'{directory}/b')")
    replacement.run_steps("assert os.listdir(directory) == ['b']; os.remove(f'{directory}/b')")
    replacement.return_and_run("os.rmdir(directory)")


def test_directory_in_shared_memory_is_saved():
    setup = "directory = (owner := tempfile.TemporaryDirectory(dir='/dev/shm')).name"
    original = RankProcess(setup)
    original.run_steps("write(f'{directory}/a')")
    replacement = RankProcess(setup, original=original)
    replacement.restore(original.save())
    original.run_steps("owner.cleanup()")
    replacement.return_and_run(f"{MERGE}; owner.cleanup()")
    assert replacement.evaluate("result") == b"data"


def test_open_file_that_grows_beyond_the_limit_prevents_the_checkpoint():
    process = RankProcess("file = tempfile.TemporaryFile()")
    process.run_steps(f"file.write(bytes({MAX_SAVED_BYTES + 1}))")
    with pytest.raises(ProgramError, match="steps extend the open temporary file"):
        process.save()


@pytest.mark.xfail(reason="OUT-4: an identifier needs six digits", strict=True)
def test_file_names_may_have_a_short_number_of_the_process():
    setup = "directory = tempfile.gettempdir() + '/model_{}'"
    original = RankProcess(setup.format("0159"))
    original.run_steps("write(f'{directory}_1')")
    piece = original.save()
    replacement = create_replacement(setup.format("0200"), original)
    replacement.restore(piece)
    replacement.return_and_run(MERGE.replace("/*", "_*"))
    assert replacement.evaluate("result") == b"data"


@pytest.mark.parametrize("first_time", [1_700_000_000, 1_700_000_001])
def test_time_of_a_step_in_a_file_name_is_not_taken_for_that_of_setup(first_time):
    setup = "start = {}; directory = tempfile.gettempdir() + '/frame'"
    original = RankProcess(setup.format(1_700_000_000))
    original.run_steps(*(f"write(directory + '_{first_time + index}')" for index in range(2)))
    piece = original.save()
    replacement = create_replacement(setup.format(1_700_000_500), original)
    replacement.restore(piece)
    replacement.return_and_run(MERGE.replace("/*", "_*"))
    assert replacement.evaluate("result") == b"data" * 2


STAMP_SETUP = """
import uuid
directory = tempfile.gettempdir() + '/frames'
prefix = f'{directory}/frame_{uuid.uuid4().hex}'
"""
FLAT_STAMP_SETUP = STAMP_SETUP.replace(" + '/frames'", "")


def run_stamped_steps(setup, *, has_same_disk):
    """Return the third process after steps 1 to 5, and the first one's path for step 1."""
    steps = [f"Path(prefix + '_{step}').write_text('{step}')" for step in range(6)]
    process = RankProcess(setup)
    process.run_steps("os.makedirs(directory, exist_ok=True)")
    first_path = process.evaluate("prefix") + "_1"
    for start in (1, 3):
        process.run_steps(*steps[start : start + 2])
        piece = process.save()
        process.run_steps(steps[start + 2])
        process.save()  # The monitor has written the attributes when it replies.
        process = (
            RankProcess(setup, original=process)
            if has_same_disk
            else create_replacement(setup, process)
        )
        process.restore(piece)
    process.run_steps(steps[5])
    return process, first_path


@pytest.mark.parametrize("setup", [FLAT_STAMP_SETUP, STAMP_SETUP], ids=["flat", "subdirectory"])
@pytest.mark.parametrize("has_same_disk", [False, True])
def test_glob_without_the_identifier_finds_each_file_once(has_same_disk, setup):
    process, first_path = run_stamped_steps(setup, has_same_disk=has_same_disk)
    process.return_and_run(f"{MERGE}; result += read({first_path!r})")
    assert process.evaluate("result") == b"123451"
    if setup == STAMP_SETUP:
        process.evaluate("list(map(os.remove, glob.glob(directory + '/*'))), os.rmdir(directory)")


@pytest.mark.parametrize("has_same_disk", [False, True])
@pytest.mark.parametrize(
    "merge", ["list(map(read, Path(directory).iterdir()))", "shell(f'cat {directory}/*')"]
)
def test_merge_of_a_listing_with_both_paths_of_a_file_is_an_error(has_same_disk, merge):
    process, _ = run_stamped_steps(FLAT_STAMP_SETUP, has_same_disk=has_same_disk)
    with pytest.raises(ProgramError, match=r"one temporary file's paths|a fault has lost"):
        process.return_and_run(merge)


def test_glob_that_misses_files_by_the_time_of_setup_is_an_error():
    setup = "import datetime; start = datetime.datetime.now() - datetime.timedelta(days={})"
    prefix = "f'{tempfile.gettempdir()}/frame_{start:%Y-%m-%d}'"
    original = RankProcess(setup.format(3))
    original.run_steps(f"write({prefix} + '_1')")
    piece, replacement = original.save(), create_replacement(setup.format(0), original)
    replacement.restore(piece)
    with pytest.raises(ProgramError, match="has the time of a repeated set-up"):
        replacement.return_and_run(f"glob.glob({prefix} + '_*')")


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("path", ["f'{directory}/{time.time_ns()}'", "tempfile.mkstemp()[1]"])
def test_file_that_a_lost_step_has_named_differently_is_removed(path, is_replaced):
    setup, step = "import time; directory = tempfile.gettempdir()", f"write({path})"
    process = RankProcess(setup)
    process.run_steps(step)
    piece = process.save()
    process.run_steps(step)
    process.save()
    process = RankProcess(setup, original=process) if is_replaced else process
    process.restore(piece)
    process.run_steps(step)
    process.return_and_run(MERGE)
    assert process.evaluate("result") == b"data" * 2


def test_process_id_in_a_restored_identifier_is_not_replaced():
    setup = "directory = tempfile.gettempdir(); prefix = f'20270109_{%s}'"
    original = RankProcess(setup % "os.getpid()")
    original.run_steps("write(f'{directory}/{prefix}_1')")
    piece, pid = original.save(), original.evaluate("os.getpid()")
    create_replacement(setup % pid, original).restore(piece)
    assert os.listdir(tempfile.gettempdir()) == [f"20270109_{pid}_1"]


FIXED_DIRECTORY_SETUP = f"{STAMP_SETUP}os.makedirs(directory, exist_ok=True)"


def restore_stamped_file(setup):
    """Return a replacement on another disk, and the path that the original has written."""
    original = RankProcess(setup)
    original.run_steps("write(prefix + '_1')")
    piece, replacement = original.save(), create_replacement(setup, original)
    replacement.restore(piece)
    replacement.return_and_run("")
    return replacement, original.evaluate("prefix") + "_1"


@pytest.mark.parametrize("check", ["len(os.listdir(directory)) == 1", "not os.path.islink({!r})"])
@pytest.mark.parametrize(
    "setup",
    [
        FIXED_DIRECTORY_SETUP,
        pytest.param(
            FLAT_STAMP_SETUP,
            marks=pytest.mark.xfail(reason="OUT-4: a renamed file has two paths", strict=True),
        ),
    ],
    ids=["fixed_directory", "flat"],
)
def test_restored_file_has_one_path(setup, check):
    process, path = restore_stamped_file(setup)
    assert process.evaluate(check.format(path))


@pytest.mark.xfail(reason="OUT-4: files in a directory of set-up are not renamed", strict=True)
def test_glob_with_the_identifier_finds_the_files_in_a_fixed_directory():
    process, _ = restore_stamped_file(FIXED_DIRECTORY_SETUP)
    assert process.evaluate("glob.glob(prefix + '_*')")


@pytest.mark.parametrize("has_same_disk", [False, True])
def test_glob_finds_each_file_in_a_fixed_directory_once(has_same_disk):
    process, first_path = run_stamped_steps(FIXED_DIRECTORY_SETUP, has_same_disk=has_same_disk)
    process.return_and_run(f"{MERGE}; result += read({first_path!r})")
    # The random identifiers in the file names determine the order.
    assert sorted(process.evaluate("result")) == sorted(b"123451")


PID_SETUP = "os.makedirs(directory := tempfile.gettempdir() + '/frames', exist_ok=True)"
PID_STEPS = {
    "open": "Path(directory, '{0}_%d' % os.getpid()).write_text('{0}')",
    "padded": "Path(directory, '{0}_%010d' % os.getpid()).write_text('{0}')",
    "rename": "(path := Path(directory, 'new')).write_text('{0}')\n"
    "path.rename(Path(directory, '{0}_%d' % os.getpid()))",
    "subdirectory": "(path := Path(directory, '{0}')).mkdir(exist_ok=True)\n"
    "(path / str(os.getpid())).write_text('{0}')",
}


@pytest.mark.parametrize("has_first_file", [False, True])
@pytest.mark.parametrize("name", PID_STEPS)
def test_files_with_a_process_id_in_a_fixed_directory_are_merged_once(name, has_first_file):
    steps = [PID_STEPS[name].format(step) for step in range(5)]
    first_step = steps[0] if has_first_file else ""
    process = original = RankProcess(PID_SETUP, first_step)
    original.run_steps(steps[1])
    piece = original.save()
    for _ in range(2):  # The second process's piece is not restored.
        process.run_steps(*steps[2:4])
        process.save()  # The monitor has written the attributes when it replies.
        process = RankProcess(PID_SETUP, first_step, original)
        process.restore(piece)
    process.run_steps(*steps[2:])
    process.return_and_run(MERGE.replace("/*", "/*/*") if name == "subdirectory" else MERGE)
    assert process.evaluate("result") == (b"01234" if has_first_file else b"1234")


def test_glob_finds_an_earlier_file_of_setup_that_steps_have_extended():
    setup = f"{PID_SETUP}; file = open(f'{{directory}}/{{os.getpid()}}', 'wb', buffering=0)"
    process = original = RankProcess(setup)
    for step in (1, 2):
        process.run_steps(f"file.write(b'{step}')")
        piece, process = process.save(), RankProcess(setup, original=original)
        process.restore(piece)
    process.run_steps("file.write(b'3')")
    process.return_and_run(MERGE)
    assert sorted(process.evaluate("result")) == sorted(b"123")


@pytest.mark.parametrize(
    ("step", "expected_name"),
    [
        ("os.rename(other, path)", "{}"),
        ("os.rename(other, new); os.rename(new, path)", "{}"),
        ("write(new); os.rename(other, new); os.rename(new, path)", "{}"),
        ("write(new); os.remove(new); os.link(other, new); os.rename(new, path)", "{}"),
        ("write(path); os.rename(other, path)", "{}"),
        ("os.link(other, path)", "input"),
        ("write(path); os.rename(path, other)", "input"),
    ],
)
def test_restore_keeps_a_file_that_another_process_may_own(step, expected_name):
    original = RankProcess(PID_SETUP)
    directory, pid = original.evaluate("directory, os.getpid()")
    Path(directory, "input").write_text("data")
    piece = original.save()
    paths = [f"{directory}/{name}" for name in ("input", "new", pid)]
    original.run_steps(f"other, new, path = {paths}; {step}")
    original.save()
    RankProcess(PID_SETUP, original=original).restore(piece)
    assert Path(directory, expected_name.format(pid)).read_text() == "data"


@pytest.mark.xfail(
    reason="OUT-4: files in a directory of set-up are not renamed",
    raises=AssertionError,
    strict=True,
)
def test_rewritten_file_with_a_process_id_in_a_fixed_directory_is_merged_once():
    step = "write(f'{directory}/{os.getpid()}')"
    original = RankProcess(PID_SETUP)
    original.run_steps(step)
    process = RankProcess(PID_SETUP, original=original)
    process.restore(original.save())
    process.run_steps(step)
    process.return_and_run(MERGE)
    assert process.evaluate("result") == b"data"


FIXED_NAME_SETUP = "prefix = tempfile.gettempdir() + '/frame'"
REMOVAL_SETUPS = {
    "uuid": FLAT_STAMP_SETUP,
    "fixed name": FIXED_NAME_SETUP,
    "pid": "prefix = tempfile.gettempdir() + f'/frame_{os.getpid()}'",
    "fixed directory": STAMP_SETUP + "os.makedirs(directory, exist_ok=True)",
}


def replace_after_removal(setup, original):
    """A replay may not create a removed file with a fixed name, so that rank is relaunched."""
    if setup != FIXED_NAME_SETUP:
        return RankProcess(setup, "write(prefix)", original)
    with pytest.raises(ProgramError, match="original process may be using"):
        RankProcess(setup, "write(prefix)", original)
    return RankProcess(setup, "write(prefix)")


@pytest.mark.parametrize("name", REMOVAL_SETUPS)
def test_removed_file_of_the_first_step_is_absent_after_a_restore(name):
    process = original = RankProcess(REMOVAL_SETUPS[name], "write(prefix)")
    original.run_steps("os.remove(prefix)")
    for _ in range(2):
        piece, process = process.save(), replace_after_removal(REMOVAL_SETUPS[name], original)
        process.restore(piece)
        process.run_steps("")
        assert not any(names for _, _, names in os.walk(tempfile.gettempdir()))


@pytest.mark.parametrize("name", REMOVAL_SETUPS)
def test_file_of_the_first_step_is_restored_if_a_lost_step_has_removed_it(name):
    original = RankProcess(REMOVAL_SETUPS[name], "write(prefix)")
    original.run_steps("")
    piece = original.save()
    original.run_steps("os.remove(prefix)")
    process = replace_after_removal(REMOVAL_SETUPS[name], original)
    process.restore(piece)
    process.run_steps("os.remove(prefix)")


@pytest.mark.parametrize("name", ["uuid", "fixed name", "pid"])
def test_glob_misses_a_file_of_the_first_step_that_is_removed_after_a_restore(name):
    original = RankProcess(REMOVAL_SETUPS[name], "write(prefix)")
    original.run_steps("")
    process = RankProcess(REMOVAL_SETUPS[name], "write(prefix)", original)
    process.restore(original.save())
    process.run_steps("os.remove(prefix)")
    assert not process.evaluate("glob.glob(os.path.dirname(prefix) + '/frame*')")


def test_restore_keeps_a_removed_file_that_was_written_again():
    original = RankProcess(FIXED_NAME_SETUP, "write(prefix)")
    original.run_steps("os.remove(prefix)")
    piece = original.save()
    process = replace_after_removal(FIXED_NAME_SETUP, original)
    original.run_steps("Path(prefix).write_text('the content of a later step')")
    process.restore(piece)
    assert os.listdir(tempfile.gettempdir()) == ["frame"]
