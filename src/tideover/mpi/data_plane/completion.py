"""The waits and tests, MPI_Cancel and MPI_Request_free.

A `try_` function returns whether the call has ended, which a test always has.
"""

from tideover.mpi.data_plane.cache import check_pointer, set_error
from tideover.mpi.data_plane.client import CANCEL_ACTION, IS_COMPLETE, STATUS_SIZE, Call, Status
from tideover.mpi.data_plane.constants import (
    COUNT_ERROR,
    ERR_TRUNCATE,
    FIRST_REQUEST,
    GENERALIZED_REQUEST,
    OPEN_MPI_BINDING,
    RECEIVE_MODE,
    REQUEST_ERROR,
    REQUEST_NULL,
    STATUS_ERROR,
    STATUS_IGNORE,
    TRUNCATED_ERROR,
    WAIT_ALL_ROUTE,
    WAIT_ANY_ROUTE,
)
from tideover.mpi.data_plane.requests import (
    abandon_request,
    create_request,
    deliver_results,
    discard_message,
    find_request,
    finish_orphans,
    finish_request,
    get_request,
    is_complete,
    is_truncated,
    queue_callback,
    set_empty_status,
    set_status_error,
)
from tideover.mpi.data_plane.state import Communicator, Plane, Request, Route
from tideover.mpi.data_plane.usage_checks import check_last_element
from tideover.native.functions import native
from tideover.native.structures import Int32Array
from tideover.transport.engine.matching import cancel_receive
from tideover.transport.engine.operations import release_operation
from tideover.transport.engine.state import Engine, Operation
from tideover.transport.engine.waiting import poll_links
from tideover.transport.messages import UNDEFINED


@native
def _find_active_request(plane: Plane, handle: int) -> Request:
    request = Request(0) if handle == REQUEST_NULL else find_request(plane, handle)
    return request if request and request.is_active else Request(0)


@native
def _check_truncation(plane: Plane, call: Call, request: Request, error: int) -> None:
    if not plane.error and is_truncated(request):
        set_error(plane, error, request.receive.header.size)
        plane.error_communicator = request.communicator.handle
    elif not plane.error and request.mode == RECEIVE_MODE and request.receive:
        check_last_element(plane, call, request)


@native
def _check_list(plane: Plane, call: Call, handles: Int32Array, count: int) -> None:
    for index in range(count):
        request = _find_active_request(plane, handles[index])
        if request and is_complete(request):
            _check_truncation(plane, call, request, STATUS_ERROR)


@native
def finish_single_request(plane: Plane, call: Call, request: Request, status: Status) -> None:
    _check_truncation(plane, call, request, TRUNCATED_ERROR)
    finish_request(plane, request, status)


@native
def _finish_listed_request(
    plane: Plane, call: Call, request: Request, handle: int, status: Status
) -> None:
    """`handle` is the address of the program's variable."""
    if not request.is_persistent:
        Int32Array(handle)[0] = REQUEST_NULL
    if plane.error == STATUS_ERROR:
        set_status_error(status, ERR_TRUNCATE if is_truncated(request) else 0)
    finish_single_request(plane, call, request, status)


@native
def _get_status(statuses: int, index: int) -> Status:
    return Status(statuses + index * STATUS_SIZE if statuses > STATUS_IGNORE else statuses)


@native
def _set_flag(call: Call, route: Route, index: int, is_set: bool) -> bool:
    """Set a test's flag. Return whether the call has ended."""
    if route.is_immediate:
        Int32Array(call.arguments[index])[0] = is_set
    return is_set or route.is_immediate


@native
def try_wait(plane: Plane, call: Call, route: Route) -> bool:
    """(request, [flag], status)"""
    arguments, status_index = call.arguments, 2 if route.is_immediate else 1
    for index in range(status_index):
        check_pointer(plane, call, index)
    if plane.error:
        return True
    request = _find_active_request(plane, Int32Array(arguments[0])[0])
    if request and not is_complete(request):
        return _set_flag(call, route, 1, False)
    if request:
        _finish_listed_request(plane, call, request, arguments[0], Status(arguments[status_index]))
    else:
        set_empty_status(Status(arguments[status_index]))
    return _set_flag(call, route, 1, True)


@native
def try_get_status(plane: Plane, call: Call) -> bool:
    """(request, flag, status)"""
    check_pointer(plane, call, 1)
    request, status = _find_active_request(plane, call.arguments[0]), Status(call.arguments[2])
    if plane.error:
        return True
    Int32Array(call.arguments[1])[0] = not request or is_complete(request)
    if not request:
        set_empty_status(status)
    elif is_complete(request):
        _check_truncation(plane, call, request, TRUNCATED_ERROR)
        deliver_results(request, status)
    return True


@native
def try_wait_for_list(plane: Plane, call: Call, route: Route) -> bool:
    """(count, requests, ...)"""
    count = call.arguments[0]
    if count < 0:
        set_error(plane, COUNT_ERROR, count)
    elif count:
        check_pointer(plane, call, 1)
    if route.is_immediate or route.kind != WAIT_ALL_ROUTE:
        check_pointer(plane, call, 2)
    if plane.error:
        return True
    if route.kind == WAIT_ALL_ROUTE:
        return _try_wait_for_all(plane, call, route)
    if route.kind == WAIT_ANY_ROUTE:
        return _try_wait_for_any(plane, call, route)
    return _try_wait_for_some(plane, call) or route.is_immediate


