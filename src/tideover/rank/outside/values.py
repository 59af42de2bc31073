"""Converts the values of variables to what the state codec stores, and back.

A tuple in the result is a tagged node. Objects of the state and objects that every process of the
rank has after step 0 become references, so that a restore keeps the aliasing.
"""

import contextlib
import csv
import ctypes
import enum
import functools
import gc
import importlib
import inspect
import io
import logging
import os
import sys
import types
import weakref
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Container, Mapping
from pathlib import Path
from typing import Any

import numpy as np

from tideover.errors import ProgramError
from tideover.output.streams import (
    StreamDescription,
    describe_stream,
    exclude_held_streams,
    reopen_stream,
)
from tideover.rank.libraries.handles import NativeHandles
from tideover.rank.mpi.communicator import Comm
from tideover.rank.outside.graph_origins import GraphOrigins
from tideover.rank.outside.graph_parts import has_own_reduction, is_graph_object
from tideover.rank.outside.holders import UNBOUND, Namespace, WeakValue, resolve_value
from tideover.rank.outside.library_objects import find_data_class, is_data_class
from tideover.rank.outside.library_values import build_library_value, split_library_value
from tideover.rank.outside.object_graph import GraphDecoder, GraphEncoder
from tideover.rank.outside.object_views import create_object_view, describe_object_view
from tideover.rank.outside.pandas_views import (
    find_sibling,
    get_blocks,
    has_pandas_sibling,
    is_view_of,
)
from tideover.rank.outside.placeholders import (
    STALE_KEY_TYPES,
    LostKey,
    LostProperty,
    LostValue,
    TooDeepError,
    TrueLostValue,
    UnsavableError,
    create_lost_value,
)
from tideover.rank.outside.process_values import wait_for_task
from tideover.rank.outside.search import SCALAR_TYPES, is_own_module
from tideover.rank.outside.unsavable import CurrentItem, is_saved_elsewhere
from tideover.state.codec import encode_state
from tideover.state.converters import get_converter
from tideover.state.converters.base import Identity, UnsupportedValueError
from tideover.state.converters.definitions import describe_code, find_code
from tideover.state.encoder import has_state_dict, select_converter
from tideover.state.memory import (
    covers_array,
    create_range_view,
    find_base,
    get_address,
    get_address_range,
    is_writeable,
)

# The codec allows 64 levels, and each object takes three.
MAX_DEPTH = 16
# The parts of their values may be arrays or objects to which other variables refer.
_SPLIT_PACKAGES = ("argparse", "collections", "numpy", "scipy")
# A smaller integer could equal the address of an object by chance.
_MIN_ADDRESS = 1 << 40
_NUMBER_TYPES = frozenset((bool, int, float))
_CSV_WRITER_TYPE = type(csv.writer(io.StringIO()))
_CSV_OPTION_NAMES = (
    "delimiter",
    "doublequote",
    "escapechar",
    "lineterminator",
    "quotechar",
    "quoting",
)
_COLLECTION_TYPES = {kind.__name__: kind for kind in (tuple, list)}
_LOST_TYPES = {kind.__name__: kind for kind in (LostKey, LostProperty, LostValue, TrueLostValue)}
_MAPPING_TYPES = {kind.__name__: kind for kind in (dict, OrderedDict, Counter)}


