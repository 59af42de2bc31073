"""Tells a copy of a job's directory from the directories in which the job has run."""

from contextlib import suppress

from tideover.archive.released.manifest import compute_digest
from tideover.archive.released.receipts import get_key_scope
from tideover.protocol.records import JobDescription
from tideover.store.base import Store, StoreFullError
from tideover.store.commit_log import JOB_KEY


def record_store_copy(store: Store, job: JobDescription) -> None:
    """Record the identity of `job.json`. Call this after `upgrade_job`, which replaces it."""
    prefix, name = _read_identity(store, get_key_scope(job))
    with suppress(StoreFullError):
        store.create(f"{prefix}/{name}", b"")


def is_new_copy(store: Store, job: JobDescription) -> bool:
    """Return whether the job has run in another directory, and never in this one."""
    prefix, name = _read_identity(store, get_key_scope(job))
    return bool(keys := store.list_keys(prefix)) and f"{prefix}/{name}" not in keys


def _read_identity(store: Store, scope: str) -> tuple[str, str]:
    """Return the directory of the job's recorded identities, and the name of the present one."""
    return f"claims/{scope}identities", compute_digest(store.get_object_identity(JOB_KEY).encode())
