import numpy as np
import pytest

from tideover.transport.engine.reductions import combine_buffers, has_kernel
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
    (int(OperationCode[name]), function, type_name)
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


@pytest.mark.parametrize(("op", "function", "type_name"), KERNELS, ids=str)
def test_kernel_has_the_bits_of_numpy(op, function, type_name):
    element_type, (left, right) = ELEMENT_TYPE_NAMES.index(type_name), create_operands(type_name)
    with np.errstate(all="ignore"):
        expected = function(left, right).astype(type_name)
    for target_index in range(3):
        arrays = [np.zeros_like(left), left.copy(), right.copy()]
        addresses = [arrays[index].ctypes.data for index in (target_index, 1, 2)]
        combine_buffers(element_type, op, *addresses, left.nbytes)
        assert arrays[target_index].tobytes() == expected.tobytes()
    for count in (1, 2, 7):
        result = np.zeros_like(left)
        addresses = [array.ctypes.data for array in (result, left[-count:], right[-count:])]
        combine_buffers(element_type, op, *addresses, left[-count:].nbytes)
        assert result.tobytes() == expected[-count:].tobytes() + bytes(left[count:].nbytes)
