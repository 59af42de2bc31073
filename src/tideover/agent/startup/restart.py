"""`--restart-from`: gives a new job a first commit with another job's files and state.

Ordering: all chunks and pieces are durable before record 1, and no node campaigns before that.
"""

import contextlib
import os
import time
from collections.abc import Callable, Iterator

import msgspec
import xxhash
from msgspec.structs import replace

from tideover.agent.files.settings import create_server_settings
from tideover.agent.settings import NodeSettings
from tideover.agent.startup.registration import is_unstarted
from tideover.agent.startup.upgrade import create_conversion_settings
from tideover.archive.importer import CheckpointImport
from tideover.archive.initial_commit import write_initial_commit
from tideover.archive.leases import Leases
from tideover.archive.migration.converted_models import (
    ConvertedModelImport,
    list_working_directories,
)
from tideover.archive.migration.importer import ReleasedImport
from tideover.archive.reader import CheckpointReader, StoredJob
from tideover.archive.released.jobs import is_released_checkpoint
from tideover.archive.staged_files import HiddenInputs, list_changed_paths
from tideover.errors import ConfigurationError, CorruptDataError, TideoverError
from tideover.filesystem.content.piece import NEW_INPUT_SCOPE
from tideover.filesystem.content.stored_records import get_record_prefix, put_record, read_record
from tideover.protocol.identifiers import NO_BALLOT, format_epoch
from tideover.protocol.records import Commit, JobDescription, Origin, Record, UpgradeKind
from tideover.store.base import Store, refuse_rejected_requests
from tideover.store.commit_log import CommitLog
from tideover.support.console import print_message
from tideover.support.units import format_size

PROGRESS_INTERVAL_SECONDS = 10.0
MAX_RENEWAL_SECONDS = 2.0  # A renewal also shows `clean` that the job is running.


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
        if (tail := log.read_tail()) and tail.outcome:  # A node may join a running job without it.
            _check_source_not_replaced(settings, origin)
        return replace(proposed, origin=origin)
    source = StoredJob(settings.store_location, name, settings.token)
    job = source.description
    if existing and existing.job_id == job.job_id:
        raise _create_same_job_error(name)
    tail = CommitLog(source.store).read_tail()
    if tail and tail.failure and tail.failure.is_permanent and not settings.is_state_only:
        raise ConfigurationError(
            f"--restart-from {name}: that job's checkpoints are incomplete, so an import needs "
            f"--state-only. It failed with: {tail.failure.message}"
        )
    rank_count = proposed.rank_count

    def check_checkpoint(checkpoint: CheckpointReader) -> UpgradeKind | None:
        """The other groups are checked while they are copied."""
        importer = _open_import(checkpoint, settings, proposed)
        if step is None and tail:
            _check_final_state(checkpoint, tail)
        kind = importer.kind if isinstance(importer, ReleasedImport) else None
        if (checkpoint.has_state or kind == "restart_files") and source.rank_count != rank_count:
            raise ConfigurationError(
                f"that job has {source.rank_count} ranks (--nodes {job.group_count} "
                f"--ranks-per-node {job.group_size}), but this one has {rank_count}; the rank "
                "counts must be equal"
            )
        importer.check_source(1)
        return kind

    with _naming_source(name):
        kind = source.read_checkpoint(step, check_checkpoint)
    origin = Origin(name, job.job_id, job.seed, step, kind)
    order = "pairwise" if kind == "python" else job.reduction_order
    return replace(proposed, origin=origin, reduction_order=order)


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
    leases = Leases(store, "import", lease_seconds, check_interruption)
    renewal_seconds = min(lease_seconds / 3, MAX_RENEWAL_SECONDS) or MAX_RENEWAL_SECONDS
    reported_at = renewed_at = time.monotonic()
    copied_bytes = 0

    def import_checkpoint(checkpoint: CheckpointReader) -> None:
        subject = f"step {checkpoint.commit.step} of the job {origin.job_name!r}"

        def count_bytes(byte_count: int) -> None:
            nonlocal reported_at, renewed_at, copied_bytes
            check_interruption()
            if time.monotonic() - renewed_at >= renewal_seconds:
                renewed_at = time.monotonic()
                leases.renew("all")
            copied_bytes += byte_count
            if time.monotonic() - reported_at >= PROGRESS_INTERVAL_SECONDS:
                reported_at = time.monotonic()
                print_message(f"importing {subject}: {format_size(copied_bytes)} copied")

        if checkpoint.is_released != (origin.released_kind is not None):
            raise ConfigurationError("that job was upgraded during the import; add --fresh")
        importer = _open_import(checkpoint, settings, job)
        print_message(f"importing {subject}: {importer.describe_result()}")
        files = importer.copy_checkpoint(store, count_bytes)
        if isinstance(importer, CheckpointImport):
            put_record(store, _get_hidden_inputs_key(job), importer.get_hidden_inputs())
        # Below every coordinator's ids, and different for each checkpoint of a running source and
        # for each set of staged files.
        content = msgspec.msgpack.encode((checkpoint.commit.checkpoint_id, files))
        counter = xxhash.xxh3_64_intdigest(content) >> 16
        commit = write_initial_commit(
            store,
            job,
            create_server_settings(settings, job.job_id, 0),
            format_epoch((*NO_BALLOT, counter)),
            checkpoint.commit.step if checkpoint.has_state else 0,
            files,
            input_scope=NEW_INPUT_SCOPE,
        )
        log.append(Record(index=0, kind="job").with_commit(commit))

    if not settings.is_local_node and (tail := log.read_tail()) and is_unstarted(log, tail):
        _report_hidden_files(store, job)
    while log.read(1) is None:
        if not leases.acquire("all", lambda: log.read(1) is not None):
            continue
        try:
            with _naming_source(origin.job_name), leases.show_activity(renewal_seconds):
                _open_source(settings, origin).read_checkpoint(origin.step, import_checkpoint)
        except TideoverError:
            # Another node may have completed the import, after which the source may be deleted.
            if log.read(1) is None:
                raise
        leases.delete_all()
    record = log.read(1)
    if record is None or record.newest_commit is None:
        raise CorruptDataError("record 1 of the commit log is not the imported checkpoint")
    return record.newest_commit.step


