"""Describes a view of an array of dtype `object`, whose strides a restore may change."""

from typing import Any

import numpy as np
from numpy.lib.stride_tricks import as_strided

from tideover.errors import ProgramError
from tideover.state.format import Array
from tideover.state.memory import compute_bounds, get_address, is_writeable


def describe_object_view(view: Array, array: Array) -> tuple[Any, ...]:
    """Return the further arguments of `create_object_view`. `array` must cover `view`."""
    offset = get_address(view) - get_address(array)
    return array.strides, view.shape, offset, view.strides, is_writeable(view)


def create_object_view(
    array: Array,
    array_strides: tuple[int, ...],
    shape: tuple[int, ...],
    offset: int,
    strides: tuple[int, ...],
    is_view_writeable: bool,
) -> Array:
    """Return the view that had this layout when `array` had `array_strides`."""
    if array.strides != array_strides:
        saved_offsets = _compute_offsets(array.shape, array_strides)
        order = np.argsort(saved_offsets)
        indices = np.searchsorted(saved_offsets[order], offset + _compute_offsets(shape, strides))
        offsets = _compute_offsets(array.shape, array.strides)[order[indices]].reshape(shape)
        offset = int(offsets.flat[0])
        strides = tuple(
            int(offsets.take([min(1, size - 1)], axis).flat[0]) - offset
            for axis, size in enumerate(shape)
        )
        if not np.array_equal(offsets.ravel(), offset + _compute_offsets(shape, strides)):
            raise ProgramError(
                f"a variable outside the state is a view of shape {shape} of an array of objects, "
                "which a restore gives other strides. Create that view in each step"
            )
    start, end = compute_bounds(array)
    lowest = array[(*(slice(-1, None) if x < 0 else slice(1) for x in array.strides), None)]
    items = as_strided(lowest, ((end - start) // array.itemsize,), (array.itemsize,))
    first = items[(offset - start) // array.itemsize :]
    return as_strided(first, shape, strides, writeable=is_view_writeable)


def _compute_offsets(shape: tuple[int, ...], strides: tuple[int, ...]) -> Array:
    """Return each item's offset in bytes from the first item, in C order."""
    offsets = np.zeros(1, np.int64)
    for size, stride in zip(shape, strides, strict=True):
        offsets = np.add.outer(offsets, np.arange(size) * stride).ravel()
    return offsets
