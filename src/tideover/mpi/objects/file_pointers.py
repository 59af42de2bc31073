"""The shared pointer of a file, and the lock of its atomic mode.

Both are in a hidden window, in which rank 0 of the file has one word.
"""

from tideover.mpi.calls import Scratch
from tideover.mpi.data_plane.constants import LOCK_EXCLUSIVE
from tideover.mpi.interface.abi import HANDLES
from tideover.mpi.objects.context import Context
from tideover.mpi.objects.steps import WORD_TYPE, Steps, find_minimum, gather_words, invoke_routine
from tideover.mpi.objects.tables import File

_NO_POSITION = 2**63 - 1


def update_pointer(file: File, operation: str = "NO_OP", operand: int = 0) -> Steps[int]:
    """Apply the predefined `operation` to the shared pointer, and return its earlier value."""
    arguments = Scratch(0), Scratch(8), WORD_TYPE, 0, 0, HANDLES[operation], file.window
    return (yield from invoke_routine("Fetch_and_op", *arguments, words=[operand, 0]))[1]


def update_collectively(context: Context, file: File, operation: str, operand: int) -> Steps[int]:
    """Rank 0 updates the pointer after all ranks' earlier calls. All get its earlier value."""
    position = yield from find_minimum(file.communicator, _NO_POSITION)
    if not context.tables.communicators[file.communicator].rank:
        position = yield from update_pointer(file, operation, operand)
    return (yield from find_minimum(file.communicator, position))


def reserve_in_order(context: Context, file: File, count: int) -> Steps[int]:
    """Advance the pointer by each rank's `count` of etypes. Return this rank's position."""
    communicator = context.tables.communicators[file.communicator]
    counts = yield from gather_words(communicator, [count])
    start = yield from update_collectively(context, file, "SUM", sum(counts))
    return start + sum(counts[: communicator.rank])


def lock_file(file: File) -> Steps[None]:
    if file.is_atomic:
        yield from invoke_routine("Win_lock", LOCK_EXCLUSIVE, 0, 0, file.window)


def unlock_file(file: File) -> Steps[None]:
    if file.is_atomic:
        yield from invoke_routine("Win_unlock", 0, file.window)
