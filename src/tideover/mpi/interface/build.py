"""Compiles the client libraries with Zig's C compiler, which is a build dependency.

A wheel holds the libraries, so a node needs no compiler. A checkout rebuilds them if needed. The
compiler's version and the target are fixed, so every build of one source gives the same bytes.
"""

import fcntl
import hashlib
import subprocess
import sys
import tempfile
from pathlib import Path

from tideover.mpi.interface.abi import ABIS, MPICH, OPEN_MPI, Abi
from tideover.mpi.interface.fortran_library import generate_fortran_source
from tideover.mpi.interface.generator import generate_source
from tideover.support.architecture import MACHINE

SELECTOR_NAME = "selector.so"
DIRECTORY_VARIABLE = "TIDEOVER_MPI_LIBRARIES"
COMPILE_COMMAND = (
    *(sys.executable, "-m", "ziglang", "cc"),
    *("-target", f"{MACHINE}-linux-gnu.2.17", "-mcpu=baseline"),
    *("-shared", "-fPIC", "-O2", "-s", "-fvisibility=hidden", "-Wall", "-Werror", "-Wl,-z,now"),
)
_PACKAGE_DIRECTORY = Path(__file__).parent
_CORE_DIRECTORY = _PACKAGE_DIRECTORY.parent / "client"
_CLOCK_SOURCE = _CORE_DIRECTORY / "cpu_clocks.c"


def build_libraries() -> Path:
    """Return the directory with `SELECTOR_NAME`, and the libraries that it selects from."""
    sources = [*_PACKAGE_DIRECTORY.glob("*.py"), *_PACKAGE_DIRECTORY.parent.glob("*/*.[ch]")]
    digest = hashlib.sha256(b"".join(path.read_bytes() for path in sorted(sources)))
    digest.update(MACHINE.encode())
    directory = _PACKAGE_DIRECTORY / "build" / digest.hexdigest()[:16]
    if directory.exists():
        return directory
    directory.parent.mkdir(exist_ok=True)
    with (directory.parent / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not directory.exists():
            with tempfile.TemporaryDirectory(dir=directory.parent) as temporary_name:
                output_directory = Path(temporary_name, "output")
                output_directory.mkdir()
                _build_selector(output_directory)
                for abi in ABIS:
                    _build_client(abi, output_directory)
                output_directory.rename(directory)
    return directory


def _compile(output_path: Path, *options: str | Path) -> None:
    command = [*COMPILE_COMMAND, "-o", output_path, *options]
    subprocess.run(command, check=True)


def _describe_replacement(abi: Abi, soname: str) -> str:
    """Return a row of the selector's table."""
    is_cxx, is_fortran = "cxx" in soname, "fort" in soname or "mpi_use" in soname or "fh" in soname
    alias = f"/{abi.name}-fortran-alias.so" if is_fortran else f"/{abi.name}-alias.so"
    client = f"/{abi.name}.so" if soname == abi.sonames[0] else alias
    return f'{{"{soname}", "{client}", "{alias}", {is_cxx:d}}},\n'


def _build_selector(output_directory: Path) -> None:
    rows = "".join(_describe_replacement(abi, soname) for abi in ABIS for soname in abi.sonames)
    (output_directory.parent / "replacements.h").write_text(
        f'#define DIRECTORY_VARIABLE "{DIRECTORY_VARIABLE}"\n'
        f"static const Replacement replacements[] = {{{rows}{{0}}}};\n"
    )
    _compile(
        output_directory / SELECTOR_NAME,
        *("-nostdlib", "-ffreestanding", "-fno-stack-protector", f"-I{output_directory.parent}"),
        _PACKAGE_DIRECTORY / "selector.c",
    )


def _build_client(abi: Abi, output_directory: Path) -> None:
    source_path = output_directory.parent / f"{abi.name}.c"
    source_path.write_text(client_source := generate_source(abi))
    client_path = output_directory / f"{abi.name}.so"
    _compile(
        client_path,
        *(f"-I{_PACKAGE_DIRECTORY}", f"-I{_CORE_DIRECTORY}", f"-Wl,-soname,{abi.sonames[0]}"),
        "-Wl,-z,nodelete",  # The supervisor keeps addresses of its variables.
        *(source_path, _CORE_DIRECTORY / "core.c", _CORE_DIRECTORY / "huge_pages.c", _CLOCK_SOURCE),
        *("-ldl", "-lpthread", "-lm"),
    )
    source_path.write_text(
        "int MPI_Init();\n__attribute__((used, retain)) void *init = MPI_Init;\n"
    )
    # A program may link only an alias, which then precedes the C library.
    alias_path = output_directory / f"{abi.name}-alias.so"
    _compile(alias_path, source_path, _CLOCK_SOURCE, client_path, "-ldl")
    if len(abi.sonames) == 1:
        return
    options = f"-I{_PACKAGE_DIRECTORY}", "-Wl,-z,nodelete", source_path
    source_path.write_text(generate_fortran_source(abi, client_source))
    fortran_path = output_directory / f"{abi.name}-fortran-alias.so"
    _compile(fortran_path, *options, _CLOCK_SOURCE, client_path, "-ldl")
    source_path.write_text('#include "sentinels.h"\n')
    definitions = f"-DIS_MPICH={abi is MPICH:d}", f"-DIS_OPEN_MPI={abi is OPEN_MPI:d}"
    _compile(output_directory / f"{abi.name}-sentinels.so", *definitions, *options)
