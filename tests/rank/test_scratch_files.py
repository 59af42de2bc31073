import os
import random
import tempfile
from pathlib import Path

import numpy as np
import pytest

from tideover.errors import ProgramError
from tideover.rank.scratch_files import ScratchFiles


def raise_error(error):
    raise error


def write_after_a_draw():
    random.random()
    Path("file").write_text("")


def write_and_read():
    np.save("table", [1.0])
    np.load("table.npy")


def write_without_sharing():
    Path("parameters").write_text("")
    np.random.rand()
    with open("log", "a") as log, open(os.devnull, "w"), open("output/file", "w+"):
        log.write("")
    Path("log").read_text()
    with tempfile.TemporaryDirectory(dir=".") as directory:
        Path(directory, "file").write_text("")


def run_setup(setup, original_paths):
    files = ScratchFiles("output", original_paths, raise_error)
    try:
        setup()
    finally:
        paths = files.close()
    return paths


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("output").mkdir()


@pytest.mark.parametrize(
    "setup", [write_after_a_draw, write_and_read, lambda: np.memmap("map", mode="w+", shape=1)]
)
def test_replacement_fails_before_it_opens_the_original_scratch_file(setup):
    [path] = run_setup(setup, [])
    Path(os.fsdecode(path)).write_text("in use")

    with pytest.raises(ProgramError, match="would overwrite"):
        run_setup(setup, [path])
    assert Path(os.fsdecode(path)).read_text() == "in use"


def test_logs_devices_output_and_unique_names_are_no_conflict():
    [original_path] = run_setup(write_without_sharing, [])
    [own_path] = run_setup(write_without_sharing, [original_path])
    assert own_path != original_path
