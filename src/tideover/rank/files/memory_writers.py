"""Finds the libraries' writers that have no file, or write it only when they are closed."""

import ctypes
import functools
import gc
import io
import os
import pickle
import sys
from collections.abc import Callable, Iterator
from typing import Any

import xxhash

MODULE_NAMES = frozenset(("h5py", "matplotlib.animation", "netCDF4"))
# NC_WRITE, NC_DISKLESS and NC_INMEMORY in netcdf.h.
_WRITE, _DISKLESS, _IN_MEMORY = 0x1, 0x8, 0x8000
_PERMISSION_ERROR = -37  # NC_EPERM.
# A module, its class, and the attributes with the stream and with the amount written.
_ARCHIVES = (
    ("bz2", "BZ2File", "_fp", "_pos"),
    ("gzip", "GzipFile", "fileobj", "size"),
    ("lzma", "LZMAFile", "_fp", "_pos"),
    ("tarfile", "TarFile", "fileobj", "offset"),
    ("zipfile", "ZipFile", "fp", "start_dir"),
)

Version = Callable[[], object]
"""Returns a value that changes with a writer's contents, or None once it is closed."""


def iterate_diskless_paths(objects: list[Any]) -> Iterator[str]:
    """Yield the name of each file that is written when its writer among `objects` is closed."""
    for dataset, mode in _iterate_datasets(objects):
        if mode & _WRITE and mode & _DISKLESS:
            yield os.path.basename(dataset.filepath())
    for file in _iterate_hdf5_files(objects):
        if file.driver == "core" and file.id.get_access_plist().get_fapl_core()[1]:
            yield os.path.basename(file.filename)


def iterate_versions(objects: list[Any]) -> Iterator[tuple[Version, str]]:
    """Yield the version and name of each writer. `objects` are needed only for `MODULE_NAMES`."""
    for dataset, mode in _iterate_datasets(objects):
        if mode & (_DISKLESS | _IN_MEMORY):
            yield functools.partial(_hash_dataset, dataset), os.path.basename(dataset.filepath())
    for file in _iterate_hdf5_files(objects):
        yield functools.partial(_hash_hdf5_file, file), os.path.basename(file.filename)
    writer_type = getattr(sys.modules.get("matplotlib.animation"), "AbstractMovieWriter", None)
    for item in objects if writer_type else ():
        if writer_type in type(item).__mro__ and hasattr(item, "outfile"):
            # Each movie has a new list of frames.
            for frames in (value for value in vars(item).values() if type(value) is list):
                yield frames.__len__, os.path.basename(str(item.outfile))
    yield from _iterate_archives()


def _iterate_archives() -> Iterator[tuple[Version, str]]:
    kinds = {
        getattr(sys.modules[module], name): attributes
        for module, name, *attributes in _ARCHIVES
        if module in sys.modules
    }
    for item in gc.get_referrers(*kinds):
        stream_name, size_name = kinds.get(type(item), ("", ""))
        if (
            stream_name
            and type(vars(item).get(stream_name)) is io.BytesIO
            and vars(item).get("mode") != "r"
        ):
            for wrapper in gc.get_referrers(item):
                if type(wrapper) is io.TextIOWrapper and wrapper.writable():
                    # Its buffer would hide a write, and a flush would change the compressed bytes.
                    wrapper._CHUNK_SIZE = 1  # type: ignore[attr-defined]
            yield functools.partial(vars(item).get, size_name), f"<{type(item).__name__} in memory>"


def _iterate_datasets(objects: list[Any]) -> Iterator[tuple[Any, int]]:
    """Yield each writable NetCDF dataset and its mode."""
    if (module := sys.modules.get("netCDF4._netCDF4")) is None:
        return
    library, model, mode = ctypes.CDLL(module.__file__), ctypes.c_int(), ctypes.c_int()
    for item in objects:
        if type(item) is module.Dataset and item.isopen():
            library.nc_inq_format_extended(item._grpid, ctypes.byref(model), ctypes.byref(mode))
            # The mode of a dataset in memory lacks NC_WRITE. The invalid argument changes nothing.
            if library.nc_set_fill(item._grpid, -1, None) != _PERMISSION_ERROR:
                yield item, mode.value


def _iterate_hdf5_files(objects: list[Any]) -> Iterator[Any]:
    file_type = getattr(sys.modules.get("h5py"), "File", None)
    for item in objects if file_type else ():
        if (
            type(item) is file_type
            and item
            and item.mode != "r"
            and item.driver in ("core", "fileobj")
        ):
            yield item


def _hash_dataset(group: Any) -> object:
    if group.parent is None and not group.isopen():
        return None
    variables = [_hash_value(item[...]) for item in group.variables.values()]
    return variables, _hash_value(vars(group)), list(map(_hash_dataset, group.groups.values()))


def _hash_hdf5_file(file: Any) -> object:
    if not file:
        return None
    names = ["/"]
    file.visit(names.append)
    return [
        _hash_value((dict(item.attrs), item[()] if hasattr(item, "dtype") else None))
        for item in map(file.get, names)
    ]


class _ValuePickler(pickle.Pickler):
    def persistent_id(self, value: object) -> str | None:
        """HDF5's references cannot be pickled."""
        return "reference" if type(value).__module__ == "h5py.h5r" else None


def _hash_value(value: object) -> int:
    _ValuePickler(stream := io.BytesIO()).dump(value)
    return xxhash.xxh3_64_intdigest(stream.getbuffer())
