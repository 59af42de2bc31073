"""Finds a native library, and compiles it if its sources have changed.

A wheel holds the libraries, so only a checkout ever compiles one after its installation.
"""

import fcntl
import hashlib
import os
import platform
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

PACKAGE_DIRECTORY = Path(__file__).parents[1]


class Library(NamedTuple):
    """`source_patterns` match the modules with its functions and the constants that they use."""

    name: str
    source_patterns: tuple[str, ...]


_ENGINE_MODULES = (
    *("matching", "messaging", "operations", "packing", "reductions", "rings", "schedules"),
    *("sockets", "state", "waiting"),
)
_COMMON_PATTERNS = (
    "native/*.py",
    "transport/messages.py",
    *(f"transport/engine/{name}.py" for name in _ENGINE_MODULES),
)
DATA_PLANE = Library("data_plane", (*_COMMON_PATTERNS, "mpi/data_plane/*.py"))
LIBRARIES = {library.name: library for library in (DATA_PLANE,)}


def list_sources(library: Library) -> list[Path]:
    patterns = library.source_patterns
    return sorted(path for pattern in patterns for path in PACKAGE_DIRECTORY.glob(pattern))


def build_library(library: Library) -> Path:
    """Return the path of `library` for the current sources and this processor type."""
    sources = b"".join(path.read_bytes() for path in list_sources(library))
    name = f"{library.name}-{platform.machine()}-{hashlib.sha256(sources).hexdigest()[:16]}.so"
    path = Path(__file__).with_name("build") / name
    if not path.exists():
        path.parent.mkdir(exist_ok=True)
        with Path(__file__).open() as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not path.exists():  # Otherwise another process has compiled it meanwhile.
                _run_compiler(library, path)
    return path


def _run_compiler(library: Library, path: Path) -> None:
    """Use a new process, since the user's settings for numba must not apply."""
    environment = {name: value for name, value in os.environ.items() if name[:6] != "NUMBA_"}
    environment |= {"NUMBA_OPT": "0", "PYTHONHASHSEED": "0"}
    search_path = [str(PACKAGE_DIRECTORY.parent), *sys.path]
    environment["PYTHONPATH"] = os.pathsep.join(search_path)
    command = [sys.executable, "-m", "tideover.native.compiler", library.name, str(path)]
    subprocess.run(command, env=environment, cwd=path.parent, check=True)
