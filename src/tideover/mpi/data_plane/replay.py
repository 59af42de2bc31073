"""A shadow's replay of the records of `transport.engine.receive_log`.

The records are passed on in their order, up to the next mark. A marked call returns only by
consuming a mark. So a shadow is never ahead of its original, and gets no message earlier, unless a
wildcard has matched another message than in the original.
"""

from errno import EAGAIN, EINTR
from socket import MSG_DONTWAIT

from tideover.mpi.data_plane import constants
from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.control import ask_supervisor, send_report
from tideover.mpi.data_plane.state import Plane, Replay, Request, Route
from tideover.native import libc
from tideover.native.functions import copy_bytes, native
from tideover.native.structures import Int64Array
from tideover.transport.engine.messaging import get_send_link
from tideover.transport.engine.operations import get_peer
from tideover.transport.engine.receive_log import (
    RANK_MASK,
    RANK_SHIFT,
    SEND_FLAGS,
    SIZE_SHIFT,
    WORD_SIZE,
)
from tideover.transport.engine.sockets import parse_stream
from tideover.transport.engine.state import HEADER_SIZE, Engine

# The buffer starts with room for a partial header or word.
BUFFER_SIZE = 1 << 17
_RECEIVE_FLAGS = int(MSG_DONTWAIT)


@native
def _is_communicating(route: Route) -> bool:
    return (
        route.kind >= constants.FIRST_COMMUNICATING_ROUTE and route.kind != constants.PROGRESS_ROUTE
    )


@native
def is_marked(call: Call, route: Route) -> bool:
    """Return False if the number of such calls depends on timing, or on cuts."""
    kind = route.kind
    if kind == constants.STEP_ROUTE:
        return call.argument_count > 1
    if kind >= constants.FIRST_POLLING_ROUTE or kind == constants.EPOCH_ROUTE:
        return not route.is_immediate and kind != constants.WAIT_SOME_ROUTE
    return _is_communicating(route)


@native
def stop_in_call(plane: Plane, route: Route) -> bool:
    """Return whether the thread must leave the engine, at a point that a shadow can find."""
    if not plane.is_stopping or not _is_communicating(route):
        return False
    ask_supervisor(plane, constants.STOP_REQUEST, 0)
    return True


@native
def replay_records(plane: Plane) -> bool:
    """Return whether there was any record."""
    replay, has_moved = plane.replay, False
    while not replay.mark_time:
        available_size = replay.end - replay.start
        if replay.remaining_size and available_size:
            _pass_bytes(plane, min(replay.remaining_size, available_size))
        elif available_size >= WORD_SIZE:
            _parse_word(replay)
        elif not _receive_records(plane):
            break
        has_moved = True
    return has_moved


@native
def skip_mark(engine: Engine, replay: Replay, request: Request) -> None:
    """Read past the next mark if the rest of the message that `request` has matched follows it."""
    receive = request.receive
    is_partial = receive != 0 and not receive.is_complete and (receive.link | receive.partner) != 0
    if replay.mark_time and is_partial and not engine.peers[receive.peer_rank].send_link.ring:
        replay.mark_time = 0
        replay.skipped_count += 1


@native
def consume_mark(replay: Replay) -> None:
    if replay.skipped_count:
        replay.skipped_count -= 1
        return
    replay.lag = libc.get_nanoseconds() - replay.clock_offset - replay.mark_time
    replay.mark_time, replay.has_lag = 0, True


@native
def _parse_word(replay: Replay) -> None:
    word = Int64Array(replay.start)[0]
    replay.start += WORD_SIZE
    if not replay.has_start_time:  # The first word is the original's time at the connection.
        replay.clock_offset -= word
        replay.has_start_time = True
    elif word & 1:
        replay.mark_time = word >> 1
    else:
        replay.peer_rank, replay.remaining_size = word >> RANK_SHIFT & RANK_MASK, word >> SIZE_SHIFT


@native
def _pass_bytes(plane: Plane, size: int) -> None:
    replay, engine = plane.replay, plane.engine
    link = get_send_link(engine, get_peer(engine, replay.peer_rank))
    start = replay.start - link.partial_header_size
    copy_bytes(start, link.partial_header, link.partial_header_size)
    replay.start += size
    replay.remaining_size -= size
    parse_stream(engine, link, start, replay.start)


@native
def _receive_records(plane: Plane) -> bool:
    """Return whether the buffer has more. It had less than a word."""
    replay = plane.replay
    if replay.descriptor < 0 or replay.is_at_end:
        return False
    kept_size, start = replay.end - replay.start, replay.buffer + HEADER_SIZE
    Int64Array(start)[0] = Int64Array(replay.start)[0]
    replay.start, replay.end = start, start + kept_size
    capacity = BUFFER_SIZE - HEADER_SIZE - 2 * WORD_SIZE
    size = libc.recv(replay.descriptor, replay.end, capacity, _RECEIVE_FLAGS)
    if size > 0:
        replay.end += size
        replay.has_requested = False
    elif size == 0 or (libc.get_errno() != EAGAIN and libc.get_errno() != EINTR):
        replay.is_at_end = True
        send_report(plane, constants.REPLAY_END_REPORT, 0)
    elif not replay.has_requested:  # Any byte asks the original's supervisor for unsent records.
        replay.has_requested = True
        libc.send(replay.descriptor, start, 1, SEND_FLAGS)
    return size > 0
