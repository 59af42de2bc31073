"""Waits for the copies of buffered sends, before the handler of a detach or a flush runs."""

from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.constants import BUFFERED_SEND, FIRST_REQUEST
from tideover.mpi.data_plane.requests import get_request
from tideover.mpi.data_plane.state import Plane, Request, Route
from tideover.native.functions import native
from tideover.transport.engine.flow_control import MAX_SMALL_SIZE, is_waiting_send


@native
def _is_unwritten_copy(request: Request, call: Call, route: Route) -> bool:
    """The message of a held send is written, so it needs no further call of this rank."""
    if not request.is_used or not request.is_orphan or request.mode != BUFFERED_SEND:
        return False
    send = request.send
    if not send or send.is_complete:
        return False
    if route.variant and request.communicator.handle != call.arguments[0]:
        return False
    return send.header.size > MAX_SMALL_SIZE or not is_waiting_send(send)


@native
def try_buffer_flush(plane: Plane, call: Call, route: Route) -> bool:
    """([communicator], ...). Return whether all copies are written, or else set `call.request`.

    That is the newest copy, which usually ends last, so few polls scan the orphans.
    """
    is_valid = 0 <= call.request - FIRST_REQUEST < plane.request_count
    if is_valid and _is_unwritten_copy(get_request(plane, call.request), call, route):
        return False
    request, order, call.request = plane.orphans, 0, 0
    while request:
        if _is_unwritten_copy(request, call, route) and request.send.order >= order:
            call.request, order = request.handle, request.send.order
        request = request.next
    return not call.request
