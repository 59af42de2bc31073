"""Builds the values of a state from its header, reusing the objects that have its labels."""

import contextlib
import copy
import importlib
import struct
import sys
from collections import Counter, OrderedDict
from typing import Any

import numpy as np

from tideover.errors import CorruptDataError, ProgramError
from tideover.state import format as form
from tideover.state.arrays import ArrayRestorer
from tideover.state.constants import (
    CANONICAL,
    RECORD_KINDS,
    Identities,
    is_canonical,
    is_immutable_node,
)
from tideover.state.converters import get_converter
from tideover.state.converters.base import Converter, Parts
from tideover.state.encoder import StateEncoder, find_class, select_converter
from tideover.state.format import NO_LABEL, Array, Value
from tideover.state.origins import StateOrigins


class StateDecoder:
    """One restore. With `loads_objects` false, an object is decoded as its state dict.

    Attributes:
        loaded_class_names: Those whose `load_state_dict` has run.
        object_base_labels: Those of the memory of the arrays that it has received.
    """

    def __init__(
        self,
        header: form.Header,
        data: Array,
        origins: StateOrigins,
        identities: Identities | None = None,
        *,
        loads_objects: bool,
    ) -> None:
        restorer = ArrayRestorer(header, data, origins)
        self._header = header
        self._origins = origins
        self._loads_objects = loads_objects
        self._dtypes = restorer.dtypes
        self._identities = identities or Identities({}, {})
        self._arrays = restorer.restore_arrays(self._select_dtypes())
        self._mutables: list[Any] = []
        self._records: list[Any] = []
        self._sources = enumerate(self._identities.sources or (), self._identities.start_index)
        self._path: list[Any] = []
        self._object_depth = 0
        self.loaded_class_names: set[str] = set()
        self.object_base_labels: set[int] = set()

    def decode_value(self, node: Value) -> Any:
        value = self._build_value(node)
        if not is_immutable_node(node):
            return value
        constants, (index, source) = self._origins.constants, next(self._sources, (0, None))
        if source == CANONICAL and type(node) is str:
            value = sys.intern(node)
        elif _is_interchangeable(original := self._find_original(index, source), value):
            value = original
        if source is not None and source >= 0:
            constants.restored_values[index] = value
        return value

    def _find_original(self, index: int, source: int | None) -> Any:
        """A state may be loaded again after the variables that share its values."""
        constants = self._origins.constants
        if source is None or source > 0:
            return constants.immutables.get(source or 0)
        return constants.restored_values.get(~source if source else index)

    def _select_dtypes(self) -> list[np.dtype[Any]]:
        """Return the dtype object of each array. An unpickled array has its own."""
        identities, records = self._identities, self._header.arrays
        dtypes = [self._dtypes[record.dtype_index] for record in records]
        start_index = identities.start_index + len(identities.sources or ())
        sources = identities.dtype_sources or []
        indices = [~item if item < 0 else index for index, item in enumerate(sources, start_index)]
        selected = self._origins.constants.restored_values
        for index, source, dtype in zip(indices, sources, dtypes, strict=False):
            if source > 0:
                selected[index] = self._origins.constants.immutables.get(source, dtype)
        # An array that is restored in place keeps its dtype, which its copies share.
        for index, record in zip(indices, records, strict=False):
            array = self._origins.values.objects.get(record.label)
            if type(array) is np.ndarray and not is_canonical(array.dtype):
                selected.setdefault(index, array.dtype)
        for array_index, index in enumerate(indices):
            dtype = dtypes[array_index]
            if index not in selected:
                selected[index] = copy.copy(dtype)
            if (candidate := selected[index]) is not dtype and repr(candidate) == repr(dtype):
                dtypes[array_index] = candidate
        return dtypes

    def _build_value(self, node: Value) -> Any:
        if not isinstance(node, form.Node):
            return node
        if isinstance(node, form.ArrayReference):
            if self._object_depth:
                self.object_base_labels.add(self._header.arrays[node.index].base_label)
            return self._arrays[node.index]
        if isinstance(node, form.Mutable):
            index = len(self._mutables)
            existing = self._create_empty(node, self._origins.values.objects.get(node.label))
            self._mutables.append(existing)
            value = self._decode_mutable(node, existing)
            self._origins.values.set_label(value, node.label)
            self._mutables[index] = value
            return value
        if isinstance(node, form.Reference):
            return self._mutables[node.index]
        if isinstance(node, form.Tuple):
            return tuple(self._decode_children(range(len(node.items)), node.items))
        if isinstance(node, form.StructuredScalar):
            return self.decode_value(node.array)[()]
        if isinstance(node, form.Composite):
            return self._decode_composite(node, None)
        return decode_constant(node, self._dtypes)

    def _create_empty(self, node: form.Mutable, existing: Any) -> Any:
        """Return the object that `node` will fill, since its items may refer to it."""
        kind: Any = None
        match node:
            case form.List():
                kind = list
            case form.Dict():
                kind = OrderedDict if node.is_ordered_dict else dict
            case form.MutableComposite(content=content):
                converter = get_converter(content.kind)
                if converter.find_class and converter.read and not self._loads_objects:
                    kind = dict
                elif converter.find_class:
                    kind = converter.find_class(
                        dict(zip(content.names, content.values, strict=True))
                    )
                    is_other = type(existing) not in (kind, type(None))
                    if is_other and select_converter(existing) is converter:
                        with contextlib.suppress(TypeError):  # A step has assigned `__class__`.
                            object.__setattr__(existing, "__class__", kind)
        return existing if kind in (None, type(existing)) else kind.__new__(kind)

    def _decode_composite(self, node: form.Composite, existing: Any) -> Any:
        index = len(self._records)
        if node.kind in RECORD_KINDS:
            self._records.append(None)
        values = self._decode_children(map(form.PartName, node.names), node.values)
        parts, converter = dict(zip(node.names, values, strict=True)), get_converter(node.kind)
        if converter.read and not self._loads_objects:
            if converter.find_class is None:
                return converter.read(parts)
            existing.update(converter.read(parts))
            return existing
        if node.kind not in RECORD_KINDS:
            return converter.build(parts, existing)
        # In a reference cycle, a later occurrence is complete before the first.
        index = self._identities.first_indices.get(index, index)
        if self._records[index] is None:
            constant = self._find_constant(index, converter, parts)
            self._records[index] = converter.build(parts, constant)
        return self._records[index]

    def _find_constant(self, index: int, converter: Converter, parts: Parts) -> Any:
        """The program of `--restart-from` may have other values in it, which must stay."""
        constant = self._origins.constants.records.get(self._identities.labels.get(index, NO_LABEL))
        if constant is None or select_converter(constant) is not converter:
            return None
        own_parts = converter.split(constant)
        # A `cached_property` adds an attribute that is no field.
        names = ("__class__", *getattr(constant, "__dataclass_fields__", own_parts))
        own, saved = (
            _compute_fingerprint({name: items.get(name) for name in names})
            for items in (own_parts, parts)
        )
        return constant if own == saved else None

    def _decode_children(self, keys: Any, nodes: list[Value]) -> list[Any]:
        values = []
        for key, node in zip(keys, nodes, strict=True):
            self._path.append(key)
            values.append(self.decode_value(node))
            self._path.pop()
        return values

    def _decode_mutable(self, node: form.Mutable, existing: Any) -> Any:
        value: Any
        match node:
            case form.ByteArray():
                value = existing if type(existing) is bytearray else bytearray()
                value[:] = node.data
            case form.List():
                value = existing
                value[:] = self._decode_children(range(len(node.items)), node.items)
            case form.Dict():
                keys = [self.decode_value(key) for key in node.keys]
                if not self._loads_objects and len(counts := Counter(keys)) < len(keys):
                    keys = [
                        key
                        if counts[key] == 1
                        else decode_constant(item, self._dtypes, qualifies_enums=True)
                        for key, item in zip(keys, node.keys, strict=True)
                    ]
                values = self._decode_children(keys, node.values)
                value = existing
                value.clear()
                value.update(zip(keys, values, strict=True))
                if len(value) < len(keys):
                    raise ProgramError(
                        f"{form.format_path(self._path)} has {len(keys)} keys, but only "
                        f"{len(value)} of them are distinct after loading"
                    )
            case form.SeedSequence():
                is_reusable = type(existing) is np.random.SeedSequence
                value = existing if is_reusable else np.random.SeedSequence(0)
                # The spawn counter is read-only, so only __init__ can set it in place.
                value.__init__(**self.decode_value(node.arguments))
            case form.BitGenerator() if node.name in form.BIT_GENERATOR_NAMES:
                kind = getattr(np.random, node.name)
                value = existing if type(existing) is kind else kind(0)
                state = self.decode_value(node.state)
                value.__setstate__((state, self.decode_value(node.seed_sequence)))
            case form.Generator():
                bits = self.decode_value(node.bit_generator)
                is_reusable = type(existing) is np.random.Generator
                is_reusable = is_reusable and existing.bit_generator is bits
                value = existing if is_reusable else np.random.Generator(bits)
            case form.RandomState():
                bits = self.decode_value(node.bit_generator)
                is_reusable = type(existing) is np.random.RandomState
                is_reusable = is_reusable and existing._bit_generator is bits
                value = existing if is_reusable else np.random.RandomState(bits)
                value.set_state({**bits.state, "has_gauss": node.has_gauss, "gauss": node.gauss})
            case form.MutableComposite():
                value = self._decode_composite(node.content, existing)
            case form.Object():
                value = self._decode_object(node, existing)
            case _:
                raise CorruptDataError(f"the encoded state has an invalid value: {node}")
        return value

    def _decode_object(self, node: form.Object, existing: Any) -> Any:
        self._object_depth += 1
        state = self.decode_value(node.state)
        self._object_depth -= 1
        attributes = self.decode_value(node.attributes)
        if not self._loads_objects:
            return state
        if node.module_name.startswith((form.MPI_MODULE, form.RELEASED_MPI_PACKAGE)):
            if type(existing).__module__ == form.MPI_MODULE:
                return existing
        elif node.label == NO_LABEL:
            if kind := find_class(importlib.import_module(node.module_name), node.class_name):
                created = object.__new__(kind)
                vars(created).update(attributes)
                return created
        elif type(existing).__qualname__ == node.class_name:
            existing.load_state_dict(state)
            self.loaded_class_names.add(node.class_name)
            return existing
        raise ProgramError(
            f"{form.format_path(self._path)} was saved as a {node.class_name}, but this program "
            "has no such object; create it in set-up"
        )


