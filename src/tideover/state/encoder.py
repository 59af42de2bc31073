"""Walks a state and describes it as a header. Array bytes are located, not copied."""

import array as array_module
import inspect
import math
import sys
from collections import OrderedDict
from typing import Any, NamedTuple, NoReturn

import msgspec
import numpy as np
import xxhash

from tideover.errors import ProgramError
from tideover.state import format as form
from tideover.state.constants import RECORD_KINDS, is_immutable_node
from tideover.state.converters import find_converter
from tideover.state.converters.base import Converter, Identity, UnsupportedValueError
from tideover.state.format import NO_LABEL, Array, Value
from tideover.state.memory import (
    Footprint,
    compute_bounds,
    compute_footprints,
    compute_item_spans,
    find_base,
    get_address,
    get_address_range,
    is_writeable,
)
from tideover.state.origins import StateOrigins

_MAXIMUM_DEPTH = 64
_CONTAINER_TYPES = (list, dict, OrderedDict, bytearray)
_PASSIVE_KINDS = (*RECORD_KINDS, "collections.defaultdict", "collections.deque")
_BIT_GENERATOR_TYPES = {getattr(np.random, name) for name in form.BIT_GENERATOR_NAMES}
# The converters of these packages call the library, which may load data or fill a cache.
_ACTIVE_PACKAGES = ("pandas.", "xarray.", "PIL.", "zarr.", "numcodecs.")


class ActiveValueError(Exception):
    """A passive walk has met a value that only the program's or a library's code can describe."""


class _Layout(NamedTuple):
    dtype_index: int
    start: int
    end: int
    alignment: int
    footprints: list[Footprint]


class ArrayEntry(NamedTuple):
    array: Array
    record: form.ArrayRecord
    layout: _Layout
    base: Array
    path_hash: int


def has_state_dict(value: object) -> bool:
    """This calls no `__getattr__`."""
    names = ("state_dict", "load_state_dict")
    return all(inspect.getattr_static(value, name, None) is not None for name in names)


def find_class(module: object, class_name: str) -> Any:
    """Return the class with the qualified name `class_name` in `module`, or None."""
    found = module
    for name in class_name.split("."):
        found = getattr(found, name, None)
    return found if isinstance(found, type) and has_state_dict(found) else None


def select_converter(value: object) -> Converter | None:
    """Return the converter of `value`. An object's own `state_dict()` takes precedence."""
    kind: type = type(value)
    converter = find_converter(kind)
    return converter if converter and not has_state_dict(value) else None


def _is_passive(converter: Converter | None) -> bool:
    """Return whether `converter` builds a value without reading its items."""
    return converter is not None and converter.name in _PASSIVE_KINDS


def _convert_arrays_to_lists(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _convert_arrays_to_lists(item) for key, item in value.items()}
    return value.tolist() if isinstance(value, np.ndarray) else value


