"""What the state machines ask their driver to do, in order. History entries are instructions too.

Each docstring names the event, from `events.py`, that answers the instruction.
"""

import msgspec

from tideover.protocol.history import Entry
from tideover.protocol.identifiers import BundleKey, Epoch
from tideover.protocol.messages import ControlMessage, Plan, Route, Source, StoreHeartbeat
from tideover.protocol.records import EarlierCommit, Outcome, Record


class Instruction(msgspec.Struct, frozen=True):
    """Base class."""


Output = list[Instruction | Entry]


class Connect(Instruction, frozen=True):
    """Open a control connection; sends queue meanwhile. `Disconnected` if it fails or ends."""

    connection_id: str
    node_id: str
    address: str


class Send(Instruction, frozen=True):
    """Send in order, or not at all if the connection is closed."""

    connection_id: str
    message: ControlMessage


class Disconnect(Instruction, frozen=True):
    """Close after the queued messages."""

    connection_id: str


class Append(Instruction, frozen=True):
    """Create the record's slot, retrying the same bytes until it is filled. `SlotFilled`."""

    record: Record


class ReadStore(Instruction, frozen=True):
    """Read the store, retrying until it answers. `StoreRead`.

    Attributes:
        node_ids: Whose heartbeats to read; None for all.
        checkpoint_ids: Whose completely uploaded bundles to list.
        member_count: Read all heartbeats, whatever `node_ids` is, if there are more than this.
        earlier: A checkpoint of `--keep` whose whole commit to read.
        reads_unsaved_work: Read that of the stored status.
    """

    read_id: str
    node_ids: tuple[str, ...] | None
    checkpoint_ids: tuple[str, ...] = ()
    member_count: int | None = None
    earlier: EarlierCommit | None = None
    reads_unsaved_work: bool = False


class WriteHeartbeat(Instruction, frozen=True):
    """Best effort. None deletes this node's heartbeat."""

    heartbeat: StoreHeartbeat | None


class CollectGarbage(Instruction, frozen=True):
    """Delete from the store the checkpoints created up to `epoch`, except `kept_ids`."""

    kept_ids: tuple[str, ...]
    epoch: Epoch


class ApplyPlan(Instruction, frozen=True):
    """Use these routes for rank connections, and close those that they make stale."""

    plan: Plan


class InstanceInstruction(Instruction, frozen=True):
    """Base class of the instructions for the ranks of one instance."""

    instance_id: str


class StartInstance(InstanceInstruction, frozen=True):
    """Prepare to run the ranks of `group`, which are held. `InstanceReady`."""

    group: int


class StopInstance(InstanceInstruction, frozen=True):
    """Kill the ranks. No further event names the instance, except `EvidenceSaved`.

    Attributes:
        saves_evidence: The job has failed, so the instance's files are uploaded as they are.
            `EvidenceSaved` follows, also if that upload fails.
    """

    saves_evidence: bool = False


class SetLimit(InstanceInstruction, frozen=True):
    """Begin a cut: set `limit`, or else one that no rank has passed. `LimitSet`."""

    cut_id: str
    limit: int | None


class AwaitBoundary(InstanceInstruction, frozen=True):
    """Move the limit to the step word `limit`. `BoundaryReached`, if the ranks get there."""

    limit: int


class Freeze(InstanceInstruction, frozen=True):
    """Stop the ranks where they are, flush their mappings and drain their links. `Frozen`.

    With `call_timeout_seconds`, each rank first has that long to reach an MPI call, and any log
    ends there.
    """

    call_timeout_seconds: float | None = None


class PauseLinks(InstanceInstruction, frozen=True):
    """Send nothing to `groups` until `EndCut`, and read all that they send. `LinksPaused`.

    The ranks go on computing.
    """

    cut_id: str
    groups: tuple[int, ...]


class Capture(InstanceInstruction, frozen=True):
    """Save the frozen ranks and the files. `CaptureDone`, then `BundleReady`.

    With `is_output`, the ranks have exited and only the files are saved. With `is_switch`, the
    bundle is never committed.
    """

    cut_id: str
    checkpoint_id: str
    step: int
    is_hold: bool
    is_output: bool
    is_switch: bool = False


