"""MPI_Pack_external and its inverse. "external32" has big-endian values of fixed sizes."""

from collections.abc import Iterator
from typing import Literal

from tideover.mpi.calls import Element
from tideover.mpi.interface.abi import HANDLES, ErrorClass
from tideover.mpi.objects.context import Context, check_argument, register_handler
from tideover.mpi.objects.tables import Datatype
from tideover.mpi.objects.type_maps import TypeMap
from tideover.support.architecture import IS_AARCH64

# The types that are narrower than in memory.
_EXTERNAL_SIZES = {HANDLES["LONG"]: 4, HANDLES["UNSIGNED_LONG"]: 4, HANDLES["WCHAR"]: 2}
_COMPLEX_HANDLES = {handle for name, handle in HANDLES.items() if "COMPLEX" in name}
# AArch64's long double is binary128 itself.
_EXTENDED_ELEMENTS = () if IS_AARCH64 else (Element.LONG_DOUBLE, Element.LONG_DOUBLE_COMPLEX)
# The fraction has 63 bits after an explicit integer bit in x86's long double, and 112 in binary128.
_EXTENDED_BIT_COUNT, _QUADRUPLE_BIT_COUNT = 63, 112


def _iterate_arrays(
    type_map: TypeMap, address: int, count: int
) -> Iterator[tuple[int, int, TypeMap]]:
    """Yield the address, the length and the basic type of each array in `count` items."""
    if not type_map.size or not count:
        return
    if not type_map.blocks:
        yield address, count, type_map
        return
    origins = [address]
    for length, stride in ((count, type_map.extent), *type_map.axes):
        origins = [origin + index * stride for origin in origins for index in range(length)]
    for origin in origins:
        for offset, length, index in type_map.blocks:
            yield from _iterate_arrays(type_map.children[index], origin + offset, length)


def _measure_item(type_map: TypeMap) -> int:
    return sum(
        length * _EXTERNAL_SIZES.get(item.handle, item.size)
        for _, length, item in _iterate_arrays(type_map, 0, 1)
    )


def _convert_extended(value: int, is_packing: bool) -> int:
    shift = _QUADRUPLE_BIT_COUNT - _EXTENDED_BIT_COUNT
    if is_packing:
        return (value >> 64 & 0xFFFF) << _QUADRUPLE_BIT_COUNT | value % (
            1 << _EXTENDED_BIT_COUNT
        ) << shift
    high_bits, fraction = divmod(value, 1 << _QUADRUPLE_BIT_COUNT)
    return high_bits << 64 | bool(high_bits & 0x7FFF) << _EXTENDED_BIT_COUNT | fraction >> shift


def _convert_values(data: bytes, item: TypeMap, is_packing: bool) -> bytes:
    size = item.size // (2 if item.handle in _COMPLEX_HANDLES else 1)
    sides: list[tuple[int, Literal["little", "big"]]] = [
        (size, "little"),
        (_EXTERNAL_SIZES.get(item.handle, size), "big"),
    ]
    (source_size, source_order), (target_size, target_order) = sides if is_packing else sides[::-1]
    is_signed, parts = item.handle == HANDLES["LONG"], []
    for offset in range(0, len(data), source_size):
        value = int.from_bytes(data[offset : offset + source_size], source_order, signed=is_signed)
        if item.element in _EXTENDED_ELEMENTS:
            value = _convert_extended(value, is_packing)
        parts.append((value % 256**target_size).to_bytes(target_size, target_order))
    return b"".join(parts)


@register_handler("Pack_external_size")
def measure_items(context: Context, representation: bytes, count: int, datatype: Datatype) -> int:
    is_known = representation.lower() == b"external32"
    check_argument(is_known, f"datarep={representation!r} is not 'external32'.")
    check_argument(count >= 0, f"The count {count} is negative.", ErrorClass.COUNT)
    return count * _measure_item(datatype.type_map)


def _find_end(size: int, position: int, capacity: int) -> int:
    message = f"The packed buffer of {capacity} bytes has no {size} bytes at {position=}."
    check_argument(0 <= position <= capacity - size, message, ErrorClass.TRUNCATE)
    return position + size


@register_handler("Pack_external")
def pack_items(
    context: Context,
    representation: bytes,
    address: int,
    count: int,
    datatype: Datatype,
    packed_address: int,
    capacity: int,
    position: int,
) -> int:
    end = _find_end(measure_items(context, representation, count, datatype), position, capacity)
    memory = context.call.memory
    parts = (
        _convert_values(memory.read(start, length * item.size), item, is_packing=True)
        for start, length, item in _iterate_arrays(datatype.type_map, address, count)
    )
    if data := b"".join(parts):
        memory.write(packed_address + position, data)
    return end


@register_handler("Unpack_external")
def unpack_items(
    context: Context,
    representation: bytes,
    packed_address: int,
    capacity: int,
    position: int,
    address: int,
    count: int,
    datatype: Datatype,
) -> int:
    _find_end(measure_items(context, representation, count, datatype), position, capacity)
    memory = context.call.memory
    for start, length, item in _iterate_arrays(datatype.type_map, address, count):
        size = length * _EXTERNAL_SIZES.get(item.handle, item.size)
        data = memory.read(packed_address + position, size)
        memory.write(start, _convert_values(data, item, is_packing=False))
        position += size
    return position
