"""Selects protection by process images for a program of `--exec`."""

import mmap
import os
import stat
from pathlib import Path

from msgspec.structs import replace

from tideover.agent.startup.executable import resolve_libraries
from tideover.agent.startup.program import Program
from tideover.cli.options import JobOptions
from tideover.compiled.calls.library import OTHER_MODES, select_client
from tideover.errors import ConfigurationError, ProgramError

# The client's calls read this variable, so a program that uses them has its name.
_CLIENT_TEXT = b"TIDEOVER_CLIENT_DESCRIPTOR"
# An error message of MPICH and of Open MPI, in a program that holds the library itself.
_STATIC_MPI_TEXTS = (b"Fatal error in %s: ", b"MPI_ERRORS_ARE_FATAL (")


def select_mode(program: Program, options: JobOptions) -> Program:
    """Use images for an MPI executable without the client, unless an option is about restart files.

    A script or an interpreter may start a program that uses the client, so it keeps that mode.
    """
    model, path = program.model, Path(program.target)
    restart_options = (
        options.restart_marker,
        options.restart_patterns,
        options.flushed_patterns,
        options.restart_hook,
        options.restart_directory,
    )
    if model is None or any(restart_options) or not _contains_text(path, b"\x7fELF", end=4):
        return program
    libraries = resolve_libraries(program.target)
    if any(_contains_text(item, _CLIENT_TEXT) for item in (path, *libraries.values())):
        return program
    if not any(name.startswith("libmpi") for name in libraries):
        if any(_contains_text(path, text) for text in _STATIC_MPI_TEXTS):
            raise ConfigurationError(
                f"{path} is linked statically with its MPI library, which a process image needs to "
                f"replace. Link it dynamically, or: {OTHER_MODES}"
            )
        return program
    if options.restart_from is not None:
        raise ConfigurationError(
            "--restart-from cannot continue a process image, which holds the old executable and "
            "settings. Start a new job from the model's own restart files, given as --input"
        )
    try:
        select_client(path)
    except ProgramError as error:
        raise ConfigurationError(str(error)) from error
    model = replace(
        model, uses_images=True, launch_directory=os.getcwd(), stdin_path=locate_stdin()
    )
    if options.max_loss is not None:
        model = replace(model, boundary_timeout_seconds=options.max_loss / 2)
    return replace(program, model=model)


def locate_stdin() -> str | None:
    """A file that has been read from is the script of a shell, not the model's input."""
    try:
        status = os.fstat(0)
    except OSError:  # It is closed.
        return os.devnull
    if stat.S_ISREG(status.st_mode) and status.st_nlink and not os.lseek(0, 0, os.SEEK_CUR):
        return os.readlink("/proc/self/fd/0")
    return os.devnull if stat.S_ISCHR(status.st_mode) else None


def _contains_text(path: Path, text: bytes, end: int | None = None) -> bool:
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as content:
        return content.find(text, 0, end or len(content)) >= 0