class EndCut(InstanceInstruction, frozen=True):
    """Cancel any capture and any pause of links, and thaw the ranks unless they are held."""

    is_held: bool
    keeps_limit: bool = False


class SetPaused(InstanceInstruction, frozen=True):
    """Stop the ranks wherever they are, or let them go on. Paused ranks can still be cut."""

    is_paused: bool


class Load(InstanceInstruction, frozen=True):
    """Interrupt the ranks, restore a bundle and hold. `LoadDone` or `LoadFailed`.

    Attributes:
        source: The node from which to pull the pages that the ranks lack. The bundle is then not
            in the cache, before or afterwards.
        is_precopy: Another instance of the group may be running.
        is_standby: Another instance of the group may exist.
    """

    checkpoint_id: str
    source: Source | None = None
    is_precopy: bool = False
    is_standby: bool = False


class PrepareLoad(InstanceInstruction, frozen=True):
    """A `Load` follows, so end the held ranks now, and hash the memory that it will reuse."""


class StartEarlyLoad(InstanceInstruction, frozen=True):
    """Like `PrepareLoad`, but also start `load` on the pages of its bundle's running fetch.

    No event follows. Only an equal `Load` of the same copy uses the result, and only a success.
    """

    load: Load


class CancelPull(InstanceInstruction, frozen=True):
    """Make a running `Load` from a source fail soon, unless it has all of its pages."""


class Resume(InstanceInstruction, frozen=True):
    """Let the held ranks go on, in `generation` and with the current routes."""

    generation: Epoch


class SetReturnAllowed(InstanceInstruction, frozen=True):
    """Ranks wait at the end of `job.run` unless it `is_allowed`, which it is not at first."""

    is_allowed: bool


class ShadowInstruction(InstanceInstruction, frozen=True):
    """Base class of the instructions for a shadow, and for the instance that it replays."""


class StartLog(ShadowInstruction, frozen=True):
    """Log the inputs of the ranks, which are still frozen at the cut of `checkpoint_id`."""

    checkpoint_id: str


class StopLog(ShadowInstruction, frozen=True):
    """Discard the log. `Load` and `StopInstance` imply this."""


class StartShadow(ShadowInstruction, frozen=True):
    """Run the ranks that are held at `checkpoint_id` on the log of `source`, without side effects.

    `ShadowEnded` follows at the log's end, or on any failure. Only a `Load` makes them usable.
    """

    checkpoint_id: str
    source: Route


class StopShadow(ShadowInstruction, frozen=True):
    """Stop the shadow at once. No event is required."""


class BundleInstruction(Instruction, frozen=True):
    """Base class of the instructions for the cache."""

    key: BundleKey


class StartFetch(BundleInstruction, frozen=True):
    """Copy from a node, or from the store if `source` is None. `BundleReady` or `FetchFailed`."""

    source: Source | None
    digest: str | None


class CancelFetch(BundleInstruction, frozen=True):
    """No further event answers the fetch."""


class StartUpload(BundleInstruction, frozen=True):
    """Write to the store, retrying on errors. `UploadDone` or `BundleCorrupt`."""


class CancelUpload(BundleInstruction, frozen=True):
    """Stop as soon as possible."""


class ReleaseBundle(BundleInstruction, frozen=True):
    """Drop from the cache."""


class SpillBundle(BundleInstruction, frozen=True):
    """Move to disk if newer checkpoints need the memory."""


class PublishOutput(BundleInstruction, frozen=True):
    """Publish the bundle's output files, retrying on errors. `PublishDone` or `BundleCorrupt`."""

    is_final: bool


class SetPublicationPaused(Instruction, frozen=True):
    """Suspend or continue this node's running publications."""

    is_paused: bool


class SetUploadRate(Instruction, frozen=True):
    """Pace this node's uploads; None if the store's bandwidth is unknown."""

    bytes_per_second: float | None


class Exit(Instruction, frozen=True):
    """End the agent. `outcome` is None if the job goes on without this node."""

    outcome: Outcome | None
