"""`tideover migrate`."""

import os
import sys
from pathlib import Path
from typing import Annotated, Any, NoReturn

import typer

from tideover.cli.removed import REMOVED_CHECKS, REMOVED_OPTIONS
from tideover.console import print_message
from tideover.errors import ConfigurationError


def migrate_job(
    context: typer.Context,
    command: Annotated[
        list[str],
        typer.Argument(metavar="run|agent ARGUMENTS...", help="The job's own command line."),
    ],
    must_finish: Annotated[
        bool,
        typer.Option(
            "--finish",
            help="Convert nothing: an earlier release continues the job. After an upgrade, it "
            "does so from its own last checkpoint.",
        ),
    ] = False,
    release: Annotated[
        Path | None,
        typer.Option(
            metavar="PATH",
            help="The earlier release: a clone of tideover's repository, or its executable.",
            show_default="the source of this installation",
        ),
    ] = None,
) -> None:
    """Continue a stopped job of an earlier release, where the plain command cannot.

    The job is converted if that is exact. Otherwise an earlier release finishes it.
    """
    from tideover.agent.startup.upgrade import UpgradeRefusedError

    name, *words = command
    if name not in ("run", "agent"):
        raise ConfigurationError(f"migrate needs `run` or `agent` and its arguments, not {name!r}")
    root: Any = context.find_root()
    job_command = root.command.commands[name]
    with job_command.make_context(name, _omit_removed_checks(words), parent=root) as job_context:
        arguments = job_context.params
        if arguments["is_fresh"]:
            raise ConfigurationError("migrate continues a job, so it cannot be given --fresh")
        hook = (arguments["restart_hook"] or [""])[-1]
        arguments.update((item[2:].replace("-", "_"), None) for item in REMOVED_OPTIONS)
        arguments["migration_hook"] = hook
        if must_finish:
            _finish_job(command, release, "is not to be converted", arguments)
        try:
            job_command.invoke(job_context)
        except UpgradeRefusedError as error:
            _finish_job(command, release, error.reason, arguments)


def _omit_removed_checks(words: list[str]) -> list[str]:
    kept: list[str] = []
    for word in words:
        if word in REMOVED_CHECKS and kept[-1:] == ["--ignore-check"]:
            kept.pop()
        elif word not in (f"--ignore-check={name}" for name in REMOVED_CHECKS):
            kept.append(word)
    return kept


def _finish_job(
    command: list[str], release: Path | None, reason: str, arguments: dict[str, Any]
) -> NoReturn:
    """Replace this process with the earlier release's `command`."""
    from tideover.agent.startup.upgrade import revert_job
    from tideover.archive.migration.pinned import locate_release
    from tideover.job_token import load_token
    from tideover.store.location import open_store, resolve_location

    executable, name = locate_release(release), arguments["job"] or _get_default_name(arguments)
    token = load_token(arguments["token_file"])
    revert_job(open_store(resolve_location(arguments["store"]), name, token), name, token)
    print_message(
        f"the job {name!r} {reason}, so an earlier release runs it to its end. After a stop, the "
        "same command resumes it"
    )
    sys.stdout.flush()
    os.execv(executable[0], [*executable, *command])


def _get_default_name(arguments: dict[str, Any]) -> str:
    from tideover.agent.startup.program import Program, get_default_job_name

    target, *words = [sys.executable, "-m"] * arguments["is_module"] + arguments["command"]
    program = Program(target=target, arguments=tuple(words), launch_directory=os.getcwd())
    return get_default_job_name(program)
