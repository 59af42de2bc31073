"""mpi4py's buffer specifications. Each becomes contiguous bytes, staged if its type has gaps."""

import ctypes
import operator
from collections.abc import Iterable
from itertools import accumulate
from numbers import Integral
from pickle import PickleBuffer
from typing import Any

import numpy as np
from numpy import ndarray  # Faster than an attribute of a module that defines __getattr__.

from tideover.errors import ProgramError
from tideover.rank.mpi.datatypes import BYTE, DATATYPE_NULL, DATATYPES_BY_TYPECHAR, Datatype
from tideover.transport.layouts import StagingBuffer

# The keys are NumPy's canonical dtypes, which a lookup finds by identity. Comparing is slow.
_DATATYPES_BY_DTYPE = {
    np.dtype(datatype.dtype.name): datatype for datatype in reversed(DATATYPES_BY_TYPECHAR.values())
}


class InPlaceType:
    def __repr__(self) -> str:
        return "MPI.IN_PLACE"

    def __reduce__(self) -> str:
        return "IN_PLACE"


IN_PLACE = InPlaceType()


def is_in_place(specification: Any) -> bool:
    """As in mpi4py, that is None, `IN_PLACE`, or a list such as `[IN_PLACE, datatype]`."""
    if type(specification) in (list, tuple) and specification:
        return specification[0] is IN_PLACE
    return specification is IN_PLACE or specification is None


def parse_buffer(
    specification: Any, is_output: bool = False, is_read: bool = True
) -> tuple[memoryview, Datatype]:
    """Return the bytes and the datatype of `buffer` or `[buffer, count, displacement, datatype]`.

    Every item after the buffer is optional, and count and displacement may form a pair. Without
    `is_read`, staged bytes start uninitialised.
    """
    if type(specification) is ndarray:
        try:
            view = PickleBuffer(specification).raw()  # type: ignore[arg-type, unused-ignore]
            if not (is_output and view.readonly):
                return view, _DATATYPES_BY_DTYPE[specification.dtype]
        except (BufferError, KeyError, ValueError):
            pass  # The general path names the problem.
    view, datatype, count, first = _split_specification(specification, is_output)
    if type(count) is int and first is None:
        return _select_items(view, datatype, count, 0, is_read), datatype
    if first is None and isinstance(count, (list, tuple)):
        count, first = count
    start = 0 if first is None else operator.index(first) * datatype.extent
    if count is None:
        count = _divide_evenly(len(view) - start, datatype, 1)
    return _select_items(view, datatype, count, start, is_read), datatype


def parse_equal_blocks(
    specification: Any, block_count: int, is_output: bool = False
) -> tuple[memoryview, Datatype]:
    """Return the bytes of one block per rank. A count in `specification` is per block."""
    view, datatype, count, start = _split_block_specification(specification, block_count, is_output)
    return _select_items(view, datatype, count * block_count, start), datatype


def parse_blocks(
    specification: Any, block_count: int, is_output: bool = False
) -> tuple[list[memoryview], Datatype]:
    """Like `parse_equal_blocks`, but each block is staged by itself, so a call can omit some."""
    view, datatype, count, start = _split_block_specification(specification, block_count, is_output)
    origins = (start + index * count * datatype.extent for index in range(block_count))
    return [_select_items(view, datatype, count, origin) for origin in origins], datatype


def _split_block_specification(
    specification: Any, block_count: int, is_output: bool
) -> tuple[memoryview, Datatype, int, int]:
    """Return the buffer, the datatype, the item count of a block and the first block's offset."""
    view, datatype, count, first = _split_specification(specification, is_output)
    if first is None and isinstance(count, (list, tuple)):
        count, first = count
    start = 0 if first is None else operator.index(first) * datatype.extent
    if count is None:
        count = _divide_evenly(len(view) - start, datatype, block_count)
    return view, datatype, operator.index(count), start


def copy_specification(specification: Any) -> Any:
    """Return a specification of the same buffer, with copies of the counts and displacements."""
    if not isinstance(specification, (list, tuple)):
        return specification
    return [*specification[:1], *map(_copy_sequences, specification[1:])]


def _copy_sequences(value: Any) -> Any:
    if isinstance(value, ndarray):
        return value.copy()
    if isinstance(value, str) or not isinstance(value, Iterable):
        return value
    return (tuple if isinstance(value, tuple) else list)(map(_copy_sequences, value))


