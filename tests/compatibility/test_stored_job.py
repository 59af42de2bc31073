"""This release reads the stored job. tests/end_to_end/test_restart.py also restarts from it."""

import json
import shutil

import numpy as np
import pytest
import xarray

from tests.archive.support import run_command
from tests.compatibility.stored_job import (
    MODEL,
    RANK_COUNT,
    STORE_PATH,
    STORED_JOB_NAME,
    STORED_STEP_COUNT,
)
from tests.harness.commands import read_files
from tests.state.support import describe_state
from tideover import load_checkpoint
from tideover.errors import ConfigurationError

JOB_PATH = STORE_PATH / STORED_JOB_NAME
OPTIONS = ["--store", STORE_PATH, "--job", STORED_JOB_NAME]


@pytest.fixture(autouse=True)
def isolate_environment(tmp_path, monkeypatch):
    monkeypatch.setenv("TIDEOVER_TOKEN", "compatibility-test-token")
    monkeypatch.chdir(tmp_path)


def read_final_field(rank):
    """The program printed this, so it does not depend on the piece format."""
    return json.loads((JOB_PATH / "output" / f"final_{STORED_STEP_COUNT}_{rank}.txt").read_text())


def test_load():
    checkpoint = load_checkpoint(STORE_PATH, STORED_JOB_NAME)

    assert (checkpoint.step, list(checkpoint.states)) == (STORED_STEP_COUNT, [0, 1, 2, 3])
    rows = np.loadtxt(JOB_PATH / "output" / "rank_0.log", int, comments=["set-up", "end"])
    matrix = np.arange(12, dtype=np.float32).reshape(3, 4)
    constants = (2**70, 1 + 2j, "é\udc80", b"\0\xff", np.float16(1.5), np.str_("a"), bytearray(1))
    for rank, state in checkpoint.states.items():
        generator = np.random.default_rng(rank)
        generator.bit_generator.random_raw(16 * STORED_STEP_COUNT)
        expected = {
            "new": np.array(read_final_field(rank)),
            "rng": generator,
            "tally": {"counts": rows[-1, 2:].copy()},
            "totals": rows[:, 1].tolist(),
            "grid": {"column": matrix[:, 1], "fortran": np.asfortranarray(matrix), (0, "x"): None},
            "particles": np.array(
                [(1, 0.5), (2, -0.0)], np.dtype([("id", ">u2"), ("x", "f8")], True)
            ),
            "constants": constants,
            "legacy_rng": np.random.RandomState(np.random.SFC64(1)),
        }
        assert describe_state({key: state[key] for key in expected}) == describe_state(expected)
        assert state["alias"] is state["totals"]


def test_export_check_and_report_leave_the_job_unchanged():
    files = read_files(JOB_PATH)
    run_command("export", *OPTIONS, "--output", "export")
    assert "Verdict: all promises kept" in run_command("check", *OPTIONS)
    assert json.loads(run_command("status", "--json", *OPTIONS))["state"] == "finished"
    run_command("report", *OPTIONS)

    for rank in range(RANK_COUNT):
        dataset = xarray.load_dataset(f"export/rank-{rank}.nc")
        assert dataset["new"].values.tolist() == read_final_field(rank)
    assert read_files(JOB_PATH) == files


def test_version_2_job_is_loaded_exported_and_checked():
    path, options = STORE_PATH / "version-2", ["--store", STORE_PATH, "--job", "version-2"]
    files = read_files(path)
    checkpoint = load_checkpoint(STORE_PATH, "version-2")
    run_command("export", *options, "--output", "export")

    for rank in range(RANK_COUNT):
        expected = json.loads(files[f"output/final_{STORED_STEP_COUNT}_{rank}.txt"])
        assert checkpoint.states[rank]["new"].tolist() == expected
        assert xarray.load_dataset(f"export/rank-{rank}.nc")["new"].values.tolist() == expected
    assert "Verdict: all promises kept" in run_command("check", *options)
    assert read_files(path) == files


def test_unknown_version_is_refused(tmp_path):
    shutil.copytree(JOB_PATH, tmp_path / "tideover-store" / "future")
    path = tmp_path / "tideover-store" / "future" / "job.json"
    path.write_text(json.dumps({"job": {"format_version": 99, "job_id": "id"}}))
    files, message = read_files(path.parent), "stored in format version 99, but this tideover reads"

    with pytest.raises(ConfigurationError, match=message):
        load_checkpoint("tideover-store", "future")
    for arguments in (
        ["export"],
        ["check"],
        ["clean", "--delete-job"],
        ["run", "--job", "future", MODEL, 9],
        ["run", "--restart-from", "future", MODEL, 9],
    ):
        with pytest.raises(ConfigurationError, match=message):
            run_command(*arguments)
    assert read_files(path.parent) == files
