"""Keeps the nodes of two releases from working on one job."""

from msgspec.structs import replace

from tideover.admin.liveness import DELETION_SILENCE_SECONDS, is_job_running
from tideover.errors import ConfigurationError
from tideover.protocol.records import FORMAT_VERSION
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog


def upgrade_job(store: Store, token: str) -> None:
    """Give a job the current format version, so that earlier releases refuse it from now on.

    Raises:
        ConfigurationError: Nodes of an earlier release run the job. They would exit without a save.
    """
    log = CommitLog(store)
    if (job := log.read_job()) is None or job.format_version == FORMAT_VERSION:
        return
    is_running = is_job_running(store, token, DELETION_SILENCE_SECONDS)
    if log.read_job() != job:
        return  # Another node has upgraded it.
    if is_running:
        raise ConfigurationError(
            f"the job runs under a tideover with format version {job.format_version}, and this one "
            f"has version {FORMAT_VERSION}; nothing was changed. Use the job's release on this "
            "node, or run `tideover stop` and resume with this release on every node."
        )
    log.replace_job(replace(job, format_version=FORMAT_VERSION))
