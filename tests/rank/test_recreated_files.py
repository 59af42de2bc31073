"""OUT-10: a spare repeats the set-up of a rank whose step has removed a temporary file."""

import os
import tempfile

import pytest

from tideover.errors import ProgramError
from tideover.rank.files.scope import FileScope
from tideover.rank.files.written_files import WrittenFiles


@pytest.fixture
def path(tmp_path, monkeypatch):
    (directory := tmp_path / "temporary").mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(directory))
    return directory / "part_0"


def run_setup(path, original=None):
    files = WrittenFiles(FileScope([], []), original and original.record)
    files.overwrite(os.fsencode(path), is_append=False, is_readable=False)
    path.touch()
    return files


def test_spare_does_not_create_a_file_that_a_step_has_removed(path):
    original = run_setup(path)
    run_setup(path, original)
    path.unlink()
    with pytest.raises(ProgramError, match="original process may be using"):
        run_setup(path, original)
    assert not path.exists()


def test_spare_creates_the_file_on_another_disk(path):
    original = run_setup(path)
    path.parent.rename(path.parent.with_name("first_disk"))
    path.parent.mkdir()
    assert os.fsencode(path) in run_setup(path, original)


@pytest.mark.parametrize("is_own_removal", [True, False])
def test_spare_creates_a_file_that_set_up_removes(path, is_own_removal):
    original = run_setup(path)
    if is_own_removal:
        original.remove(os.fsencode(path), is_rename=False)
    path.unlink()
    original.finish_setup()
    assert os.fsencode(path) in run_setup(path, original)
