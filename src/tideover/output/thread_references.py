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
import logging
import os
import re
import sys
import textwrap
import threading
import types
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path, PosixPath
from typing import Any

import numpy as np
import psutil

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
_SCALAR_TYPES = (bytes, float, int, np.number, PosixPath, str, types.NoneType)
_CONSTANT_TYPES = (
    logging.Logger,
    psutil.Process,
    type,
    types.CellType,
    types.MethodDescriptorType,
)
# With such a name, code can get a request from the kernel, or from a computed attribute.
_INPUT_PREFIXES = (
    *("access", "exists", "fromfile", "fstat", "getattr", "getmtime", "getsize", "glob", "iglob"),
    *("is_dir", "is_file", "isdir", "isfile", "iterdir", "listdir", "load", "poll", "pread"),
    *("read", "recv", "rglob", "scandir", "select", "st_", "vars", "wait", "walk"),
)
_READING_METHOD_NAMES = [
    f"__{name}__" for name in ("bool", "call", "contains", "getattr", "getitem", "iter", "len")
]
_MAX_VALUE_COUNT = 10_000


def writes_on_request(frames: Iterable[types.FrameType], directory: Path) -> bool:
    """Return whether the code of `frames` has a condition, and can write below `directory`.

    Without a condition it writes in every iteration, like a heartbeat. Without a variable that a
    step can set it is a watchdog.
    """
    own_frames = [frame for frame in frames if is_own_code(frame.f_code)]
    values = list(_iterate_values(own_frames, lambda function: is_own_code(function.__code__)))
    has_condition = any(type(item) is types.CodeType and _has_condition(item) for item in values)
    has_output = has_condition and any(_is_output(item, directory) for item in values)
    return has_output and any(map(_may_hold_request, values))


def describe_thread_state(frames: list[types.FrameType]) -> list[object] | None:
    """Return the position and the values of `frames`, or None if a value can change unseen."""
    descriptions = list(map(_describe_value, _iterate_values(frames, _is_program_function)))
    if len(descriptions) >= _MAX_VALUE_COUNT or None in descriptions:
        return None
    return [*(frame.f_lasti for frame in frames), *descriptions]


def _describe_value(value: Any) -> object:
    kind = type(value)
    if issubclass(kind, _SCALAR_TYPES):
        return repr(value)
    if kind in (collections.deque, dict, list, set, tuple) and len(value) < _MAX_VALUE_COUNT:
        items = [*value, *value.values()] if kind is dict else list(value)
        return repr(items) if all(issubclass(type(item), _SCALAR_TYPES) for item in items) else None
    if kind is threading.Event:
        return value.is_set()
    if kind in (types.MethodType, types.BuiltinFunctionType):
        return _describe_value(value.__self__)
    if kind is types.CodeType:
        is_complete = not any(name.startswith(_INPUT_PREFIXES) for name in _list_names(value))
    elif kind in _FILE_TYPES:
        is_complete = False
        with contextlib.suppress(ValueError):  # It is closed.
            is_complete = not value.readable()
    elif kind is types.ModuleType:
        is_standard = value.__name__.partition(".")[0] in sys.stdlib_module_names
        is_complete = is_standard or str(vars(value).get("__file__")).endswith(".py")
    elif kind is types.FunctionType:  # `_iterate_values` does not follow a library's wrapper.
        is_complete = _is_program_function(value) or not value.__closure__
    else:
        is_complete = issubclass(kind, _CONSTANT_TYPES) or all(map(_is_plain_class, kind.__mro__))
    return id(value) if is_complete else None


def _is_program_function(function: types.FunctionType) -> bool:
    package = str(function.__globals__.get("__name__")).partition(".")[0]
    return package not in sys.stdlib_module_names and is_own_code(function.__code__)


def _is_plain_class(kind: type) -> bool:
    """Return whether code can read its instances only through the attributes that it names."""
    if kind in (*argparse.Namespace.__mro__, threading.Thread, types.SimpleNamespace):
        return True
    path = getattr(sys.modules.get(kind.__module__), "__file__", None) or ""
    is_own = path.endswith(".py") and INSTALLATION_DIRECTORY_NAMES.isdisjoint(Path(path).parts)
    is_standard = kind.__module__.partition(".")[0] in (*sys.stdlib_module_names, "tideover")
    return is_own and not is_standard and vars(kind).keys().isdisjoint(_READING_METHOD_NAMES)


def is_own_code(code: types.CodeType) -> bool:
    """Return whether `code` is no library's."""
    return INSTALLATION_DIRECTORY_NAMES.isdisjoint(Path(code.co_filename).parts)


def _iterate_values(
    frames: list[types.FrameType], is_followed: Callable[[types.FunctionType], bool]
) -> Iterator[object]:
    """Yield the program's code, and the variables, attributes and items that it names."""
    pending: list[tuple[Any, frozenset[str]]] = []
    visited: dict[tuple[int, frozenset[str]], object] = {}

    def add_code(code: types.CodeType, namespace: dict[str, Any], values: list[object]) -> None:
        names = _list_names(code)
        pending.extend((item, names) for item in (code, *map(namespace.get, names), *values))

    for frame in frames:
        # A watchdog's measurement differs in every iteration, but its truth value does not.
        values = [
            bool(item) if _is_measurement(item) else item for item in list(frame.f_locals.values())
        ]
        add_code(frame.f_code, frame.f_globals, values)
    while pending and len(visited) < _MAX_VALUE_COUNT:
        value, names = pending.pop()
        if type(value) in (*_SCALAR_TYPES, bool):
            yield value
            continue
        is_method = type(value) is types.MethodType
        if (key := (hash(value) if is_method else id(value), names)) in visited:
            continue
        yield visited.setdefault(key, value)
        if type(function := value.__func__ if is_method else value) is types.FunctionType:
            if is_followed(function):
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


def _is_measurement(value: object) -> bool:
    package = str(type(value).__module__).partition(".")[0]
    is_record = issubclass(type(value), tuple) and package in ("os", "psutil", "resource", "shutil")
    return is_record or type(value) in (float, int)


@functools.cache
def _list_names(code: types.CodeType) -> frozenset[str]:
    children = (_list_names(item) for item in code.co_consts if type(item) is types.CodeType)
    keys = (item for item in code.co_consts if type(item) is str)
    return frozenset(code.co_names).union(keys, *children)


@functools.cache
def _has_condition(code: types.CodeType) -> bool:
    try:
        nodes = list(ast.walk(ast.parse(textwrap.dedent(inspect.getsource(code)))))
    except OSError:
        return False
    except SyntaxError:  # A string of several lines prevents the removal of the indentation.
        return True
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
    if value is logging or issubclass(kind, logging.Logger):
        logger = logging.root if value is logging else value
        handlers = list(map(vars, logger.handlers))
        targets = [item.get(name) for item in handlers for name in ("baseFilename", "stream")]
        targets.append(logger.parent if logger.propagate else None)
        return any(_is_output(item, directory) for item in targets)
    if kind in _FILE_TYPES:
        with contextlib.suppress(OSError, ValueError):
            path = os.readlink(f"/proc/self/fd/{value.fileno()}")
    elif kind in (str, bytes, PosixPath):
        path = os.fsdecode(value)
    is_opaque = issubclass(kind, _OPAQUE_WRITER_TYPES) or kind.__name__ == "fortran"
    return is_opaque or path.startswith(str(directory))
