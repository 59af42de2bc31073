"""The positions of a datatype's bytes, as NumPy can copy them."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

ByteOffsets = np.ndarray[Any, np.dtype[np.int64]]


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


class StagingBuffer(np.ndarray[Any, np.dtype[np.uint8]]):
    """The contiguous bytes of a message whose positions in the user's buffer have gaps.

    The transport and the logs see a memoryview of it, whose `obj` leads back here.
    """

    _runs: np.ndarray[Any, Any]  # A view of the user's buffer.
    _index: Any  # Selects the message's runs from `_runs`.
    _packed_shape: list[int]

    @classmethod
    def create(cls, layout: Layout, memory: memoryview, origin: int) -> "StagingBuffer":
        """`layout` counts from byte `origin` of `memory`, and lies within it."""
        staging = cls(layout.byte_count, np.uint8)
        shape = staging._packed_shape = [count for count, _ in layout.axes]
        strides = [stride for _, stride in layout.axes]
        dtype, offsets = np.dtype((np.void, layout.run_bytes)), layout.offsets
        if len(offsets) == 1:
            staging._runs = np.ndarray(shape, dtype, memory, origin + int(offsets[0]), strides)
            staging._index = ...
        else:
            # The last axis has an overlapping run at every byte, and the offsets select from it.
            first = int(offsets.min())
            span = int(offsets.max()) - first + 1
            staging._runs = np.ndarray([*shape, span], dtype, memory, origin + first, [*strides, 1])
            staging._index = (..., offsets - first)
            shape.append(len(offsets))
        return staging

    def pack(self) -> None:
        """Copy from the user's buffer."""
        np.ndarray(self._packed_shape, self._runs.dtype, self)[...] = self._runs[self._index]

    def unpack(self, byte_count: int | None = None) -> None:
        """Copy to the user's buffer. Positions beyond `byte_count` keep their contents."""
        if byte_count is not None and byte_count < len(self):
            received = self.data[:byte_count].tobytes()
            self.pack()
            self.data[:byte_count] = received
        self._runs[self._index] = np.ndarray(self._packed_shape, self._runs.dtype, self)


def unpack_view(view: memoryview, byte_count: int | None = None) -> None:
    """Copy `view` to the user's buffer, unless it is that buffer."""
    owner: object = view.obj
    if type(owner) is StagingBuffer:
        owner.unpack(byte_count)
