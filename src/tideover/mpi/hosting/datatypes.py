"""Writes datatypes into an arena, and says which predefined operations apply to them."""

import math
from array import array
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


def _store_words(words: list[int]) -> Int64Array:
    return Int64Array(store_bytes(array("q", words).tobytes()))


def create_datatype(descriptor: DatatypeDescriptor) -> Datatype:
    """Return a new structure in the selected heap."""
    datatype = create_structure(Datatype)
    runs = [run for run in descriptor.runs if run[1]]
    axes = [axis for axis in descriptor.axes if axis[0] != 1]
    size = sum(run_size for _, run_size in runs) * math.prod(count for count, _ in axes)
    if not size:
        runs, axes = [(0, 0)], []
    datatype.size, datatype.extent = size, descriptor.extent
    datatype.is_one_run = len(runs) == 1 and not axes
    spans = [(count - 1) * stride for count, stride in axes]
    datatype.lower_bound = min(runs)[0] + sum(min(span, 0) for span in spans)
    datatype.upper_bound = max(map(sum, runs)) + sum(max(span, 0) for span in spans)
    table = datatype.runs
    table.run_size, table.offset_count = runs[0][1], len(runs)
    table.offsets = _store_words([offset for offset, _ in runs])
    table.sizes = _store_words([run_size for _, run_size in runs])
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
