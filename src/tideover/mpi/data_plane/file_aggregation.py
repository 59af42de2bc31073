"""Collective reads and writes in two phases. See journal/mpi-io.md.

Each stripe of the file has one aggregator, so its node owns the stripe. In a round, each aggregator
gets all ranks' ranges in one stripe, and accesses only their union. Where writes overlap, the
lowest rank's bytes remain, or the highest's with Open MPI. Every step returns whether it has set a
callback.
"""

from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.constants import OPEN_MPI_BINDING
from tideover.mpi.data_plane.file_accesses import begin_system_call, start_access
from tideover.mpi.data_plane.file_state import (
    BYTE_HANDLE,
    COUNT_STAGE,
    DATA_STAGE,
    ERROR_STAGE,
    INT64_HANDLE,
    LISTS_STAGE,
    MEMORY_STAGE,
    OVERLAP_STAGE,
    RANGES_STAGE,
    ROUND_STAGE,
    SPAN_STAGE,
    File,
    Round,
    Transfer,
    begin_minimum,
    begin_nested_call,
    encode_name,
)
from tideover.mpi.data_plane.ranges import (
    CURSOR_SIZE,
    NO_LIMIT,
    Cursor,
    advance_cursor,
    clear_list,
    copy_ranges,
    count_bytes_below,
    has_overlap,
    merge_ranges,
    start_cursor,
    take_ranges,
)
from tideover.mpi.data_plane.state import Plane
from tideover.native import libc
from tideover.native.functions import allocate_on_stack, clear_bytes, copy_bytes, native
from tideover.native.structures import Int64Array

STRIPE_BYTES = 16 << 20  # That of the run directory, in which one node has all of a stripe.
# The ranks access the file themselves if their mean ranges have this size, and no writes overlap.
_MIN_COARSE_BYTES = 512 << 10
# They also do from a round on in which one would receive more, because ranges overlap or are tiny.
_MAX_RECEIVED_BYTES = 256 << 20
# The arrays of `Round.table`. Each size is followed by the offsets. The last four arrays have the
# sizes of the list and of the data for each rank, and from each.
_SENT_LISTS, _RECEIVED_LISTS, _SENT_DATA, _RECEIVED_DATA = 0, 2, 4, 6
_SENT_PAIRS, _RECEIVED_PAIRS, _ARRAY_COUNT = 8, 10, 12
_COUNT_KEY, _COUNT_FIRST, _COUNT_SECOND = encode_name(b"Alltoall")
_LISTS_KEY, _LISTS_FIRST, _LISTS_SECOND = encode_name(b"Allgather")
_BYTES_KEY, _BYTES_FIRST, _BYTES_SECOND = encode_name(b"Alltoallv_c")


@native
def begin_transfer(plane: Plane, call: Call, file: File, byte_count: int) -> bool:
    transfer = Transfer(call.scratch)
    ranges, values = transfer.ranges, transfer.values
    start_cursor(transfer.round.cursor, ranges.address, ranges.size)
    if not transfer.is_collective:
        return _begin_own_access(plane, call, file)
    values.first, values.second = transfer.round.cursor.offset, transfer.result
    values.third = 0 if ranges.is_unordered else 1
    values.fourth = 1 if byte_count >= ranges.range_count * _MIN_COARSE_BYTES else 0
    values.fifth = -ranges.size
    begin_minimum(plane, call, file.communicator, 5, SPAN_STAGE)
    return True


@native
def continue_transfer(plane: Plane, call: Call, file: File) -> bool:
    """Use the result of a nested call."""
    transfer = Transfer(call.scratch)
    stage, values, state = transfer.stage, transfer.values, transfer.round
    if stage in (SPAN_STAGE, ROUND_STAGE, ERROR_STAGE) and values.second:
        transfer.result = values.second
        return False
    if (
        stage == SPAN_STAGE
        and transfer.is_write
        and values.third
        and values.fourth
        and values.fifth
    ):
        _begin_list_exchange(plane, call, file, -values.fifth)
        return True
    if stage == LISTS_STAGE:
        values.fourth = 0 if _count_overlaps(transfer, file, -values.fifth) > 1 else 1
        _free_received(state)
        begin_minimum(plane, call, file.communicator, 4, OVERLAP_STAGE)
        return True
    if stage in (SPAN_STAGE, OVERLAP_STAGE):
        if values.fourth or not values.third:
            return _begin_own_access(plane, call, file)
        transfer.is_aggregated = True
        state.table = Int64Array(libc.allocate(8 * _ARRAY_COUNT * file.rank_count))
        return _begin_round(plane, call, file)
    if stage == COUNT_STAGE:
        values.first = 1 if _allocate_received(state, file) else 0
        begin_minimum(plane, call, file.communicator, 1, MEMORY_STAGE)
    elif stage == MEMORY_STAGE and not values.first:
        transfer.is_aggregated = False
        return _begin_own_access(plane, call, file)
    elif stage == MEMORY_STAGE:
        lists = state.sent.address
        _begin_exchange(plane, call, file, lists, _SENT_LISTS, state.received_list, _RECEIVED_LISTS)
        transfer.stage = RANGES_STAGE
    elif stage == RANGES_STAGE and transfer.is_write:
        data = transfer.data + transfer.result
        _begin_exchange(plane, call, file, data, _SENT_DATA, state.received_data, _RECEIVED_DATA)
    elif stage == RANGES_STAGE or (stage == DATA_STAGE and transfer.is_write):
        return _begin_merged_access(plane, call, file)
    elif stage == ROUND_STAGE and not transfer.is_write:
        _begin_replies(plane, call, file)
    else:
        transfer.is_short = values.third != NO_LIMIT
        if stage == ERROR_STAGE:
            return False
        transfer.result += state.byte_count
        return not transfer.is_short and _begin_round(plane, call, file)
    return True


