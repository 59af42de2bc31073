"""Extends a window of `transport.engine.flow_control` that prevents progress.

A rank whose send waits repeats a *probe* to its receiver, and each waiting rank forwards it to the
ranks that it waits for. If it returns twice, they wait for each other, and the window doubles. A
rank that cannot name those ranks, as in a test, returns it as uncertain, and the window then grows
with the time of the stall. That of small messages does so in any case, but slowly, since a rank can
also wait outside MPI. So an extension depends on the longest stall, and never on their number.

The diagnosis of a deadlock needs silent links. So a rank that is reported as blocked sends a probe
only on request, and each rank that has handled one requests another when it next blocks or polls.
Once all ranks are blocked, a probe has therefore passed their final waits.

A probe's `call` has the sender's rank and the receiver's, and its `call_size` a serial number.
Replies have the same words, and return on the probe's path. None of them counts as activity.
"""

from tideover.mpi.data_plane import constants
from tideover.mpi.data_plane.buffered_sends import find_flushed_copy
from tideover.mpi.data_plane.cache import find_communicator
from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.control import withdraw_blocked_report
from tideover.mpi.data_plane.requests import get_request, get_world_rank, look_up_handle
from tideover.mpi.data_plane.state import Plane, Request, Route
from tideover.native import libc
from tideover.native.functions import allocate_on_stack, native
from tideover.native.structures import Int32Array, Structure, get_size
from tideover.transport.engine.flow_control import (
    MAX_WINDOW,
    end_stall,
    queue_credit,
    queue_flow_message,
    release_waiting_sends,
)
from tideover.transport.engine.messaging import send_acknowledgements
from tideover.transport.engine.operations import get_peer, pop_operation, release_operation
from tideover.transport.engine.state import (
    UNLIMITED_WINDOW,
    Collective,
    Engine,
    Header,
    Operation,
    Peer,
)
from tideover.transport.messages import (
    ANY_SOURCE,
    CYCLE_CONTEXT,
    PROBE_CONTEXT,
    RETRY_CONTEXT,
    UNCERTAINTY_CONTEXT,
)

TICK_MILLISECONDS = 8
_MAX_PROBE_TICKS = 32
# The ticks of a stall that extend the window by its own size.
_SMALL_TICKS, _UNCERTAIN_SMALL_TICKS, _UNCERTAIN_LARGE_TICKS = 512, 32, 128
_RANK_MASK = (1 << 32) - 1
_NO_RANK = -1


class _Dependency(Structure):
    """What a wait needs to end: a message of `source`, `send`, or the parts of `collective`.

    Attributes:
        is_uncertain: It may need any rank, or none.
        is_global: It needs all ranks, as at a step boundary.
    """

    source: int
    send: Operation
    collective: Collective
    is_uncertain: bool
    is_global: bool


_DEPENDENCY_SIZE = get_size(_Dependency)


@native
def serve_stalls(plane: Plane, call: Call, route: Route) -> bool:
    """Call in a test, and repeatedly in a wait. Return whether a send was released.

    `route` is 0 if the call's own work has ended: at a step boundary, or at a shadow's mark.
    """
    engine = plane.engine
    if engine.owes_retries and (not route or route.is_immediate):
        request_retries(engine)
    if not engine.probes.first and not engine.waiting_count:
        engine.is_extending = False
        return False
    now, waiting_count = libc.get_nanoseconds(), engine.waiting_count
    if not engine.probes.first and now < engine.tick_time:
        return False
    dependency = _Dependency(allocate_on_stack(_DEPENDENCY_SIZE))
    _find_dependency(plane, call, route, dependency)
    while engine.probes.first:
        probe = pop_operation(engine.probes)
        _handle_probe(engine, probe.header, probe.peer_rank, dependency)
        release_operation(engine, probe)
    if now >= engine.tick_time:
        engine.tick_time = now + TICK_MILLISECONDS * 1_000_000
        engine.is_extending = _count_tick(engine, dependency, plane.is_blocked)
        if engine.is_extending:
            withdraw_blocked_report(plane)
    send_acknowledgements(engine)
    return engine.waiting_count != waiting_count


