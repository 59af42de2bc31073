"""The messages between a file server and its agent, which holds the keys and the token."""

import msgspec

from tideover.checkpoint.piece import PieceLabel
from tideover.filesystem.inputs.records import InboxFile, InputEntry, InputSpan
from tideover.filesystem.references import FileReference
from tideover.protocol.identifiers import Epoch
from tideover.protocol.messages import WaitCause


class Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Base class."""


class Load(Message, frozen=True):
    """The first message. With a `label`, it has the descriptor of that piece."""

    label: PieceLabel | None = None
    byte_count: int = 0


class RaiseEpoch(Message, frozen=True):
    """Give the origin of `epoch` to new chunks."""

    epoch: Epoch


class Attach(Message, frozen=True):
    generation: Epoch


class SetHold(Message, frozen=True):
    """The ranks stay at this checkpoint, or with None go on. Answered by `HoldSet`."""

    checkpoint_id: str | None


class SetStopping(Message, frozen=True):
    """Whether ranks of the job are being stopped, so that no request may wait for the store."""

    is_stopping: bool


class Detach(Message, frozen=True):
    pass


class DropConnections(Message, frozen=True):
    """These groups have moved."""

    groups: tuple[int, ...]


class AddConnection(Message, frozen=True):
    """Has the descriptor of an authenticated stream."""

    group: int
    generation: Epoch
    is_outgoing: bool


class PauseRequests(Message, frozen=True):
    """Start no request that may call a peer. `RequestsPaused` follows when none is running."""

    pause_id: int


class ResumeRequests(Message, frozen=True):
    pass


class StartLog(Message, frozen=True):
    """The ranks are still frozen after a snapshot."""


class StopLog(Message, frozen=True):
    pass


class StartShadow(Message, frozen=True):
    """Serve the restored ranks without a peer, with the help of a log. Answered by `Loaded`."""


class AddLogConnection(Message, frozen=True):
    """Has the descriptor of a stream between a server and its shadow."""


class WriteBackMappings(Message, frozen=True):
    """Fetch the dirty pages of a failed run's mappings. `MappingsWritten` follows."""


class TakeSnapshot(Message, frozen=True):
    """Answered by `SnapshotTaken` or `SnapshotRefused`. It replaces an unwritten snapshot."""

    references: list[FileReference]
    is_evidence: bool = False  # It is for no checkpoint, so a failure does not prevent it.


class WritePiece(Message, frozen=True):
    """Has the descriptor of a buffer for the last snapshot. Answered by `PieceWritten`."""

    label: PieceLabel
    step: int


class FindChunk(Message, frozen=True):
    """Answered by `ChunkFound`."""

    digest: bytes


class Reply(Message, frozen=True):
    """Answers a `Call`. A call that stops the job gets no reply."""

    call_id: int
    data: bytes


class Loaded(Message, frozen=True):
    """`corruption` says why the piece is unusable."""

    corruption: str | None = None


class HoldSet(Message, frozen=True):
    pass


class SnapshotTaken(Message, frozen=True):
    byte_bound: int


class SnapshotRefused(Message, frozen=True):
    """The program has broken a rule, so its files must not be saved."""

    message: str


class PieceWritten(Message, frozen=True):
    byte_count: int


class ChunkFound(Message, frozen=True):
    """`data` is the server's cached copy. With `is_referenced`, the job has written the chunk."""

    data: bytes | None
    is_referenced: bool


class RequestsPaused(Message, frozen=True):
    pause_id: int


class MappingsWritten(Message, frozen=True):
    pass


class RequestConnection(Message, frozen=True):
    group: int
    generation: Epoch


class LinkLost(Message, frozen=True):
    """A call to `group` has an unknown effect, so the job must roll back."""

    group: int


class LocksRefused(Message, frozen=True):
    """Every wait for a lock has met a conflict since the previous such message."""


class Waiting(Message, frozen=True):
    """A request waits. This is repeated every `waits.REPORT_SECONDS` while one does."""

    cause: WaitCause


class Failed(Message, frozen=True):
    """The program has broken a rule, or an input has changed."""

    message: str


class Problem(Message, frozen=True):
    """A message for the user. The job continues."""

    message: str


class StoreChunk(Message, frozen=True):
    """The reply is empty, and means that the chunk is durable."""

    digest: bytes
    data: bytes


class StoreCachedChunks(Message, frozen=True):
    """As `StoreChunk`, with the descriptor of a file that has the chunks.

    The reply is an error message if the file's bytes are not those of a digest.

    Attributes:
        chunks: Each one's digest, offset and size, and whether this server has created it.
    """

    chunks: list[tuple[bytes, int, int, bool]]


class FetchChunk(Message, frozen=True):
    """The reply is the verified chunk."""

    digest: bytes


class StartInputs(Message, frozen=True):
    """Sent at a launch. The reply is the decimal `scope` of the job's input records."""


class GetDirectory(Message, frozen=True):
    """The reply is an `InputDirectory`. With a `name`, it has at most that entry."""

    scope: int
    path: bytes
    name: bytes
    is_private: bool


class GetSpan(Message, frozen=True):
    """The reply is an `InputSpan`. With `may_store`, a new one's blocks go to the store."""

    scope: int
    path: bytes
    entry: InputEntry
    index: int
    may_store: bool


class FindSpans(Message, frozen=True):
    """The reply lists those of `names` that have a record."""

    scope: int
    names: list[str]


class RecordSpans(Message, frozen=True):
    """The reply is empty. Each of `spans` is what a rank has read, with its blocks' digests."""

    scope: int
    spans: list[tuple[GetSpan, tuple[bytes, ...]]]


class RecordLastSpans(Message, frozen=True):
    """The reply is empty. The ranks have exited, and `spans` may have no record of their own."""

    scope: int
    spans: dict[str, InputSpan]


class HashInputs(Message, frozen=True):
    """The reply is empty, and means that every input of the launch has its digests."""

    scope: int


class ListInbox(Message, frozen=True):
    """The reply is the list of the inbox's files, as paths in the launch directory."""


class GetInboxFile(Message, frozen=True):
    """The reply is the present `InboxFile`, or None. `known` is the last reply for `path`."""

    scope: int
    path: bytes
    known: InboxFile | None


class GetInboxEntry(Message, frozen=True):
    """The reply is an `InputEntry`, or empty if the job has never had that file."""

    scope: int
    source_path: bytes


StoreRequest = (
    StoreChunk
    | StoreCachedChunks
    | FetchChunk
    | StartInputs
    | HashInputs
    | GetDirectory
    | GetSpan
    | FindSpans
    | RecordSpans
    | RecordLastSpans
    | ListInbox
    | GetInboxFile
    | GetInboxEntry
)


class Call(Message, frozen=True):
    """A request that may wait for the store. Replies come in any order."""

    call_id: int
    request: StoreRequest


ToServer = (
    Load
    | RaiseEpoch
    | Attach
    | Detach
    | SetHold
    | SetStopping
    | DropConnections
    | AddConnection
    | WriteBackMappings
    | TakeSnapshot
    | WritePiece
    | FindChunk
    | PauseRequests
    | ResumeRequests
    | StartLog
    | StopLog
    | StartShadow
    | AddLogConnection
    | Reply
)
ToAgent = (
    Loaded
    | HoldSet
    | SnapshotTaken
    | SnapshotRefused
    | PieceWritten
    | ChunkFound
    | RequestsPaused
    | MappingsWritten
    | RequestConnection
    | LinkLost
    | Waiting
    | LocksRefused
    | Failed
    | Problem
    | Call
)