class ValueEncoder:
    """Converts the values of one checkpoint.

    Args:
        objects: The objects from step 0, by name. Each may be a `WeakValue`.
        list_state_objects: Returns the state's arrays and other mutable values in a fixed order.
        output_directory: Its path differs between the processes of a rank.
        packages: The libraries that any process of the rank has imported or may import.

    Attributes:
        graph: Has the figures and trees among the values.
        has_waited: A thread or a process was awaited, so that values may have changed since.
    """

    def __init__(
        self,
        objects: Mapping[str, Any],
        list_state_objects: Callable[[], list[Any]],
        output_directory: Path,
        packages: Container[str],
        handles: NativeHandles | None,
        graph_origins: GraphOrigins,
    ) -> None:
        # Without the proxy, a cycle would keep the encoded values alive after the checkpoint.
        self.graph = GraphEncoder(graph_origins, weakref.proxy(self), packages)
        self._packages = packages
        self._objects, self._handles = objects, handles
        self._list_state_objects = list_state_objects
        self._output_directory = str(output_directory)
        self._nodes: dict[int, tuple[Any, Any]] = {}
        self.has_waited = False
        self._pending_ids: set[int] = set()
        self._cycle_ids: list[int] = []  # Of the values that were reached from their own items.

    @functools.cached_property
    def _names(self) -> dict[int, str]:
        return {id(resolve_value(value)): name for name, value in self._objects.items()}

    @functools.cached_property
    def _state_objects(self) -> dict[int, tuple[int, Any]]:
        return {id(item): (index, item) for index, item in enumerate(self._list_state_objects())}

    @functools.cached_property
    def _state_arrays(self) -> dict[int, list[Any]]:
        """By the id of their base, which a restore does not create."""
        arrays: dict[int, list[Any]] = {}
        for _, item in self._state_objects.values():
            if type(item) is np.ndarray and (item.dtype == object or not item.dtype.hasobject):
                arrays.setdefault(id(find_base(item)[0]), []).append(item)
        return arrays

    def encode(self, value: Any) -> Any:
        """Return the node for `value`. Raise `UnsavableError` if there is none."""
        kind = type(value)
        if kind is str and self._output_directory in value:
            return ("text", *value.split(self._output_directory))
        if kind is int and self._handles and self._handles.is_block(value):
            self._handles.saved.add(value)
            return ("address", value)
        if kind is int and value >= _MIN_ADDRESS and value in self:  # A result of `id`.
            return ("id", self._find_reference_by_id(value))
        if kind in SCALAR_TYPES or isinstance(value, np.number | np.bool_):
            return value
        if value is UNBOUND:
            return ("unbound",)
        if reference := self._find_reference(value):
            return reference
        if is_graph_object(value) or value in self.graph:
            return ("graph", self.graph.add_value(value))
        if len(self._pending_ids) > MAX_DEPTH and id(value) not in self._nodes:
            raise TooDeepError(value)
        if id(value) in self._pending_ids:
            self._cycle_ids.append(id(value))
        elif id(value) not in self._nodes:
            try:
                self._add_node(value)
            except TooDeepError:
                is_splittable = kind in (dict, list, tuple) or self.is_plain_instance(value)
                if self._pending_ids or not is_splittable:
                    raise
                self.graph.splits_instances = True
                return ("graph", self.graph.add_value(value))
        return ("shared", self._nodes[id(value)][1])

    def _add_node(self, value: Any) -> None:
        """The codec keeps the identity of a list, and so that of the value."""
        fields: list[Any] = []
        node_count, cycle_count = len(self._nodes), len(self._cycle_ids)
        self._nodes[id(value)] = value, fields
        self._pending_ids.add(id(value))
        try:
            fields += self._encode_object(value)
            cycle_ids = self._pending_ids.intersection(self._cycle_ids[cycle_count:])
            if cycle_ids and not _may_be_in_cycle(value, fields[0], id(value) in cycle_ids):
                raise UnsavableError(value)
        except UnsavableError:
            while len(self._nodes) > node_count:  # These may refer to `fields`.
                self._nodes.popitem()
            raise
        finally:
            self._pending_ids.remove(id(value))

    def can_encode_copy(self, value: Any) -> bool:
        """Return whether a checkpoint could hold an object like `value` that a step creates."""
        try:
            is_savable = type(value) in SCALAR_TYPES or is_graph_object(value)
            if self._find_reference(value) and not is_savable:
                self._encode_object(value)
        except UnsavableError as error:
            is_recorded_later = type(error.value).__name__ == "SuperLU"
            is_input = isinstance(error.value, io.IOBase) or hasattr(error.value, "__next__")
            return is_input or is_recorded_later or isinstance(error.value, Comm)
        return True

    def __contains__(self, value_id: object) -> bool:
        """Return whether the object with this id is saved as a reference."""
        return value_id in self._names or value_id in self._state_objects

    def is_plain_instance(self, value: Any) -> bool:
        """Return whether `value` is the program's, and can be hashed before it has attributes."""
        kind: Any = type(value)
        is_own = kind is types.SimpleNamespace or (
            id(kind) in self._names and _is_plain_class(kind)
        )
        return is_own and kind.__hash__ in (None, object.__hash__)

    def has_node(self, value: Any) -> bool:
        """Return whether `value` is saved as a reference, or was encoded."""
        return id(value) in self._nodes or id(value) in self

    def is_in_state(self, value: Any) -> bool:
        """Return whether `value` is one of the state's arrays or other mutable values."""
        return id(value) in self._state_objects

    def _find_reference(self, value: Any) -> tuple[str, Any] | None:
        return self._find_reference_by_id(id(value))

    def _find_reference_by_id(self, value_id: int) -> tuple[str, Any] | None:
        if value_id in self._state_objects:
            return ("state", self._state_objects[value_id][0])
        return ("known", self._names[value_id]) if value_id in self._names else None

    def _encode_items(self, items: Any) -> list[Any]:
        kinds = set(map(type, items))
        is_plain = kinds <= _NUMBER_TYPES and not (int in kinds and max(items) >= _MIN_ADDRESS)
        return list(items if is_plain and not self._handles else map(self.encode, items))

    def _encode_object(self, value: Any) -> tuple[Any, ...]:
        kind = type(value)
        if issubclass(kind, LostValue):
            return ("lost", kind.__name__, value._message, value._class_name)
        if len(self._pending_ids) > 1 and is_saved_elsewhere(value) and not _is_closed(value):
            # The restore of the open inputs replaces this.
            message = "a step has put an open input file where no restore can assign it"
            advice = "Keep it in a variable, an attribute, a list or a dict"
            return self._encode_object(create_lost_value(value, f"{message}. {advice}"))
        is_module = kind is types.ModuleType and sys.modules.get(value.__name__) is value
        if is_module and _is_available(value.__name__, self._packages):
            return ("module", value.__name__)
        if kind in STALE_KEY_TYPES.values():
            return ("stale", self.encode(kind.__bases__[1](value)))
        if kind is ctypes.c_void_p and self._handles and self._handles.is_block(value.value or 0):
            return ("pointer", self.encode(value.value))
        if kind is CurrentItem:
            return ("current",)
        if kind is types.CellType:
            return ("cell", self._encode_items(gc.get_referents(value)))
        if kind is types.FunctionType and _is_own_function(value):
            parts = (value.__defaults__, value.__closure__, value.__kwdefaults__, vars(value))
            code_name = describe_code(value.__code__)
            return ("function", value.__globals__["__name__"], code_name, self._encode_items(parts))
        if kind is np.ndarray and value.base is not None and value.size and value.dtype != object:
            base = find_base(value)[0]
            if base.flags.forc and (reference := self._find_reference(base)):
                return _describe_view(value, base, reference)
            for array in self._state_arrays.get(id(base), ()):
                if covers_array(array, value):
                    return _describe_view(value, array, self._find_reference(array))
        if kind is np.ndarray and (node := self._encode_object_view(value)):
            return node
        if kind is np.ndarray and value.dtype.kind in "biufc" and not value.dtype.metadata:
            return ("leaf", value)
        if kind in _COLLECTION_TYPES.values():
            return ("collection", kind.__name__, self._encode_items(value))
        if kind in _MAPPING_TYPES.values():
            return ("mapping", kind.__name__, *map(self._encode_items, (value, value.values())))
        if is_bound_method(value) and getattr(value.__self__, value.__name__, None) == value:
            return ("method", self.encode(value.__self__), value.__name__)
        if kind is deque:
            return ("deque", self._encode_items(value), value.maxlen)
        if stream := describe_stream(value, self._output_directory):
            return ("stream", *stream)
        if kind is _CSV_WRITER_TYPE:
            write = next(
                (item for item in gc.get_referents(value) if inspect.isroutine(item)), None
            )
            options = {name: getattr(value.dialect, name) for name in _CSV_OPTION_NAMES}
            return ("csv", self.encode(getattr(write, "__self__", value)), options)
        if kind is csv.DictWriter:
            return ("csv_by_name", self.encode(dict(vars(value))))
        if isinstance(value, Path):
            return ("path", self.encode(os.fspath(value)))
        if id(kind) in self._names and isinstance(value, tuple) and hasattr(kind, "_fields"):
            return ("record", self.encode(kind), self._encode_items(value))
        if kind is types.SimpleNamespace or (id(kind) in self._names and _is_plain_class(kind)):
            attributes = dict(Namespace("", "", value, lambda key: True).list_items())
            class_node = None if kind is types.SimpleNamespace else self.encode(kind)
            return (
                "instance",
                class_node,
                list(attributes),
                self._encode_items(attributes.values()),
            )
        if is_view_of(value, self):
            content = [kind.__name__, *get_blocks(self, value)]
            if not has_pandas_sibling(value):
                return ("library", "pandas_view", self._encode_items(content))
            sibling = find_sibling(value, map(resolve_value, self._objects.values()), self)
            if sibling is not None:
                return ("library", "pandas_shared_view", self._encode_items([sibling, *content]))
        self.has_waited |= wait_for_task(value)
        if recipe := split_library_value(value):
            if isinstance(value, logging.FileHandler):  # Its stream may then stay open.
                describe_stream(value.stream, self._output_directory)
            return ("library", recipe[0], self._encode_items(recipe[1]))
        package, converter = str(kind.__module__).partition(".")[0], select_converter(value)
        is_split = package in _SPLIT_PACKAGES and (kind is not np.ndarray or value.dtype == object)
        if is_split and converter and converter.identity is not Identity.NONE:
            with contextlib.suppress(UnsupportedValueError):
                named = converter.split(value)
                return (
                    "converted",
                    converter.name,
                    list(named),
                    self._encode_items(named.values()),
                )
        elif (
            package in self._packages
            and is_data_class(kind)
            and kind.__name__ != "CFTimeIndex"  # Like any index of pandas, it has a converter.
            and not has_own_reduction(kind)
            and not (isinstance(value, enum.Enum) or has_state_dict(value))
        ):
            attributes = dict(Namespace("", "", value, lambda key: True).list_items())
            if package == "xarray":
                attributes.pop("_cache", None)  # The accessors that were used.
            elif kind is np.vectorize:
                attributes["_ufunc"] = {}  # The functions that it has generated.
            name = (kind.__module__, kind.__qualname__)
            return ("data", *name, list(attributes), self._encode_items(attributes.values()))
        try:
            if hasattr(kind, "load_state_dict"):
                raise UnsavableError(value)
            encode_state({"value": value})
        except ProgramError:
            if (index := self.graph.add_reduced_value(value)) is not None:
                return ("reduced", index)
            exclude_held_streams(value)
            raise UnsavableError(value) from None
        return ("leaf", value)

    def _encode_object_view(self, view: Any) -> tuple[Any, ...] | None:
        """Return None unless `view` is a view of a savable array of dtype `object`."""
        if view.dtype != object or not view.size or (base := find_base(view)[0]) is view:
            return None
        for array in (*self._state_arrays.get(id(base), ()), base):
            is_usable = type(array) is np.ndarray and array.dtype == object
            if (
                is_usable
                and is_writeable(array) >= is_writeable(view)
                and covers_array(array, view)
            ):
                with contextlib.suppress(UnsavableError):
                    return ("object_view", self.encode(array), *describe_object_view(view, array))
        return None


