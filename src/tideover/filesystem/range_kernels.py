"""The native functions of `range_requests.py` and `mailbox_requests.py`."""

from tideover.filesystem.records import MAX_FILE_BYTES
from tideover.mpi.data_plane.mailboxes import Mailbox, close_for_writes
from tideover.mpi.data_plane.ranges import (
    NO_LIMIT,
    SERIES_SIZE,
    Cursor,
    RangeList,
    Series,
    clear_list,
    copy_ranges,
    start_cursor,
    take_ranges,
)
from tideover.native.functions import callback

_MAX_VALUE = 1 << 31  # Of a size, a count or a stride, so that no product overflows.


@callback
def check_list(address: int, list_size: int, cursor: Cursor, ranges: RangeList) -> int:
    """Return the bytes of an ascending list's data, or 0. Start `cursor`, and set `ranges.end`."""
    byte_count = end = 0
    if list_size % SERIES_SIZE:
        return 0
    for series_address in range(address, address + list_size, SERIES_SIZE):
        series = Series(series_address)
        if not (0 < series.size < _MAX_VALUE and 0 < series.count < _MAX_VALUE):
            return 0
        stride = series.stride if series.count > 1 else series.size
        if not (series.size <= stride < _MAX_VALUE and end <= series.offset < MAX_FILE_BYTES):
            return 0
        end = series.offset + (series.count - 1) * stride + series.size
        byte_count += series.count * series.size
    start_cursor(cursor, address, list_size)
    ranges.end = end
    return byte_count if end <= MAX_FILE_BYTES else 0


@callback
def take_part(cursor: Cursor, ranges: RangeList, end_offset: int) -> int:
    """Replace `ranges` with those before `end_offset`. Return the bytes of their data."""
    clear_list(ranges)
    return take_ranges(cursor, ranges, end_offset, NO_LIMIT, NO_LIMIT)


@callback
def copy_part(address: int, list_size: int, origin: int, data: int, is_packing: int) -> int:
    copy_ranges(address, list_size, origin, data, NO_LIMIT, is_packing != 0)
    return 0


@callback
def close_mailbox(mailbox: Mailbox) -> int:
    return close_for_writes(mailbox)
