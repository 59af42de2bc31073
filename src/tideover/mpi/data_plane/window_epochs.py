"""The synchronization of windows. Each call sends its messages, and then awaits their replies.

No peer learns that an epoch has ended before the results of its reads are in the origin's buffers,
which may be window memory. The window is the last argument, except in MPI_Win_test.
"""

from tideover.mpi.data_plane import constants
from tideover.mpi.data_plane import window_state as states
from tideover.mpi.data_plane.cache import check_pointer, find_group, set_error
from tideover.mpi.data_plane.client import Call, Status
from tideover.mpi.data_plane.collectives import prepare_barrier
from tideover.mpi.data_plane.requests import (
    begin_collective,
    finish_orphans,
    finish_request,
    get_request,
    is_complete,
)
from tideover.mpi.data_plane.state import Communicator, Plane, Route
from tideover.mpi.data_plane.usage_checks import has_usage_checks
from tideover.mpi.data_plane.window_accesses import check_target_rank, find_window
from tideover.mpi.data_plane.window_state import Window, get_target
from tideover.mpi.data_plane.window_targets import flush_target, send_notification
from tideover.native import heap
from tideover.native.functions import fence_memory, native
from tideover.native.structures import Int32Array

# The `Call.completed_count` of a handler's MPI_Win_lock while another thread has that lock.
_LOCK_IS_QUEUED = -1


@native
def _find_call_window(plane: Plane, call: Call, route: Route) -> Window:
    index = 0 if route.variant == constants.END_EXPOSURE else call.argument_count - 1
    return find_window(plane, call.arguments[index])


@native
def _get_rank(call: Call, route: Route) -> int:
    """Return the target of MPI_Win_lock, MPI_Win_unlock or a flush of one rank."""
    return call.arguments[1 if route.variant == constants.LOCK else 0]


@native
def _lock_target(plane: Plane, call: Call, route: Route, window: Window, rank: int) -> None:
    """([lock type, rank], assertion, window)"""
    target, kind = get_target(window, rank), states.LOCK_ALL_MESSAGE
    if route.is_for_one_rank:
        is_exclusive = call.arguments[0] == constants.LOCK_EXCLUSIVE
        kind = states.EXCLUSIVE_LOCK_MESSAGE if is_exclusive else states.SHARED_LOCK_MESSAGE
    if call.arguments[call.argument_count - 2] & constants.MODE_NOCHECK:
        target.access = states.LOCKED_WITHOUT_CHECK
    else:
        target.access = states.AWAITS_LOCK
        send_notification(plane, window, kind, rank)


@native
def _synchronize_target(plane: Plane, call: Call, route: Route, window: Window, rank: int) -> None:
    variant, target = route.variant, get_target(window, rank)
    is_local = variant == constants.FLUSH_LOCALLY or variant == constants.END_ACCESS
    if variant == constants.LOCK:
        _lock_target(plane, call, route, window, rank)
        return
    if variant == constants.END_ACCESS and target.access == states.STARTED:
        target.access = states.COMPLETING
    elif variant == constants.UNLOCK and target.access == states.LOCKED:
        is_flushed = target.has_reads != 0 and rank != window.communicator.transport.rank
        target.access = states.UNLOCKING_AFTER_FLUSH if is_flushed else states.UNLOCKING
        is_local = True  # The unlock's confirmation covers the writes.
    elif variant == constants.UNLOCK:
        target.access = states.NO_ACCESS
    if target.has_reads if is_local else target.unflushed_size:
        flush_target(plane, window, rank, states.FLUSH_MESSAGE)


@native
def _announce_end(plane: Plane, window: Window, first_rank: int, stop: int) -> bool:
    """End the epoch, whose reads are complete. Return whether the call awaits confirmations."""
    needs_confirmation = False
    for rank in range(first_rank, stop):
        target = get_target(window, rank)
        if target.access == states.COMPLETING:
            target.access, target.unflushed_size = states.NO_ACCESS, 0
            send_notification(plane, window, states.COMPLETION_MESSAGE, rank)
        elif target.access <= states.UNLOCKING:
            needs_confirmation |= target.access == states.UNLOCKING
            target.access = states.NO_ACCESS
            flush_target(plane, window, rank, states.UNLOCK_MESSAGE)
    return needs_confirmation


@native
def _find_rank(communicator: Communicator, member: int) -> int:
    """Return -1 unless the world rank `member` is in the intracommunicator."""
    transport = communicator.transport
    if transport.members:
        for rank in range(transport.size):
            if transport.members[rank] == member:
                return rank
        return -1
    rank = (member - transport.first_member) // transport.stride
    is_member = transport.first_member + transport.stride * rank == member
    return rank if is_member and 0 <= rank < transport.size else -1


@native
def _begin_group_epoch(plane: Plane, call: Call, route: Route, window: Window) -> None:
    """(group, assertion, window), or (count, ranks, window) in an image of format 3."""
    if call.key < 0:
        _begin_epoch(plane, route, window, call.arguments[0], Int32Array(call.arguments[1]))
        return
    group = find_group(plane, call.arguments[0])
    count, is_valid = group.size if group else 0, bool(group)
    ranks = Int32Array(heap.allocate(4 * count))
    for index in range(count):
        ranks[index] = _find_rank(window.communicator, group.members[index])
        is_valid &= ranks[index] >= 0
    if is_valid:
        _begin_epoch(plane, route, window, count, ranks)
    else:
        set_error(plane, constants.GROUP_ERROR, call.arguments[0])
    heap.free(ranks)


