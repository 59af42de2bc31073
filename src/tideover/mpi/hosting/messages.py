"""Describes the engine's errors and waits to the user."""

from tideover.mpi.data_plane import constants, usage_checks
from tideover.mpi.data_plane.requests import get_request, is_complete
from tideover.mpi.data_plane.state import Plane
from tideover.transport import diagnosis
from tideover.transport.engine.state import MISMATCH_ERROR, Engine, Header

_BUFFER, _COUNT, _TYPE, _TAG, _COMM, _RANK, _ROOT, _GROUP = range(1, 9)
_OP, _TOPOLOGY, _ARG, _IN_STATUS, _REQUEST = 9, 10, 12, 17, 19
_WIN, _LOCKTYPE, _RMA_SYNC, _DISP, _RMA_RANGE = 45, 47, 50, 52, 55
# MPICH's error class, and a template for `Plane.error_value` as `value` or as a 32-bit `handle`.
_ERRORS = {
    constants.INTERCOMMUNICATOR_ERROR: (_COMM, "it is not defined for an intercommunicator"),
    constants.WINDOW_ERROR: (_WIN, "invalid window {handle:#x}"),
    constants.EPOCH_ERROR: (_RMA_SYNC, "no epoch permits an access to rank {value}"),
    constants.SYNCHRONIZATION_ERROR: (_RMA_SYNC, "the call does not fit the window's open epochs"),
    constants.GROUP_ERROR: (_GROUP, "group {handle:#x} is invalid or not part of the window"),
    constants.LOCK_TYPE_ERROR: (_LOCKTYPE, "invalid lock type"),
    constants.DISPLACEMENT_ERROR: (_DISP, "invalid target_disp={value}"),
    constants.RANGE_ERROR: (_RMA_RANGE, "the access at target_disp={value} exceeds the window"),
    constants.COMMUNICATOR_ERROR: (_COMM, "invalid communicator {handle:#x}"),
    constants.DATATYPE_ERROR: (_TYPE, "invalid or uncommitted datatype {handle:#x}"),
    constants.OPERATION_ERROR: (_OP, "invalid reduction operation {handle:#x}"),
    constants.OPERAND_ERROR: (_OP, "operation {handle:#x} is not defined for the datatype"),
    constants.ELEMENT_ERROR: (_TYPE, "the numbers of sendtype and of recvtype differ in size"),
    usage_checks.ALIAS_ERROR: (
        _BUFFER,
        f"the buffers are aliased; use MPI_IN_PLACE, or set {usage_checks.ALIAS_VARIABLE}=0",
    ),
    usage_checks.ATOMIC_TYPE_ERROR: (_TYPE, "datatype {handle:#x} is no predefined integer type"),
    usage_checks.PARTIAL_ELEMENT_ERROR: (_TYPE, "a message of {value} bytes ends inside a number"),
    constants.COUNT_ERROR: (_COUNT, "invalid count={value}"),
    constants.BUFFER_ERROR: (_BUFFER, "a buffer with count={value} is a null pointer"),
    constants.IN_PLACE_ERROR: (_BUFFER, "MPI_IN_PLACE is not valid for this buffer"),
    constants.RANK_ERROR: (_RANK, "invalid rank {value}"),
    constants.ROOT_ERROR: (_ROOT, "invalid root={value}"),
    constants.TAG_ERROR: (_TAG, "invalid tag={value}"),
    constants.TOPOLOGY_ERROR: (_TOPOLOGY, "communicator {handle:#x} has no topology"),
    constants.REQUEST_ERROR: (_REQUEST, "invalid request {handle:#x}"),
    constants.START_ERROR: (_REQUEST, "request {handle:#x} is active or not persistent"),
    constants.MESSAGE_ERROR: (_REQUEST, "invalid message handle {handle:#x}"),
    constants.POINTER_ERROR: (_ARG, "argument {value} is a null pointer"),
    constants.POSITION_ERROR: (_ARG, "the packed buffer does not reach position={value}"),
    constants.SIZE_ERROR: (
        constants.ERR_TRUNCATE,
        "a block is sent with {value} bytes, but received with another size",
    ),
    constants.TRUNCATED_ERROR: (
        constants.ERR_TRUNCATE,
        "message truncated: {value} bytes do not fit into the receive buffer",
    ),
    constants.STATUS_ERROR: (
        _IN_STATUS,
        "message truncated: {value} bytes do not fit into a receive buffer",
    ),
}


def describe_error(plane: Plane) -> tuple[int, str]:
    """Return the class and the text of `plane.error`."""
    error_class, template = _ERRORS[plane.error]
    value = plane.error_value
    return error_class, template.format(value=value, handle=value & 0xFFFFFFFF)


def describe_failure(engine: Engine) -> str:
    """Describe `engine.error`, which is one of a collective."""
    error = engine.error
    if error.kind == MISMATCH_ERROR:
        return describe_mismatch(engine, error.expected, error.source, error.message)
    return diagnosis.describe_truncation(engine)


def describe_mismatch(engine: Engine, own: Header, source: int, message: Header) -> str:
    return (
        f"Mismatched collectives: rank {engine.rank} called {diagnosis.describe_header(own)}, but "
        f"rank {source} called {diagnosis.describe_header(message)} (collective call "
        f"{message.tag + 1} on this communicator)."
    )


def describe_unmatched_call(engine: Engine) -> str | None:
    """Describe a collective's message that the rank has not received by the end of MPI_Finalize."""
    if mismatch := diagnosis.find_mismatch(engine):
        return describe_mismatch(engine, *mismatch)
    if message := diagnosis.find_unreceived_message(engine):
        return (
            f"Mismatched collectives: rank {message.peer_rank} called "
            f"{diagnosis.describe_header(message.header)} (collective call "
            f"{message.header.tag + 1} on this communicator), but no call of rank {engine.rank} "
            "has received its message."
        )
    return None


def describe_wait(plane: Plane, name: str, request_handle: int) -> str:
    """Name the routine, and what its request waits for, or else the first incomplete one."""
    description = f"MPI_{name}"
    requests = [plane.requests[index] for index in range(plane.request_count)]
    for request in [get_request(plane, request_handle)] if request_handle else requests:
        if not request.is_used or request.is_orphan or is_complete(request):
            continue
        if request.mode == constants.GENERALIZED_REQUEST:
            description = f"MPI_{name}: a generalized request waiting for MPI_Grequest_complete"
            continue
        collective = request.collective
        operations = [collective.operation] if collective else [request.receive, request.send]
        for operation in operations:
            if operation and not operation.is_complete:
                return f"MPI_{name}: {diagnosis.describe_operation(plane.engine, operation)}"
    return description
