"""The documented use of the Veros adapter, and what it refuses."""

import json
import re
import shlex
import subprocess
import sys
from pathlib import Path

import xarray

from tests.harness.commands import MPIEXEC, TIMEOUT_SECONDS, read_files

DOCUMENT = Path(__file__).parents[2] / "docs" / "veros.md"
EXPECTED_ERRORS = {
    "class": "needs an instance of a VerosSetup subclass",
    "second set-up": "UserSetup.setup() was called before run_setup",
    "own run": "UserSetup overrides run()",
    "version": "needs Veros 1.7, not 1.8.0",
    "jax": "backend='jax' cannot be protected",
    "petsc": "linear_solver='petsc' cannot be protected",
    "communicator": "mpi_comm must be COMM_WORLD",
    "rank count": "nx=30 by ny=42 cells among 8 ranks",
    "narrow tiles": "nx=7 by ny=5 cells among 7 ranks",
    "absolute path": "outside.averages.nc' has an absolute path",
    "output directory": "inside.averages.nc' has an absolute path",
    "parent path": "'../outside.h5' is outside job.output_directory",
    "direct write": "created ['heat'] in own.nc directly",
    "constant": "a step assigned UserSetup.table",
    "diagnostic": "removed or replaced an entry of state.diagnostics",
    "variable": "differ in the entries ['temp'] of state.variables",
    "float type": "float_type is 'float32', but the checkpoint was computed with 'float64'",
}


def run_python(job, *arguments, launcher=(), exit_code=0):
    result = subprocess.run(
        [*launcher, sys.executable, *arguments],
        cwd=job.directory,
        env=job.environment,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert result.returncode == exit_code, result.stderr
    return result


def test_the_documented_code_runs_and_its_job_can_be_extended(job):
    blocks = re.findall(r"```\w+\n(.*?)```", DOCUMENT.read_text(), re.DOTALL)
    script, command, reader = blocks
    (job.directory / "ocean.py").write_text(script)
    run_python(job, "-m", *shlex.split(command))
    sizes = run_python(job, "-c", reader).stdout
    assert "'Time': 1, 'zt': 15, 'yt': 42, 'xt': 30" in sizes

    (job.directory / "ocean.py").write_text(script.replace("10 * 86400", "10.5 * 86400"))
    options = ["--nodes", 2, "--ranks-per-node", 2, "--spares", 0, "--restart-from", "ocean"]
    (job.directory / "tideover-store").rename(job.store_path)
    job.start(*options, "ocean.py")
    job.finish()
    assert (job.output_path / "acc_0021.restart.h5").is_file()
    assert "Writing snapshot" not in job.launcher.stdout
    paths = [job.store_path / name / "output" / "acc.snapshot.nc" for name in ("ocean", "job")]
    source, extended = (xarray.load_dataset(path, decode_timedelta=False) for path in paths)
    assert extended.identical(source)


def test_the_example_runs_under_mpiexec_and_keeps_an_earlier_runs_files(job):
    example = ["-m", "tideover.examples.acc", "--days", "0.5"]
    launcher = [MPIEXEC, "-n", "2"]
    run_python(job, *example, launcher=launcher)
    files = read_files(job.directory / "output")
    assert sorted(files) == [
        *(f"acc.{name}.nc" for name in ("averages", "energy", "overturning", "snapshot")),
        "acc_0001.restart.h5",
    ]
    with xarray.open_dataset(job.directory / "output" / "acc.snapshot.nc") as snapshot:
        assert snapshot["xt"].values.tolist() == list(range(-1, 59, 2))

    result = run_python(job, *example, launcher=launcher, exit_code=1)
    assert 'for diagnostic "averages" exists' in result.stderr
    assert files.items() <= read_files(job.directory / "output").items()


def test_what_cannot_be_protected_is_refused(job):
    result = run_python(job, Path(__file__).with_name("programs") / "invalid_setups.py")
    errors = {}
    for line in re.findall(r"^{.*", result.stdout, re.MULTILINE):
        errors.update(json.loads(line))

    assert errors.keys() == EXPECTED_ERRORS.keys(), result.stderr
    for name, expected in EXPECTED_ERRORS.items():
        assert expected in errors[name]
    assert not list(job.directory.glob("outside*"))
