"""Lets `--restart-from` notice that a cached function or a late import now has other inputs."""

import contextlib
import dis
import functools
import os
import re
import sys
import types
from collections import deque
from collections.abc import Iterable
from itertools import islice, pairwise
from pathlib import Path, PurePath
from random import Random
from typing import Any

import numpy as np
import xxhash

from tideover.rank.outside.cached_results import get_cache_entries, is_cached_function
from tideover.rank.outside.library_contents import list_dataset_paths
from tideover.rank.outside.search import is_own_module
from tideover.state.value_digests import compute_array_digest, compute_value_digest

MAX_OBJECT_COUNT = 4096
MAX_ITEM_COUNT = 256
SAMPLE_BYTES = 1 << 20

# Among the names, this prefix marks one whose dict the code uses as a whole.
_WHOLE_PREFIX = "**"
# The attributes in which `configparser`, Numba and decorators keep their inputs.
_LIBRARY_ATTRIBUTES = {"__wrapped__", "_defaults", "_sections", "py_func"}
_SCALAR_TYPES = (int, float, complex, str, np.number)
_STATEFUL_TYPES = (deque, dict, list, set, Random, np.random.Generator, np.random.RandomState)


def compute_dependency_digest(wrapper: Any, state: Any, output_directory: Path) -> int:
    """Hash the code of the cached function `wrapper`, and the values that it reaches by name.

    Return 0 if its results may be state: it reaches `state`, or one has a type that steps change.
    """
    entries = get_cache_entries(wrapper)[: 2 * MAX_ITEM_COUNT]
    if any(map(_is_stateful, entries[1::2])):
        return 0
    names = {x for x in _list_reached_values(entries[::2], set(), None) if type(x) is str}
    # `sys.argv` has the number of steps, which every extension changes.
    values = _list_dependencies([wrapper, *entries[::2]], names, sys.argv)
    return 0 if id(state) in map(id, values) else _hash_values(values, output_directory)


def _is_stateful(result: Any) -> bool:
    kind = type(result)
    if issubclass(kind, tuple):
        return any(map(_is_stateful, islice(tuple.__iter__(result), MAX_ITEM_COUNT)))
    return (
        issubclass(kind, _STATEFUL_TYPES)
        or hasattr(kind, "__next__")
        or is_own_module(kind.__module__)
    )


def compute_import_digest(module_names: list[str], state: Any, output_directory: Path) -> int:
    """Hash the scalars of other modules, outside `state`, that these modules' sources name."""
    values = list_import_inputs(module_names, state)
    return _hash_values([x for x in values if type(x) is not np.ndarray], output_directory)


def list_import_inputs(module_names: list[str], state: Any) -> list[Any]:
    """Return the values of other modules that these modules' sources name. `state` is opaque."""
    names: set[str] = set()
    for name in module_names:
        if (path := vars(sys.modules[name]).get("__file__") or "").endswith(".py"):
            names.update(re.findall(r"\w+", Path(path).read_bytes().decode(errors="replace")))
    modules = [
        module
        for name, module in sorted(sys.modules.items())
        if name.rpartition(".")[2] in names and name not in module_names
        if name == "sys" or is_own_module(name)
    ]
    return _list_dependencies(modules, names - {"__file__"}, state)


def _list_dependencies(roots: list[Any], names: set[str], excluded: Any) -> list[Any]:
    """Return `roots`, and what they reach through `names`, other than through `excluded`."""
    # An object can precede the code that names its attributes, so the first pass collects names.
    _list_reached_values(list(roots), names, excluded)
    return _list_reached_values(list(roots), names, excluded)


