"""Deletes objects whose keys a later job of the same name would use too."""

from collections.abc import Iterable, Sequence

from tideover.errors import ConfigurationError
from tideover.store.base import Store
from tideover.store.commit_log import JOB_KEY, CommitLog, is_job_record
from tideover.store.keys import InvalidKeyError


def check_job_id(store: Store, job_id: str | None) -> None:
    """Raise `ConfigurationError` unless `store` holds the job `job_id`, or with None no job."""
    job = CommitLog(store, accepts_deleted=True).read_job()
    if (job.job_id if job else None) != job_id:
        change = "was discarded, and another was started in its place" if job else "was deleted"
        raise ConfigurationError(f"the job {change}, so this deletion has stopped")


def delete_job_objects(store: Store, job_id: str | None, keys: Sequence[str]) -> None:
    """Delete `keys` only while `store` holds the job `job_id`, or with None no job.

    A key that ends in `/` stands for all objects below it.

    Raises:
        ConfigurationError: Another process has deleted or replaced the job.
    """
    if keys:
        store.delete_guarded(keys, lambda: check_job_id(store, job_id), job_id)


def list_nested_jobs(store: Store, keys: Iterable[str]) -> list[str]:
    """Return the directories among those of `keys` that hold another job, each with its `/`."""
    directories = []
    for key in (key for key in keys if key.endswith(f"/{JOB_KEY}")):
        try:
            if is_job_record(store.get(key) or b""):
                directories.append(key.removesuffix(JOB_KEY))
        except InvalidKeyError:
            continue
    return directories
