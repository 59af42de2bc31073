"""Basic datatypes, and mpi4py's buffer specifications."""

from itertools import accumulate
from numbers import Integral
from pickle import PickleBuffer
from typing import Any

import numpy as np
from numpy import ndarray  # Faster than an attribute of a module that defines __getattr__.

from tideover.comm.messages import ELEMENT_TYPE_NAMES
from tideover.comm.unsupported import DATATYPE_ALTERNATIVES, add_unsupported_methods
from tideover.errors import ProgramError


class Datatype:
    """A basic datatype. `element_type` is equal for types with the same representation."""

    def __init__(self, name: str, typechar: str, is_raw: bool = False) -> None:
        self.name = f"MPI_{name}"
        self.typechar = typechar
        self.dtype = np.dtype(typechar)
        self.size = self.extent = self.dtype.itemsize
        type_name = {"g": "longdouble", "G": "clongdouble"}.get(typechar, self.dtype.name)
        self.element_type = ELEMENT_TYPE_NAMES.index("byte" if is_raw else type_name)

    def __repr__(self) -> str:
        return self.name

    def Get_name(self) -> str:
        return self.name

    def Get_size(self) -> int:
        return self.size

    def Get_extent(self) -> tuple[int, int]:
        return 0, self.size

    def Commit(self) -> "Datatype":
        return self


add_unsupported_methods(Datatype, DATATYPE_ALTERNATIVES)

# The first name of each NumPy type character is the one inferred from a buffer.
_NAMES_BY_TYPECHAR = {
    "?": "C_BOOL BOOL CXX_BOOL",
    "b": "SIGNED_CHAR CHAR INT8_T SINT8_T INTEGER1 CHARACTER",
    "h": "SHORT SIGNED_SHORT INT16_T SINT16_T INTEGER2",
    "i": "INT SIGNED_INT INT32_T SINT32_T INTEGER INTEGER4",
    "l": "LONG SIGNED_LONG INT64_T SINT64_T INTEGER8 AINT OFFSET COUNT",
    "q": "LONG_LONG SIGNED_LONG_LONG",
    "B": "UNSIGNED_CHAR UINT8_T",
    "H": "UNSIGNED_SHORT UINT16_T",
    "I": "UNSIGNED UNSIGNED_INT UINT32_T",
    "L": "UNSIGNED_LONG UINT64_T",
    "Q": "UNSIGNED_LONG_LONG",
    "e": "FLOAT16_T REAL2",
    "f": "FLOAT REAL REAL4",
    "d": "DOUBLE DOUBLE_PRECISION REAL8",
    "g": "LONG_DOUBLE",
    "F": "C_FLOAT_COMPLEX C_COMPLEX COMPLEX F_COMPLEX COMPLEX8 CXX_FLOAT_COMPLEX",
    "D": "C_DOUBLE_COMPLEX DOUBLE_COMPLEX F_DOUBLE_COMPLEX COMPLEX16 CXX_DOUBLE_COMPLEX",
    "G": "C_LONG_DOUBLE_COMPLEX CXX_LONG_DOUBLE_COMPLEX",
}
BYTE = Datatype("BYTE", "B", is_raw=True)
DATATYPES_BY_NAME = {"BYTE": BYTE} | {
    name: Datatype(name, typechar)
    for typechar, names in _NAMES_BY_TYPECHAR.items()
    for name in names.split()
}
DATATYPES_BY_TYPECHAR = {
    typechar: DATATYPES_BY_NAME[names.split()[0]] for typechar, names in _NAMES_BY_TYPECHAR.items()
}
DOUBLE = DATATYPES_BY_NAME["DOUBLE"]
# The keys are NumPy's canonical dtypes, which a lookup finds by identity. Comparing is slow.
_DATATYPES_BY_DTYPE = {
    np.dtype(datatype.dtype.name): datatype for datatype in reversed(DATATYPES_BY_TYPECHAR.values())
}


class InPlaceType:
    def __repr__(self) -> str:
        return "MPI.IN_PLACE"


IN_PLACE = InPlaceType()


def parse_buffer(specification: Any, is_output: bool = False) -> tuple[memoryview, Datatype]:
    """Return the bytes and the datatype of `buffer` or `[buffer, count, displacement, datatype]`.

    Every item after the buffer is optional, and count and displacement may form a pair.
    """
    if type(specification) is ndarray:
        try:
            view = PickleBuffer(specification).raw()  # type: ignore[arg-type, unused-ignore]
            if not (is_output and view.readonly):
                return view, _DATATYPES_BY_DTYPE[specification.dtype]
        except (BufferError, KeyError, ValueError):
            pass  # The general path names the problem.
    view, datatype, count, displacement = _split_specification(specification, is_output)
    if displacement is None and isinstance(count, (list, tuple)):
        count, displacement = count
    if count is None:
        count = _divide_evenly(view, datatype, 1) - (displacement or 0)
    return _slice_items(view, datatype, count, displacement or 0), datatype


