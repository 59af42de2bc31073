"""Finds the existing job that `--store` and `--job` name."""

from pathlib import Path
from typing import TYPE_CHECKING

from tideover.errors import ConfigurationError

if TYPE_CHECKING:
    from tideover.admin.client import JobClient


def open_job(location: str, job: str | None, token_file: Path | None) -> "tuple[str, JobClient]":
    """Return the name of an existing job, and a client for it."""
    from tideover.admin.client import JobClient
    from tideover.store.commit_log import CommitLog
    from tideover.store.location import open_store
    from tideover.support.job_token import load_token

    token = load_token(token_file)
    job_name = find_only_job(location) if job is None else job
    store = open_store(location, job_name, token, has_long_timeouts=True)
    if CommitLog(store).read_job() is None:
        raise create_missing_job_error(location, job_name)
    return job_name, JobClient(store, token)


def create_missing_job_error(location: str, job_name: str) -> ConfigurationError:
    """Return the error for a `--job` that the store does not have."""
    return ConfigurationError(f"the store {location} holds no job named {job_name!r}")


def find_only_job(location: str) -> str:
    """Return the name of the only job in a directory store."""
    from tideover.store.commit_log import JOB_KEY
    from tideover.store.location import is_directory_location

    if not is_directory_location(location):
        raise ConfigurationError("--job is required unless --store is a directory")
    records = Path(location).expanduser().glob(f"*/{JOB_KEY}")
    names = sorted(record.parent.name for record in records)
    if not names:
        raise ConfigurationError(f"the store {location} holds no job; set --store")
    if len(names) > 1:
        raise ConfigurationError(
            f"the store {location} holds several jobs; set --job to one of: {', '.join(names)}"
        )
    return names[0]
