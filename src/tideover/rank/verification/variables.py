"""Describes the values of the program's own variables, whether or not they are in the state."""

import argparse
import functools
import itertools
import os
import random
import sys
import types
from collections import deque
from collections.abc import Iterator
from typing import Any

import numpy as np
import xxhash

from tideover.library_directories import INSTALLATION_DIRECTORY_NAMES
from tideover.rank.state.swaps import (
    MAX_ITEM_COUNT,
    MAX_VARIABLE_COUNT,
    is_program_module,
    iterate_variables,
)
from tideover.rank.verification.messages import DIGEST_SEPARATOR

MAX_VALUE_LENGTH = 40
_SCALAR_TYPES = (bool, int, float, complex, str, bytes, bytearray, np.generic, itertools.count)
_CONTAINER_TYPES = (dict, list, tuple, deque, set)


def describe_variables(advance: object, state: object) -> dict[str, str]:
    """Return a text for each reachable value, by the expression that names it.

    Installed libraries are left out, since their caches and counters change without any effect.
    """
    main_globals = vars(sys.modules["__main__"])
    pending = deque([("state", state), ("", main_globals), ("advance", advance)])
    descriptions: dict[str, str] = {}
    visited: dict[int, tuple[object, str | None]] = {}
    for _ in range(MAX_VARIABLE_COUNT):
        if not pending:
            break
        name, value = pending.popleft()
        if id(value) not in visited:
            visited[id(value)] = value, _describe_value(value)
            pending += itertools.islice(_iterate_own_variables(name, value), MAX_ITEM_COUNT)
        description = visited[id(value)][1]
        if name and description is not None:
            while name in descriptions:  # Two modules or functions use the same name.
                name += "'"
            descriptions[name] = description
    return descriptions


def _iterate_own_variables(name: str, value: Any) -> Iterator[tuple[str, object]]:
    kind = type(value)
    children = iterate_variables(name, value)
    if kind is types.ModuleType:
        module_name = value.__name__
    elif kind is types.FunctionType:
        module_name = value.__module__
        children = itertools.chain(children, _iterate_attributes(name, value))
    elif kind is types.GeneratorType and (frame := value.gi_frame):
        module_name = frame.f_globals.get("__name__")
        children = ((f"{name}.{key}", item) for key, item in dict(frame.f_locals).items())
    elif kind is argparse.Namespace:
        module_name, children = "__main__", _iterate_attributes(name, value)
    elif issubclass(kind, type):
        module_name = value.__module__
        children = _iterate_attributes(name, value)
    elif issubclass(kind, _CONTAINER_TYPES) or kind.__module__ in sys.stdlib_module_names:
        module_name = "__main__"
    else:
        module_name = kind.__module__
        children = itertools.chain(children, [(kind.__name__, kind)])
    if is_program_module(module_name) and not _is_installed(module_name):
        for child_name, child in children:
            is_special = child_name.endswith("__") and type(child) is not tuple
            if not is_special or kind is types.MethodType:
                yield child_name, child


def _iterate_attributes(name: str, value: object) -> Iterator[tuple[str, object]]:
    return ((f"{name}.{key}", item) for key, item in vars(value).items())


@functools.cache
def _is_installed(module_name: str) -> bool:
    """Return whether the module is a library's. The main module's package never is."""
    main_package = (sys.modules["__main__"].__package__ or "").partition(".")[0]
    if module_name.partition(".")[0] in ("__main__", main_package):
        return False
    path = getattr(sys.modules.get(module_name), "__file__", None)
    return path is None or not INSTALLATION_DIRECTORY_NAMES.isdisjoint(path.split(os.sep))


def _describe_value(value: Any) -> str | None:
    kind = type(value)
    if issubclass(kind, np.ndarray) and not value.dtype.hasobject:
        data = np.ascontiguousarray(value).reshape(-1).view(np.uint8).data if value.nbytes else b""
        return _describe_bytes(f"an array of shape {value.shape}", data)
    if issubclass(kind, _CONTAINER_TYPES):
        return f"a {kind.__name__} of length {len(value)}"
    if kind is np.random.Generator:
        return _describe_digest("a generator", value.bit_generator.state)
    if kind is np.random.RandomState:
        return _describe_digest("a generator", value.get_state(legacy=False))
    if kind is random.Random:
        return _describe_digest("a generator", value.getstate())
    if value is None or issubclass(kind, _SCALAR_TYPES):
        text = hex(value) if kind is int and value.bit_length() > 64 else repr(value)
        return text if len(text) <= MAX_VALUE_LENGTH else _describe_digest("a long value", text)
    return None


def _describe_digest(noun: str, value: object) -> str:
    return _describe_bytes(noun, str(value).encode(errors="backslashreplace"))


def _describe_bytes(noun: str, data: bytes | memoryview) -> str:
    return f"{noun}{DIGEST_SEPARATOR}{xxhash.xxh3_64_hexdigest(data)}"
