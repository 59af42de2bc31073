"""Writes datatypes into an arena, and says which predefined operations apply to them."""

import itertools
import math
import operator
from array import array
from collections.abc import Sequence
from typing import NamedTuple

from tideover.mpi.calls import DatatypeDescriptor, Element
from tideover.mpi.data_plane.state import Datatype
from tideover.mpi.hosting.arena import create_structure, store_bytes
from tideover.native import heap
from tideover.native.structures import Int64Array
from tideover.transport.messages import ELEMENT_TYPE_NAMES, OperationCode

_FIRST_OPERATION_HANDLE = 0x58000001
PREDEFINED_OPERATIONS = {
    _FIRST_OPERATION_HANDLE + index: OperationCode[name]
    for index, name in enumerate(
        (
            "MAX",
            "MIN",
            "SUM",
            "PROD",
            "LAND",
            "BAND",
            "LOR",
            "BOR",
            "LXOR",
            "BXOR",
            "MINLOC",
            "MAXLOC",
        )
    )
}
_ARITHMETIC, _EXTREMA = ("SUM", "PROD"), ("MAX", "MIN")
_LOGICAL, _BITWISE = ("LAND", "LOR", "LXOR"), ("BAND", "BOR", "BXOR")
_LOCATIONS = ("MAXLOC", "MINLOC")


class _ElementKind(NamedTuple):
    """`is_exact` tells that no result depends on the order of the operands."""

    sizes: dict[str, int]
    operations: tuple[str, ...]
    is_exact: bool


_ELEMENT_KINDS = (
    _ElementKind({"NONE": 0}, (), False),
    _ElementKind(
        {f"{name}{8 * size}": size for name in ("INT", "UINT") for size in (1, 2, 4, 8)},
        (*_ARITHMETIC, *_EXTREMA, *_LOGICAL, *_BITWISE),
        True,
    ),
    _ElementKind({"FLOAT32": 4, "FLOAT64": 8, "LONG_DOUBLE": 16}, (*_ARITHMETIC, *_EXTREMA), False),
    _ElementKind({"COMPLEX64": 8, "COMPLEX128": 16, "LONG_DOUBLE_COMPLEX": 32}, _ARITHMETIC, False),
    _ElementKind({"BYTE": 1}, _BITWISE, True),
    _ElementKind({"BOOL": 1, "LOGICAL": 4}, _LOGICAL, True),
    _ElementKind({"SHORT_INT": 6, "INT_INT": 8, "LONG_INT": 12}, _LOCATIONS, True),
    _ElementKind({"FLOAT_INT": 8, "DOUBLE_INT": 12, "LONG_DOUBLE_INT": 20}, _LOCATIONS, False),
    _ElementKind({"FLOAT_FLOAT": 8, "DOUBLE_DOUBLE": 16}, _LOCATIONS, False),
)
_KINDS_BY_ELEMENT = {Element[name]: kind for kind in _ELEMENT_KINDS for name in kind.sizes}


def _store_words(words: Sequence[int]) -> Int64Array:
    return Int64Array(store_bytes(array("q", words).tobytes()))


def _expand_runs(
    descriptor: DatatypeDescriptor,
) -> tuple[Sequence[int], Sequence[int], int, int, int]:
    """Return the offsets and the sizes of at least one run, their total size and their bounds."""
    if not descriptor.runs or not all(count for count, _ in descriptor.axes):
        return [0], [0], 0, 0, 0
    words = array("q", itertools.chain.from_iterable(descriptor.runs))
    run_offsets, run_sizes, offsets, sizes = words[::2], words[1::2], array("q"), array("q")
    total_size, lower_bound = sum(run_sizes), min(run_offsets)
    upper_bound, next_index = max(map(operator.add, run_offsets, run_sizes)), 0
    for index, count, stride in descriptor.repeats:
        offset, size = descriptor.runs[index]
        offsets += run_offsets[next_index:index]
        offsets.fromlist(list(range(offset, offset + count * stride, stride)))
        sizes += run_sizes[next_index:index] + run_sizes[index : index + 1] * count
        total_size, next_index = total_size + (count - 1) * size, index + 1
        lower_bound, upper_bound = (
            min(lower_bound, offsets[-1]),
            max(upper_bound, offsets[-1] + size),
        )
    offsets += run_offsets[next_index:]
    return offsets, sizes + run_sizes[next_index:], total_size, lower_bound, upper_bound


def create_datatype(descriptor: DatatypeDescriptor) -> Datatype:
    """Return a new structure in the selected heap."""
    datatype = create_structure(Datatype)
    offsets, sizes, size, lower_bound, upper_bound = _expand_runs(descriptor)
    axes = [axis for axis in descriptor.axes if axis[0] != 1 and size]
    datatype.size = size * math.prod(count for count, _ in axes)
    datatype.extent, datatype.is_one_run = descriptor.extent, len(offsets) == 1 and not axes
    spans = [(count - 1) * stride for count, stride in axes]
    datatype.lower_bound = lower_bound + sum(min(span, 0) for span in spans)
    datatype.upper_bound = upper_bound + sum(max(span, 0) for span in spans)
    table = datatype.runs
    table.run_size, table.offset_count = sizes[0], len(offsets)
    table.offsets, table.sizes = _store_words(offsets), _store_words(sizes)
    table.axis_count = len(axes) or 1
    table.axes = _store_words([item for axis in axes for item in axis] or [1, 0])
    element, kind = descriptor.element, _KINDS_BY_ELEMENT[descriptor.element]
    datatype.element, datatype.element_size = element, kind.sizes[element.name]
    name = element.name.lower()
    datatype.numpy_element = ELEMENT_TYPE_NAMES.index(name) if name in ELEMENT_TYPE_NAMES else -1
    datatype.operation_mask = sum(1 << OperationCode[item] for item in kind.operations)
    datatype.has_exact_operations = kind.is_exact
    return datatype


def free_datatype(datatype: Datatype) -> None:
    for address in (datatype.runs.offsets, datatype.runs.sizes, datatype.runs.axes, datatype):
        heap.free(address)