@native
def finish_access(plane: Plane, call: Call, file: File) -> bool:
    """Continue after the last system call of a list.

    The ranks agree on the next round's offset, on an error, and on the first offset that a read
    has missed because the file ends.
    """
    transfer = Transfer(call.scratch)
    access, values, state = transfer.access, transfer.values, transfer.round
    values.second, values.third = min(access.result, 0), access.cursor.offset
    if transfer.is_aggregated:
        advance_cursor(state.cursor, state.byte_count)
        values.first = state.cursor.offset
        begin_minimum(plane, call, file.communicator, 3, ROUND_STAGE)
        return True
    transfer.result = access.result if access.result < 0 else transfer.result + access.result
    transfer.is_short = values.third != NO_LIMIT
    if transfer.is_collective:
        begin_minimum(plane, call, file.communicator, 3, ERROR_STAGE)
    return transfer.is_collective


@native
def free_round(state: Round) -> None:
    _free_received(state)
    libc.free(state.table)
    libc.free(state.sent.address)
    libc.free(state.merged.address)


@native
def _free_received(state: Round) -> None:
    libc.free(state.received_list)
    libc.free(state.span)
    state.received_list = state.span = 0


@native
def _get_array(state: Round, file: File, index: int) -> Int64Array:
    return Int64Array(state.table + 8 * index * file.rank_count)


@native
def _begin_list_exchange(plane: Plane, call: Call, file: File, list_size: int) -> None:
    """Gather all ranks' lists, which zeros pad to `list_size`. This rank's follows them."""
    transfer, total_size = Transfer(call.scratch), list_size * file.rank_count
    lists = transfer.round.received_list = libc.allocate_zeros(total_size + list_size)
    copy_bytes(lists + total_size, transfer.ranges.address, transfer.ranges.size)
    arguments = begin_nested_call(plane, call, _LISTS_KEY, _LISTS_FIRST, _LISTS_SECOND, 7)
    arguments[0], arguments[3] = lists + total_size, lists
    arguments[1] = arguments[4] = list_size
    arguments[2] = arguments[5] = BYTE_HANDLE
    arguments[6], transfer.stage = file.communicator, LISTS_STAGE


@native
def _count_overlaps(transfer: Transfer, file: File, list_size: int) -> int:
    """Return how many of the gathered lists overlap this rank's, which is among them."""
    ranges, count = transfer.ranges, 0
    for rank in range(file.rank_count):
        address = transfer.round.received_list + rank * list_size
        count += has_overlap(ranges.address, ranges.size, address, list_size)
    return count


@native
def _begin_own_access(plane: Plane, call: Call, file: File) -> bool:
    transfer = Transfer(call.scratch)
    copy_bytes(transfer.access.cursor, transfer.round.cursor, CURSOR_SIZE)
    start_access(transfer.access, transfer.data + transfer.result)
    return begin_system_call(call, file) or finish_access(plane, call, file)


@native
def _begin_round(plane: Plane, call: Call, file: File) -> bool:
    """Divide the ranges in the stripes from `values.first` on, and exchange their sizes."""
    transfer, cursor = Transfer(call.scratch), Cursor(allocate_on_stack(CURSOR_SIZE))
    if transfer.values.first == NO_LIMIT:
        return False
    state, first_stripe = transfer.round, transfer.values.first // STRIPE_BYTES
    sent, pairs = state.sent, _get_array(state, file, _SENT_PAIRS)
    lists, data = _get_array(state, file, _SENT_LISTS), _get_array(state, file, _SENT_DATA)
    copy_bytes(cursor, state.cursor, CURSOR_SIZE)
    clear_bytes(state.table, 8 * _ARRAY_COUNT * file.rank_count)
    clear_list(sent)
    state.byte_count = 0
    for stripe in range(first_stripe, first_stripe + file.aggregator_count):
        rank = file.aggregators[stripe % file.aggregator_count]
        lists[file.rank_count + rank] = sent.fixed_size = sent.size
        data[file.rank_count + rank] = state.byte_count
        size = take_ranges(cursor, sent, (stripe + 1) * STRIPE_BYTES, NO_LIMIT, NO_LIMIT)
        lists[rank] = pairs[2 * rank] = sent.size - sent.fixed_size
        data[rank] = pairs[2 * rank + 1] = size
        state.byte_count += size
    arguments = begin_nested_call(plane, call, _COUNT_KEY, _COUNT_FIRST, _COUNT_SECOND, 7)
    arguments[0], arguments[3] = pairs, _get_array(state, file, _RECEIVED_PAIRS)
    arguments[1] = arguments[4] = 2
    arguments[2] = arguments[5] = INT64_HANDLE
    arguments[6], transfer.stage = file.communicator, COUNT_STAGE
    return True


