"""The functions that the client calls. A call's stage says where it continues in any engine."""

# A test for membership in a tuple would be a loop.

from tideover.mpi.data_plane import constants
from tideover.mpi.data_plane.buffered_sends import try_buffer_flush
from tideover.mpi.data_plane.buffers import run_packing
from tideover.mpi.data_plane.cache import check_pointer, find_communicator, find_route
from tideover.mpi.data_plane.client import (
    ACTIVE_RESULT,
    BOUNDARY_STAGE,
    ENTER_AGAIN,
    FINAL_BARRIER_STAGE,
    FLUSH_STAGE,
    HANDLER_STAGE,
    IDLE_RESULT,
    NO_WINDOW_RESULT,
    REQUEST_CALLBACK_STAGE,
    RETURN_RESULT,
    RETURN_STAGE,
    RUN_CALLBACK,
    START_STAGE,
    WAIT_STAGE,
    Call,
    Client,
    RequestCallbacks,
    Status,
)
from tideover.mpi.data_plane.collectives import (
    prepare_barrier,
    prepare_broadcast,
    prepare_movement,
)
from tideover.mpi.data_plane.completion import (
    cancel_request,
    complete_generalized_request,
    finish_single_request,
    free_request,
    start_generalized_request,
    try_get_status,
    try_wait,
    try_wait_for_list,
)
from tideover.mpi.data_plane.control import (
    ask_supervisor,
    handle_notices,
    open_descriptors,
    send_report,
    withdraw_blocked_report,
)
from tideover.mpi.data_plane.file_calls import run_file_call
from tideover.mpi.data_plane.handlers import run_handler
from tideover.mpi.data_plane.progress import (
    Wait,
    advance_wait,
    end_wait,
    get_thread_id,
    notify_sleepers,
    poll_briefly,
    poll_once,
    serve_events,
)
from tideover.mpi.data_plane.reductions import (
    begin_callback,
    finish_callback,
    prepare_reduction,
    reduce_locally,
)
from tideover.mpi.data_plane.replay import consume_mark, is_marked, skip_mark, stop_in_call
from tideover.mpi.data_plane.requests import (
    begin_collective,
    finish_orphans,
    finish_orphans_lazily,
    get_request,
    is_complete,
)
from tideover.mpi.data_plane.shortcuts import answer_call
from tideover.mpi.data_plane.stalls import serve_stalls
from tideover.mpi.data_plane.state import Plane, Request, Route, Waiter
from tideover.mpi.data_plane.transfers import (
    run_get_count,
    start_exchange,
    start_matched_receive,
    start_persistent,
    start_transfer,
    try_probe,
)
from tideover.mpi.data_plane.window_accesses import is_flushed, start_access
from tideover.mpi.data_plane.window_epochs import start_synchronization, try_synchronization
from tideover.native import libc
from tideover.native.functions import allocate_on_stack, callback, external, fence_memory, native
from tideover.native.heap import get_heap, select_heap
from tideover.native.structures import Int32Array, Int64Array, get_size
from tideover.protocol.steps import CALL_COUNT_INDEX, STEP_BIT_COUNT, STEP_COUNT_INDEX
from tideover.transport.engine.receive_log import record_mark

_WAIT_SIZE = get_size(Wait)
_MUTEX_ATTRIBUTES_SIZE, _PTHREAD_MUTEX_ERRORCHECK = 8, 2


@external
def pthread_mutexattr_init(attributes: int) -> None: ...
@external
def pthread_mutexattr_settype(attributes: int, kind: int) -> None: ...
@external
def pthread_mutex_init(mutex: int, attributes: int) -> None: ...


@callback
def attach_engine(plane: Plane, client: Client, control_descriptor: int) -> int:
    """Return the address of `enter_engine`."""
    select_heap(plane.heap)
    plane.client = client
    attributes = allocate_on_stack(_MUTEX_ATTRIBUTES_SIZE)
    pthread_mutexattr_init(attributes)
    pthread_mutexattr_settype(attributes, _PTHREAD_MUTEX_ERRORCHECK)
    pthread_mutex_init(plane.mutex, attributes)
    open_descriptors(plane, control_descriptor)
    return plane.entry_address


