"""Watches the loading of shared objects, selects those to save, and records their allocations."""

import _ctypes
import _imp
import ctypes
import functools
import gc
import mmap
import os
import re
import sys
import threading
import traceback
from collections.abc import Callable
from typing import Any

import numpy as np

from tideover.alignment import round_up
from tideover.native.functions import find_symbol, get_entry_symbol, retain_object
from tideover.native.methods import StaticMemory, locate_static_memory
from tideover.native.structures import Int64Array
from tideover.rank.libraries import allocations as hooks
from tideover.rank.libraries.packages import (
    GENERAL_PACKAGES,
    find_package,
    is_built_from_source,
    is_system_path,
)
from tideover.rank.libraries.shared_objects import (
    SharedObject,
    Words,
    list_shared_objects,
    view_memory,
    write_slots,
)
from tideover.rank.libraries.threads import THREAD_SYMBOLS

_GENERAL_LIBRARY_NAMES = re.compile(
    r"(lib(c\+\+(abi)?|stdc\+\+|gcc_s|gfortran|quadmath|flang|if(core|port)(mt)?|[gi]?omp5?|tbb\w*"
    r"|mkl_\w+|mpi(ch|fort|cxx|_\w+)?|hdf5\w*|netcdff?|\w*(blas|lapack)(64_?|e)?|z|nvidia"
    r"|cu(da|dart|fft|rand|solver|sparse))|_cffi_backend)[-.]|engine-\w+-[0-9a-f]{16}\.so"
)
# A library that imports one of these has connections or plug-ins, which no restore fits.
_RESOURCE_SYMBOLS = rb"socket|dlopen"
# With one of these, its threads may wait for work between its calls.
_WAITING_SYMBOLS = (
    rb"(cond|sem|barrier|epoll)_\w*wait|condition_variable\w+|sleep|sched_yield|syscall|poll|select"
    rb"|pause|pipe2?|pthread_detach|thread6detachEv"
)
# With one of these, an extension module has objects or memory of the interpreter, as in free lists.
_INTERPRETER_MEMORY = re.compile(rb"\0(PyType_(Ready|From)|Py(Mem|Object)_\w*[Aa]lloc)")
_CFFI_MODULE = "_cffi_backend"
_NEW_SYMBOLS = ("_Znwm", "_Znam", "_ZnwmRKSt9nothrow_t", "_ZnamRKSt9nothrow_t")
_MAP_FIXED_NOREPLACE = 0x100000

_libc = ctypes.CDLL(None)
_libc.sbrk.restype = ctypes.c_size_t


def is_extension(library: SharedObject) -> bool:
    return library.has_symbol(rb"PyInit_\w+")


def is_f2py_module(path: str) -> bool:
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        return data.find(b"__f2py_numpy_version__") >= 0


