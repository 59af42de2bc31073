"""The structures of `client/core.c`. They are in every image, so no field or value may change."""

from tideover.native.structures import Atomic, Inline, Int32, Int64Array, Structure, UInt32

CLIENT_VERSION = 1
# What the engine returns to the client.
RETURN_RESULT, RUN_CALLBACK, ENTER_AGAIN = range(3)
# The values of `Call.stage`.
START_STAGE, WAIT_STAGE, HANDLER_STAGE, BOUNDARY_STAGE, RETURN_STAGE = range(5)
FLUSH_STAGE, FINAL_BARRIER_STAGE, REQUEST_CALLBACK_STAGE, FILE_STAGE = range(5, 9)
# The bits of `RequestCallbacks.actions`.
QUERY_ACTION, FREE_ACTION, CANCEL_ACTION, IS_COMPLETE = 1, 2, 4, 8
# The results of the progress thread's call.
IDLE_RESULT, ACTIVE_RESULT, NO_WINDOW_RESULT = range(3)


class Client(Structure):
    """One process's variables.

    Attributes:
        token: Not 0 once the supervisor knows this process. A fork or an exec clears it.
        engine: The function that the client enters, or 0 if it must attach one.
        entered_count: The threads that may have a frame of the engine.
        run_call: The function that runs a `Call` to its end.
    """

    token: int
    is_parked: Atomic[int]
    engine: int
    entered_count: Atomic[int]
    run_call: int


class Words(Structure):
    first: int
    second: int
    third: int
    fourth: int
    fifth: int
    sixth: int
    seventh: int
    eighth: int


class Call(Structure):
    """A call in progress. A thread leaves the engine with it, and may enter another engine.

    Attributes:
        key: Equal only in calls of equal `name`. It is negative if a handler has made the call.
        request: The handle of the request that a blocking routine waits for.
        completed_count: The leading requests of a wait for all that are known to be complete.
        scratch: Memory of the C library with a handler's state and data, or a `Transfer`.
        handler_stage: The number of the handler's next stage.
        combining_request: The handle of the collective whose user operation runs, or 0.
        operands: Memory of the C library with that operation's operands.
    """

    key: int
    name: int
    binding: int
    arguments: Int64Array
    argument_count: int
    stage: int
    result: int
    callback: int
    callback_arguments: Inline[Words]
    callback_result: int
    request: int
    completed_count: int
    scratch: int
    scratch_size: int
    state_size: int
    handler_stage: int
    combining_request: int
    operands: int
    reserved: Inline[Words]


class Status(Structure):
    """MPICH's `MPI_Status`. Bit 0 of `high_count` tells that the request was cancelled."""

    low_count: UInt32
    high_count: UInt32
    source: Int32
    tag: Int32
    error: Int32


STATUS_SIZE = 20


class RequestCallbacks(Structure):
    """Those of a generalized request, in the program's heap. The function `run` takes a list."""

    run: int
    next: "RequestCallbacks"
    actions: int
    status: Status
