"""Finds what the supervisor has described, and checks a call's arguments.

A function that finds an invalid argument sets `Plane.error`, and returns 0 or does nothing. Its
caller tests that field before it uses any result.
"""

from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.constants import (
    CACHE_REQUEST,
    COMMITTED_STATE,
    COMMUNICATOR_ERROR,
    COMMUNICATOR_KEY,
    DATATYPE_ERROR,
    DATATYPE_KEY,
    GROUP_KEY,
    OPEN_MPI_BINDING,
    OPERAND_ERROR,
    OPERATION_ERROR,
    OPERATION_KEY,
    PLAN_KEY,
    POINTER_ERROR,
    ROUTE_KEY,
    Element,
)
from tideover.mpi.data_plane.control import ask_supervisor
from tideover.mpi.data_plane.state import (
    BUCKET_COUNT,
    Communicator,
    Datatype,
    Group,
    ObjectState,
    Plane,
    Reduction,
    Route,
)
from tideover.native.functions import native
from tideover.transport.engine.state import Plan
from tideover.transport.messages import OperationCode

_BYTE, _MAXLOC = int(Element.BYTE), int(OperationCode.MAXLOC)


@native
def compute_bucket(kind: int, first: int, second: int, third: int, fourth: int) -> int:
    """Only low bits are used, so an overflow in native code does not change the result."""
    addresses = 67 * (first >> 14)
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
def fetch_value(plane: Plane, kind: int, first: int, second: int, third: int, fourth: int) -> int:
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
    communicator = Communicator(fetch_value(plane, COMMUNICATOR_KEY, handle, 0, 0, 0))
    plane.error_communicator = handle
    if not communicator:
        set_error(plane, COMMUNICATOR_ERROR, handle)
    return communicator


@native
def is_committed(state: ObjectState) -> bool:
    """Return whether a described object is valid. Outside the pool it always is."""
    return not state or state.value == COMMITTED_STATE


@native
def find_group(plane: Plane, handle: int) -> Group:
    """Return 0 for an invalid handle, and set no error."""
    group = Group(fetch_value(plane, GROUP_KEY, handle, 0, 0, 0))
    return group if group and is_committed(group.state) else Group(0)


@native
def find_datatype(plane: Plane, handle: int) -> Datatype:
    datatype = Datatype(fetch_value(plane, DATATYPE_KEY, handle, 0, 0, 0))
    if not datatype or not is_committed(datatype.state):
        set_error(plane, DATATYPE_ERROR, handle)
        return Datatype(0)
    return datatype


@native
def find_reduction(plane: Plane, call: Call, handle: int, datatype: Datatype) -> Reduction:
    reduction = Reduction(fetch_value(plane, OPERATION_KEY, handle, 0, 0, 0))
    if not reduction or not is_committed(reduction.state):
        set_error(plane, OPERATION_ERROR, handle)
        return Reduction(0)
    if datatype and reduction.code and not datatype.operation_mask >> reduction.code & 1:
        # Open MPI has every operation of an unsigned char for MPI_BYTE.
        is_integer = datatype.element == _BYTE and call.binding & OPEN_MPI_BINDING != 0
        if not is_integer or reduction.code >= _MAXLOC:
            set_error(plane, OPERAND_ERROR, handle)
    return reduction


@native
def find_plan(
    plane: Plane, communicator: Communicator, algorithm: int, order: int, size_class: int, root: int
) -> Plan:
    variant = algorithm << 2 | order
    return Plan(fetch_value(plane, PLAN_KEY, communicator.template, variant, size_class, root))
