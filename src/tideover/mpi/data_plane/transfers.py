"""Starts sends and receives, and probes. The arguments are those of MPI's C binding."""

from tideover.mpi.data_plane.buffers import (
    COPIES,
    READS,
    copy_stagings,
    find_buffer_datatype,
    get_message_type,
    is_contiguous,
    stage_buffer,
    store_integer,
)
from tideover.mpi.data_plane.cache import (
    check_pointer,
    find_communicator,
    find_datatype,
    set_error,
)
from tideover.mpi.data_plane.client import Call, Status
from tideover.mpi.data_plane.constants import (
    BUFFERED_SEND,
    MATCHED_MESSAGE,
    MATCHED_PROBE_ROUTE,
    MESSAGE_ERROR,
    MESSAGE_NO_PROC,
    MESSAGE_NULL,
    RANK_ERROR,
    RECEIVE_MODE,
    REPLACE_ROUTE,
    START_ERROR,
    SYNCHRONOUS_SEND,
    TAG_ERROR,
)
from tideover.mpi.data_plane.requests import (
    abandon_request,
    begin_collective,
    create_request,
    find_request,
    get_source,
    get_world_rank,
    look_up_handle,
    set_buffer,
    set_status,
)
from tideover.mpi.data_plane.state import Communicator, Plane, Request, Route
from tideover.native.functions import allocate_on_stack, native
from tideover.native.structures import Int32Array, Int64Array
from tideover.protocol.steps import CALL_COUNT_INDEX
from tideover.transport.engine.matching import find_message
from tideover.transport.engine.messaging import flush_sends, start_limited_send, start_receive
from tideover.transport.engine.state import ANY_SIZE, HEADER_SIZE, Collective, Header, Operation
from tideover.transport.messages import (
    ACKNOWLEDGEMENT_CONTEXT,
    ANY_SOURCE,
    ANY_TAG,
    CALL_CODES,
    PROC_NULL,
    TAG_UPPER_BOUND,
    UNDEFINED,
)

_SYNCHRONOUS_CALL = CALL_CODES["Ssend"]
_MAX_INT = 2**31 - 1


@native
def _check_envelope(
    plane: Plane, communicator: Communicator, peer: int, tag: int, is_receive: bool
) -> None:
    is_special = peer == PROC_NULL or (is_receive and peer == ANY_SOURCE)
    if communicator and not is_special and not 0 <= peer < communicator.peer_count:
        set_error(plane, RANK_ERROR, peer)
    if tag < 0 and not (is_receive and tag == ANY_TAG):
        set_error(plane, TAG_ERROR, tag)


@native
def fill_header(address: int, context: int, tag: int, size: int) -> Header:
    header = Header(address)
    header.context, header.tag, header.size = context, tag, size
    header.call = header.call_size = 0
    return header


@native
def _post_receive(
    plane: Plane, context: int, source: int, tag: int, address: int, capacity: int
) -> Operation:
    header = fill_header(allocate_on_stack(HEADER_SIZE), context, tag, 0)
    return start_receive(plane.engine, source, header, address, capacity, Collective(0))


@native
def begin_send(
    plane: Plane, request: Request, address: int, size: int, peer: int, tag: int
) -> None:
    """`address` is that of `stage_buffer`."""
    copy_stagings(request, READS)
    communicator = request.communicator
    destination = get_world_rank(communicator, peer)
    header = fill_header(allocate_on_stack(HEADER_SIZE), communicator.transport.context, tag, size)
    if request.mode == SYNCHRONOUS_SEND or communicator.transport.size == 1:
        plane.synchronous_count += 1
        request.send_number = header.call_size = plane.synchronous_count % TAG_UPPER_BOUND + 1
    if request.mode == SYNCHRONOUS_SEND:
        header.call, number = _SYNCHRONOUS_CALL, request.send_number
        request.receive = _post_receive(plane, ACKNOWLEDGEMENT_CONTEXT, destination, number, 0, 0)
    request.send = start_limited_send(plane.engine, destination, header, address, 0)
    flush_sends(plane.engine, destination)


@native
def begin_transfer(plane: Plane, request: Request) -> None:
    """Start the send or the receive whose arguments `request` has."""
    address, count, datatype = request.address, request.count, request.datatype
    communicator, size = request.communicator, count * datatype.size
    request.is_active = True
    if request.peer == PROC_NULL:
        return
    if request.mode == RECEIVE_MODE:
        context, source = communicator.transport.context, get_world_rank(communicator, request.peer)
        address, size = (
            address + datatype.lower_bound,
            size if is_contiguous(datatype, count) else ANY_SIZE,
        )
        request.receive = _post_receive(plane, context, source, request.tag, address, size)
    elif request.mode == BUFFERED_SEND:
        copy = create_request(plane, communicator)
        copy.mode, copy.count = BUFFERED_SEND, plane.synchronous_count
        address = stage_buffer(copy, address, count, datatype, READS | COPIES)
        begin_send(plane, copy, address, size, request.peer, request.tag)
        request.send_number = copy.send_number
        abandon_request(plane, copy)
    else:
        address = stage_buffer(request, address, count, datatype, READS)
        begin_send(plane, request, address, size, request.peer, request.tag)


@native
def start_transfer(plane: Plane, call: Call, route: Route) -> Request:
    """(buffer, count, datatype, peer, tag, communicator, ...)"""
    arguments = call.arguments
    address, count, peer, tag = arguments[0], arguments[1], arguments[3], arguments[4]
    communicator = find_communicator(plane, arguments[5])
    handle = get_message_type(call, 1)
    datatype = find_buffer_datatype(plane, address, 0 if peer == PROC_NULL else count, handle)
    _check_envelope(plane, communicator, peer, tag, route.variant == RECEIVE_MODE)
    if plane.error:
        return Request(0)
    request = create_request(plane, communicator)
    set_buffer(request, address, count, datatype)
    request.mode, request.peer, request.tag = route.variant, peer, tag
    if route.is_persistent:
        request.is_persistent, request.is_active = True, False
    else:
        begin_transfer(plane, request)
    return request


