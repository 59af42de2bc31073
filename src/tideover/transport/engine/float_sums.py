"""Adds floating-point buffers as MPICH's loops do, and finds the sums that depend on their order.

`number_size` is 4 or 8. A complex item is two numbers.
"""

from collections.abc import Callable
from typing import Any

from tideover.native.functions import add_float32_line, add_float64_line, native
from tideover.native.structures import Int32Array, Int64Array
from tideover.transport.engine.reductions import Float32Array, Float64Array

_LINE_SIZE = 64
# Without its sign, only a NaN is a larger integer than infinity.
_FLOAT32_MAGNITUDE, _FLOAT32_INFINITY = 2**31 - 1, 0xFF << 23
_FLOAT64_MAGNITUDE, _FLOAT64_INFINITY = 2**63 - 1, 0x7FF << 52


def _define_sum(items: Any, add_line: Callable[[int, int, int], None]) -> Any:
    item_size = items.get_item_type().size

    @native
    def add_items(result: int, left: int, right: int, size: int) -> None:
        lines_size = size & -_LINE_SIZE
        for offset in range(0, lines_size, _LINE_SIZE):  # LLVM does not vectorise the next loop.
            add_line(result + offset, left + offset, right + offset)
        for index in range(lines_size // item_size, size // item_size):
            other, own = items(left)[index], items(right)[index]
            items(result)[index] = own + (own if own != own else other)

    return add_items


_add_float32 = _define_sum(Float32Array, add_float32_line)
_add_float64 = _define_sum(Float64Array, add_float64_line)


@native
def add_floats(number_size: int, result: int, left: int, right: int, size: int) -> None:
    """`result` may be an operand. The sum of two NaNs is the right one, on any processor."""
    if number_size == 8:
        _add_float64(result, left, right, size)
    else:
        _add_float32(result, left, right, size)


@native
def has_nan(number_size: int, address: int, size: int) -> bool:
    """This uses integers, so it raises no floating-point exception."""
    bits = 0
    if number_size == 8:
        for index in range(size // 8):
            bits |= _FLOAT64_INFINITY - (Int64Array(address)[index] & _FLOAT64_MAGNITUDE)
    else:
        for index in range(size // 4):
            bits |= _FLOAT32_INFINITY - (Int32Array(address)[index] & _FLOAT32_MAGNITUDE)
    return bits < 0
