"""The predefined operations on packed elements, with the results of MPICH's loops.

`left` is MPI's `invec` and `right` its `inoutvec`. `result` may be either of them.
"""

from collections.abc import Callable
from typing import Any

from tideover.mpi.data_plane.complex_products import multiply_complex
from tideover.mpi.data_plane.constants import Element
from tideover.mpi.data_plane.state import Plane
from tideover.native.functions import (
    add_long_doubles,
    allocate_on_stack,
    copy_bytes,
    is_long_double_equal,
    is_long_double_less,
    multiply_long_doubles,
    native,
)
from tideover.native.structures import (
    Array,
    Int8,
    Int16,
    Int32Array,
    Int64Array,
    UInt16,
    UInt32,
)
from tideover.transport.engine.float_sums import add_floats
from tideover.transport.engine.reductions import Float32Array, Float64Array, UInt8Array
from tideover.transport.messages import OperationCode

SUM, PROD, MAX, MIN, LAND, LOR, LXOR, BAND, BOR, BXOR, MAXLOC, MINLOC = map(
    int, list(OperationCode)[1:]
)
INT8, INT16, INT32, INT64, UINT8, UINT16, UINT32, UINT64 = map(int, list(Element)[1:9])
FLOAT32, FLOAT64, LONG_DOUBLE, COMPLEX64, COMPLEX128, LONG_DOUBLE_COMPLEX = map(
    int, list(Element)[9:15]
)
BYTE, BOOL, LOGICAL, SHORT_INT, INT_INT, LONG_INT, FLOAT_INT = map(int, list(Element)[15:22])
DOUBLE_INT, LONG_DOUBLE_INT, FLOAT_FLOAT, DOUBLE_DOUBLE = map(int, list(Element)[22:])
_LONG_DOUBLE_SIZE, _LONG_DOUBLE_PAIR_SIZE = 16, 32

Kernel = Callable[[int, int, int, int, int], None]


class _Int8Array(Array[Int8]):
    pass


class _Int16Array(Array[Int16]):
    pass


class _UInt16Array(Array[UInt16]):
    pass


class _UInt32Array(Array[UInt32]):
    pass


