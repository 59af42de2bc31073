"""Reads the pieces of a store checkpoint in format 1 or 2."""

import functools

import numpy as np
from msgspec.structs import replace

from tideover.archive.released.jobs import get_released_identity
from tideover.archive.released.piece import PieceLabel, PieceReader
from tideover.protocol.records import EXECUTABLE_KEY, Commit, JobDescription
from tideover.store.base import Store
from tideover.store.checkpoints import CheckpointStore, Pace

# A piece ends with its header, a magic of this size, and the size of the header.
_SIZE_BYTES = 8


def get_state_index(piece: PieceReader) -> memoryview:
    """Return the end of a compiled model's state: its index, a magic, and the index's size."""
    return piece.state[-int.from_bytes(piece.state[-_SIZE_BYTES:], "little") - 2 * _SIZE_BYTES :]


def read_piece_end(
    checkpoints: CheckpointStore, job: JobDescription, checkpoint_id: str, rank: int, size: int
) -> PieceReader:
    """Return a piece of `size` bytes, but of its `state` only a compiled model's index."""
    group, index = divmod(rank, job.group_size)
    buffer = np.empty(size, np.uint8).data  # Unwritten pages take no memory.

    def read_end(byte_count: int) -> None:
        start = max(0, size - byte_count)
        buffer[start:] = checkpoints.read_range((checkpoint_id, group), index, start, size)

    read_end(_SIZE_BYTES)
    read_end(int.from_bytes(buffer[-_SIZE_BYTES:], "little") + 2 * _SIZE_BYTES)
    piece = PieceReader(buffer, PieceLabel(job.job_id, checkpoint_id, rank))
    tail_bytes = size - piece.header.state_bytes
    read_end(tail_bytes + 2 * _SIZE_BYTES)
    if EXECUTABLE_KEY in job.identity and piece.state:
        read_end(tail_bytes + len(get_state_index(piece)))
    return piece


class ReleasedCheckpoint:
    """Methods block, are thread-safe, and raise `CorruptDataError` for a missing or bad piece."""

    def __init__(self, store: Store, job: JobDescription, commit: Commit) -> None:
        self.store, self.commit = store, commit
        self.job = replace(job, identity=get_released_identity(job))
        self.rank_count = job.group_count * job.group_size
        self._checkpoints = CheckpointStore(store, job.job_id)
        self._get_index = functools.cache(
            functools.partial(self._checkpoints.read_committed_index, commit)
        )

    def read_piece(self, rank: int, pace: Pace = lambda byte_count: None) -> PieceReader:
        """Return the verified piece of `rank`."""
        group, index = divmod(rank, self.job.group_size)
        entry = self._get_index(group)[index]
        buffer = np.empty(entry.byte_count, np.uint8).data
        key = (self.commit.checkpoint_id, group)
        self._checkpoints.download_piece(key, index, buffer, entry.digest, pace)
        return PieceReader(buffer, PieceLabel(self.job.job_id, key[0], rank))

    def read_without_state(self, rank: int) -> PieceReader:
        """Return the result of `read_piece_end`, which no digest covers."""
        group, index = divmod(rank, self.job.group_size)
        size = self._get_index(group)[index].byte_count
        return read_piece_end(self._checkpoints, self.job, self.commit.checkpoint_id, rank, size)
