"""Runs a handler's sequence of system calls and agreements, without a stage for each.

The arguments of "File_run_steps" are a communicator, the steps, their number, a path and the
client's adapter. `objects.steps.run_system_steps` describes the steps.
"""

from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.file_state import (
    STEP_STAGE,
    SYSTEM_GET_SIZE,
    SYSTEM_OPEN,
    SYSTEM_UNLINK,
    Transfer,
    begin_minimum,
    begin_operation,
)
from tideover.mpi.data_plane.state import Plane
from tideover.native.functions import native
from tideover.native.structures import Structure, get_size

AGREE, IS_PENDING = -1, -(1 << 63)


class Step(Structure):
    """It is in the image. `result` is `IS_PENDING` until the step has run."""

    operation: int
    target: int
    value: int
    result: int


_STEP_SIZE = get_size(Step)


@native
def begin_next_step(plane: Plane, call: Call) -> bool:
    """Record the result of the last callback, if any. Return whether another one is set."""
    transfer, arguments = Transfer(call.scratch), call.arguments
    has_result, error, descriptor = transfer.stage == STEP_STAGE, 0, 0
    for address in range(arguments[1], arguments[1] + arguments[2] * _STEP_SIZE, _STEP_SIZE):
        step = Step(address)
        operation = step.operation
        if step.result == IS_PENDING:
            if error and operation != AGREE:
                continue
            if has_result:
                step.result, has_result = transfer.values.first, False
            elif operation == AGREE:
                transfer.values.first = error
                begin_minimum(plane, call, arguments[0], 1, STEP_STAGE)
                return True
            else:
                has_path = operation in (SYSTEM_OPEN, SYSTEM_UNLINK)
                target = descriptor if operation == SYSTEM_GET_SIZE else step.target
                target = arguments[3] if has_path else target
                begin_operation(call, operation, target, step.value, STEP_STAGE)
                return True
        error = min(step.result, 0)
        if operation == SYSTEM_OPEN:
            descriptor = step.result
        elif operation == AGREE and error:
            break
    return False
