"""Finds the mutable objects that the program's modules and its step function reach."""

import argparse
import ast
import contextlib
import contextvars
import copy
import csv
import functools
import gc
import io
import logging
import logging.handlers
import mmap
import operator
import queue
import sys
import tempfile
import threading
import types
import weakref
from collections import deque
from collections.abc import Iterable, Iterator, Set
from pathlib import Path
from typing import Any
from xml.etree.ElementTree import Element, ElementTree

import numpy as np

from tideover.library_directories import INSTALLATION_DIRECTORY_NAMES
from tideover.rank.libraries.packages import is_package_from_source
from tideover.rank.mappings import AlignedMemory
from tideover.rank.mpi.requests import Status
from tideover.rank.outside.array_layouts import create_layout_content, has_variable_layout
from tideover.rank.outside.cached_results import KEYWORD_MARKER, is_cached_function
from tideover.rank.outside.caches import StepCode
from tideover.rank.outside.graph_parts import is_graph_object
from tideover.rank.outside.holders import (
    WHOLE,
    ArrayContent,
    CacheContent,
    Content,
    Holder,
    Namespace,
    WeakValue,
    create_content,
    create_filter_content,
)
from tideover.rank.outside.library_contents import (
    find_content_access,
    list_loaded_variables,
    list_loggers,
    list_xarray_data,
    list_xarray_variables,
)
from tideover.rank.outside.library_objects import has_only_attributes, is_transparent
from tideover.rank.outside.numba_contents import list_jitclass_fields, list_shared_arrays
from tideover.rank.outside.positions import (
    CSV_READER_TYPE,
    get_cache_counts,
    is_iterator,
    is_reader,
    put_cache_counts,
)
from tideover.rank.outside.referents import list_referents, sort_by_content
from tideover.rank.outside.setup_values import SetupValues
from tideover.rank.outside.usage import Usage
from tideover.rank.outside.worker_locals import create_worker_contents, list_pool_dictionaries
from tideover.rank.variables import is_installed, is_program_module
from tideover.state.memory import find_base

LOGGING_NAME = "the handlers of logging"
SCALAR_TYPES = frozenset((type(None), bool, int, float, complex, str, bytes))
# A call on an object of these packages produces output, and fills no cache.
OUTPUT_PACKAGES = frozenset(
    "PIL h5py loguru matplotlib netCDF4 rich sqlite3 tqdm xarray".split()  # noqa: SIM905
)
_STATELESS_PACKAGES = (
    "_csv",
    "_io",
    "builtins",
    "csv",
    "logging",
    "numba.core",
    "numpy",
    "pathlib",
    "tideover",
)
_ANALYSIS_PACKAGES = ("h5py", "matplotlib", "mpi4py", "netCDF4", "pandas", "xarray")
# The attributes that programs assign in objects that also hold native memory or a stream.
_DATA_ATTRIBUTES = {
    "logging.LoggerAdapter": ("extra",),
    "scipy.CloughTocher2DInterpolator": ("grad", "values"),
    "scipy.LinearNDInterpolator": ("values",),
    "scipy.NearestNDInterpolator": ("values",),
}
_CELL_TYPES = (deque, dict, list, set, np.ndarray, np.random.Generator)
_PLAIN_NAMESPACE_TYPES = (types.SimpleNamespace, argparse.Namespace, Status)

# A name, its last identifier and its value.
_Child = tuple[str, str, Any]


# The program's modules that it has loaded from a path, and that are not in `sys.modules`.
_unlisted_modules: set[object] = set()


def is_own_module(name: object) -> bool:
    """Return whether `name` is one of the program's modules, and no library's."""
    return name in _unlisted_modules or _is_own_listed_module(name)


@functools.cache
def _is_own_listed_module(name: object) -> bool:
    if not (isinstance(name, str) and is_program_module(name)):
        return False
    if is_installed(name) and not is_package_from_source(name.partition(".")[0]):
        return False
    return not name.startswith(("_sysconfigdata", "mpi4py.", "tideover.veros"))


