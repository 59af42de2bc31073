"""Finds the copies of buffered sends for which a detach or a flush waits.

The `count` of a copy is `Plane.synchronous_count` at its start. A nonblocking flush increments that
number for its own `count`, so it waits for no later copy.
"""

from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.constants import BUFFERED_SEND, FIRST_REQUEST
from tideover.mpi.data_plane.state import Plane, Request, Route
from tideover.native.functions import native
from tideover.transport.engine.flow_control import MAX_SMALL_SIZE, is_waiting_send

_NO_LIMIT = 1 << 62


@native
def _is_unwritten_copy(request: Request, communicator: int, limit: int) -> bool:
    """The message of a held send is written, so it needs no further call of this rank."""
    if not request.is_used or not request.is_orphan or request.mode != BUFFERED_SEND:
        return False
    send = request.send
    if not send or send.is_complete or request.count >= limit:
        return False
    if communicator and request.communicator.handle != communicator:
        return False
    return send.header.size > MAX_SMALL_SIZE or not is_waiting_send(send)


@native
def _find_unwritten_copy(plane: Plane, last_result: int, communicator: int, limit: int) -> int:
    """Return the handle of one whose `count` is below `limit`, or 0. A `communicator` of 0 is any.

    That is the newest copy, which usually ends last, so few polls scan the orphans.
    """
    index = last_result - FIRST_REQUEST
    is_valid = 0 <= index < plane.request_count
    if is_valid and _is_unwritten_copy(plane.requests[index], communicator, limit):
        return last_result
    request, order, handle = plane.orphans, 0, 0
    while request:
        if _is_unwritten_copy(request, communicator, limit) and request.send.order >= order:
            handle, order = request.handle, request.send.order
        request = request.next
    return handle


@native
def try_buffer_flush(plane: Plane, call: Call, route: Route) -> bool:
    """([communicator], ...). Return whether all copies are written, or else set `call.request`."""
    communicator = call.arguments[0] if route.variant else 0
    call.request = _find_unwritten_copy(plane, call.request, communicator, _NO_LIMIT)
    return not call.request


@native
def find_flushed_copy(plane: Plane, flush: Request) -> Request:
    """Return a copy for which the nonblocking `flush` waits, or 0 from its completion on.

    Its `tag` is the handle of its communicator or 0, and its `peer` that of the last result.
    """
    flush.peer = _find_unwritten_copy(plane, flush.peer, flush.tag, flush.count)
    if flush.peer:
        return plane.requests[flush.peer - FIRST_REQUEST]
    flush.count = 0
    return Request(0)
