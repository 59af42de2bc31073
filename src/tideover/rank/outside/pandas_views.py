"""Saves a pandas object that shares memory with an array, such as `Series(u, copy=False)`.

pandas has no public interface for the blocks that hold its columns.
"""

import importlib
import itertools
from collections.abc import Container, Iterable
from typing import Any

import numpy as np

from tideover.state.memory import find_base
from tideover.state.value_digests import compute_value_digest


def is_view_of(value: Any, base_ids: Container[int]) -> bool:
    """Return whether `value` is a frame or a series on the memory of an array of `base_ids`."""
    kind = type(value)
    return (
        str(kind.__module__).partition(".")[0] == "pandas"
        and kind.__name__ in ("DataFrame", "Series")
        and bool(_list_array_blocks(value, base_ids))
    )


def has_pandas_sibling(value: Any) -> bool:
    """Return whether a write copies a block first, because another pandas object has it."""
    return any(block.refs.has_reference() for block in value._mgr.blocks)


def find_sibling(value: Any, candidates: Iterable[Any], base_ids: Container[int]) -> Any:
    """Return one of `candidates` that shares a block with `value`, or None."""
    ids = {id(block.refs) for block in _list_array_blocks(value, base_ids)}
    views = (item for item in candidates if item is not value and is_view_of(item, base_ids))
    return next((x for x in views if any(id(block.refs) in ids for block in x._mgr.blocks)), None)


def are_same_tables(first: Any, second: Any) -> bool:
    """Compare two frames or series. `equals` ignores their names and `attrs`."""
    digests = {
        compute_value_digest([item.attrs, item.ndim == 1 and item.name, [*item.index.names]])
        + compute_value_digest([*item.axes[-1].names])
        for item in (first, second)
    }
    return len(digests) == 1 and first.equals(second)


def put_table(value: Any, content: Any) -> None:
    """Make the frame or series `value` a copy of `content`."""
    type(value).__init__(value, duplicate := content.copy())
    value.attrs = duplicate.attrs


def get_blocks(base_ids: Container[int], value: Any) -> list[Any]:
    """Return a copy of the other columns, all labels, and each view and its columns' positions."""
    blocks = _list_array_blocks(value, base_ids)
    arrays = [(item.values, item.mgr_locs.as_array.copy()) for item in blocks]
    if value.ndim == 1:
        return [
            value.to_frame().take([], axis=1).copy() if blocks else value.copy(),
            value.name,
            *arrays,
        ]
    positions = _list_other_positions(value.shape[1], arrays)
    return [value.take(positions, axis=1).copy(), value.columns, *arrays]


def are_same_blocks(held_ids: Container[int], first: list[Any], second: list[Any]) -> bool:
    """Compare results of `get_blocks`. Only the arrays of `held_ids` are saved elsewhere."""
    layouts = [
        [(array.__array_interface__, positions.tolist()) for array, positions in content[2:]]
        for content in (first, second)
    ]
    return (
        layouts[0] == layouts[1]
        and all(id(find_base(array)[0]) in held_ids for array, _ in first[2:])
        and are_same_tables(first[0], second[0])
        and (first[1] is second[1] or np.array_equal(first[1], second[1]))
    )


def build_view(class_name: str, *content: Any) -> Any:
    """Return a new frame or series for a result of `get_blocks`."""
    pandas = importlib.import_module("pandas")
    put_blocks(
        value := pandas.Series() if class_name == "Series" else pandas.DataFrame(), [*content]
    )
    return value


def build_shared_view(sibling: Any, *arguments: Any) -> Any:
    """Like `build_view`. A write to the result or to `sibling` copies their shared blocks first."""
    value = build_view(*arguments)
    for block, other in itertools.product(value._mgr.blocks, sibling._mgr.blocks):
        is_plain = type(block.values) is type(other.values) is np.ndarray
        if is_plain and np.shares_memory(block.values, other.values):
            block.refs = other.refs
            block.refs.add_reference(block)
    return value


def put_blocks(value: Any, content: list[Any]) -> None:
    """Invert `get_blocks`. A block that stays keeps pandas' record of who shares it."""
    remainder, labels, *arrays = content
    if value.ndim == 1 and not arrays:
        put_table(value, remainder)
        return
    remainder = remainder.copy()
    value.attrs = remainder.attrs
    internals = importlib.import_module("pandas.core.internals.blocks")
    blocks, current = [], [x for x in value._mgr.blocks if type(x.values) is np.ndarray]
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


def _list_array_blocks(value: Any, base_ids: Container[int]) -> list[Any]:
    return [
        block
        for block in value._mgr.blocks
        if type(block.values) is np.ndarray and not block.values.dtype.hasobject
        if id(find_base(block.values)[0]) in base_ids
    ]


def _list_other_positions(column_count: int, arrays: list[Any]) -> Any:
    return np.setdiff1d(np.arange(column_count), [x for _, positions in arrays for x in positions])
