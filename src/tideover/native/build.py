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
COMPILER_VARIABLE = "TIDEOVER_IS_COMPILING"
# The modules that declare native functions, and those whose constants they use.
SOURCE_PATTERNS = (
    "native/*.py",
    "transport/engine/*.py",
    "transport/messages.py",
    "mpi/fast_calls/*.py",
    "rank/libraries/allocations.py",
    "rank/native_stack_dumps.py",
    "rank/rehearsal/clocks.py",
    "compiled/calls/protocol.py",
    "compiled/calls/record_loop.py",
    "compiled/calls/prepared_transfers.py",
    "compiled/calls/posted_receives.py",
)


def list_sources() -> list[Path]:
    return sorted(path for pattern in SOURCE_PATTERNS for path in PACKAGE_DIRECTORY.glob(pattern))


def build_library() -> Path:
    """Return the path of the library for the current sources and this processor type."""
    digest = hashlib.sha256(b"".join(path.read_bytes() for path in list_sources())).hexdigest()
    path = Path(__file__).with_name("build") / f"engine-{platform.machine()}-{digest[:16]}.so"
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
    environment |= {"NUMBA_OPT": "0", "PYTHONHASHSEED": "0", COMPILER_VARIABLE: "1"}
    search_path = [str(PACKAGE_DIRECTORY.parent), *sys.path]
    environment["PYTHONPATH"] = os.pathsep.join(search_path)
    command = [sys.executable, "-m", "tideover.native.compiler", str(path)]
    subprocess.run(command, env=environment, cwd=path.parent, check=True)
