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


def discard_job(store: Store, log: CommitLog | None = None, lock: JobLock | None = None) -> None:
    """Delete the job that `log` has read, under its lease. An interrupted deletion can be repeated.

    Record 0 is marked first, so that no reader accepts the rest of the job. It outlives every
    object that does not have the job's id in its key.

    Raises:
        ConfigurationError: Another process has the lease, or has replaced the job.
    """
    log = log or CommitLog(store, accepts_deleted=True)
    leftover_keys = list_leftover_keys(store)
    check_output_directory(store)
    if (job := log.read_job()) and _is_full(store, job):
        _make_room(store, log, job, lock)
    store.check_access()
    if job := log.read_job():
        _delete_objects(store, log, job, lock)
    else:
        store.delete_incomplete_writes(store.list_incomplete_writes())
        for key in leftover_keys:
            store.delete(key)
    store.delete_old_versions("")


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
    store.delete_incomplete_writes(store.list_incomplete_writes())
    prefixes = [f"rank-logs/{job.job_id}", f"checkpoints/{job.job_id}", "chunks"]
    for prefix in [*prefixes, *([OUTPUT_DIRECTORY_NAME] if job.is_deleted else [])]:
        log.read_job()
        store.delete_prefix(prefix)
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
    store.delete_incomplete_writes(store.list_incomplete_writes())
    last_prefixes = (f"{LOG_PREFIX}{job.job_id}/", f"{get_lease_prefix(job.job_id)}/")
    # Each `read_job` raises if a successor completed the deletion while this process was suspended.
    for directory in store.list_directories(""):
        if not any(prefix.startswith(f"{directory}/") for prefix in last_prefixes):
            log.read_job()
            store.delete_prefix(directory)
    for key in store.list_keys(""):
        if key != JOB_KEY and not key.startswith(last_prefixes):
            log.read_job()
            store.delete(key)
    log.read_job()
    store.delete(JOB_KEY)
    if lock:
        lock.release_lease()
    for prefix in last_prefixes:
        store.delete_prefix(prefix)
