"""Stops a library's writer that stays open with a part of its output file in memory.

No checkpoint holds that part, such as the page list of a PDF file, so a restore would lose it.
"""

import ctypes
import functools
import gc
import io
import logging
import os
import sys
import types
from collections import deque
from collections.abc import Callable, Iterator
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
_MEMORY_MODES = 0x8 | 0x8000  # NC_DISKLESS or NC_INMEMORY.
_MODULE_NAMES = {"h5py", "matplotlib.animation", "netCDF4"}


class LibraryWriters:
    """Every process of a rank has the writers that exist after step 0, as they are then."""

    def __init__(self, output_directory: Path) -> None:
        self._prefix = f"{output_directory.resolve()}/"
        self._writers: list[tuple[object, Any, str, object]] = []
        self._counters: list[tuple[Callable[[], object], str, object]] = []

    def finish_setup(self) -> None:
        """Call after step 0. Raise `ProgramError` for a writer whose state cannot be compared."""
        files = list_writable_files(self._prefix)
        paths = {file.descriptor: file.path for file in files if not file.is_append}
        objects = list_live_objects() if paths or _MODULE_NAMES & sys.modules.keys() else []
        self._counters = [(count, name, count()) for count, name in _iterate_counters(objects)]
        for path in _iterate_diskless_paths(objects):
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
        for count, name, initial_count in self._counters:
            if count() not in (None, initial_count):
                raise _create_error(name, "steps add records to its writer in memory")
        self._writers = [item for item in self._writers if not item[1].closed]
        for writer, _, path, description in self._writers:
            if _describe(vars(writer), set()) != description:
                raise _create_error(path, f"steps change its {_get_name(writer)}")

    def release_program(self) -> None:
        """Drop the references to the program's objects."""
        self._writers, self._counters = [], []


def _iterate_diskless_paths(objects: list[Any]) -> Iterator[str]:
    for dataset, mode in _iterate_datasets(objects):
        if mode & _PERSISTENT_MODE == _PERSISTENT_MODE:
            yield os.path.basename(dataset.filepath())
    file_type = getattr(sys.modules.get("h5py"), "File", None)
    for item in objects if file_type else ():
        is_writable = type(item) is file_type and item and item.mode != "r"
        if is_writable and item.driver == "core" and item.id.get_access_plist().get_fapl_core()[1]:
            yield os.path.basename(item.filename)


def _iterate_counters(objects: list[Any]) -> Iterator[tuple[Callable[[], object], str]]:
    """Yield the record count and name of each writer without a file. It is None once closed."""

    def count_records(dataset: Any) -> object:
        return list(map(len, dataset.dimensions.values())) if dataset.isopen() else None

    for dataset, mode in _iterate_datasets(objects):
        if mode & _MEMORY_MODES:
            yield functools.partial(count_records, dataset), os.path.basename(dataset.filepath())
    writer_type = getattr(sys.modules.get("matplotlib.animation"), "AbstractMovieWriter", None)
    for item in objects if writer_type else ():
        if writer_type in type(item).__mro__ and hasattr(item, "outfile"):
            # Each movie has a new list of frames.
            for frames in (value for value in vars(item).values() if type(value) is list):
                yield frames.__len__, os.path.basename(str(item.outfile))


def _iterate_datasets(objects: list[Any]) -> Iterator[tuple[Any, int]]:
    """Yield each open NetCDF dataset and its mode."""
    if (module := sys.modules.get("netCDF4._netCDF4")) is None:
        return
    library, model, mode = ctypes.CDLL(module.__file__), ctypes.c_int(), ctypes.c_int()
    for item in objects:
        if type(item) is module.Dataset and item.isopen():
            library.nc_inq_format_extended(item._grpid, ctypes.byref(model), ctypes.byref(mode))
            yield item, mode.value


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
