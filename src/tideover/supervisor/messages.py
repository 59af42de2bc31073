"""Messages between an agent and its supervisor. A docstring names the descriptors that it carries.

Each request has exactly one reply, and replies keep the order of the requests.
"""

from typing import Literal

import msgspec

from tideover.filesystem.references import FileReference
from tideover.filesystem.settings import FileServerSettings
from tideover.protocol.messages import Position
from tideover.protocol.records import ReductionOrder


class RankCommand(msgspec.Struct, frozen=True):
    """What a rank runs. `index` is its position among the job's commands, which MPI_APPNUM has."""

    words: tuple[str, ...]
    working_directory: str
    variables: dict[str, str]
    index: int


class GroupSettings(msgspec.Struct, frozen=True, kw_only=True):
    """What a sandbox runs.

    Attributes:
        commands: That of each rank of the group. The last group may have fewer than `group_size`.
        pre_command: A shell command that rank 0 runs before any rank starts, or empty.
        post_command: Likewise, after all have exited.
        environment: The variables of every rank, without credentials.
        stdin_path: The standard input of rank 0, or None for that of `SupplyStdin`.
        may_bind: Each rank has one busy thread, and this machine has a CPU for it.
        virtual_cpu_level: That of the CPU that the ranks see, or None for the machine's.
        mount_directory: An empty directory for the sandbox's root.
        limit_offset: The position of the step limit in the shared words, in bytes.
        step_offsets: Likewise, for the step of each rank of the group.
    """

    job_id: str
    group: int
    group_size: int
    rank_count: int
    commands: tuple[RankCommand, ...]
    environment: dict[bytes, bytes]
    stdin_path: str | None
    may_reset_connections: bool
    mount_directory: str
    limit_offset: int
    step_offsets: tuple[int, ...]
    pre_command: str = ""
    post_command: str = ""
    files: FileServerSettings
    may_bind: bool = False
    reduction_order: ReductionOrder = "mpich"
    virtual_cpu_level: str | None = None

    @property
    def first_rank(self) -> int:
        """The rank in the job of the group's rank 0."""
        return self.group * self.group_size


class Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Base class."""


class Start(Message, frozen=True):
    """Create the sandbox. Descriptors: the shared words and the file server's channel.

    It is the first message, and `Launch` or `Restore` is the second.
    """

    settings: GroupSettings


class Launch(Message, frozen=True):
    """The ranks start from their commands, at the first `Proceed` that the limit permits."""


class Restore(Message, frozen=True):
    """Descriptors: a channel for `PagesMissing`, the ranks' pieces, and those of a `PageFiles`.

    That lacks pages only if the bundle `is_partial`. Answered by `Restored`.
    `is_precopy` and `is_standby` are those of `instructions.Load`.
    """

    checkpoint_id: str
    byte_counts: tuple[int, ...]
    is_partial: bool
    is_precopy: bool = False
    is_standby: bool = False


class PagesMissing(Message, frozen=True):
    """For each piece, the 32-bit indices of the digests that a restore needs and lacks."""

    indices: dict[int, bytes]


class PagesSupplied(Message, frozen=True):
    """Answers `PagesMissing`. Descriptors: those of a new `PageFiles`."""


class Proceed(Message, frozen=True):
    """End any freeze. Let the ranks run up to the step limit, or stop them if `is_paused`."""

    is_paused: bool = False


class Freeze(Message, frozen=True):
    """Stop the ranks, flush their mappings and drain their links. `Frozen` events follow."""

    cut_id: str
    call_timeout_seconds: float | None = None  # As in the instruction.


class PauseLinks(Message, frozen=True):
    """Park the ranks, and drain their links to `groups`. `LinksPaused` events follow."""

    cut_id: str
    groups: tuple[int, ...]


class ResumeLinks(Message, frozen=True):
    """End `PauseLinks`."""


class StartLog(Message, frozen=True):
    """Log the inputs of the ranks, which are still frozen after a capture."""

    rank_capacity_bytes: int


class StopLog(Message, frozen=True):
    """Discard the log."""


class StartShadow(Message, frozen=True):
    """Run the restored ranks on a log. `LagMeasured` events follow, and then `ReplayFinished`."""


class AddLogConnection(Message, frozen=True):
    """Descriptor: an authenticated TCP socket between `rank` and its shadow."""

    rank: int


class MeasurePieces(Message, frozen=True):
    """All groups are frozen and drained. Answered by `PiecesMeasured`."""


class SupplyBase(Message, frozen=True):
    """Descriptors: each rank's piece of a bundle whose pages the next `WritePieces` need not copy.

    Each piece starts with as many digests as `digest_counts` says.
    """

    digest_counts: tuple[int, ...]


class WritePieces(Message, frozen=True):
    """Descriptors: a buffer for each rank, then the `FreeSlots`. Answered by `PiecesWritten`."""

    checkpoint_id: str
    step: int


class SupplyStdin(Message, frozen=True):
    """Descriptor: a file with the piped input of rank 0, or its start if that `is_truncated`."""

    is_truncated: bool


class GrantTextCredit(Message, frozen=True):
    """Answers one `TextCreditUsed`, once the destination of the ranks' text has room."""