@native
def start_persistent(plane: Plane, handles: Int32Array, count: int) -> None:
    Int64Array(plane.step)[CALL_COUNT_INDEX] += 1
    for index in range(count):
        request = find_request(plane, handles[index])
        if request and (request.is_active or not request.is_persistent):
            set_error(plane, START_ERROR, handles[index])
        if plane.error:
            return
        if request.collective:
            begin_collective(plane, request)
        else:
            begin_transfer(plane, request)


@native
def start_exchange(plane: Plane, call: Call, route: Route) -> Request:
    """MPI_Sendrecv, MPI_Sendrecv_replace and their nonblocking forms."""
    arguments, is_replacing = call.arguments, route.kind == REPLACE_ROUTE
    buffer_index, envelope_index = (0, 5) if is_replacing else (5, 8)
    communicator = find_communicator(plane, arguments[envelope_index + 2])
    destination, source = arguments[3], arguments[envelope_index]
    send_count = 0 if destination == PROC_NULL else arguments[1]
    address, count = (
        arguments[buffer_index],
        0 if source == PROC_NULL else arguments[buffer_index + 1],
    )
    send_type = find_buffer_datatype(plane, arguments[0], send_count, get_message_type(call, 1))
    datatype = find_buffer_datatype(plane, address, count, get_message_type(call, buffer_index + 1))
    _check_envelope(plane, communicator, destination, arguments[4], False)
    _check_envelope(plane, communicator, source, arguments[envelope_index + 1], True)
    if plane.error:
        return Request(0)
    request = create_request(plane, communicator)
    set_buffer(request, address, count, datatype)
    request.mode, request.peer, request.tag = RECEIVE_MODE, source, arguments[envelope_index + 1]
    if destination != PROC_NULL:
        use = READS | COPIES if is_replacing else READS
        packed = stage_buffer(request, arguments[0], send_count, send_type, use)
        begin_send(plane, request, packed, send_count * send_type.size, destination, arguments[4])
    begin_transfer(plane, request)
    return request


@native
def try_probe(plane: Plane, call: Call, route: Route) -> bool:
    """(source, tag, communicator, [flag], [message], status). Return whether the call has ended."""
    arguments, is_matching = call.arguments, route.kind == MATCHED_PROBE_ROUTE
    peer, tag, communicator = arguments[0], arguments[1], find_communicator(plane, arguments[2])
    message_index = 4 if route.is_immediate else 3
    status_index = message_index + 1 if is_matching else message_index
    _check_envelope(plane, communicator, peer, tag, True)
    for index in range(3, status_index):
        check_pointer(plane, call, index)
    if plane.error:
        return True
    context, status = communicator.transport.context, Status(arguments[status_index])
    handle, message = MESSAGE_NULL, Operation(0)
    if peer == PROC_NULL:
        handle = MESSAGE_NO_PROC
        set_status(status, PROC_NULL, ANY_TAG, 0)
    else:
        message = find_message(plane.engine, get_world_rank(communicator, peer), context, tag)
    if message:
        peer, tag = get_source(communicator, peer, message.peer_rank), message.header.tag
        set_status(status, peer, tag, message.header.size)
    if message and is_matching:
        request = create_request(plane, communicator)
        request.mode, request.peer, handle = MATCHED_MESSAGE, peer, request.handle
        request.receive = _post_receive(plane, context, message.peer_rank, tag, 0, ANY_SIZE)
    is_found = bool(message) or peer == PROC_NULL
    if route.is_immediate:
        Int32Array(arguments[3])[0] = is_found
    if is_matching and (is_found or route.is_immediate):
        Int32Array(arguments[message_index])[0] = handle
    return is_found or route.is_immediate


@native
def start_matched_receive(plane: Plane, call: Call) -> Request:
    """(buffer, count, datatype, message, ...)"""
    arguments = call.arguments
    check_pointer(plane, call, 3)
    if plane.error:
        return Request(0)
    handles = Int32Array(arguments[3])
    request, is_null = look_up_handle(plane, handles[0]), handles[0] == MESSAGE_NO_PROC
    if request and request.mode == MATCHED_MESSAGE:
        plane.error_communicator = request.communicator.handle
    elif not is_null:
        set_error(plane, MESSAGE_ERROR, handles[0])
    count = 0 if is_null else arguments[1]
    datatype = find_buffer_datatype(plane, arguments[0], count, get_message_type(call, 1))
    if plane.error:
        return Request(0)
    if is_null:
        request = create_request(plane, Communicator(0))
        request.peer = PROC_NULL
    set_buffer(request, arguments[0], count, datatype)
    request.mode, handles[0] = RECEIVE_MODE, MESSAGE_NULL
    return request


@native
def run_get_count(plane: Plane, call: Call, route: Route) -> None:
    """(status, datatype, count)"""
    datatype = find_datatype(plane, call.arguments[1])
    check_pointer(plane, call, 0)
    check_pointer(plane, call, 2)
    if plane.error:
        return
    status, count = Status(call.arguments[0]), UNDEFINED
    size = status.high_count >> 1 << 32 | status.low_count
    if not size:
        count = 0
    elif datatype.size and not size % datatype.size:
        count = size // datatype.size
    is_representable = route.is_large or count <= _MAX_INT
    store_integer(call.arguments[2], count if is_representable else UNDEFINED, route.is_large)
