"""Run ids, which tell a node that boots after the job has ended from one that is to resume it."""

import msgspec

from tideover.errors import CorruptDataError
from tideover.protocol.records import Outcome
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog


def join_run(store: Store, job_id: str, run_id: str) -> tuple[int, Outcome | None]:
    """Return the log index at which `run_id` was first used, and the outcome that ended the run."""
    tail = CommitLog(store).read_tail()
    if tail is None:
        raise CorruptDataError("the commit log was deleted while the agent was starting")
    key = f"runs/{job_id}/{run_id}"
    try:
        start_index = msgspec.json.decode(store.create(key, b"%d" % tail.index), type=int)
    except msgspec.DecodeError as error:
        raise CorruptDataError(f"{key} is not a log index; use another --run-id") from error
    is_finished = tail.outcome is not None and tail.outcome.state == "finished"
    return start_index, tail.outcome if is_finished or tail.index > start_index else None