def _describe_view(view: Any, array: Any, reference: object) -> tuple[Any, ...]:
    offset = get_address(view) - get_address_range(array)[0]
    return ("view", reference, np.empty(0, view.dtype), view.shape, offset, view.strides)


def _may_be_in_cycle(value: Any, tag: str, is_first: bool) -> bool:
    """A restore creates the first value of a cycle before its items, and must not hash it."""
    kind: Any = type(value)
    is_filled_later = kind.__hash__ in (None, object.__hash__)
    return tag in ("collection", "instance", "mapping") and (is_filled_later or not is_first)


def is_bound_method(value: Any) -> bool:
    """Return whether `value` is a method of an instance, not a function of a module or a class."""
    if type(value) not in (types.MethodType, types.BuiltinMethodType):
        return False
    return not isinstance(value.__self__, types.ModuleType | type | None)


def _is_closed(stream: Any) -> bool:
    return isinstance(stream, io.IOBase) and stream.closed


def _is_available(module_name: str, packages: Container[str]) -> bool:
    return module_name.partition(".")[0] in packages and not is_own_module(module_name)


def _is_own_function(function: types.FunctionType) -> bool:
    name = function.__globals__.get("__name__", "")
    is_imported = getattr(sys.modules.get(name), "__dict__", None) is function.__globals__
    # The code of `eval` and `exec` exists in no other process.
    return is_imported and is_own_module(name) and not function.__code__.co_filename.startswith("<")


