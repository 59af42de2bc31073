"""Starts and ends the calls of MPI-IO that need no handler.

A call that is invalid or has failed starts again in its handler, which reports the error. So does
a short read whose count or pointer needs a library's rules. The handlers of all transfers invoke
the routines with an offset, and pass three words for a status: the result, the bytes to skip after
the offset, and whether a short read fills the rest of the buffer with zeros.
"""

from errno import EFAULT, EINVAL

from tideover.mpi.data_plane import constants
from tideover.mpi.data_plane.buffers import check_buffer, copy_items, is_contiguous
from tideover.mpi.data_plane.cache import fetch_value, find_datatype
from tideover.mpi.data_plane.client import (
    FILE_STAGE,
    HANDLER_STAGE,
    RETURN_RESULT,
    RETURN_STAGE,
    RUN_CALLBACK,
    START_STAGE,
    Call,
    Status,
)
from tideover.mpi.data_plane.file_accesses import finish_system_call, try_mailbox
from tideover.mpi.data_plane.file_aggregation import (
    begin_transfer,
    continue_transfer,
    finish_access,
    free_round,
)
from tideover.mpi.data_plane.file_state import (
    CALL_STAGE,
    END_STAGE,
    GETS_SIZE,
    HAS_OFFSET,
    IS_COLLECTIVE,
    RESET_STAGE,
    RUNS_STEPS,
    SEEKS,
    SETS_VIEW,
    SPAN_STAGE,
    SYNCS,
    SYSTEM_GET_SIZE,
    SYSTEM_SYNC,
    WRITES,
    File,
    Transfer,
    begin_minimum,
    begin_operation,
    create_transfer,
)
from tideover.mpi.data_plane.file_steps import begin_next_step
from tideover.mpi.data_plane.file_views import list_ranges, try_set_view
from tideover.mpi.data_plane.handlers import run_handler
from tideover.mpi.data_plane.ranges import NO_LIMIT
from tideover.mpi.data_plane.requests import create_request
from tideover.mpi.data_plane.state import Communicator, Plane, Route
from tideover.native import libc
from tideover.native.functions import clear_bytes, native
from tideover.native.structures import Int32Array, Int64Array

_SEEK_SET = 600  # In MPICH and in Open MPI.
_BUFFER, _COUNT, _DATATYPE, _OUTPUT = range(4)  # The indices in `_get_items`.
_RESULT, _SKIPPED_SIZE, _FILLS_ZEROS = range(3)  # The indices in a handler's words.


@native
def run_file_call(plane: Plane, call: Call, route: Route) -> int:
    """Continue a call of a route with a `file_action`, and return the client's next action."""
    if route.file_action == RUNS_STEPS:
        if call.stage == START_STAGE:
            create_transfer(call)
        if begin_next_step(plane, call):
            return RUN_CALLBACK
        _free_transfer(call)
        return RETURN_RESULT
    if call.stage == START_STAGE and _start_file_call(plane, call, route):
        return RUN_CALLBACK
    if call.stage == FILE_STAGE and _continue_file_call(plane, call, route):
        return RUN_CALLBACK
    if call.stage != HANDLER_STAGE:
        return RETURN_RESULT
    action = run_handler(plane, call, constants.CALL_REQUEST)
    has_set_view = action == RETURN_RESULT and not call.result and route.file_action == SETS_VIEW
    return RUN_CALLBACK if has_set_view and _start_pointer_reset(plane, call) else action


