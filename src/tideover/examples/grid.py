"""The 3D block decomposition of a closed box, and the halo exchange between its blocks."""

import math
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

Field: TypeAlias = NDArray[np.float64]
Triple: TypeAlias = tuple[int, ...]

INTERIOR: Any = (slice(1, -1),) * 3
_UNEVEN_WEIGHT = 10
_UNEVEN_MINIMUM_SLAB_COUNT = 8


@dataclass(frozen=True)
class Block:
    """One rank's part of the grid.

    Attributes:
        global_shape: The number of cells of the whole grid along each axis.
        start: The global index of this block's first cell.
        shape: The number of cells of this block, without its halo.
        neighbors: (axis, direction, rank) of each adjacent block; direction is -1 or 1.
    """

    global_shape: Triple
    start: Triple
    shape: Triple
    neighbors: tuple[Triple, ...]

    @property
    def field_shape(self) -> Triple:
        """The number of cells of this block with a halo of one cell."""
        return tuple(size + 2 for size in self.shape)

    def create_field(self) -> Field:
        """Return zeros for this block and a halo of one cell, which stays 0 at the boundary."""
        return np.zeros(self.field_shape)


def _choose_block_counts(rank_count: int, size: Triple | None, is_uneven: bool) -> Triple:
    """Return the factors of `rank_count` with the smallest halo area, preferring to cut x."""
    divisors = [n for n in range(rank_count, 0, -1) if rank_count % n == 0]
    minimum_x_count = min(rank_count, _UNEVEN_MINIMUM_SLAB_COUNT) if is_uneven else 1
    candidates = [
        (x, y, rank_count // (x * y))
        for x in divisors
        for y in divisors
        if x >= minimum_x_count and rank_count % (x * y) == 0
    ]
    if size is None:
        return min(candidates, key=sum)
    candidates = [counts for counts in candidates if all(np.less_equal(counts, size))]
    if not candidates:
        raise ValueError(
            f"--size {' '.join(map(str, size))} cannot be divided into {rank_count} "
            f"{'uneven ' if is_uneven else ''}blocks; use a larger size or fewer ranks"
        )
    face_areas = [math.prod(size) // length for length in size]
    return min(candidates, key=lambda counts: int(np.dot(counts, face_areas)))


def create_block(
    rank: int, rank_count: int, size: Triple | None, block_size: int, is_uneven: bool
) -> Block:
    """Return the block of `rank`. `block_size` applies if the global `size` is None.

    With `is_uneven`, the blocks of the first slab along x are 10 times as long as the others.
    They are one block, or at most an eighth of all.
    """
    counts = _choose_block_counts(rank_count, size, is_uneven)
    global_shape, start, shape, neighbors = [], [], [], []
    for axis, count in enumerate(counts):
        rank_stride = math.prod(counts[axis + 1 :])
        index = rank // rank_stride % count
        extra_weight = _UNEVEN_WEIGHT - 1 if is_uneven and axis == 0 and count > 1 else 0
        total_weight = count + extra_weight
        length = size[axis] if size else block_size * total_weight
        # The second term leaves one cell for each of the remaining blocks.
        first, last = (
            min(length * (edge + extra_weight) // total_weight, length - count + edge)
            if edge
            else 0
            for edge in (index, index + 1)
        )
        global_shape.append(length)
        start.append(first)
        shape.append(last - first)
        for direction in (-1, 1):
            if 0 <= index + direction < count:
                neighbors.append((axis, direction, rank + direction * rank_stride))
    return Block(tuple(global_shape), tuple(start), tuple(shape), tuple(neighbors))


class HaloExchange:
    """Fills the halo of one field with the adjacent cells of the neighboring blocks."""

    def __init__(self, comm: Any, block: Block, field: Field) -> None:
        self._comm = comm
        self._sends = []
        self._receives = []
        for axis, direction, rank in block.neighbors:
            halo_index = 0 if direction < 0 else block.shape[axis] + 1
            edge, halo = (
                field[(*INTERIOR[:axis], index, *INTERIOR[axis + 1 :])]
                for index in (halo_index - direction, halo_index)
            )
            self._sends.append((edge, np.zeros(edge.shape), rank, axis))
            self._receives.append((halo, np.zeros(halo.shape), rank, axis))
        self.buffers = [item[1] for item in (*self._sends, *self._receives)]

    def start_exchange(self) -> list[Any]:
        """Post the messages and return their requests, which `finish_exchange` takes."""
        comm = self._comm
        requests = [comm.Irecv(buffer, rank, tag) for _, buffer, rank, tag in self._receives]
        for edge, buffer, rank, tag in self._sends:
            buffer[...] = edge
            requests.append(comm.Isend(buffer, rank, tag))
        return requests

    def finish_exchange(self, requests: list[Any]) -> None:
        for request in requests:
            request.Wait()
        for halo, buffer, _, _ in self._receives:
            halo[...] = buffer

    def exchange_halo(self) -> None:
        self.finish_exchange(self.start_exchange())
