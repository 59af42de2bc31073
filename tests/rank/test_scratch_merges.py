"""Merges of scratch files with a spare, with another TMPDIR, and after an import or an upgrade."""

import shutil
import tempfile
from pathlib import Path

import msgspec
import pytest

from tests.rank.file_processes import RankProcess
from tests.rank.test_files import enter_directory  # noqa: F401
from tideover.rank.files.record import FileRecord

FLAT_SETUP = "directory = tempfile.gettempdir()"
FIXED_SETUP = "os.makedirs(directory := tempfile.gettempdir() + '/parts', exist_ok=True)"
WRITE_PART = "Path(directory, 'part_{0}_%d' % os.getpid()).write_text('{0}')"
MERGE = "paths = sorted(glob.glob(f'{directory}/part_*')); result = b''.join(map(read, paths))"
REMOVE_PARTS = "for path in paths: os.remove(path)"


def mark_open(bug_id):
    return pytest.mark.xfail(reason=bug_id, raises=AssertionError, strict=True)


@mark_open("OUT-11")
@pytest.mark.parametrize("setup", [FLAT_SETUP, FIXED_SETUP], ids=["flat", "fixed_directory"])
def test_glob_of_a_step_omits_the_file_of_a_spare(setup):
    original = RankProcess(setup, WRITE_PART.format(0))
    RankProcess(setup, WRITE_PART.format(0), original)
    original.run_steps(WRITE_PART.format(1), MERGE)
    assert original.evaluate("result") == b"01"


@mark_open("OUT-11")
def test_glob_of_a_step_omits_the_file_of_a_spare_that_starts_after_a_removal():
    original = RankProcess(FLAT_SETUP, WRITE_PART.format(0))
    original.run_steps(MERGE, REMOVE_PARTS)
    RankProcess(FLAT_SETUP, WRITE_PART.format(0), original)
    original.run_steps(WRITE_PART.format(1), MERGE)
    assert original.evaluate("result") == b"1"


@mark_open("OUT-12")
def test_merge_is_complete_with_another_temporary_directory(tmp_path, monkeypatch):
    original = RankProcess(FLAT_SETUP, WRITE_PART.format(0))
    original.run_steps(WRITE_PART.format(1))
    piece = original.save()
    change_temporary_directory(tmp_path, monkeypatch)
    process = RankProcess(FLAT_SETUP, WRITE_PART.format(0), original)
    process.restore(piece)
    process.return_and_run(MERGE)
    assert process.evaluate("result") == b"01"


@mark_open("OUT-4: an imported piece has no paths of set-up")
def test_merge_has_the_file_of_step_0_once_after_an_import():
    source = RankProcess(FLAT_SETUP, WRITE_PART.format(0))
    source.run_steps(WRITE_PART.format(1))
    process = RankProcess(FLAT_SETUP, WRITE_PART.format(0))
    process.restore((b"", *source.save()[1:]))
    process.return_and_run(MERGE)
    assert process.evaluate("result") == b"01"


@mark_open("OUT-4: a piece of an earlier release has no temporary files")
def test_merge_is_complete_after_an_upgrade():
    setup = "directory = tempfile.mkdtemp()"
    original = RankProcess(setup, WRITE_PART.format(0))
    original.run_steps(WRITE_PART.format(1))
    data, step, positions = original.save()
    record = msgspec.msgpack.decode(data, type=FileRecord)
    record.temporary_files = []
    process = RankProcess(setup, WRITE_PART.format(0), original)
    process.restore((msgspec.msgpack.encode(record), step, positions))
    process.return_and_run(MERGE)
    assert process.evaluate("result") == b"01"


def test_glob_of_a_step_finds_its_own_file_at_the_path_of_a_spare():
    """The number stands for a time, which the spare's step 0 shares with a later step."""
    write_part = "Path(directory, 'part_{0}').write_text('{1}')"
    original = RankProcess(FLAT_SETUP, write_part.format(1200, 0))
    RankProcess(FLAT_SETUP, write_part.format(1201, 0), original)
    original.run_steps(write_part.format(1201, 1), MERGE)
    assert original.evaluate("result") == b"01"


def change_temporary_directory(tmp_path, monkeypatch):
    (directory := tmp_path / "second_temporary").mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(directory))
    return directory


def test_saved_path_of_mkstemp_is_valid_with_another_temporary_directory(tmp_path, monkeypatch):
    original = RankProcess()
    original.run_steps("write(path := tempfile.mkstemp()[1])")
    piece, path = original.save(), original.evaluate("path")
    shutil.rmtree(tempfile.gettempdir())
    change_temporary_directory(tmp_path, monkeypatch)
    process = RankProcess(original=original)
    process.restore(piece)
    process.return_and_run(f"shutil.move({path!r}, 'output/result')")
    assert Path("output/result").read_text() == "data"


def test_restore_keeps_a_file_of_the_other_temporary_directory(tmp_path, monkeypatch):
    original = RankProcess(FLAT_SETUP)
    original.run_steps("write(f'{directory}/part')")
    piece = original.save()
    path = change_temporary_directory(tmp_path, monkeypatch) / "part"
    path.write_text("another rank's")
    RankProcess(FLAT_SETUP, original=original).restore(piece)
    assert path.read_text() == "another rank's"
