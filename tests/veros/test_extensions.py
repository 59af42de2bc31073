"""An extension continues a Veros run's files, and refuses what its checkpoint would override."""

import json

import h5netcdf
import pytest
import xarray

from tests.harness.commands import TIDEOVER, read_files
from tests.harness.operations import require_success
from tideover.veros.string_attributes import replace_string

PROGRAM = """
import sys
from tideover.veros import run_setup
from veros import veros_routine
from veros.setups.acc import ACCSetup

class Setup(ACCSetup):
    @veros_routine
    def set_diagnostics(self, state):
        state.diagnostics["snapshot"].output_frequency = 86400
        state.diagnostics["snapshot"].output_variables = sys.argv[2:]
        state.diagnostics["snapshot"].output_path = "{identifier}.{itt:03d}.nc"

run_setup(Setup(override={"runlen": float(sys.argv[1]) * 86400}))
"""


def start_job(job, name, *arguments):
    options = ("--store", job.store_location, "--job", name, "--nodes", 1, "--spares", 0)
    return job.start_process(TIDEOVER, "run", *options, *arguments)


@pytest.mark.parametrize("source_days", [1.5, 1], ids=["equal length", "shorter text"])
def test_extension_has_the_files_of_one_longer_run(job, source_days):
    """HDF5 stores a `runlen` with another number of digits at another offset."""
    (job.directory / "model.py").write_text(PROGRAM)
    ranks = ("--ranks-per-node", 2)
    single = start_job(job, "single", *ranks, "model.py", 3, "temp")
    require_success(start_job(job, "source", *ranks, "model.py", source_days, "temp"), "source")
    require_success(single, "the longer run finishes")
    launcher = start_job(job, "job", *ranks, "--restart-from", "source", "model.py", 3, "temp")
    assert launcher.wait() == 0, launcher.describe_result()
    expected, actual = (
        sorted((job.store_path / n / "output").iterdir()) for n in ("single", "job")
    )
    assert [path.name for path in actual] == [path.name for path in expected]
    assert len(actual) > 3
    for path, expected_path in zip(actual, expected, strict=True):
        if path.suffix == ".nc":
            dataset = xarray.load_dataset(path, decode_timedelta=False)
            assert json.loads(dataset.attrs["setup_settings"])["runlen"] == 3 * 86400
            assert dataset.identical(xarray.load_dataset(expected_path, decode_timedelta=False))
        if source_days == 1.5:
            assert path.read_bytes() == expected_path.read_bytes(), path.name


def test_extension_refuses_lower_runlen_and_added_output_variable(job):
    (job.directory / "model.py").write_text(PROGRAM)
    require_success(start_job(job, "source", "model.py", 1.5, "temp"), "the source finishes")
    prefix = ("--restart-from", "source", "model.py")
    launchers = {
        "runlen includes the time of the source": start_job(job, "shorter", *prefix, 1, "temp"),
        "output_variables ['snapshot.salt']": start_job(job, "salt", *prefix, 2, "temp", "salt"),
    }
    for expected, launcher in launchers.items():
        assert launcher.wait() == 1, launcher.describe_result()
        assert expected in launcher.stderr


def test_extension_to_a_runlen_with_more_digits_has_the_bytes_of_one_longer_run(job):
    (job.directory / "model.py").write_text(PROGRAM)
    single = start_job(job, "single", "model.py", 2, "temp")
    require_success(start_job(job, "source", "model.py", 1, "temp"), "the source finishes")
    launcher = start_job(job, "job", "--restart-from", "source", "model.py", 2, "temp")
    require_success(single, "the longer run finishes")
    job.assert_output(launcher, read_files(job.store_path / "single" / "output"))


@pytest.mark.parametrize(
    ("growth", "variable_count"),
    [
        *((growth, 2) for growth in (-9, 0, 1, 5, 20)),
        (1, 200),
        pytest.param(5, 200, marks=pytest.mark.xfail(reason="OPS-6: a full heap", strict=True)),
    ],
)
def test_replaced_string_has_the_bytes_of_a_new_file(tmp_path, growth, variable_count):
    texts = {"actual": "a" * 100, "expected": "b" * (100 + growth)}
    for name, text in texts.items():
        with h5netcdf.File(tmp_path / name, "w") as file:
            file.attrs.update(first="first", settings=text, last="last")
            for index in range(variable_count):
                file.create_variable(f"u{index}", (), "f8").attrs["units"] = "m/s"
    assert replace_string(tmp_path / "actual", *(text.encode() for text in texts.values()))
    assert (tmp_path / "actual").read_bytes() == (tmp_path / "expected").read_bytes()
