"""Every way of starting a program gets the client, and no process gets the real library."""

import os
import re
import subprocess
import sys

import pytest

from tests.data_plane.harness import run_ranks
from tests.mpi.harness import MPICH_4, MPICH_5, OPEN_MPI_5, build_statements, use_libraries
from tideover.mpi.interface.installation import install_client

PRINT_SUM = """
from mpi4py import MPI
paths = {line.split()[-1] for line in open("/proc/self/maps") if "/libmpi" in line}
names = {path.rpartition("/")[2] for path in paths if "alias" not in path} - {"selector.so"}
print(MPI.COMM_WORLD.allreduce(1), MPI.PROC_NULL, names)
"""


@use_libraries(MPICH_4, OPEN_MPI_5)
def test_wrapper_script_may_replace_the_loader_variables(library, tmp_path):
    executable = build_statements(
        library,
        tmp_path,
        'MPI_Allreduce(&rank, &value, 1, MPI_INT, MPI_SUM, world); printf("%d", value)',
    )
    script = 'LD_LIBRARY_PATH="$1" LD_PRELOAD= "$2" | cat'

    outputs = run_ranks(["sh", "-c", script, "sh", library.prefix / "lib", executable], 3)

    assert outputs == ["3"] * 3


@use_libraries(MPICH_5, OPEN_MPI_5)
def test_wheel_of_mpi4py_gets_the_abi_of_the_installed_library(library):
    environment = library.environment if library is OPEN_MPI_5 else {}

    outputs = run_ranks([sys.executable, "-c", PRINT_SUM], 2, environment=environment)

    assert outputs == [f"2 {library.abi.integers['PROC_NULL']} {{'{library.abi.name}.so'}}\n"] * 2


def test_wheel_of_mpi4py_needs_no_installed_library():
    script = "import mpi4py._mpiabi; mpi4py._mpiabi.LIBMPI_PATH = ['']" + PRINT_SUM
    assert run_ranks([sys.executable, "-c", script], 2) == ["2 -1 {'mpich.so'}\n"] * 2


@use_libraries(MPICH_4)
def test_conda_packages_with_an_rpath_share_one_client(library):
    """h5py's parallel HDF5 imports routines that are refused."""
    command = [library.prefix / "bin" / "python", "-c", "import h5py" + PRINT_SUM]
    assert run_ranks(command, 2) == ["2 -1 {'mpich.so'}\n"] * 2


@use_libraries(MPICH_5, MPICH_4, OPEN_MPI_5)
def test_library_that_ignores_one_invalid_setting_fails_too(library, tmp_path):
    """MPICH up to 3.3 does not validate its variable, and wrapper scripts select Open MPI's pml."""
    executable = build_statements(library, tmp_path, 'puts("alone")')
    environment = os.environ | library.environment | install_client([], tmp_path)
    del environment["LD_AUDIT"], environment["MPIR_CVAR_BARRIER_INTRA_ALGORITHM"]

    result = subprocess.run(
        [executable], env=environment | {"OMPI_MCA_pml": "ob1"}, capture_output=True, text=True
    )

    assert result.returncode and "alone" not in result.stdout


@use_libraries(MPICH_5, MPICH_4, OPEN_MPI_5)
def test_library_that_is_not_replaced_fails_instead_of_running_alone(library, tmp_path):
    """Without LD_AUDIT the program keeps its library, as if that were linked statically."""
    executable = build_statements(library, tmp_path, 'puts("alone")')
    environment = os.environ | library.environment | install_client([], tmp_path)
    del environment["LD_AUDIT"]

    result = subprocess.run([executable], env=environment, capture_output=True, text=True)

    assert result.returncode and "alone" not in result.stdout
    assert re.search(
        "tideover_needs_libmpi|Fatal error in internal_Init", result.stdout + result.stderr
    )


@pytest.mark.parametrize("name", ["libmpi.so.1", "libmpi", "/libmpi.so.12", "libmpi.so.120"])
def test_other_libraries_are_not_replaced(name, tmp_path):
    script = f"import ctypes; ctypes.CDLL({name!r})"
    result = subprocess.run(
        [sys.executable, "-c", script], env=install_client([], tmp_path), stderr=subprocess.PIPE
    )
    assert b"cannot open shared object file" in result.stderr
