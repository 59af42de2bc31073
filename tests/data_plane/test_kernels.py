import numpy as np
import pytest

from tideover.rank.mpi import api as mpi
from tideover.rank.mpi.datatypes import DATATYPES_BY_TYPECHAR
from tideover.transport.engine.reductions import combine_buffers, has_kernel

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
    (op, function, typechar)
    for name, function in OPERATIONS.items()
    for typechar, datatype in DATATYPES_BY_TYPECHAR.items()
    if has_kernel(datatype.element_type, (op := getattr(mpi, name)).code)
]


def create_operands(typechar):
    """Return every pair of special and random values."""
    dtype, generator = np.dtype(typechar), np.random.default_rng(0)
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


@pytest.mark.parametrize(("op", "function", "typechar"), KERNELS, ids=str)
def test_kernel_has_the_bits_of_numpy(op, function, typechar):
    datatype, (left, right) = DATATYPES_BY_TYPECHAR[typechar], create_operands(typechar)
    with np.errstate(all="ignore"):
        expected = function(left, right).astype(typechar)
    for target_index in range(3):
        arrays = [np.zeros_like(left), left.copy(), right.copy()]
        addresses = [arrays[index].ctypes.data for index in (target_index, 1, 2)]
        combine_buffers(datatype.element_type, op.code, *addresses, left.nbytes)
        assert arrays[target_index].tobytes() == expected.tobytes()
    for count in (1, 2, 7):
        result = np.zeros_like(left)
        addresses = [array.ctypes.data for array in (result, left[-count:], right[-count:])]
        combine_buffers(datatype.element_type, op.code, *addresses, left[-count:].nbytes)
        assert result.tobytes() == expected[-count:].tobytes() + bytes(left[count:].nbytes)
