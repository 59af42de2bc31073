"""The constants of MPICH's interface, and the codes that the engine shares with the supervisor."""

from enum import IntEnum

IN_PLACE, STATUS_IGNORE = -1, 1
COMM_SELF, REQUEST_NULL, MESSAGE_NULL, MESSAGE_NO_PROC = (
    0x44000001,
    0x2C000000,
    0x2C000000,
    0x6C000000,
)
# The handle of the request, or the matched message, with index 0.
FIRST_REQUEST = 0xAC000000 - (1 << 32)
ERR_TRUNCATE, ROOT = 14, -3
BYTE_HANDLE, REPLACE_HANDLE, NO_OP_HANDLE = 0x4C00010D, 0x5800000D, 0x5800000E
LOCK_EXCLUSIVE, LOCK_SHARED, MODE_NOCHECK, MODE_NOSUCCEED = 234, 235, 1024, 16384
OPEN_MPI_BINDING, FORTRAN_BINDING = 1, 2  # The bits of `interface.abi.Binding`.
UNDEFINED = -32766


class Element(IntEnum):
    """The type of the values that a predefined operation combines. The numbers are stored."""

    NONE = 0
    INT8, INT16, INT32, INT64 = 1, 2, 3, 4
    UINT8, UINT16, UINT32, UINT64 = 5, 6, 7, 8
    FLOAT32, FLOAT64, LONG_DOUBLE = 9, 10, 11
    COMPLEX64, COMPLEX128, LONG_DOUBLE_COMPLEX = 12, 13, 14
    BYTE = 15
    BOOL = 16
    LOGICAL = 17  # Fortran's, of 4 bytes.
    SHORT_INT, INT_INT, LONG_INT, FLOAT_INT, DOUBLE_INT, LONG_DOUBLE_INT = 18, 19, 20, 21, 22, 23
    FLOAT_FLOAT, DOUBLE_DOUBLE = 24, 25


# The values of `Route.kind`. Those below `FIRST_NATIVE_ROUTE` have a handler.
HANDLER_ROUTE, FINALIZE_ROUTE = range(2)
GET_COUNT_ROUTE, PACK_ROUTE, UNPACK_ROUTE, REDUCE_LOCAL_ROUTE = range(2, 6)
SEND_ROUTE, RECEIVE_ROUTE, EXCHANGE_ROUTE, REPLACE_ROUTE, MATCHED_RECEIVE_ROUTE = range(6, 11)
ACCESS_ROUTE, MOVEMENT_ROUTE, REDUCTION_ROUTE, BROADCAST_ROUTE, BARRIER_ROUTE = range(11, 16)
START_ROUTE, START_ALL_ROUTE, CANCEL_ROUTE, FREE_ROUTE, STEP_ROUTE = range(16, 21)
GENERALIZED_START_ROUTE, GENERALIZED_END_ROUTE, EPOCH_ROUTE, PROGRESS_ROUTE = range(21, 25)
PROBE_ROUTE, MATCHED_PROBE_ROUTE, BUFFER_FLUSH_ROUTE, GET_STATUS_ROUTE = range(25, 29)
WAIT_ROUTE, WAIT_ALL_ROUTE, WAIT_ANY_ROUTE, WAIT_SOME_ROUTE = range(29, 33)
FIRST_NATIVE_ROUTE, FIRST_COMMUNICATING_ROUTE = GET_COUNT_ROUTE, SEND_ROUTE
FIRST_POLLING_ROUTE = PROBE_ROUTE

# What a transfer request does. The numbers are stored.
STANDARD_SEND, BUFFERED_SEND, SYNCHRONOUS_SEND, RECEIVE_MODE, MATCHED_MESSAGE = range(1, 6)
# The `count` of the first is the size for its status. That of the second is 1 once it is complete.
FINISHED_TRANSFER, GENERALIZED_REQUEST, BUFFER_FLUSH = 6, 7, 8

