"""Turns `--exec` and its options into a program."""

import contextlib
import os
import platform
import re
import shlex
import shutil
from collections import Counter
from pathlib import PurePosixPath

from tideover.agent.startup.executable import is_python_command
from tideover.agent.startup.program import Program
from tideover.cli.options import JobOptions
from tideover.errors import ConfigurationError
from tideover.rank.compiled.patterns import fill_placeholders
from tideover.rank.compiled.settings import ModelSettings

_ELF_MAGIC = b"\x7fELF"
_LAUNCHERS = ("mpiexec", "mpirun", "srun")


def check_script_options(options: JobOptions) -> None:
    """Refuse what only `--exec` can run."""
    values = {
        "--restart-files": options.restart_patterns or None,
        "--flushed-files": options.flushed_patterns or None,
        "--restart-marker": options.restart_marker,
        "--final-step": options.final_step,
        "--restart-hook": options.restart_hook,
        "--restart-directory": options.restart_directory,
        "--shared-directory": options.shared_directory,
    }
    if names := [name for name, value in values.items() if value is not None]:
        raise ConfigurationError(f"{names[0]} needs --exec")
    target, *arguments = options.command
    name = os.path.basename(target)
    if not options.is_module and (name in _LAUNCHERS or is_python_command(target, arguments)):
        raise ConfigurationError(
            f"omit {name}: give tideover the script itself, and set the number of ranks with "
            "--nodes and --ranks-per-node"
        )
    if not options.is_module and _read_start(target).startswith(_ELF_MAGIC):
        raise ConfigurationError(f"{target} is a compiled program; run it with --exec {target}")


def create_model_program(options: JobOptions, shared_directory: str | None) -> Program:
    """Return the program of `--exec`. Its paths are absolute: it runs in another directory."""
    conflicts = {
        "-m": options.is_module,
        "--takeover live": options.takeover == "live",
    }
    if names := [name for name, is_given in conflicts.items() if is_given]:
        raise ConfigurationError(f"{names[0]} cannot be combined with --exec")
    name, *arguments = options.command
    if os.path.basename(name).partition(".")[0] in _LAUNCHERS:
        raise ConfigurationError(
            f"--exec takes the place of {name}: give it the model itself, and set the number of "
            "ranks with --nodes and --ranks-per-node"
        )
    target = _find_executable(name, "--exec")
    if is_python_command(target, arguments):
        arguments[0] = os.path.abspath(arguments[0])
    input_files = [path.absolute() for path in options.input_files or ()]
    for base_name, count in Counter(path.name for path in set(input_files)).items():
        if count > 1:
            raise ConfigurationError(
                f"{count} --input files are named {base_name!r}, but each is linked into the run "
                "directory under its name"
            )
    _check_marker_options(options)
    settings = ModelSettings(
        input_files=tuple(dict.fromkeys(map(str, input_files))),
        restart_patterns=_parse_patterns(options.restart_patterns, "--restart-files"),
        flushed_patterns=_parse_patterns(options.flushed_patterns, "--flushed-files"),
        restart_marker=options.restart_marker,
        final_step=options.final_step,
        restart_hook=_parse_hook(options.restart_hook),
        is_script=_is_script(target),
        signal_library=_find_signal_library(),
        may_mount=options.restart_directory is None and options.restart_marker is None,
        shared_directory=shared_directory,
    )
    return Program(target, False, tuple(arguments), settings)


def _find_signal_library() -> str | None:
    """LD_PRELOAD has no way to quote its separators."""
    from tideover.compiled.calls.build import SIGNAL_LIBRARY_NAME, build_libraries

    if platform.machine() != "x86_64":
        return None
    path = str(build_libraries() / SIGNAL_LIBRARY_NAME)
    return None if re.search("[ :]", path) else path


def _is_script(path: str) -> bool:
    with contextlib.suppress(OSError), open(path, "rb") as file:  # The identity reports an error.
        return file.read(2) == b"#!"
    return False


def _check_marker_options(options: JobOptions) -> None:
    marker = options.restart_marker
    if marker is None:
        if options.final_step is not None:
            raise ConfigurationError("--final-step needs --restart-marker")
        return
    try:
        group_count = re.compile(marker).groups
    except re.error as error:
        raise ConfigurationError(f"invalid --restart-marker {marker!r}: {error}") from error
    if not group_count:
        raise ConfigurationError(
            f"--restart-marker {marker!r} needs a group that matches the step, as in "
            "'wrote restart +([0-9]+)'"
        )
    if options.final_step is None or not options.restart_patterns:
        raise ConfigurationError("--restart-marker needs --restart-files and --final-step")


def _parse_patterns(patterns: list[str] | None, option_name: str) -> tuple[str, ...]:
    return tuple(_parse_pattern(pattern, option_name) for pattern in patterns or ())


def _parse_pattern(pattern: str, option_name: str) -> str:
    path = PurePosixPath(pattern)
    if path.is_absolute() or ".." in path.parts or not path.parts:
        raise ConfigurationError(
            f"{option_name} {pattern!r} must name files below the model's working directory"
        )
    if re.search("[{}]", fill_placeholders(pattern, 0, 0)):
        raise ConfigurationError(
            f"{option_name} {pattern!r} has an unknown placeholder; use {{step}}, {{rank}} or "
            "a zero-padded form such as {step:010}"
        )
    return str(path)


def _parse_hook(command: str | None) -> tuple[str, ...]:
    try:
        words = shlex.split(command or "")
    except ValueError as error:
        raise ConfigurationError(f"invalid --restart-hook {command!r}: {error}") from error
    if operators := [word for word in words if word in ("<", ">", ">>", "|", "&&", ";")]:
        raise ConfigurationError(
            f"--restart-hook runs without a shell, but contains {operators[0]!r}; use "
            "\"sh -c '...'\" or a script"
        )
    return (_find_executable(words[0], "--restart-hook"), *words[1:]) if words else ()


def _find_executable(name: str, option_name: str) -> str:
    """Look in the current directory, then in PATH."""
    path = shutil.which(os.path.join(".", name)) or shutil.which(name)
    if path is None:
        problem = "is not an executable file" if os.path.exists(name) else "was not found"
        raise ConfigurationError(f"{option_name}: {name} {problem}")
    first_line = _read_start(path).partition(b"\n")[0]
    if not first_line.startswith((_ELF_MAGIC, b"#!")):
        raise ConfigurationError(
            f"{option_name}: {name} is neither a Linux program nor a script that starts with #!"
        )
    if first_line.startswith(b"#!") and first_line.endswith(b"\r"):
        raise ConfigurationError(f"{option_name}: {name} has Windows line ends; run dos2unix on it")
    return os.path.abspath(path)


def _read_start(path: str) -> bytes:
    if not (os.path.isfile(path) and os.access(path, os.R_OK)):
        return b""
    with open(path, "rb") as file:
        return file.read(256)
