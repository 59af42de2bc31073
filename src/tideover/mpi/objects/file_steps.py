"""Runs a routine of MPI-IO, which is a generator of system calls and collectives in the rank.

Only the steps' results are kept between the stages, and each stage replays the generator with
them. So a generator changes the tables only after its last step.
"""

import errno
import functools
import os
from collections.abc import Callable, Generator
from typing import Any, TypeVar

from tideover.mpi.calls import Callback, Invoke, Scratch
from tideover.mpi.interface.abi import HANDLES, MPICH, FileOperation
from tideover.mpi.objects.context import (
    Context,
    MpiError,
    encode_state,
    pack_integers,
    register_handler,
    unpack_integers,
)

_Result = TypeVar("_Result")
# A step is created only when it is due. Its result is the first 8 bytes of its scratch.
Steps = Generator[Callable[[], Invoke | Callback], int, _Result]
DATA = Scratch(8)  # The address of a system call's `data`.
_ERROR_NAMES = {
    errno.ENOENT: "NO_SUCH_FILE",
    errno.EEXIST: "FILE_EXISTS",
    errno.EACCES: "ACCESS",
    errno.EROFS: "READ_ONLY",
    errno.ENOSPC: "NO_SPACE",
    errno.EDQUOT: "QUOTA",
    **dict.fromkeys((errno.EISDIR, errno.ENOTDIR, errno.ENAMETOOLONG, errno.ELOOP), "BAD_FILE"),
}


def register_steps(*names: str) -> Callable[[Callable[..., Steps[Any]]], Callable[..., Any]]:
    """Like `register_handler`. The generator does not get the last argument, the file adapter."""

    def register(generate_steps: Callable[..., Steps[Any]]) -> Callable[..., Any]:
        @functools.wraps(generate_steps)
        def run_stage(context: Context, *inputs: Any) -> Any:
            results = context.state
            if context.call.stage:
                context.check_invoked_routine()
                results += unpack_integers(context.call.scratch[:8], "q")
            steps = generate_steps(context, *inputs[:-1])
            try:
                create_step = next(steps)
                for result in results:
                    create_step = steps.send(result)
            except StopIteration as stop:
                return stop.value
            step = create_step()
            step.state = encode_state(*results)
            return step

        return register_handler(*names)(run_stage)

    return register


def create_system_call(
    context: Context, operation: FileOperation, *arguments: int | Scratch, data: bytes = b""
) -> Callback:
    """`arguments` are those of `run_file_operation` in the client."""
    adapter = context.call.arguments[-1]
    return Callback(adapter, (Scratch(0), int(operation), *arguments), bytes(8) + data)


def call_system(
    context: Context, operation: FileOperation, file: int | bytes, value: int = 0
) -> Steps[int]:
    """Return the result, or the negated errno. `file` is a descriptor or a path."""
    argument, data = (DATA, file + b"\0") if isinstance(file, bytes) else (file, b"")
    return (yield lambda: create_system_call(context, operation, argument, value, data=data))


def agree_on_error(communicator: int, result: int) -> Steps[int]:
    """Wait for all ranks. Return 0, or one of their results that is a negated errno."""
    arguments = -1, Scratch(0), 1, HANDLES["INT64_T"], HANDLES["MIN"], communicator  # In place.
    return (yield lambda: Invoke("Allreduce", arguments, pack_integers([min(result, 0)], "q")))


def create_file_error(class_name: str, path: bytes, problem: str) -> MpiError:
    return MpiError(MPICH.integers[f"ERR_{class_name}"], f"{os.fsdecode(path)!r}: {problem}")


def check_result(result: int, path: bytes) -> int:
    if result < 0:
        raise create_file_error(_ERROR_NAMES.get(-result, "IO"), path, os.strerror(-result))
    return result