class Search:
    """Breadth-first walks, which visit the same names in every process of a rank.

    An object's first name labels it in checkpoints. References that format version 1 did not follow
    are *postponed* to the end of a walk, so that its labels stay valid. Last come all other
    references that the garbage collector knows.

    Attributes:
        objects: Every visited value but the scalars, by name.
        identifiers: The identifier of each of those, by name.
        opaque_identifiers: The identifier of each object of a library, by name.
        module_names: The program's modules that `add_new_modules` has returned.
        trees: The syntax trees of those modules, by path.
        packages: The top-level packages that are imported, or that the source imports.
    """

    def __init__(self, advance: object, output_directory: Path) -> None:
        self.holders: list[Holder] = []
        self.objects: dict[str, Any] = {}
        self.identifiers: dict[str, str] = {}
        self.opaque_identifiers: dict[str, str] = {}
        self.packages = {name.partition(".")[0] for name in sys.modules}
        self._advance, self._output_directory = advance, output_directory
        self._none_identifiers: set[str] = set()
        self._state_ids: Set[int] = frozenset()
        self._module_dictionary_ids: set[int] = set()
        self.module_names: set[str] = set()
        self.trees: dict[str, ast.Module] = {}
        self._postponed: deque[tuple[_Child, str | None]] = deque()

    def add_new_modules(self, names: Iterable[str]) -> list[_Child]:
        """Analyse and return the program's modules among `names` that no earlier call returned."""
        modules = [
            (name, "", sys.modules[name])
            for name in sorted(set(names) - self.module_names)
            if issubclass(type(module := sys.modules.get(name)), types.ModuleType)
            and vars(module).get("__name__") == name  # Not an alias such as `__mp_main__`.
            and is_own_module(name)
        ]
        if modules or not self.module_names:
            for name, _, module in modules:
                self.module_names.add(name)
                tree = self.trees[vars(module).get("__file__") or name] = _parse_module(module)
                self.packages.update(_list_imported_packages(tree))
            self.usage, self.code = (
                Usage(self.trees.values()),
                StepCode(
                    self.trees,
                    self._advance,
                    self.opaque_identifiers.values(),
                    self._none_identifiers,
                    self._output_directory,
                ),
            )
        return modules

    def analyze_setup(self) -> SetupValues:
        return SetupValues(self.trees.values(), self.code.step_nodes)

    def add_worker_locals(self) -> list[_Child]:
        """Add holders for the local variables of waiting threads, and return those variables."""
        children: list[_Child] = []
        for holder, names in create_worker_contents(self.trees):
            self.holders.append(holder)
            items = zip(names, holder.get_initial(WHOLE), strict=False)
            children += ((f"{holder.name}[{name!r}]", name, value) for name, value in items)
        for name, pool_name, attributes in list_pool_dictionaries(self.objects):
            children.append((f"{name}.__dict__ in {pool_name}", self.identifiers[name], attributes))
        return children

    def add_logger_filters(self) -> list[_Child]:
        """Add a holder for the program's own filters of loggers, and return those."""
        self.holders.append(holder := create_filter_content(_has_own_attributes))
        return [(f"{holder.name}[{i}]", "addFilter", x) for i, x in enumerate(holder.read(WHOLE))]

    def walk(self, roots: list[_Child], state_ids: Set[int], known: Iterable[Any] = ()) -> None:
        """Visit what `roots` reach, other than through the objects in `known`.

        `state_ids` are the ids of the state's own containers and generators, which need no holder.
        """
        self._state_ids = state_ids
        pending: deque[tuple[_Child, str | None]] = deque((root, None) for root in roots)
        visited = {id(value): value for value in known}
        holding_objects: list[_Child] = []
        passed_ids: set[int] = set()
        while pending or self._postponed or holding_objects:
            if not (pending or self._postponed):
                self._postpone(self._list_other_references(holding_objects, visited, passed_ids))
                holding_objects = []
                continue
            if not pending:
                pending, self._postponed = self._postponed, pending
            (name, identifier, value), library_name = pending.popleft()
            if type(value) not in SCALAR_TYPES and id(value) not in visited:
                visited[id(value)] = value
                while name in self.objects:  # Two functions may use the same name.
                    name += "'"
                if id(value) not in state_ids:
                    self.objects[name], self.identifiers[name] = value, identifier
                kind: Any = type(value)
                if kind is tuple and SCALAR_TYPES.issuperset(map(type, value)):
                    continue
                is_entered = id(value) not in state_ids and _may_enter(value, library_name)
                if is_entered or _has_own_attributes(value):
                    library_name = name if is_entered else None
                if not (is_entered or library_name) and _has_other_references(kind):
                    holding_objects.append((name, identifier, value))
                holder_count = len(self.holders)
                children = self._visit(name, identifier, value, is_entered=is_entered)
                if id(value) in state_ids:
                    children = (item for item in children if not isinstance(item[2], np.ndarray))
                pending += ((child, library_name) for child in children)
                for holder in self.holders[holder_count:]:
                    holder.library_name = library_name

    def list_reachable(self, values: Iterable[Any], known: Iterable[Any]) -> list[Any]:
        """Return the objects that a walk from `values` would visit, without recording them."""
        search = copy.copy(self)
        search.holders, search.objects = [], {}
        search.identifiers, search.opaque_identifiers = {}, {}
        search.walk([(str(index), "", item) for index, item in enumerate(values)], set(), known)
        return list(search.objects.values())

    def _list_other_references(
        self, holding_objects: list[_Child], visited: dict[int, Any], passed_ids: set[int]
    ) -> Iterator[_Child]:
        """Yield what `holding_objects` reach through sets, caches and libraries' objects."""
        names: dict[int, str] = {}
        for name, identifier, value in holding_objects:
            if is_cached_function(value) and _has_own_attributes(value.__wrapped__):
                self.holders.append(cache := CacheContent(name, identifier, value))
                if self.usage.may_affect_results("cache_info"):
                    access = get_cache_counts, put_cache_counts, operator.eq
                    self.holders.append(Content(f"{name}.cache_info()", identifier, value, *access))
                yield "the keywords of a cache", "", KEYWORD_MARKER
                entries = enumerate(cache.read(WHOLE))
                yield from (
                    (f"{name}(#{i // 2}){chr(0) * (i % 2)}", identifier, x) for i, x in entries
                )
            elif issubclass(type(value), type):
                is_own = _has_own_attributes(value)
                for key, item in vars(value).items() if is_own else ():
                    if type(item) is types.FunctionType and _has_own_attributes(item):
                        yield f"{name}.{key}", key, item
            elif type(value) is types.FunctionType and _is_unlisted(value.__globals__):
                if id(value.__globals__) not in self._module_dictionary_ids:
                    yield f"{name}.__globals__", identifier, value.__globals__
            elif items := list_referents(value, passed_ids, _has_own_attributes, visited):
                if len(items) > 1 and not issubclass(type(value), dict):
                    names = names or {id(item): key for key, item in self.objects.items()}
                    items = sort_by_content(items, names)
                yield from ((f"{name}[item #{i}]", identifier, x) for i, x in enumerate(items))

    def _postpone(self, children: Iterable[_Child]) -> None:
        self._postponed += ((child, None) for child in children)

    def _visit(
        self, name: str, identifier: str, value: Any, *, is_entered: bool
    ) -> Iterator[_Child]:
        kind = type(value)
        if issubclass(kind, np.ndarray):
            yield from self.visit_array(name, identifier, value)
            return
        if kind is list and id(value) not in self._state_ids:
            self.holders += filter(None, [create_content(name, identifier, value)])
            yield from ((key, identifier, item) for key, item in list_members(name, value))
            return
        if kind in (types.ModuleType, types.FunctionType):
            _note_unlisted_module(vars(value) if kind is types.ModuleType else value.__globals__)
        if kind is types.ModuleType:
            self._module_dictionary_ids.add(id(vars(value)))
        if _is_foreign_code(value) or is_graph_object(value) or is_reader(value):
            self.opaque_identifiers[name] = identifier
        content = create_content(name, identifier, value)
        if content is not None and id(value) not in self._state_ids:
            self.holders.append(content)
        if kind is csv.DictReader:
            self.holders.append(Namespace(name, identifier, value, "_fieldnames".__eq__))
        if is_entered:
            self.holders.append(namespace := Namespace(name, identifier, value, is_attribute))
            yield from ((f"{name}.{key}", identifier, item) for key, item in namespace.list_items())
            return
        self._postpone((key, identifier, item) for key, item in _list_further_members(name, value))
        if keys := _DATA_ATTRIBUTES.get(
            f"{str(kind.__module__).partition('.')[0]}.{kind.__name__}"
        ):
            self.holders.append(namespace := Namespace(name, identifier, value, keys.__contains__))
            self._postpone((f"{name}.{key}", key, item) for key, item in namespace.list_items())
        if content is not None and str(kind.__module__).startswith("numba."):
            arrays = enumerate(list_shared_arrays(content.get_initial(WHOLE)))
            self._postpone((f"{name}[array #{index}]", identifier, item) for index, item in arrays)
        has_attributes = _has_own_attributes(value)
        if has_attributes:
            is_module = issubclass(kind, types.ModuleType)
            is_tracked = functools.partial(_is_tracked, self.usage if is_module else None)
            namespace = Namespace(name, identifier, value, is_tracked)
            if id(value) not in self._state_ids:
                self.holders.append(namespace)
            for key, item in namespace.list_items():
                if item is None and id(value) not in self._state_ids:
                    self._none_identifiers.add(key)
                if is_module and not self.usage.may_be_shown(key):
                    self._postpone([(f"{name}.{key}", key, item)])
                elif type(item) not in SCALAR_TYPES:
                    yield f"{name}.{key}", key, item
            yield f"{name}.__class__", identifier, kind
        if kind is types.CellType and content is not None:
            yield from ((f"{name}\0", identifier, item) for item in content.read(WHOLE))
        elif kind is logging.Manager and content is not None:
            items = enumerate(content.read(WHOLE))
            yield from ((f"{name}[{index}]", identifier, item) for index, item in items)
        elif kind is types.FunctionType and has_attributes:
            for key, cell in zip(value.__code__.co_freevars, value.__closure__ or (), strict=True):
                if self.usage.may_be_shown(key):
                    yield key, key, cell
                elif not self.usage.is_process_marker(key):
                    self._postpone([(key, key, cell)])
            yield f"{name}.__defaults__", identifier, value.__defaults__
            yield f"{name}.__kwdefaults__", identifier, value.__kwdefaults__
        elif children := list(list_members(name, value)):
            yield from ((child_name, identifier, child) for child_name, child in children)
        elif id(value) not in self._state_ids and not (
            has_attributes or content or kind.__module__.startswith(_STATELESS_PACKAGES)
        ):
            self.opaque_identifiers[name] = identifier

    def visit_array(self, name: str, identifier: str, value: Any) -> Iterator[_Child]:
        """Add the holders of an array, and yield what it refers to."""
        base, owner = find_base(value)
        is_shared = isinstance(owner, mmap.mmap) and not isinstance(owner, AlignedMemory)
        is_shared &= not _maps_temporary_file(base)
        if isinstance(value, np.ma.MaskedArray):
            yield f"{name}.mask", identifier, vars(value).get("_mask")
        if id(value) not in self._state_ids and (
            isinstance(value, np.ma.MaskedArray) or _has_own_attributes(value)
        ):
            self.holders.append(namespace := Namespace(name, identifier, value, is_attribute))
            self._postpone((f"{name}.{key}", key, item) for key, item in namespace.list_items())
        if has_variable_layout(value):
            self.holders.append(create_layout_content(name, identifier, value))
        if base is not value:
            yield f"{name}\0", identifier, base
        elif value.dtype.hasobject:
            if id(value) not in self._state_ids and value.flags.writeable:
                self.holders += filter(None, [create_content(name, identifier, value)])
            yield from (
                (f"{name}[{index}]", identifier, item) for index, item in enumerate(value.flat)
            )
        elif value.size and not is_shared and (value.flags.writeable or value.flags.owndata):
            self.holders.append(ArrayContent(name, identifier, value))


