"""Starts MPI_Put and the other accesses. Each copies its data, and so is locally complete."""

from tideover.mpi.data_plane import constants
from tideover.mpi.data_plane import window_state as states
from tideover.mpi.data_plane.buffers import copy_items, find_buffer_datatype, is_contiguous
from tideover.mpi.data_plane.cache import find_datatype, find_reduction, find_value, set_error
from tideover.mpi.data_plane.client import WAIT_STAGE, Call
from tideover.mpi.data_plane.requests import abandon_request, create_request, set_buffer
from tideover.mpi.data_plane.state import Datatype, Plane, Request, Route
from tideover.mpi.data_plane.transfers import begin_transfer
from tideover.mpi.data_plane.usage_checks import ATOMIC_TYPE_ERROR, has_usage_checks
from tideover.mpi.data_plane.window_state import MESSAGE_SIZE, Window, get_target
from tideover.mpi.data_plane.window_targets import create_message, flush_target, send_message
from tideover.native.functions import allocate_on_stack, clear_bytes, copy_bytes, native
from tideover.native.structures import Inline, Structure, get_size
from tideover.transport.messages import PROC_NULL, TAG_UPPER_BOUND


class _Buffer(Structure):
    """`datatype` is 0 if the call has no such buffer."""

    address: int
    count: int
    datatype: Datatype
    size: int


class _Access(Structure):
    """The address of `target` is an offset. `comparand` is that of MPI_Compare_and_swap."""

    origin: Inline[_Buffer]
    result: Inline[_Buffer]
    target: Inline[_Buffer]
    comparand: int
    rank: int
    operation: int


_ACCESS_SIZE = get_size(_Access)
# An access waits for a flush after this many bytes, which bounds the copies on both ranks.
_MAX_UNFLUSHED_SIZE = 4 << 20


@native
def find_window(plane: Plane, handle: int) -> Window:
    """The window's error handler then applies to the running call."""
    window = Window(find_value(plane, constants.WINDOW_KEY, handle, 0, 0, 0))
    plane.error_communicator = handle
    if not window:
        set_error(plane, constants.WINDOW_ERROR, handle)
    return window


@native
def check_target_rank(plane: Plane, window: Window, rank: int) -> bool:
    """Return whether the call has no error and a target."""
    if window and rank != PROC_NULL and not 0 <= rank < window.communicator.transport.size:
        set_error(plane, constants.RANK_ERROR, rank)
    return not plane.error and rank != PROC_NULL


@native
def _set_buffer(plane: Plane, buffer: _Buffer, address: int, count: int, handle: int) -> None:
    buffer.address, buffer.count = address, count
    buffer.datatype = find_buffer_datatype(plane, address, count, handle)
    buffer.size = 0 if plane.error else count * buffer.datatype.size


@native
def _is_comparable(datatype: Datatype, handle: int) -> bool:
    """The handle of a derived datatype is negative."""
    return handle > 0 and (datatype.has_exact_operations or not datatype.element)


@native
def _parse_access(plane: Plane, call: Call, variant: int, access: _Access) -> None:
    arguments, operation, target = call.arguments, constants.REPLACE_HANDLE, access.target
    if variant >= constants.FETCH_AND_OPERATE:
        # (origin, [comparand], result, datatype, rank, displacement, [operation], window)
        index = 4 if variant == constants.COMPARE_AND_SWAP else 3
        count, target.count, handle = 1, 1, arguments[index - 1]
        target_handle = handle
        _set_buffer(plane, access.result, arguments[index - 2], 1, handle)
        if variant == constants.COMPARE_AND_SWAP:
            access.comparand = arguments[1]
            datatype = find_buffer_datatype(plane, access.comparand, 1, handle)
            if datatype and not _is_comparable(datatype, handle) and has_usage_checks(call):
                set_error(plane, ATOMIC_TYPE_ERROR, handle)
        else:
            operation = arguments[5]
    else:
        # (origin buffer, [result buffer], rank, displacement, count, datatype, [operation], window)
        index = 6 if variant == constants.GET_ACCUMULATE else 3
        count, handle = arguments[1], arguments[2]
        target.count, target_handle = arguments[index + 2], arguments[index + 3]
        if variant >= constants.ACCUMULATE:
            operation = arguments[index + 4]
        if variant == constants.GET:
            operation = constants.NO_OP_HANDLE
        if variant == constants.GET or variant == constants.GET_ACCUMULATE:
            first = index - 3
            _set_buffer(
                plane, access.result, arguments[first], arguments[first + 1], arguments[first + 2]
            )
    access.rank, target.address = arguments[index], arguments[index + 1]
    target.datatype = find_datatype(plane, target_handle)
    if target.count < 0:
        set_error(plane, constants.COUNT_ERROR, target.count)
    target.size = 0 if plane.error else target.count * target.datatype.size
    access.operation = states.NO_OPERATION
    if operation != constants.NO_OP_HANDLE:
        _set_buffer(plane, access.origin, arguments[0], count, handle)
        access.operation = states.REPLACE
    if operation != constants.NO_OP_HANDLE and operation != constants.REPLACE_HANDLE:
        reduction = find_reduction(
            plane, call, operation, target.datatype if target.size else Datatype(0)
        )
        access.operation = reduction.code if reduction else 0
        if not access.operation:
            set_error(plane, constants.OPERATION_ERROR, operation)


