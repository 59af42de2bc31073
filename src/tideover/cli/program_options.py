"""Turns the command and its options into a program."""

import os
import shutil
import stat
import sys
from itertools import chain
from pathlib import Path

from tideover.agent.files.settings import PRIVATE_DIRECTORY_VARIABLES
from tideover.agent.startup.executable import is_python
from tideover.agent.startup.program import FurtherCommand, Program
from tideover.agent.startup.rank_environment import NATIVE_LEVEL, get_rank_environment
from tideover.cli.commands import CommandText, split_commands
from tideover.cli.options import JobOptions
from tideover.errors import ConfigurationError
from tideover.forwarding.build import build_libraries as build_forwarding_libraries
from tideover.mpi.service import build_libraries
from tideover.sandbox.environment import create_rank_environment
from tideover.sandbox.machine import check_machine
from tideover.sandbox.settings import SPECIAL_DIRECTORIES, is_below_any
from tideover.supervisor.messages import RankCommand
from tideover.support.job_token import get_default_token_file

_ELF_MAGIC = b"\x7fELF"
_LAUNCHERS = ("mpiexec", "mpirun", "srun")
# botocore reads keys from these files, and the variables override their paths.
_KEY_FILES = {
    "AWS_SHARED_CREDENTIALS_FILE": "~/.aws/credentials",
    "AWS_CONFIG_FILE": "~/.aws/config",
    "AWS_WEB_IDENTITY_TOKEN_FILE": "",
    "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": "",
}


def create_program(options: JobOptions) -> Program:
    """Return the command of each rank, if this machine can run it."""
    first, *further = split_commands(options.command)
    first.variables = [f"{name}={value}" for name, value in options.variable_pairs or ()]
    first.working_directory = options.working_directory
    if options.is_module and options.is_executable:
        raise ConfigurationError("-m cannot be combined with --exec")
    command, *commands = (
        _create_command(text, index, options) for index, text in enumerate([first, *further])
    )
    for directory in options.job_directories or ():
        if not directory.is_dir():
            raise ConfigurationError(f"--job-directory {directory} is not a directory")
    job_directories = tuple(map(os.path.realpath, options.job_directories or ()))
    for path in (os.getcwd(), *job_directories):
        if is_below_any(path, SPECIAL_DIRECTORIES):
            raise ConfigurationError(
                f"{path} cannot be the launch directory or a --job-directory, since the ranks "
                f"have their own {', '.join(SPECIAL_DIRECTORIES)}; use another directory"
            )
    if problems := check_machine():
        raise ConfigurationError("\n".join(problem.describe() for problem in problems))
    build_libraries()
    exported = chain(options.passed_variables or (), *(text.variables for text in further))
    passed_variables = tuple(item for item in exported if "=" not in item)
    build_forwarding_libraries()
    return Program(
        target=command.words[0],
        arguments=command.words[1:],
        variables=command.variables,
        working_directory=command.working_directory,
        further_commands=tuple(
            FurtherCommand(item, text.rank_count)
            for item, text in zip(commands, further, strict=True)
        ),
        pre_command=options.pre_command or "",
        post_command=options.post_command or "",
        launch_directory=os.getcwd(),
        job_directories=job_directories,
        secret_paths=_list_secret_paths(options.token_file),
        passed_variables=passed_variables,
        exported_variables=_read_exported_variables(passed_variables),
        may_reset_connections=options.may_reset_connections,
        stdin_path=locate_stdin(),
    )


def _read_exported_variables(names: tuple[str, ...]) -> dict[str, bytes]:
    """A credential and a private directory may differ between two starts of a job."""
    environment = os.environ | get_rank_environment(NATIVE_LEVEL)
    return {
        name: os.fsencode(value)
        for name, value in create_rank_environment(environment).items()
        if name in names and value == environment[name] and name not in PRIVATE_DIRECTORY_VARIABLES
    }


