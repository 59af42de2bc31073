"""Creates, completes and releases requests. Every communication has one, also a blocking one."""

from tideover.mpi.data_plane.buffered_sends import find_flushed_copy
from tideover.mpi.data_plane.buffers import (
    READS,
    WRITES,
    copy_items,
    copy_stagings,
    release_stagings,
)
from tideover.mpi.data_plane.cache import set_error
from tideover.mpi.data_plane.client import FREE_ACTION, QUERY_ACTION, RequestCallbacks, Status
from tideover.mpi.data_plane.constants import (
    BUFFER_FLUSH,
    FINISHED_TRANSFER,
    FIRST_REQUEST,
    GENERALIZED_REQUEST,
    MATCHED_MESSAGE,
    RECEIVE_MODE,
    REQUEST_ERROR,
    STATUS_IGNORE,
)
from tideover.mpi.data_plane.state import Communicator, Datatype, Plane, Request, Requests
from tideover.native.functions import clear_bytes, copy_bytes, native
from tideover.native.heap import allocate, allocate_permanently, free, get_heap
from tideover.native.structures import get_size
from tideover.transport.engine.operations import pop_operation, release_operation, remove_operation
from tideover.transport.engine.schedules import (
    release_collective,
    rewind_collective,
    run_collective,
)
from tideover.transport.engine.state import Engine, Operation
from tideover.transport.messages import ANY_SOURCE, ANY_TAG, PROC_NULL

_REQUEST_SIZE = get_size(Request)
_ORPHANS_PER_CALL = 8
# An orphan's send counts as one call for each so many bytes, which bounds the unreleased copies.
_BYTES_PER_CALL = 4096


@native
def create_request(plane: Plane, communicator: Communicator) -> Request:
    """Return an active request that is complete until it gets an operation."""
    request = plane.unused_request
    if request:
        plane.unused_request = request.next
    else:
        request = _add_request(plane)
    handle = request.handle
    clear_bytes(request, _REQUEST_SIZE)
    request.handle, request.is_used, request.is_active = handle, True, True
    request.communicator = communicator
    if communicator:
        communicator.reference_count += 1
    return request


@native
def _add_request(plane: Plane) -> Request:
    count = plane.request_count
    if count & (count - 1) == 0:  # The table doubles at each power of two.
        table = Requests(allocate(16 * count + 8))
        copy_bytes(table, plane.requests, 8 * count)
        free(plane.requests)
        plane.requests = table
    request = plane.requests[count] = Request(allocate_permanently(_REQUEST_SIZE))
    request.handle, plane.request_count = FIRST_REQUEST + count, count + 1
    return request


@native
def set_buffer(request: Request, address: int, count: int, datatype: Datatype) -> None:
    request.address, request.count, request.datatype = address, count, datatype
    datatype.reference_count += 1


@native
def begin_collective(plane: Plane, request: Request) -> None:
    """Start, or start again, the collective whose blocks are set."""
    request.is_active, request.is_delivered = True, False
    copy_stagings(request, READS)
    rewind_collective(plane.engine, request.collective)
    run_collective(plane.engine, request.collective)


@native
def get_request(plane: Plane, handle: int) -> Request:
    """`handle` is known to be valid."""
    return plane.requests[handle - FIRST_REQUEST]


@native
def look_up_handle(plane: Plane, handle: int) -> Request:
    """Return the request or the matched message that the program has, or 0."""
    if not 0 <= handle - FIRST_REQUEST < plane.request_count:
        return Request(0)
    request = get_request(plane, handle)
    return request if request.is_used and not request.is_orphan else Request(0)


@native
def find_request(plane: Plane, handle: int) -> Request:
    request = look_up_handle(plane, handle)
    if request and request.mode != MATCHED_MESSAGE:
        return request
    set_error(plane, REQUEST_ERROR, handle)
    return Request(0)


@native
def is_complete(request: Request) -> bool:
    if request.collective:
        return request.collective.operation.is_complete
    if request.mode >= GENERALIZED_REQUEST:
        if request.mode == BUFFER_FLUSH:
            return not find_flushed_copy(Plane(get_heap()), request)
        return request.count != 0
    if request.send and not request.send.is_complete:
        return False
    return not request.receive or request.receive.is_complete


@native
def get_world_rank(communicator: Communicator, rank: int) -> int:
    transport = communicator.transport
    if rank == ANY_SOURCE:
        return rank
    rank += communicator.first_peer
    if transport.members:
        return transport.members[rank]
    return transport.first_member + transport.stride * rank


@native
def get_source(communicator: Communicator, peer: int, world_rank: int) -> int:
    """Return the rank of `world_rank`, whose message has matched a receive from `peer`."""
    transport = communicator.transport
    if peer != ANY_SOURCE:
        return peer
    if not transport.members:
        return (world_rank - transport.first_member) // transport.stride - communicator.first_peer
    rank = 0
    while transport.members[rank] != world_rank:
        rank += 1
    return rank - communicator.first_peer


