"""Refuses an MPI library that native code has initialised beside the runtime's own."""

import ctypes

from tideover.errors import ProgramError
from tideover.rank.libraries.shared_objects import list_shared_objects


def refuse_native_mpi(rank_count: int) -> None:
    """Raise `ProgramError` for such a library. Its world has one rank instead of `rank_count`."""
    for library in list_shared_objects() if rank_count > 1 else ():
        # A serial build's stubs have no profiling interface.
        if library.path and library.has_symbol(rb"PMPI_Initialized"):
            functions = ctypes.CDLL(library.path, handle=library.handle)
            is_initialized = ctypes.c_int()
            if hasattr(functions, "PMPI_Initialized"):
                functions.PMPI_Initialized(ctypes.byref(is_initialized))
            if is_initialized.value:
                raise ProgramError(
                    f"the program has initialised the MPI library {library.path}, in which each "
                    f"of the {rank_count} ranks would be alone in MPI_COMM_WORLD. Use a serial "
                    "build of the package that loads it, and communicate through mpi4py"
                )
