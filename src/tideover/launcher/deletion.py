"""Deletes a job from its store."""

import re

from msgspec.structs import replace

from tideover.admin import liveness
from tideover.agent.startup.registration import check_output_directory, list_leftover_keys
from tideover.errors import ConfigurationError, StoreError
from tideover.launcher.job_lock import JobLock, get_lease_prefix
from tideover.protocol.records import FORMAT_VERSION, JobDescription
from tideover.store.base import Store, StoreFullError
from tideover.store.commit_log import JOB_KEY, LOG_PREFIX, CommitLog
from tideover.store.deletions import check_job_id, delete_job_objects, list_nested_jobs
from tideover.store.output_access import OUTPUT_DIRECTORY_NAME

LAUNCHED_NODE_ID = re.compile(r"node-([0-9]+)")
_SPARE_BYTES = 32 << 10


def get_deletion_silence(store: Store, lock: JobLock | None) -> float:
    """Return the seconds for which a job without an outcome must be silent before its deletion."""
    if _was_launcher_killed(store, lock):
        return liveness.RESUME_SILENCE_SECONDS
    return liveness.DELETION_SILENCE_SECONDS


def _was_launcher_killed(store: Store, lock: JobLock | None) -> bool:
    """A launcher's nodes exit with it."""
    tail = CommitLog(store).read_tail()
    is_launched = tail and tail.leader and LAUNCHED_NODE_ID.fullmatch(tail.leader.node_id)
    return bool(is_launched and lock and lock.has_killed_predecessor(store))


def discard_leftovers(store: Store) -> None:
    """Delete what earlier jobs have left. Raise `ConfigurationError` if a job exists."""
    keys = list_leftover_keys(store)
    check_output_directory(store)
    store.check_access()
    _delete_incomplete_writes(store, None)
    delete_job_objects(store, None, keys)
    store.delete_old_versions("")


def discard_job(store: Store, log: CommitLog | None = None, lock: JobLock | None = None) -> None:
    """Delete the job that `log` has read, under its lease. An interrupted deletion can be repeated.

    Record 0 is marked first, so that no reader accepts the rest of the job. It outlives every
    object that does not have the job's id in its key.

    Raises:
        ConfigurationError: Another process has the lease, or has replaced the job. Or the job's
            directory holds another job.
    """
    log = log or CommitLog(store, accepts_deleted=True)
    if (job := log.read_job()) is None:
        discard_leftovers(store)
        return
    check_output_directory(store)
    check_no_nested_job(store)
    if _is_full(store, job):
        _make_room(store, log, job, lock)
    store.check_access()
    _delete_objects(store, log, log.read_job() or job, lock)
    store.delete_old_versions("")


def check_no_nested_job(store: Store) -> None:
    """Raise `ConfigurationError` if another job's store is below the job's directory."""
    if directories := list_nested_jobs(store, store.list_keys("")):
        raise ConfigurationError(
            f"the job's directory holds another job in {directories[0]!r}, which its deletion "
            "would delete too; nothing was changed. Move that job's store or delete that job "
            "first, or choose another --job."
        )


def _delete_incomplete_writes(store: Store, job_id: str | None) -> None:
    """The names are unique, so one that was listed before the check is not a later job's."""
    names = store.list_incomplete_writes()
    check_job_id(store, job_id)
    store.delete_incomplete_writes(names)


def _is_full(store: Store, job: JobDescription) -> bool:
    """Return whether the store lacks the room for a lease and for a second record 0."""
    key = f"{LOG_PREFIX}{job.job_id}/probe"
    byte_count = (store.get_size(JOB_KEY) or 0) + _SPARE_BYTES
    with store.use_short_timeouts():
        try:
            store.put(key, bytes(byte_count))
            store.delete(key)
        except StoreError as error:
            return isinstance(error, StoreFullError)
    return False


def _make_room(store: Store, log: CommitLog, job: JobDescription, lock: JobLock | None) -> None:
    """Delete objects until the deletion can be recorded. `output/` must outlive that record."""
    tail = None if job.is_deleted else log.read_tail()
    # The nodes of a running job cannot write their heartbeats either.
    if tail and tail.leader and not tail.outcome and not _was_launcher_killed(store, lock):
        raise ConfigurationError(
            "the store is full, so the job may be running although it is silent; nothing was "
            "changed. Free some room first, for example with `tideover clean --logs-older-than 0s`."
        )
    _delete_incomplete_writes(store, job.job_id)
    prefixes = [f"rank-logs/{job.job_id}", f"checkpoints/{job.job_id}", "chunks"]
    for prefix in [*prefixes, *([OUTPUT_DIRECTORY_NAME] if job.is_deleted else [])]:
        if job.job_id in prefix:
            store.delete_prefix(prefix)
        else:
            delete_job_objects(store, job.job_id, [f"{prefix}/"])
        store.delete_old_versions(prefix)
        if not _is_full(store, job):
            return
    raise StoreFullError(
        "the job's logs, checkpoints and output chunks were deleted, but the store still has no "
        "room to record the deletion. Free some room, and repeat the command."
    )


def _delete_objects(
    store: Store, log: CommitLog, job: JobDescription, lock: JobLock | None
) -> None:
    if lock:
        lock.hold_lease(store)
    log.replace_job(replace(job, format_version=FORMAT_VERSION, is_deleted=True))
    # No guard of a publisher passes from now on, and this fences those that have passed.
    _delete_incomplete_writes(store, job.job_id)
    last_prefixes = (f"{LOG_PREFIX}{job.job_id}/", f"{get_lease_prefix(job.job_id)}/")
    for directory in store.list_directories(""):
        if not any(prefix.startswith(f"{directory}/") for prefix in last_prefixes):
            delete_job_objects(store, job.job_id, [f"{directory}/"])
    keys = [key for key in store.list_keys("") if not key.startswith(last_prefixes)]
    delete_job_objects(store, job.job_id, [key for key in keys if key != JOB_KEY])
    delete_job_objects(store, job.job_id, [JOB_KEY])
    if lock:
        lock.release_lease()
    for prefix in last_prefixes:
        store.delete_prefix(prefix)
