"""Compiles the restorer and the bridge. A wheel holds them, and a checkout builds them once."""

import hashlib
import subprocess
import tempfile
from pathlib import Path

from tideover.mpi.interface.build import COMPILE_COMMAND
from tideover.support.architecture import IS_AARCH64

BRIDGE_NAME, RESTORER_NAME = "bridge.so", "restorer.so"
_PACKAGE_DIRECTORY = Path(__file__).parent
_OPTIONS = {
    BRIDGE_NAME: ("-ldl",),
    RESTORER_NAME: ("-nostdlib", "-ffreestanding", "-fno-stack-protector"),
}


def build_libraries() -> Path:
    """Return the directory with both libraries. Inside a sandbox it must exist.

    It does not exist on AArch64, where no release has had process images.
    """
    sources = sorted(_PACKAGE_DIRECTORY.glob("*.[ch]"))
    digest = hashlib.sha256(b"".join(path.read_bytes() for path in sources))
    directory = _PACKAGE_DIRECTORY / "build" / digest.hexdigest()[:16]
    for name, options in () if IS_AARCH64 else _OPTIONS.items():
        if not (path := directory / name).exists():
            directory.mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(dir=directory.parent) as temporary_name:
                output_path = Path(temporary_name, name)
                source_path = (_PACKAGE_DIRECTORY / name).with_suffix(".c")
                arguments = ("-o", str(output_path), str(source_path), *options)
                subprocess.run([*COMPILE_COMMAND, *arguments], check=True)
                output_path.replace(path)
    return directory
