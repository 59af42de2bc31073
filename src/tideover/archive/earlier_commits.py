"""The checkpoints of `--keep`, as fallbacks of the job itself."""

import contextlib

from tideover.archive.released.jobs import is_released_checkpoint
from tideover.errors import CorruptDataError
from tideover.protocol.records import Commit, EarlierCommit
from tideover.store.commit_log import CommitLog


def read_restorable_commit(log: CommitLog, earlier: EarlierCommit) -> Commit | None:
    """Return the whole commit, unless it has format 1 or 2, or its record is damaged."""
    job = log.read_job()
    if job is not None and not is_released_checkpoint(job, earlier.checkpoint_id):
        with contextlib.suppress(CorruptDataError):
            commits = record.commits if (record := log.read(earlier.index)) else ()
            for commit in commits:
                if commit.checkpoint_id == earlier.checkpoint_id and commit.level == "store":
                    return commit
    return None
