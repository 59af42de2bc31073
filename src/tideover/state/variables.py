"""Walks the program's variables, and tells its modules from those of libraries and the runtime."""

import argparse
import contextlib
import functools
import glob
import itertools
import os
import sys
import types
from collections import deque
from collections.abc import Iterator
from typing import Any

from tideover.library_directories import INSTALLATION_DIRECTORY_NAMES

# Bound the search in programs with large object graphs. It visits the nearest variables first.
MAX_VARIABLE_COUNT = 50_000
MAX_ITEM_COUNT = 1000
CONTAINER_TYPES = (dict, list, tuple, deque, set)
_LIBRARIES = sys.stdlib_module_names | {"llvmlite", "numba", "numpy", "scipy"}
_PROGRAM_PACKAGES = ("tideover.examples", "tideover.veros")


def walk_own_variables(advance: object, state: object) -> Iterator[tuple[str, object]]:
    """Yield each reachable value with an expression that names it, nearest first.

    Installed libraries are left out, since their caches and counters change without any effect.
    """
    main_globals = vars(sys.modules["__main__"])
    pending = deque([("state", state), ("", main_globals), ("advance", advance)])
    visited: dict[int, object] = {}
    named_values: dict[str, object] = {}
    for _ in range(MAX_VARIABLE_COUNT):
        if not pending:
            break
        name, value = pending.popleft()
        if id(value) not in visited:
            visited[id(value)] = value
            pending += itertools.islice(_iterate_own_variables(name, value), MAX_ITEM_COUNT)
        # Two modules or functions may use the same name.
        while name and named_values.setdefault(name, value) is not value:
            name += "'"
        yield name, value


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
    elif issubclass(kind, CONTAINER_TYPES) or kind.__module__ in sys.stdlib_module_names:
        module_name = "__main__"
    else:
        module_name = kind.__module__
        children = itertools.chain(children, [(kind.__name__, kind)])
    if is_program_module(module_name) and not is_installed(module_name):
        for child_name, child in children:
            is_special = child_name.endswith("__") and type(child) is not tuple
            if not is_special or kind is types.MethodType:
                yield child_name, child


def _iterate_attributes(name: str, value: object) -> Iterator[tuple[str, object]]:
    return ((f"{name}.{key}", item) for key, item in vars(value).items())


def iterate_variables(name: str, value: Any) -> Iterator[tuple[str, object]]:
    """Yield what `value` refers to, without running any of the program's code."""
    kind = type(value)
    if issubclass(kind, dict):
        for key, item in dict.items(value):
            if type(key) in (str, int) and key != "__builtins__":
                yield f"{name}[{key!r}]" if name else str(key), item
    elif kind in (list, tuple, deque):
        yield from ((f"{name}[{index}]", item) for index, item in enumerate(value))
    elif kind is types.MethodType:
        yield from ((f"{name}.__self__", value.__self__), (name, value.__func__))
    elif kind is functools.partial:
        yield from ((name, value.func), (f"{name}.args", value.args), (name, value.keywords))
    elif kind is types.FunctionType:
        if is_program_module(value.__module__):
            for variable, cell in zip(
                value.__code__.co_freevars, value.__closure__ or (), strict=True
            ):
                with contextlib.suppress(ValueError):  # The variable is not bound yet.
                    yield variable, cell.cell_contents
            yield f"{name}.__defaults__", value.__defaults__
            yield "", value.__globals__  # Without a name, so that its keys read as variables.
    elif kind is types.ModuleType:
        if is_program_module(value.__name__):
            yield from ((f"{name}.{key}", item) for key, item in vars(value).items())
    elif kind is types.SimpleNamespace or is_program_module(kind.__module__):
        with contextlib.suppress(AttributeError):
            attributes = object.__getattribute__(value, "__dict__")
            yield from ((f"{name}.{key}", item) for key, item in attributes.items())
        for parent in kind.__mro__:
            for key, member in vars(parent).items():
                if type(member) is types.MemberDescriptorType and key != "__dict__":
                    with contextlib.suppress(AttributeError):  # The slot is empty.
                        yield f"{name}.{key}", member.__get__(value)


def is_program_module(name: object) -> bool:
    """Return whether `name` is neither the runtime's module nor a known library's."""
    return (
        isinstance(name, str)
        and name.partition(".")[0] not in _LIBRARIES
        and (name.partition(".")[0] != "tideover" or name.startswith(_PROGRAM_PACKAGES))
    )


@functools.cache
def is_installed(module_name: str) -> bool:
    """Return whether the module is a library's. The main module's package never is."""
    main_package = (sys.modules["__main__"].__package__ or "").partition(".")[0]
    if module_name.partition(".")[0] in ("__main__", main_package):
        return False
    path = getattr(sys.modules.get(module_name), "__file__", None)
    if path is None or not INSTALLATION_DIRECTORY_NAMES.isdisjoint(path.split(os.sep)):
        return True
    return _has_distribution(module_name.partition(".")[0])


@functools.cache
def _has_distribution(package: str) -> bool:
    """Return whether an installer has put `package` in its directory, as `pip --target` does."""
    directories = getattr(sys.modules.get(package), "__path__", ())
    return any(glob.glob(f"{glob.escape(directory)}-*.dist-info") for directory in directories)
