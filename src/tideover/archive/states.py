"""Decodes the states of a checkpoint's ranks, several at a time."""

from collections import deque
from collections.abc import Callable, Generator, Iterable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

import psutil

from tideover.archive.reader import CheckpointReader, StoredJob
from tideover.errors import ConfigurationError
from tideover.state.codec import read_state

STREAM_COUNT = 4
# Pieces are read ahead while they and their decoded copies fit in this share of the free memory.
READ_AHEAD_MEMORY_SHARE = 0.25

Result = TypeVar("Result")


def select_ranks(job: StoredJob, ranks: Iterable[int] | None) -> list[int]:
    """Return the distinct `ranks` in ascending order, or all ranks of the job."""
    if ranks is None:
        return list(range(job.rank_count))
    selected = set()
    for rank in ranks:
        if rank not in range(job.rank_count):
            raise ConfigurationError(
                f"the job {job.name!r} has the ranks 0 to {job.rank_count - 1}, not {rank!r}"
            )
        selected.add(int(rank))
    return sorted(selected)


def map_states(
    checkpoint: CheckpointReader, ranks: Sequence[int], convert: Callable[[Any], Result]
) -> Generator[tuple[int, Result], None, None]:
    """Yield each rank and `convert` of its state, in order. `convert` runs in other threads."""
    if not checkpoint.has_state:
        raise ConfigurationError(
            f"the job {checkpoint.job.name!r} has not called job.run, so its checkpoints name no "
            "arrays; `tideover export` without --key writes its files"
        )

    def read_rank(rank: int) -> tuple[int, Result]:
        return rank, convert(read_state(checkpoint.read_state(rank)))

    budget_bytes = READ_AHEAD_MEMORY_SHARE * psutil.virtual_memory().available
    pending: deque[tuple[Future[tuple[int, Result]], int]] = deque()
    with ThreadPoolExecutor(STREAM_COUNT, "read") as executor:
        for rank in ranks:
            byte_count = checkpoint.get_piece_size(rank)
            while pending and (
                len(pending) >= STREAM_COUNT
                or 3 * (byte_count + sum(size for _, size in pending)) > budget_bytes
            ):
                yield pending.popleft()[0].result()
            pending.append((executor.submit(read_rank, rank), byte_count))
        while pending:
            yield pending.popleft()[0].result()
