"""Tells when a step has imported a module, whose variables then have their initial values."""

import contextlib
import functools
import sys
import weakref
from collections.abc import Callable, Iterator
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import ModuleType
from typing import Any


class ImportObserver:
    """A finder that calls a method after each outermost import of a source file."""

    def __init__(self) -> None:
        self._get_callback: Callable[[], Callable[[], None] | None] = lambda: None
        self._depth = 0

    def set_callback(self, method: Callable[[], None]) -> None:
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

    @contextlib.contextmanager
    def combine_imports(self) -> Iterator[None]:
        """Make one callback for all imports in the block."""
        self._depth += 1
        try:
            yield
        finally:
            self._depth -= 1
        if not self._depth and (callback := self._get_callback()):
            callback()

    def _execute_module(self, loader: SourceFileLoader, module: ModuleType) -> None:
        del vars(loader)["exec_module"]
        with self.combine_imports():
            loader.exec_module(module)


IMPORT_OBSERVER = ImportObserver()