def parse_blocks(
    specification: Any, block_count: int, is_output: bool = False
) -> tuple[list[memoryview], Datatype]:
    """Return one block of equal size per rank. A count in `specification` is per block."""
    view, datatype, count, first = _split_specification(specification, is_output)
    if first is None and isinstance(count, (list, tuple)):
        count, first = count
    view = view[(first or 0) * datatype.size :]
    if count is None:
        count = _divide_evenly(view, datatype, block_count)
    blocks = [_slice_items(view, datatype, count, index * count) for index in range(block_count)]
    return blocks, datatype


def parse_vector_blocks(
    specification: Any, block_count: int, is_output: bool = False
) -> tuple[list[memoryview], Datatype]:
    """Return one block per rank of `[buffer, counts, displacements, datatype]`."""
    view, datatype, counts, displacements = _split_specification(specification, is_output)
    # As in mpi4py, a tuple in this position is (counts, displacements), and a list is counts.
    if displacements is None and isinstance(counts, tuple) and len(counts) == 2:
        counts, displacements = counts
    if counts is None:
        quotient, remainder = divmod(_divide_evenly(view, datatype, 1), block_count)
        counts = [quotient + (index < remainder) for index in range(block_count)]
    elif isinstance(counts, Integral):
        counts = [counts] * block_count
    if displacements is None:
        displacements = [0, *accumulate(map(int, counts))][:-1]
    elif isinstance(displacements, Integral):
        displacements = [index * displacements for index in range(block_count)]
    if len(counts) != block_count or len(displacements) != block_count:
        raise ProgramError(
            f"Expected {block_count} counts and displacements, one per rank, "
            f"but got {len(counts)} counts and {len(displacements)} displacements."
        )
    pairs = zip(counts, displacements, strict=True)
    return [_slice_items(view, datatype, count, first) for count, first in pairs], datatype


def _split_specification(
    specification: Any, is_output: bool
) -> tuple[memoryview, Datatype, Any, Any]:
    is_list = isinstance(specification, (list, tuple))
    items = list(specification) if is_list else [specification]
    if not 1 <= len(items) <= 4:
        raise ProgramError(f"A buffer specification has 1 to 4 items, but got {len(items)}.")
    datatype = None
    if len(items) == 4 or (len(items) > 1 and isinstance(items[-1], (Datatype, str))):
        datatype = items.pop()
    buffer, count, displacement = (*items, None, None)[:3]
    if buffer is None:
        buffer = bytearray()
    try:
        view = PickleBuffer(buffer).raw()
    except BufferError:
        raise ProgramError(
            f"The buffer with shape {memoryview(buffer).shape} is not contiguous. "
            "Send numpy.ascontiguousarray(buffer), or receive into a contiguous array."
        ) from None
    except (TypeError, ValueError) as error:
        raise ProgramError(
            f"A value of type {type(buffer).__name__} is not a buffer ({error}). "
            "Pass a NumPy array, or use the lowercase method for Python objects."
        ) from None
    if is_output and view.readonly:
        raise ProgramError(f"The receive buffer of type {type(buffer).__name__} is read-only.")
    if isinstance(datatype, str):
        datatype = _find_datatype(np.dtype(datatype))
    elif datatype is None:
        datatype = _find_datatype(np.asarray(memoryview(buffer)).dtype)
    return view, datatype, count, displacement


def _find_datatype(dtype: np.dtype[Any]) -> Datatype:
    if dtype.hasobject:
        raise ProgramError(f"An array of dtype {dtype} is not a buffer. Use the lowercase method.")
    return _DATATYPES_BY_DTYPE.get(dtype, BYTE)


def _divide_evenly(view: memoryview, datatype: Datatype, block_count: int) -> int:
    count, remainder = divmod(len(view), datatype.size * block_count)
    if remainder:
        raise ProgramError(
            f"A buffer of {len(view)} bytes does not divide into {block_count} equal "
            f"block(s) of {datatype.name} items of {datatype.size} bytes."
        )
    return count


def _slice_items(view: memoryview, datatype: Datatype, count: int, first: int) -> memoryview:
    start, size = int(first) * datatype.size, int(count) * datatype.size
    if size < 0 or (size and not 0 <= start <= len(view) - size):
        raise ProgramError(
            f"count={count} and displacement={first} of {datatype.name} "
            f"are outside the buffer of {len(view)} bytes."
        )
    return view[start : start + size]
