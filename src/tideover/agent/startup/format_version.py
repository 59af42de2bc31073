"""Resumes a job of format 3, whose objects need no conversion."""

from msgspec.structs import replace

from tideover.admin.liveness import RESUME_SILENCE_SECONDS, is_job_running
from tideover.archive.released.jobs import is_released_job
from tideover.errors import ConfigurationError
from tideover.protocol.records import FORMAT_VERSION, JobDescription
from tideover.store.base import Store, refuse_rejected_requests
from tideover.store.commit_log import CommitLog


@refuse_rejected_requests()
def raise_format_version(store: Store, job: JobDescription, token: str | None) -> JobDescription:
    """Give an unfinished `job` the current version, so that its release refuses it from now on.

    That release would ignore the fields that this version adds. Each of its reads of the commit
    log checks record 0, so a node of it that was only suspended exits before it appends.

    Raises:
        ConfigurationError: The job runs under its release.
    """
    log = CommitLog(store)
    if job.format_version == FORMAT_VERSION or is_released_job(job):
        return job
    if (tail := log.read_tail()) and tail.kind == "finish":
        return job
    is_running = is_job_running(store, token, RESUME_SILENCE_SECONDS)
    stored = log.read_job()
    assert stored is not None, "a CommitLog raises an error once its job has been deleted"
    if stored.format_version < FORMAT_VERSION:  # Otherwise another node has raised it meanwhile.
        if is_running:
            raise create_mixed_version_error(stored)
        log.replace_job(replace(stored, format_version=FORMAT_VERSION))
    return replace(job, format_version=FORMAT_VERSION)


def create_mixed_version_error(job: JobDescription) -> ConfigurationError:
    """Return the refusal to join `job` while an earlier release runs it."""
    return ConfigurationError(
        f"the job runs under a tideover with format version {job.format_version}, and this "
        f"one has version {FORMAT_VERSION}; nothing was changed. Use the job's release on "
        "this node, or run `tideover stop` and resume with this release on every node."
    )
