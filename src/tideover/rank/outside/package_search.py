"""Finds the variables of the installed packages that may be a part of the model.

Their source is not analysed, so nothing tells a cache's key from its value. A checkpoint therefore
holds all changed variables of a package, or none.
"""

import functools
import sys
import types
from collections import deque
from collections.abc import Iterator, Mapping, Set
from typing import Any

import numpy as np

from tideover.rank.libraries.loader import LibraryLoader
from tideover.rank.libraries.packages import find_model_packages
from tideover.rank.outside.holders import WHOLE, Namespace, create_content
from tideover.rank.outside.search import (
    SCALAR_TYPES,
    Search,
    is_attribute,
    is_own_module,
    list_members,
)
from tideover.state.encoder import has_state_dict


def get_package(value: Any) -> str:
    """Return the top-level package of a module, of a definition, or of a value's class."""
    if type(value) is types.ModuleType:
        name = value.__name__
    else:
        is_definition = issubclass(type(value), type | types.FunctionType)
        name = (value if is_definition else type(value)).__module__
    return str(name).partition(".")[0]


def add_package_variables(search: Search, state_ids: Set[int]) -> set[str]:
    """Extend `search` after its first walk, whose names stay valid. Return the packages."""
    packages = {
        name: modules
        for name, modules in find_model_packages()[0].items()
        if not any(map(_has_unsaved_memory, modules))
    }
    _add_assigned_attributes(search, packages)
    visited = {id(value): value for value in search.objects.values()}
    held_ids = {id(holder.owner) for holder in search.holders}
    for package, modules in packages.items():
        pending = deque[tuple[str, Any]]((f"package {item.__name__}", item) for item in modules)
        pending += (
            (name, value)
            for name, value in search.objects.items()
            if get_package(value) == package and not has_state_dict(value)
        )
        root_ids = {id(value) for _, value in pending} - held_ids
        while pending:
            name, value = pending.popleft()
            is_new = id(value) not in visited or id(value) in root_ids
            if type(value) in SCALAR_TYPES or id(value) in state_ids or not is_new:
                continue
            if get_package(value) in packages.keys() - {package} and not _is_instance(value):
                continue
            root_ids.discard(id(value))
            if id(value) not in visited:
                visited[id(value)] = value
                while name in search.objects:
                    name += "'"
                search.objects[name], search.identifiers[name] = value, package
            holder_count = len(search.holders)
            pending += _visit(search, name, value, packages)
            for holder in search.holders[holder_count:]:
                holder.library_name = holder.package = package
    return set(packages)


def _add_assigned_attributes(search: Search, packages: Mapping[str, object]) -> None:
    """Track what the program itself assigns in other modules. The runtime restores `sys`."""
    for name, value in search.objects.items():
        keys = search.usage.assigned_attributes.get(search.identifiers[name])
        is_module = type(value) is types.ModuleType and value is not sys
        if (
            keys
            and is_module
            and not (is_own_module(value.__name__) or get_package(value) in packages)
        ):
            holder = Namespace(name, search.identifiers[name], value, keys.__contains__)
            holder.library_name = holder.package = value.__name__
            search.holders.append(holder)


def _visit(
    search: Search, name: str, value: Any, packages: Mapping[str, object]
) -> Iterator[tuple[str, Any]]:
    """Add the holders of `value`, and yield what it refers to."""
    kind = type(value)
    if issubclass(kind, np.ndarray):
        yield from ((key, item) for key, _, item in search.visit_array(name, "", value))
        return
    if content := create_content(name, "", value):
        search.holders.append(content)
        if kind is types.CellType:
            yield from ((f"{name}\0", item) for item in content.read(WHOLE))
    if get_package(value) in packages:
        is_function = kind is types.FunctionType
        if not is_function or vars(value):
            is_tracked = (
                functools.partial(_is_variable, value) if kind is types.ModuleType else None
            )
            search.holders.append(holder := Namespace(name, "", value, is_tracked or is_attribute))
            yield from ((f"{name}.{key}", item) for key, item in holder.list_items())
        if is_function:
            cells = zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
            yield from ((f"{name}.{key}", cell) for key, cell in cells)
            yield f"{name}.__defaults__", value.__defaults__
            yield f"{name}.__kwdefaults__", value.__kwdefaults__
    elif kind is types.SimpleNamespace:
        search.holders.append(holder := Namespace(name, "", value, is_attribute))
        yield from ((f"{name}.{key}", item) for key, item in holder.list_items())
    yield from list_members(name, value)


def _is_variable(module: types.ModuleType, key: str) -> bool:
    """An import in a step binds a submodule, which is no change of the package."""
    return is_attribute(key) and f"{module.__name__}.{key}" not in sys.modules


def _is_instance(value: Any) -> bool:
    return not issubclass(type(value), type | types.FunctionType | types.ModuleType)


def _has_unsaved_memory(module: types.ModuleType) -> bool:
    """A variable such as `is_initialized` may describe the memory of an extension module."""
    path, loader = vars(module)["__file__"], LibraryLoader.current
    return path.endswith(".so") and not (loader and any(i.path == path for i in loader.libraries))
