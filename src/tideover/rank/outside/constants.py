"""Lets `--restart-from` keep the new program's value of each item that no step has changed."""

import threading
from typing import Any

import numpy as np

from tideover.rank.outside.holders import (
    UNBOUND,
    WHOLE,
    ArrayContent,
    Content,
    Variable,
    is_same_value,
)

# A larger array or container is data, and has no parameters among its items.
MAX_ITEM_COUNT = 4096


def describe_constants(variable: Variable) -> Any:
    """Return a mask of an array's unchanged items, or a container's unchanged and removed keys."""
    holder = variable.holder
    if isinstance(holder, ArrayContent):
        array, initial = variable.read(), holder.copy
        if initial is None or array.size > MAX_ITEM_COUNT or array.shape != initial.shape:
            return None
        return np.asarray(array == initial)
    has_items = variable.has_items or _is_thread_locals(variable)
    if not has_items or len(content := holder.get_initial(WHOLE)) > 2 * MAX_ITEM_COUNT:
        return None
    items = variable.split_items(variable.read()) if len(content) > 1 else {}
    pairs = [pair for pair in variable.split_items(content).items() if type(pair[0]) in (str, int)]
    unchanged = [key for key, item in pairs if is_same_value(items.get(key, UNBOUND), item)]
    return (unchanged, [key for key, _ in pairs if key not in items]) if unchanged else None


def merge_constants(variable: Variable, value: Any, description: Any) -> Any:
    """Return the saved `value`, with this program's own constants and additional keys."""
    if (initial := variable.holder.get_initial(WHOLE)) is UNBOUND:
        return value
    if isinstance(variable.holder, ArrayContent):
        np.copyto(value, initial, where=description)
        return value
    if _is_thread_locals(variable) and len(value) != len(initial):
        return value
    items, (unchanged, removed) = variable.split_items(value), map(set, description)
    is_dict = isinstance(variable.holder.owner, dict)
    for key, item in variable.split_items(initial).items():
        is_new = is_dict and type(key) is str and key not in items and key not in removed
        if key in unchanged or is_new:
            items[key] = item
    return list(items.values()) if _is_thread_locals(variable) else variable.join_items(items)


def _is_thread_locals(variable: Variable) -> bool:
    """The value is a list with one item for each name, which may be `UNBOUND`."""
    return isinstance(variable.holder, Content) and isinstance(
        variable.holder.owner, threading.Thread
    )
