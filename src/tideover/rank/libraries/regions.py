"""Lists the native memory that can carry values between steps."""

import ctypes
import re
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np

from tideover.rank.libraries.loader import is_extension, is_f2py_module
from tideover.rank.libraries.references import ObjectReader, Reference
from tideover.rank.libraries.shared_objects import (
    ObjectLayout,
    SharedObject,
    Words,
    list_shared_objects,
    view_memory,
)

# The variables of the code that binds a library to the interpreter.
_BINDING_SYMBOLS = re.compile(
    r"\w*__[Pp]yx_(?!v_)|_*Py|_*f2py_|save_def$|_*npy_|_cffi_"
    r"|[Ss]wig|SWIG|_parser\b|_Z\w*(pybind11|nanobind|boost)"
)
# Their functions, virtual tables and standard streams are targets of pointers.
_RUNTIME_NAMES = re.compile(r"lib(c|m|stdc\+\+)\.so")
_CTYPES_DATA = ctypes.Structure.__mro__[1]
_MAX_HANDLE_BYTES = 64
# A larger variable is an array of numbers.
_MAX_REFERRING_BYTES = 16 << 10
HEAP_NAME = "memory that native code has allocated"


class MemoryRegion(NamedTuple):
    """*Items* of `byte_count` bytes each: a variable, an object's fields, or heap blocks.

    Attributes:
        key: The same in every process of the rank.
        name: For messages.
        holds_objects: Its pointers may be counted references to the interpreter's objects.
    """

    key: str
    name: str
    addresses: Words
    byte_count: int
    holds_objects: bool = False


class Roots(NamedTuple):
    """What the program reaches without following a pointer.

    Attributes:
        images: The whole of each library and of the C and C++ runtimes. `statics` lie inside.
        objects: The thread-local data, and the memory of `owners`.
        handles: The words in the program's variables that may point to a block.
        stripped_names: The libraries whose variables are unknown.
        references: Those to the interpreter's objects, in `statics` and `objects`.
        layout_digests: By library name.
    """

    images: list[MemoryRegion]
    statics: list[MemoryRegion]
    objects: list[MemoryRegion]
    owners: list[object]
    handles: bytearray
    stripped_names: list[str]
    references: list[Reference]
    layout_digests: dict[str, int]


def find_roots(libraries: list[SharedObject], variables: Iterable[tuple[str, object]]) -> Roots:
    """`variables` are the program's, each with its name."""
    roots = Roots([], [], [], [], bytearray(), [], [], {})
    for library in libraries:
        layout = library.read_layout()
        digest = library.compute_layout_digest(is_stripped=layout.is_stripped)
        roots.layout_digests[library.name] = digest
        roots.images.append(_create_region(library.name, library.base, layout.image_bytes))
        roots.statics.extend(_list_static_regions(library, layout))
        roots.objects.extend(_list_thread_regions(library, layout))
        if not _can_list_variables(library, layout):
            roots.stripped_names.append(library.name)
    for library in list_shared_objects() if libraries else ():
        if _RUNTIME_NAMES.match(library.name):
            image_bytes = library.read_layout().image_bytes
            roots.images.append(_create_region(library.name, library.base, image_bytes))
    paths, owner_ids = {library.path for library in libraries}, set()
    reader, pending = ObjectReader(), list(variables)

    def add_references(region: MemoryRegion) -> None:
        if region.holds_objects and region.byte_count <= _MAX_REFERRING_BYTES:
            name, address = region.name.replace("`", ""), int(region.addresses[0])
            roots.references.extend(new := reader.list_references(name, address, region.byte_count))
            pending.extend((item.name, item.value) for item in new)

    for static in roots.statics:
        add_references(static)
    for name, value in pending:  # The list grows.
        if id(value) not in owner_ids and (region := _find_object_region(name, value, paths)):
            roots.objects.append(region)
            roots.owners.append(value)
            owner_ids.add(id(value))
            add_references(region)
        elif libraries:
            handles = read_handles(value)
            roots.handles.extend(handles + bytes(-len(handles) % 8))
    return roots


