"""Messages between a rank and its agent. A docstring names the descriptors that travel along."""

from typing import Literal

import msgspec

from tideover.checks import Check
from tideover.output.manifest import ChunkReference


class RankSpecification(msgspec.Struct, frozen=True, kw_only=True):
    """Starts a rank. Descriptors: channel, shared words, standard output, bootstrap log.

    Attributes:
        seed: Seeds the generators that the program leaves unseeded.
        imported_step: The step of the checkpoint from `--restart-from`, or 0.
        restart_directory: Where a compiled model's client writes its restart files.
        is_loopback: All nodes of the job are on this machine.
        may_bind: The rank may bind itself to a core.
        image_key: Encrypts the environment in a process image.
        is_setup_repeated: Another process of the rank has run set-up and step 0.
        input_names: The `--input` files that a compiled model gets.
        unchecked_input_names: Those of them that may change or vanish, such as logs.
        log_paths: Those of `NodeSettings`.
    """

    job_id: str
    launch_id: str
    rank: int
    rank_count: int
    group_size: int
    output_directory: str
    staging_directory: str
    replay_bytes: int | None
    replay_digest: str | None
    is_divergence_fatal: bool = True
    ignored_checks: frozenset[Check] = frozenset()
    ignored_files: tuple[str, ...] = ()
    seed: str = ""
    imported_step: int = 0
    restart_directory: str = ""
    is_loopback: bool = False
    may_bind: bool = True
    image_key: bytes = b""
    is_setup_repeated: bool = False
    input_names: tuple[str, ...] = ()
    unchecked_input_names: tuple[str, ...] = ()
    log_paths: tuple[str, ...] = ()