@native
def _check_access(plane: Plane, window: Window, access: _Access, is_nested: bool) -> None:
    """Also convert the displacement to bytes."""
    target, buffer = get_target(window, access.rank), access.target
    if target.access < states.STARTED and not window.state.is_fenced and not is_nested:
        set_error(plane, constants.EPOCH_ERROR, access.rank)
    if access.origin.size > buffer.size or (
        access.result.datatype and access.result.size < buffer.size
    ):
        set_error(plane, constants.SIZE_ERROR, access.origin.size or buffer.size)
    if target.size == states.UNBOUNDED or not buffer.size:
        return
    displacement, datatype = buffer.address, buffer.datatype
    buffer.address, span = displacement * target.unit, (buffer.count - 1) * datatype.extent
    start = buffer.address + datatype.lower_bound + min(span, 0)
    if displacement < 0:
        set_error(plane, constants.DISPLACEMENT_ERROR, displacement)
    elif start < 0 or buffer.address + datatype.upper_bound + max(span, 0) > target.size:
        set_error(plane, constants.RANGE_ERROR, displacement)


@native
def _send_access(plane: Plane, window: Window, access: _Access, is_nested: bool) -> Request:
    """Return the request that receives the result, or a complete one."""
    origin, datatype, result = access.origin, access.target.datatype, access.result
    request, runs = create_request(plane, window.communicator), datatype.runs
    table_size, runs_size = 16 * (runs.offset_count + runs.axis_count), 8 * runs.offset_count
    kind = states.COMPARISON_MESSAGE if access.comparand else states.ACCUMULATION_MESSAGE
    data_size = 2 * origin.size if access.comparand else origin.size
    sending = create_request(plane, window.communicator)
    message = create_message(window, sending, kind, table_size + data_size)
    message.operation, message.offset = access.operation, access.target.address
    message.size = origin.size if origin.datatype else access.target.size
    message.item_size, message.extent = datatype.size, datatype.extent
    message.lower_bound, message.is_one_run = datatype.lower_bound, datatype.is_one_run
    message.element, message.reply_tag = datatype.element, states.NO_REPLY
    message.run_count, message.axis_count = runs.offset_count, runs.axis_count
    table = message + MESSAGE_SIZE
    copy_bytes(table, runs.offsets, runs_size)
    copy_bytes(table + runs_size, runs.sizes, runs_size)
    copy_bytes(table + 2 * runs_size, runs.axes, 16 * runs.axis_count)
    if origin.size:
        copy_items(origin.datatype, origin.address, table + table_size, origin.size, True)
    if access.comparand:
        copy_bytes(table + table_size + origin.size, access.comparand, origin.size)
    target, state = get_target(window, access.rank), window.state
    target.unflushed_size += MESSAGE_SIZE + table_size + message.size
    if result.datatype:
        target.has_reads |= not is_nested
        message.reply_tag = state.reply_count = state.reply_count + 1 & TAG_UPPER_BOUND
        set_buffer(request, result.address, result.count, result.datatype)
        request.mode, request.peer, request.tag = (
            constants.RECEIVE_MODE,
            access.rank,
            state.reply_count,
        )
        begin_transfer(plane, request)
    send_message(plane, sending, message, access.rank)
    return request


@native
def _find_call_window(plane: Plane, call: Call, route: Route) -> Window:
    return find_window(plane, call.arguments[call.argument_count - 1 - route.is_immediate])


@native
def is_flushed(plane: Plane, call: Call, route: Route) -> bool:
    """Return whether the rank `Call.completed_count` has confirmed the flush of `start_access`."""
    window = _find_call_window(plane, call, route)
    return not window or get_target(window, call.completed_count).flush_count <= 0


@native
def start_access(plane: Plane, call: Call, route: Route) -> Request:
    """Return a request if the routine has one. A handler's access is blocking, in any epoch."""
    access, is_nested = _Access(allocate_on_stack(_ACCESS_SIZE)), call.key < 0
    clear_bytes(access, _ACCESS_SIZE)
    window = _find_call_window(plane, call, route)
    if window:
        _parse_access(plane, call, route.variant, access)
    if check_target_rank(plane, window, access.rank):
        _check_access(plane, window, access, is_nested)
    if plane.error:
        return Request(0)
    if access.rank == PROC_NULL or not access.target.size:
        request = create_request(plane, window.communicator)
    else:
        request, result = _send_access(plane, window, access, is_nested), access.result
        if (
            route.is_immediate
            and result.datatype
            and not is_contiguous(result.datatype, result.count)
        ):
            # A flush unpacks only the results of abandoned requests. An empty read follows.
            abandon_request(plane, request)
            access.origin.size, access.target.size, result.count = 0, 0, 0
            request = _send_access(plane, window, access, is_nested)
        if get_target(window, access.rank).unflushed_size > _MAX_UNFLUSHED_SIZE and not is_nested:
            flush_target(plane, window, access.rank, states.FLUSH_MESSAGE)
            call.stage, call.completed_count = WAIT_STAGE, access.rank
    if route.is_immediate or is_nested:
        return request
    abandon_request(plane, request)
    return Request(0)
