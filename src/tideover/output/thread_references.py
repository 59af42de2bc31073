"""Tells from the values that a thread's code names whether it writes output on request."""

import _csv
import argparse
import ast
import collections
import contextlib
import ctypes
import functools
import inspect
import io
import linecache
import os
import re
import sys
import textwrap
import threading
import types
from collections.abc import Iterable, Iterator
from pathlib import Path, PosixPath
from typing import Any

import numpy as np

from tideover.library_directories import INSTALLATION_DIRECTORY_NAMES

_FILE_TYPES = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.FileIO)
_OPAQUE_WRITER_TYPES = (ctypes.CDLL, vars(ctypes)["_CFuncPtr"], type(_csv.writer(io.StringIO())))
_CONTAINER_TYPES = (
    argparse.Namespace,
    collections.deque,
    dict,
    list,
    set,
    threading.Event,
    types.SimpleNamespace,
)
_MAX_VALUE_COUNT = 10_000


def writes_on_request(frames: Iterable[types.FrameType], directory: Path) -> bool:
    """Return whether the code of `frames` has a condition, and can write below `directory`.

    Without a condition it writes in every iteration, like a heartbeat. Without a variable that a
    step can set it is a watchdog.
    """
    values = list(_iterate_values([frame for frame in frames if is_own_code(frame.f_code)]))
    has_condition = any(type(item) is types.CodeType and _has_condition(item) for item in values)
    has_output = has_condition and any(_is_output(item, directory) for item in values)
    return has_output and any(map(_may_hold_request, values))


def is_own_code(code: types.CodeType) -> bool:
    """Return whether `code` is no library's."""
    return INSTALLATION_DIRECTORY_NAMES.isdisjoint(Path(code.co_filename).parts)


def _iterate_values(frames: list[types.FrameType]) -> Iterator[object]:
    """Yield the program's code, and the variables, attributes and items that it names."""
    pending: list[tuple[Any, frozenset[str]]] = []
    visited: dict[tuple[int, frozenset[str]], object] = {}

    def add_code(code: types.CodeType, namespace: dict[str, Any], values: list[object]) -> None:
        names = _list_names(code)
        pending.extend((item, names) for item in (code, *map(namespace.get, names), *values))

    for frame in frames:
        add_code(frame.f_code, frame.f_globals, list(frame.f_locals.values()))
    while pending and len(visited) < _MAX_VALUE_COUNT:
        value, names = pending.pop()
        is_method = type(value) is types.MethodType
        if (key := (hash(value) if is_method else id(value), names)) in visited:
            continue
        yield visited.setdefault(key, value)
        if type(function := value.__func__ if is_method else value) is types.FunctionType:
            if is_own_code(function.__code__):
                values = [*(function.__closure__ or ()), is_method and value.__self__]
                add_code(function.__code__, function.__globals__, values)
        elif type(value) is types.CellType:
            with contextlib.suppress(ValueError):  # The variable is not bound yet.
                pending.append((value.cell_contents, names))
        elif type(value) is dict:
            pending += [(value.get(name), names) for name in names]
        else:
            for item in (inspect.getattr_static(value, name, None) for name in names):
                is_function = type(item) is types.FunctionType
                pending.append((types.MethodType(item, value) if is_function else item, names))


@functools.cache
def _list_names(code: types.CodeType) -> frozenset[str]:
    children = (_list_names(item) for item in code.co_consts if type(item) is types.CodeType)
    keys = (item for item in code.co_consts if type(item) is str)
    return frozenset(code.co_names).union(keys, *children)


@functools.cache
def _has_condition(code: types.CodeType) -> bool:
    try:
        nodes = list(ast.walk(ast.parse(textwrap.dedent(inspect.getsource(code)))))
    except (OSError, SyntaxError):
        return False
    has_inner_loop = sum(isinstance(node, ast.While) for node in nodes) > 1
    return has_inner_loop or any(isinstance(node, (ast.For, ast.If, ast.Match)) for node in nodes)


def _may_hold_request(value: Any) -> bool:
    kind = type(value)
    if kind is types.CodeType:
        shared_names = _list_shared_names(value.co_filename)
        return not shared_names.isdisjoint((*value.co_names, *value.co_freevars))
    if kind is types.ModuleType:
        module_name = value.__name__
    else:
        module_name = str(getattr(value if issubclass(kind, type) else kind, "__module__", ""))
    module_path = getattr(sys.modules.get(module_name), "__file__", None)
    is_standard = module_name.partition(".")[0] in (*sys.stdlib_module_names, "tideover")
    if is_standard or not module_path:
        return issubclass(kind, _CONTAINER_TYPES) or "ctypes" in module_name
    return kind is np.ndarray or INSTALLATION_DIRECTORY_NAMES.isdisjoint(Path(module_path).parts)


@functools.cache
def _list_shared_names(path: str) -> frozenset[str]:
    """Return the names that the module `path` declares `global` or `nonlocal`."""
    declarations = re.findall(r"\b(?:global|nonlocal) ([\w, ]+)", "".join(linecache.getlines(path)))
    return frozenset(re.findall(r"\w+", " ".join(declarations)))


def _is_output(value: Any, directory: Path) -> bool:
    kind, path = type(value), ""
    if kind in _FILE_TYPES:
        with contextlib.suppress(OSError, ValueError):
            path = os.readlink(f"/proc/self/fd/{value.fileno()}")
    elif kind in (str, bytes, PosixPath):
        path = os.fsdecode(value)
    is_opaque = issubclass(kind, _OPAQUE_WRITER_TYPES) or kind.__name__ == "fortran"
    return is_opaque or path.startswith(str(directory))
