"""Runs the valid calls of some handlers natively, since their inputs vary too much for memos.

A function that returns False leaves the call to its handler, which reports any error.
"""

from tideover.mpi.data_plane import constants
from tideover.mpi.data_plane.cache import fetch_value, find_group, find_value, is_committed
from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.memos import repeat_call, set_state
from tideover.mpi.data_plane.state import Communicator, Datatype, Group, ObjectState, Plane, Route
from tideover.native.functions import native
from tideover.native.structures import Int32Array, Int64Array

_MAX_INT = 2**31 - 1


@native
def answer_call(plane: Plane, call: Call, route: Route) -> bool:
    """Return whether a call of a handler has succeeded without that handler."""
    shortcut, arguments, plane.key_word_count = route.variant, call.arguments, 0
    if not shortcut:
        return route.has_memos and repeat_call(plane, call, route)
    if constants.RANK_SHORTCUT <= shortcut <= constants.SIZE_SHORTCUT:
        return _get_rank_or_size(plane, arguments, shortcut == constants.RANK_SHORTCUT)
    if shortcut == constants.TRANSLATION_SHORTCUT:
        return _translate_ranks(plane, arguments)
    if shortcut == constants.PACKED_SIZE_SHORTCUT:
        return _compute_packed_size(plane, arguments, route)
    if shortcut == constants.GRID_RANK_SHORTCUT:
        return _compute_grid_rank(plane, arguments)
    if shortcut == constants.COORDINATES_SHORTCUT:
        return _compute_coordinates(plane, arguments)
    return _change_state(plane, Int32Array(arguments[0]), route)


@native
def _change_state(plane: Plane, handles: Int32Array, route: Route) -> bool:
    """Commit or free an object of the pool."""
    if not handles:
        return False
    state = ObjectState(find_value(plane, constants.STATE_KEY, handles[0], 0, 0, 0))
    if not state or state.value == constants.FREED_STATE or state.null_handle != route.null_handle:
        return False
    if route.variant == constants.COMMIT_SHORTCUT:
        set_state(plane, state, constants.COMMITTED_STATE)
    else:
        set_state(plane, state, constants.FREED_STATE)
        handles[0] = route.null_handle
    return True


@native
def _find_rank(group: Group, member: int) -> int:
    start, end = 0, group.size
    while start < end:
        middle = (start + end) // 2
        rank = group.sorted_ranks[middle]
        if group.members[rank] == member:
            return rank
        if group.members[rank] < member:
            start = middle + 1
        else:
            end = middle
    return constants.UNDEFINED


@native
def _translate_ranks(plane: Plane, arguments: Int64Array) -> bool:
    """(group, count, ranks, other group, results)"""
    count, ranks, results = arguments[1], Int32Array(arguments[2]), Int32Array(arguments[4])
    group, other = find_group(plane, arguments[0]), find_group(plane, arguments[3])
    if not group or not other or count < 0 or not ranks or not results:
        return False
    for index in range(count):
        if not 0 <= ranks[index] < group.size:
            return False
    for index in range(count):
        results[index] = _find_rank(other, group.members[ranks[index]])
    return True


@native
def _find_communicator(plane: Plane, handle: int) -> Communicator:
    return Communicator(fetch_value(plane, constants.COMMUNICATOR_KEY, handle, 0, 0, 0))


@native
def _get_rank_or_size(plane: Plane, arguments: Int64Array, is_rank: bool) -> bool:
    """(communicator, result)"""
    communicator, result = _find_communicator(plane, arguments[0]), Int32Array(arguments[1])
    if not communicator or not result:
        return False
    result[0] = communicator.local_rank if is_rank else communicator.local_size
    return True


@native
def _compute_packed_size(plane: Plane, arguments: Int64Array, route: Route) -> bool:
    """(count, datatype, communicator, result)"""
    count, address = arguments[0], arguments[3]
    datatype = Datatype(fetch_value(plane, constants.DATATYPE_KEY, arguments[1], 0, 0, 0))
    if not datatype or not is_committed(datatype.state) or not address:
        return False
    is_small = 0 <= count <= _MAX_INT // max(datatype.size, 1)
    if not is_small or not _find_communicator(plane, arguments[2]):
        return False
    if route.is_large:
        Int64Array(address)[0] = count * datatype.size
    else:
        Int32Array(address)[0] = count * datatype.size
    return True


@native
def _compute_grid_rank(plane: Plane, arguments: Int64Array) -> bool:
    """(communicator, coordinates, result)"""
    communicator = _find_communicator(plane, arguments[0])
    coordinates, result, rank = Int32Array(arguments[1]), Int32Array(arguments[2]), 0
    if not communicator or not communicator.axis_count or not coordinates or not result:
        return False
    for axis in range(communicator.axis_count):
        length, is_periodic = communicator.axes[2 * axis], communicator.axes[2 * axis + 1]
        if not is_periodic and not 0 <= coordinates[axis] < length:
            return False
        rank = rank * length + coordinates[axis] % length
    result[0] = rank
    return True


@native
def _compute_coordinates(plane: Plane, arguments: Int64Array) -> bool:
    """(communicator, rank, length of the results, results)"""
    communicator = _find_communicator(plane, arguments[0])
    rank, results = arguments[1], Int32Array(arguments[3])
    if not communicator or not 0 < communicator.axis_count <= arguments[2] or not results:
        return False
    if not 0 <= rank < communicator.local_size:
        return False
    for axis in range(communicator.axis_count - 1, -1, -1):
        length = communicator.axes[2 * axis]
        results[axis], rank = rank % length, rank // length
    return True