def parse_vector_blocks(
    specification: Any, block_count: int, is_output: bool = False
) -> tuple[list[memoryview], Datatype]:
    """Return one block per rank of `[buffer, counts, displacements, datatype]`."""
    view, datatype, counts, displacements = _split_specification(specification, is_output)
    # As in mpi4py, a tuple in this position is (counts, displacements), and a list is counts.
    if displacements is None and isinstance(counts, tuple) and len(counts) == 2:
        counts, displacements = counts
    if counts is None:
        quotient, remainder = divmod(_divide_evenly(len(view), datatype, 1), block_count)
        counts = [quotient + (index < remainder) for index in range(block_count)]
    elif isinstance(counts, Integral):
        counts = [counts] * block_count
    if displacements is None:
        displacements = [0, *accumulate(map(int, counts))][:-1]
    elif isinstance(displacements, Integral):
        displacements = [index * int(displacements) for index in range(block_count)]
    _check_one_per_rank(block_count, counts=counts, displacements=displacements)
    return [
        _select_items(view, datatype, count, int(first) * datatype.extent)
        for count, first in zip(counts, displacements, strict=True)
    ], datatype


def parse_typed_blocks(
    specification: Any, block_count: int, is_output: bool = False
) -> tuple[list[memoryview], Datatype]:
    """Return one block per rank of `[buffer, counts, byte displacements, datatypes]`.

    Staged output blocks start uninitialised, so the call must fill them.
    """
    match specification:
        case [buffer, datatypes]:
            counts = displacements = None
        case [buffer, [counts, displacements], datatypes]:
            pass
        case [buffer, counts, displacements, datatypes]:
            pass
        case _:
            raise ProgramError(
                "Alltoallw needs [buffer, datatypes], [buffer, (counts, displacements), datatypes] "
                "or [buffer, counts, displacements, datatypes]."
            )
    if counts is None and displacements is None:
        counts, displacements = [1] * block_count, [0] * block_count
    _check_one_per_rank(
        block_count, counts=counts, displacements=displacements, datatypes=datatypes
    )
    view = _split_specification([buffer, BYTE], is_output)[0]
    return [
        _select_items(view, datatype, count, int(start), is_read=not is_output)
        for count, start, datatype in zip(counts, displacements, datatypes, strict=True)
    ], BYTE


def check_element_types(call_name: str, send_type: Datatype, receive_type: Datatype) -> None:
    """Raise unless the operands and the result of a reduction have one representation."""
    if send_type.element_type != receive_type.element_type:
        raise ProgramError(
            f"{call_name} has a send buffer of {send_type!r}, but a receive buffer of "
            f"{receive_type!r}. A reduction does not convert its items."
        )


def _check_one_per_rank(block_count: int, **sequences: Any) -> None:
    for name, sequence in sequences.items():
        if len(sequence) != block_count:
            raise ProgramError(
                f"Expected {block_count} {name}, one per rank, but got {len(sequence)} {name}."
            )


def _split_specification(
    specification: Any, is_output: bool
) -> tuple[memoryview, Datatype, Any, Any]:
    # The usual forms, [array, datatype] and [array, count, datatype], take a short path.
    if (
        type(specification) in (list, tuple)
        and 2 <= len(specification) <= 3
        and type(array := specification[0]) is ndarray
        and type(datatype := specification[-1]) is Datatype
        and datatype is not DATATYPE_NULL
    ):
        try:
            view = PickleBuffer(array).raw()  # type: ignore[arg-type, unused-ignore]
            if not (is_output and view.readonly):
                return view, datatype, specification[1] if len(specification) == 3 else None, None
        except (BufferError, ValueError):
            pass  # The general path names the problem.
    return _split_any_specification(specification, is_output)


