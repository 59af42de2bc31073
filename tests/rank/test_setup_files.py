"""Which files of set-up count as the user's inputs, and which open files are refused."""

import os
import sys
import tempfile
from pathlib import Path

import netCDF4
import pytest
import xxhash

from tideover.errors import ProgramError
from tideover.rank.setup_files import MAX_INPUT_BYTES, SetupFiles


@pytest.fixture
def setup_files(tmp_path, monkeypatch):
    (tmp_path / "work/output").mkdir(parents=True)
    monkeypatch.chdir(tmp_path / "work")
    return SetupFiles(["--data=../data", "/", tempfile.gettempdir()], Path("output").absolute())


def test_only_the_users_inputs_are_recorded(setup_files, tmp_path, monkeypatch):
    inputs = ["config.json", "grid/depth.npy", str(tmp_path / "data/wind.txt")]
    others = ["output/log", ".cache/a", "__pycache__/a.nbi", "../other", "large", "generated"]
    for path in map(Path, [*inputs, *others, "late"]):
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(b"1")
    os.truncate("large", MAX_INPUT_BYTES + 1)
    os.mkfifo("pipe")
    hooks = []
    monkeypatch.setattr(sys, "addaudithook", hooks.append)  # A real hook cannot be removed.
    setup_files.start_recording()
    (handle_event,) = hooks

    for name in [*inputs, *others, "pipe", "absent", "grid", b"config.json", "a\0", 0]:
        handle_event("open", (name, "r", os.O_RDONLY))
    handle_event("open", ("generated", "w", os.O_WRONLY))
    handle_event("open", ("generated", "r", os.O_RDONLY))
    setup_files.finish_setup()
    handle_event("open", ("late", "r", os.O_RDONLY))

    # The absolute paths match those of a resume from another directory.
    names = [*inputs, *map(os.path.abspath, inputs)]
    assert setup_files.input_digests == dict.fromkeys(names, xxhash.xxh3_128_hexdigest(b"1"))


@pytest.mark.parametrize("open_file", [open, netCDF4.Dataset])
def test_open_file_outside_the_output_directory_is_refused(setup_files, open_file):
    with open_file("history", "w"), pytest.raises(ProgramError, match="'history' is open"):
        setup_files.finish_setup()


def test_harmless_open_files_are_allowed(setup_files):
    with (
        open("output/log", "w"),
        open("debug.log", "a"),
        open("debug.log"),
        open(os.devnull, "w"),
        tempfile.NamedTemporaryFile(),
        tempfile.TemporaryFile(dir="."),
    ):
        setup_files.finish_setup()
    assert setup_files.input_digests == {}


def test_only_a_regular_file_that_setup_truncates_may_not_be_updated(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    os.mkfifo("pipe")
    special_names = [os.devnull, "/dev/stderr", "pipe"]
    setup_files = SetupFiles([f"--log={name}" for name in special_names], tmp_path / "output")
    hooks = []
    monkeypatch.setattr(sys, "addaudithook", hooks.append)
    setup_files.start_recording()
    (handle_event,) = hooks
    for name in [*special_names, "log"]:
        handle_event("open", (name, "w", os.O_WRONLY | os.O_TRUNC))
    setup_files.finish_setup()

    for name in special_names:
        handle_event("open", (name, "a", os.O_WRONLY | os.O_APPEND))
    with pytest.raises(ProgramError, match="set-up creates 'log'"):
        handle_event("open", ("log", "a", os.O_WRONLY | os.O_APPEND))
