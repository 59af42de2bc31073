"""Runs a routine that is a generator of system calls and communication in the rank.

Only the steps' results are kept between the stages, and each stage replays the generator with
them. So a generator changes the tables only after its last step, or in `record_value`. Other
threads run between two stages.
"""

import errno
import functools
import os
from collections.abc import Callable, Generator, Sequence
from typing import Any, TypeVar

from tideover.mpi.calls import Callback, Invoke, Scratch
from tideover.mpi.data_plane.constants import IN_PLACE
from tideover.mpi.data_plane.file_steps import AGREE, IS_PENDING
from tideover.mpi.interface.abi import HANDLES, MPICH, SystemOperation
from tideover.mpi.interface.routines import ROUTINES
from tideover.mpi.objects.context import (
    Context,
    MpiError,
    encode_state,
    pack_integers,
    register_handler,
    unpack_integers,
)
from tideover.mpi.objects.tables import Communicator

_Result = TypeVar("_Result")
Words = tuple[int, ...]
# A step is created only when it is due. Its result is the given number of words of its scratch.
Steps = Generator[tuple[Callable[[], Invoke | Callback], int], Words, _Result]
DATA = Scratch(8)  # The address of a system call's `data`.
WORD_TYPE = HANDLES["INT64_T"]

_ERROR_NAMES = {
    errno.ENOENT: "NO_SUCH_FILE",
    errno.EEXIST: "FILE_EXISTS",
    errno.EACCES: "ACCESS",
    errno.EROFS: "READ_ONLY",
    errno.ENOSPC: "NO_SPACE",
    errno.EDQUOT: "QUOTA",
    errno.ENOMEM: "NO_MEM",
    **dict.fromkeys((errno.EISDIR, errno.ENOTDIR, errno.ENAMETOOLONG, errno.ELOOP), "BAD_FILE"),
}
_REPLAYING = "replaying"
SystemStep = tuple[int, int, int]  # A `SystemOperation`, a target and a value.
AGREEMENT: SystemStep = AGREE, 0, 0


def is_replaying(context: Context) -> bool:
    """Return whether the previous stage was one of `run_steps`."""
    return context.state[:1] == [_REPLAYING]


def run_steps(context: Context, steps: Steps[_Result]) -> _Result | Invoke | Callback:
    results: list[Any] = []
    if is_replaying(context):
        context.check_invoked_routine()
        _, word_count, *results = context.state
        if results and isinstance(records := results[-1], dict):
            context.records, results = records, results[:-1]
        results.append(unpack_integers(context.call.scratch[: 8 * word_count], "q"))
    try:
        create_step, word_count = next(steps)
        for result in results:
            create_step, word_count = steps.send(tuple(result))
    except StopIteration as stop:
        value: _Result = stop.value
        return value
    step = create_step()
    step.state = encode_state(_REPLAYING, word_count, *results, context.records)
    return step


def record_value(context: Context, name: str, compute_value: Callable[[], int]) -> int:
    """Call `compute_value` only in the first stage that gets here. Later ones get its result."""
    if name not in context.records:
        context.records[name] = compute_value()
    return context.records[name]


def register_steps(*names: str) -> Callable[[Callable[..., Steps[Any]]], Callable[..., Any]]:
    """Like `register_handler`. The generator does not get the argument `@system_adapter`."""

    def register(generate_steps: Callable[..., Steps[Any]]) -> Callable[..., Any]:
        @functools.wraps(generate_steps)
        def run_stage(context: Context, *inputs: Any) -> Any:
            has_adapter = ROUTINES[context.call.name].parameters[-1].is_hidden
            return run_steps(context, generate_steps(context, *inputs[: len(inputs) - has_adapter]))

        return register_handler(*names)(run_stage)

    return register


def invoke_routine(name: str, *arguments: int | Scratch, words: Sequence[int] = ()) -> Steps[Words]:
    """The scratch has `words`. Return what the routine has left there."""
    return (yield lambda: Invoke(name, arguments, pack_integers(words, "q")), len(words))


def gather_words(communicator: Communicator, words: Sequence[int]) -> Steps[Words]:
    """Return the `words` of each rank, in one sequence."""
    arguments = IN_PLACE, 0, WORD_TYPE, Scratch(0), len(words), WORD_TYPE, communicator.handle
    return invoke_routine("Allgather", *arguments, words=[*words] * len(communicator.all_members))


def find_minimum(communicator: int, value: int) -> Steps[int]:
    """Wait for all ranks, and return the smallest `value`."""
    arguments = IN_PLACE, Scratch(0), 1, WORD_TYPE, HANDLES["MIN"], communicator
    return (yield from invoke_routine("Allreduce", *arguments, words=[value]))[0]


def agree_on_error(communicator: int, result: int) -> Steps[int]:
    """Wait for all ranks. Return 0, or one of their results that is a negated errno."""
    return find_minimum(communicator, min(result, 0))


def create_system_call(
    context: Context, operation: SystemOperation, *arguments: int | Scratch, data: bytes = b""
) -> Callback:
    """`arguments` are those of `run_system_operation` in the client."""
    adapter = context.call.arguments[-1]
    return Callback(adapter, (Scratch(0), int(operation), *arguments), bytes(8) + data)


def call_system(
    context: Context, operation: SystemOperation, target: int | bytes = 0, value: int = 0
) -> Steps[int]:
    """Return the result, or the negated errno. `target` is an integer or a path."""
    argument, data = (DATA, target + b"\0") if isinstance(target, bytes) else (target, b"")
    return (yield lambda: create_system_call(context, operation, argument, value, data=data), 1)[0]


def run_system_steps(
    context: Context, communicator: int, steps: Sequence[SystemStep], path: bytes = b""
) -> Steps[tuple[int, dict[int, int]]]:
    """Return 0 or a negated errno, and the result of each operation that has run.

    OPEN and UNLINK use `path`, and GET_SIZE the descriptor from OPEN. After an error, a rank skips
    to the next `AGREEMENT`, at which all ranks stop.
    """
    results: dict[int, int] = {}
    if context.tables.has_file_engine:
        data = pack_integers([word for step in steps for word in (*step, IS_PENDING)], "q")
        arguments = Scratch(0), len(steps), Scratch(len(data)), context.call.arguments[-1]
        words = yield (
            lambda: Invoke("File_run_steps", (communicator, *arguments), data + path + b"\0"),
            4 * len(steps),
        )
        pairs = zip(words[::4], words[3::4], strict=True)
        results = {operation: result for operation, result in pairs if result != IS_PENDING}
        return results.get(AGREE) or min(0, *results.values()), results
    error = 0
    for operation, target, value in steps:  # An image of an earlier release may be at any step.
        if operation == AGREE and (error := (yield from agree_on_error(communicator, error))):
            break
        if operation != AGREE and not error:
            if operation == SystemOperation.GET_SIZE:
                target = results[SystemOperation.OPEN]
            has_path = operation in (SystemOperation.OPEN, SystemOperation.UNLINK)
            step = SystemOperation(operation), path if has_path else target, value
            results[operation] = yield from call_system(context, *step)
            error = min(results[operation], 0)
    return error, results


def create_file_error(class_name: str, path: bytes, problem: str) -> MpiError:
    return MpiError(MPICH.integers[f"ERR_{class_name}"], f"{os.fsdecode(path)!r}: {problem}")


def check_result(result: int, path: bytes) -> int:
    if result < 0:
        raise create_file_error(_ERROR_NAMES.get(-result, "IO"), path, os.strerror(-result))
    return result
