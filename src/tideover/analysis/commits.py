"""Finds the commit whose size stands for a job's checkpoints."""

from tideover.protocol.records import Commit, Record
from tideover.store.commit_log import CommitLog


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