@native
def _allocate_received(state: Round, file: File) -> bool:
    pairs, count = _get_array(state, file, _RECEIVED_PAIRS), file.rank_count
    lists, data = _get_array(state, file, _RECEIVED_LISTS), _get_array(state, file, _RECEIVED_DATA)
    list_size = byte_count = 0
    for rank in range(count):
        lists[rank], lists[count + rank] = pairs[2 * rank], list_size
        data[rank], data[count + rank] = pairs[2 * rank + 1], byte_count
        list_size += lists[rank]
        byte_count += data[rank]
    _free_received(state)
    if list_size + byte_count <= _MAX_RECEIVED_BYTES:
        state.received_list = libc.malloc(list_size + byte_count + 1)
    state.received_data = state.received_list + list_size
    return state.received_list != 0


@native
def _begin_exchange(
    plane: Plane, call: Call, file: File, source: int, sent: int, target: int, received: int
) -> None:
    """`sent` and `received` are the indices of the arrays with the sizes."""
    transfer = Transfer(call.scratch)
    state, transfer.stage = transfer.round, DATA_STAGE
    arguments = begin_nested_call(plane, call, _BYTES_KEY, _BYTES_FIRST, _BYTES_SECOND, 9)
    arguments[0], arguments[4], arguments[8] = source, target, file.communicator
    for index in range(2):
        arguments[1 + index] = _get_array(state, file, sent + index)
        arguments[5 + index] = _get_array(state, file, received + index)
    arguments[3] = arguments[7] = BYTE_HANDLE


@native
def _begin_merged_access(plane: Plane, call: Call, file: File) -> bool:
    """The data of several merged ranges replace the received ones, which are at least as long."""
    transfer = Transfer(call.scratch)
    state = transfer.round
    merged, list_size = state.merged, state.received_data - state.received_list
    clear_list(merged)
    if list_size:
        state.span_offset = merge_ranges(state.received_list, list_size, merged)
        state.span = libc.allocate(merged.end - state.span_offset)
    origin, data = state.span - state.span_offset, state.received_data
    if transfer.is_write:
        count = file.rank_count
        lists = _get_array(state, file, _RECEIVED_LISTS)
        sizes = _get_array(state, file, _RECEIVED_DATA)
        for index in range(count):
            rank = index if call.binding & OPEN_MPI_BINDING else count - 1 - index
            address = state.received_list + lists[count + rank]
            copy_ranges(
                address, lists[rank], origin, data + sizes[count + rank], sizes[rank], False
            )
        if merged.range_count > 1:
            copy_ranges(merged.address, merged.size, origin, data, NO_LIMIT, True)
    start_cursor(transfer.access.cursor, merged.address, merged.size)
    start_access(transfer.access, data if merged.range_count > 1 else state.span)
    return begin_system_call(call, file) or finish_access(plane, call, file)


@native
def _begin_replies(plane: Plane, call: Call, file: File) -> None:
    """Send each rank the bytes of its ranges that are before the end of the file."""
    transfer = Transfer(call.scratch)
    state, end_offset, count = transfer.round, transfer.values.third, file.rank_count
    merged, origin, data = state.merged, state.span - state.span_offset, state.received_data
    if merged.range_count > 1:
        copy_ranges(merged.address, merged.size, origin, data, transfer.access.result, False)
    lists, sizes = _get_array(state, file, _RECEIVED_LISTS), _get_array(state, file, _RECEIVED_DATA)
    for rank in range(count):
        address = state.received_list + lists[count + rank]
        sizes[rank] = count_bytes_below(address, lists[rank], end_offset)
        copy_ranges(address, lists[rank], origin, data + sizes[count + rank], sizes[rank], True)
    lists, sizes = _get_array(state, file, _SENT_LISTS), _get_array(state, file, _SENT_DATA)
    state.byte_count = 0
    for rank in range(count):
        address = state.sent.address + lists[count + rank]
        sizes[rank] = count_bytes_below(address, lists[rank], end_offset)
        state.byte_count += sizes[rank]
    target = transfer.data + transfer.result
    _begin_exchange(plane, call, file, data, _RECEIVED_DATA, target, _SENT_DATA)