@functools.cache
def _has_other_references(kind: type) -> bool:
    """Return False if `Search._visit` yields all that an instance of `kind` refers to."""
    if kind in (list, tuple, types.CellType, *_PLAIN_NAMESPACE_TYPES):
        return False
    return not all(is_own_module(parent.__module__) for parent in kind.__mro__[:-1])


def _may_enter(value: Any, library_name: str | None) -> bool:
    """Return whether `value` is a library's instance whose attributes are variables."""
    if (kind := type(value)).__module__ == "builtins":
        return False
    name = f"{kind.__module__}.{kind.__name__}"
    is_stateless = name.startswith(_STATELESS_PACKAGES) and not name.startswith("numpy.poly")
    if _has_own_attributes(value) or is_stateless:
        return False
    return has_only_attributes(kind) if library_name else is_transparent(value, is_own_module)


def weaken_file_owner(value: Any) -> Any:
    """Return a `WeakValue` for an object that may own a file, and otherwise `value`."""
    kind = type(value)
    if kind.__module__ == "builtins" or find_content_access(value):  # Such as a dataset in memory.
        return value
    attributes = vars(value) if is_own_module(kind.__module__) and kind.__dictoffset__ else {}
    if hasattr(kind, "close") or any(hasattr(type(item), "close") for item in attributes.values()):
        with contextlib.suppress(TypeError):
            return WeakValue(weakref.ref(value))
    return value


