"""Faults come while ranks wait in MPI_Init, and before a Fortran extension is loaded."""

from tests.mpi.harness import MPICH_4, use_libraries
from tests.mpi.test_symbols import build_extension

PROGRAM = """
import ctypes, os, pathlib
import gate

if os.environ["PMI_RANK"] == "0":
    for _ in range(3):
        gate.pass_gate()
from mpi4py import MPI

if not MPI.COMM_WORLD.rank:
    gate.pass_gate()
MPI.COMM_WORLD.Dup()
for name in ("first", "second"):
    ctypes.CDLL(f"./{name}.so").add_ranks(ctypes.byref(total := ctypes.c_int(21)))
    pathlib.Path(f"{name}.{MPI.COMM_WORLD.rank}").write_text(str(total.value))
"""


@use_libraries(MPICH_4)
def test_ranks_wait_in_barriers_through_faults(library, sandbox_job):
    for name in ("first", "second"):
        build_extension(library, sandbox_job.job.directory, name, "mpi")
    sandbox_job.add_input("model.py", PROGRAM.encode())
    sandbox_job.start(2, 2, "model.py")

    sandbox_job.run_through_faults()
    sandbox_job.finish()

    names = [f"{name}.{rank}" for name in ("first", "second") for rank in range(4)]
    assert sandbox_job.job.read_output() == dict.fromkeys(names, b"84")
