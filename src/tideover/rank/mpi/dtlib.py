"""The module that a rank gets from `from mpi4py.util import dtlib`."""

import math
from typing import Any

import numpy as np

from tideover.rank.mpi.datatypes import BYTE, MIXED_KIND, PAIR_KIND, Datatype
from tideover.rank.mpi.unsupported import UnsupportedCallError, describe_unsupported


def from_numpy_dtype(dtype: Any) -> Datatype:
    dtype = np.dtype(dtype)
    if dtype.names:
        fields = [dtype.fields[name] for name in dtype.names]
        offsets, types = [field[1] for field in fields], [from_numpy_dtype(f[0]) for f in fields]
        struct = Datatype.Create_struct([1] * len(fields), offsets, types)
        return struct.Create_resized(0, dtype.itemsize)
    if dtype.subdtype is not None:
        return from_numpy_dtype(dtype.base).Create_contiguous(math.prod(dtype.shape))
    if dtype.kind in "SU":
        return BYTE.Create_contiguous(dtype.itemsize)
    return Datatype.fromcode(dtype.str).Dup()


def to_numpy_dtype(datatype: Datatype) -> np.dtype[Any]:
    dtype = datatype.dtype
    if datatype.kind == PAIR_KIND and datatype.size == dtype.itemsize:
        return np.dtype(f"{dtype[0].char},i", align=True)
    if datatype.kind == MIXED_KIND or not datatype.is_dense:
        call = "to_numpy_dtype for a datatype with gaps or with several element types"
        raise UnsupportedCallError(describe_unsupported(call, "the dtype of the program's array"))
    count = datatype.size // dtype.itemsize
    return dtype if count == 1 else np.dtype((dtype, (count,)))