def is_attribute(key: object) -> bool:
    return _is_tracked(None, key)


def _maps_temporary_file(array: Any) -> bool:
    """Each process has its own such file, so the mapping is like any other memory."""
    if not isinstance(array, np.memmap):
        return False
    if array.filename is None:
        return True
    path, directory = Path(array.filename), Path(tempfile.gettempdir())
    if not path.is_relative_to(directory):
        return False
    # `tempfile` gives no permissions to others. The project itself may be in such a directory.
    root = directory / path.relative_to(directory).parts[0]
    is_private = not root.exists() or not root.stat().st_mode & 0o077
    return is_private and not Path.cwd().is_relative_to(root)


@functools.lru_cache(maxsize=1024)
def _is_tracked(usage: Usage | None, key: object) -> bool:
    """`usage` is for a module. An instance's attributes may be read without their names."""
    is_plain = isinstance(key, str) and not key.endswith("__") and key != "_abc_impl"
    return is_plain and (usage is None or not usage.is_process_marker(str(key)))


def is_own_native_code(value: Any) -> bool:
    """Return whether `value` is from f2py, ctypes, cffi or an extension module of the program."""
    if type(value) is types.BuiltinFunctionType:
        value = value.__self__
    is_module = issubclass(type(value), types.ModuleType)
    name = str(vars(value).get("__name__") if is_module else type(value).__module__)
    is_extension = is_module and str(vars(value).get("__file__")).endswith(".so")
    is_loader = name.partition(".")[0] in ("cffi", "ctypes")
    return is_loader or type(value).__name__ == "fortran" or (is_extension and is_own_module(name))


