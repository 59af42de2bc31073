"""Builds and runs a program on a real MPI library, and on tideover's."""

import os
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import pytest

from tideover.mpi.interface.abi import MPICH, OPEN_MPI, STANDARD, Abi

PROGRAMS = Path(__file__).with_name("programs")
TIMEOUT_SECONDS = 240
_CI_DIRECTORY = Path(__file__).parents[2] / ".ci"
_OPEN_MPI_OPTIONS = ("--allow-run-as-root", "--oversubscribe", "--mca", "pml", "ob1")
_OPEN_MPI_OPTIONS += ("--mca", "btl", "self,sm", "--mca", "mpi_yield_when_idle", "1")
_OPEN_MPI_OPTIONS += ("--mca", "osc", "^ucx")


class Library(NamedTuple):
    name: str
    prefix: Path
    abi: Abi

    @property
    def environment(self):
        """mpi4py's wheel then loads this library."""
        return {
            "PATH": f"{self.prefix / 'bin'}:{os.environ['PATH']}",
            "MPI4PY_LIBMPI": str(self.prefix / "lib" / self.abi.sonames[0]),
        }


MPICH_5 = Library("mpich5", Path(sys.prefix), MPICH)
STANDARD_ABI = Library("standard", Path(sys.prefix), STANDARD)
MPICH_4 = Library("mpich4", _CI_DIRECTORY / "mpich", MPICH)
OPEN_MPI_5 = Library("openmpi", _CI_DIRECTORY / "openmpi", OPEN_MPI)


def use_libraries(*libraries):
    """Return a decorator that runs a test with each as its parameter `library`."""
    parameters = [
        pytest.param(
            library,
            id=library.name,
            marks=pytest.mark.skipif(
                not (library.prefix / "bin" / "mpicc").exists(),
                reason="needs the MPI libraries that .ci/run installs",
            ),
        )
        for library in libraries
    ]
    return pytest.mark.parametrize("library", parameters)


def run_command(library, command, directory=None, environment=None):
    return subprocess.run(
        list(map(str, command)),
        cwd=directory,
        env=os.environ | library.environment | (environment or {}),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        text=True,
        check=True,
        timeout=TIMEOUT_SECONDS,
    ).stdout


def build_program(library, source, directory, *options):
    executable = directory / source.stem
    compiler = (
        ["mpicc_abi" if library.abi is STANDARD else "mpicc"]
        if source.suffix == ".c"
        else ["mpifort", "-ffree-line-length-none"]
    )
    command = [*compiler, "-w", "-O1", source, *options, "-lm", "-o", executable]
    run_command(library, command, directory)
    return executable


def build_statements(library, directory, statements):
    """`statements` run between MPI_Init and MPI_Finalize, with `world`, `rank` and `value`."""
    source = directory / "model.c"
    source.write_text(
        "#include <mpi.h>\n#include <stdio.h>\n#include <unistd.h>\n"
        "int main(void) { int rank, value = 0;"
        "MPI_Comm world = MPI_COMM_WORLD; MPI_Init(0, 0); MPI_Comm_rank(world, &rank);"
        f"{statements}; return MPI_Finalize(); }}"
    )
    return build_program(library, source, directory)


def run_reference(library, command, rank_count, directory, environment=None):
    options = _OPEN_MPI_OPTIONS * (library.abi is OPEN_MPI)
    launcher = [library.prefix / "bin" / "mpiexec", *options, "-n", rank_count]
    environment = {"MPIR_CVAR_ENABLE_HEAVY_YIELD": "1"} | (environment or {})
    return run_command(library, [*launcher, *command], directory, environment)