def _hash_values(values: list[Any], output_directory: Path) -> int:
    """Hash the code, arrays, texts and numbers among `values`."""
    hasher = xxhash.xxh3_64()
    for value in values:
        kind = type(value)
        if kind is types.CodeType:
            hasher.update(value.co_code + " ".join(value.co_names).encode())
        elif kind is np.ndarray and value.dtype.kind in "biufc":
            hasher.update(compute_array_digest(value, 1 + value.nbytes // SAMPLE_BYTES).to_bytes(8))
        elif issubclass(kind, str | PurePath):
            text = os.fspath(value).replace(str(output_directory), "")
            hasher.update(text.encode(errors="surrogatepass"))
        elif kind in (bool, int, float, complex) or issubclass(kind, np.number):
            hasher.update(compute_value_digest(value).to_bytes(8))
    return hasher.intdigest()


def _list_reached_values(values: list[Any], names: set[str], excluded: Any) -> list[Any]:
    """Extend `values` by what they reach, and `names` by those in the reached code."""
    visited_ids = {id(excluded), id(sys.modules), id(sys.path)}
    for value in islice(values, MAX_OBJECT_COUNT):  # The list grows.
        if id(value) not in visited_ids and len(values) < MAX_OBJECT_COUNT:
            visited_ids.add(id(value))
            values += islice(_list_references(value, names), MAX_ITEM_COUNT)
    return values


def _list_references(value: Any, names: set[str]) -> Iterable[Any]:
    """This runs no code of the program."""
    kind = type(value)
    if issubclass(kind, _SCALAR_TYPES):
        return ()
    if is_cached_function(value) or kind in (staticmethod, classmethod):
        return [value.__wrapped__]
    if kind is property:
        return [value.fget]
    if kind is types.MethodType:
        return value.__func__, value.__self__
    if kind is functools.partial:
        return value.func, *value.args, *value.keywords.values()
    if kind is types.FunctionType:
        return _list_function_references(value, names)
    if kind is types.CodeType:
        return list(value.co_consts)
    if issubclass(kind, tuple):
        return tuple.__iter__(value)
    if issubclass(kind, list):
        return list.__iter__(value)
    if issubclass(kind, dict):
        return _select_items(value, names) or dict.values(value)
    with contextlib.suppress(AttributeError, TypeError):
        if issubclass(kind, type):
            is_own = is_own_module(vars(value).get("__module__", "builtins"))
            return [*_select_items(dict(vars(value)), names), *value.__bases__] if is_own else ()
        attributes = _read_attributes(value)
        return [
            *sorted(map(os.path.basename, list_dataset_paths(value))),
            *_select_items(attributes, names),
            *_select_items(attributes, _LIBRARY_ATTRIBUTES),
            kind,
        ]
    return ()


def _read_attributes(value: Any) -> dict[str, Any]:
    """Return the entries of `value.__dict__`, and the slots that the program's classes declare."""
    attributes: dict[str, Any] = {}
    for kind in type(value).__mro__:
        if "__slots__" in vars(kind) and is_own_module(kind.__module__):
            for name, item in vars(kind).items():
                if type(item) is types.MemberDescriptorType:
                    with contextlib.suppress(AttributeError):  # The slot is empty.
                        attributes[name] = item.__get__(value)
    with contextlib.suppress(AttributeError, TypeError):
        attributes.update(object.__getattribute__(value, "__dict__"))
    return attributes


def _list_function_references(function: types.FunctionType, names: set[str]) -> list[Any]:
    if not is_own_module(function.__globals__.get("__name__", "builtins")):
        return []
    codes, own_names = [function.__code__], set[str]()
    for code in codes:  # The list grows.
        codes += (item for item in code.co_consts if type(item) is types.CodeType)
        own_names.update(code.co_names, _list_whole_uses(code))
        names.update(code.co_names, (item for item in code.co_consts if type(item) is str))
        names.update(_list_whole_uses(code))
    references = [function.__code__, function.__defaults__, function.__kwdefaults__]
    for cell in function.__closure__ or ():
        with contextlib.suppress(ValueError):  # The cell is empty.
            references.append(cell.cell_contents)
    return references + _select_items(function.__globals__, own_names)


@functools.lru_cache(MAX_OBJECT_COUNT)
def _list_whole_uses(code: types.CodeType) -> list[str]:
    """Return the prefixed names that `code` unpacks with `**`, iterates, or takes all values of."""
    return [
        _WHOLE_PREFIX + load.argval
        for load, use in pairwise(dis.get_instructions(code))
        if load.opname.startswith("LOAD_") and type(load.argval) is str
        if use.opname in ("DICT_MERGE", "DICT_UPDATE", "GET_ITER")
        or (use.opname in ("LOAD_ATTR", "LOAD_METHOD") and use.argval in ("items", "values"))
    ]


def _select_items(items: dict[Any, Any], names: set[str]) -> list[Any]:
    """Also return all values of a selected dict whose prefixed name is in `names`."""
    values: list[Any] = []
    for name in sorted(name for name in names if dict.__contains__(items, name)):
        values.append(value := dict.__getitem__(items, name))
        is_whole = _WHOLE_PREFIX + name in names
        if is_whole and issubclass(type(value), dict):
            values += islice(dict.values(value), MAX_ITEM_COUNT)
    return values
