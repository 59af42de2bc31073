"""Lists of byte ranges of a file, for the engine and the file server.

A list's *data* are the bytes of its ranges, in their order and without gaps. The structures are in
the images of unfinished transfers, so no field may change.
"""

from tideover.native import libc
from tideover.native.functions import allocate_on_stack, copy_bytes, native
from tideover.native.structures import Int64Array, Structure, get_size
from tideover.transport.engine.packing import RunTable, copy_runs

NO_LIMIT = 1 << 62
# The file server's interface, which `filesystem/range_requests.py` describes.
LIST_OFFSET = 0x7469 << 48
LIST_IOCTL, IOCTL_SIZE_SHIFT = 1 << 30 | 0x7720, 16  # _IOW('w', 32, the list)


class Series(Structure):
    """`count` ranges of `size` bytes that start `stride` bytes apart, and do not touch."""

    offset: int
    size: int
    count: int
    stride: int


class RangeList(Structure):
    """`size` bytes of `Series` at `address`, in memory of the C library. All zeros is empty.

    Attributes:
        fixed_size: The series in so many leading bytes are never extended.
        end: That of the last range.
        is_unordered: A range starts before the end of the previous one, or outside of any file.
    """

    address: int
    size: int
    capacity: int
    fixed_size: int
    range_count: int
    end: int
    is_unordered: bool


class Cursor(Structure):
    """The range `index` of `series` has `size` more bytes from `offset`. At the end `size` is 0."""

    offset: int
    size: int
    series: Series
    index: int
    end_address: int


SERIES_SIZE, CURSOR_SIZE, _TABLE_SIZE = get_size(Series), get_size(Cursor), get_size(RunTable)


@native
def clear_list(ranges: RangeList) -> None:
    ranges.size = ranges.fixed_size = ranges.range_count = ranges.end = 0
    ranges.is_unordered = False


@native
def append_range(ranges: RangeList, offset: int, size: int) -> None:
    if offset < ranges.end or offset >= NO_LIMIT:
        ranges.is_unordered = True
    previous_end, ranges.end = ranges.end, offset + size
    if ranges.size > ranges.fixed_size:
        last = Series(ranges.address + ranges.size - SERIES_SIZE)
        if last.count == 1 and offset == previous_end:
            last.size += size
            return
        if last.count == 1 and offset > previous_end:
            last.stride = offset - last.offset
        is_next = offset > previous_end and offset == last.offset + last.count * last.stride
        if is_next and size == last.size:
            last.count += 1
            ranges.range_count += 1
            return
    if ranges.size == ranges.capacity:
        ranges.capacity = 2 * ranges.capacity + 4 * SERIES_SIZE
        address = libc.allocate(ranges.capacity)
        copy_bytes(address, ranges.address, ranges.size)
        libc.free(ranges.address)
        ranges.address = address
    series = Series(ranges.address + ranges.size)
    series.offset, series.size, series.count, series.stride = offset, size, 1, 0
    ranges.size += SERIES_SIZE
    ranges.range_count += 1


@native
def start_cursor(cursor: Cursor, address: int, list_size: int) -> None:
    cursor.series, cursor.index, cursor.end_address = Series(address), 0, address + list_size
    _load_range(cursor)


@native
def _load_range(cursor: Cursor) -> None:
    series = cursor.series
    if series + 0 == cursor.end_address:
        cursor.offset, cursor.size = NO_LIMIT, 0
    else:
        cursor.offset, cursor.size = series.offset + cursor.index * series.stride, series.size


@native
def advance_cursor(cursor: Cursor, byte_count: int) -> None:
    while cursor.size and byte_count >= cursor.size:
        byte_count -= cursor.size
        cursor.index += 1
        if cursor.index == cursor.series.count:
            cursor.series, cursor.index = Series(cursor.series + SERIES_SIZE), 0
        _load_range(cursor)
    cursor.offset += byte_count
    cursor.size -= byte_count


