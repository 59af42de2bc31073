"""Finds the commit whose size stands for a job's checkpoints."""

from tideover.protocol.records import Commit, Record
from tideover.store.commit_log import CommitLog

# A commit with this share of the sample's size follows the program's allocation.
MIN_ALLOCATED_SHARE = 0.9
MAX_EXAMINED_RECORD_COUNT = 100


def list_unallocated_ids(log: CommitLog, sample: Commit | None) -> set[str]:
    """Return the ids of the job's first commits, as long as they are smaller than `sample`."""
    checkpoint_ids: set[str] = set()
    for index in range(1, MAX_EXAMINED_RECORD_COUNT):
        if sample is None or (record := log.read(index)) is None:
            break
        if commit := record.newest_commit:
            if commit.largest_group_bytes >= MIN_ALLOCATED_SHARE * sample.largest_group_bytes:
                return checkpoint_ids
            checkpoint_ids.add(commit.checkpoint_id)
    return set()  # The state grows throughout.


def find_sample_commit(log: CommitLog, tail: Record) -> Commit | None:
    """Return the newest commit from before the job's epilogue and exit, or else that of `tail`.

    A final commit holds no process, so it can be a small fraction of the others.
    """
    for index in range(tail.index, 0, -1):
        record = log.read(index)
        for commit in record.commits if record else ():
            if not commit.is_final and commit.stage != "epilogue":
                return commit
    return tail.newest_commit
