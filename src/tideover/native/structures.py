"""C structures and arrays, declared with annotations. Native and interpreted code use them alike.

An instance is the address of the memory, so `Link(address)` is a cast and `Link(0)` is false.
"""

import ctypes
import functools
import typing
from typing import Annotated, Any, Generic, NamedTuple, Self, TypeAlias, TypeVar

from tideover.support.alignment import round_up

Item = TypeVar("Item")

Int32: TypeAlias = Annotated[int, ctypes.c_int32]
Int16: TypeAlias = Annotated[int, ctypes.c_int16]
Int8: TypeAlias = Annotated[int, ctypes.c_int8]
UInt16: TypeAlias = Annotated[int, ctypes.c_uint16]
UInt8: TypeAlias = Annotated[int, ctypes.c_uint8]
UInt32: TypeAlias = Annotated[int, ctypes.c_uint32]
Float32: TypeAlias = Annotated[float, ctypes.c_float]
# A load of such a field acquires, and a store releases.
Atomic: TypeAlias = Annotated[Item, "atomic"]
# The structure itself, instead of its address.
Inline: TypeAlias = Annotated[Item, "inline"]

_SCALAR_TYPES: dict[object, Any] = {
    int: ctypes.c_int64,
    bool: ctypes.c_bool,
    float: ctypes.c_double,
}


class ValueType(NamedTuple):
    """How a field, an item, an argument or a result is stored.

    Attributes:
        storage: A type of `ctypes`, or None for an inline structure.
        pointer_class: The `Structure` or `Array` that the value points to, if any.
    """

    storage: Any
    pointer_class: Any
    is_atomic: bool = False

    @property
    def size(self) -> int:
        return ctypes.sizeof(self.storage) if self.storage else get_size(self.pointer_class)

    def load(self, address: int) -> Any:
        value = self.storage.from_address(address).value if self.storage else address
        return self.pointer_class(value) if self.pointer_class else value

    def store(self, address: int, value: Any) -> None:
        self.storage.from_address(address).value = value


def parse_annotation(annotation: Any) -> ValueType:
    base, *metadata = typing.get_args(annotation) if _is_annotated(annotation) else [annotation]
    storage = next((item for item in metadata if isinstance(item, type)), _SCALAR_TYPES.get(base))
    if storage is not None:
        return ValueType(storage, None, "atomic" in metadata)
    return ValueType(None if "inline" in metadata else ctypes.c_int64, base)


def _is_annotated(annotation: Any) -> bool:
    return typing.get_origin(annotation) is Annotated


class Structure(int):
    """The annotations of a subclass are its fields, in C's order and alignment."""

    def __init_subclass__(cls) -> None:
        for name in cls.__annotations__:
            getter, setter = (functools.partial(item, name) for item in (_get_field, _set_field))
            setattr(cls, name, property(getter, setter))

    @classmethod
    def create(cls) -> Self:
        """Return a zeroed structure that lasts as long as the returned object."""
        memory = ctypes.create_string_buffer(get_size(cls))
        structure = cls(ctypes.addressof(memory))
        vars(structure)["_memory"] = memory
        return structure


def _get_field(name: str, structure: Any) -> Any:
    offset, value_type = get_fields(structure.__class__)[name]
    return value_type.load(structure + offset)


def _set_field(name: str, structure: Any, value: Any) -> None:
    offset, value_type = get_fields(structure.__class__)[name]
    value_type.store(structure + offset, value)


@functools.cache
def get_fields(structure_class: Any) -> dict[str, tuple[int, ValueType]]:
    """Return the offset and the type of each field."""
    fields, offset = {}, 0
    for name, annotation in typing.get_type_hints(structure_class, include_extras=True).items():
        value_type = parse_annotation(annotation)
        offset = round_up(offset, min(value_type.size, 8))
        fields[name] = offset, value_type
        offset += value_type.size
    return fields


def get_size(structure_class: Any) -> int:
    offset, value_type = list(get_fields(structure_class).values())[-1]
    return round_up(offset + value_type.size, 8)


class Array(int, Generic[Item]):
    """The address of consecutive items. Declare a subclass for each item type."""

    @classmethod
    @functools.cache
    def get_item_type(cls) -> ValueType:
        return parse_annotation(typing.get_args(vars(cls)["__orig_bases__"][0])[0])

    def __getitem__(self, index: int) -> Item:
        item_type = self.get_item_type()
        item: Item = item_type.load(self + index * item_type.size)
        return item

    def __setitem__(self, index: int, value: Item) -> None:
        item_type = self.get_item_type()
        item_type.store(self + index * item_type.size, value)


class Int32Array(Array[Int32]):
    pass


class Int64Array(Array[int]):
    pass
