"""Makes the processes of a rank load the client instead of their MPI library."""

import shutil
from collections.abc import Sequence
from pathlib import Path

from tideover.libmpi.interface.build import DIRECTORY_VARIABLE, SELECTOR_NAME, build_libraries


def install_client(command: Sequence[str], directory: Path | str) -> dict[str, str]:
    """Copy the libraries below `directory`, and return the variables that select them.

    They are the same for every `command`. Each process gets the client of the ABI that it asks the
    loader for, so an executable, a wrapper script and an interpreter all work.
    """
    target = Path(directory, "libmpi").absolute()
    shutil.copytree(build_libraries(), target, dirs_exist_ok=True)
    return {"LD_AUDIT": str(target / SELECTOR_NAME), DIRECTORY_VARIABLE: str(target)}
