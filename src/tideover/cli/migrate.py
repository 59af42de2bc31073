"""`tideover migrate`."""

import os
import shlex
import shutil
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, NoReturn

import msgspec
import typer

from tideover.archive.migration.options import MigrationOptions
from tideover.cli.removed import REMOVED_CHECKS, REMOVED_OPTIONS
from tideover.errors import ConfigurationError
from tideover.support.console import print_message

if TYPE_CHECKING:
    from tideover.store.base import Store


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
        hook = _parse_hook((arguments["restart_hook"] or [""])[-1])
        arguments.update((item[2:].replace("-", "_"), None) for item in REMOVED_OPTIONS)
        path = str(release.absolute()) if release else None
        arguments["migration"] = msgspec.json.encode(MigrationOptions(hook, path)).decode()
        reason = "is not to be converted"
        try:
            if not must_finish:
                job_command.invoke(job_context)
                return
        except UpgradeRefusedError as error:
            reason = error.reason
        except typer.Exit as exit_request:
            # An agent cannot know that all other nodes have exited.
            if name != "run" or exit_request.exit_code != 1 or not _has_failed_at_once(arguments):
                raise
            reason = "has failed before its conversion saved a step"
        _finish_job(command, path, reason, arguments)


def _parse_hook(text: str) -> tuple[str, ...]:
    try:
        words = shlex.split(text)
    except ValueError as error:
        raise ConfigurationError(f"invalid --restart-hook {text!r}: {error}") from error
    if not words:
        return ()
    if (path := shutil.which(os.path.join(".", words[0])) or shutil.which(words[0])) is None:
        raise ConfigurationError(f"--restart-hook: {words[0]} was not found")
    return (os.path.abspath(path), *words[1:])


def _omit_removed_checks(words: list[str]) -> list[str]:
    kept: list[str] = []
    for word in words:
        if word in REMOVED_CHECKS and kept[-1:] == ["--ignore-check"]:
            kept.pop()
        elif word not in (f"--ignore-check={name}" for name in REMOVED_CHECKS):
            kept.append(word)
    return kept


def _has_failed_at_once(arguments: dict[str, Any]) -> bool:
    """Return whether a revert loses no progress, and may help."""
    from tideover.store.commit_log import CommitLog

    log = CommitLog(_open_job(arguments)[0])
    job, tail = log.read_job(), log.read_tail()
    if not (job and job.upgrade and job.upgrade.source and tail) or job.upgrade.checks_variables:
        return False
    return all(commit.step <= job.upgrade.source.step for commit in tail.commits)


def _finish_job(
    command: list[str], release: str | None, reason: str, arguments: dict[str, Any]
) -> NoReturn:
    """Replace this process with the earlier release's `command`."""
    from tideover.agent.startup.upgrade import revert_job
    from tideover.archive.migration.pinned import locate_command
    from tideover.archive.released.jobs import is_released_job
    from tideover.store.commit_log import CommitLog

    store, name, token = _open_job(arguments)
    job = CommitLog(store).read_job()
    if job is None or not (job.upgrade or is_released_job(job)):
        raise ConfigurationError(f"the store holds no job of an earlier release named {name!r}")
    executable = locate_command(release, min(job.initial_format_version, 2))
    if job.upgrade:
        revert_job(store, name, token)
    print_message(
        f"the job {name!r} {reason}, so an earlier release runs it to its end. After a stop, the "
        "same command resumes it"
    )
    sys.stdout.flush()
    os.execv(executable[0], [*executable, *command])


def _open_job(arguments: dict[str, Any]) -> "tuple[Store, str, str | None]":
    """Return the job's store, its name and its token."""
    from tideover.agent.startup.program import Program, get_default_job_name
    from tideover.store.location import open_store, resolve_location
    from tideover.support.job_token import load_token

    target, *words = [sys.executable, "-m"] * arguments["is_module"] + [*arguments["command"]]
    program = Program(target=target, arguments=tuple(words), launch_directory=os.getcwd())
    name = arguments["job"] or get_default_job_name(program)
    token = load_token(arguments["token_file"] and Path(arguments["token_file"]))
    return open_store(resolve_location(arguments["store"]), name, token), name, token
