"""Keeps the program's `cache=True` functions from loading code that another run has compiled.

numba checks only a function's own file, although the code contains the values of all its globals.
So a node's cache may be stale, and differ from another node's.
"""

import os
import sys
from pathlib import Path
from typing import Any

from tideover.rank.variables import is_installed


def isolate_numba_cache(directory: Path) -> None:
    """Cache the functions of the program's own modules in the new `directory`."""
    if "numba" not in sys.modules:  # The agent imports it if the program's source does.
        return
    from numba.core import caching

    class Locator(caching._CacheLocator):  # type: ignore[misc]
        def __init__(self, function: Any, path: str) -> None:
            self._py_file, self._line_number = path, function.__code__.co_firstlineno

        def get_cache_path(self) -> str:
            return str(directory / self.get_suitable_cache_subpath(self._py_file))

        def get_source_stamp(self) -> int:
            return 0

        def get_disambiguator(self) -> str:
            return str(self._line_number)

        @classmethod
        def from_function(cls, function: Any, path: str) -> "Locator | None":
            module = function.__module__
            is_library = module.startswith("tideover.") or is_installed(module)
            return cls(function, path) if os.path.exists(path) and not is_library else None

    caching.CacheImpl._locator_classes.insert(0, Locator)
