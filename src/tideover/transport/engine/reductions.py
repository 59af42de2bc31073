"""The common reductions of buffers. Their results are NumPy's, which computes all others."""

# A test for membership in a tuple would be a loop.
# ruff: noqa: SIM109

from collections.abc import Callable
from typing import Any

from tideover.native.functions import allocate_on_stack, copy_bytes, native
from tideover.native.structures import Array, Float32, Int32Array, Int64Array, UInt8
from tideover.transport.messages import ELEMENT_TYPE_NAMES, OperationCode

SUM, PROD, MAX, MIN, LAND, LOR = (
    int(OperationCode[name]) for name in ("SUM", "PROD", "MAX", "MIN", "LAND", "LOR")
)
BOOL, UINT8, INT32, INT64, FLOAT32, FLOAT64, COMPLEX64, COMPLEX128 = map(
    ELEMENT_TYPE_NAMES.index,
    ("bool", "uint8", "int32", "int64", "float32", "float64", "complex64", "complex128"),
)
# Results go through a tile on the stack, so that the loops vectorise if a result is an operand.
_TILE_SIZE = 2048


class UInt8Array(Array[UInt8]):
    pass


class Float32Array(Array[Float32]):
    pass


class Float64Array(Array[float]):
    pass


def _define_kernel(items: Any) -> Callable[[int, int, int, int, int], None]:
    item_size = items.get_item_type().size

    @native
    def combine_tile(
        operation: int, tile: int, left_start: int, right_start: int, size: int
    ) -> None:
        """Of two NaNs the left one is returned, in whichever order the processor takes them."""
        result, left, right = items(tile), items(left_start), items(right_start)
        count = size // item_size
        if operation == SUM:
            for index in range(count):
                x, y = left[index], right[index]
                result[index] = x + (x if x != x else y)
        elif operation == PROD:
            for index in range(count):
                x, y = left[index], right[index]
                result[index] = x * (x if x != x else y)
        elif operation == MAX:
            for index in range(count):
                x, y = left[index], right[index]
                result[index] = x if (x > y) | (x != x) else y
        elif operation == MIN:
            for index in range(count):
                x, y = left[index], right[index]
                result[index] = x if (x < y) | (x != x) else y
        elif operation == LAND:
            for index in range(count):
                result[index] = (left[index] != 0) & (right[index] != 0)
        else:
            for index in range(count):
                result[index] = (left[index] != 0) | (right[index] != 0)

    return combine_tile


_combine_uint8 = _define_kernel(UInt8Array)
_combine_int32 = _define_kernel(Int32Array)
_combine_int64 = _define_kernel(Int64Array)
_combine_float32 = _define_kernel(Float32Array)
_combine_float64 = _define_kernel(Float64Array)


@native
def has_kernel(element_type: int, operation: int) -> bool:
    if element_type == UINT8 or element_type == INT32 or element_type == INT64:
        return SUM <= operation <= LOR
    if element_type == FLOAT32 or element_type == FLOAT64:
        return SUM <= operation <= MIN
    if element_type == COMPLEX64 or element_type == COMPLEX128:
        return operation == SUM
    return element_type == BOOL and LAND <= operation <= LOR


@native
def combine_buffers(
    element_type: int, operation: int, result: int, left: int, right: int, size: int
) -> None:
    """Combine `size` bytes, if `has_kernel`. `result` may be `left` or `right`."""
    tile = allocate_on_stack(_TILE_SIZE)
    for offset in range(0, size, _TILE_SIZE):
        count = min(size - offset, _TILE_SIZE)
        if element_type == FLOAT64 or element_type == COMPLEX128:
            _combine_float64(operation, tile, left + offset, right + offset, count)
        elif element_type == INT64:
            _combine_int64(operation, tile, left + offset, right + offset, count)
        elif element_type == FLOAT32 or element_type == COMPLEX64:
            _combine_float32(operation, tile, left + offset, right + offset, count)
        elif element_type == INT32:
            _combine_int32(operation, tile, left + offset, right + offset, count)
        else:
            _combine_uint8(operation, tile, left + offset, right + offset, count)
        copy_bytes(result + offset, tile, count)
