"""Veros through reclaims and losses, against an uninterrupted run and against Veros alone."""

import json
import os
import subprocess
import sys
from pathlib import Path

import h5py
import numpy as np
import xarray

from tests.harness import gated_jobs as gated
from tests.harness.commands import TIMEOUT_SECONDS, read_files
from tests.harness.driver import PROGRAMS as GATE_DIRECTORY
from tests.harness.driver import JobDriver

PROGRAMS = Path(__file__).with_name("programs")
ACC, BASIN = PROGRAMS / "gated_acc.py", PROGRAMS / "gated_basin.py"
INTERVALS = ["--checkpoint-interval", "1s", "--store-interval", "1s"]


def recover_from_loss(job, node):
    return gated.wait_for_commit(job, gated.kill_and_recover(job, node).committed_step)


def run_plain_veros(directory, step_count, *program):
    """Run one process without the adapter. Its files are in `directory`."""
    (directory / "peaks").mkdir(parents=True)
    subprocess.run(
        [sys.executable, *program],
        cwd=directory,
        env={
            **os.environ,
            "PYTHONPATH": str(GATE_DIRECTORY),
            "GATE_STEP_COUNT": str(step_count),
            "PLAIN_VEROS": "1",
        },
        check=True,
        timeout=TIMEOUT_SECONDS,
    )


def run_references(job, *program):
    """Return the files and lines of an uninterrupted job. Veros alone writes to `plain`."""
    step_count = gated.read_step_count(job)
    (job.root / "reference").mkdir()
    reference = JobDriver(job.root / "reference")
    reference.gates.release()
    reference.environment["GATE_STEP_COUNT"] = str(step_count)
    try:
        # Another layout, which must not affect the result.
        launcher = gated.start_gated(reference, 1, 4, "--spares", 0, *program)
        run_plain_veros(job.root / "plain", step_count, *program)
        assert launcher.wait() == 0, launcher.stderr
    finally:
        reference.close()
    return read_files(reference.output_path), launcher.stdout


def assert_close(actual, expected, name):
    """Ranks round their sums differently from one process, and the solver iterates to 1e-8."""
    assert (actual.shape, actual.dtype) == (expected.shape, expected.dtype), name
    scale = np.nanmax(np.abs(expected), initial=0)
    np.testing.assert_allclose(actual, expected, rtol=0, atol=1e-6 * scale + 1e-12, err_msg=name)


def assert_equivalent_netcdf(actual_path, expected_path):
    with (
        xarray.open_dataset(actual_path, engine="netcdf4", decode_timedelta=False) as actual,
        xarray.open_dataset(expected_path, engine="netcdf4", decode_timedelta=False) as expected,
    ):
        settings = json.loads(expected.attrs["setup_settings"])
        del settings["runlen"]
        changes = {"date_created": "1970-01-01T00:00:00", "setup_settings": json.dumps(settings)}
        assert actual.attrs == expected.attrs | changes
        assert actual.sizes == expected.sizes
        assert actual.encoding["unlimited_dims"] == {"Time"}
        assert actual["Time"].size and actual["Time"].identical(expected["Time"])
        assert list(actual.variables) == list(expected.variables)
        for name, variable in expected.variables.items():
            assert (actual[name].dims, actual[name].attrs) == (variable.dims, variable.attrs)
            assert_close(actual[name].values, variable.values, f"{actual_path.name}: {name}")


def assert_equivalent_restart(actual_path, expected_path):
    with h5py.File(actual_path) as actual, h5py.File(expected_path) as expected:
        assert list(actual) == list(expected)
        for group_name, group in expected.items():
            assert list(actual[group_name]) == list(group)
            for name, dataset in group.items():
                values = np.asarray(actual[group_name][name])
                assert_close(values, np.asarray(dataset), f"{actual_path.name}: {dataset.name}")


def assert_equivalent_to_plain_veros(job):
    plain_directory = job.root / "plain"
    names = read_files(plain_directory).keys()
    assert read_files(job.output_path).keys() == names | {f"state-{rank}.txt" for rank in range(4)}
    for name in names:
        compare = assert_equivalent_netcdf if name.endswith(".nc") else assert_equivalent_restart
        compare(job.output_path / name, plain_directory / name)


def test_acc_survives_two_takeovers_a_sudden_loss_and_a_total_loss(job, kernel_support):
    first = gated.start_gated(job, 2, 2, *INTERVALS, ACC)
    status = gated.reclaim(job, gated.find_node(gated.wait_for_commit(job, 1), 2))
    status = recover_from_loss(job, gated.find_node(gated.wait_for_commit(job, status.step), 0))
    stored_step = job.wait_for_status(lambda status: status.store_step > 11).store_step

    first.kill()
    gated.start_gated(job, 2, 2, *INTERVALS, ACC)
    gated.reclaim(job, gated.find_node(gated.wait_for_commit(job, stored_step), 0))
    gated.open_gate(job)

    assert job.finish()["relaunch_count"] == 0
    assert len(job.list_takeover_methods()) == 2
    assert "Writing snapshot at 5.00 days" not in job.launcher.stdout
    files, _ = run_references(job, ACC)
    assert read_files(job.output_path) == files
    assert sum(name.endswith(".nc") for name in files) == 4
    assert_equivalent_to_plain_veros(job)


def test_a_users_setup_continues_from_a_restart_file_and_survives_faults(job, kernel_support):
    run_plain_veros(job.directory / "spin-up", 3, BASIN)
    program = [BASIN, job.directory / "spin-up" / "basin_0003.restart.h5"]
    gated.start_gated(job, 2, 2, *INTERVALS, *program)
    status = gated.reclaim(job, gated.find_node(gated.wait_for_commit(job, 1), 0))

    job.wait_until(lambda: job.gates.arrivals, "the wait of rank 3")
    blocked_step = job.wait_for_status(lambda status: True).step
    gated.kill_and_recover(job, gated.find_node(status, 3))
    job.gates.open_count = 1
    job.wait_for_status(lambda status: status.step > blocked_step + 2)
    gated.open_gate(job)

    summary = job.finish()
    assert (summary["rollback_count"], summary["relaunch_count"]) == (1, 0)
    assert len(job.list_takeover_methods()) == 1
    assert (read_files(job.output_path), job.launcher.stdout) == run_references(job, *program)
    assert_equivalent_to_plain_veros(job)