@native
def request_retries(engine: Engine) -> None:
    peer = engine.first_peer if engine.owes_retries else Peer(0)
    while peer:
        if peer.flow.owes_retry:
            peer.flow.owes_retry = False
            queue_flow_message(engine, peer.flow.probe_source, RETRY_CONTEXT, peer.rank, 0)
        peer = peer.next
    engine.owes_retries = False
    send_acknowledgements(engine)


@native
def _find_dependency(plane: Plane, call: Call, route: Route, dependency: _Dependency) -> None:
    dependency.source, dependency.send = _NO_RANK, Operation(0)
    dependency.collective = Collective(0)
    dependency.is_global = not route
    dependency.is_uncertain = route != 0 and (route.is_immediate or plane.client.entered_count > 1)
    if dependency.is_global or dependency.is_uncertain:
        return
    kind, arguments, request = route.kind, call.arguments, Request(0)
    if kind == constants.PROBE_ROUTE or kind == constants.MATCHED_PROBE_ROUTE:
        communicator = find_communicator(plane, arguments[2])
        dependency.source = get_world_rank(communicator, arguments[0])
    elif kind == constants.BUFFER_FLUSH_ROUTE and call.request:
        request = get_request(plane, call.request)
    elif kind == constants.WAIT_ROUTE:
        request = look_up_handle(plane, Int32Array(arguments[0])[0])
    elif kind == constants.WAIT_ALL_ROUTE:
        request = look_up_handle(plane, Int32Array(arguments[1])[call.completed_count])
    else:
        request = look_up_handle(plane, call.request)
        dependency.is_uncertain = not request
    if request and request.mode == constants.BUFFER_FLUSH:
        request = find_flushed_copy(plane, request)
    if request:
        dependency.send, dependency.collective = request.send, request.collective
        receive = request.receive
        if receive and not (receive.is_complete or receive.link or receive.partner):
            dependency.source = receive.peer_rank
    dependency.is_uncertain |= dependency.source == ANY_SOURCE


@native
def _has_part(operation: Operation, collective: Collective) -> bool:
    """Search the queue that starts with `operation`."""
    while operation and operation.parent != collective:
        operation = operation.next
    return bool(operation)


@native
def _awaits_send(dependency: _Dependency, peer: Peer) -> bool:
    send, collective = dependency.send, dependency.collective
    if not peer.held.first and not peer.deferred.first:
        return False
    if collective:
        return _has_part(peer.held.first, collective) or _has_part(peer.deferred.first, collective)
    return send != 0 and send.peer_rank == peer.rank and send.position != 0 and not send.is_complete