@native
def _start_file_call(plane: Plane, call: Call, route: Route) -> bool:
    """Like `_continue_file_call`, for a call that has not started."""
    file, arguments, call.stage = _find_file(plane, call), call.arguments, HANDLER_STAGE
    if not file or (file.needs_handler and call.key >= 0):
        return False
    if route.file_action == SETS_VIEW:
        return try_set_view(plane, file, arguments) and _start_pointer_reset(plane, call)
    if route.file_action & (SYNCS | GETS_SIZE):
        if route.file_action == GETS_SIZE and not arguments[1]:
            return False
        create_transfer(call)
        operation = SYSTEM_SYNC if route.file_action == SYNCS else SYSTEM_GET_SIZE
        begin_operation(call, operation, file.descriptor, 0, CALL_STAGE)
        return True
    if route.file_action != SEEKS:
        return _start_transfer(plane, call, route, file)
    if arguments[1] >= 0 and arguments[2] == _SEEK_SET:
        file.position, file.skipped_size, call.stage = arguments[1], 0, RETURN_STAGE
    return False


@native
def _start_pointer_reset(plane: Plane, call: Call) -> bool:
    """Rank 0 resets the shared pointer after all ranks' earlier calls, and before later ones."""
    file = _find_file(plane, call)
    if not file:
        return False
    create_transfer(call)
    begin_minimum(plane, call, file.communicator, 1, RESET_STAGE)
    return True


@native
def _continue_file_call(plane: Plane, call: Call, route: Route) -> bool:
    """Return whether a callback is set. If not, the call has ended or has `HANDLER_STAGE`."""
    file, stage = _find_file(plane, call), Transfer(call.scratch).stage
    result = Transfer(call.scratch).values.first
    has_failed = not file or (stage == CALL_STAGE and result < 0)  # A thread may close the file.
    if stage == CALL_STAGE and not has_failed:
        if route.file_action == GETS_SIZE:
            Int64Array(call.arguments[1])[0] = result
        elif call.binding & constants.OPEN_MPI_BINDING:  # See `objects/barriers.py`.
            begin_minimum(plane, call, file.communicator, 1, END_STAGE)
            return True
    if stage >= END_STAGE or has_failed:
        _free_transfer(call)
        call.stage = HANDLER_STAGE if has_failed else RETURN_STAGE
        return False
    if stage == RESET_STAGE:
        if file.pointer_address:
            Int64Array(file.pointer_address)[0] = 0
        begin_minimum(plane, call, file.communicator, 1, END_STAGE)
        return True
    if stage < SPAN_STAGE:
        has_callback = finish_system_call(call, file) or finish_access(plane, call, file)
    else:
        has_callback = continue_transfer(plane, call, file)
    if not has_callback:
        _finish_transfer(plane, call, route, file)
    return has_callback


@native
def _find_file(plane: Plane, call: Call) -> File:
    return File(fetch_value(plane, constants.FILE_KEY, call.arguments[0], 0, 0, 0))


@native
def _get_items(call: Call, route: Route) -> Int64Array:
    """Return the arguments from the buffer on."""
    return Int64Array(call.arguments + (16 if route.file_action & HAS_OFFSET else 8))


