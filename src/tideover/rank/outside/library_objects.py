"""Tells the objects of libraries whose data is all in Python attributes from all others."""

import array
import datetime
import enum
import gc
import importlib
import io
import itertools
import random
import re
import sys
import threading
import types
from collections import deque
from collections.abc import Callable, Container
from pathlib import PurePath
from typing import Any

import numpy as np

from tideover.errors import CorruptDataError

# Their objects are large graphs of caches, or an adapter saves them.
_EXCLUDED_PACKAGES = frozenset(("logging", "matplotlib", "pandas", "tideover", "veros", "xarray"))
# Their objects describe threads, processes and connections.
_EXCLUDED_PACKAGES |= {"asyncio", "concurrent", "multiprocessing", "queue", "threading"}
# A loaded library caches its functions as attributes, at their first use.
_EXCLUDED_PACKAGES |= {"ctypes"}
_LEAF_TYPES = (
    *(type(None), bool, int, float, complex, str, bytes, range, slice, re.Pattern, property),
    *(type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType, types.MethodType),
    *(np.ndarray, np.generic, np.dtype, np.ufunc, np.random.Generator, np.random.RandomState),
    *(type(threading.Lock()), type(threading.RLock()), datetime.date, datetime.timedelta),
    *(PurePath, enum.Enum, array.array, bytearray, io.BytesIO, io.StringIO, random.Random),
    itertools.count,
)
_STANDARD_DATA_CLASSES = ("logging.LogRecord", "subprocess.CompletedProcess")
_CONTAINER_TYPES = (dict, list, tuple, set, frozenset, deque)
_HEAP_TYPE_FLAG, _IMMUTABLE_TYPE_FLAG = 1 << 9, 1 << 8


def is_transparent(root: Any, is_own_module: Callable[[object], bool]) -> bool:
    """Return whether `root` reaches only data, code and instances of Python classes.

    The attributes of any other object may describe native memory, which a restore would not change.
    """
    if not has_only_attributes(type(root)):
        return False
    members, visited_ids = [root], {id(root)}
    for value in members:  # The list grows.
        kind = type(value)
        if issubclass(kind, _LEAF_TYPES) or is_own_module(kind.__module__):
            continue
        if not (issubclass(kind, _CONTAINER_TYPES) or has_only_attributes(kind)):
            if callable(value) or kind.__name__ == "SuperLU":  # Neither changes.
                continue
            return False
        for item in gc.get_referents(value):
            if id(item) not in visited_ids and not issubclass(type(item), _LEAF_TYPES):
                visited_ids.add(id(item))
                members.append(item)
    return True


def has_only_attributes(kind: type) -> bool:
    """Return whether `kind` and its bases are written in Python, and release no resource."""
    packages = (str(parent.__module__).partition(".")[0] for parent in kind.__mro__)
    has_resource = hasattr(kind, "close") and not kind.__module__.startswith("zarr.")
    return is_python_class(kind) and not has_resource and _EXCLUDED_PACKAGES.isdisjoint(packages)


def is_data_class(kind: type) -> bool:
    """Return whether a library's class can be found by its name, and built from attributes."""
    module_name = str(kind.__module__)
    if _search_class(module_name, kind.__qualname__) is not kind:
        return False
    if (package := module_name.partition(".")[0]) in sys.stdlib_module_names:
        return f"{module_name}.{kind.__name__}" in _STANDARD_DATA_CLASSES
    return has_only_attributes(kind) or (package == "xarray" and is_python_class(kind))


def find_data_class(module_name: str, qualified_name: str, packages: Container[str]) -> Any:
    """Return the class that a checkpoint names. Only a module of `packages` is imported."""
    if module_name.partition(".")[0] in packages and "__main__" not in module_name:
        importlib.import_module(module_name)
    kind = _search_class(module_name, qualified_name)
    if not (isinstance(kind, type) and is_data_class(kind)):
        raise CorruptDataError(f"a checkpoint must not name {module_name}.{qualified_name}")
    return kind


def _search_class(module_name: str, qualified_name: str) -> Any:
    found = sys.modules.get(module_name)
    for name in qualified_name.split("."):
        found = getattr(found, name, None)
    return found


def is_python_class(kind: type) -> bool:
    return (
        not hasattr(kind, "__del__")
        and all(
            parent.__flags__ & (_HEAP_TYPE_FLAG | _IMMUTABLE_TYPE_FLAG) == _HEAP_TYPE_FLAG
            and not isinstance(vars(parent).get("__init__"), types.WrapperDescriptorType)
            and not isinstance(vars(parent).get("__new__"), types.BuiltinFunctionType)
            for parent in kind.__mro__[:-1]
        )
        and kind is not object
    )
