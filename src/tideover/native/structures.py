"""C structures and arrays, declared with annotations. Native and interpreted code use them alike.

An instance is the address of the memory, so `Link(address)` is a cast and `Link(0)` is false.
"""

import ctypes
import functools
import typing
from collections.abc import Callable
from typing import Annotated, Any, Generic, NamedTuple, Self, TypeAlias, TypeVar

from tideover.support.alignment import round_up
from tideover.support.architecture import IS_AARCH64
from tideover.support.memory_order import fence_memory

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

    def create_getter(self, offset: int) -> Callable[[int], Any]:
        """Return a function that loads the value at `offset` from its argument, an address."""
        pointer_class = self.pointer_class
        if not self.storage:
            return lambda address: pointer_class(address + offset)
        locate = self.storage.from_address
        if pointer_class:
            return lambda address: pointer_class(locate(address + offset).value)

        def acquire_value(address: int) -> Any:
            value = locate(address + offset).value
            fence_memory()
            return value

        if self.is_atomic and IS_AARCH64:
            return acquire_value
        return lambda address: locate(address + offset).value

    def create_setter(self, offset: int) -> Callable[[int, Any], None]:
        """Like `create_getter`, for a store."""
        storage = self.storage

        def store_value(address: int, value: Any) -> None:
            storage.from_address(address + offset).value = value

        def release_value(address: int, value: Any) -> None:
            fence_memory()
            store_value(address, value)

        return release_value if self.is_atomic and IS_AARCH64 else store_value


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
            setattr(cls, name, _UnresolvedField(name))

    @classmethod
    def create(cls) -> Self:
        """Return a zeroed structure that lasts as long as the returned object."""
        memory = (ctypes.c_char * get_size(cls))()
        structure = cls(ctypes.addressof(memory))
        vars(structure)["_memory"] = memory
        return structure


class _UnresolvedField:
    """Replaces itself with a property at its first use, when all annotated classes exist."""

    def __init__(self, name: str) -> None:
        self._name = name

    def __get__(self, structure: Any, structure_class: Any) -> Any:
        return self if structure is None else self._resolve(structure_class).__get__(structure)

    def __set__(self, structure: Any, value: Any) -> None:
        self._resolve(type(structure)).__set__(structure, value)

    def _resolve(self, structure_class: Any) -> property:
        offset, value_type = get_fields(structure_class)[self._name]
        field = property(value_type.create_getter(offset), value_type.create_setter(offset))
        setattr(structure_class, self._name, field)
        return field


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
    offset, value_type = next(reversed(get_fields(structure_class).values()))
    return round_up(offset + value_type.size, 8)


class Array(int, Generic[Item]):
    """The address of consecutive items. Declare a subclass for each item type."""

    @classmethod
    @functools.cache
    def get_item_type(cls) -> ValueType:
        return parse_annotation(typing.get_args(vars(cls)["__orig_bases__"][0])[0])

    @classmethod
    @functools.cache
    def _get_accessors(cls) -> tuple[int, Callable[[int], Any], Callable[[int, Any], None]]:
        item_type = cls.get_item_type()
        return item_type.size, item_type.create_getter(0), item_type.create_setter(0)

    def __getitem__(self, index: int) -> Item:
        size, load_value, _ = self._get_accessors()
        item: Item = load_value(self + index * size)
        return item

    def __setitem__(self, index: int, value: Item) -> None:
        size, _, store_value = self._get_accessors()
        store_value(self + index * size, value)


class Int32Array(Array[Int32]):
    pass


class Int64Array(Array[int]):
    pass