def _is_foreign_code(value: Any) -> bool:
    """Return whether `value` is a module or a native function that may keep a model's data."""
    kind = type(value)
    if kind.__name__ == "fortran":  # From f2py.
        return True
    if kind is types.BuiltinFunctionType:
        value = value.__self__
    if not issubclass(type(value), types.ModuleType):
        return False
    name, path = str(vars(value).get("__name__")), str(vars(value).get("__file__"))
    is_library = is_program_module(name) and not name.startswith(_ANALYSIS_PACKAGES)
    return is_library and (path.endswith(".so") or not is_own_module(name))


def _has_own_attributes(value: Any) -> bool:
    kind = type(value)
    if issubclass(kind, types.ModuleType):
        return is_own_module(vars(value).get("__name__"))
    if kind is types.FunctionType:
        return is_own_module(value.__globals__.get("__name__"))
    if issubclass(kind, type):
        return is_own_module(value.__module__)
    return kind in _PLAIN_NAMESPACE_TYPES or is_own_module(kind.__module__)


def list_members(name: str, value: Any) -> Iterator[tuple[str, Any]]:
    """Yield what a value of the interpreter, NumPy or SciPy refers to."""
    kind = type(value)
    if issubclass(kind, dict):
        for index, (key, item) in enumerate(dict.items(value)):
            if type(item) not in SCALAR_TYPES:
                yield f"{name}[{key!r}]" if type(key) in SCALAR_TYPES else f"{name}[#{index}]", item
    elif issubclass(kind, list | tuple | deque):
        for index, item in enumerate(value):
            if type(item) not in SCALAR_TYPES and not isinstance(item, np.generic):
                yield f"{name}[{index}]", item
    elif issubclass(kind, type):
        yield from ((parent.__qualname__, parent) for parent in value.__bases__)
    elif kind is types.MethodType:
        yield from ((f"{name}.__self__", value.__self__), (f"{name}\0", value.__func__))
    elif kind in (types.BuiltinMethodType, types.MethodWrapperType):
        yield f"{name}\0", value.__self__
    elif kind in (staticmethod, classmethod):
        yield f"{name}\0", value.__func__
    elif kind is functools.partial:
        yield f"{name}\0", value.func
        yield from ((f"{name}.args", value.args), (f"{name}.keywords", value.keywords))
    elif kind is np.random.Generator:
        yield f"{name}\0", value.bit_generator
    elif issubclass(kind, np.random.BitGenerator):
        yield f"{name}.seed_seq", value.seed_seq
    elif is_iterator(value):
        variables = getattr(getattr(value, "gi_frame", None), "f_locals", None)  # Only a copy.
        yield from ((f"{name}\0", x) for x in gc.get_referents(value) if x is not variables)
    elif kind.__module__.startswith("xarray.") and kind.__name__ in ("DataArray", "Dataset"):
        for key, data in list_xarray_data(value).items():
            if type(data) is np.ndarray:
                yield f"{name}[{key!r}]" if key else f"{name}.data", data
    elif kind.__module__ == "numba.experimental.jitclass.boxing":
        for key, item in list_jitclass_fields(value).items():
            if type(item).__module__.startswith("numba."):
                yield f"{name}.{key}", item
    elif kind is types.FunctionType or kind.__module__ == "functools":
        yield f"{name}\0", getattr(value, "__wrapped__", None)


