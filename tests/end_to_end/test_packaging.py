"""The package installs outside the checkout with all of its files, and its demo runs there."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.harness.commands import read_files
from tests.harness.driver import RANK_VARIABLES
from tideover.mpi.interface.build import build_libraries
from tideover.native.build import LIBRARIES

pytestmark = pytest.mark.packaging

REPOSITORY = Path(__file__).resolve().parents[2]
# Without bytecode, each process of the demo would compile its libraries again.
UNSET_VARIABLES = {"PYTHONDONTWRITEBYTECODE", "PYTHONPATH", *RANK_VARIABLES}


def run_command(directory, *arguments, **variables):
    environment = {key: value for key, value in os.environ.items() if key not in UNSET_VARIABLES}
    result = subprocess.run(
        arguments, cwd=directory, env=environment | variables, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def install_package(directory, requirement):
    """Return the `tideover` command of a new environment, and the names of the package's files."""
    python = directory / "environment" / "bin" / "python"
    run_command(directory, "uv", "venv", "--python", sys.executable, "environment")
    run_command(directory, "uv", "pip", "install", "--python", python, requirement)
    (package_path,) = directory.glob("environment/lib/*/site-packages/tideover")
    return python.with_name("tideover"), read_files(package_path).keys()


def list_source_files(*git_arguments):
    return set(run_command(REPOSITORY / "src" / "tideover", "git", *git_arguments).splitlines())


@pytest.mark.usefixtures("kernel_support")
def test_demo_runs_from_a_wheel(tmp_path):
    run_command(tmp_path, "uv", "build", "--wheel", "--out-dir", tmp_path / "dist", REPOSITORY)
    (wheel_path,) = tmp_path.glob("dist/*.whl")
    command, names = install_package(tmp_path, wheel_path)
    assert names >= list_source_files("ls-files") - list_source_files("ls-files", "--deleted")
    # The environment has no compiler, and its client equals the one that the checkout builds.
    script = "from tideover.mpi.interface.build import *; print(build_libraries(), end='')"
    client_directory = Path(run_command(tmp_path, command.with_name("python"), "-c", script))
    assert read_files(client_directory) == read_files(build_libraries())
    temporary_directory = tmp_path / "tmp"
    temporary_directory.mkdir()

    output = run_command(tmp_path, command, "demo", TMPDIR=str(temporary_directory))

    for text in ("Reclaim:", "Sudden loss:", "bit-identical"):
        assert text in output
    lock_directory = temporary_directory / f"tideover-{os.geteuid()}"
    assert set(temporary_directory.rglob("*")) <= {lock_directory}


def test_git_url_installs_every_committed_file(tmp_path):
    command, names = install_package(tmp_path, f"git+{REPOSITORY.as_uri()}")

    libraries = {name for name in names if "/build/" in name}
    assert names - libraries == list_source_files("ls-tree", "-r", "--name-only", "HEAD")
    assert sum(name.startswith("native/build/") for name in libraries) == len(LIBRARIES)
    client_names = {Path(name).name for name in libraries if name.startswith("mpi/interface/")}
    assert client_names == {Path(name).name for name in read_files(build_libraries())}
    assert run_command(tmp_path, command, "--version").startswith("tideover ")
