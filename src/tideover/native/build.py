"""Finds the native library, and compiles it if its sources have changed.

A wheel holds the library, so only a checkout ever compiles it after its installation.
"""

import fcntl
import hashlib
import os
import platform
import subprocess
import sys
from pathlib import Path

PACKAGE_DIRECTORY = Path(__file__).parents[1]


# The modules with the library's functions, and with the constants that those use.
_SOURCE_PATTERNS = (
    "native/*.py",
    "transport/messages.py",
    "transport/engine/*.py",
    "mpi/data_plane/*.py",
)


def list_sources() -> list[Path]:
    return sorted(path for pattern in _SOURCE_PATTERNS for path in PACKAGE_DIRECTORY.glob(pattern))


def build_library() -> Path:
    """Return the path of the library for the current sources and this processor type."""
    sources = b"".join(path.read_bytes() for path in list_sources())
    name = f"data_plane-{platform.machine()}-{hashlib.sha256(sources).hexdigest()[:16]}.so"
    path = Path(__file__).with_name("build") / name
    if not path.exists():
        path.parent.mkdir(exist_ok=True)
        with Path(__file__).open() as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not path.exists():  # Otherwise another process has compiled it meanwhile.
                _run_compiler(path)
    return path


def _run_compiler(path: Path) -> None:
    """Use a new process, since the user's settings for numba must not apply."""
    environment = {name: value for name, value in os.environ.items() if name[:6] != "NUMBA_"}
    environment |= {"NUMBA_OPT": "0", "PYTHONHASHSEED": "0"}
    search_path = [str(PACKAGE_DIRECTORY.parent), *sys.path]
    environment["PYTHONPATH"] = os.pathsep.join(search_path)
    command = [sys.executable, "-m", "tideover.native.compiler", str(path)]
    subprocess.run(command, env=environment, cwd=path.parent, check=True)