@callback
def enter_engine(call: Call) -> int:
    """Continue `call`, and return the client's next action."""
    plane = Plane(get_heap())
    if libc.pthread_mutex_lock(plane.mutex):  # A signal handler has interrupted the holder.
        while True:
            ask_supervisor(plane, constants.REENTRY_REQUEST, call.name)
    route, action = find_route(plane, call), RETURN_RESULT
    if call.stage == START_STAGE:
        call.result = call.request = call.completed_count = call.combining_request = 0
        call.scratch = call.scratch_size = call.state_size = call.handler_stage = 0
    has_handler = call.stage == START_STAGE and route.kind == constants.HANDLER_ROUTE
    if not has_handler or not answer_call(plane, call, route):
        plane.error, plane.error_communicator = 0, 0
        handle_notices(plane)
        if plane.is_stopping or plane.engine.log or plane.replay:
            action = _continue_shadowed_call(plane, call, route)
        else:
            action = _continue_call(plane, call, route)
        if route.kind == constants.ACCESS_ROUTE or (plane.orphans and plane.has_only_orphan_sends):
            finish_orphans_lazily(plane)
        elif plane.orphans:  # The call may have completed an epoch, whose results are then due.
            finish_orphans(plane)
        notify_sleepers(plane)
    libc.pthread_mutex_unlock(plane.mutex)
    return action


@native
def _continue_shadowed_call(plane: Plane, call: Call, route: Route) -> int:
    """Like `_continue_call`, for a rank that has a shadow or is one."""
    if stop_in_call(plane, route):
        return ENTER_AGAIN
    action = _continue_call(plane, call, route)
    if action != RETURN_RESULT or not is_marked(call, route):
        return action
    if plane.engine.log:
        record_mark(plane.engine.log)
    if plane.replay:
        wait = Wait(allocate_on_stack(_WAIT_SIZE))
        wait.idle_start_time, wait.is_draining, wait.is_expected = 0, False, True
        wait.waiter = Waiter(0)
        notify_sleepers(plane)
        while not (plane.replay.mark_time or plane.replay.skipped_count):
            if plane.client.is_parked:
                end_wait(wait)
                call.stage = RETURN_STAGE
                return ENTER_AGAIN
            advance_wait(plane, call, route, wait)
        end_wait(wait)
        consume_mark(plane.replay)
    return action


@native
def _continue_call(plane: Plane, call: Call, route: Route) -> int:
    is_resumed = call.stage != START_STAGE
    if call.stage == REQUEST_CALLBACK_STAGE:
        libc.free(call.scratch)
        call.result = call.callback_result
        return RETURN_RESULT
    if route.file_action:
        return run_file_call(plane, call, route)
    if call.stage == START_STAGE and route.kind < constants.FIRST_NATIVE_ROUTE:
        call.stage = HANDLER_STAGE
    if call.stage == HANDLER_STAGE:
        action = run_handler(plane, call, constants.CALL_REQUEST)
        if action != RETURN_RESULT or call.result or route.kind != constants.FINALIZE_ROUTE:
            return action
        call.stage = FLUSH_STAGE
    elif call.stage == START_STAGE:
        call.stage = RETURN_STAGE
        if route.kind != constants.REDUCE_LOCAL_ROUTE:
            _start_call(plane, call, route)
        elif reduce_locally(plane, call):
            return RUN_CALLBACK
    elif call.combining_request:
        finish_callback(plane, call)
    serve_events(plane)
    action = RETURN_RESULT
    if call.stage != RETURN_STAGE:
        action = _wait_for_call(plane, call, route, is_resumed)
        if action == RETURN_RESULT and route.kind == constants.BUFFER_FLUSH_ROUTE:
            call.stage = HANDLER_STAGE
            return run_handler(plane, call, constants.CALL_REQUEST)
    callbacks, plane.due_callbacks = plane.due_callbacks, RequestCallbacks(0)
    if callbacks and not plane.error:
        call.callback, call.callback_arguments.first = callbacks.run, callbacks
        call.stage, action = REQUEST_CALLBACK_STAGE, RUN_CALLBACK
    if action == RETURN_RESULT and plane.error:
        call.stage = HANDLER_STAGE
        return run_handler(plane, call, constants.ERROR_REQUEST)
    return action