@native
def _begin_epoch(plane: Plane, route: Route, window: Window, count: int, ranks: Int32Array) -> None:
    state = window.state
    is_exposure = route.variant == constants.BEGIN_EXPOSURE
    if state.is_exposed if is_exposure else state.is_started:
        set_error(plane, constants.SYNCHRONIZATION_ERROR, 0)
        return
    if is_exposure:
        state.is_exposed, state.origin_count = 1, count
    else:
        state.is_started = 1
    for index in range(count):
        target = get_target(window, ranks[index])
        if is_exposure:
            send_notification(plane, window, states.POST_MESSAGE, ranks[index])
        elif target.post_count:
            target.access, target.post_count = states.STARTED, target.post_count - 1
        else:
            target.access = states.AWAITS_POST


@native
def _is_valid_access(route: Route, access: int) -> bool:
    """Return whether the call is valid for a target in the state `access`."""
    if route.variant == constants.LOCK:
        return access == states.NO_ACCESS
    return access >= states.LOCKED or not (
        route.is_for_one_rank or route.variant == constants.UNLOCK
    )


@native
def _has_open_epoch(window: Window) -> bool:
    for rank in range(window.communicator.transport.size):
        if get_target(window, rank).access >= states.LOCKED:
            return True
    return window.state.is_started != 0 or window.state.is_exposed != 0


@native
def start_synchronization(plane: Plane, call: Call, route: Route) -> bool:
    """Return whether the call continues with `try_synchronization`."""
    window, variant = _find_call_window(plane, call, route), route.variant
    if route.is_immediate and variant == constants.END_EXPOSURE:
        check_pointer(plane, call, 1)
    if route.is_for_one_rank and variant == constants.LOCK and not call.arguments[0]:
        set_error(plane, constants.LOCK_TYPE_ERROR, 0)  # The client has replaced it by 0.
    rank = _get_rank(call, route) if route.is_for_one_rank else 0
    if not check_target_rank(plane, window, rank):
        return False
    fence_memory()
    if variant == constants.LOCK and call.key < 0:  # The lock of a file in atomic mode.
        call.completed_count = _LOCK_IS_QUEUED
        return True
    state, stop = (
        window.state,
        rank + 1 if route.is_for_one_rank else window.communicator.transport.size,
    )
    is_valid = variant != constants.END_ACCESS or state.is_started != 0
    if variant >= constants.END_EXPOSURE:
        is_valid, stop = variant == constants.SYNCHRONIZE_MEMORY or state.is_exposed != 0, 0
    elif variant >= constants.BEGIN_ACCESS:
        _begin_group_epoch(plane, call, route, window)
        stop = 0
    for index in range(rank, stop):
        is_valid &= _is_valid_access(route, get_target(window, index).access)
    if variant == constants.FENCE and call.key < 0 and _has_open_epoch(window):  # MPI_Win_free.
        is_valid = not has_usage_checks(call)
    if not is_valid:
        set_error(plane, constants.SYNCHRONIZATION_ERROR, 0)
        return False
    if variant == constants.FENCE:
        state.is_fenced = not call.arguments[0] & constants.MODE_NOSUCCEED
    elif variant == constants.END_ACCESS:
        state.is_started = 0
    elif variant == constants.LOCK and state.is_fenced and has_usage_checks(call):
        state.is_fenced = 0
    for index in range(rank, stop):
        _synchronize_target(plane, call, route, window, index)
    call.completed_count = rank
    return not plane.error


@native
def _has_replied(window: Window, variant: int, rank: int) -> bool:
    target = get_target(window, rank)
    if variant == constants.LOCK:
        return target.access != states.AWAITS_LOCK
    if variant == constants.BEGIN_ACCESS:
        return target.access != states.AWAITS_POST
    return target.flush_count <= 0  # A shadow may have the next confirmation already.


@native
def _try_barrier(plane: Plane, call: Call, window: Window) -> bool:
    if not call.request:
        request = prepare_barrier(plane, window.communicator)
        call.request = request.handle
        begin_collective(plane, request)
    request = get_request(plane, call.request)
    if not is_complete(request):
        return False
    finish_request(plane, request, Status(0))
    return True


@native
def try_synchronization(plane: Plane, call: Call, route: Route) -> bool:
    """Return whether the call has ended. `Call.completed_count` is the next rank to await."""
    window, variant = _find_call_window(plane, call, route), route.variant
    if not window or variant == constants.SYNCHRONIZE_MEMORY or variant == constants.BEGIN_EXPOSURE:
        return True
    state = window.state
    if variant == constants.END_EXPOSURE:
        has_ended = state.completion_count >= state.origin_count
        if has_ended:
            state.is_exposed = state.completion_count = 0
        if route.is_immediate:
            Int32Array(call.arguments[1])[0] = has_ended
        return has_ended or route.is_immediate
    rank = _get_rank(call, route) if route.is_for_one_rank else 0
    stop = rank + 1 if route.is_for_one_rank else window.communicator.transport.size
    if call.completed_count == _LOCK_IS_QUEUED:
        if get_target(window, rank).access != states.NO_ACCESS:
            return False
        _lock_target(plane, call, route, window, rank)
        call.completed_count = rank
    while call.completed_count < stop:
        if not _has_replied(window, variant, call.completed_count):
            return False
        call.completed_count += 1
    is_end = variant == constants.UNLOCK or variant == constants.END_ACCESS
    if is_end or (variant == constants.FENCE and not call.request):
        finish_orphans(plane)  # This unpacks the replies, which precede the confirmations.
    if is_end and _announce_end(plane, window, rank, stop):
        call.completed_count = rank
        return False
    return variant != constants.FENCE or _try_barrier(plane, call, window)
