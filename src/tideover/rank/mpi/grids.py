"""mpi4py's Compute_dims."""

import math
import operator
from numbers import Integral
from typing import Any

from tideover.errors import ProgramError


def Compute_dims(nnodes: int, dims: Any) -> list[int]:
    """Replace the zeros in `dims` with the most even non-increasing factors of `nnodes`."""
    extents = [0] * int(dims) if isinstance(dims, Integral) else [*map(operator.index, dims)]
    remaining, remainder = divmod(nnodes, math.prod(extent for extent in extents if extent))
    candidates = _list_factorizations(remaining, extents.count(0), remaining)
    if nnodes < 1 or remainder or not candidates:
        raise ProgramError(f"nnodes={nnodes} cannot be arranged as dims={extents}.")
    # The smallest spread wins, then the largest small factors.
    factors = min(
        candidates,
        key=lambda items: (items[0] - items[-1] if items else 0, [-item for item in items[::-1]]),
    )
    return [extent or factors.pop(0) for extent in extents]


def _list_factorizations(product: int, count: int, limit: int) -> list[list[int]]:
    if count == 0:
        return [[]] if product == 1 else []
    return [
        [factor, *rest]
        for factor in range(1, min(product, limit) + 1)
        if product % factor == 0 and factor**count >= product
        for rest in _list_factorizations(product // factor, count - 1, factor)
    ]
