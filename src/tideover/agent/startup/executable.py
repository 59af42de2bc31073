"""Describes the executable of `--exec`: its libraries and its settings."""

import os
import re
import subprocess
from collections.abc import Sequence
from pathlib import Path

from tideover.compiled.image.requirements import list_instruction_sets
from tideover.errors import ConfigurationError
from tideover.rank.compiled.environment import get_collective_variables
from tideover.rank.compiled.settings import IMAGE_KEY, ModelSettings

# Libraries there change with every security update, and libm is probed with the CPU's features.
_SYSTEM_DIRECTORIES = ("/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/")
_OPEN_MPI_LIBRARIES = ("libopen-pal.", "libmpi.so.40")


def is_python_command(executable: str, arguments: Sequence[str]) -> bool:
    """Return whether the command has the form `python SCRIPT.py ...`."""
    is_python = re.fullmatch(r"python[0-9.]*", os.path.basename(executable)) is not None
    return is_python and bool(arguments) and arguments[0].endswith(".py")


def resolve_libraries(executable: str) -> dict[str, Path]:
    """Return the executable's libraries by name. Raise `ConfigurationError` if one is missing."""
    result = subprocess.run(
        ["ldd", executable], capture_output=True, env={**os.environ, "LC_ALL": "C"}, check=False
    )
    libraries = dict(
        re.findall(r"^\s*(\S+) => (.*?)(?: \(0x\w+\))?$", os.fsdecode(result.stdout), re.M)
    )
    if missing_names := [name for name, path in libraries.items() if path == "not found"]:
        raise ConfigurationError(
            f"{executable} needs libraries that were not found: {', '.join(missing_names)}; "
            "check LD_LIBRARY_PATH"
        )
    return {name: Path(path) for name, path in libraries.items()}


def list_libraries(executable: str, settings: ModelSettings) -> dict[str, Path]:
    """Return the libraries that must be equal on all nodes, by name.

    Raises:
        ConfigurationError: A library is missing, or the model needs Open MPI's launcher.
    """
    libraries = resolve_libraries(executable)
    if settings.uses_images:  # An image holds the data and the addresses of every library.
        return libraries
    if any(name.startswith(_OPEN_MPI_LIBRARIES) for name in libraries):
        raise ConfigurationError(
            f"{executable} is linked with Open MPI, which needs a PMIx server. The client and "
            "--restart-marker support MPICH and libraries derived from it; rebuild the model with "
            "MPICH's compiler wrappers"
        )
    return {
        name: path
        for name, path in libraries.items()
        if name.startswith("libmpi") or not str(path).startswith(_SYSTEM_DIRECTORIES)
    }


def describe_settings(settings: ModelSettings) -> dict[str, str]:
    """Return the settings on which the content of a piece, or the model's result, depends."""
    if settings.uses_images:
        return {IMAGE_KEY: "used", "CPU instruction sets": " ".join(list_instruction_sets())}
    return {
        **get_collective_variables(),
        "--restart-marker": "set" if settings.restart_marker else "not set",
        "--shared-directory": "set" if settings.shared_directory else "not set",
    }
