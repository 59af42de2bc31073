"""Resumes a job of format 1 or 2: decides on its upgrade, and on the command of its ranks."""

import contextlib
import glob
import os
import shlex
import sys
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from tideover.admin.liveness import DELETION_SILENCE_SECONDS, is_job_running
from tideover.agent.files.settings import create_server_settings
from tideover.agent.settings import NodeSettings
from tideover.agent.startup.cpu_features import INSTRUCTION_SET_KEY, remove_virtual_cpu
from tideover.agent.startup.executable import resolve_libraries
from tideover.agent.startup.format_version import create_mixed_version_error
from tideover.agent.startup.input_comparison import compare_identities, is_ignored_path
from tideover.agent.startup.program import list_input_names
from tideover.agent.startup.registration import check_equal_jobs
from tideover.archive.migration.converter import ConversionSettings
from tideover.archive.migration.identity import describe_program
from tideover.archive.migration.kinds import LAUNCHERS, get_converter_class
from tideover.archive.migration.obstacles import ChangedInputError, ConversionError
from tideover.archive.migration.upgrade import (
    JobUpgrade,
    find_source,
    get_checkpoint_id,
    get_released_job,
    is_upgraded,
)
from tideover.archive.released.checkpoint import ReleasedCheckpoint
from tideover.archive.released.jobs import (
    find_runtime_failure,
    get_released_kind,
    is_released_job,
)
from tideover.errors import ConfigurationError, CorruptDataError, TideoverError
from tideover.protocol.records import FORMAT_VERSION, EarlierCommit, JobDescription, Record, Upgrade
from tideover.store.base import Store, refuse_rejected_requests
from tideover.store.commit_log import CommitLog
from tideover.support.architecture import IS_AARCH64
from tideover.support.checks import Check
from tideover.support.console import print_message


class UpgradeRefusedError(ConfigurationError):
    """Only an earlier release can continue the job. `reason` completes "the job ..."."""

    def __init__(self, reason: str, settings: NodeSettings) -> None:
        super().__init__(
            f"the job {settings.job_name!r} is from an earlier release and {reason}; nothing was "
            f"changed. Continue it with: {shlex.join(['tideover', 'migrate', *sys.argv[1:]])}"
        )
        self.reason = reason


@refuse_rejected_requests()
def upgrade_job(
    store: Store,
    proposed: JobDescription,
    settings: NodeSettings,
    lease_seconds: float,
    check_interruption: Callable[[], None] = lambda: None,
) -> JobDescription:
    """Upgrade the job in `store` if it needs that. Return the description to register.

    Raises:
        ConfigurationError: The program is not the job's, or an earlier release runs the job.
        UpgradeRefusedError: The job cannot go on exactly.
    """
    log = CommitLog(store)
    while (tail := log.read_tail()) and (job := log.read_job()):
        if not _needs_upgrade(log, job, tail, settings):
            break
        released = get_released_job(job, tail)
        _check_program(released, proposed, settings)
        if tail.kind == "finish":
            return replace(proposed, identity=released.identity)
        if not is_job_running(store, settings.token, DELETION_SILENCE_SECONDS):
            upgrade = JobUpgrade(store, job.job_id, tail, lease_seconds, check_interruption)
            try:
                _run_upgrade(store, upgrade, job, tail, proposed, settings)
            except ChangedInputError as error:
                raise ConfigurationError(
                    f"the job {settings.job_name!r} {error}; nothing was changed. Undo the change "
                    "to resume it, or let its release decide: put `migrate --finish` before `run` "
                    "or `agent`."
                ) from error
            except ConversionError as error:
                raise UpgradeRefusedError(str(error), settings) from error
        elif (log.read_tail(), log.read_job()) == (tail, job):
            if settings.migration:
                raise UpgradeRefusedError("is running in its earlier format", settings)
            raise create_mixed_version_error(job)
    return proposed


def apply_upgrade(settings: NodeSettings, job: JobDescription) -> NodeSettings:
    """Return `settings` with the ranks' launcher, if `job` starts from a released checkpoint."""
    upgrade, program = job.upgrade, settings.program
    kind = job.origin.released_kind if job.origin else None
    if upgrade and upgrade.source:
        ids = (upgrade.source.checkpoint_id,)
        kind, settings = upgrade.kind, replace(settings, released_checkpoint_ids=ids)
    elif upgrade or kind == "images":
        kind = "python" if upgrade and upgrade.kind == "python" else None
    if kind is None:
        return settings
    target = program.target if kind == "python" else sys.executable
    command = (program.target,) * (kind != "python") + program.arguments
    arguments = ("-P", "-m", LAUNCHERS[kind], *command)
    program = replace(program, target=target, arguments=arguments)
    return replace(settings, program=program, checks_output_writers=kind == "python")


