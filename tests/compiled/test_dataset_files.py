"""A NetCDF or HDF5 file that is open at a checkpoint is refused, unless declared as flushed."""

import sys

import h5py
import netCDF4
import pytest

from tests.compiled import builds
from tideover.rank.compiled.dataset_files import is_dataset_file

MARKER = ["--restart-marker", "step ([0-9]+)", "--final-step", 25]


def start_model(job, file_format, mode, *options):
    job.environment["CONTROL_DIRECTORY"] = str(job.directory)
    return job.start(
        *("--nodes", 1, "--ranks-per-node", 2, "--spares", 0, "--checkpoint-interval", "0.1s"),
        *("--restart-files", "restart.*", *MARKER * (mode == "marker"), *options),
        *("--exec", sys.executable, builds.MODELS / "netcdf_history.py", file_format, mode),
    )


@pytest.mark.parametrize(
    ("file_format", "mode", "options"),
    [
        ("NETCDF4", "client", ["--flushed-files", "other*"]),
        ("NETCDF3_CLASSIC", "marker", ["--shared-directory", "shared"]),
    ],
)
def test_open_history_file_is_refused(job, file_format, mode, options):
    launcher = start_model(job, file_format, mode, *options)

    assert launcher.wait() == 1
    assert "file 'history' is open for writing" in launcher.stderr
    assert "close the file before" in launcher.stderr


@pytest.mark.parametrize(
    ("file_format", "mode"), [("NETCDF3_CLASSIC", "marker"), ("NETCDF4", "client")]
)
def test_history_file_declared_as_flushed_keeps_every_record(job, file_format, mode):
    launcher = start_model(job, file_format, mode, "--flushed-files", "hist*")

    assert launcher.wait() == 0, launcher.stderr
    assert job.read_summary()["rollback_count"] == 1
    with netCDF4.Dataset(job.output_path / "history") as history:
        assert history["field"][:].tolist() == [[step] * 100 for step in range(1, 26)]


@pytest.mark.parametrize(
    ("name", "content", "expected"),
    [
        ("history", b"CDF\x02", True),
        ("history", b"CDF\x05", True),
        ("history.nc", b"", True),
        ("history.nc4", b"", True),
        ("history.nc.0003", b"", True),
        ("history.H5", bytes(4096), True),
        ("history.hdf5", b"", True),
        ("history.nc.log", b"", False),
        ("history.nc", b"CDF of the error\n", False),
        ("history", bytes(4096), False),
    ],
    ids=lambda value: str(value)[:20],
)
def test_file_is_recognised_by_its_signature_or_name(tmp_path, name, content, expected):
    (tmp_path / name).write_bytes(content)

    assert is_dataset_file(tmp_path / name) == expected


def test_hdf5_file_with_a_user_block_is_recognised(tmp_path):
    with h5py.File(tmp_path / "history", "w", userblock_size=2048):
        assert is_dataset_file(tmp_path / "history")
