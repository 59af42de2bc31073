"""Run ids, which tell a node that boots after the job has ended from one that is to resume it."""

import msgspec

from tideover.errors import CorruptDataError
from tideover.protocol.records import Outcome, Record
from tideover.store.base import Store


def join_run(store: Store, job_id: str, run_id: str, tail: Record) -> tuple[int, Outcome | None]:
    """Return the log index at which `run_id` was first used, and the outcome that ended the run.

    The outcome is None while a later run is in progress, so an agent with an old `run_id` joins it:
    an autoscaler may react to `EXIT_RUN_ENDED` by deleting every machine of its group.
    """
    key = _get_key(job_id, run_id)
    try:
        start_index = msgspec.json.decode(store.create(key, b"%d" % tail.index), type=int)
    except msgspec.DecodeError as error:
        raise CorruptDataError(f"{key} is not a log index; use another --run-id") from error
    is_finished = tail.outcome is not None and tail.outcome.state == "finished"
    return start_index, tail.outcome if is_finished or tail.index > start_index else None


def is_run_id_used(store: Store, job_id: str, run_id: str) -> bool:
    """Return whether an agent has joined the job with `run_id`."""
    return store.get_size(_get_key(job_id, run_id)) is not None


def _get_key(job_id: str, run_id: str) -> str:
    return f"runs/{job_id}/{run_id}"
