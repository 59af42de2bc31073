"""Finds the pointers in untyped memory, and the items that they point into."""

import functools
import os
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tideover.rank.compiled.process_files import list_mappings
from tideover.rank.libraries.allocations import MIN_ADDRESS
from tideover.rank.libraries.regions import MemoryRegion
from tideover.rank.libraries.shared_objects import Bytes, Words

POINTER_BYTES = 8
NO_TARGET = -1
# Memory is taken for numbers if so many more of its address-like words point nowhere than not.
_MAX_MISS_RATIO = 8

Mask = NDArray[np.bool_]


class Pointers(NamedTuple):
    """The byte offsets and values of pointers, and the index of each one's target, if known."""

    offsets: Words
    values: Words
    targets: Words

    def select(self, mask: Mask) -> "Pointers":
        return Pointers(self.offsets[mask], self.values[mask], self.targets[mask])

    def find_rows(self, offsets: Words) -> tuple[Words, Mask]:
        """Return the row of each of `offsets`, and whether it has one. `self` must have some."""
        rows = np.searchsorted(self.offsets, offsets) % len(self.offsets)
        return rows, self.offsets[rows] == offsets


NO_POINTERS = Pointers(*[np.zeros(0, np.int64)] * 3)


class PointerTargets:
    """A snapshot of the process's mappings. The *targets* are the items of `regions`, in order.

    Args:
        is_live: Whether each target still exists. Those that do must not overlap.
    """

    def __init__(self, regions: Sequence[MemoryRegion], is_live: Mask | None = None) -> None:
        self.addresses = np.concatenate([NO_POINTERS.values, *(i.addresses for i in regions)])
        sizes = np.repeat([i.byte_count for i in regions], [len(i.addresses) for i in regions])
        order = np.argsort(self.addresses)
        order = order if is_live is None else order[is_live[order]]
        self._targets = np.append(NO_TARGET, order)
        self._starts = np.append(0, self.addresses[order])
        self._ends = self._starts + np.append(0, sizes[order])  # A pointer may be one past the end.

    @functools.cached_property
    def _boundaries(self) -> Words:
        """The start and the end of each mapping in user space."""
        mappings = [item for item in list_mappings(os.getpid()) if item.end < 2**62]
        return np.array([address for item in mappings for address in item[:2]])

    def find_pointers(self, data: Bytes, address: int = 0) -> Pointers:
        """Return the aligned words of `data`, which is at `address`, that point into a mapping."""
        start = -address % POINTER_BYTES
        word_count = max(0, len(data) - start) // POINTER_BYTES
        words = data[start : start + word_count * POINTER_BYTES].view(np.int64)
        if not (indices := np.flatnonzero((words > 0xFFFF) & (words < 2**56))).size:
            return NO_POINTERS
        boundaries, values = self._boundaries, words[indices]
        is_mapped = np.searchsorted(boundaries, values, "right") % 2 == 1
        is_address_like = (values > boundaries[-1] // 2) & (values < boundaries[-1])
        hit_count = np.count_nonzero(is_address_like & is_mapped)
        is_numeric = np.count_nonzero(is_address_like & ~is_mapped) > _MAX_MISS_RATIO * hit_count
        indices, values = indices[is_mapped], values[is_mapped]
        positions = np.searchsorted(self._starts, values, "right") - 1
        is_known = (values <= self._ends[positions]) & (values >= MIN_ADDRESS)
        targets = np.where(is_known, self._targets[positions], NO_TARGET)
        pointers = Pointers(start + indices * POINTER_BYTES, values, targets)
        if is_numeric:  # Such as pairs of 32-bit indices, or subnormal numbers.
            return pointers.select(is_known & (values == self._starts[positions]))
        return pointers


def find_reachable(is_root: Mask, sources: Words, targets: Words) -> Mask:
    """Return the nodes that the roots reach over the edges from `sources` to `targets`."""
    is_needed = ~is_root[targets]
    order = np.argsort(sources[is_needed])
    successors = targets[is_needed][order].tolist()
    starts = np.searchsorted(sources[is_needed][order], np.arange(len(is_root) + 1))
    pending = np.flatnonzero(is_root & (starts[:-1] < starts[1:])).tolist()
    is_reached, bounds = is_root.tolist(), starts.tolist()
    for node in pending:  # The list grows.
        for successor in successors[bounds[node] : bounds[node + 1]]:
            if not is_reached[successor]:
                is_reached[successor] = True
                pending.append(successor)
    return np.array(is_reached, bool)


def load_pointers(data: Bytes, offsets: Words) -> Words:
    """Return the words at these byte offsets."""
    return np.frombuffer(data[offsets[:, None] + np.arange(POINTER_BYTES)].tobytes(), np.int64)


def store_pointers(data: Bytes, offsets: Words, values: Words) -> None:
    """Invert `load_pointers`."""
    data[offsets[:, None] + np.arange(POINTER_BYTES)] = values[:, None].view(np.uint8)