class LibraryLoader:
    """Create one before the program's first line. `on_load` is called for each new object.

    Attributes:
        libraries: Those whose memory is saved.
        omitted: The program's libraries that have threads or other resources, or are plug-ins.
        installed: The extension modules of packages that are not known to be general ones.
        after_load: Is called when the program has loaded an object and its dependencies.
        current: This process's loader, if it has one.
    """

    current: "LibraryLoader | None" = None

    def __init__(self, on_load: Callable[[SharedObject], None]) -> None:
        self.libraries: list[SharedObject] = []
        self.omitted: list[SharedObject] = []
        self.installed: list[SharedObject] = []
        self.after_load: Callable[[], None] | None = None
        self._on_load, self._load_depth = on_load, 0
        self._known = set(objects := list_shared_objects())
        self._allocations = allocations = hooks.Allocations.create()
        self._shards = Int64Array.create(hooks.SHARD_COUNT * hooks.SHARD_BYTES // 8)
        retain_object(self)
        LibraryLoader.current = self
        StaticMemory(locate_static_memory()).allocations = allocations
        allocations.is_zeroing, allocations.main_thread = True, threading.get_ident()
        for symbol, name, replacement in (
            (allocations.free, "free", hooks.replace_free),
            (allocations.realloc, "realloc", hooks.replace_foreign_realloc),
        ):
            symbol.original = ctypes.addressof(ctypes.c_char.in_dll(_libc, name))
            symbol.replacement = _locate_hook(replacement)
        # Some builds of Python have ctypes in the executable or in libpython.
        prefixes = ("_ctypes.",) if hasattr(_ctypes, "__file__") else ("libpython",)
        self._hook_dlsym(
            [item for item in objects if (item.name or "libpython").startswith(prefixes)]
        )
        self._wrap(ctypes, "_dlopen")
        self._wrap(_imp, "create_dynamic")
        if _CFFI_MODULE in sys.modules:  # numba imports it, in the fork server.
            self._wrap_cffi(sys.modules[_CFFI_MODULE])
        os.register_at_fork(after_in_child=self._reset_mutexes)

    def finish_setup(self) -> None:
        """Call after step 0."""
        self._omit_unobserved_objects()
        self._allocations.is_zeroing = False
        if self.libraries:  # Garbage may own blocks, which each process would free at another time.
            gc.collect()
        if any(item.has_symbol(rb"libstdc\+\+[-.\w]+") for item in self.libraries):
            # It allocates the characters of a `std::string`.
            _replace_functions(_list_cpp_runtimes(), {"_Znwm": hooks.replace_shared_malloc})

    def list_blocks(self) -> Words:
        """Return the entries of the recorded blocks that are still allocated."""
        blocks = [np.zeros((0, hooks.ENTRY_WORDS), np.int64)]
        for shard in self._list_shards():
            if shard.count:
                table = view_memory(shard.entries, 8 * hooks.ENTRY_WORDS * shard.capacity)
                entries = table.view(np.int64).reshape(-1, hooks.ENTRY_WORDS)
                blocks.append(entries[entries[:, 0] != 0])
        return np.concatenate(blocks)

    def _list_shards(self) -> list[hooks.Shard]:
        offsets = range(0, hooks.SHARD_COUNT * hooks.SHARD_BYTES, hooks.SHARD_BYTES)
        return [
            hooks.Shard(self._shards + offset) for offset in offsets if self._allocations.shards
        ]

    def _reset_mutexes(self) -> None:
        for shard in self._list_shards():
            view_memory(shard, hooks.SHARD_BYTES)[hooks.MUTEX_OFFSET :] = 0

    def _wrap(self, module: Any, name: str) -> None:
        load = getattr(module, name)
        wrapper = functools.partial(self._load, load, is_imported=module is _imp)
        setattr(module, name, functools.update_wrapper(wrapper, load))

    def _wrap_cffi(self, backend: Any) -> None:
        """A module that cffi has generated creates a `backend.FFI`, whose methods are native."""

        def dlopen(ffi: Any, *arguments: Any) -> Any:
            return self._load(functools.partial(base.dlopen, ffi), *arguments, is_imported=False)

        base = backend.FFI
        backend.FFI = type("FFI", (base,), {"dlopen": dlopen, "__module__": base.__module__})
        self._wrap(backend, "load_library")
        self._hook_dlsym([i for i in list_shared_objects() if i.name.startswith(_CFFI_MODULE)])

    def _load(self, load: Any, target: Any = None, *arguments: Any, is_imported: bool) -> Any:
        path = getattr(target, "origin", target)
        if not isinstance(path, str | bytes | os.PathLike):
            return load(target, *arguments)
        self._omit_unobserved_objects()
        slots = self._watch_constructors(os.fsdecode(path), is_imported=is_imported)
        self._load_depth += 1
        try:
            result = load(target, *arguments)
        finally:
            self._load_depth -= 1
            write_slots(slots)
            self._select_libraries(self._take_new_objects())
        if is_imported and target.name == _CFFI_MODULE:
            self._wrap_cffi(result)
        if self.after_load and not self._load_depth:
            self.after_load()
        return result

    def _watch_constructors(self, path: str, *, is_imported: bool) -> list[tuple[int, int]]:
        """Record what C++ constructors of static objects allocate. Return the slots to reset."""
        is_loaded = any(path in (item.path, item.name) for item in self._known)
        if is_loaded or not _may_be_model(path, is_imported=is_imported):
            return []
        self._start_recording()
        return _replace_functions(_list_cpp_runtimes(), {"malloc": hooks.replace_shared_malloc})

    def _take_new_objects(self) -> list[SharedObject]:
        loaded = list_shared_objects()
        objects, self._known = [item for item in loaded if item not in self._known], set(loaded)
        if self._allocations.shards:
            self._hook_releases(objects)
        for library in objects:
            self._on_load(library)
        return objects

    def _omit_unobserved_objects(self) -> None:
        """Native code has loaded these, unless an extension's initialisation imports a module."""
        objects = self._take_new_objects()
        if self._load_depth:
            self._select_libraries(objects)
        else:
            self.omitted += (i for i in objects if _is_model_dependency(i, None) and "/" in i.path)

    def _select_libraries(self, objects: list[SharedObject]) -> None:
        """The first object was requested, and the others are its dependencies."""
        if objects and _may_be_model(objects[0].path, is_imported=is_extension(objects[0])):
            package = find_package(objects[0].path)
            dependencies = [item for item in objects[1:] if _is_model_dependency(item, package)]
            for library in (objects[0], *dependencies):
                if not _has_resources(library):
                    self._record_allocations(library)
                elif not is_system_path(library.path):
                    self.omitted.append(library)
        elif objects and find_package(objects[0].path) not in (None, *GENERAL_PACKAGES):
            self.installed.append(objects[0])

    def _record_allocations(self, library: SharedObject) -> None:
        self._start_recording()
        self.libraries.append(library)
        # pybind11 keeps its registry of the interpreter's objects in such blocks.
        create = hooks.replace_shared_malloc if is_extension(library) else hooks.replace_malloc
        functions: dict[str, Callable[..., Any]] = {
            "malloc": hooks.replace_malloc,
            "calloc": hooks.replace_calloc,
            "realloc": hooks.replace_realloc,
            "memalign": hooks.replace_memalign,
            "aligned_alloc": hooks.replace_memalign,
            "posix_memalign": hooks.replace_posix_memalign,
            **dict.fromkeys(("open", "open64", "__open_2", "__open64_2"), hooks.replace_open),
            **dict.fromkeys(("openat", "openat64"), hooks.replace_openat),
        }
        _replace_functions([library], functions | dict.fromkeys(_NEW_SYMBOLS, create))

    def _start_recording(self) -> None:
        if self._allocations.shards:
            return
        heap_end = round_up(_libc.sbrk(0), mmap.PAGESIZE)
        if heap_end < hooks.MIN_ADDRESS:  # The executable is not position-independent.
            flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_FIXED_NOREPLACE
            _libc.mmap(*map(ctypes.c_long, (heap_end, mmap.PAGESIZE, 0, flags, -1, 0)))
        self._allocations.shards = self._shards
        self._hook_releases(list_shared_objects())

    def _hook_releases(self, objects: list[SharedObject]) -> None:
        """Any object may free a block. The hooks' own object must reach the allocator."""
        _replace_functions(
            _exclude_hook_library(objects),
            {"free": hooks.replace_free, "realloc": hooks.replace_foreign_realloc},
        )

    def _hook_dlsym(self, objects: list[SharedObject]) -> None:
        _replace_functions(objects, {"dlsym": hooks.replace_dlsym})


def _has_resources(library: SharedObject) -> bool:
    has_pool = library.has_symbol(THREAD_SYMBOLS) and library.has_symbol(_WAITING_SYMBOLS)
    return has_pool or library.has_symbol(_RESOURCE_SYMBOLS)


def _has_only_functions(path: str) -> bool:
    """Return False also for a module that a general package imports for its own use."""
    names = (frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(None))
    if any(str(name).partition(".")[0] in GENERAL_PACKAGES - {"tideover"} for name in names):
        return False
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        return not _INTERPRETER_MEMORY.search(data)


def _may_be_model(path: str, *, is_imported: bool) -> bool:
    """An installed extension module with classes is likely a general one, unless it is f2py's."""
    if _GENERAL_LIBRARY_NAMES.match(os.path.basename(path)):
        return False
    package = find_package(path)
    if package is None:
        return not (is_imported and is_system_path(path))
    return package not in GENERAL_PACKAGES and (
        not is_imported
        or is_f2py_module(path)
        or is_built_from_source(path)
        or _has_only_functions(path)
    )


def _is_model_dependency(library: SharedObject, model_package: str | None) -> bool:
    if _GENERAL_LIBRARY_NAMES.match(library.name):
        return False
    package = find_package(library.path)
    return package == model_package if package else not is_system_path(library.path)


def _list_cpp_runtimes() -> list[SharedObject]:
    return [item for item in list_shared_objects() if item.name.startswith("libstdc++")]


def replace_imported_functions(functions: dict[str, Callable[..., Any]]) -> None:
    """Make every loaded object call these callbacks, in place of the C functions of their keys."""
    _replace_functions(_exclude_hook_library(list_shared_objects()), functions)


def _exclude_hook_library(objects: list[SharedObject]) -> list[SharedObject]:
    hook_address = _locate_hook(hooks.replace_free)
    return [item for item in objects if not item.base <= hook_address < item.dynamic]


def _locate_hook(function: Callable[..., Any]) -> int:
    return find_symbol(get_entry_symbol(function))


def _replace_functions(
    objects: list[SharedObject], functions: dict[str, Callable[..., Any]]
) -> list[tuple[int, int]]:
    addresses = {name: _locate_hook(function) for name, function in functions.items()}
    return write_slots([slot for item in objects for slot in item.list_slots(addresses)])
