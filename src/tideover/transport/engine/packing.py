"""Copies between the positions of a derived datatype and the contiguous bytes of a message."""

from tideover.native.functions import copy_bytes, native
from tideover.native.structures import Int64Array, Structure


class RunTable(Structure):
    """Runs of bytes at `offsets`, repeated along axes.

    Attributes:
        sizes: The size of each run, or 0 if all have `run_size`, as a single run does.
        axes: A count and a stride for each of at least one axis.
    """

    run_size: int
    offset_count: int
    offsets: Int64Array
    sizes: Int64Array
    axis_count: int
    axes: Int64Array


@native
def copy_runs(table: RunTable, origin: int, packed: int, end: int, is_packing: bool) -> None:
    """Copy runs until `packed` reaches `end`. A row is the runs along the last axis."""
    size, last_axis, row_index = table.run_size, table.axis_count - 1, 0
    count, stride = table.axes[2 * last_axis], table.axes[2 * last_axis + 1]
    while packed < end:
        row, quotient = origin, row_index
        for axis in range(last_axis - 1, -1, -1):
            row += quotient % table.axes[2 * axis] * table.axes[2 * axis + 1]
            quotient //= table.axes[2 * axis]
        row_index += 1
        if table.offset_count == 1:
            row += table.offsets[0]
            for index in range(count):
                packed = _copy_run(
                    row + index * stride, packed, min(size, end - packed), is_packing
                )
            continue
        for index in range(count):
            for position in range(table.offset_count):
                address = row + index * stride + table.offsets[position]
                size = table.sizes[position] if table.sizes else size
                packed = _copy_run(address, packed, min(size, end - packed), is_packing)


@native
def _copy_run(address: int, packed: int, size: int, is_packing: bool) -> int:
    target, source = (packed, address) if is_packing else (address, packed)
    if size == 8:  # A constant size needs no call.
        copy_bytes(target, source, 8)
    elif size == 4:
        copy_bytes(target, source, 4)
    else:
        copy_bytes(target, source, size)
    return packed + size
