"""Stops a library's writer that stays open with a part of its output file in memory.

No checkpoint holds that part, such as the page list of a PDF file, so a restore would lose it.
"""

import ctypes
import gc
import io
import logging
import os
import sys
import types
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from tideover.errors import ProgramError
from tideover.live_objects import list_live_objects
from tideover.output.open_files import BUFFERED_TYPES, get_descriptor, list_writable_files
from tideover.rank.outside.search import is_own_module

# What these keep about a stream has no effect on its later bytes, or only on a progress display.
_STATELESS_PACKAGES = (sys.stdlib_module_names - {"_pickle", "pickle", "xml"}) | {
    "tideover",
    "tqdm",
}
_SCALAR_TYPES = (bool, bytes, int, str, type(None))
# NC_WRITE and NC_DISKLESS in netcdf.h. Such a dataset is written when it is closed.
_PERSISTENT_MODE = 0x1 | 0x8


class LibraryWriters:
    """Every process of a rank has the writers that exist after step 0, as they are then."""

    def __init__(self, output_directory: Path) -> None:
        self._prefix = f"{output_directory.resolve()}/"
        self._writers: list[tuple[object, Any, str, object]] = []

    def finish_setup(self) -> None:
        """Call after step 0. Raise `ProgramError` for a writer whose state cannot be compared."""
        files = list_writable_files(self._prefix)
        paths = {file.descriptor: file.path for file in files if not file.is_append}
        objects = list_live_objects() if paths or "netCDF4" in sys.modules else []
        for path in _iterate_diskless_paths(objects):
            raise _create_error(path, "NetCDF keeps a diskless dataset in memory")
        for stream in objects if paths else ():
            is_stream = issubclass(type(stream), (*BUFFERED_TYPES, io.FileIO))
            if is_stream and (path := paths.get(get_descriptor(stream) or -1, "")):
                for writer in _list_library_holders(stream):
                    if not hasattr(writer, "__dict__") or type(writer).__module__ == "_pickle":
                        raise _create_error(path, f"{_get_name(writer)} has state in native memory")
                    self._writers.append((writer, stream, path, _describe(vars(writer), set())))

    def check_writers(self) -> None:
        """Raise `ProgramError` if steps have changed a writer whose file is still open."""
        self._writers = [item for item in self._writers if not item[1].closed]
        for writer, _, path, description in self._writers:
            if _describe(vars(writer), set()) != description:
                raise _create_error(path, f"steps change its {_get_name(writer)}")

    def release_program(self) -> None:
        """Drop the references to the program's objects."""
        self._writers = []


def _iterate_diskless_paths(objects: list[Any]) -> Iterator[str]:
    if (module := sys.modules.get("netCDF4._netCDF4")) is None:
        return
    library, model, mode = ctypes.CDLL(module.__file__), ctypes.c_int(), ctypes.c_int()
    for item in objects:
        if type(item) is module.Dataset and item.isopen():
            library.nc_inq_format_extended(item._grpid, ctypes.byref(model), ctypes.byref(mode))
            if mode.value & _PERSISTENT_MODE == _PERSISTENT_MODE:
                yield os.path.basename(item.filepath())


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
    return referrers + gc.get_referrers(*(item for item in referrers if type(item) is dict))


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