def _create_command(text: CommandText, index: int, options: JobOptions) -> RankCommand:
    """`-genv` and the first program's `-x` apply to all, and `-m` and `--exec` to the first."""
    shared = [
        *(options.passed_variables or ()),
        *map("=".join, options.global_variable_pairs or ()),
    ]
    items = [item.partition("=") for item in (*shared, *text.variables)]
    if not all(name and is_encodable(name + value) for name, _, value in items):
        raise ConfigurationError("-x and -env need a variable's name, and text in valid UTF-8")
    variables = {name: value for name, separator, value in items if separator}
    directory = os.path.realpath(text.working_directory or ".")
    if not os.path.isdir(directory):
        raise ConfigurationError(f"-wdir {text.working_directory} is not a directory")
    if text.working_directory:
        variables.setdefault("PWD", directory)
    name, *arguments = text.words
    if text.working_directory and os.path.isfile(path := os.path.join(directory, name)):
        name = path
    if options.is_module and not index:
        words = [sys.executable, "-m", *text.words]
    elif os.path.basename(name).partition(".")[0] in _LAUNCHERS:
        raise ConfigurationError(
            f"omit {name}: give tideover the program itself, and the number of ranks with -n"
        )
    elif (index or not options.is_executable) and _is_python_script(name):
        words = [sys.executable, os.path.abspath(name), *arguments]
    else:
        words = [_find_executable(name), *arguments]
    return RankCommand(tuple(words), directory, variables, index)


def is_encodable(text: str) -> bool:
    """Return whether `text` is free of the surrogates that stand for undecodable bytes."""
    return not any("\ud800" <= character <= "\udfff" for character in text)


def _is_python_script(name: str) -> bool:
    """A file that the kernel cannot start, or that names Python, runs on this interpreter."""
    first_line = _read_start(name).partition(b"\n")[0]
    if name.endswith(".py") or (first_line.startswith(b"#!") and b"python" in first_line):
        return True
    return os.path.isfile(name) and not first_line.startswith((_ELF_MAGIC, b"#!"))


def locate_stdin() -> str | None:
    """Return the path from which any node can read the standard input, or None for a pipe."""
    try:
        status = os.fstat(0)
    except OSError:  # It is closed.
        return os.devnull
    if stat.S_ISREG(status.st_mode) and status.st_nlink and not os.lseek(0, 0, os.SEEK_CUR):
        return os.readlink("/proc/self/fd/0")
    return os.devnull if stat.S_ISCHR(status.st_mode) else None


def _list_secret_paths(token_file: Path | None) -> tuple[str, ...]:
    key_files = (os.environ.get(name, default) for name, default in _KEY_FILES.items())
    paths = filter(None, (token_file, get_default_token_file(), *key_files))
    return tuple(os.path.realpath(os.path.expanduser(path)) for path in paths)


def _find_executable(name: str) -> str:
    """Look in PATH, as `mpiexec` does, then here. PATH need not have this interpreter."""
    path = shutil.which(name) or shutil.which(os.path.join(".", name))
    if path is None and is_python(name) and "/" not in name:
        path = shutil.which(name, path=os.path.dirname(sys.executable))
    if path is None:
        problem = "is not an executable file" if os.path.exists(name) else "was not found"
        raise ConfigurationError(f"{name} {problem}")
    first_line = _read_start(path).partition(b"\n")[0]
    if not first_line.startswith((_ELF_MAGIC, b"#!")):
        raise ConfigurationError(
            f"{name} is neither a Linux program nor a script that starts with #!"
        )
    if first_line.startswith(b"#!") and first_line.endswith(b"\r"):
        raise ConfigurationError(f"{name} has Windows line ends; run dos2unix on it")
    return os.path.abspath(path)


def _read_start(path: str) -> bytes:
    if not (os.path.isfile(path) and os.access(path, os.R_OK)):
        return b""
    with open(path, "rb") as file:
        return file.read(256)