def _list_further_members(name: str, value: Any) -> Iterator[tuple[str, Any]]:
    """Like `list_members`, for the postponed references."""
    kind = type(value)
    if issubclass(kind, dict):
        keys = enumerate(dict.keys(value))
        yield from ((f"{name}[key #{i}]", key) for i, key in keys if _is_own_instance(key))
    elif issubclass(kind, queue.Queue):
        yield from list_members(f"{name}.queue", list(value.queue))
    elif issubclass(kind, threading.local) or kind is threading.Event:
        yield f"{name}.__dict__", vars(value)
    elif kind is logging.Manager:
        handlers = (item for logger in list_loggers(value).values() for item in logger.handlers)
        yield from ((f"{name}[handler #{index}]", item) for index, item in enumerate(handlers))
    elif issubclass(kind, logging.handlers.BufferingHandler):
        yield f"{name}.buffer", value.buffer
    elif issubclass(kind, logging.StreamHandler) and type(vars(value).get("stream")) is io.StringIO:
        yield f"{name}.stream", value.stream
    elif kind in (CSV_READER_TYPE, csv.DictReader, np.ndenumerate, np.ndindex):
        parts = vars(value).values() if kind.__dictoffset__ else gc.get_referents(value)
        yield from ((f"{name}\0", item) for item in parts if hasattr(type(item), "__next__"))
    elif kind is Element:
        yield from ((f"{name}[{index}]", child) for index, child in enumerate(value))
    elif kind is ElementTree:
        yield f"{name}.getroot()", value.getroot()
    elif kind is contextvars.ContextVar:
        yield f"{name}.get()", value.get(None)
    elif kind is property:
        yield from ((f"{name}.fget", value.fget), (f"{name}.fset", value.fset))
    elif kind is memoryview:
        yield from ((f"{name}.obj", item) for item in gc.get_referents(*gc.get_referents(value)))
    elif issubclass(kind, np.flatiter | np.void):
        yield f"{name}.base", value.base
    elif kind.__module__.startswith("xarray.") and kind.__name__ == "Variable":
        yield from [(f"{name}.data", value._data)] if type(value._data) is np.ndarray else ()
    elif str(kind.__module__).partition(".")[0] == "pandas":
        yield from ((f"{name}[part #{i}]", x) for i, x in enumerate(_list_pandas_parts(value)))
    elif kind.__module__.startswith("xarray.") and kind.__name__ in ("DataArray", "Dataset"):
        for key, owner in {None: value, **list_xarray_variables(value)}.items():
            yield from list_members(f"{name}[{key!r}].attrs", owner.attrs)
        for key, variable in list_loaded_variables(value).items():
            yield f"{name}[{key!r}].variable" if key else f"{name}.variable", variable