@native
def set_status(status: Status, source: int, tag: int, size: int) -> None:
    if status and status != STATUS_IGNORE:
        status.source, status.tag = source, tag
        status.low_count, status.high_count = size, size >> 32 << 1


@native
def set_status_error(status: Status, error_class: int) -> None:
    if status and status != STATUS_IGNORE:
        status.error = error_class


@native
def set_empty_status(status: Status) -> None:
    set_status(status, ANY_SOURCE, ANY_TAG, 0)
    set_status_error(status, 0)


@native
def is_truncated(request: Request) -> bool:
    """`request` is complete."""
    if request.mode != RECEIVE_MODE or not request.receive:
        return False
    return request.receive.header.size > request.count * request.datatype.size


@native
def queue_callback(request: Request, action: int) -> RequestCallbacks:
    """Let the running call end with a callback of the generalized `request`."""
    plane, callbacks = Plane(get_heap()), RequestCallbacks(request.address)
    if not callbacks.actions:
        callbacks.next, plane.due_callbacks = plane.due_callbacks, callbacks
    callbacks.actions |= action
    return callbacks


@native
def deliver_results(request: Request, status: Status) -> None:
    """Write what the complete `request` has received to the program's buffers, once."""
    receive = request.receive
    if request.mode == RECEIVE_MODE and receive:
        size = min(receive.header.size, request.count * request.datatype.size)
        if receive.owns_memory:
            copy_items(request.datatype, request.address, receive.address, size, False)
            free(receive.address)
            receive.owns_memory = False
        source = get_source(request.communicator, request.peer, receive.peer_rank)
        set_status(status, source, receive.header.tag, size)
    elif request.mode == GENERALIZED_REQUEST:
        if status:
            queue_callback(request, QUERY_ACTION).status = status
    else:
        is_null = request.mode == RECEIVE_MODE and request.peer == PROC_NULL
        size = request.count if request.mode == FINISHED_TRANSFER else 0
        set_status(status, PROC_NULL if is_null else ANY_SOURCE, ANY_TAG, size)
    if request.is_cancelled and status and status != STATUS_IGNORE:
        status.high_count |= 1
    if not request.is_delivered:
        request.is_delivered = True
        copy_stagings(request, WRITES)


@native
def finish_request(plane: Plane, request: Request, status: Status) -> None:
    """Deliver the results of the complete `request`, and release it unless it is persistent."""
    engine = plane.engine
    deliver_results(request, status)
    if request.send:
        release_acknowledgements(engine)
        release_operation(engine, request.send)
    if request.receive:
        release_operation(engine, request.receive)
    if not request.collective:  # A persistent collective keeps its blocks.
        release_stagings(request)
    request.send = request.receive = Operation(0)
    request.is_active = request.is_cancelled = False
    if not request.is_persistent:
        release_request(plane, request)


@native
def release_acknowledgements(engine: Engine) -> None:
    """Empty `Engine.finished_sends`. A request releases each of its other sends."""
    while engine.finished_sends.first:
        send = pop_operation(engine.finished_sends)
        if send.is_detached:
            release_operation(engine, send)


@native
def release_request(plane: Plane, request: Request) -> None:
    """`request` has no send and no receive."""
    if request.collective:
        release_operation(plane.engine, request.collective.operation)
        release_collective(plane.engine, request.collective)
        release_stagings(request)
    if request.mode == GENERALIZED_REQUEST:
        queue_callback(request, FREE_ACTION)
    if request.communicator:
        request.communicator.reference_count -= 1
    if request.datatype:
        request.datatype.reference_count -= 1
    request.is_used, request.next, plane.unused_request = False, plane.unused_request, request


@native
def abandon_request(plane: Plane, request: Request) -> None:
    """Release `request` once it is complete."""
    request.is_persistent = False
    if is_complete(request):
        finish_request(plane, request, Status(0))
    else:
        request.is_orphan, request.next, plane.orphans = True, plane.orphans, request
        if request.receive or request.collective or request.mode == GENERALIZED_REQUEST:
            plane.has_only_orphan_sends = False
        if request.send:
            call_count = request.send.header.size // _BYTES_PER_CALL
            plane.deferred_scan_count = max(0, plane.deferred_scan_count - call_count)


@native
def finish_orphans(plane: Plane) -> None:
    request, plane.orphans, count = plane.orphans, Request(0), 0
    plane.has_only_orphan_sends = True
    while request:
        next_request = request.next
        abandon_request(plane, request)
        request, count = next_request, count + 1
    plane.deferred_scan_count = count // _ORPHANS_PER_CALL


@native
def finish_orphans_lazily(plane: Plane) -> None:
    """Skip so many scans that the time of each call does not grow with the number of orphans."""
    if plane.deferred_scan_count:
        plane.deferred_scan_count -= 1
    else:
        finish_orphans(plane)


@native
def discard_message(engine: Engine, message: Operation) -> None:
    """`message` has arrived in full, and has no receive."""
    remove_operation(engine.peers[message.peer_rank].unexpected, message)
    engine.unexpected_count -= 1
    release_operation(engine, message)
