"""Follows the references that the search has no expression for, in a reproducible order."""

import functools
import gc
import itertools
import types
from collections.abc import Callable, Container, Iterable, Iterator
from typing import Any

import numpy as np

from tideover.state.value_digests import compute_value_digest

# Two objects that agree in this many values are interchangeable for `sort_by_content`.
MAX_COMPARED_VALUES = 1000
_ATOMIC_TYPES = (type(None), int, float, complex, str, bytes, np.number, np.bool_)
# Whatever an object of these modules refers to is the program's data.
_WRAPPER_MODULES = ("builtins", "collections", "functools", "operator")
# These reach the whole interpreter, and none of the program's data.
_CODE_TYPES = (type, types.ModuleType, types.CodeType, types.FrameType)
_RUNTIME_PACKAGES = ("numba", "tideover")


def list_referents(
    value: Any, visited_ids: set[int], is_own: Callable[[Any], bool], known_ids: Container[int]
) -> list[Any]:
    """Return the program's objects that `value` holds, other than those of `known_ids`.

    A library's own data is passed through, and its ids are added to `visited_ids`.
    """
    is_wrapper = is_own(value) or (
        type(value).__module__ in _WRAPPER_MODULES and type(value) is not types.FunctionType
    )
    if issubclass(type(value), _CODE_TYPES):
        return []
    if is_wrapper:
        attributes = _get_attributes(value)
        return [
            item
            for item in _list_direct_referents(value)
            if id(item) not in known_ids and not _is_constant(item)
            if item is not attributes and not issubclass(type(item), _CODE_TYPES)
        ]
    found, pending = [], [value]
    while pending:
        for item in _list_direct_referents(pending.pop()):
            if id(item) in visited_ids or id(item) in known_ids or _is_constant(item):
                continue
            visited_ids.add(id(item))
            if is_own(item):
                found.append(item)
            elif not issubclass(type(item), _CODE_TYPES):
                pending.append(item)
    return found


def sort_by_content(values: list[Any], names: dict[int, str]) -> list[Any]:
    """Order `values` independently of their addresses. `names` has the objects that have one."""

    def compare(first: Any, second: Any) -> int:
        pairs = itertools.zip_longest(
            _iterate_content(first, names), _iterate_content(second, names), fillvalue=("", 0)
        )
        differences = (x for x in itertools.islice(pairs, MAX_COMPARED_VALUES) if x[0] != x[1])
        return next((-1 if left < right else 1 for left, right in differences), 0)

    return sorted(values, key=functools.cmp_to_key(compare))


def _iterate_content(root: Any, names: dict[int, str]) -> Iterator[tuple[str, Any]]:
    """Yield pairs that can be ordered. Numbers keep their order, and so do creation times."""
    items, visited_ids = [root], set[int]()
    for item in items:  # The list grows.
        kind = type(item)
        if issubclass(kind, int | float):
            yield ("number", item) if item == item else ("nan", 0)
        elif issubclass(kind, _ATOMIC_TYPES):
            yield "text", repr(item)
        elif id(item) in names:
            yield "name", names[id(item)]
        elif issubclass(kind, np.ndarray | np.generic) and not item.dtype.hasobject:
            yield "array", compute_value_digest(item)
        elif id(item) not in visited_ids:
            visited_ids.add(id(item))
            yield "type", item.__qualname__ if kind is types.FunctionType else kind.__qualname__
            if not issubclass(kind, (set, frozenset, *_CODE_TYPES)):
                attributes = _get_attributes(item)
                items += attributes.values() if attributes else ()
                items += (x for x in _list_direct_referents(item) if x is not attributes)


def _list_direct_referents(value: Any) -> Iterable[Any]:
    kind = type(value)
    if kind is types.FunctionType:
        return value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value)
    if str(kind.__module__).partition(".")[0] in _RUNTIME_PACKAGES:
        return ()
    return gc.get_referents(value)


def _get_attributes(value: Any) -> dict[str, Any] | None:
    """Afterwards `gc.get_referents` has this dict in place of its values."""
    try:
        attributes = object.__getattribute__(value, "__dict__")
    except AttributeError:
        return None
    return attributes if type(attributes) is dict else None


def _is_constant(value: Any) -> bool:
    kind = type(value)
    return (issubclass(kind, _ATOMIC_TYPES) and not kind.__dictoffset__) or (
        kind is tuple and all(map(_is_constant, value))
    )