def _is_plain_class(kind: type) -> bool:
    """A class of an extension module has its own `__new__`, and fields that are no attributes."""
    constructors = (vars(parent).get("__new__") for parent in kind.__mro__[:-1])
    return types.BuiltinFunctionType not in map(type, constructors) and all(
        is_own_module(parent.__module__) or parent.__module__ in ("abc", "typing")
        for parent in kind.__mro__[:-1]
        if parent is not logging.Filter
    )


class ValueDecoder:
    """Inverts `ValueEncoder`.

    Raises `KeyError` for an object that this process never had, and `ReferenceError` for one that
    it has released. Each use of a `LostValue` appends its message to `errors`.
    """

    def __init__(
        self,
        objects: Mapping[str, Any],
        list_state_objects: Callable[[], list[Any]],
        output_directory: Path,
        packages: Container[str],
        handles: NativeHandles | None,
        errors: list[str],
    ) -> None:
        self._packages, self._errors = packages, errors
        self._objects, self._handles = objects, handles
        self._list_state_objects = functools.cache(list_state_objects)
        self._output_directory = str(output_directory)
        self._values: dict[int, Any] = {}
        self._graph: GraphDecoder | None = None

    def restore_graph(self, record: dict[str, Any], origins: GraphOrigins) -> None:
        """Invert `GraphEncoder.finish`. Call this before `decode`."""
        self._graph = GraphDecoder(record, origins, weakref.proxy(self), self._packages)
        self._graph.restore()

    def decode(self, node: Any) -> Any:
        """Return the value of `node`."""
        match node if type(node) is tuple else None:
            case ("text", *parts):
                return self._output_directory.join(parts)
            case ("address", address):
                return (self._handles.restored if self._handles else {})[address]
            case ("id", reference):
                return id(self.decode(reference))
            case ("unbound",):
                return UNBOUND
            case ("graph", index) if self._graph:
                return self._graph.get_value(index)
            case ("state", index):
                return self._list_state_objects()[index]
            case ("known", name):
                if type(value := resolve_value(self._objects[name])) is WeakValue:
                    raise ReferenceError(name)
                return value
            case ("shared", fields):
                if id(fields) not in self._values:
                    self._values[id(fields)] = self._decode_object(fields)
                return self._values[id(fields)]
        return node

    def _decode_object(self, fields: list[Any]) -> Any:
        match fields:
            case ["lost", kind_name, message, class_name]:
                return _LOST_TYPES[kind_name](message, self._errors, class_name)
            case ["module", name]:
                if not _is_available(name, self._packages):
                    raise KeyError(name)
                return importlib.import_module(name)
            case ["stale", node]:
                return STALE_KEY_TYPES[type(value := self.decode(node))](value)
            case ["pointer", address]:
                return ctypes.c_void_p(self.decode(address))
            case ["reduced", index]:
                return self.decode(("graph", index))
            case ["current"]:
                return CurrentItem()
            case ["cell", items]:
                return types.CellType(*map(self.decode, items))
            case ["function", module_name, code_name, items]:
                if not is_own_module(module_name):
                    raise KeyError(module_name)
                defaults, cells, keyword_defaults, attributes = map(self.decode, items)
                code, namespace = find_code(module_name, code_name), vars(sys.modules[module_name])
                function = types.FunctionType(code, namespace, None, defaults, cells)
                function.__kwdefaults__, function.__dict__ = keyword_defaults, attributes
                return function
            case ["converted", name, keys, items]:
                parts = dict(zip(keys, map(self.decode, items), strict=True))
                return get_converter(name).build(parts, None)
            case ["data", module_name, class_name, keys, items]:
                kind = find_data_class(module_name, class_name, self._packages)
                return self._set_attributes(object.__new__(kind), keys, items)
            case ["view", reference, template, shape, offset, strides]:
                array = self.decode(reference)
                memory = array if array.flags.forc else create_range_view(array)
                return np.ndarray(shape, template.dtype, memory, offset, strides)
            case ["object_view", array, *layout]:
                return create_object_view(self.decode(array), *layout)
            case ["collection", "list", items]:
                value = self._values[id(fields)] = []
                value += map(self.decode, items)
                return value
            case ["collection", name, items]:
                return _COLLECTION_TYPES[name](map(self.decode, items))
            case ["mapping", name, keys, items]:
                mapping = self._values[id(fields)] = _MAPPING_TYPES[name]()
                for key, item in zip(map(self.decode, keys), map(self.decode, items), strict=True):
                    mapping[key] = item
                return mapping
            case ["method", owner, name]:
                return getattr(self.decode(owner), name)
            case ["deque", items, max_length]:
                return deque(map(self.decode, items), max_length)
            case ["stream", *description]:
                return reopen_stream(StreamDescription(*description), self._output_directory)
            case ["csv", stream, options]:
                return csv.writer(self.decode(stream), **options)
            case ["csv_by_name", attributes]:
                writer = object.__new__(csv.DictWriter)
                vars(writer).update(self.decode(attributes))
                return writer
            case ["library", builder_name, arguments]:
                return build_library_value(builder_name, tuple(map(self.decode, arguments)))
            case ["path", text]:
                return Path(self.decode(text))
            case ["record", class_node, items]:
                return tuple.__new__(self.decode(class_node), map(self.decode, items))
            case ["instance", class_node, keys, items]:
                kind = self.decode(class_node)
                instance = types.SimpleNamespace() if kind is None else object.__new__(kind)
                self._values[id(fields)] = instance
                return self._set_attributes(instance, keys, items)
        return fields[1]

    def _set_attributes(self, instance: Any, keys: list[str], items: list[Any]) -> Any:
        namespace = Namespace("", "", instance, lambda key: True)
        for key, item in zip(keys, items, strict=True):
            namespace.write(key, self.decode(item))
        return instance
