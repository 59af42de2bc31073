"""The positions of a datatype's bytes."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from tideover.native.structures import Int64Array
from tideover.transport.engine.bindings import copy_packed
from tideover.transport.engine.packing import RunTable

ByteOffsets = np.ndarray[Any, np.dtype[np.int64]]
_UINT8 = np.dtype(np.uint8)


class Layout(NamedTuple):
    """Runs of `run_bytes` bytes at `offsets`, repeated along `axes`, in the order of a message.

    An axis is a count and a stride in bytes, outermost first. Vectors and subarrays have one
    offset, so they need no index array.
    """

    run_bytes: int
    offsets: ByteOffsets
    axes: tuple[tuple[int, int], ...] = ()

    @property
    def byte_count(self) -> int:
        return self.run_bytes * len(self.offsets) * math.prod(count for count, _ in self.axes)

    @property
    def is_one_run(self) -> bool:
        return not self.axes and len(self.offsets) == 1

    def compute_bounds(self) -> tuple[int, int]:
        """Return the first byte and the end of the last run."""
        offsets = self.offsets
        start, stop = (offsets.min(), offsets.max()) if len(offsets) > 1 else (offsets[0],) * 2
        start, stop = int(start), int(stop) + self.run_bytes
        for count, stride in self.axes:
            start += min((count - 1) * stride, 0)
            stop += max((count - 1) * stride, 0)
        return start, stop

    def repeat(self, count: int, stride: int) -> "Layout":
        if not count or not self.run_bytes:
            return EMPTY_LAYOUT
        if count == 1:
            return self
        if self.is_one_run and stride == self.run_bytes:
            return Layout(count * stride, self.offsets)
        return Layout(self.run_bytes, self.offsets, ((count, stride), *self.axes))

    def translate(self, displacements: ByteOffsets) -> "Layout":
        """Return one copy of this layout at each displacement."""
        if not len(displacements) or not self.run_bytes:
            return EMPTY_LAYOUT
        if len(displacements) == 1:
            return self._replace(offsets=self.offsets + displacements[0])
        offsets = np.add.outer(displacements, self.list_offsets(self.run_bytes))
        return _create_irregular_layout(self.run_bytes, offsets.ravel())

    def list_offsets(self, unit_bytes: int) -> ByteOffsets:
        """Return the offset of every unit. `unit_bytes` divides `run_bytes`."""
        offsets = np.add.outer(self.offsets, np.arange(0, self.run_bytes, unit_bytes))
        for count, stride in reversed(self.axes):
            offsets = np.add.outer(np.arange(count) * stride, offsets)
        return offsets.ravel()


def create_run(byte_count: int) -> Layout:
    return Layout(byte_count, np.zeros(1, np.int64))


EMPTY_LAYOUT = create_run(0)


def concatenate_layouts(layouts: Sequence[Layout]) -> Layout:
    layouts = [layout for layout in layouts if layout.run_bytes]
    if len(layouts) <= 1:
        return layouts[0] if layouts else EMPTY_LAYOUT
    unit_bytes = math.gcd(*(layout.run_bytes for layout in layouts))
    offsets = np.concatenate([layout.list_offsets(unit_bytes) for layout in layouts])
    return _create_irregular_layout(unit_bytes, offsets)


def _create_irregular_layout(unit_bytes: int, offsets: ByteOffsets) -> Layout:
    """Join adjacent units into the longest runs that all have one length."""
    gap_indices = np.flatnonzero(np.diff(offsets) != unit_bytes) + 1
    unit_count = int(np.gcd.reduce(np.append(gap_indices, len(offsets))))
    return Layout(unit_bytes * unit_count, offsets[::unit_count].copy())


class Packing:
    """A layout as the engine reads it. Creating one takes longer than a small copy."""

    def __init__(self, layout: Layout) -> None:
        self.start, self.stop = layout.compute_bounds()
        self.is_one_run = layout.is_one_run
        self.byte_count = layout.byte_count
        self.table = table = RunTable.create()
        table.run_size, table.offset_count = layout.run_bytes, len(layout.offsets)
        table.offsets = Int64Array.wrap(np.array(layout.offsets, np.int64))
        axes = layout.axes or ((1, 0),)
        table.axis_count, table.axes = len(axes), Int64Array.wrap(np.array(axes, np.int64))


class StagingBuffer(np.ndarray[Any, np.dtype[np.uint8]]):
    """The contiguous bytes of a message whose positions in the user's buffer have gaps.

    The transport and the logs see a memoryview of it, whose `obj` leads back here.
    """

    __slots__ = ("_source",)
    _source: tuple[RunTable, memoryview, int]

    @classmethod
    def create(cls, packing: Packing, memory: memoryview, origin: int) -> "StagingBuffer":
        """The layout counts from byte `origin` of `memory`, and lies within it."""
        staging = cls(packing.byte_count, _UINT8)
        staging._source = packing.table, memory, origin
        return staging

    def pack(self) -> None:
        """Copy from the user's buffer."""
        copy_packed(*self._source, self, len(self), True)

    def unpack(self, byte_count: int | None = None) -> None:
        """Copy to the user's buffer. Positions beyond `byte_count` keep their contents."""
        size = len(self) if byte_count is None else min(byte_count, len(self))
        copy_packed(*self._source, self, size, False)


def unpack_view(view: memoryview, byte_count: int | None = None) -> None:
    """Copy `view` to the user's buffer, unless it is that buffer."""
    owner: object = view.obj
    if type(owner) is StagingBuffer:
        owner.unpack(byte_count)


def allocate_buffer(size: int) -> memoryview:
    """Return `size` uninitialised bytes."""
    return np.empty(size, np.uint8).data
