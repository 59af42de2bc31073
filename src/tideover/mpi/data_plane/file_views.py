"""Sets a file's view, and maps its positions to ranges of the file."""

from tideover.mpi.data_plane.buffers import is_contiguous
from tideover.mpi.data_plane.cache import find_datatype
from tideover.mpi.data_plane.file_state import File
from tideover.mpi.data_plane.ranges import RangeList, append_range
from tideover.mpi.data_plane.state import Datatype, Plane
from tideover.native.functions import native
from tideover.native.structures import Array, Int64Array, UInt8

_NATIVE, _NATIVE_SIZE = int.from_bytes(b"native", "little"), 7


class _Characters(Array[UInt8]):
    pass


@native
def try_set_view(plane: Plane, file: File, arguments: Int64Array) -> bool:
    """(file, displacement, etype, filetype, representation, info). Leave doubts to the handler."""
    etype, filetype = find_datatype(plane, arguments[2]), find_datatype(plane, arguments[3])
    text, plane.error = _Characters(arguments[4]), 0
    if not etype or not filetype or not text or arguments[1] < 0:
        return False
    for index in range(_NATIVE_SIZE):
        if text[index] != _NATIVE >> 8 * index & 0xFF:
            return False
    if not etype.size or filetype.size % etype.size or (filetype.size and filetype.extent <= 0):
        return False
    if not _is_ascending(etype) or not _is_ascending(filetype):
        return False
    etype.reference_count += 1
    filetype.reference_count += 1
    file.etype.reference_count -= 1
    file.filetype.reference_count -= 1
    file.displacement, file.position, file.etype, file.filetype = arguments[1], 0, etype, filetype
    file.skipped_size = 0
    return True


@native
def _is_ascending(datatype: Datatype) -> bool:
    table, end = datatype.runs, 0
    for index in range(table.offset_count):
        if table.offsets[index] < end:
            return False
        end = table.offsets[index] + table.sizes[index]
    for axis in range(table.axis_count - 1, -1, -1):
        count, stride = table.axes[2 * axis], table.axes[2 * axis + 1]
        if count > 1 and stride < end - table.offsets[0]:
            return False
        end += (count - 1) * stride
    return True


@native
def list_ranges(file: File, skipped_size: int, byte_count: int, ranges: RangeList) -> None:
    """Append the ranges of the `byte_count` bytes that follow `skipped_size` bytes of the view."""
    filetype = file.filetype
    table, row_size = filetype.runs, filetype.size
    if is_contiguous(filetype, 2):
        append_range(ranges, file.displacement + table.offsets[0] + skipped_size, byte_count)
        return
    for axis in range(table.axis_count):
        row_size //= table.axes[2 * axis]
    row_index, skipped_size = skipped_size // row_size, skipped_size % row_size
    while byte_count:
        origin, quotient = file.displacement, row_index
        for axis in range(table.axis_count - 1, -1, -1):
            origin += quotient % table.axes[2 * axis] * table.axes[2 * axis + 1]
            quotient //= table.axes[2 * axis]
        origin += quotient * filetype.extent
        for index in range(table.offset_count):
            size = min(table.sizes[index] - skipped_size, byte_count)
            if size > 0:
                append_range(ranges, origin + table.offsets[index] + skipped_size, size)
                byte_count -= size
                if not byte_count:
                    return
            skipped_size = max(skipped_size - table.sizes[index], 0)
        row_index += 1