@native
def _start_transfer(plane: Plane, call: Call, route: Route, file: File) -> bool:
    """A rank leaves the call to its handler only for an error that needs no communication."""
    action, items = route.file_action, _get_items(call, route)
    address, count, is_write = items[_BUFFER], items[_COUNT], action & WRITES != 0
    position = call.arguments[1] if action & HAS_OFFSET else file.position
    datatype = find_datatype(plane, items[_DATATYPE])
    check_buffer(plane, address, count, datatype)
    error, plane.error = EFAULT if plane.error else 0, 0
    is_valid = datatype != 0 and count >= 0 and position >= 0 and items[_OUTPUT] != 0
    if is_valid and not call.binding & constants.OPEN_MPI_BINDING:
        is_valid = count * datatype.size % file.etype.size == 0
    if call.key >= 0 and not (is_valid and (file.can_write if is_write else file.can_read)):
        return False
    if not 0 <= position < NO_LIMIT // file.etype.size:
        error = EINVAL
    transfer, byte_count = create_transfer(call), 0 if error else count * datatype.size
    transfer.is_write, transfer.result = is_write, -error
    transfer.is_collective = action & IS_COLLECTIVE != 0 and file.rank_count > 1
    skipped_size = Int64Array(items[_OUTPUT])[_SKIPPED_SIZE] if call.key < 0 else 0
    if not action & HAS_OFFSET:
        skipped_size, transfer.reserved_size = file.skipped_size, byte_count
        _advance_pointer(file, byte_count)
    if byte_count and file.filetype.size:
        list_ranges(file, position * file.etype.size + skipped_size, byte_count, transfer.ranges)
        transfer.data = address + datatype.lower_bound
        if not is_contiguous(datatype, count):
            transfer.data = transfer.packed = libc.allocate(byte_count)
            if is_write:
                copy_items(datatype, address, transfer.packed, byte_count, True)
    # A shadow must make the same calls as its original.
    is_single = transfer.ranges.range_count == 1 and not plane.engine.log and not plane.replay
    transfer.access.avoids_mailbox = transfer.is_collective or not is_single
    offset = transfer.ranges.end - byte_count
    if not transfer.access.avoids_mailbox and try_mailbox(
        file, offset, transfer.data, byte_count, is_write
    ):
        transfer.result = byte_count
    elif begin_transfer(plane, call, file, byte_count):
        return True
    _finish_transfer(plane, call, route, file)
    return False


@native
def _advance_pointer(file: File, byte_count: int) -> None:
    byte_count += file.skipped_size
    file.position += byte_count // file.etype.size
    file.skipped_size = byte_count % file.etype.size


@native
def _has_plain_result(plane: Plane, call: Call, route: Route, file: File) -> bool:
    """Return whether a short read needs no handler. All ranks of a collective one agree."""
    if call.binding & constants.OPEN_MPI_BINDING:
        return route.file_action & IS_COLLECTIVE == 0
    datatype = find_datatype(plane, _get_items(call, route)[_DATATYPE])
    if Transfer(call.scratch).is_collective or not route.file_action & HAS_OFFSET or not datatype:
        return False
    has_offset = datatype.lower_bound > 0 or file.filetype.lower_bound > 0
    return is_contiguous(datatype, 2) and is_contiguous(file.filetype, 2) and not has_offset


@native
def _finish_transfer(plane: Plane, call: Call, route: Route, file: File) -> None:
    transfer, items = Transfer(call.scratch), _get_items(call, route)
    result, output, call.stage = transfer.result, items[_OUTPUT], RETURN_STAGE
    fills_zeros = call.key < 0 and Int64Array(output)[_FILLS_ZEROS] != 0 and transfer.data != 0
    if (transfer.packed or fills_zeros) and result >= 0 and not transfer.is_write:
        datatype, byte_count = find_datatype(plane, items[_DATATYPE]), result
        if datatype and fills_zeros:
            byte_count = items[_COUNT] * datatype.size
            clear_bytes(transfer.data + result, byte_count - result)
        if datatype and transfer.packed and byte_count:
            copy_items(datatype, items[_BUFFER], transfer.packed, byte_count, False)
    if call.key < 0:
        Int64Array(output)[_RESULT] = result
    elif result < 0 or (transfer.is_short and not _has_plain_result(plane, call, route, file)):
        _advance_pointer(file, -transfer.reserved_size)
        call.stage = HANDLER_STAGE
    elif route.is_immediate:
        request = create_request(plane, Communicator(0))
        request.mode, request.count = constants.FINISHED_TRANSFER, result
        Int32Array(output)[0] = request.handle
    elif output != constants.STATUS_IGNORE:
        Status(output).low_count, Status(output).high_count = result, result >> 32 << 1
    _free_transfer(call)


@native
def _free_transfer(call: Call) -> None:
    transfer, call.scratch = Transfer(call.scratch), 0
    free_round(transfer.round)
    libc.free(transfer.access.batch.address)
    libc.free(transfer.access.buffer)
    libc.free(transfer.ranges.address)
    libc.free(transfer.packed)
    libc.free(transfer)
