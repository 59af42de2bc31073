"""Finds the native libraries, and compiles those whose sources have changed.

A wheel holds the libraries, so only a checkout ever compiles one after its installation.
"""

import fcntl
import functools
import hashlib
import os
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

from tideover.support.architecture import IS_AARCH64, MACHINE
from tideover.support.procfs import read_cpu_flags

PACKAGE_DIRECTORY = Path(__file__).parents[1]


class Library(NamedTuple):
    """A shared library.

    Attributes:
        source_patterns: The modules with its functions, and with the constants that those use.
        cpu_flags: The instruction sets that it needs beyond the processor type's baseline.
    """

    name: str
    source_patterns: tuple[str, ...]
    cpu_flags: tuple[str, ...] = ()

    def list_sources(self) -> list[Path]:
        patterns = ("native/*.py", *self.source_patterns)
        return sorted(path for pattern in patterns for path in PACKAGE_DIRECTORY.glob(pattern))


DATA_PLANE = Library(
    "data_plane", ("transport/messages.py", "transport/engine/*.py", "mpi/data_plane/*.py")
)
_LIST_PATTERNS = (
    "transport/engine/packing.py",
    "mpi/data_plane/ranges.py",
    "mpi/data_plane/mailboxes.py",
)
RANGES = Library(
    "ranges", (*_LIST_PATTERNS, "filesystem/range_kernels.py", "filesystem/records.py")
)
FILE_TRANSFERS = Library(
    "file_transfers",
    ("filesystem/*_kernel.py", "filesystem/kernel_protocol.py", "filesystem/records.py"),
)
_PAGING_PATTERNS = ("paging/kernel/*.py", "paging/lowering.py", "paging/slots.py")
_X86_VARIANTS = (
    Library("paging_avx512", _PAGING_PATTERNS, ("avx512f",)),
    Library("paging_avx2", _PAGING_PATTERNS, ("avx2",)),
)
# The fastest is the first.
PAGING_VARIANTS = (*(() if IS_AARCH64 else _X86_VARIANTS), Library("paging", _PAGING_PATTERNS))
LIBRARIES = {
    library.name: library for library in (DATA_PLANE, FILE_TRANSFERS, RANGES, *PAGING_VARIANTS)
}


@functools.cache
def list_supported_paging_variants() -> list[Library]:
    """Return those that this processor can run, the fastest first."""
    cpu_flags = read_cpu_flags()
    return [library for library in PAGING_VARIANTS if cpu_flags.issuperset(library.cpu_flags)]


def build_libraries() -> None:
    """Compile the libraries that this processor uses."""
    build_library(DATA_PLANE)
    build_library(FILE_TRANSFERS)
    build_library(RANGES)
    build_library(list_supported_paging_variants()[0])


def get_library_path(library: Library) -> Path:
    """Return the path of `library` for the current sources and this processor type."""
    sources = b"".join(path.read_bytes() for path in library.list_sources())
    name = f"{library.name}-{MACHINE}-{hashlib.sha256(sources).hexdigest()[:16]}.so"
    return Path(__file__).with_name("build") / name


def build_library(library: Library = DATA_PLANE) -> Path:
    """Return the path of `library`, which is compiled unless it exists."""
    path = get_library_path(library)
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
