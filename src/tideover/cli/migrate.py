"""`tideover migrate`."""

import itertools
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
from tideover.errors import ConfigurationError, CorruptDataError
from tideover.support.console import print_message

if TYPE_CHECKING:
    from tideover.protocol.records import JobDescription
    from tideover.store.base import Store

Arguments = dict[str, Any]
# These act on a finished job too.
_EFFECTFUL_PARAMETERS = {"summary", "notify_command", "is_detached"}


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
        reason = None
        try:
            if not must_finish:
                job_command.invoke(job_context)
                return
        except UpgradeRefusedError as error:
            reason = error.reason
        _finish_job(root.command, command, path, reason, arguments)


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


def _finish_job(
    group: Any, command: list[str], release: str | None, reason: str | None, arguments: Arguments
) -> NoReturn:
    """Replace this process with the earlier release's `command`.

    Args:
        group: The command `tideover`.
        reason: Why the upgrade was refused, or None for `--finish`.
    """
    from tideover.archive.migration.pinned import locate_command
    from tideover.archive.migration.revert import check_release, revert_upgrade
    from tideover.archive.migration.upgrade import is_upgraded
    from tideover.archive.released.jobs import get_released_identity, is_released_job
    from tideover.protocol.records import EXECUTABLE_KEY
    from tideover.store.commit_log import CommitLog

    store, name, token = _open_job(arguments)
    job = (log := CommitLog(store)).read_job()
    if job is None or not (job.upgrade or is_released_job(job)):
        raise ConfigurationError(f"the store holds no job of an earlier release named {name!r}")
    if reason and is_upgraded(log, job):
        raise ConfigurationError(
            f"the job {name!r} {reason}; nothing was changed. `migrate --finish` undoes its upgrade"
        )
    is_compiled = EXECUTABLE_KEY in get_released_identity(job)
    executable = locate_command(release, min(job.initial_format_version, 2), is_compiled)
    if job.upgrade and _can_revert(store, name, token):
        _check_inputs(store, job, name, arguments)
        check_release(
            job,
            name,
            lambda location: [
                [*executable, *words]
                for words in _create_trial_commands(group, command, arguments, location)
            ],
        )
        if _can_revert(store, name, token):
            revert_upgrade(store)
    print_message(
        f"the job {name!r} {reason or 'is not to be converted'}, so an earlier release runs it to "
        "its end. After a stop, the same command resumes it"
    )
    sys.stdout.flush()
    os.execv(executable[0], [*executable, *command])


def _can_revert(store: "Store", name: str, token: str | None) -> bool:
    """Return False if another node has reverted the job. Raise an error unless it is idle."""
    from tideover.admin.liveness import DELETION_SILENCE_SECONDS, is_job_running
    from tideover.store.commit_log import CommitLog

    log = CommitLog(store)
    is_finished = (tail := log.read_tail()) is not None and tail.kind == "finish"
    if not (is_finished or is_job_running(store, token, DELETION_SILENCE_SECONDS)):
        return True
    if (job := log.read_job()) and job.upgrade:
        raise ConfigurationError(
            f"the upgraded job {name!r} is running or has finished; nothing was changed"
        )
    return False


def _check_inputs(store: "Store", job: "JobDescription", name: str, arguments: Arguments) -> None:
    from tideover.agent.startup.upgrade import create_exclusion_test
    from tideover.archive.migration.input_checks import InputCheck
    from tideover.archive.migration.obstacles import ChangedInputError
    from tideover.archive.migration.revert import check_released_checkpoint
    from tideover.store.location import resolve_location

    location, patterns = resolve_location(arguments["store"]), arguments["ignored_files"] or ()
    check = InputCheck(job.seed, os.getcwd(), os.environ, create_exclusion_test(location, patterns))
    try:
        check_released_checkpoint(store, job, check)
    except (ChangedInputError, CorruptDataError) as error:
        raise ConfigurationError(
            f"an earlier release cannot continue the job {name!r}, so nothing was changed: "
            f"{'it ' * isinstance(error, ChangedInputError)}{error}"
        ) from error


def _create_trial_commands(
    group: Any, command: list[str], arguments: Arguments, location: str
) -> list[list[str]]:
    """Return a command that parses all options, and a `run` of the job in the store `location`.

    An agent of a finished job would release the cluster's machines.
    """
    name, *words = command
    program_index = len(words) - len(arguments["command"])
    option_words = [word for word in words[:program_index] if word != "--"]
    parameters = {option: item for item in group.commands[name].params for option in item.opts}
    shared_names = {item.name for item in group.commands["run"].params} - _EFFECTFUL_PARAMETERS
    kept_words, remaining = [], iter(option_words)
    for word in remaining:
        option, separator, _ = word.partition("=")
        if (parameter := parameters.get(option)) is None:
            kept_words.append(word)
            continue
        value_count = 0 if separator or parameter.is_flag else parameter.nargs
        values = list(itertools.islice(remaining, value_count))
        if parameter.name in shared_names:
            kept_words += (word, *values)
    return [
        [name, *option_words, "--help"],
        ["run", *kept_words, "--store", location, "--", *words[program_index:]],
    ]


def _open_job(arguments: Arguments) -> "tuple[Store, str, str | None]":
    """Return the job's store, its name and its token."""
    from tideover.agent.startup.program import Program, get_default_job_name
    from tideover.store.location import open_store, resolve_location
    from tideover.support.job_token import load_token

    target, *words = [sys.executable, "-m"] * arguments["is_module"] + [*arguments["command"]]
    program = Program(target=target, arguments=tuple(words), launch_directory=os.getcwd())
    name = arguments["job"] or get_default_job_name(program)
    token = load_token(arguments["token_file"] and Path(arguments["token_file"]))
    return open_store(resolve_location(arguments["store"]), name, token), name, token
