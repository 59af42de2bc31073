"""`--restart-from`: gives a new job another job's store checkpoint as its first commit."""

import math
import time
from collections.abc import Callable

from msgspec.structs import replace

from tideover.agent.settings import NodeSettings
from tideover.agent.startup.registration import is_unstarted
from tideover.archive.importer import CheckpointImport
from tideover.archive.reader import CheckpointReader, StoredJob
from tideover.console import print_message
from tideover.errors import ConfigurationError, CorruptDataError, TideoverError
from tideover.protocol.records import EXECUTABLE_KEY, JobDescription, Origin
from tideover.store.base import Store, refuse_rejected_requests
from tideover.store.commit_log import CommitLog

PROGRESS_INTERVAL_SECONDS = 10.0


def add_origin(
    proposed: JobDescription, settings: NodeSettings, store: Store, *, is_fresh: bool = False
) -> JobDescription:
    """Return `proposed` with the origin that `--restart-from` names. Nothing is changed.

    A job that has this origin already does not need the source, unless it is to be discarded.

    Raises:
        ConfigurationError: The job cannot start from the source.
    """
    name, step = settings.restart_from, settings.restart_step
    if name is None:
        return proposed
    if name == settings.job_name:
        raise _create_same_job_error(name)
    log = CommitLog(store, accepts_deleted=is_fresh)
    existing = log.read_job()
    origin = existing.origin if existing else None
    if origin and (origin.job_name, origin.step) == (name, step) and not is_fresh:
        if (tail := log.read_tail()) and is_unstarted(log, tail):
            _check_source_not_replaced(settings, origin)
        return replace(proposed, origin=origin)
    source = StoredJob(settings.store_location, name, settings.token)
    job = source.description
    if existing and existing.job_id == job.job_id:
        raise _create_same_job_error(name)
    if source.rank_count != proposed.group_count * proposed.group_size:
        raise ConfigurationError(
            f"--restart-from {name}: that job has {source.rank_count} ranks (--nodes "
            f"{job.group_count} --ranks-per-node {job.group_size}), but this one has "
            f"{proposed.group_count * proposed.group_size}; the rank counts must be equal"
        )
    _check_same_mode(name, job.identity, proposed.identity)
    tail = CommitLog(source.store).read_tail()
    failure = tail.failure if tail else None
    if failure and failure.is_permanent and settings.is_divergence_fatal:
        raise ConfigurationError(
            f"--restart-from {name}: that job's checkpoints are incomplete, so an import needs "
            f"--ignore-divergence. It failed with: {failure.message}"
        )

    def check_checkpoint(checkpoint: CheckpointReader) -> None:
        if checkpoint.commit.step == 0 and not checkpoint.job.is_executable:
            raise ConfigurationError(
                f"--restart-from {name}: its checkpoint is that of step 0, which every job runs "
                "itself; omit --restart-from"
            )
        checkpoint.read_entry(0)

    source.read_checkpoint(step, check_checkpoint)
    return replace(proposed, origin=Origin(name, job.job_id, job.seed, step))


@refuse_rejected_requests()
def import_origin(
    settings: NodeSettings,
    store: Store,
    job: JobDescription,
    *,
    lease_seconds: float,
    check_interruption: Callable[[], None] = lambda: None,
) -> int:
    """Complete the import of a job that has an origin. Return the job's first step."""
    origin, log = job.origin, CommitLog(store)
    if origin is None:
        return 0
    reported_at = -math.inf

    def import_checkpoint(checkpoint: CheckpointReader) -> None:
        def report_progress(group_count: int) -> None:
            nonlocal reported_at
            if time.monotonic() - reported_at >= PROGRESS_INTERVAL_SECONDS:
                reported_at = time.monotonic()
                print_message(
                    f"importing step {checkpoint.commit.step} of the job {origin.job_name!r}: "
                    f"{group_count * job.group_size} of {checkpoint.job.rank_count} ranks copied"
                )

        CheckpointImport(
            checkpoint, store, job, lease_seconds, report_progress, check_interruption
        ).run()

    if log.read(1) is None:
        try:
            _open_source(settings, origin).read_checkpoint(origin.step, import_checkpoint)
        except TideoverError:
            # Another node may have completed the import, after which the source may be deleted.
            if log.read(1) is None:
                raise
    record = log.read(1)
    if record is None or record.newest_commit is None:
        raise CorruptDataError("record 1 of the commit log is not the imported checkpoint")
    return record.newest_commit.step


def _check_same_mode(name: str, source: dict[str, str], proposed: dict[str, str]) -> None:
    """These options decide what a piece holds."""
    for option, key in (
        ("--exec", EXECUTABLE_KEY),
        ("--restart-marker", "--restart-marker"),
        ("--shared-directory", "--shared-directory"),
    ):
        had_option, has_option = (
            item.get(key, "not set") != "not set" for item in (source, proposed)
        )
        if had_option != has_option:
            raise ConfigurationError(
                f"--restart-from {name}: that job ran {'with' if had_option else 'without'} "
                f"{option}, so this one must too"
            )


def _check_source_not_replaced(settings: NodeSettings, origin: Origin) -> None:
    try:
        source = StoredJob(settings.store_location, origin.job_name, settings.token)
    except ConfigurationError:  # It may be deleted after the import.
        return
    if source.description.job_id != origin.job_id:
        raise ConfigurationError(
            f"--restart-from {origin.job_name}: this job has imported an earlier job of that name, "
            "and has saved no step since; nothing was changed. Add --fresh to import the present "
            "one, or omit --restart-from to continue from the earlier one."
        )


def _open_source(settings: NodeSettings, origin: Origin) -> StoredJob:
    problem = f"the import of the job {origin.job_name!r} is incomplete"
    try:
        source = StoredJob(settings.store_location, origin.job_name, settings.token)
    except ConfigurationError as error:
        raise ConfigurationError(f"{problem}, and {error}") from error
    if source.description.job_id != origin.job_id:
        raise ConfigurationError(
            f"{problem}, and another job has that name now; add --fresh to import that one"
        )
    return source


def _create_same_job_error(name: str) -> ConfigurationError:
    return ConfigurationError(
        f"--restart-from {name} names this job itself; give the new job another name with --job"
    )