class StateEncoder:
    """One walk over a state. With `is_passive`, it changes nothing or raises `ActiveValueError`.

    Attributes:
        mutables: The values with an identity, other than arrays, in pre-order.
        arrays: The distinct arrays, in the order of their first occurrence.
        records: Each occurrence of a frozen dataclass or a named tuple, in pre-order.
        immutables: Each occurrence of another immutable value, in post-order.
    """

    def __init__(
        self,
        state: object,
        origins: StateOrigins,
        *,
        assigns_labels: bool = False,
        is_passive: bool = False,
    ) -> None:
        self.mutables: list[object] = []
        self.arrays: list[ArrayEntry] = []
        self.records: list[object] = []
        self.immutables: list[object] = []
        self._origins = origins
        self._assigns_labels = assigns_labels
        self._is_passive = is_passive
        self._path: list[Any] = []
        # For each ancestor, the count below if a restore creates it before its items, or else -1.
        self._ancestors: dict[int, int] = {}
        self._reading_ancestor_count = 0  # Those whose restore reads their items, such as sets.
        self._references: dict[int, Value] = {}
        self._labels_containers = True
        self._dtypes: dict[bytes, tuple[int, form.Dtype]] = {}
        # Equal dtypes can differ in type or metadata, so this cache is keyed by identity.
        self._dtype_indexes: dict[int, tuple[int, object]] = {}
        self._layouts: dict[tuple[int, tuple[int, ...], tuple[int, ...]], _Layout] = {}
        self._viewed_bytearrays: dict[int, list[Any]] = {}
        self._object_arrays: dict[int, list[Array]] = {}

        self._root = self._encode_value(state, origins.record_count)
        for bytearray_id, path in self._viewed_bytearrays.items():
            if bytearray_id in self._references:
                self._path = path
                self._refuse("it is a view of a bytearray or array.array in the state; keep one")
        if self._assigns_labels:
            # A base is named after its largest view, which depends least on the order of keys.
            for entry in sorted(self.arrays, key=lambda entry: -entry.layout.end):
                origins.bases.assign_label(entry.base, entry.path_hash)

    def compute_fingerprint(self) -> tuple[bytes, list[int]]:
        """Equal fingerprints mean equal immutable values around the same mutable ones."""
        objects = [*self.mutables[1:], *(entry.array for entry in self.arrays)]
        dtypes = list(self._dtypes)
        return msgspec.msgpack.encode((self._root, dtypes)), list(map(id, objects))

    def _refuse(self, reason: str) -> NoReturn:
        raise ProgramError(f"{form.format_path(self._path)} is not a supported value: {reason}")

    def _get_label(self, value: object, path_hash: int) -> int:
        if self._assigns_labels:
            return self._origins.values.assign_label(value, path_hash)
        return self._origins.values.get_label(value)

    def _encode_child(self, value: Any, key: Any, encoded_key: Value, parent_hash: int) -> Value:
        if type(value) is float:
            if value != value:
                self.immutables.append(value)
            return value
        path_hash = 0
        if self._assigns_labels:
            path_hash = xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(encoded_key), parent_hash)
        self._path.append(key)
        try:
            if len(self._path) > _MAXIMUM_DEPTH:
                self._refuse(f"it is nested more than {_MAXIMUM_DEPTH} levels deep")
            return self._encode_value(value, path_hash)
        finally:
            self._path.pop()

    def _encode_items(self, items: Any, path_hash: int) -> list[Value]:
        return [self._encode_child(item, i, i, path_hash) for i, item in enumerate(items)]

    def _encode_value(self, value: Any, path_hash: int) -> Value:
        return self._note_immutable(value, self._create_node(value, path_hash))

    def _note_immutable(self, value: object, node: Value) -> Value:
        if is_immutable_node(node):
            self.immutables.append(value)
        return node

    def _create_node(self, value: Any, path_hash: int) -> Value:
        kind = type(value)
        if kind is np.ndarray and value.dtype.kind != "O":
            return self._references.get(id(value)) or self._encode_array(value, path_hash)
        if value is None or kind is bool or kind is float:
            return value  # type: ignore[no-any-return]
        if kind is int:
            if -(2**63) <= value < 2**64:
                return value  # type: ignore[no-any-return]
            byte_count = value.bit_length() // 8 + 1
            return form.BigInteger(value.to_bytes(byte_count, "little", signed=True))
        if kind is str:
            try:
                value.encode()
            except UnicodeEncodeError:
                return form.SurrogateString(value.encode(errors="surrogatepass"))
            return value  # type: ignore[no-any-return]
        if kind is bytes:
            return form.Bytes(value)
        if kind is complex:
            return form.Complex(value.real, value.imag)
        if kind is tuple:
            return form.Tuple(self._encode_items(value, path_hash))
        if issubclass(kind, np.generic) and kind is value.dtype.type:
            return self._encode_scalar(value, path_hash)

        converter = None if kind in _CONTAINER_TYPES else select_converter(value)
        count = self._reading_ancestor_count
        if converter and converter.identity is Identity.NONE:
            self._reading_ancestor_count += not _is_passive(converter)
            try:
                return self._encode_composite(value, converter, path_hash)
            finally:
                self._reading_ancestor_count = count

        if self._ancestors.get(id(value), count) != count:
            self._refuse(
                "it contains itself, and the cycle has other values than lists, dicts, tuples and "
                "plain objects"
            )
        if id(value) in self._references:
            return self._references[id(value)]
        self._references[id(value)] = form.Reference(len(self.mutables))
        self.mutables.append(value)
        is_created_first = kind in _CONTAINER_TYPES or (converter and converter.find_class)
        self._ancestors[id(value)] = count if is_created_first else -1
        self._reading_ancestor_count += not (is_created_first or _is_passive(converter))
        try:
            return self._encode_mutable(value, converter, path_hash)
        finally:
            self._reading_ancestor_count = count
            del self._ancestors[id(value)]

    def _encode_composite(self, value: Any, converter: Converter, path_hash: int) -> form.Composite:
        if self._is_passive and converter.name.startswith(_ACTIVE_PACKAGES):
            raise ActiveValueError
        if converter.name in RECORD_KINDS:
            self.records.append(value)
        try:
            parts = converter.split(value)
        except UnsupportedValueError as error:
            self._refuse(str(error))
        values = [
            self._encode_child(part, form.PartName(name), name, path_hash)
            for name, part in parts.items()
        ]
        return form.Composite(converter.name, list(parts), values)

    def _refuse_shared_objects(self, array: Array) -> None:
        """Arrays of objects are stored item by item, which would separate overlapping views."""
        relatives = self._object_arrays.setdefault(id(find_base(array)[0]), [])
        if any(np.shares_memory(array, other) for other in relatives):
            self._refuse("it overlaps another array of dtype object in the state; copy one of them")
        relatives.append(array)

    def _encode_scalar(self, value: Any, path_hash: int) -> Value:
        if type(value) is np.str_:
            return form.StringScalar(self._create_node(str.__str__(value), path_hash))
        if type(value) is np.bytes_:
            return form.StringScalar(form.Bytes(bytes.__getitem__(value, slice(None))))
        if value.dtype.names is not None:
            return form.StructuredScalar(self._encode_array(np.asarray(value), path_hash))
        dtype_index = self._get_dtype_index(value.dtype)
        data = value.tobytes()
        if value.dtype.char in "gG":
            cleared = bytearray(len(data))
            for offset, size in compute_item_spans(value.dtype):
                cleared[offset : offset + size] = data[offset : offset + size]
            data = bytes(cleared)
        return form.Scalar(dtype_index, data)

    def _encode_mutable(self, value: Any, converter: Converter | None, path_hash: int) -> Value:
        kind = type(value)
        if converter:
            if kind is np.ndarray:
                self._refuse_shared_objects(value)
            has_label = self._labels_containers or converter.identity is Identity.OBJECT
            label = self._get_label(value, path_hash) if has_label else NO_LABEL
            return form.MutableComposite(label, self._encode_composite(value, converter, path_hash))
        if kind in _CONTAINER_TYPES:
            label = self._get_label(value, path_hash) if self._labels_containers else NO_LABEL
            if kind is bytearray:
                return form.ByteArray(label, bytes(value))
            if kind is list:
                return form.List(label, self._encode_items(value, path_hash))
            keys = list(map(self._encode_key, value))
            values = [
                self._encode_child(item, key, encoded_key, path_hash)
                for (key, item), encoded_key in zip(value.items(), keys, strict=True)
            ]
            return form.Dict(label, kind is OrderedDict, keys, values)

        label = self._get_label(value, path_hash)
        if kind is np.random.Generator:
            return form.Generator(label, self._encode_part(value.bit_generator, "bits", path_hash))
        if kind is np.random.RandomState:
            state = value.get_state(legacy=False)
            bit_generator = self._encode_part(value._bit_generator, "bits", path_hash)
            return form.RandomState(label, bit_generator, state["has_gauss"], state["gauss"])
        if kind in _BIT_GENERATOR_TYPES:
            state = self._encode_part(_convert_arrays_to_lists(value.state), "state", path_hash)
            seed_sequence = self._encode_part(value.seed_seq, "seed", path_hash)
            return form.BitGenerator(label, kind.__name__, state, seed_sequence)
        if kind is np.random.SeedSequence:
            arguments = _convert_arrays_to_lists(value.state)
            if isinstance(value.entropy, np.ndarray):
                arguments["entropy"] = value.entropy
            return form.SeedSequence(label, self._encode_part(arguments, "state", path_hash))
        if kind.__module__ == form.MPI_MODULE:  # Only set-up can create it again.
            return form.Object(label, kind.__module__, kind.__qualname__, None, None)
        if has_state_dict(value) and not issubclass(kind, type):
            return self._encode_object(value, label, path_hash)
        self._refuse(
            f"its type {kind.__module__}.{kind.__qualname__} is not supported; use a type from "
            "docs/python.md (not a subclass), or an object with state_dict() and load_state_dict()"
        )

    def _encode_key(self, key: Any) -> Value:
        if type(key) is str and key.isascii():
            return self._note_immutable(key, key)
        if type(key) is tuple:
            return self._note_immutable(key, form.Tuple([self._encode_key(item) for item in key]))
        converter = select_converter(key)
        is_scalar = isinstance(key, np.generic) and key.dtype.names is None
        if converter and converter.identity is Identity.NONE:
            mutable_count = len(self.mutables)
            node = self._encode_composite(key, converter, 0)
            if len(self.mutables) == mutable_count:
                return self._note_immutable(key, node)
        if not (is_scalar or key is None or type(key) in (bool, int, float, complex, str, bytes)):
            self._refuse(f"a key of type {type(key).__qualname__} is not an immutable value")
        return self._encode_value(key, 0)

    def _encode_part(self, value: object, name: str, parent_hash: int) -> Value:
        """Encode what an object reports about itself.

        Its containers get no label, so that a restore passes new ones: `load_state_dict` may
        clear the object's own container before it reads its argument.
        """
        labels_containers, self._labels_containers = self._labels_containers, False
        try:
            return self._encode_value(value, xxhash.xxh3_64_intdigest(name.encode(), parent_hash))
        finally:
            self._labels_containers = labels_containers

    def _encode_object(self, value: Any, label: int, path_hash: int) -> Value:
        kind: Any = type(value)
        if self._is_passive and not kind.__module__.startswith("tideover."):
            raise ActiveValueError
        encoded_state = self._encode_part(value.state_dict(), "state", path_hash)
        attributes = None
        if label == NO_LABEL:
            advice = "put the object into the state in set-up"
            is_plain_class = kind.__new__ is object.__new__ and not any(
                getattr(parent, "__slots__", ()) for parent in kind.__mro__
            )
            module = sys.modules.get(kind.__module__)
            if not is_plain_class or find_class(module, kind.__qualname__) is not kind:
                self._refuse(
                    f"another process cannot create a {kind.__qualname__}, which is not a "
                    f"module-level class without __new__ and __slots__; {advice}"
                )
            try:
                attributes = self._encode_part(dict(vars(value)), "attributes", path_hash)
            except ProgramError as error:
                raise ProgramError(
                    f"{error}. It is an attribute of a {kind.__qualname__} that a step has "
                    f"created, so state_dict() is not enough to restore it; {advice}"
                ) from None
        return form.Object(label, kind.__module__, kind.__qualname__, encoded_state, attributes)

    def _get_dtype_index(self, dtype: np.dtype[Any]) -> int:
        if id(dtype) not in self._dtype_indexes:
            try:
                description = form.encode_dtype(dtype)
            except TypeError as error:
                self._refuse(str(error))
            key = msgspec.msgpack.encode(description)
            index, _ = self._dtypes.setdefault(key, (len(self._dtypes), description))
            self._dtype_indexes[id(dtype)] = (index, dtype)
        return self._dtype_indexes[id(dtype)][0]

    def _encode_array(self, array: Array, path_hash: int) -> Value:
        dtype_index = self._get_dtype_index(array.dtype)
        shape, strides = array.shape, array.strides if array.nbytes else ()
        layout = self._layouts.get((dtype_index, shape, strides))
        if layout is None:
            start, end = compute_bounds(array) if array.nbytes else (0, 0)
            footprints = compute_footprints(array) if array.nbytes else []
            layout = _Layout(dtype_index, start, end, array.dtype.alignment, footprints)
            self._layouts[dtype_index, shape, strides] = layout
        base = array
        if array.base is not None:
            base, owner = find_base(array)
            if type(owner) in (bytearray, array_module.array):
                self._viewed_bytearrays.setdefault(id(owner), self._path.copy())
        label = self._get_label(array, path_hash)
        record = form.ArrayRecord(label, dtype_index, shape, strides, is_writeable(array))
        reference = self._references[id(array)] = form.ArrayReference(len(self.arrays))
        self.arrays.append(ArrayEntry(array, record, layout, base, path_hash))
        return reference

    def create_header(self) -> tuple[form.Header, list[int], int]:
        """Return the header, the address of each region, and the size of the data."""
        regions: list[form.Region] = []
        region_addresses = []
        data_offset = 0
        for members, start, end in self._group_overlapping_arrays():
            bases = {}
            alignment = 1
            footprints = []
            for index, address, base_record in members:
                _, record, layout, _, _ = self.arrays[index]
                record.region_index = len(regions)
                record.offset = offset = address - start
                alignment = max(alignment, layout.alignment)
                if base_record is not None:
                    record.base_label = base_record.label
                    base_record.offset -= start
                    bases[base_record.label] = base_record
                for low, high, run, shape, strides in layout.footprints:
                    footprints.append((offset + low, -offset - high, shape, strides, run, index))

            # In this order a contiguous footprint precedes those that it contains.
            footprints.sort()
            blocks = []
            stored_end = 0
            for offset, negated_end, shape, strides, run, index in footprints:
                if -negated_end <= stored_end:
                    continue
                if not shape:
                    offset = max(offset, stored_end)
                    stored_end = -negated_end
                    run = stored_end - offset
                size = run * math.prod(shape)
                blocks.append(form.Block(index, offset, run, shape, strides, data_offset, size))
                data_offset += form.align_offset(size)
            regions.append(form.Region(end - start, start % alignment, [*bases.values()], blocks))
            region_addresses.append(start)
        dtypes = [description for _, description in self._dtypes.values()]
        records = [entry.record for entry in self.arrays]
        return form.Header(self._root, dtypes, records, regions), region_addresses, data_offset

    def _group_overlapping_arrays(self) -> list[list[Any]]:
        """Return [members, start address, end address] in an order independent of addresses."""
        intervals = []
        for index, (array, _, layout, base, _) in enumerate(self.arrays):
            if layout.start == layout.end:
                continue
            address = get_address(array)
            start, end = address + layout.start, address + layout.end
            base_record = None
            if base_label := self._origins.bases.get_label(base):
                base_start, base_end = (start, end) if base is array else get_address_range(base)
                base_record = form.BaseRecord(base_label, base_start, base_end - base_start)
                start, end = min(start, base_start), max(end, base_end)
            intervals.append((start, end, (index, address, base_record)))
        intervals.sort()
        groups: list[list[Any]] = []
        for start, end, member in intervals:
            if groups and start < groups[-1][2]:
                groups[-1][0].append(member)
                groups[-1][2] = max(groups[-1][2], end)
            else:
                groups.append([[member], start, end])
        groups.sort(key=lambda group: group[0][0][0])
        return groups
