"""Turns `--sandbox` and its options into a program."""

import dataclasses
import os
import sys
from pathlib import Path

from msgspec.structs import replace

from tideover.agent.startup.program import Program, SandboxOptions
from tideover.cli.image_options import locate_stdin
from tideover.cli.model_options import check_script_options, create_model_program
from tideover.cli.options import JobOptions
from tideover.errors import ConfigurationError
from tideover.job_token import get_default_token_file
from tideover.mpi.service import build_libraries
from tideover.sandbox.machine import check_machine

# botocore reads keys from these files, and the variables override their paths.
_KEY_FILES = {
    "AWS_SHARED_CREDENTIALS_FILE": "~/.aws/credentials",
    "AWS_CONFIG_FILE": "~/.aws/config",
    "AWS_WEB_IDENTITY_TOKEN_FILE": "",
    "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": "",
}


def create_sandbox_program(options: JobOptions) -> Program:
    """Return the command of each rank. A script or a module runs on this interpreter."""
    conflicts = {
        "--restart-marker": options.restart_marker,
        "--restart-files": options.restart_patterns,
        "--flushed-files": options.flushed_patterns,
        "--restart-hook": options.restart_hook,
        "--shared-directory": options.shared_directory,
    }
    if names := [name for name, value in conflicts.items() if value]:
        raise ConfigurationError(f"{names[0]} cannot be combined with --sandbox")
    if not options.is_executable:
        check_script_options(options)
        command = [sys.executable, *["-m"] * options.is_module, *options.command]
        options = dataclasses.replace(options, command=command, is_module=False)
    program = create_model_program(options, None)
    assert program.model is not None
    for directory in options.job_directories or ():
        if not directory.is_dir():
            raise ConfigurationError(f"--job-directory {directory} is not a directory")
    if problems := check_machine():
        raise ConfigurationError("\n".join(problem.describe() for problem in problems))
    build_libraries()
    sandbox = SandboxOptions(
        launch_directory=os.getcwd(),
        job_directories=tuple(map(os.path.realpath, options.job_directories or ())),
        secret_paths=_list_secret_paths(options.token_file),
        passed_variables=tuple(options.passed_variables or ()),
        may_reset_connections=options.may_reset_connections,
    )
    model = replace(program.model, uses_images=True, stdin_path=locate_stdin())
    return replace(program, model=model, sandbox=sandbox)


def check_sandbox_options(options: JobOptions) -> None:
    """Refuse the options that have no effect without `--sandbox`."""
    values = {
        "--job-directory": options.job_directories,
        "-x": options.passed_variables,
        "--reset-connections": options.may_reset_connections,
    }
    if names := [name for name, value in values.items() if value]:
        raise ConfigurationError(f"{names[0]} needs --sandbox")


def _list_secret_paths(token_file: Path | None) -> tuple[str, ...]:
    key_files = (os.environ.get(name, default) for name, default in _KEY_FILES.items())
    paths = filter(None, (token_file, get_default_token_file(), *key_files))
    return tuple(os.path.realpath(os.path.expanduser(path)) for path in paths)
