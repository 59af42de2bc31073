"""Gives a search's filter only values on which its evaluation runs none of the program's code."""

import inspect
import re
import sys
import types
from collections.abc import Sequence
from pathlib import Path, PosixPath
from typing import Any, NoReturn

import numpy as np

_SCALAR_TYPES = (bool, bytes, float, int, range, str, type(None), PosixPath, re.Pattern)
_LIBRARY_NAMES = frozenset(("fnmatch", "os", "pathlib", "posixpath", "re"))


class _OpaqueValue:
    """Any use except that of an attribute fails."""

    def _refuse_use(self, *_: object) -> NoReturn:
        raise TypeError("the filter uses an object of the program")

    __bool__ = __eq__ = __hash__ = __repr__ = _refuse_use


def isolate_value(value: Any, attribute_names: Sequence[str], depth: int = 3) -> object:
    """Return `value` if it is inert, or else a copy with the inert items and attributes."""
    kind = type(value)
    if kind in _SCALAR_TYPES or issubclass(kind, np.number) or _is_library_value(value):
        return value
    if depth and kind is dict:
        return {key: isolate_value(item, attribute_names, depth - 1) for key, item in value.items()}
    if depth and kind in (frozenset, list, set, tuple):
        return tuple(isolate_value(item, attribute_names, depth - 1) for item in value)
    result = _OpaqueValue()
    for name in attribute_names if depth else ():
        if (item := inspect.getattr_static(value, name, result)) is not result:
            setattr(result, name, isolate_value(item, attribute_names, depth - 1))
    return result


def _is_library_value(value: Any) -> bool:
    if type(value) is types.ModuleType:
        return value.__name__ in _LIBRARY_NAMES
    if type(value) is types.FunctionType:
        return value.__module__ in _LIBRARY_NAMES
    return value is Path or issubclass(type(value), sys.modules["mpi4py.MPI"].Comm)
