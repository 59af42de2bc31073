"""What a driver tells the state machines."""

from typing import Literal

import msgspec

from tideover.protocol.identifiers import BundleKey
from tideover.protocol.messages import (
    CaptureSummary,
    ControlMessage,
    Failure,
    LinkFailure,
    Measurements,
    NodeFault,
    Position,
    Progress,
    StoreHeartbeat,
)
from tideover.protocol.records import Commit, Record
from tideover.protocol.status import UnsavedWork


class Event(msgspec.Struct, frozen=True):
    """Base class."""


class Received(Event, frozen=True):
    """The driver chooses unique ids for the connections that it accepts."""

    connection_id: str
    message: ControlMessage


class Disconnected(Event, frozen=True):
    """`is_refused`: the host answered, and the expected agent is not listening there."""

    connection_id: str
    is_refused: bool = False


class SlotFilled(Event, frozen=True):
    """`record` is what the slot of an `Append` holds, whoever wrote it. An own one is durable."""

    record: Record


class StoreRead(Event, frozen=True):
    """Everything here was read after the `ReadStore` was issued.

    `earlier_commit` is that of its `earlier`, unless the job cannot restore it.
    """

    read_id: str
    tail: Record
    heartbeats: tuple[StoreHeartbeat, ...]
    stored: tuple[BundleKey, ...]
    earlier_commit: Commit | None = None
    unsaved_work: UnsavedWork | None = None


class Noticed(Event, frozen=True):
    """This node will be reclaimed."""

    notice_seconds: float


class NoticeWithdrawn(Event, frozen=True):
    """The reclaim was cancelled."""


class CommitsUnusable(Event, frozen=True):
    """These checkpoints may have a file with a chunk of which no valid copy is left."""

    checkpoint_ids: tuple[str, ...]


class StopRequested(Event, frozen=True):
    """The user asked to save and stop the job."""


class DrainRequested(Event, frozen=True):
    """The user or a cloud's recommendation asked this node to leave the job, or withdrew that."""

    is_cancelled: bool = False
    is_recommendation: bool = False


class ErrorRaised(Event, frozen=True):
    """Background work failed in a way that no retry can fix."""

    message: str


class NodeFaulted(Event, frozen=True):
    """This node's disk or memory keeps it from running ranks. It can still serve its bundles."""

    fault: NodeFault


class Sampled(Event, frozen=True):
    """Periodic readings.

    Attributes:
        store_failure_count: The most failures in a row of a store request that is under way, or
            None if none is.
    """

    progress: tuple[Progress, ...]
    measurements: Measurements
    store_failure_count: int | None = None


class EvidenceSaved(Event, frozen=True):
    """The upload that `StopInstance.saves_evidence` has ordered has ended."""

    instance_id: str


class LinkFailed(Event, frozen=True):
    """A rank's connection broke or could not be opened.

    With `is_permanent`, nothing tries again or reports it again, and only a rollback repairs it.
    """

    failure: LinkFailure
    is_permanent: bool = False


class InstanceEvent(Event, frozen=True):
    """Base class of the events that all ranks of an instance, or any for a failure, caused."""

    instance_id: str


class InstanceReady(InstanceEvent, frozen=True):
    """The instance can load a bundle, or launch its ranks."""


class CutEvent(InstanceEvent, frozen=True):
    """Base class of the answers to the phases of a cut."""

    cut_id: str


class LimitSet(CutEvent, frozen=True):
    limit: int


class BoundaryReached(CutEvent, frozen=True):
    pass


class Frozen(CutEvent, frozen=True):
    """Repeated whenever `position.byte_balance` falls."""

    position: Position


class LinksPaused(CutEvent, frozen=True):
    """No file call to the paused groups is in flight. Repeated whenever `byte_balance` falls.

    Attributes:
        byte_balance: The bytes written to the paused groups, minus those read from them.
        obstacle: Why the links cannot be paused now.
    """

    byte_balance: int
    obstacle: str | None = None


class CaptureDone(CutEvent, frozen=True):
    summary: CaptureSummary


class LoadDone(InstanceEvent, frozen=True):
    """`digest` is that of the bundle, after a load from a source."""

    step: int
    interrupted_word: int
    digest: str | None = None


class LoadFailed(InstanceEvent, frozen=True):
    """The cached bundle is corrupt, or output data that it refers to has no valid copy.

    After a load from a source, the cause does not matter. With "address" the bundle is intact, but
    needs an address of the host that another instance of its group may use.
    """

    cause: Literal["bundle", "output", "source", "address"]
    message: str


class ShadowEnded(InstanceEvent, frozen=True):
    """The shadow from `checkpoint_id` has reached the log's end, or has a `problem`."""

    checkpoint_id: str
    problem: str | None = None


class ReturnReached(InstanceEvent, frozen=True):
    """The ranks wait at the end of `job.run`."""


class EndReached(InstanceEvent, frozen=True):
    """All processes have ended without an error, now or before the loaded checkpoint."""


class InstanceFailed(InstanceEvent, frozen=True):
    """`word` is the lowest step word of its ranks, or 0 if that is unknown."""

    failure: Failure
    word: int = 0


class BundleEvent(Event, frozen=True):
    """Base class of the events from the cache."""

    key: BundleKey


class BundleReady(BundleEvent, frozen=True):
    digest: str


class BundleCorrupt(BundleEvent, frozen=True):
    """A copy no longer matches its digest. With `is_released`, it has left the cache already."""

    is_released: bool = False


class FetchFailed(BundleEvent, frozen=True):
    """A bundle that the store lacks is "corrupt"; one that a node lacks is "missing"."""

    cause: Literal["unreachable", "missing", "corrupt", "cache"]
    message: str


class AllocationFailed(BundleEvent, frozen=True):
    """A capture has got no buffer. The driver keeps trying."""

    message: str


class UploadDone(BundleEvent, frozen=True):
    digest: str


class PublishDone(BundleEvent, frozen=True):
    pass