@native
def _try_wait_for_all(plane: Plane, call: Call, route: Route) -> bool:
    """(count, requests, [flag], statuses)"""
    count, handles = call.arguments[0], Int32Array(call.arguments[1])
    while call.completed_count < count:
        request = _find_active_request(plane, handles[call.completed_count])
        if plane.error:
            return True
        if request and not is_complete(request):
            return _set_flag(call, route, 2, False)
        call.completed_count += 1
    _check_list(plane, call, handles, count)
    statuses = call.arguments[3 if route.is_immediate else 2]
    for index in range(count):
        request, status = _find_active_request(plane, handles[index]), _get_status(statuses, index)
        if request:
            if not route.is_immediate:  # As MPICH does, also without an error.
                set_status_error(status, 0)
            _finish_listed_request(plane, call, request, handles + 4 * index, status)
        else:
            set_empty_status(status)
    return _set_flag(call, route, 2, True)


@native
def _try_wait_for_any(plane: Plane, call: Call, route: Route) -> bool:
    """(count, requests, index, [flag], status)"""
    arguments, has_active_request = call.arguments, False
    handles, status = Int32Array(arguments[1]), Status(arguments[4 if route.is_immediate else 3])
    Int32Array(arguments[2])[0] = UNDEFINED
    for index in range(arguments[0]):
        request = _find_active_request(plane, handles[index])
        if plane.error:
            return True
        if request and is_complete(request):
            Int32Array(arguments[2])[0] = index
            _finish_listed_request(plane, call, request, handles + 4 * index, status)
            return _set_flag(call, route, 3, True)
        has_active_request |= bool(request)
    if not has_active_request:
        set_empty_status(status)
    return _set_flag(call, route, 3, not has_active_request)


@native
def _try_wait_for_some(plane: Plane, call: Call) -> bool:
    """(count, requests, completed count, indices, statuses)"""
    arguments, has_active_request, completed_count = call.arguments, False, 0
    handles = Int32Array(arguments[1])
    _check_list(plane, call, handles, arguments[0])
    for index in range(arguments[0]):
        request = _find_active_request(plane, handles[index])
        has_active_request |= bool(request)
        if request and is_complete(request):
            Int32Array(arguments[3])[completed_count] = index
            status = _get_status(arguments[4], completed_count)
            _finish_listed_request(plane, call, request, handles + 4 * index, status)
            completed_count += 1
    Int32Array(arguments[2])[0] = completed_count if has_active_request else UNDEFINED
    return completed_count > 0 or not has_active_request or plane.error != 0


@native
def _withdraw_message(engine: Engine, request: Request) -> bool:
    """Return whether no receive had matched what `request` has sent to its own rank."""
    while poll_links(engine, True):
        pass
    queue, context = engine.peers[engine.rank].unexpected, request.communicator.transport.context
    message = queue.first
    while message and not (
        message.header.context == context and message.header.call_size == request.send_number
    ):
        message = message.next
    if message:
        discard_message(engine, message)
    return bool(message)


@native
def cancel_request(plane: Plane, call: Call, handle: int) -> None:
    """Cancel a receive that no message has matched.

    MPICH also cancels an unmatched send on a communicator of one rank. Open MPI cancels no send.
    """
    request, engine = find_request(plane, handle), plane.engine
    if not request or not request.is_active:
        return
    if request.mode == GENERALIZED_REQUEST:
        queue_callback(request, CANCEL_ACTION | IS_COMPLETE * request.count)
        return
    if request.mode == RECEIVE_MODE:
        is_cancelled = bool(request.receive) and cancel_receive(engine, request.receive)
    else:
        is_local = request.send_number != 0 and request.communicator.transport.size == 1
        is_possible = is_local and not call.binding & OPEN_MPI_BINDING
        is_cancelled = is_possible and _withdraw_message(engine, request)
        if is_cancelled and request.receive:
            cancel_receive(engine, request.receive)
    request.is_cancelled |= is_cancelled
    if is_cancelled and request.receive:
        release_operation(engine, request.receive)
        request.receive = Operation(0)


@native
def free_request(plane: Plane, handles: Int32Array) -> None:
    request = find_request(plane, handles[0])
    if request:
        handles[0] = REQUEST_NULL
        abandon_request(plane, request)


@native
def start_generalized_request(plane: Plane, call: Call) -> None:
    """(callbacks, request)"""
    check_pointer(plane, call, 1)
    if not plane.error:
        request = create_request(plane, Communicator(0))
        request.mode, request.address = GENERALIZED_REQUEST, call.arguments[0]
        Int32Array(call.arguments[1])[0] = request.handle


@native
def complete_generalized_request(plane: Plane, handle: int) -> None:
    """The program may have freed the request."""
    is_known = 0 <= handle - FIRST_REQUEST < plane.request_count
    request = get_request(plane, handle) if is_known else Request(0)
    if request and request.is_used and request.mode == GENERALIZED_REQUEST:
        request.count = 1
        finish_orphans(plane)
    else:
        set_error(plane, REQUEST_ERROR, handle)
