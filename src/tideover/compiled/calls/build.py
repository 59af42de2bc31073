"""Compiles the client libraries with Zig's C compiler, which is a build dependency.

A wheel holds the libraries, so a node needs no compiler. A checkout builds them on first use. The
compiler's version and the target are fixed, so every build of one source gives the same bytes.
"""

import hashlib
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tideover.compiled.calls.abi import ABIS, Abi
from tideover.compiled.calls.generator import generate_entry_points, generate_protocol_header
from tideover.mpi.interface import abi as libmpi_abi

SIGNAL_LIBRARY_NAME = "libtideover-signals.so"
_PACKAGE_DIRECTORY = Path(__file__).parent
_SIGNAL_SOURCE = _PACKAGE_DIRECTORY / "child_signals.c"
_GENERATOR_MODULES = ("abi", "build", "generator", "protocol", "routines")
_COMPILE_COMMAND = (
    *(sys.executable, "-m", "ziglang", "cc", "-target", "x86_64-linux-gnu.2.17", "-mcpu=x86_64"),
    *("-shared", "-fPIC", "-O2", "-s", "-fvisibility=hidden", "-Wall", "-Werror", "-Wl,-z,now"),
)


def build_libraries() -> Path:
    """Return the directory with `SIGNAL_LIBRARY_NAME` and a subdirectory of libraries per ABI."""
    sources = sorted(_PACKAGE_DIRECTORY.parent.glob("*/*.[ch]"))
    modules = [_PACKAGE_DIRECTORY / f"{name}.py" for name in _GENERATOR_MODULES]
    modules.append(Path(libmpi_abi.__file__))
    digest = hashlib.sha256(b"".join(path.read_bytes() for path in sources + modules))
    directory = _PACKAGE_DIRECTORY / "build" / digest.hexdigest()[:16]
    if not directory.exists():
        directory.parent.mkdir(exist_ok=True)
        with tempfile.TemporaryDirectory(dir=directory.parent) as temporary_name:
            output_directory = Path(temporary_name, "output")
            c_files = [path for path in sources if path.suffix == ".c" and path != _SIGNAL_SOURCE]
            with ThreadPoolExecutor() as executor:
                list(executor.map(lambda abi: _build_abi(abi, c_files, output_directory), ABIS))
            command = [*_COMPILE_COMMAND, "-o", SIGNAL_LIBRARY_NAME, str(_SIGNAL_SOURCE)]
            subprocess.run(command, cwd=output_directory, check=True)
            try:
                output_directory.rename(directory)
            except OSError:
                if not directory.exists():  # Otherwise another process was faster.
                    raise
    return directory


def _build_abi(abi: Abi, c_files: list[Path], output_directory: Path) -> None:
    headers = output_directory.parent / abi.name
    headers.mkdir()
    (headers / "protocol.h").write_text(generate_protocol_header(abi))
    (headers / "entry_points.h").write_text(generate_entry_points(abi))
    shutil.copy(_PACKAGE_DIRECTORY / "client.h", headers)
    (headers / "empty.c").touch()
    (output_directory / abi.name).mkdir(parents=True)
    # The loader skips a needed library if one with its soname is loaded, even an empty one.
    libraries = {"libtideover.so": c_files} | {
        name: [headers / "empty.c"] for name in abi.libraries
    }
    for soname, sources in libraries.items():
        options = [f"-I{headers}", f"-Wl,-soname,{soname}", "-o", soname]
        subprocess.run(
            [*_COMPILE_COMMAND, *options, *sources], cwd=output_directory / abi.name, check=True
        )
