"""Reads, writes and compares the content of numba's `jitclass` instances and typed containers.

An array that NumPy has allocated is an object of the program, and has a holder of its own. The
content refers to it, as the only item of a list. It has a copy of each array that numba allocated.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import Any

import numpy as np

from tideover.rank.state.value_digests import compute_value_digest

_PLAIN_TYPES = (bool, int, float, complex, str, np.generic, np.ndarray, tuple)


def list_jitclass_fields(instance: Any) -> dict[str, Any]:
    """Return the fields of an instance of a numba `jitclass`."""
    return {name: getattr(instance, name) for name in instance._numba_type_.struct}


def list_shared_arrays(content: Any) -> list[Any]:
    """Return the arrays that a result of one of the `get` functions refers to."""
    items = content.values() if type(content) is dict else content
    return [item[0] for item in items if type(item) is list]


def is_same_content(first: Any, second: Any) -> bool:
    """Compare two results of one of the `get` functions."""
    ids, other_ids = (list(map(id, list_shared_arrays(item))) for item in (first, second))
    return ids == other_ids and compute_value_digest(first) == compute_value_digest(second)


def get_fields(instance: Any) -> dict[str, Any]:
    """Omit nested instances and containers, which have holders of their own."""
    items = list_jitclass_fields(instance).items()
    fields = {name: item for name, item in items if isinstance(item, _PLAIN_TYPES)}
    return dict(zip(fields, _copy_items(fields.values()), strict=True))


def put_fields(instance: Any, fields: dict[str, Any]) -> None:
    """Invert `get_fields`."""
    for name, item in _resolve_items(fields, list_jitclass_fields(instance)).items():
        setattr(instance, name, item)


def get_typed_items(items: Any) -> tuple[Any, ...]:
    """Return the content of a typed list."""
    return tuple(_copy_items(items))


def put_typed_items(items: Any, content: tuple[Any, ...]) -> None:
    """Invert `get_typed_items`."""
    resolved = _resolve_items(dict(enumerate(content)), dict(enumerate(items)))
    if len(items):
        items.clear()
    for item in resolved.values():
        items.append(item)


def get_typed_pairs(mapping: Any) -> dict[Any, Any]:
    """Return the content of a typed dict."""
    return dict(zip(mapping, _copy_items(mapping[key] for key in mapping), strict=True))


def put_typed_pairs(mapping: Any, content: dict[Any, Any]) -> None:
    """Invert `get_typed_pairs`."""
    current = {key: mapping[key] for key in mapping}
    for key in current:
        del mapping[key]
    for key, item in _resolve_items(content, current).items():
        mapping[key] = item


def _is_numba_array(item: Any) -> bool:
    return type(item) is np.ndarray and type(item.base).__name__ == "_MemInfo"


def _describe_layout(array: Any) -> str:
    return str(array.__array_interface__)


def _copy_items(items: Iterable[Any]) -> list[Any]:
    """Items that are one array get one copy."""
    copies: dict[str, Any] = {}
    content = []
    for item in items:
        if _is_numba_array(item):
            content.append(copies.setdefault(_describe_layout(item), item.copy(order="K")))
        else:
            content.append([item] if type(item) is np.ndarray else item)
    return content


def _overwrite_array(target: Any, item: Any, restored: list[Any]) -> bool:
    """Copy `item` into `target` unless that changes a `restored` array. Return whether it did."""
    if target.shape != item.shape or not target.flags.writeable:
        return False
    overlapping = [array for array in restored if np.may_share_memory(array, target)]
    if overlapping and target.tobytes() == item.tobytes():
        return True
    backups = [(array, array.copy()) for array in overlapping]
    np.copyto(target, item, "no")
    changed = [(array, backup) for array, backup in backups if array.tobytes() != backup.tobytes()]
    for array, backup in changed:
        np.copyto(array, backup)
    return not changed


def _resolve_items(content: dict[Any, Any], current: dict[Any, Any]) -> dict[Any, Any]:
    """Write a copy into the `current` array if possible, since the program may have views of it."""
    resolved, arrays, layouts = dict(content), dict[int, Any](), set[str]()
    restored: defaultdict[int, list[Any]] = defaultdict(list)  # By the allocation's address.
    for key, item in sorted(content.items(), key=lambda pair: -getattr(pair[1], "nbytes", 0)):
        if type(item) is list:
            resolved[key] = item[0]
        elif type(item) is np.ndarray:
            if id(item) not in arrays:
                target: Any = current.get(key)
                is_reusable = _is_numba_array(target) and _describe_layout(target) not in layouts
                if not (is_reusable and _overwrite_array(target, item, restored[target.base.data])):
                    target = item.copy(order="K")
                else:
                    restored[target.base.data].append(target)
                arrays[id(item)] = target
                layouts.add(_describe_layout(target))
            resolved[key] = arrays[id(item)]
    return resolved
