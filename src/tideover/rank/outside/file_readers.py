"""Saves NumPy's and SciPy's readers of an input file by its path."""

import importlib
import mmap
import os
import tempfile
from pathlib import Path
from typing import Any

import numpy as np

from tideover.output.open_files import list_writable_files
from tideover.state.memory import get_address

# The absolute path, and the relative one for a resume in another directory.
_Paths = tuple[str, str]


def is_input(path: str) -> bool:
    """Return whether `path` is a file that this process does not have open for writing."""
    return os.path.isfile(path) and not list_writable_files(os.path.realpath(path))


def split_reader(value: Any) -> tuple[str, tuple[Any, ...]] | None:
    """Return the name of one of `READER_BUILDERS` and its arguments, or None."""
    kind = type(value)
    if kind is np.lib.npyio.NpzFile and value.zip and (paths := _get_paths(value.zip.filename)):
        return None if value.allow_pickle else ("npz_file", (paths,))
    if kind is np.memmap and value.mode == "r" and (paths := _get_paths(value.filename)):
        start = value.offset - value.offset % mmap.ALLOCATIONGRANULARITY
        start += get_address(value) - get_address(np.frombuffer(value._mmap, np.uint8))
        return "mapped_array", (paths, np.empty(0, value.dtype), value.shape, start, value.strides)
    is_netcdf = (kind.__module__, kind.__name__) == ("scipy.io._netcdf", "netcdf_file")
    is_open = is_netcdf and value.mode == "r" and not value.fp.closed
    if is_open and (paths := _get_paths(value.filename)):
        return "scipy_netcdf_file", (paths, value.use_mmap, value.maskandscale)
    return None


def _get_paths(name: Any) -> _Paths | None:
    """Return None also for a temporary file, whose path differs between processes."""
    if not isinstance(name, str | Path) or not is_input(path := os.path.abspath(name)):
        return None
    is_temporary = Path(path).is_relative_to(tempfile.gettempdir())
    if is_temporary and not Path(path).is_relative_to(Path.cwd()):
        return None
    return path, os.path.relpath(path)


def _select_path(paths: _Paths) -> str:
    return next(filter(os.path.exists, paths), paths[0])


def _map_array(paths: _Paths, template: Any, shape: Any, start: int, strides: Any) -> Any:
    whole: Any = np.memmap(_select_path(paths), mode="r")
    array = np.ndarray.__new__(np.memmap, shape, template.dtype, whole._mmap, start, strides)
    vars(array).update(vars(whole))
    return array


def _open_netcdf_file(paths: _Paths, is_mapped: bool, is_scaled: bool) -> Any:
    open_file = importlib.import_module("scipy.io").netcdf_file
    return open_file(_select_path(paths), mmap=is_mapped, maskandscale=is_scaled)


READER_BUILDERS: dict[str, Any] = {
    "mapped_array": _map_array,
    "npz_file": lambda paths: np.load(_select_path(paths)),
    "scipy_netcdf_file": _open_netcdf_file,
}
