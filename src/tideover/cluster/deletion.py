"""Deletes a job from its store."""

import re

from msgspec.structs import replace

from tideover.cluster.job_lock import JobLock, get_lease_prefix
from tideover.node.admin import liveness
from tideover.node.startup.registration import list_leftover_keys
from tideover.protocol.records import FORMAT_VERSION, JobDescription
from tideover.rank.compiled.shared_directory import delete_unused_directory
from tideover.store.base import Store
from tideover.store.commit_log import JOB_KEY, LOG_PREFIX, CommitLog

LAUNCHED_NODE_ID = re.compile(r"node-([0-9]+)")


def get_deletion_silence(store: Store, lock: JobLock | None) -> float:
    """Return the seconds for which a job without an outcome must be silent before its deletion."""
    tail = CommitLog(store).read_tail()
    is_launched = tail and tail.leader and LAUNCHED_NODE_ID.fullmatch(tail.leader.node_id)
    if is_launched and lock and lock.has_killed_predecessor(store):
        return liveness.RESUME_SILENCE_SECONDS  # A launcher's nodes exit with it.
    return liveness.DELETION_SILENCE_SECONDS


def discard_job(store: Store, log: CommitLog | None = None, lock: JobLock | None = None) -> None:
    """Delete the job that `log` has read, under its lease. An interrupted deletion can be repeated.

    Record 0 is marked first, so that no reader accepts the rest of the job. It outlives every
    object that does not have the job's id in its key.

    Raises:
        ConfigurationError: Another process has the lease, or has replaced the job.
    """
    log = log or CommitLog(store, accepts_deleted=True)
    leftover_keys = list_leftover_keys(store)
    store.check_access()
    if job := log.read_job():
        _delete_objects(store, log, job, lock)
    else:
        store.delete_incomplete_writes(store.list_incomplete_writes())
        for key in leftover_keys:
            store.delete(key)
    store.delete_old_versions("")


def _delete_objects(
    store: Store, log: CommitLog, job: JobDescription, lock: JobLock | None
) -> None:
    if lock:
        lock.hold_lease(store)
    log.replace_job(replace(job, format_version=FORMAT_VERSION, is_deleted=True))
    # No guard of a publisher passes from now on, and this fences those that have passed.
    store.delete_incomplete_writes(store.list_incomplete_writes())
    # The job_id comes from the store, and must not select another path.
    if job.shared_directory and job.job_id.isalnum():
        delete_unused_directory(job.shared_directory, job.job_id)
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
