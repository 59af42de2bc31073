"""`tideover.load_checkpoint`."""

import os
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from numbers import Integral
from typing import Any

import psutil

from tideover.archive.reader import CheckpointReader, StoredJob
from tideover.archive.states import map_states, select_ranks
from tideover.errors import ConfigurationError
from tideover.support.job_token import load_token
from tideover.support.units import format_size


@dataclass(frozen=True, eq=False)
class Checkpoint:
    """The states of some or all ranks of a job.

    Attributes:
        step: The states are those after steps 0 to `step - 1`.
        rank_count: The number of ranks of the job, loaded or not.
        states: By rank. An object with `state_dict()` appears as the result of that method.
    """

    step: int
    rank_count: int
    states: dict[int, Any] = field(repr=False)


def load_checkpoint(
    store: str | os.PathLike[str],
    job: str,
    *,
    step: int | None = None,
    ranks: int | Iterable[int] | None = None,
    keys: str | Iterable[Any] | None = None,
    token: str | None = None,
) -> Checkpoint:
    """Read a store checkpoint of a job, which may be running. No code of the job is imported.

    Args:
        store: A directory, `s3://BUCKET/PREFIX` or the file server's URL.
        job: The job's name.
        step: The step of one of the job's store checkpoints. By default the newest is read.
        ranks: By default all.
        keys: The top-level keys to keep. By default all. Each must exist on one of `ranks`.
        token: For the file server. By default it is found as by the `tideover` command.

    Raises:
        ConfigurationError: The job, step, a rank or a key does not exist, the format version is
            unknown, or the states do not fit in memory.
        CorruptDataError: A piece does not match the digests of the commit record.
        StoreError: The store is unavailable.
    """
    stored_job = StoredJob(os.fspath(store), job, token or load_token())
    rank_selection: Any = [ranks] if isinstance(ranks, Integral) else ranks
    selected_ranks = select_ranks(stored_job, rank_selection)
    selected_keys = None if keys is None else [keys] if isinstance(keys, str) else list(keys)
    found_keys: dict[Any, None] = {}

    def select_keys(state: Any) -> Any:
        if selected_keys is None:
            return state
        entries = state if isinstance(state, Mapping) else {}
        found_keys.update(dict.fromkeys(entries))
        return {key: entries[key] for key in selected_keys if key in entries}

    def read_states(checkpoint: CheckpointReader) -> Checkpoint:
        if selected_keys is None and checkpoint.has_state:
            _check_memory(checkpoint, selected_ranks)
        states = dict(map_states(checkpoint, selected_ranks, select_keys))
        return Checkpoint(checkpoint.commit.step, stored_job.rank_count, states)

    loaded = stored_job.read_checkpoint(step, read_states)
    if missing_keys := [key for key in selected_keys or () if key not in found_keys]:
        raise ConfigurationError(
            f"no selected rank has the key {missing_keys[0]!r}; their first keys are "
            f"{list(found_keys)[:20]}"
        )
    return loaded


def _check_memory(checkpoint: CheckpointReader, ranks: list[int]) -> None:
    byte_count = sum(checkpoint.get_piece_size(rank) for rank in ranks)
    available_bytes = psutil.virtual_memory().available
    if byte_count > available_bytes:
        raise ConfigurationError(
            f"the {len(ranks)} selected ranks have {format_size(byte_count)} of memory, but only "
            f"{format_size(available_bytes)} is available; pass fewer ranks, or keys"
        )
