"""The state of a library's object that neither its attributes nor its items show.

The results may depend on addresses, so they are only compared within one process.
"""

import contextlib
import ctypes
import io
import marshal
import mmap
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import xxhash

from tideover.state.format import Array
from tideover.state.memory import get_address
from tideover.support import procfs

_IMMUTABLE_TYPE_FLAG, _HEAP_TYPE_FLAG = 1 << 8, 1 << 9
_POINTER_BYTES = ctypes.sizeof(ctypes.c_void_p)
# The kernel's names of shared mappings whose pages an image has. A restore keeps st_dev
# constant, but not the devices of /proc/self/maps.
SAVED_FILE_PREFIXES = (b"/dev/shm/", b"/memfd:", b"/dev/zero", b"/SYSV")
STREAM_LAYERS = (io.TextIOWrapper, io.BufferedReader, io.BufferedWriter, io.BufferedRandom)
# What pandas' indexes and arrays consist of. Their other attributes are caches that a read fills.
_PANDAS_FIELDS = """_range _ndarray _data _mask _codes _levels _name _names _left _right _pa_array
    _sparse_values _dtype _categories""".split()  # noqa: SIM905


def get_inner_stream(stream: Any) -> Any:
    """Return the stream directly below one of `STREAM_LAYERS`, or None if it is detached."""
    name = "buffer" if issubclass(type(stream), io.TextIOWrapper) else "raw"
    with contextlib.suppress(ValueError):
        return object.__getattribute__(stream, name)
    return None


def is_continued_stream(stream: Any) -> bool:
    """Return whether a descriptor's offset is all of its state, unlike with gzip or a pipe."""
    while issubclass(type(stream), STREAM_LAYERS):
        stream = get_inner_stream(stream)
    if type(stream) is not io.FileIO:
        return stream is None
    return stream.closed or stream.seekable() or not stream.readable()


def read_structure(value: object) -> bytes:
    """Return the bytes of the C structure of a native type's instance, and none for any other."""
    kind = type(value)
    data = bytearray(ctypes.string_at(id(value), _get_native_base(kind).__basicsize__))
    for offset in (kind.__weakrefoffset__, kind.__dictoffset__):
        if 0 < offset < len(data):
            data[offset : offset + _POINTER_BYTES] = bytes(_POINTER_BYTES)
    return bytes(data[object.__basicsize__ :])


def _get_native_base(kind: type) -> type:
    """Return the most derived class that adds fields in C, or `object`."""
    for item in kind.__mro__:
        if item.__base__ and item.__basicsize__ > item.__base__.__basicsize__:
            is_static = item.__flags__ & (_HEAP_TYPE_FLAG | _IMMUTABLE_TYPE_FLAG) != _HEAP_TYPE_FLAG
            if is_static or vars(item).keys().isdisjoint(("__slots__", "__dict__", "__weakref__")):
                return item
    return object


def get_buffer(value: Any) -> Array | None:
    """Return the memory of a mapping or a ctypes object, unless it is constant or a job's file."""
    if not issubclass(type(value), mmap.mmap | ctypes.c_int.__mro__[-2]):  # That is `_CData`.
        return None
    try:
        memory = np.frombuffer(value, np.uint8)
    except (ValueError, TypeError):  # It is closed or empty.
        return None
    is_mapping = issubclass(type(value), mmap.mmap)
    if not (memory.size and memory.flags.writeable) or (is_mapping and is_job_file_memory(memory)):
        return None
    return memory


def is_job_file_memory(array: Array) -> bool:
    """Return whether `array` is in a shared mapping of a file that the file server has."""
    address = get_address(array)
    item = next(item for item in procfs.read_mappings("self") if item.start <= address < item.end)
    return item.permissions.endswith("s") and not item.name.startswith(SAVED_FILE_PREFIXES)


def is_typed_container(kind: type) -> bool:
    """Return whether `kind` is numba's typed list or dictionary."""
    return str(kind.__module__).startswith("numba.typed.") and kind.__name__ in ("List", "Dict")


def hash_typed_container(value: Any) -> bytes:
    """Hash the numbers, strings and arrays that it holds. numba compiles the access once."""
    hasher, pending = xxhash.xxh3_64(), [value]
    while pending:
        kind = type(item := pending.pop())
        if is_typed_container(kind) or issubclass(kind, tuple):
            items = list(item.items() if issubclass(kind, Mapping) and len(item) else item)
            hasher.update(b"%d items" % len(items))
            pending += items
        elif issubclass(kind, np.ndarray | np.generic):
            hasher.update(repr(item.shape).encode() + item.tobytes())
        elif kind in (bool, int, float, complex, str):
            hasher.update(marshal.dumps(item, 2))
    return hasher.digest()


def describe_pandas_value(value: Any, get_token: Callable[[Any], int]) -> Any:
    """Return the axes, names and values of a table, an index or an array, as built-in values."""
    kind = type(value)
    if kind is np.ndarray:
        if value.dtype.hasobject:
            return value.shape, list(map(get_token, value.flat))
        return value.shape, value.dtype.str, xxhash.xxh3_64_intdigest(value.tobytes())
    if issubclass(kind, list | tuple):
        return [describe_pandas_value(item, get_token) for item in value]
    if kind is range:
        return repr(value)
    if not str(kind.__module__).startswith("pandas"):
        return str(value) if issubclass(kind, np.dtype) else get_token(value)
    parts = []
    if (manager := getattr(value, "__dict__", {}).get("_mgr")) is not None:
        # The walk itself visits the blocks that are plain arrays.
        values = [block.values for block in manager.blocks if type(block.values) is not np.ndarray]
        parts = [manager.axes, values, vars(value).get("_name")]
    for name in _PANDAS_FIELDS if manager is None else ():
        with contextlib.suppress(AttributeError):
            parts.append(object.__getattribute__(value, name))
            if name == "_range":  # Its `_data` is a cache.
                parts.append(value.name)
                break
    return kind.__name__, describe_pandas_value(parts, get_token)
