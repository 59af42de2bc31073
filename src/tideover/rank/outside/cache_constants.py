"""Finds the constants from which steps fill a hand-written cache, for `--restart-from`."""

import ast
import os
import tempfile
import types
from collections.abc import Iterator
from pathlib import Path, PurePath
from typing import Any

import numpy as np

from tideover.rank.outside.caches import Guard, StepCode
from tideover.rank.outside.holders import WHOLE, Holder, Namespace, Variable, format_name
from tideover.rank.outside.syntax import get_identifier
from tideover.state.value_digests import compute_value_digest

_DATA_PACKAGES = ("numpy", "pandas", "scipy", "xarray")
_MAX_DEPTH = 4


def has_numeric_data(value: Any, depth: int = 0) -> bool:
    """Return whether `value` is a number or an array, or has one among its last items."""
    kind = type(value)
    if kind in (dict, list, tuple):
        items = zip(range(16), reversed(value.values() if kind is dict else value), strict=False)
        return depth < _MAX_DEPTH and any(has_numeric_data(x, depth + 1) for _, x in items)
    return kind in (int, float, complex) or str(kind.__module__).partition(".")[0] in _DATA_PACKAGES


def list_cache_guards(identifier: str, code: StepCode) -> list[Guard]:
    """Return the blocks that fill `identifier` once per key."""
    if identifier in code.accumulated:
        return []
    guards = [
        guard
        for guard in (code.list_guards(identifier) if identifier in code.assigned else ())
        if guard.statement in code.step_nodes and not guard.has_inequality
        if identifier in guard.assigned and not guard.tested.isdisjoint(guard.assigned)
    ]
    guards += _list_setdefault_guards(identifier, code)
    guards += (
        guard
        for guard in code.list_property_guards(identifier)
        if "cached_property" in map(get_identifier, guard.function.decorator_list)
    )
    return [guard for guard in guards if guard.is_repeatable]


def _list_setdefault_guards(identifier: str, code: StepCode) -> Iterator[Guard]:
    for function in code.definitions if identifier in code.memoized else ():
        for node in ast.walk(function):
            match node:
                case ast.Call(ast.Attribute(owner, "setdefault"), [key, value]) if (
                    get_identifier(owner) == identifier and node in code.step_nodes
                ):
                    test = ast.Compare(key, [ast.NotIn()], [owner])
                    target = ast.Subscript(owner, key, ast.Store())
                    block: list[ast.stmt] = [ast.Assign([target], value)]
                    yield Guard(code, function, ast.If(test, block, []), block)


def compute_constant_digests(
    names: set[str], excluded_names: set[str], holders: list[Holder], output_directory: Path
) -> dict[str, int]:
    """Hash the numbers and texts that `names` had after step 0.

    The result includes unrelated variables with these identifiers, which `CacheReads` excludes.
    """
    digests = {}
    for holder in holders:
        if holder.package or type(holder.owner) is np.ndarray:
            continue
        variable, items = Variable(holder, WHOLE), list[tuple[str, Any]]()
        if isinstance(holder, Namespace):
            is_module = issubclass(type(holder.owner), types.ModuleType)
            if is_module or holder.identifier in names or "self" in names:
                items = holder.list_items()
        elif type(holder.owner) is types.CellType:
            items = [(holder.identifier, x) for x in holder.get_initial(WHOLE)]
        elif variable.has_items and type(holder.owner) is dict:
            content = holder.get_initial(WHOLE)
            pairs = zip(content[::2], content[1::2], strict=True)
            items = [(key, x) for key, x in pairs if type(key) is str]
        for key, value in items:
            is_input = key in names and key not in excluded_names
            if is_input and (constant := _normalize_constant(value, output_directory)) is not None:
                digests[format_constant_name(holder, key)] = compute_value_digest(constant)
    return digests


def format_constant_name(holder: Holder, key: str) -> str:
    """Return the expression for an attribute, a closure's variable or an item of a dict."""
    if isinstance(holder, Namespace):
        return format_name(f"{holder.name}.{key}")
    is_cell = type(holder.owner) is types.CellType
    return format_name(holder.name if is_cell else f"{holder.name}[{key!r}]")


def _normalize_constant(value: Any, output_directory: Path) -> Any:
    """Return None for another type. Of a path, return the file name, since files may move."""
    if issubclass(type(value), str | PurePath):
        text = os.fspath(value)
        name = os.path.basename(text)
        is_directory = (name != text or issubclass(type(value), PurePath)) and "." not in name
        is_temporary = name.startswith(tempfile.gettempprefix())
        return None if is_directory or is_temporary or str(output_directory) in text else name
    is_number = type(value) in (bool, int, float, complex) or issubclass(type(value), np.number)
    return value if is_number else None
