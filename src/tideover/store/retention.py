"""The parts of a job in the store that can be deleted while the job still exists."""

from tideover.protocol.records import STORE_COMMIT_COUNT, Record
from tideover.store.base import Store

# A finished job has published every output file, and elects no coordinator.
_WORKING_DIRECTORIES = ("chunks", "claims", "digests", "receipts", "heartbeats")


def list_final_checkpoints(tail: Record) -> list[str]:
    """Return the ids of a finished job's last store checkpoint and boundary, and of `--keep`."""
    has_history = tail.keep is not None and tail.keep.count > STORE_COMMIT_COUNT
    # After `--skip-final-flush` the newest commit is not in the store.
    commit_ids = [commit.checkpoint_id for commit in tail.commits if commit.level == "store"]
    kept_ids = commit_ids[: None if has_history else 1]
    if (boundary := tail.newest_boundary_commit) and boundary.checkpoint_id not in kept_ids:
        kept_ids.append(boundary.checkpoint_id)
    return kept_ids + [item.checkpoint_id for item in tail.earlier]


def list_obsolete_directories(
    store: Store, job_id: str, tail: Record, *, keeps_final_state: bool
) -> list[str]:
    """Return what a finished job no longer needs. Any other job may need all that it has."""
    if tail.kind != "finish":
        return []
    kept_ids = list_final_checkpoints(tail) if keeps_final_state else []
    prefix = f"checkpoints/{job_id}"
    checkpoints = [
        f"{prefix}/{checkpoint_id}"
        for checkpoint_id in store.list_directories(prefix)
        if checkpoint_id not in kept_ids
    ]
    existing = store.list_directories("")
    return checkpoints + [name for name in _WORKING_DIRECTORIES if name in existing]