@native
def _count_tick(engine: Engine, dependency: _Dependency, is_blocked: bool) -> bool:
    """Return whether time alone may end the wait, which therefore is no deadlock."""
    peer, is_extending = engine.first_active_peer, False
    engine.probe_serial += 1
    while peer:
        flow, is_waiting = peer.flow, (peer.held.first | peer.deferred.first) != 0
        flow.is_blocking = _awaits_send(dependency, peer)
        if is_waiting and engine.discards_sends and not peer.send_link.ring:
            flow.large_extension = UNLIMITED_WINDOW
            release_waiting_sends(engine, peer)
        elif flow.is_blocking or (is_waiting and dependency.is_uncertain):
            flow.stall_count = count = flow.stall_count + 1
            is_due = count > 1 and (count & count - 1 == 0 or count % _MAX_PROBE_TICKS == 0)
            is_due = engine.needs_probe or (is_due and not is_blocked)
            if is_due and not peer.send_link.sends.first:
                ranks = engine.rank | peer.rank << 32
                queue_flow_message(engine, peer.rank, PROBE_CONTEXT, ranks, engine.probe_serial)
            if peer.held.first:
                is_extending = True
                _extend_window(engine, peer, flow.window * count // _SMALL_TICKS)
            elif flow.uncertain_count:
                is_extending |= count - flow.uncertain_count < 4 * _MAX_PROBE_TICKS
        peer = peer.next_active
    engine.needs_probe = False
    return is_extending


@native
def _extend_window(engine: Engine, peer: Peer, extension: int) -> None:
    flow = peer.flow
    if peer.held.first:
        flow.small_extension = max(flow.small_extension, extension)
    else:
        flow.large_extension = max(flow.large_extension, extension)
    release_waiting_sends(engine, peer)


@native
def _handle_probe(engine: Engine, probe: Header, source: int, dependency: _Dependency) -> None:
    sender, receiver_rank = get_peer(engine, probe.call & _RANK_MASK), probe.call >> 32
    flow, serial = sender.flow, probe.call_size
    if sender.rank == engine.rank and probe.context == RETRY_CONTEXT:
        engine.needs_probe = True
    elif sender.rank == engine.rank:
        _handle_returned_probe(engine, get_peer(engine, receiver_rank), probe)
    elif probe.context != PROBE_CONTEXT:
        queue_flow_message(engine, flow.probe_source, probe.context, probe.call, serial)
    elif serial > flow.forwarded_serial:
        flow.forwarded_serial, flow.probe_source = serial, source
        flow.owes_retry = engine.owes_retries = True
        _answer_probe(engine, probe, sender, dependency)


@native
def _answer_probe(engine: Engine, probe: Header, sender: Peer, dependency: _Dependency) -> None:
    flow, receiver_rank = sender.flow, probe.call >> 32
    owes_credit = flow.consumed_size != flow.reported_size or not flow.has_credit
    if receiver_rank == engine.rank and owes_credit:
        queue_credit(engine, sender)
    elif dependency.is_global or dependency.is_uncertain:
        context = CYCLE_CONTEXT if dependency.is_global else UNCERTAINTY_CONTEXT
        queue_flow_message(engine, flow.probe_source, context, probe.call, probe.call_size)
        flow.owes_retry = False  # The sender is not blocked after that reply.
    else:
        if dependency.source != _NO_RANK:
            _forward_probe(engine, get_peer(engine, dependency.source), probe)
        peer, collective = engine.first_active_peer, dependency.collective
        while peer:
            is_source = collective != 0 and _has_part(peer.posted.first, collective)
            if is_source or _awaits_send(dependency, peer):
                _forward_probe(engine, peer, probe)
            peer = peer.next_active


@native
def _forward_probe(engine: Engine, peer: Peer, probe: Header) -> None:
    if not (peer.send_link and peer.send_link.sends.first):
        queue_flow_message(engine, peer.rank, PROBE_CONTEXT, probe.call, probe.call_size)


@native
def _handle_returned_probe(engine: Engine, peer: Peer, probe: Header) -> None:
    flow, is_small = peer.flow, bool(peer.held.first)
    if probe.call_size < flow.valid_serial or not (is_small or peer.deferred.first):
        return
    if probe.context == UNCERTAINTY_CONTEXT or not flow.is_blocking:
        flow.uncertain_count = flow.stall_count
        tick_count = _UNCERTAIN_SMALL_TICKS if is_small else _UNCERTAIN_LARGE_TICKS
        _extend_window(engine, peer, flow.window * flow.stall_count // tick_count)
        return
    engine.needs_probe = True
    if flow.is_suspected:
        end_stall(engine, flow)
        extension = flow.small_extension if is_small else flow.large_extension
        _extend_window(engine, peer, max(2 * extension, MAX_WINDOW))
    else:  # The ranks may have waited at different times.
        flow.is_suspected, flow.valid_serial = True, engine.probe_serial + 1
