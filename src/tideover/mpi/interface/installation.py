"""Makes the processes of a rank load the client instead of their MPI library."""

import shutil
from collections.abc import Sequence
from pathlib import Path

from tideover.mpi.interface.build import DIRECTORY_VARIABLE, SELECTOR_NAME, build_libraries

# A library that the loader cannot replace, such as a static one, would run each rank as a job of
# its own. MPI_Init of MPICH and of Open MPI fails on these invalid settings instead. MPICH up to
# 3.3 ignores the first, and a wrapper script may replace any one of them.
_FOREIGN_LIBRARY_VARIABLES = dict.fromkeys(
    ("MPIR_CVAR_BARRIER_INTRA_ALGORITHM", "PMI_PORT", "OMPI_MCA_pml", "OMPI_MCA_op"),
    "tideover_needs_libmpi.so.12_or_40",
)


def install_client(command: Sequence[str], directory: Path | str) -> dict[str, str]:
    """Copy the libraries below `directory`, and return the variables that select them.

    They are the same for every `command`. Each process gets the client of the ABI that it asks the
    loader for, so an executable, a wrapper script and an interpreter all work.
    """
    target = Path(directory, "libmpi").absolute()
    shutil.copytree(build_libraries(), target, dirs_exist_ok=True)
    variables = {"LD_AUDIT": str(target / SELECTOR_NAME), DIRECTORY_VARIABLE: str(target)}
    return variables | _FOREIGN_LIBRARY_VARIABLES