@native
def _start_call(plane: Plane, call: Call, route: Route) -> None:
    """Set the stage unless the call has ended."""
    kind, arguments = route.kind, call.arguments
    if kind >= constants.FIRST_POLLING_ROUTE:
        call.stage = WAIT_STAGE
    elif constants.SEND_ROUTE <= kind <= constants.BARRIER_ROUTE:
        _start_communication(plane, call, route)
    elif kind == constants.GET_COUNT_ROUTE:
        run_get_count(plane, call, route)
    elif kind == constants.PACK_ROUTE or kind == constants.UNPACK_ROUTE:
        find_communicator(plane, arguments[6])
        run_packing(plane, call, route, kind == constants.PACK_ROUTE)
    elif kind == constants.STEP_ROUTE and call.argument_count == 1:
        Int64Array(plane.step)[STEP_COUNT_INDEX] = arguments[0]
    elif kind == constants.STEP_ROUTE and call.argument_count:
        Int32Array(arguments[1])[0] = _set_step(plane, arguments[0])
    elif kind == constants.STEP_ROUTE:
        call.stage = BOUNDARY_STAGE
    elif kind == constants.EPOCH_ROUTE:
        if start_synchronization(plane, call, route):
            call.stage = WAIT_STAGE
            poll_once(plane, True)
    elif kind == constants.PROGRESS_ROUTE:
        if not plane.progress_tid:
            plane.progress_tid = get_thread_id()
        is_active = plane.window_count > 0 and poll_briefly(plane, True)
        call.result = (
            ACTIVE_RESULT if is_active else IDLE_RESULT if plane.window_count else NO_WINDOW_RESULT
        )
    elif kind == constants.GENERALIZED_START_ROUTE:
        start_generalized_request(plane, call)
    elif kind == constants.GENERALIZED_END_ROUTE:
        complete_generalized_request(plane, arguments[0])
    elif kind == constants.START_ALL_ROUTE:
        if arguments[0]:
            check_pointer(plane, call, 1)
        start_persistent(plane, Int32Array(arguments[1]), 0 if plane.error else arguments[0])
    elif not arguments[0]:
        check_pointer(plane, call, 0)
    elif kind == constants.START_ROUTE:
        start_persistent(plane, Int32Array(arguments[0]), 1)
    elif kind == constants.CANCEL_ROUTE:
        cancel_request(plane, call, Int32Array(arguments[0])[0])
    else:
        free_request(plane, Int32Array(arguments[0]))


@native
def _start_communication(plane: Plane, call: Call, route: Route) -> None:
    """The last argument is the request, if the routine returns one."""
    kind, last_index, request = route.kind, call.argument_count - 1, Request(0)
    Int64Array(plane.step)[CALL_COUNT_INDEX] += 1
    if route.is_immediate:
        check_pointer(plane, call, last_index)
    if kind == constants.SEND_ROUTE or kind == constants.RECEIVE_ROUTE:
        request = start_transfer(plane, call, route)
    elif kind == constants.EXCHANGE_ROUTE or kind == constants.REPLACE_ROUTE:
        request = start_exchange(plane, call, route)
    elif kind == constants.MATCHED_RECEIVE_ROUTE:
        request = start_matched_receive(plane, call)
    elif kind == constants.ACCESS_ROUTE:
        request = start_access(plane, call, route)
        poll_once(plane, False)
    elif kind == constants.REDUCTION_ROUTE:
        request = prepare_reduction(plane, call, route)
    elif kind == constants.BROADCAST_ROUTE:
        request = prepare_broadcast(plane, call, route)
    elif kind == constants.MOVEMENT_ROUTE:
        request = prepare_movement(plane, call, route)
    else:
        communicator = find_communicator(plane, call.arguments[0])
        if not plane.error:
            request = prepare_barrier(plane, communicator)
    if request and request.collective:
        if route.is_persistent:  # It keeps its tag, since ranks may start it in different orders.
            request.is_persistent = request.is_delivered = True
            request.is_active, request.collective.operation.is_complete = False, True
        else:
            begin_collective(plane, request)
    if request and route.is_immediate:
        Int32Array(call.arguments[last_index])[0] = request.handle
        if request.collective:
            poll_briefly(plane, False)
    elif request:
        call.request, call.stage = request.handle, WAIT_STAGE


@native
def _set_step(plane: Plane, word: int) -> bool:
    """Return whether `word` has reached the limit.

    Either this rank sees a new limit, or the agent sees that the rank may have passed it.
    """
    plane.step.value = word
    fence_memory()
    return word >= plane.limit.value