def _split_any_specification(
    specification: Any, is_output: bool
) -> tuple[memoryview, Datatype, Any, Any]:
    is_list = isinstance(specification, (list, tuple))
    items = list(specification) if is_list else [specification]
    if not 1 <= len(items) <= 4:
        raise ProgramError(f"A buffer specification has 1 to 4 items, but got {len(items)}.")
    datatype = None
    if len(items) > 1 and (len(items) == 4 or isinstance(items[-1], (Datatype, str, type(None)))):
        datatype = items.pop()
    buffer, count, displacement = (*items, None, None)[:3]
    buffer = _get_exporter(buffer)
    try:
        view = PickleBuffer(buffer).raw()
    except BufferError:
        raise ProgramError(
            f"The buffer with shape {memoryview(buffer).shape} is not contiguous. Send "
            "numpy.ascontiguousarray(buffer), receive into a contiguous array, or pass the whole "
            "array with a datatype from Create_subarray."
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
    elif not isinstance(datatype, Datatype) or datatype is DATATYPE_NULL:
        raise ProgramError(f"A buffer specification needs an MPI.Datatype, not {datatype!r}.")
    return view, datatype, count, displacement


def _get_exporter(buffer: Any) -> Any:
    """Return an object with the buffer protocol."""
    if buffer is None:
        return bytearray()
    is_foreign_array = not isinstance(buffer, ndarray) and hasattr(buffer, "__dlpack__")
    return _import_dlpack(buffer) if is_foreign_array else buffer


def _import_dlpack(buffer: Any) -> Any:
    """An unversioned capsule has no read-only flag. mpi4py takes it as writable, unlike NumPy."""
    array = np.from_dlpack(buffer)
    if array.flags.writeable or not array.flags.forc or "versioned" in repr(array.base):
        return array
    memory = (ctypes.c_char * array.nbytes).from_address(array.ctypes.data)
    vars(memory)["owner"] = array
    return np.frombuffer(memoryview(memory), array.dtype)


def _find_datatype(dtype: np.dtype[Any]) -> Datatype:
    if dtype.hasobject:
        raise ProgramError(f"An array of dtype {dtype} is not a buffer. Use the lowercase method.")
    if not dtype.isnative:
        raise ProgramError(
            f"The buffer's dtype {dtype} is not in this machine's byte order. Convert it with "
            'array.astype(array.dtype.newbyteorder("=")), or pass [array, MPI.BYTE].'
        )
    return _DATATYPES_BY_DTYPE.get(dtype, BYTE)


def _divide_evenly(byte_count: int, datatype: Datatype, block_count: int) -> int:
    if not byte_count:
        return 0
    if datatype.extent <= 0 or byte_count % (datatype.extent * block_count):
        raise ProgramError(
            f"A buffer of {byte_count} bytes does not divide into {block_count} equal block(s) of "
            f"items with an extent of {datatype.extent} bytes ({datatype!r}). Give a count."
        )
    return byte_count // (datatype.extent * block_count)


def _select_items(
    view: memoryview, datatype: Datatype, count: Any, origin: int, is_read: bool = True
) -> memoryview:
    """Return the packed bytes of `count` items that start at byte `origin` of `view`."""
    try:
        count = operator.index(count)
    except TypeError:
        raise ProgramError(f"A buffer specification needs an integer, not {count=}.") from None
    if datatype.is_dense and 0 <= origin <= (stop := origin + count * datatype.size) <= len(view):
        return view[origin:stop]
    if not count or (count > 0 and not datatype.size):
        return view[:0]
    packing = datatype.get_packing(abs(count))
    memory, offset = view, origin
    if count < 0 or not -packing.start <= offset <= len(memory) - packing.stop:
        if not datatype.is_predefined:
            memory, view_offset = _find_base_memory(view)
            offset += view_offset
        if count < 0 or not -packing.start <= offset <= len(memory) - packing.stop:
            raise ProgramError(
                f"count={count} items of {datatype!r} at byte {origin} "
                f"are outside the buffer of {len(view)} bytes."
            )
    if packing.is_one_run:
        return memory[offset + packing.start : offset + packing.stop]
    staging = StagingBuffer.create(packing, memory, offset)
    if is_read:
        staging.pack()
    return staging.data.toreadonly() if memory.readonly else staging.data


def _find_base_memory(view: memoryview) -> tuple[memoryview, int]:
    """Return the array that `view` is a part of, and the offset of `view` in it.

    MPI takes only a buffer's address, so programs pass `field[0, column:]` with a column type.
    """
    base = getattr(view.obj, "base", None)
    if not isinstance(base, ndarray) or not base.flags.forc:
        return view, 0
    memory = PickleBuffer(base).raw()  # type: ignore[arg-type, unused-ignore]
    offset = np.frombuffer(view, np.uint8).ctypes.data - base.ctypes.data
    return memory.toreadonly() if view.readonly else memory, offset
