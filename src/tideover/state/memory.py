"""Which bytes an array occupies, and copies between those bytes and their packed form."""

import ctypes
import math
from typing import Any, NamedTuple

import numpy as np

from tideover.state.format import Array, Block

_EXTENDED_PRECISION_BYTE_COUNT = 10
_LONG_RUN_BYTE_COUNT = 4096
_COMPARISON_CHUNK_BYTE_COUNT = 1 << 20
_WRITEABLE_FLAG = 0x400


class Footprint(NamedTuple):
    """Runs of bytes on a grid with positive strides, from `start` to `end` after the first item."""

    start: int
    end: int
    run_byte_count: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]


def get_address(array: Array) -> int:
    return array.ctypes.data


def is_writeable(array: Array) -> bool:
    # flags.writeable emits a warning for results of numpy.broadcast_arrays.
    return bool(array.flags.num & _WRITEABLE_FLAG)


def compute_bounds(array: Array) -> tuple[int, int]:
    """Return the offsets from the first item to the lowest byte and past the highest byte."""
    if array.flags.forc:
        return 0, array.nbytes
    reaches = [(size - 1) * stride for size, stride in zip(array.shape, array.strides, strict=True)]
    start = sum(reach for reach in reaches if reach < 0)
    return start, sum(reaches) - start + array.itemsize


def get_address_range(array: Array) -> tuple[int, int]:
    address = get_address(array)
    start, end = compute_bounds(array)
    return address + start, address + end


def find_base(array: Array) -> tuple[Array, object]:
    """Return the last array and the last object in the chain of owners of `array`'s memory."""
    base = array
    owner: object = array
    while True:
        parent = owner.obj if type(owner) is memoryview else getattr(owner, "base", None)
        if parent is None or parent is owner:  # An array of Cython is its own base.
            return base, owner
        owner = parent
        if isinstance(owner, np.ndarray):
            base = owner


def compute_item_spans(dtype: np.dtype[Any]) -> list[tuple[int, int]]:
    """Return (offset, size) of the parts of an item that are not padding, which is arbitrary."""
    if dtype.subdtype is not None:
        element, shape = dtype.subdtype
        element_spans = compute_item_spans(element)
        if element_spans == [(0, element.itemsize)]:
            return [(0, dtype.itemsize)]
        spans = [
            (index * element.itemsize + offset, size)
            for index in range(math.prod(shape))
            for offset, size in element_spans
        ]
    elif dtype.fields is not None:
        spans = [
            (field[1] + offset, size)
            for field in dtype.fields.values()
            for offset, size in compute_item_spans(field[0])
        ]
    elif dtype.char in "gG" and np.finfo(np.longdouble).nmant == 63:
        part_size = np.dtype(np.longdouble).itemsize
        first_offset = 0 if dtype.isnative else part_size - _EXTENDED_PRECISION_BYTE_COUNT
        offsets = range(first_offset, dtype.itemsize, part_size)
        spans = [(offset, _EXTENDED_PRECISION_BYTE_COUNT) for offset in offsets]
    else:
        spans = [(0, dtype.itemsize)]
    merged: list[tuple[int, int]] = []
    for offset, size in sorted(spans):
        if merged and offset <= sum(merged[-1]):
            previous_offset, previous_size = merged[-1]
            merged[-1] = (previous_offset, max(previous_size, offset + size - previous_offset))
        elif size:
            merged.append((offset, size))
    return merged


def compute_footprints(array: Array) -> list[Footprint]:
    """Return the bytes that hold the values of a non-empty `array`, in the longest runs."""
    lowest_offset, _ = compute_bounds(array)
    axes = sorted(
        (abs(stride), size)
        for size, stride in zip(array.shape, array.strides, strict=True)
        if size > 1
    )
    reach = sum(stride * (size - 1) for stride, size in axes)
    footprints = []
    for offset, span_size in compute_item_spans(array.dtype):
        run_byte_count = span_size
        shape: tuple[int, ...] = ()
        strides: tuple[int, ...] = ()
        for stride, size in axes:
            if stride <= run_byte_count:
                run_byte_count += stride * (size - 1)
            else:
                shape, strides = (size, *shape), (stride, *strides)
        start = lowest_offset + offset
        footprints.append(
            Footprint(start, start + reach + span_size, run_byte_count, shape, strides)
        )
    return footprints


def map_memory(address: int, byte_count: int, owner: object = None, base: object = None) -> Any:
    """Return a writeable buffer at `address`. It keeps `owner` alive; `find_base` finds `base`."""
    memory: Any = (ctypes.c_char * byte_count).from_address(address)
    memory.owner = owner
    memory.base = base
    return memory


def _create_block_views(block: Block, region_address: int, data_address: int) -> list[Array]:
    """Return views of equal shape of a block in its region and in the data."""
    shape, strides = block.shape, block.strides
    memory = map_memory(region_address + block.offset, compute_reach(block))
    data = map_memory(data_address + block.data_offset, block.byte_count)
    if block.run_byte_count < _LONG_RUN_BYTE_COUNT:
        dtype = f"V{block.run_byte_count}"  # one item per run avoids a short inner loop
    else:
        dtype, shape, strides = "u1", (*shape, block.run_byte_count), (*strides, 1)
    return [np.ndarray(shape, dtype, memory, 0, strides), np.ndarray(shape, dtype, data)]


def pack_block(block: Block, region_address: int, data_address: int) -> None:
    if block.shape:
        in_region, in_data = _create_block_views(block, region_address, data_address)
        np.copyto(in_data, in_region)
    else:
        source = region_address + block.offset
        ctypes.memmove(data_address + block.data_offset, source, block.byte_count)


def unpack_block(block: Block, region_address: int, data_address: int) -> None:
    if block.shape:
        in_region, in_data = _create_block_views(block, region_address, data_address)
        np.copyto(in_region, in_data)
    else:
        source = data_address + block.data_offset
        ctypes.memmove(region_address + block.offset, source, block.byte_count)


def is_block_unchanged(block: Block, region_address: int, data_address: int) -> bool:
    in_region, in_data = _create_block_views(block, region_address, data_address)
    return are_bytes_equal(np.ravel(in_region).view(np.uint8), np.ravel(in_data).view(np.uint8))


def have_equal_items(first: Array, second: Array) -> bool:
    """Compare the shapes, and the bits of the items without their padding."""
    if (first.shape, first.dtype) != (second.shape, second.dtype):
        return False
    left, right = (np.ravel(array)[:, None].view(np.uint8) for array in (first, second))
    spans = [slice(offset, offset + size) for offset, size in compute_item_spans(first.dtype)]
    return all(np.array_equal(left[:, span], right[:, span]) for span in spans)


def compute_reach(block: Block) -> int:
    """Return the distance from the first byte of `block` in its region to past its last."""
    axes = zip(block.shape, block.strides, strict=True)
    return block.run_byte_count + sum((size - 1) * stride for size, stride in axes)


def are_bytes_equal(first: Array, second: Array) -> bool:
    """Compare two byte vectors without a temporary of their size."""
    chunk = _COMPARISON_CHUNK_BYTE_COUNT
    return first.size == second.size and all(
        np.array_equal(first[start : start + chunk], second[start : start + chunk])
        for start in range(0, first.size, chunk)
    )
