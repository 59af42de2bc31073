"""Lets the runtime act before and after the top level of each module that a step imports."""

import contextlib
import functools
import sys
import weakref
from collections.abc import Callable
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import ModuleType
from typing import Any

_Callback = Callable[[str], contextlib.AbstractContextManager[None]]


class ImportObserver:
    """A finder that runs each source file in the context that a callback returns for its module."""

    def __init__(self) -> None:
        self._get_callback: Callable[[], _Callback | None] = lambda: None

    def set_callback(self, method: _Callback) -> None:
        """Install this finder. It holds only a weak reference to `method`."""
        self._get_callback = weakref.WeakMethod(method)
        if self not in sys.meta_path:
            sys.meta_path.insert(sys.meta_path.index(PathFinder), self)

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        """Return the specification of the finders that follow, with an observed loader."""
        finders = sys.meta_path[sys.meta_path.index(self) + 1 :] if self in sys.meta_path else []
        for finder in finders:
            if hasattr(finder, "find_spec") and (found := finder.find_spec(name, path, target)):
                if type(loader := found.loader) is SourceFileLoader:
                    vars(loader)["exec_module"] = functools.partial(self._execute_module, loader)
                return found
        return None

    def _execute_module(self, loader: SourceFileLoader, module: ModuleType) -> None:
        del vars(loader)["exec_module"]
        callback = self._get_callback()
        with callback(loader.name) if callback else contextlib.nullcontext():
            loader.exec_module(module)


IMPORT_OBSERVER = ImportObserver()
