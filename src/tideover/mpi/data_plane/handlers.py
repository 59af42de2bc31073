"""Has the supervisor run one stage of a handler, in one round trip."""

from errno import ENOMEM

from tideover.mpi.data_plane.client import REQUEST_CALLBACK_STAGE, RETURN_RESULT, RUN_CALLBACK, Call
from tideover.mpi.data_plane.constants import MAX_ARGUMENT_COUNT
from tideover.mpi.data_plane.control import ask_supervisor
from tideover.mpi.data_plane.state import Continuation, Plane
from tideover.native import heap, libc
from tideover.native.functions import copy_bytes, native
from tideover.native.structures import Int64Array, get_size

CALL_SIZE, CONTINUATION_SIZE = get_size(Call), get_size(Continuation)
CALLBACK_ARGUMENT_COUNT = 8


@native
def run_handler(plane: Plane, call: Call, request_kind: int) -> int:
    """The supervisor sets the result of `Plane.handled_call`, or replies with a `Continuation`."""
    copy_bytes(plane.handled_call, call, CALL_SIZE)
    for index in range(min(call.argument_count, MAX_ARGUMENT_COUNT)):
        plane.handled_arguments[index] = call.arguments[index]
    continuation = Continuation(ask_supervisor(plane, request_kind, 0))
    libc.free(call.scratch)
    call.scratch = 0
    if not continuation:
        call.result = plane.handled_call.result
        return RETURN_RESULT
    _prepare_callback(plane, call, continuation)
    heap.free(continuation)
    return RUN_CALLBACK


@native
def _prepare_callback(plane: Plane, call: Call, continuation: Continuation) -> None:
    """The scratch memory is the program's, so an image has it."""
    call.scratch = scratch = libc.malloc(continuation.memory_size + 1)
    if not scratch:
        libc.abort_with_error(plane.failure_message, ENOMEM)
    relocations, count = Int64Array(continuation + CONTINUATION_SIZE), continuation.relocation_count
    copy_bytes(scratch, relocations + 8 * count, continuation.memory_size)
    for index in range(count):
        Int64Array(scratch + relocations[index])[0] += scratch
    arguments, values = Int64Array(call.callback_arguments), Int64Array(continuation.arguments)
    for index in range(CALLBACK_ARGUMENT_COUNT):
        arguments[index] = values[index] + (scratch if continuation.offset_mask >> index & 1 else 0)
    call.callback = continuation.function or plane.client.run_call
    call.state_size, call.scratch_size = continuation.state_size, continuation.data_size
    call.handler_stage += 1
    if continuation.is_final:
        call.stage = REQUEST_CALLBACK_STAGE
