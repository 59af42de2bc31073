"""The product of complex numbers as in Annex G of the C standard, which recovers infinities.

Every number is passed by its address. `size` is 4, 8 or 16, for `long double`.
"""

from tideover.native.functions import (
    add_float32_product,
    add_float64_product,
    add_long_doubles,
    allocate_on_stack,
    clear_bytes,
    copy_bytes,
    is_long_double_equal,
    multiply_long_doubles,
    native,
    subtract_long_doubles,
)
from tideover.support.architecture import IS_AARCH64
from tideover.transport.engine.reductions import Float32Array, Float64Array, UInt8Array

_ADD, _SUBTRACT, _MULTIPLY = range(3)
_ZERO, _ONE, _INFINITY = 0, 0x3F, 0x7F  # The highest byte of each, in all formats.
_MAX_SIZE = 16
# x86-64's `long double` has padding, and an explicit integer bit.
_LONG_DOUBLE_BYTES, _INTEGER_BIT = (16, 0) if IS_AARCH64 else (10, 0x80)
_FOUR_NUMBERS_SIZE = 4 * _MAX_SIZE


@native
def _compute_result(operation: int, size: int, result: int, left: int, right: int) -> None:
    if size == 4:
        a, b = Float32Array(left)[0], Float32Array(right)[0]
        Float32Array(result)[0] = a * b if operation == _MULTIPLY else a - b if operation else a + b
    elif size == 8:
        c, d = Float64Array(left)[0], Float64Array(right)[0]
        Float64Array(result)[0] = c * d if operation == _MULTIPLY else c - d if operation else c + d
    elif operation == _ADD:
        add_long_doubles(result, left, right)
    elif operation == _SUBTRACT:
        subtract_long_doubles(result, left, right)
    else:
        multiply_long_doubles(result, left, right)


@native
def _is_nan(size: int, number: int) -> bool:
    if size == 4:
        return Float32Array(number)[0] != Float32Array(number)[0]
    if size == 8:
        return Float64Array(number)[0] != Float64Array(number)[0]
    return not is_long_double_equal(number, number)


@native
def _is_infinite(size: int, number: int) -> bool:
    difference = allocate_on_stack(_MAX_SIZE)
    _compute_result(_SUBTRACT, size, difference, number, number)
    return _is_nan(size, difference) and not _is_nan(size, number)


@native
def _set_magnitude(size: int, number: int, magnitude: int) -> None:
    """Keep the sign of `number`."""
    data, last = UInt8Array(number), min(size, _LONG_DOUBLE_BYTES) - 1
    sign = data[last] & 0x80
    clear_bytes(number, last)
    data[last] = sign | magnitude
    if magnitude != _ZERO:
        data[last - 1] = 0x80 if size == 4 else 0xF0 if size == 8 else 0xFF
        if size == _MAX_SIZE:
            data[last - 2] = _INTEGER_BIT


@native
def _multiply_plainly(size: int, result: int, factors: int, terms: int) -> None:
    """`factors` are a, b, c and d of (a + bi)(c + di). `terms` gets ac, bd, bc and ad."""
    for index in range(4):
        left, right = factors + (index + 1 >> 1 & 1) * size, factors + (2 + index % 2) * size
        _compute_result(_MULTIPLY, size, terms + index * size, left, right)
    _compute_result(_SUBTRACT, size, result, terms, terms + size)
    _compute_result(_ADD, size, result + size, terms + 2 * size, terms + 3 * size)


@native
def _multiply_fused(size: int, result: int, factors: int) -> bool:
    """Round only bd and bc before the sums, as MPICH 5.0 does on AArch64. `size` is 4 or 8.

    Return False if a part is NaN, in which case C repeats the product without fusion.
    """
    a, b, c, d = factors, factors + size, factors + 2 * size, factors + 3 * size
    _compute_result(_MULTIPLY, size, result, b, d)
    UInt8Array(result)[size - 1] ^= 0x80
    _compute_result(_MULTIPLY, size, result + size, b, c)
    if size == 4:
        add_float32_product(result, a, c)
        add_float32_product(result + size, a, d)
    else:
        add_float64_product(result, a, c)
        add_float64_product(result + size, a, d)
    return not (_is_nan(size, result) or _is_nan(size, result + size))


@native
def _replace_special_factors(size: int, factors: int, terms: int) -> bool:
    """Return whether a factor or a term is infinite."""
    has_infinity = False
    for start in range(factors, factors + 4 * size, 2 * size):
        if _is_infinite(size, start) or _is_infinite(size, start + size):
            has_infinity = True
            for part in range(start, start + 2 * size, size):
                _set_magnitude(size, part, _ONE if _is_infinite(size, part) else _ZERO)
    for index in range(4):
        has_infinity |= _is_infinite(size, terms + index * size)
        if _is_nan(size, factors + index * size):
            _set_magnitude(size, factors + index * size, _ZERO)
    return has_infinity


@native
def multiply_complex(
    size: int, result: int, left: int, right: int, byte_count: int, is_fused: bool
) -> None:
    """`result` may be an operand. It gets the padding of `right`."""
    factors, terms = allocate_on_stack(_FOUR_NUMBERS_SIZE), allocate_on_stack(_FOUR_NUMBERS_SIZE)
    product = allocate_on_stack(_FOUR_NUMBERS_SIZE)
    infinity = product + 2 * size
    clear_bytes(infinity, size)
    _set_magnitude(size, infinity, _INFINITY)
    for offset in range(0, byte_count, 2 * size):
        copy_bytes(product, right + offset, 2 * size)
        copy_bytes(factors, right + offset, 2 * size)
        copy_bytes(factors + 2 * size, left + offset, 2 * size)
        if not (is_fused and _multiply_fused(size, product, factors)):
            _multiply_plainly(size, product, factors, terms)
        is_undefined = _is_nan(size, product) and _is_nan(size, product + size)
        if is_undefined and _replace_special_factors(size, factors, terms):
            _multiply_plainly(size, product, factors, terms)
            for part in range(product, product + 2 * size, size):
                _compute_result(_MULTIPLY, size, part, infinity, part)
        copy_bytes(result + offset, product, 2 * size)
