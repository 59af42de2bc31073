"""The compiled loops of the examples. Fields have a halo of one cell.

There is no fastmath, so each value is what NumPy computes from the same expression. Every sum over
cells is a sum of integers, so it depends neither on the decomposition nor on the reduction order.
"""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
import numpy as np
from numpy.typing import NDArray

from tideover.examples.grid import Field, Triple

Function = TypeVar("Function", bound=Callable[..., Any])


def compile_kernel(function: Function) -> Function:
    return cast(Function, numba.njit(cache=True, nogil=True)(function))


@compile_kernel
def mix_bits(value: np.uint64) -> np.uint64:
    """One step of SplitMix64, a bijection of 64-bit integers."""
    value = value + np.uint64(0x9E3779B97F4A7C15)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))


@compile_kernel
def _hash_column(key: np.uint64, x: int, y: int) -> np.uint64:
    return mix_bits(mix_bits(key + np.uint64(x)) + np.uint64(y))


@compile_kernel
def _get_bits(value: float) -> np.uint64:
    return np.float64(value).view(np.uint64)


@compile_kernel
def fill_with_noise(field: Field, start: Triple, key: np.uint64) -> None:
    """Set the interior to values in [0, 1) that depend on `key` and the global cell index."""
    for i in range(field.shape[0] - 2):
        for j in range(field.shape[1] - 2):
            column_hash = _hash_column(key, start[0] + i, start[1] + j)
            for k in range(field.shape[2] - 2):
                cell_hash = mix_bits(column_hash + np.uint64(start[2] + k))
                field[i + 1, j + 1, k + 1] = (cell_hash >> np.uint64(11)) * 2.0**-53


@compile_kernel
def hash_field(field: Field, start: Triple, key: np.uint64) -> np.uint64:
    """Sum, modulo 2**64, a hash of the bits and the global index of each interior cell."""
    total = np.uint64(0)
    for i in range(field.shape[0] - 2):
        for j in range(field.shape[1] - 2):
            column_hash = _hash_column(key, start[0] + i, start[1] + j)
            for k in range(field.shape[2] - 2):
                cell_hash = mix_bits(column_hash + np.uint64(start[2] + k))
                total += mix_bits(cell_hash ^ _get_bits(field[i + 1, j + 1, k + 1]))
    return total


@compile_kernel
def sum_field(field: Field, scale: float) -> int:
    """Sum the interior values times `scale`, each truncated to an integer."""
    total = 0
    for i in range(1, field.shape[0] - 1):
        for j in range(1, field.shape[1] - 1):
            for k in range(field.shape[2] - 2):
                total += int(field[i, j, k + 1] * scale)
    return total


@compile_kernel
def fill_depths(depths: NDArray[np.int64], start: Triple, level_count: int, key: np.uint64) -> None:
    """Set the global number of ocean cells of each column, constant on tiles of 4 x 4 columns.

    A quarter of the tiles are land, but never the first one.
    """
    for i in range(depths.shape[0]):
        for j in range(depths.shape[1]):
            tile_x, tile_y = (start[0] + i) // 4, (start[1] + j) // 4
            tile_hash = int(_hash_column(key, tile_x, tile_y) >> np.uint64(32))
            is_land = tile_hash % 4 == 0 and tile_x + tile_y > 0
            depths[i, j] = 0 if is_land else level_count - tile_hash // 4 % (level_count // 2 + 1)


@numba.njit(inline="always")  # type: ignore[untyped-decorator]
def _sum_neighbors(field: Field, i: int, j: int, k: int) -> Any:
    """Sum the neighbors of interior cell (i, j, k). Indexes stay >= 0, which allows SIMD."""
    return (
        (field[i, j + 1, k + 1] + field[i + 2, j + 1, k + 1])
        + (field[i + 1, j, k + 1] + field[i + 1, j + 2, k + 1])
        + (field[i + 1, j + 1, k] + field[i + 1, j + 1, k + 2])
    )


@compile_kernel
def apply_stencil(
    source: Field, target: Field, depths: NDArray[np.int64], rate: float
) -> np.uint64:
    """Write diffusion and logistic growth of `source` to `target`, and 0 to its other cells.

    Those are the cells below `depths` and the halo. Values stay in [0, 1) for a `rate` below 4.
    Returns the sum of the bit patterns of the interior of `source`, modulo 2**64, which detects a
    change that rounding removes from `target`.
    """
    bit_sum = np.uint64(0)
    level_count = source.shape[2] - 2
    target[0] = target[-1] = 0.0
    for i in range(source.shape[0] - 2):
        target[i + 1, 0] = target[i + 1, -1] = 0.0
        for j in range(source.shape[1] - 2):
            depth = depths[i, j]
            target[i + 1, j + 1, 0] = 0.0
            for k in range(depth):
                center = source[i + 1, j + 1, k + 1]
                mean = 0.4 * center + 0.1 * _sum_neighbors(source, i, j, k)
                target[i + 1, j + 1, k + 1] = rate * mean * (1.0 - mean)
                bit_sum += _get_bits(center)
            for k in range(max(depth, 0), level_count):
                target[i + 1, j + 1, k + 1] = 0.0
                bit_sum += _get_bits(source[i + 1, j + 1, k + 1])
            target[i + 1, j + 1, level_count + 1] = 0.0
    return bit_sum


@compile_kernel
def apply_operator(
    source: Field, target: Field, center_weight: float, neighbor_weight: float, scale: float
) -> int:
    """Write a 7-point operator of `source` to `target`. Return their dot product times `scale`."""
    total = 0
    for i in range(source.shape[0] - 2):
        for j in range(source.shape[1] - 2):
            for k in range(source.shape[2] - 2):
                center = source[i + 1, j + 1, k + 1]
                value = center_weight * center + neighbor_weight * _sum_neighbors(source, i, j, k)
                target[i + 1, j + 1, k + 1] = value
                total += int(center * value * scale)
    return total


@compile_kernel
def combine_fields(
    target: Field, target_weight: float, source: Field, source_weight: float, scale: float
) -> int:
    """Set `target` to the weighted sum of both fields. Return its squared norm times `scale`."""
    total = 0
    for i in range(target.shape[0] - 2):
        for j in range(target.shape[1] - 2):
            for k in range(target.shape[2] - 2):
                index = (i + 1, j + 1, k + 1)
                value = target_weight * target[index] + source_weight * source[index]
                target[index] = value
                total += int(value * value * scale)
    return total