@native
def take_ranges(
    cursor: Cursor, ranges: RangeList, end_offset: int, max_byte_count: int, max_list_size: int
) -> int:
    """Append ascending ranges from `cursor` within the limits. Return the bytes of their data."""
    byte_count = 0
    while cursor.size and cursor.offset >= ranges.end and ranges.size < max_list_size:
        size = min(cursor.size, min(end_offset - cursor.offset, max_byte_count - byte_count))
        if size <= 0:
            break
        append_range(ranges, cursor.offset, size)
        advance_cursor(cursor, size)
        byte_count += size
    return byte_count


@native
def count_bytes_below(address: int, list_size: int, end_offset: int) -> int:
    """Return how many bytes of an ascending list's data are before `end_offset`."""
    byte_count = 0
    for series_address in range(address, address + list_size, SERIES_SIZE):
        series = Series(series_address)
        length = max(end_offset - series.offset, 0)
        whole_count = min(length // series.stride, series.count - 1) if series.count > 1 else 0
        rest = length - whole_count * series.stride
        byte_count += whole_count * series.size + min(rest, series.size)
    return byte_count


@native
def has_overlap(address: int, list_size: int, other_address: int, other_list_size: int) -> bool:
    """Return whether two ascending lists share a byte. A series of zeros also ends a list."""
    cursor, other = Cursor(allocate_on_stack(CURSOR_SIZE)), Cursor(allocate_on_stack(CURSOR_SIZE))
    start_cursor(cursor, address, list_size)
    start_cursor(other, other_address, other_list_size)
    while cursor.size and other.size:
        if cursor.offset + cursor.size <= other.offset:
            advance_cursor(cursor, cursor.size)
        elif other.offset + other.size <= cursor.offset:
            advance_cursor(other, other.size)
        else:
            return True
    return False


@native
def copy_ranges(
    address: int, list_size: int, origin: int, data: int, byte_count: int, is_packing: bool
) -> None:
    """Copy `byte_count` bytes of a list's `data` from or to `origin`, where offset 0 would be."""
    table, end = RunTable(allocate_on_stack(_TABLE_SIZE)), data + byte_count
    table.offset_count = table.axis_count = 1
    table.sizes = Int64Array(0)
    for series_address in range(address, address + list_size, SERIES_SIZE):
        series = Series(series_address)
        table.run_size, table.offsets = series.size, Int64Array(series_address)
        table.axes = Int64Array(series_address + 16)
        series_end = min(data + series.count * series.size, end)
        copy_runs(table, origin, data, series_end, is_packing)
        data = series_end


@native
def merge_ranges(address: int, list_size: int, merged: RangeList) -> int:
    """Append the union of a list's ranges, in ascending order. Return its first offset."""
    start, end = NO_LIMIT, 0
    for series_address in range(address, address + list_size, SERIES_SIZE):
        series = Series(series_address)
        start = min(start, series.offset)
        end = max(end, series.offset + (series.count - 1) * series.stride + series.size)
    word_count = ((end - start) >> 6) + 1  # A clear bit ends the last range.
    bits = Int64Array(libc.allocate_zeros(8 * word_count))
    for series_address in range(address, address + list_size, SERIES_SIZE):
        series = Series(series_address)
        for index in range(series.count):
            _set_bits(bits, series.offset - start + index * series.stride, series.size)
    range_start, state = 0, 0  # `state` is -1 within a range.
    for index in range(word_count):
        word = bits[index]
        for bit in range(0 if word == state else 64):
            if (word ^ state) >> bit & 1:
                offset = start + 64 * index + bit
                if state:
                    append_range(merged, range_start, offset - range_start)
                range_start, state = offset, ~state
    libc.free(bits)
    return start


@native
def _set_bits(bits: Int64Array, first: int, count: int) -> None:
    last = first + count - 1
    mask = -1 << (first & 63)
    for index in range(first >> 6, last >> 6):
        bits[index] |= mask
        mask = -1
    bits[last >> 6] |= mask & ~(-2 << (last & 63))
