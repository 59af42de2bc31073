"""Writes a rank's results to the file `result.RANK`."""

from mpi4py import MPI

IS_OPEN_MPI = MPI.PROC_NULL == -2
IS_TIDEOVER = MPI.Get_library_version().startswith("tideover")
_FILE = open(f"result.{MPI.COMM_WORLD.rank}", "w", buffering=1)  # noqa: SIM115


def write_result(*values):
    print(*values, file=_FILE)


def write_outcome(label, function, *arguments):
    """Write the function's result, or the class of its error."""
    try:
        write_result(label, function(*arguments))
    except MPI.Exception as error:
        write_result(label, "error class", error.Get_error_class())