def group_blocks(blocks: Words, prefix: str) -> tuple[Words, list[MemoryRegion]]:
    """Return the loader's entries in another order, and a region for each size, in that order."""
    kinds = 2 * blocks[:, 1] + (blocks[:, 2] & 1)
    blocks = blocks[np.lexsort((blocks[:, 2], kinds))]
    kinds, counts = np.unique(kinds, return_counts=True)
    groups = zip(kinds.tolist(), np.split(blocks[:, 0], np.cumsum(counts)), strict=False)
    return blocks, [
        MemoryRegion(f"{prefix} {kind}", HEAP_NAME, rows, kind // 2) for kind, rows in groups
    ]


def _create_region(
    name: str, address: int, byte_count: int, holds_objects: bool = False
) -> MemoryRegion:
    return MemoryRegion(name, name, np.array([address]), byte_count, holds_objects)


def _can_list_variables(library: SharedObject, layout: ObjectLayout) -> bool:
    """Without symbols, an extension's variables cannot be told from those of its binding."""
    return not (layout.is_stripped and is_extension(library)) or is_f2py_module(library.path)


def _list_static_regions(library: SharedObject, layout: ObjectLayout) -> Iterator[MemoryRegion]:
    """Yield the library's variables."""
    has_binding = is_extension(library)
    holds_objects = has_binding and not is_f2py_module(library.path)
    has_anonymous_data = _can_list_variables(library, layout)
    for symbol, offset, byte_count in layout.variables:
        if (has_binding and _BINDING_SYMBOLS.match(symbol)) or not (symbol or has_anonymous_data):
            continue
        name = f"`{symbol}` in {library.name}" if symbol else f"static data of {library.name}"
        ranges = [(library.base + offset, byte_count)]
        for address, size in _exclude_types(*ranges[0]) if has_binding else ranges:
            key = f"{library.name}+{address - library.base:x}"
            yield MemoryRegion(key, name, np.array([address]), size, holds_objects)


def _list_thread_regions(library: SharedObject, layout: ObjectLayout) -> Iterator[MemoryRegion]:
    """Yield the calling thread's variables. f2py keeps only its callbacks there."""
    has_data = layout.thread_local_bytes and not is_extension(library)
    if has_data and (address := library.locate_thread_locals()):
        name = f"thread-local data of {library.name}"
        yield _create_region(name, address, layout.thread_local_bytes)


def _exclude_types(address: int, byte_count: int) -> Iterator[tuple[int, int]]:
    """Split a range at the static type objects, whose reference counts are the interpreter's."""
    end, start = address + byte_count, address + -address % 8
    words = view_memory(start, max(0, end - start) // 8 * 8).view(np.int64)
    for index in np.flatnonzero(words[1:] == id(type)).tolist():
        if address < start + 8 * index:
            yield address, start + 8 * index - address
        address = start + 8 * index + type.__sizeof__(object)
    if address < end:
        yield address, end - address


def _find_object_region(name: str, value: Any, paths: set[str]) -> MemoryRegion | None:
    """Return the memory of an object of ctypes or cffi, or of a class that a saved library has."""
    kind, label = type(value), f"`{name}`"
    if issubclass(kind, _CTYPES_DATA):
        # Others view memory that has another owner, or refer to the interpreter's objects.
        is_data = value._b_needsfree_ and not callable(value) and kind is not ctypes.py_object
        address = ctypes.addressof(value)
        return _create_region(label, address, ctypes.sizeof(value)) if is_data else None
    if kind.__module__ == "_cffi_backend" and kind.__name__ == "__CDataOwn":
        backend = sys.modules["_cffi_backend"]
        is_struct = backend.typeof(value).kind not in ("pointer", "array")
        pointer = backend.FFI().addressof(value) if is_struct else value
        memory = np.frombuffer(backend.buffer(pointer), np.uint8)
        return _create_region(label, memory.ctypes.data, memory.nbytes)
    for parent in kind.__mro__ if paths else ():
        if _find_module_path(parent) in paths and not issubclass(kind, type | types.ModuleType):
            if callable(value) and parent.__name__.endswith(("fortran", "function_or_method")):
                return None
            if parent.__name__ in ("memoryview", "_memoryviewslice"):  # Cython's own.
                return None
            byte_count = parent.__basicsize__ - object.__basicsize__
            return _create_region(label, id(value) + object.__basicsize__, byte_count, True)
    return None


def _find_module_path(kind: type) -> str | None:
    """pybind11's classes are on the heap, so look at the module that has the class."""
    module = sys.modules.get(str(kind.__module__))
    return vars(module).get("__file__") if isinstance(module, types.ModuleType) else None


def read_handles(value: Any) -> bytes:
    """Return the bytes of a value that may be an opaque handle, or b""."""
    if type(value) is int and 0 < value < 2**63:
        return value.to_bytes(8, sys.byteorder)
    if type(value) is np.ndarray and value.dtype.kind in "iu" and value.nbytes <= _MAX_HANDLE_BYTES:
        return value.tobytes()
    if isinstance(value, ctypes.c_void_p | ctypes._Pointer):
        return bytes(value)
    if type(value).__name__ in ("PyCapsule", "SwigPyObject", "_CDataBase", "__CDataGCP"):
        return ctypes.string_at(id(value) + object.__basicsize__, 8)
    return b""
