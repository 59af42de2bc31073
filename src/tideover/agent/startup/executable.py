"""Finds what an executable needs of a node."""

import os
import re
import subprocess
from pathlib import Path

from tideover.errors import ConfigurationError


def is_python(executable: str) -> bool:
    """Return whether `executable` is named like a Python interpreter."""
    return re.fullmatch(r"python[0-9.]*", os.path.basename(executable)) is not None


def resolve_libraries(executable: str, variables: dict[str, str]) -> dict[str, Path]:
    """Return the executable's libraries by name. Raise `ConfigurationError` if one is missing."""
    result = subprocess.run(
        ["ldd", os.path.realpath(executable)],  # As for `execve`, that path is $ORIGIN.
        capture_output=True,
        env={**os.environ, **variables, "LC_ALL": "C"},
        check=False,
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
