"""Prints each reduction kernel whose bits differ from NumPy's, and then the number of kernels."""

import numpy as np
from mpi4py import MPI

from tideover.transport.engine.reductions import has_kernel
from tideover.transport.messages import ELEMENT_TYPE_NAMES, OperationCode

OPERATIONS = {
    "SUM": np.add,
    "PROD": np.multiply,
    "MAX": np.maximum,
    "MIN": np.minimum,
    "LAND": np.logical_and,
    "LOR": np.logical_or,
    "LXOR": np.logical_xor,
    "BOR": np.bitwise_or,
}
KERNELS = [
    (name, function, type_name)
    for name, function in OPERATIONS.items()
    for element_type, type_name in enumerate(ELEMENT_TYPE_NAMES)
    if has_kernel(element_type, OperationCode[name])
]


def create_operands(type_name):
    """Return every pair of special and random values."""
    dtype, generator = np.dtype(type_name), np.random.default_rng(0)
    if dtype.kind in "fc":
        values = np.array([0.0, -0.0, np.inf, -np.inf, np.nan, 1e-40, *generator.normal(size=31)])
    elif dtype.kind == "b":
        values = np.array([False, True])
    else:
        limits = np.iinfo(dtype)
        values = np.array(
            [0, 1, limits.min, limits.max, *generator.integers(limits.min, limits.max, 33)]
        )
    values = values.astype(dtype)
    return np.repeat(values, len(values)), np.tile(values, len(values))


for name, function, type_name in KERNELS:
    left, right = create_operands(type_name)
    with np.errstate(all="ignore"):
        expected = function(left, right).astype(type_name)
    for count in (len(left), 1, 2, 7):
        result = np.zeros_like(left[-count:])
        own = (left, right)[MPI.COMM_WORLD.rank][-count:]
        MPI.COMM_WORLD.Allreduce(own, result, getattr(MPI, name))
        if result.tobytes() != expected[-count:].tobytes():
            print(name, type_name, count)
print(len(KERNELS))
