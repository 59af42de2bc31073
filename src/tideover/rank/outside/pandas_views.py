"""Saves a pandas object that shares memory with an array, such as `Series(u, copy=False)`.

pandas has no public interface for the blocks that hold its columns.
"""

import importlib
from collections.abc import Container
from typing import Any

import numpy as np

from tideover.rank.state.memory import find_base


def is_view_of(value: Any, base_ids: Container[int]) -> bool:
    """Return whether `value` is a frame or a series on the memory of an array of `base_ids`."""
    kind = type(value)
    return (
        str(kind.__module__).partition(".")[0] == "pandas"
        and kind.__name__ in ("DataFrame", "Series")
        and any(id(find_base(item.values)[0]) in base_ids for item in _list_array_blocks(value))
    )


def get_blocks(value: Any) -> list[Any]:
    """Return the other columns as a pandas object, all labels, and each array and its positions."""
    blocks = _list_array_blocks(value)
    arrays = [(item.values, item.mgr_locs.as_array.copy()) for item in blocks]
    if value.ndim == 1:
        return [
            value.to_frame().take([], axis=1).copy() if blocks else value.copy(),
            value.name,
            *arrays,
        ]
    positions = _list_other_positions(value.shape[1], arrays)
    return [value.take(positions, axis=1).copy(), value.columns, *arrays]


def put_blocks(value: Any, content: list[Any]) -> None:
    """Invert `get_blocks`. A block that stays keeps pandas' record of who shares it."""
    remainder, labels, *arrays = content
    value.attrs = remainder.attrs
    if value.ndim == 1 and not arrays:
        type(value).__init__(value, remainder)
        return
    internals = importlib.import_module("pandas.core.internals.blocks")
    blocks, current = [], _list_array_blocks(value)
    for array, positions in arrays:
        interface = array.__array_interface__
        references = next(
            (x.refs for x in current if x.values.__array_interface__ == interface), None
        )
        placement = internals.BlockPlacement(positions)
        blocks.append(internals.new_block(array, placement, ndim=value.ndim, refs=references))
    if value.ndim == 1:
        value._mgr, value.name = type(value._mgr)(blocks[0], remainder.index), labels
        return
    other_positions = _list_other_positions(len(labels), arrays)
    for block in remainder._mgr.blocks:
        placement = internals.BlockPlacement(other_positions[block.mgr_locs.as_array])
        blocks.append(internals.new_block(block.values, placement, ndim=2))
    value._mgr = type(value._mgr)(tuple(blocks), [labels, remainder.index])


def _list_array_blocks(value: Any) -> list[Any]:
    blocks = value._mgr.blocks
    return [x for x in blocks if type(x.values) is np.ndarray and not x.values.dtype.hasobject]


def _list_other_positions(column_count: int, arrays: list[Any]) -> Any:
    return np.setdiff1d(np.arange(column_count), [x for _, positions in arrays for x in positions])