@native
def _wait_for_call(plane: Plane, call: Call, route: Route, is_resumed: bool) -> int:
    if route.is_immediate:  # A test.
        has_moved = poll_briefly(plane, True)
        has_moved |= serve_stalls(plane, call, route)
        if plane.callback_count:
            begin_callback(plane, call)
            return RUN_CALLBACK
        if not has_moved and plane.is_oversubscribed:
            libc.sched_yield()
    wait, reported_wake_count, action = Wait(allocate_on_stack(_WAIT_SIZE)), -1, RETURN_RESULT
    wait.idle_start_time, wait.is_draining = (
        0,
        constants.EPOCH_ROUTE <= route.kind <= constants.BUFFER_FLUSH_ROUTE
        or route.kind == constants.ACCESS_ROUTE,
    )
    has_waited, wait.waiter = False, Waiter(0)
    while True:
        wake_count = plane.wake_count
        if _try_call(plane, call, route):
            break
        if plane.callback_count:
            begin_callback(plane, call)
            action = RUN_CALLBACK
            break
        if plane.client.is_parked or stop_in_call(plane, route):
            action = ENTER_AGAIN
            break
        wait.is_expected = call.stage == BOUNDARY_STAGE
        if wait.is_expected and wake_count != reported_wake_count:
            reported_wake_count = wake_count
            withdraw_blocked_report(plane)
            send_report(plane, constants.BOUNDARY_REPORT, plane.step.value)
        if not has_waited:
            has_waited = True
            notify_sleepers(plane)
        if plane.replay and call.request and call.stage == WAIT_STAGE:
            skip_mark(plane.engine, plane.replay, get_request(plane, call.request))
        advance_wait(plane, call, route, wait)
        plane.error, plane.error_communicator = 0, 0  # Another thread's.
    end_wait(wait)
    if action != ENTER_AGAIN and (has_waited or is_resumed):
        withdraw_blocked_report(plane)
    return action


@native
def _try_call(plane: Plane, call: Call, route: Route) -> bool:
    """Advance the call through its stages. Return whether it has ended."""
    kind = route.kind
    if kind == constants.PROBE_ROUTE or kind == constants.MATCHED_PROBE_ROUTE:
        return try_probe(plane, call, route)
    if kind == constants.EPOCH_ROUTE:
        return try_synchronization(plane, call, route)
    if kind == constants.ACCESS_ROUTE and not call.request:
        return is_flushed(plane, call, route)
    if kind == constants.BUFFER_FLUSH_ROUTE:
        return try_buffer_flush(plane, call, route)
    if kind == constants.GET_STATUS_ROUTE:
        return try_get_status(plane, call)
    if kind == constants.WAIT_ROUTE:
        return try_wait(plane, call, route)
    if kind > constants.WAIT_ROUTE:
        return try_wait_for_list(plane, call, route)
    if call.stage == FLUSH_STAGE:
        if _has_queued_sends(plane):
            return False
        request = prepare_barrier(plane, plane.final_communicator)
        call.request, call.stage = request.handle, FINAL_BARRIER_STAGE
        begin_collective(plane, request)
    if call.stage != BOUNDARY_STAGE:
        request = get_request(plane, call.request)
        if not is_complete(request):
            return False
        is_step = _is_step(plane, call, route, request)
        has_status = constants.RECEIVE_ROUTE <= kind <= constants.MATCHED_RECEIVE_ROUTE
        status = Status(call.arguments[call.argument_count - 1] if has_status else 0)
        finish_single_request(plane, call, request, status)
        if call.stage == FINAL_BARRIER_STAGE:
            poll_briefly(plane, True)  # The supervisor looks for unreceived messages.
            ask_supervisor(plane, constants.FINALIZED_REQUEST, 0)
        if not is_step:
            return True
        _set_step(plane, plane.step.value + 1)
        call.stage = BOUNDARY_STAGE
    return plane.step.value < plane.limit.value


@native
def _is_step(plane: Plane, call: Call, route: Route, request: Request) -> bool:
    """Return whether the program has called a blocking collective of all ranks."""
    if route.kind < constants.MOVEMENT_ROUTE or call.key < 0 or plane.step.value >> STEP_BIT_COUNT:
        return False
    is_world = request.communicator.transport.size == plane.rank_count
    return is_world and route.variant != constants.NEIGHBOR_EXCHANGE


@native
def _has_queued_sends(plane: Plane) -> bool:
    peer = plane.engine.first_active_peer
    while peer and not (peer.send_link and peer.send_link.sends.first):
        peer = peer.next_active
    return bool(peer)