def _list_pandas_parts(value: Any) -> Iterator[Any]:
    """Yield the mutable cells of a table, which its copies share, or the memory of an array."""
    class_names = {parent.__name__ for parent in type(value).__mro__}
    if "ExtensionArray" in class_names:
        arrays = (getattr(value, key, None) for key in ("_ndarray", "_data", "_mask"))
        yield from (array for array in arrays if type(array) is np.ndarray)
    for block in value._mgr.blocks if "NDFrame" in class_names else ():
        if type(cells := block.values) is np.ndarray and cells.dtype == object:
            kinds = {
                kind
                for kind in set(map(type, cells.flat))
                if issubclass(kind, _CELL_TYPES) or is_own_module(kind.__module__)
            }
            yield from (item for item in (cells.flat if kinds else ()) if type(item) in kinds)


def _is_own_instance(value: Any) -> bool:
    return type(value) not in SCALAR_TYPES and is_own_module(type(value).__module__)


def _is_unlisted(namespace: dict[str, Any]) -> bool:
    return namespace.get("__name__") in _unlisted_modules


def _note_unlisted_module(namespace: dict[str, Any]) -> None:
    name, path = namespace.get("__name__"), str(namespace.get("__file__"))
    is_unlisted = name not in sys.modules and path.endswith(".py")
    if is_unlisted and INSTALLATION_DIRECTORY_NAMES.isdisjoint(Path(path).parts):
        _unlisted_modules.add(name)


def _list_imported_packages(tree: ast.Module) -> Iterator[str]:
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from (alias.name.partition(".")[0] for alias in node.names)
        elif isinstance(node, ast.ImportFrom) and node.module:
            yield node.module.partition(".")[0]


def _parse_module(module: types.ModuleType) -> ast.Module:
    """A module without source may read any variable."""
    path = vars(module).get("__file__") or ""
    try:
        is_source = path.endswith(".py") or module is sys.modules["__main__"]
        return ast.parse(Path(path).read_bytes() if is_source else "")
    except (OSError, SyntaxError, ValueError):
        return ast.parse("globals()")
