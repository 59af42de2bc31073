"""The state of a window, and its messages. Both are stored as they are, so no field may change."""

from tideover.mpi.data_plane.state import Communicator, Datatype
from tideover.native.functions import native
from tideover.native.structures import Inline, Structure, get_size

# The values of `Message.kind`. Those up to `COMPARISON_MESSAGE` access the target's memory.
ACCUMULATION_MESSAGE, COMPARISON_MESSAGE, FLUSH_MESSAGE, UNLOCK_MESSAGE = range(4)
FLUSHED_MESSAGE, GRANT_MESSAGE, POST_MESSAGE, COMPLETION_MESSAGE = range(4, 8)
SHARED_LOCK_MESSAGE, EXCLUSIVE_LOCK_MESSAGE, LOCK_ALL_MESSAGE = range(8, 11)
# The values of `Message.operation` that are no `transport.messages.OperationCode`.
REPLACE, NO_OPERATION = -1, -2
# The values of `Target.access`. From `STARTED` on, the rank may access the target.
NO_ACCESS, AWAITS_POST, AWAITS_LOCK, STARTED, LOCKED, LOCKED_WITHOUT_CHECK = range(6)
# The values of `Target.access` while the end of an epoch is not announced yet. With the last one,
# a flush has confirmed all accesses, so the call does not wait for the unlock's confirmation.
COMPLETING, UNLOCKING, UNLOCKING_AFTER_FLUSH = -1, -2, -3
NO_REPLY, UNBOUNDED = -1, -1


class Target(Structure):
    """What an origin knows of one rank.

    Attributes:
        size: The bytes of the rank's part, or `UNBOUNDED`. `unit` is its displacement unit.
        post_count: Its calls of MPI_Win_post that no MPI_Win_start has matched.
        flush_count: The flushes and unlocks that it has not confirmed.
        unflushed_size: The bytes of the accesses since the last flush. One of those `has_reads`.
    """

    size: int
    unit: int
    access: int
    post_count: int
    flush_count: int
    unflushed_size: int
    has_reads: int


class WindowState(Structure):
    """A `Target` for each rank follows.

    Attributes:
        context: That of the window's own communicator.
        holder_count: The holders of a shared lock of this rank's part, or -1 for an exclusive one.
        has_waiting_writer: An exclusive lock is requested, so no further shared one is granted.
        is_exposed: MPI_Win_post has named `origin_count` origins. `completion_count` have ended.
        reply_count: Numbers the replies with data, as their tag.
    """

    handle: int
    context: int
    base: int
    holder_count: int
    has_waiting_writer: int
    is_fenced: int
    is_started: int
    is_exposed: int
    origin_count: int
    completion_count: int
    reply_count: int


class Window(Structure):
    communicator: Communicator
    byte_type: Datatype
    state: Inline[WindowState]


class Message(Structure):
    """An access also has the target datatype's run offsets, run sizes and axes, and then its data.

    It travels in `WINDOW_CONTEXT`. A reply with data is a message of the window's communicator.

    Attributes:
        context: That of the window's communicator, in which the sender has the rank `origin`.
        offset: Of the first item, from the target's base.
        size: The packed bytes of all items.
        item_size: With the following fields, those of the target's `Datatype`.
    """

    kind: int
    context: int
    origin: int
    reply_tag: int
    operation: int
    offset: int
    size: int
    item_size: int
    extent: int
    lower_bound: int
    is_one_run: int
    element: int
    run_count: int
    axis_count: int


WINDOW_SIZE, TARGET_SIZE, MESSAGE_SIZE = get_size(Window), get_size(Target), get_size(Message)


@native
def get_target(window: Window, rank: int) -> Target:
    return Target(window + WINDOW_SIZE + rank * TARGET_SIZE)