def _compute_fingerprint(values: dict[str, Any]) -> object:
    try:
        return StateEncoder(values, StateOrigins(), assigns_labels=True).compute_fingerprint()
    except ProgramError:
        return object()


def _is_interchangeable(original: Any, value: Any) -> bool:
    """Return whether the immutable `value` differs from `original` only in its identity."""
    if original is value or type(original) is not type(value):
        return original is value
    if type(value) in (str, bytes, int):
        return bool(original == value)
    if type(value) in (float, np.float64):
        return struct.pack("d", original) == struct.pack("d", value)
    if type(value) is tuple:
        return len(original) == len(value) and all(map(_is_interchangeable, original, value))
    return _compute_fingerprint({"": original}) == _compute_fingerprint({"": value})


def decode_constant(
    node: Value, dtypes: list[np.dtype[Any]], *, qualifies_enums: bool = False
) -> Any:
    """Decode a value that is allowed as a dict key.

    With `qualifies_enums`, the text of an enum member has its class's module and qualified name.
    """
    match node:
        case form.BigInteger():
            return int.from_bytes(node.data, "little", signed=True)
        case form.SurrogateString():
            return node.data.decode(errors="surrogatepass")
        case form.Bytes():
            return node.data
        case form.Complex():
            return complex(node.real, node.imag)
        case form.Scalar():
            return np.ndarray((), dtypes[node.dtype_index], bytearray(node.data))[()]
        case form.StringScalar():
            text = decode_constant(node.value, dtypes)
            return np.str_(text) if isinstance(text, str) else np.bytes_(text)
        case form.Tuple():
            return tuple(
                decode_constant(item, dtypes, qualifies_enums=qualifies_enums)
                for item in node.items
            )
        case form.Composite():
            values = [
                decode_constant(item, dtypes, qualifies_enums=qualifies_enums)
                for item in node.values
            ]
            if qualifies_enums and node.kind == "enum":
                return ".".join(map(str, values))
            parts, converter = dict(zip(node.names, values, strict=True)), get_converter(node.kind)
            return converter.read(parts) if converter.read else converter.build(parts, None)
    return node
