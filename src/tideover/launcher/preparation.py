"""Brings a job's store into the state from which a new cluster can start."""

import contextlib
import time

from tideover.admin.liveness import POLL_SECONDS, RESUME_SILENCE_SECONDS, is_job_running
from tideover.admin.operations import ABANDONED_RUN_OUTCOME
from tideover.agent.files.copied_store import record_store_copy
from tideover.agent.files.software import ReadSurvey
from tideover.agent.settings import NodeSettings
from tideover.agent.startup.finished_job import check_finished_job
from tideover.agent.startup.format_version import raise_format_version
from tideover.agent.startup.registration import describe_job, register_job
from tideover.agent.startup.restart import add_origin, import_origin
from tideover.agent.startup.runs import is_run_id_used
from tideover.agent.startup.upgrade import upgrade_job
from tideover.errors import ConfigurationError, CorruptDataError
from tideover.launcher.deletion import discard_job, discard_leftovers, get_deletion_silence
from tideover.launcher.event_recorder import LAST_NODE_KEY, get_subject_id, list_node_indices
from tideover.launcher.job_lock import JobLock, JobRunningError, create_running_error, lock_job
from tideover.launcher.settings import ClusterSettings
from tideover.protocol.records import JobDescription, Outcome, Record
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog, JobDeletedError
from tideover.store.event_log import iterate_events
from tideover.store.location import open_store
from tideover.store.output_access import share_output
from tideover.store.rank_logs import Marker, RankLogWriter


def prepare_job(
    settings: ClusterSettings, lock: JobLock | None = None, read_survey: ReadSurvey | None = None
) -> tuple[Store, Record]:
    """Register or resume the job, and return its store and the tail of its commit log.

    With `lock`, also take the job's lease. Every refusal comes before the job's state changes.
    """
    node = settings.node
    proposed = describe_job(node)
    store = open_store(
        node.store_location, node.job_name, node.token, create=True, has_long_timeouts=True
    )
    previous_log = CommitLog(store, accepts_deleted=settings.is_fresh)
    if (previous := previous_log.read_job()) and not previous.is_deleted:
        seconds = get_deletion_silence(store, lock) if settings.is_fresh else RESUME_SILENCE_SECONDS
        if is_job_running(store, node.token, seconds):
            raise create_running_error(node.store_location, node.job_name)
    proposed = add_origin(proposed, node, store, is_fresh=settings.is_fresh)
    if settings.is_fresh:
        if previous is None and previous_log.read_job():
            raise create_running_error(node.store_location, node.job_name)
        if previous is None:
            discard_leftovers(store)
        else:
            discard_job(store, previous_log, lock)
    proposed = upgrade_job(store, proposed, node, lease_seconds=0)
    job = raise_format_version(store, register_job(store, proposed, node, read_survey), node.token)
    if lock:
        lock.hold_lease(store)
    share_output(store, node.output_umask)
    import_origin(node, store, job, lease_seconds=0)
    log = CommitLog(store)
    tail = log.read_tail()
    if tail is None:
        raise CorruptDataError("the commit log was deleted while the job was starting")
    if tail.leader and tail.outcome is None:
        # Without an outcome the new agents would wait for the dead ones.
        outcome = ABANDONED_RUN_OUTCOME
        if tail.failure:
            message = f"{tail.failure.message}\n{outcome.message}"
            outcome, logs = (
                Outcome("failed", message),
                RankLogWriter(store, job.job_id),
            )
            logs.add(Marker(time.time(), f"the job failed: {outcome.message}"))
            logs.flush()
        tail = log.append(tail.with_outcome(outcome))
        if tail.outcome is None:
            raise create_running_error(node.store_location, node.job_name)
    if tail.kind != "finish":
        record_store_copy(store, job)
    else:
        check_finished_job(store, node, job, proposed.identity, tail)
    return store, tail


def discard_idle_job(settings: NodeSettings) -> None:
    """Apply an agent's `--fresh`. A job that other agents run, or are starting, is kept."""
    proposed = describe_job(settings)
    store = open_store(settings.store_location, settings.job_name, settings.token, create=True)
    log = CommitLog(store, accepts_deleted=True)
    job = log.read_job()
    while job:
        try:
            if job.is_deleted or _is_discardable(settings, store, job, proposed):
                with lock_job(settings.store_location, settings.job_name) as lock:
                    discard_job(store, log, lock)
            return
        except ConfigurationError as error:
            # Of the agents that start together, one deletes the job and the others wait for it.
            job_id, job = job.job_id, CommitLog(store, accepts_deleted=True).read_job()
            if job is None or job.job_id != job_id:
                return
            if not isinstance(error, JobRunningError | JobDeletedError):
                raise
            time.sleep(POLL_SECONDS)


def _is_discardable(
    settings: NodeSettings, store: Store, job: JobDescription, proposed: JobDescription
) -> bool:
    tail = CommitLog(store).read_tail()
    if tail is None or is_job_running(store, settings.token, RESUME_SILENCE_SECONDS):
        return False
    proposed = add_origin(proposed, settings, store, is_fresh=True)
    _check_not_replacement(settings, store, job, tail)
    if not tail.commits and not tail.outcome:
        with contextlib.suppress(ConfigurationError):
            if register_job(store, proposed, settings).origin == proposed.origin:
                return False
    return not is_job_running(store, settings.token, get_deletion_silence(store, None))


def _check_not_replacement(
    settings: NodeSettings, store: Store, job: JobDescription, tail: Record
) -> None:
    """An autoscaler or a requeue repeats the first agent's command line, `--fresh` included."""
    if tail.newest_commit is None:
        return
    if tail.outcome is None or tail.outcome.state == "stopped":
        reason = f"can be resumed from step {tail.newest_commit.step}"
    elif settings.run_id is not None and is_run_id_used(store, job.job_id, settings.run_id):
        reason = f"has {tail.outcome.state}, and the run id {settings.run_id!r} is not new"
    else:
        return
    raise ConfigurationError(
        f"--fresh is refused, since the job {settings.job_name!r} {reason}; nothing was changed. "
        "Omit --fresh to keep the job, or discard it with `tideover clean --delete-job`."
    )


def find_next_node_index(store: Store, tail: Record) -> int:
    """Return a number above that of every `node-N` in the job's history."""
    node_ids = {tail.leader.node_id} if tail.leader else set()
    for commit in (*tail.commits, *tail.revoked):
        node_ids.update(*commit.holders)
    indices = list_node_indices([(store.get(LAST_NODE_KEY) or b"").decode(errors="replace")])
    if not indices:  # Only agents or an earlier release have run the job.
        node_ids.update(map(get_subject_id, iterate_events(store, skips_corrupt=True)))
    return max(indices + list_node_indices(node_ids), default=-1) + 1