def _check_final_state(checkpoint: CheckpointReader, tail: Record) -> None:
    """A finished job is continued from its end, unless the user names another step."""
    commit = checkpoint.commit
    is_superseded = checkpoint.is_released and has_run_since_upgrade(
        checkpoint.job.description, commit, tail
    )
    is_last = commit.is_final or commit.stage == "return" or checkpoint.is_released
    if tail.kind == "finish" and (is_superseded or not is_last):
        problem = "has finished without storing its final state, as with --skip-final-flush"
    elif is_superseded and not checkpoint.has_state:
        problem = "has run since its upgrade, and has not finished"
    else:
        return
    raise ConfigurationError(
        f"that job {problem}. To continue from its last stored checkpoint, without the files that "
        f"it has written since, pass --restart-from {checkpoint.job.name}@{commit.step}"
    )


def has_run_since_upgrade(job: JobDescription, released: Commit, tail: Record) -> bool:
    """Cut 1 is at the launch, unless that cut was abandoned for a later one or for the exit."""
    return any(
        tail.kind == "finish" or item.cut_number > 1 or item.is_final or item.step > released.step
        for item in tail.commits
        if not is_released_checkpoint(job, item.checkpoint_id)
    )


def _get_hidden_inputs_key(job: JobDescription) -> str:
    return f"{get_record_prefix(job.job_id)}/hidden-inputs"


def _report_hidden_files(store: Store, job: JobDescription) -> None:
    """The user may have staged files since the import, after a start that has failed."""
    data = read_record(store, _get_hidden_inputs_key(job))
    if data and (paths := list_changed_paths(msgspec.msgpack.decode(data, type=HiddenInputs))):
        print_message(
            "the import hides these files of this machine, which are new or modified since the "
            f"source's launch: {', '.join(map(os.fsdecode, paths))}. With --fresh, a file with "
            "other bytes is seen where the source has removed one"
        )


def _open_import(
    checkpoint: CheckpointReader, settings: NodeSettings, job: JobDescription
) -> CheckpointImport | ReleasedImport:
    if checkpoint.is_released:
        return ReleasedImport(checkpoint, create_conversion_settings(settings, job, is_import=True))
    file_settings = create_server_settings(settings, job.job_id, 0)
    if settings.migration and settings.migration.restart_hook:
        raise ConfigurationError(
            "--restart-hook needs the restart files of an earlier release, but this version has "
            "saved that checkpoint. Omit `migrate` and the removed options, and use --pre"
        )
    is_converted = bool(list_working_directories(checkpoint.job.description))
    importer_class = ConvertedModelImport if is_converted else CheckpointImport
    return importer_class(checkpoint, file_settings, is_state_only=settings.is_state_only)


@contextlib.contextmanager
def _naming_source(name: str) -> Iterator[None]:
    try:
        yield
    except ConfigurationError as error:
        raise ConfigurationError(f"--restart-from {name}: {error}") from error


def _check_source_not_replaced(settings: NodeSettings, origin: Origin) -> None:
    try:
        source = StoredJob(settings.store_location, origin.job_name, settings.token)
    except ConfigurationError:  # It may be deleted after the import.
        return
    if source.description.job_id != origin.job_id:
        raise ConfigurationError(
            f"--restart-from {origin.job_name}: this job has imported an earlier job of that name; "
            "nothing was changed. Add --fresh to import the present one, or omit --restart-from to "
            "continue from the earlier one."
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
