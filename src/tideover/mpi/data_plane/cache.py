"""Finds what the supervisor has described, and checks a call's arguments.

A function that finds an invalid argument sets `Plane.error`, and returns 0 or does nothing. Its
caller tests that field before it uses any result.
"""

from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.constants import (
    CACHE_REQUEST,
    COMMUNICATOR_ERROR,
    COMMUNICATOR_KEY,
    DATATYPE_ERROR,
    DATATYPE_KEY,
    OPERAND_ERROR,
    OPERATION_ERROR,
    OPERATION_KEY,
    PLAN_KEY,
    POINTER_ERROR,
    ROUTE_KEY,
)
from tideover.mpi.data_plane.control import ask_supervisor
from tideover.mpi.data_plane.state import (
    BUCKET_COUNT,
    Communicator,
    Datatype,
    Plane,
    Reduction,
    Route,
)
from tideover.native.functions import copy_bytes, native
from tideover.native.structures import Int64Array
from tideover.transport.engine.state import Plan


@native
def compute_bucket(kind: int, first: int, second: int, third: int, fourth: int) -> int:
    """Only low bits are used, so an overflow in native code does not change the result."""
    addresses = (kind >> 6) + 67 * (first >> 14)
    total = 1021 * kind + first + 131 * second + 521 * third + 2053 * fourth + addresses
    return total & (BUCKET_COUNT - 1)


@native
def find_value(plane: Plane, kind: int, first: int, second: int, third: int, fourth: int) -> int:
    entry = plane.buckets[compute_bucket(kind, first, second, third, fourth)]
    while entry:
        key = entry.key
        is_equal = key.first == first and key.kind == kind and key.second == second
        if is_equal and key.third == third and key.fourth == fourth:
            return entry.value
        entry = entry.next
    return 0


@native
def _fetch_value(plane: Plane, kind: int, first: int, second: int, third: int, fourth: int) -> int:
    value = find_value(plane, kind, first, second, third, fourth)
    if value:
        return value
    key = plane.missing_key
    key.kind, key.first, key.second, key.third, key.fourth = kind, first, second, third, fourth
    return ask_supervisor(plane, CACHE_REQUEST, 0)


@native
def set_error(plane: Plane, error: int, value: int) -> None:
    if not plane.error:
        plane.error, plane.error_value = error, value


@native
def check_pointer(plane: Plane, call: Call, index: int) -> None:
    if not call.arguments[index]:
        set_error(plane, POINTER_ERROR, index + 1)


@native
def find_route(plane: Plane, call: Call) -> Route:
    route = find_value(plane, ROUTE_KEY, call.key, 0, 0, 0)
    if not route:
        plane.missing_key.kind, plane.missing_key.first = ROUTE_KEY, call.key
        route = ask_supervisor(plane, CACHE_REQUEST, call.name)
    return Route(route)


@native
def find_communicator(plane: Plane, handle: int) -> Communicator:
    """The communicator's error handler then applies to the running call."""
    communicator = Communicator(_fetch_value(plane, COMMUNICATOR_KEY, handle, 0, 0, 0))
    plane.error_communicator = handle
    if not communicator:
        set_error(plane, COMMUNICATOR_ERROR, handle)
    return communicator


@native
def find_datatype(plane: Plane, handle: int) -> Datatype:
    datatype = Datatype(_fetch_value(plane, DATATYPE_KEY, handle, 0, 0, 0))
    if not datatype:
        set_error(plane, DATATYPE_ERROR, handle)
    return datatype


@native
def find_reduction(plane: Plane, handle: int, datatype: Datatype) -> Reduction:
    reduction = Reduction(_fetch_value(plane, OPERATION_KEY, handle, 0, 0, 0))
    if not reduction:
        set_error(plane, OPERATION_ERROR, handle)
    elif datatype and reduction.code and not datatype.operation_mask >> reduction.code & 1:
        set_error(plane, OPERAND_ERROR, handle)
    return reduction


@native
def find_plan(
    plane: Plane, communicator: Communicator, algorithm: int, order: int, size_class: int, root: int
) -> Plan:
    variant = algorithm << 2 | order
    return Plan(_fetch_value(plane, PLAN_KEY, communicator, variant, size_class, root))


@native
def repeat_query(plane: Plane, call: Call, route: Route) -> bool:
    """Write the outputs of an equal earlier call, and return whether there was one.

    The value has the number of outputs, and for each its argument's index, its size and its words.
    """
    count, arguments = route.input_count, call.arguments
    if count < 0:
        return False
    first = arguments[0] if count > 0 else 0
    second = arguments[1] if count > 1 else 0
    third = arguments[2] if count > 2 else 0
    words = Int64Array(find_value(plane, route, first, second, third, call.binding))
    if not words:
        return False
    index = 1
    for _ in range(words[0]):
        target, size = arguments[words[index]], words[index + 1]
        if not target:
            return False
        copy_bytes(target, words + 8 * (index + 2), size)
        index += 2 + (size + 7) // 8
    return True