class ChannelMessage(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Base class."""


class Attach(ChannelMessage, frozen=True):
    """Start to communicate in a new generation. Descriptors: the group's channels."""


class AddConnection(ChannelMessage, frozen=True):
    """Descriptor: an authenticated TCP socket."""

    peer_rank: int


class DropConnections(ChannelMessage, frozen=True):
    """These groups have moved."""

    groups: tuple[int, ...]


class CaptureRequest(ChannelMessage, frozen=True):
    """Descriptor: the buffer. Answered by `Captured`, `CaptureCancelled` or `BufferTooSmall`."""

    checkpoint_id: str
    step: int
    is_hold: bool
    buffer_id: int
    capacity: int
    has_huge_pages: bool = False


class CancelCapture(ChannelMessage, frozen=True):
    """Forget the request, and end the hold that followed it."""

    checkpoint_id: str


class LoadRequest(ChannelMessage, frozen=True):
    """Descriptor: the piece. Answered by `Loaded` or `LoadRefused`."""

    checkpoint_id: str
    buffer_id: int
    capacity: int
    byte_count: int
    digest: str


class ShadowRequest(LoadRequest, frozen=True):
    """Load a wave's piece and follow its primary. Descriptors: the piece, the stream."""


class WaveRequest(ChannelMessage, frozen=True):
    """Capture at the next boundary, and forward from then on. Descriptors: buffer, stream."""

    wave_id: str
    buffer_id: int
    capacity: int


class ChunksStaged(ChannelMessage, frozen=True):
    """Answers `ChunksMissing`."""

    error: str | None


class ChunksStored(ChannelMessage, frozen=True):
    """The store holds these output chunks."""

    digests: list[str]


class Proceed(ChannelMessage, frozen=True):
    """End the hold."""


class Return(ChannelMessage, frozen=True):
    """Let `job.run` return."""


class JoinWorld(ChannelMessage, frozen=True):
    """Precedes `Proceed` for a compiled model, which is launched again if the id is new."""

    world_id: str


class Fence(ChannelMessage, frozen=True):
    """Enter a barrier of all ranks, or withdraw with `entries` None. Answered by `FenceDone`."""

    world_id: str
    key: str
    entries: dict[str, str] | None


class FenceDone(ChannelMessage, frozen=True):
    """Has the entries of all ranks, or None if one withdrew before the last had entered."""

    world_id: str
    key: str
    entries: dict[str, str] | None


class ModelFailed(ChannelMessage, frozen=True):
    """A compiled model's process has ended after `step`. Its driver waits for a load."""

    step: int
    message: str


class ModelLaunched(ChannelMessage, frozen=True):
    """Rank 0's model has needed `seconds` to start at `step`, beyond the time of its steps."""

    step: int
    seconds: float


class SetupComplete(ChannelMessage, frozen=True):
    """The rank holds before `step`. A piece of its state would have `piece_bytes`."""

    step: int
    step_count: int | None
    piece_bytes: int


class Captured(ChannelMessage, frozen=True):
    """The buffer holds the piece. The next one may need `padding_bytes` more."""

    checkpoint_id: str
    step: int
    is_final: bool
    message_balance: int
    byte_count: int
    seconds: float
    padding_bytes: int
    part_digests: dict[int, bytes] | None = None


class BufferPinned(ChannelMessage, frozen=True):
    """Arrays of the rank live in the request's buffer until `BufferUnpinned` or its exit."""

    checkpoint_id: str


class BufferUnpinned(ChannelMessage, frozen=True):
    """Follows `BufferPinned`."""


class CaptureCancelled(ChannelMessage, frozen=True):
    """The rank no longer uses the request's buffer."""

    checkpoint_id: str


class BufferTooSmall(ChannelMessage, frozen=True):
    """The rank waits for another request."""

    checkpoint_id: str
    byte_count: int


class ChunksMissing(ChannelMessage, frozen=True):
    """The piece being loaded needs these output chunks in the staging directory."""

    references: list[ChunkReference]


class Loaded(ChannelMessage, frozen=True):
    """The rank holds before `step`."""

    step: int
    interrupted_step: int


class LoadRefused(ChannelMessage, frozen=True):
    """The rank holds with no valid state."""

    cause: Literal["bundle", "output"]
    message: str


class WaveCaptured(ChannelMessage, frozen=True):
    """The buffer holds the piece, unless `byte_count` is None or exceeds its capacity."""

    wave_id: str
    byte_count: int | None


class ShadowStarted(ChannelMessage, frozen=True):
    """The rank has loaded the wave's piece."""

    wave_id: str


class ShadowCaughtUp(ChannelMessage, frozen=True):
    """The rank had to wait for its primary's next step."""

    wave_id: str


class ShadowSynchronized(ChannelMessage, frozen=True):
    """The rank has the same state digest as its primary at a hold."""

    wave_id: str
    checkpoint_id: str
    step: int


class ShadowStopped(ChannelMessage, frozen=True):
    """The rank no longer follows. After "ended", another wave may succeed."""

    wave_id: str
    cause: Literal["ended", "diverged", "failed"]
    reason: str
    checkpoint_id: str = ""  # The hold at which it diverged.


class Ended(ChannelMessage, frozen=True):
    """The rank waits at the end of `job.run`."""

    step: int


class ConnectionRequest(ChannelMessage, frozen=True):
    """Answered by `AddConnection` once the peer is reachable."""

    peer_rank: int


class LinkLost(ChannelMessage, frozen=True):
    """`route_change_count` counts the `Attach` and `DropConnections` messages handled so far."""

    peer_rank: int
    route_change_count: int


class Blocked(ChannelMessage, frozen=True):
    """Describes the communication call that the rank is blocked in; None when that ends."""

    description: str | None


class OutputSearched(ChannelMessage, frozen=True):
    """The program has searched for the glob `pattern`, relative to its output directory."""

    pattern: bytes


class StepDigest(msgspec.Struct, frozen=True, array_like=True):
    """The digests of the state's `keys` before `step`, in a run that has passed the checkpoint."""

    rank: int
    checkpoint_id: str
    checkpoint_step: int
    step: int
    stride: int
    keys: dict[str, int]


class DigestComputed(ChannelMessage, frozen=True):
    """`is_restored`: the rank has loaded the digest's checkpoint."""

    digest: StepDigest
    is_restored: bool


class Rehearsed(ChannelMessage, frozen=True):
    """A replica has loaded a piece of `step`. `obstacle` says why it compared no further step."""

    step: int
    compared_step_count: int
    obstacle: str


class VariablesNoticed(ChannelMessage, frozen=True):
    """Tells the user about variables outside the state."""

    text: str


class Failed(ChannelMessage, frozen=True):
    """The rank exits."""

    kind: Literal["error", "crash", "mismatch", "divergence", "interrupted", "inexact", "no_step"]
    message: str


CheckMessage = DigestComputed | Rehearsed | VariablesNoticed
ToRank = (
    Attach
    | AddConnection
    | DropConnections
    | CaptureRequest
    | CancelCapture
    | LoadRequest
    | ShadowRequest
    | WaveRequest
    | ChunksStaged
    | ChunksStored
    | Proceed
    | Return
    | JoinWorld
    | FenceDone
)
FromRank = (
    SetupComplete
    | Captured
    | BufferPinned
    | BufferUnpinned
    | CaptureCancelled
    | BufferTooSmall
    | ChunksMissing
    | Loaded
    | LoadRefused
    | WaveCaptured
    | ShadowStarted
    | ShadowCaughtUp
    | ShadowSynchronized
    | ShadowStopped
    | Ended
    | ConnectionRequest
    | LinkLost
    | Blocked
    | OutputSearched
    | CheckMessage
    | Failed
    | Fence
    | ModelFailed
    | ModelLaunched
)