class EndRanks(Message, frozen=True):
    """Kill the ranks, and keep the file server. No request is answered from then on."""


class AddConnection(Message, frozen=True):
    """Descriptor: an authenticated TCP socket, unless the newest holder has it as `socket_id`."""

    rank: int
    peer_rank: int
    socket_id: int | None = None


class AddSocketHolder(Message, frozen=True):
    """Descriptor: the channel to a new holder of sockets."""


class DropConnections(Message, frozen=True):
    """The connections to `groups` are stale. `change_count` counts the instance's such messages."""

    groups: tuple[int, ...]
    change_count: int


class Restored(Message, frozen=True):
    """The ranks hold at the cut of `step`. `corruption` says why the pieces could not be read.

    If a standby's restore `is_refused` for an address of the host, no rank exists.
    """

    step: int
    corruption: str | None = None
    is_at_boundary: bool = False
    is_refused: bool = False


class AtBoundary(Message, frozen=True):
    """Each rank has exited, or waits at the limit with one of the step `words`."""

    words: tuple[int, ...]


class Frozen(Message, frozen=True):
    """Repeated whenever the position changes. With `is_timeout`, a thread has not stopped."""

    cut_id: str
    position: Position
    is_timeout: bool = False


class LinksPaused(Message, frozen=True):
    """Repeated whenever `byte_balance`, which counts only the paused links, changes."""

    cut_id: str
    byte_balance: int
    obstacle: str | None = None


class PiecesMeasured(Message, frozen=True):
    """`byte_bounds` has a sufficient buffer size for each rank. `slot_bound` is for all pages."""

    byte_bounds: tuple[int, ...]
    slot_bound: int
    file_references: tuple[FileReference, ...]


class PiecesWritten(Message, frozen=True):
    """The size of each rank's piece. After an `error` of the page store, it can be asked again."""

    byte_counts: tuple[int, ...]
    error: str | None = None


class ConnectionRequest(Message, frozen=True):
    """Answered by `AddConnection` once the peer is reachable."""

    rank: int
    peer_rank: int


class LinkLost(Message, frozen=True):
    """`change_count` is that of the last `DropConnections`."""

    peer_rank: int
    change_count: int


class Blocked(Message, frozen=True):
    """Describes the MPI call that `rank` is blocked in; None when that ends."""

    rank: int
    description: str | None


class ConfirmBlocked(Message, frozen=True):
    """Answered by `BlockedConfirmed`."""


class BlockedConfirmed(Message, frozen=True):
    """Every `Blocked` that was due at the `ConfirmBlocked` has been sent.

    Attributes:
        idle_switch_count: How often all threads have left a CPU, if only MPI or a lock wakes any.
        lock_calls: With that count, the wait for a file lock of each rank that has one.
    """

    idle_switch_count: int | None = None
    lock_calls: dict[int, str] = {}


class LinesRead(Message, frozen=True):
    """Whole lines of standard output. `first_index` counts the rank's lines since its launch."""

    rank: int
    first_index: int
    lines: list[bytes]


class ErrorTextRead(Message, frozen=True):
    """Bytes of standard error."""

    rank: int
    text: bytes


class TextCreditUsed(Message, frozen=True):
    """A credit's worth of text has been sent. Without any credit, the ranks' pipes are not read."""


class CoresBound(Message, frozen=True):
    """The CPUs of the ranks that are bound now."""

    cpus: tuple[int, ...]


class LagMeasured(Message, frozen=True):
    """How far the last shadow trails its original, if that is known."""

    seconds: float | None


class ReplayFinished(Message, frozen=True):
    """Each shadow waits at the end of its log."""


class RankExited(Message, frozen=True):
    """The rank's process tree has ended without an error, now or before the restored checkpoint."""

    rank: int


class PostReached(Message, frozen=True):
    """The programs of all of the group's ranks have exited, and the job has a `--post` command."""


class Failed(Message, frozen=True):
    """The job stops after an "error", and tries again after a "crash"."""

    kind: Literal["error", "crash"]
    message: str


ToSupervisor = (
    Start
    | Launch
    | Restore
    | Proceed
    | Freeze
    | PauseLinks
    | ResumeLinks
    | StartLog
    | StopLog
    | StartShadow
    | AddLogConnection
    | MeasurePieces
    | SupplyBase
    | WritePieces
    | SupplyStdin
    | GrantTextCredit
    | EndRanks
    | ConfirmBlocked
    | AddConnection
    | AddSocketHolder
    | DropConnections
)
Reply = Restored | PiecesMeasured | PiecesWritten
Event = (
    ConnectionRequest
    | LinkLost
    | Blocked
    | BlockedConfirmed
    | LinesRead
    | ErrorTextRead
    | TextCreditUsed
    | CoresBound
    | AtBoundary
    | Frozen
    | LinksPaused
    | LagMeasured
    | ReplayFinished
    | RankExited
    | PostReached
    | Failed
)
