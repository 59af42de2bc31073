"""The warnings that a process has shown, and that Python's default filter therefore omits."""

import ast
import contextlib
import sys
import types
import warnings
from collections.abc import Iterator
from typing import Any

_REGISTRY_NAME = "__warningregistry__"


def read_shown_warnings() -> dict[str, list[Any]]:
    """Return the text, the category's module and name, and the line of each, by module."""
    version, shown = _get_filter_version(), {}
    for name, module in list(sys.modules.items()):
        registry = vars(module).get(_REGISTRY_NAME) if type(module) is types.ModuleType else None
        if registry and registry.get("version") == version:
            keys = (key for key in registry if type(key) is tuple and len(key) == 3)
            shown[name] = [
                [ascii(text), kind.__module__, kind.__qualname__, line] for text, kind, line in keys
            ]
    return {name: entries for name, entries in shown.items() if entries}


def assign_shown_warnings(module_name: str, entries: list[Any] | None) -> None:
    """Invert an item of `read_shown_warnings`, as far as this process has the modules."""
    if module_name not in sys.modules:
        return
    registry: dict[Any, Any] = {"version": _get_filter_version()}
    for text, category_module, category_name, line in entries or ():
        kind: Any = sys.modules.get(category_module)
        registry[ast.literal_eval(text), getattr(kind, category_name, Warning), line] = True
    vars(sys.modules[module_name])[_REGISTRY_NAME] = registry


def _get_filter_version() -> int:
    """A registry of another version is void. Only an ignored warning reveals the current one."""
    registry: dict[Any, Any] = {}
    with ignore_warnings():
        warnings.warn_explicit("", Warning, "", 0, registry=registry)
    return int(registry["version"])


@contextlib.contextmanager
def ignore_warnings() -> Iterator[Any]:
    """Yield the filters. After `warnings.catch_warnings`, earlier warnings would be shown again."""
    filters = warnings.filters
    warnings.filters = [("ignore", None, Warning, None, 0)]
    try:
        yield filters
    finally:
        warnings.filters = filters