# The variants of `HANDLER_ROUTE` besides 0, which `shortcuts.py` runs.
COMMIT_SHORTCUT, FREE_SHORTCUT, TRANSLATION_SHORTCUT, PACKED_SIZE_SHORTCUT = range(1, 5)
GRID_RANK_SHORTCUT, COORDINATES_SHORTCUT, RANK_SHORTCUT, SIZE_SHORTCUT = range(5, 9)
# The values of `ObjectState.value`. A group or an operation is committed at its creation.
FREED_STATE, UNCOMMITTED_STATE, COMMITTED_STATE = range(3)
# The special values of `KeyPart.size`, and that of `KeyPart.length_index`.
SCALAR_PART, STRING_PART, NO_ARGUMENT = 0, -1, -1
MAX_KEY_WORD_COUNT, MEMO_BUCKET_COUNT, MAX_ARGUMENT_COUNT = 2048, 2048, 16

# The variants of `ACCESS_ROUTE` and of `EPOCH_ROUTE`.
PUT, GET, ACCUMULATE, GET_ACCUMULATE, FETCH_AND_OPERATE, COMPARE_AND_SWAP = range(6)
FENCE, LOCK, UNLOCK, FLUSH, FLUSH_LOCALLY, END_ACCESS = range(6)
BEGIN_ACCESS, BEGIN_EXPOSURE, END_EXPOSURE, SYNCHRONIZE_MEMORY = range(6, 10)

# The parameters of one side of a collective call: (buffer, count, datatype) for one block, for a
# block per peer, and for one block that goes to every peer; (buffer, counts, displacements,
# datatype); and that with an array of datatypes.
SINGLE_FORM, EQUAL_FORM, REPEATED_FORM, VECTOR_FORM, TYPED_FORM = range(5)

# The algorithms that continue those of `transport.engine.schedules`.
NEIGHBOR_EXCHANGE, NO_ALGORITHM = 10, 11
BETWEEN_GROUPS = 16  # Added to the algorithm on an intercommunicator.
# The order of a reduction's operands: the fixed tree of `transport.plans.topology`, or MPICH's for
# a commutative operation or another one. SUM_ORDER has the result of COMMUTATIVE_ORDER for an
# Allreduce that adds floats, unless its plan ends with CHECK_SUMS and finds a NaN.
TREE_ORDER, COMMUTATIVE_ORDER, RANK_ORDER, SUM_ORDER = range(4)

# The first word of a cache's key.
ROUTE_KEY, COMMUNICATOR_KEY, DATATYPE_KEY, OPERATION_KEY, PLAN_KEY = range(5)
WINDOW_KEY, WINDOW_CONTEXT_KEY, GROUP_KEY, STATE_KEY, FILE_KEY = range(5, 10)

# The first word of a message to the supervisor. Those from `CONNECTION_REPORT` on have no reply.
ATTACH_REQUEST, CACHE_REQUEST, CALL_REQUEST, ERROR_REQUEST = range(4)
FAILURE_REQUEST, BLOCKED_REQUEST, FINALIZED_REQUEST, REENTRY_REQUEST, STOP_REQUEST = range(5, 10)
CONNECTION_REPORT, LOST_LINK_REPORT, UNBLOCKED_REPORT, BOUNDARY_REPORT = range(10, 14)
REPLAY_END_REPORT = 14

# The first word of a notice from the supervisor. Those before `DROP_NOTICE` have a descriptor.
MAPPING_NOTICE, DOORBELL_NOTICE, CONNECTION_NOTICE, LOG_NOTICE, REPLAY_NOTICE = range(5)
DROP_NOTICE, LOG_END_NOTICE = range(5, 7)

# The values of `Plane.error`.
COMMUNICATOR_ERROR, DATATYPE_ERROR, OPERATION_ERROR, OPERAND_ERROR, COUNT_ERROR = range(1, 6)
BUFFER_ERROR, RANK_ERROR, ROOT_ERROR, TAG_ERROR, TOPOLOGY_ERROR = range(6, 11)
REQUEST_ERROR, START_ERROR, MESSAGE_ERROR, POINTER_ERROR, POSITION_ERROR = range(11, 16)
SIZE_ERROR, TRUNCATED_ERROR, STATUS_ERROR, IN_PLACE_ERROR = range(16, 20)
INTERCOMMUNICATOR_ERROR, WINDOW_ERROR, EPOCH_ERROR, SYNCHRONIZATION_ERROR = range(20, 24)
LOCK_TYPE_ERROR, DISPLACEMENT_ERROR, RANGE_ERROR, ELEMENT_ERROR, GROUP_ERROR = range(24, 29)
