"""Stops a library's writer that stays open with a part of its output file in memory.

No checkpoint holds that part, such as the page list of a PDF file, so a restore would lose it.
"""

import gc
import io
import logging
import sys
import types
from collections import deque
from pathlib import Path
from typing import Any

from tideover.errors import ProgramError
from tideover.live_objects import list_live_objects
from tideover.output.open_files import BUFFERED_TYPES, get_descriptor, list_writable_files
from tideover.rank.files.memory_writers import (
    MODULE_NAMES,
    Version,
    iterate_diskless_paths,
    iterate_versions,
)
from tideover.rank.outside.search import is_own_module

# What these keep about a stream has no effect on its later bytes, or only on a progress display.
_STATELESS_PACKAGES = (sys.stdlib_module_names - {"_pickle", "pickle", "xml"}) | {
    "tideover",
    "tqdm",
}
_SCALAR_TYPES = (bool, bytes, int, str, type(None))


class LibraryWriters:
    """Every process of a rank has the writers that exist after step 0, as they are then."""

    def __init__(self, output_directory: Path) -> None:
        self._prefix = f"{output_directory.resolve()}/"
        self._writers: list[tuple[object, Any, str, object]] = []
        self._versions: list[tuple[Version, str, object]] = []

    def finish_setup(self) -> None:
        """Call after step 0. Raise `ProgramError` for a writer whose state cannot be compared."""
        files = list_writable_files(self._prefix)
        paths = {file.descriptor: file.path for file in files if not file.is_append}
        objects = list_live_objects() if paths or MODULE_NAMES & sys.modules.keys() else []
        self._versions = [(get, name, get()) for get, name in iterate_versions(objects)]
        for path in iterate_diskless_paths(objects):
            raise _create_error(path, "its library keeps all of it in memory")
        for stream in objects if paths else ():
            is_stream = issubclass(type(stream), (*BUFFERED_TYPES, io.FileIO))
            if is_stream and (path := paths.get(get_descriptor(stream) or -1, "")):
                for writer in _list_library_holders(stream):
                    if not hasattr(writer, "__dict__") or type(writer).__module__ == "_pickle":
                        raise _create_error(path, f"{_get_name(writer)} has state in native memory")
                    self._writers.append((writer, stream, path, _describe(vars(writer), set())))

    def check_writers(self) -> None:
        """Raise `ProgramError` if steps have changed a writer whose file is still open."""
        for get_version, name, initial_version in self._versions:
            if get_version() not in (None, initial_version):
                raise _create_error(name, "steps change its writer in memory")
        self._writers = [item for item in self._writers if not item[1].closed]
        for writer, _, path, description in self._writers:
            if _describe(vars(writer), set()) != description:
                raise _create_error(path, f"steps change its {_get_name(writer)}")

    def release_program(self) -> None:
        """Drop the references to the program's objects."""
        self._writers, self._versions = [], []


def _list_library_holders(stream: object) -> list[object]:
    """Omit those that the program saves, through `state_dict` or as a part of such an object."""
    methods = [item for item in gc.get_referrers(stream) if type(item) is types.BuiltinMethodType]
    return [
        holder
        for holder in _list_holders(stream, *methods)
        if not (
            type(holder).__module__.partition(".")[0] in _STATELESS_PACKAGES
            or is_own_module(type(holder).__module__)
            or isinstance(holder, logging.Handler)
            or any(hasattr(type(item), "state_dict") for item in (holder, *_list_holders(holder)))
        )
    ]


def _list_holders(*values: object) -> list[object]:
    """Return the objects that refer to one of `values`, directly or through their `__dict__`."""
    referrers = gc.get_referrers(*values)
    dictionaries = {id(item): item for item in referrers if type(item) is dict}
    owners = gc.get_referrers(*dictionaries.values())
    return referrers + [item for item in owners if id(getattr(item, "__dict__", 0)) in dictionaries]


def _describe(value: Any, visited_ids: set[int]) -> object:
    """Compare scalars and the built-in containers by value, and anything else by type."""
    if type(value) in _SCALAR_TYPES:
        return value
    if id(value) in visited_ids or not issubclass(type(value), (deque, dict, list, set, tuple)):
        return value.hex() if type(value) is float else type(value)
    items = value.values() if isinstance(value, dict) else value
    return [_describe(item, visited_ids | {id(value)}) for item in items]


def _get_name(writer: object) -> str:
    return f"{type(writer).__module__}.{type(writer).__qualname__}"


def _create_error(path: str, reason: str) -> ProgramError:
    return ProgramError(
        f"output file {path!r} is open for writing at a step boundary, and {reason}, which no "
        "checkpoint holds; close it within the step, or write it after job.run"
    )