def create_conversion_settings(
    settings: NodeSettings, job: JobDescription, *, is_import: bool = False
) -> ConversionSettings:
    """Return what a converter needs of the node's `settings`, for `job`."""
    program = settings.program
    return ConversionSettings(
        files=create_server_settings(settings, job.job_id, 0),
        environment={**os.environ, **program.variables},
        input_paths=settings.input_files,
        input_names=list_input_names(job.identity),
        find_mpi_library=lambda: resolve_libraries(program.target, program.variables).get(
            "libmpi.so.12"
        ),
        is_excluded=create_exclusion_test(
            settings.store_location, (*settings.hidden_paths, *settings.ignored_files)
        ),
        token=settings.token,
        passed_variables=program.passed_variables,
        is_import=is_import,
        is_state_only=(
            settings.is_state_only if is_import else Check.UPGRADE in settings.ignored_checks
        ),
        migration=settings.migration,
    )


def create_exclusion_test(store_location: str, patterns: Sequence[str]) -> Callable[[str], bool]:
    """Return whether a path is in the store, or at or below a match of `patterns`."""
    return lambda path: is_ignored_path(path, (glob.escape(store_location), *patterns))


def describe_revert(store: Store) -> str:
    """Return the sentence that follows the failure of an upgraded job, or else ""."""
    with contextlib.suppress(TideoverError):  # The store may be the failure's cause.
        if (job := CommitLog(store).read_job()) and job.upgrade:
            step = job.upgrade.source.step if job.upgrade.source else 0
            return (
                "this job was upgraded. If it fails in a way that its release did not, put "
                "`migrate --finish` before `run` or `agent`: an earlier release then continues it "
                f"from step {step}"
            )
    return ""


def _needs_upgrade(
    log: CommitLog, job: JobDescription, tail: Record, settings: NodeSettings
) -> bool:
    """The ranks' check of variables is in their images, so only a new upgrade turns it off."""
    if job.upgrade is None:
        return is_released_job(job)
    # A new upgrade drops the progress, so no other failure leads to one.
    has_failed = tail.outcome is not None and Check.UPGRADE.option in tail.outcome.message
    is_accepted = has_failed and Check.UPGRADE in settings.ignored_checks
    return not is_upgraded(log, job) or (job.upgrade.checks_variables and is_accepted)


def _check_program(
    released: JobDescription, proposed: JobDescription, settings: NodeSettings
) -> None:
    command = (settings.program.target, *settings.program.arguments)
    _, _, instruction_sets = proposed.cpu_features.get(INSTRUCTION_SET_KEY, "").partition(" ")
    known = proposed.identity | {"CPU instruction sets": instruction_sets}  # Without the CPU type.
    identity = describe_program(released.identity, command, known)
    if "process images" not in released.identity:
        proposed = replace(proposed, stdin_digest=None)
    check_equal_jobs(released, proposed, compare_identities(released, identity, settings))


def _run_upgrade(
    store: Store,
    upgrade: JobUpgrade,
    job: JobDescription,
    tail: Record,
    proposed: JobDescription,
    settings: NodeSettings,
) -> None:
    log, released = CommitLog(store), get_released_job(job, tail)
    kind, source = get_released_kind(released.identity), find_source(log, job, tail)
    if tail.failure and tail.failure.is_permanent:
        raise ConversionError("has checkpoints that its release has found to be incomplete")
    if job.upgrade is None and (message := find_runtime_failure(tail)):
        raise ConversionError(f"was stopped by that release with an error ({message})")
    if IS_AARCH64:
        raise ConversionError("runs on AArch64, where MAX and MIN can differ from its release's")
    first_record = log.read(1) if job.origin else None
    if job.origin and (not source or (first_record and source[0] in first_record.commits)):
        raise ConversionError("has saved no step since its --restart-from")
    converter, earlier, checks_variables = None, None, False
    try:
        if source:
            commit, checkpoint = source[0], ReleasedCheckpoint(store, released, source[0])
            earlier = EarlierCommit(commit.checkpoint_id, commit.step, source[1], 0.0)
            conversion = create_conversion_settings(settings, released)
            converter = get_converter_class(kind)(checkpoint, store, conversion)
            checks_variables = converter.checks_variables(checkpoint.read_without_state(0))
        description = Upgrade(
            kind=kind,
            source=earlier,
            checkpoint_id=get_checkpoint_id(tail),
            index=tail.index + 1 if source else 0,
            checks_variables=checks_variables,
            format_version=released.format_version,
            identity=released.identity,
            cpu_features=released.cpu_features,
        )
        upgraded = replace(
            released,
            format_version=FORMAT_VERSION,
            identity=proposed.identity,
            # The release's libraries have selected their code by the machine's CPU.
            cpu_features=remove_virtual_cpu(proposed.cpu_features),
            log_names=(*dict.fromkeys((*job.log_names, *proposed.log_names)),),
            reduction_order="pairwise" if kind == "python" else "mpich",
            upgrade=description,
        )
        upgrade.run(upgraded, converter)
    except CorruptDataError as error:
        raise ConversionError(f"has a checkpoint that cannot be converted ({error})") from error
    if is_upgraded(log, log.read_job() or job):
        step = earlier.step if earlier else 0
        print_message(
            f"upgraded the job to format version {FORMAT_VERSION} at step {step}. If it fails in a "
            "way that its release did not, put `migrate --finish` before `run` or `agent`"
        )