def _define_integer_kernel(items: Any, sign_flip: int = 0) -> Kernel:
    """Integers are compared as signed words, after an exclusive or with `sign_flip`."""
    item_size = items.get_item_type().size

    @native
    def combine_integers(operation: int, result: int, left: int, right: int, size: int) -> None:
        for index in range(size // item_size):
            other, own = items(left)[index], items(right)[index]
            if operation == SUM:
                own += other
            elif operation == PROD:
                own *= other
            elif operation == MAX:
                own = max(own ^ sign_flip, other ^ sign_flip) ^ sign_flip
            elif operation == MIN:
                own = min(own ^ sign_flip, other ^ sign_flip) ^ sign_flip
            elif operation == LAND:
                own = 1 if own and other else 0
            elif operation == LOR:
                own = 1 if own or other else 0
            elif operation == LXOR:
                own = 1 if (own != 0) != (other != 0) else 0
            elif operation == BAND:
                own &= other
            elif operation == BOR:
                own |= other
            else:
                own ^= other
            items(result)[index] = own

    return combine_integers


def _define_float_kernel(items: Any) -> Kernel:
    item_size = items.get_item_type().size

    @native
    def combine_floats(operation: int, result: int, left: int, right: int, size: int) -> None:
        """Of two NaNs a product is `own`, in whichever order the processor takes them."""
        if operation == SUM:
            add_floats(item_size, result, left, right, size)
            return
        for index in range(size // item_size):
            other, own = items(left)[index], items(right)[index]
            if operation == PROD:
                items(result)[index] = own * (own if own != own else other)
            elif operation == MAX:
                items(result)[index] = own if own > other else other
            else:
                items(result)[index] = own if own < other else other

    return combine_floats


def _define_location_kernel(values: Any, locations: Any) -> Kernel:
    value_size = values.get_item_type().size
    pair_size = value_size + locations.get_item_type().size

    @native
    def combine_locations(operation: int, result: int, left: int, right: int, size: int) -> None:
        for offset in range(0, size, pair_size):
            other, own = values(left + offset)[0], values(right + offset)[0]
            other_location = locations(left + offset + value_size)[0]
            location = locations(right + offset + value_size)[0]
            if own < other if operation == MAXLOC else own > other:
                own, location = other, other_location
            elif own == other and not location < other_location:
                location = other_location
            values(result + offset)[0] = own
            locations(result + offset + value_size)[0] = location

    return combine_locations


_combine_int8 = _define_integer_kernel(_Int8Array)
_combine_int16 = _define_integer_kernel(_Int16Array)
_combine_int32 = _define_integer_kernel(Int32Array)
_combine_int64 = _define_integer_kernel(Int64Array)
_combine_uint8 = _define_integer_kernel(UInt8Array)
_combine_uint16 = _define_integer_kernel(_UInt16Array)
_combine_uint32 = _define_integer_kernel(_UInt32Array)
_combine_uint64 = _define_integer_kernel(Int64Array, sign_flip=-(1 << 63))
_combine_float32 = _define_float_kernel(Float32Array)
_combine_float64 = _define_float_kernel(Float64Array)
_combine_short_int = _define_location_kernel(_Int16Array, Int32Array)
_combine_int_int = _define_location_kernel(Int32Array, Int32Array)
_combine_long_int = _define_location_kernel(Int64Array, Int32Array)
_combine_float_int = _define_location_kernel(Float32Array, Int32Array)
_combine_double_int = _define_location_kernel(Float64Array, Int32Array)
_combine_float_float = _define_location_kernel(Float32Array, Float32Array)
_combine_double_double = _define_location_kernel(Float64Array, Float64Array)


@native
def _combine_logicals(operation: int, result: int, left: int, right: int, size: int) -> None:
    """Intel's compilers negate every bit, so `.not.` of a true result is -2, which is false."""
    for index in range(size // 4):
        other, own = Int32Array(left)[index], Int32Array(right)[index]
        true_count = int(other != 0 and other != -2) + int(own != 0 and own != -2)
        if operation == LAND:
            Int32Array(result)[index] = true_count == 2
        else:
            Int32Array(result)[index] = true_count == 1 or (operation == LOR and true_count == 2)


@native
def _combine_long_doubles(operation: int, result: int, left: int, right: int, size: int) -> None:
    """A result has the padding of `right`, so that none of its bytes is uninitialised."""
    own = allocate_on_stack(_LONG_DOUBLE_SIZE)
    for offset in range(0, size, _LONG_DOUBLE_SIZE):
        other = left + offset
        copy_bytes(own, right + offset, _LONG_DOUBLE_SIZE)
        if operation == SUM:
            add_long_doubles(own, own, other)
        elif operation == PROD:
            multiply_long_doubles(own, own, other)
        elif not _is_better(operation == MAX, own, other):
            copy_bytes(own, other, _LONG_DOUBLE_SIZE)
        copy_bytes(result + offset, own, _LONG_DOUBLE_SIZE)


@native
def _is_better(is_maximum: bool, first: int, second: int) -> bool:
    return is_long_double_less(second, first) if is_maximum else is_long_double_less(first, second)


@native
def _combine_long_double_int(operation: int, result: int, left: int, right: int, size: int) -> None:
    own = allocate_on_stack(_LONG_DOUBLE_PAIR_SIZE)
    location = Int32Array(own + _LONG_DOUBLE_SIZE)
    for offset in range(0, size, _LONG_DOUBLE_SIZE + 4):
        other = left + offset
        copy_bytes(own, right + offset, _LONG_DOUBLE_SIZE + 4)
        if _is_better(operation == MAXLOC, other, own):
            copy_bytes(own, other, _LONG_DOUBLE_SIZE + 4)
        elif is_long_double_equal(own, other):
            location[0] = min(location[0], Int32Array(other + _LONG_DOUBLE_SIZE)[0])
        copy_bytes(result + offset, own, _LONG_DOUBLE_SIZE + 4)


@native
def combine_elements(
    plane: Plane, element: int, operation: int, result: int, left: int, right: int, size: int
) -> None:
    """Combine `size` bytes with an operation that is defined for `element`."""
    if element == FLOAT64 or (element == COMPLEX128 and operation == SUM):
        _combine_float64(operation, result, left, right, size)
    elif element == FLOAT32 or (element == COMPLEX64 and operation == SUM):
        _combine_float32(operation, result, left, right, size)
    elif element == LONG_DOUBLE or (element == LONG_DOUBLE_COMPLEX and operation == SUM):
        _combine_long_doubles(operation, result, left, right, size)
    elif element == COMPLEX64:
        multiply_complex(4, result, left, right, size, plane.has_fused_products)
    elif element == COMPLEX128:
        multiply_complex(8, result, left, right, size, plane.has_fused_products)
    elif element == LONG_DOUBLE_COMPLEX:
        multiply_complex(_LONG_DOUBLE_SIZE, result, left, right, size, False)
    elif element >= SHORT_INT:
        _combine_pairs(element, operation, result, left, right, size)
    elif element == INT8:
        _combine_int8(operation, result, left, right, size)
    elif element == INT16:
        _combine_int16(operation, result, left, right, size)
    elif element == INT32:
        _combine_int32(operation, result, left, right, size)
    elif element == LOGICAL:
        _combine_logicals(operation, result, left, right, size)
    elif element == INT64:
        _combine_int64(operation, result, left, right, size)
    elif element == UINT16:
        _combine_uint16(operation, result, left, right, size)
    elif element == UINT32:
        _combine_uint32(operation, result, left, right, size)
    elif element == UINT64:
        _combine_uint64(operation, result, left, right, size)
    else:
        _combine_uint8(operation, result, left, right, size)


@native
def _combine_pairs(
    element: int, operation: int, result: int, left: int, right: int, size: int
) -> None:
    if element == SHORT_INT:
        _combine_short_int(operation, result, left, right, size)
    elif element == INT_INT:
        _combine_int_int(operation, result, left, right, size)
    elif element == LONG_INT:
        _combine_long_int(operation, result, left, right, size)
    elif element == FLOAT_INT:
        _combine_float_int(operation, result, left, right, size)
    elif element == DOUBLE_INT:
        _combine_double_int(operation, result, left, right, size)
    elif element == LONG_DOUBLE_INT:
        _combine_long_double_int(operation, result, left, right, size)
    elif element == FLOAT_FLOAT:
        _combine_float_float(operation, result, left, right, size)
    else:
        _combine_double_double(operation, result, left, right, size)
