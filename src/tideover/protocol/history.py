"""Entries of the structured event log.

An agent records what its own ranks and cache did. Those entries are the evidence for the promises;
the coordinator's entries only explain decisions. `time` and `node_id` are set by the recorder.
"""

from typing import Literal

import msgspec

from tideover.protocol.identifiers import Ballot, Epoch
from tideover.protocol.records import Level, Outcome, RecordKind

Phase = Literal[
    "snapshot", "commit", "store_flush", "takeover", "switch", "restore", "final_output"
]
CheckKind = Literal["rehearsal", "restore", "mismatch", "variables"]


def _to_snake_case(name: str) -> str:
    return "".join(f"_{c.lower()}" if c.isupper() else c for c in name).lstrip("_")


class Entry(msgspec.Struct, frozen=True, kw_only=True, tag_field="event", tag=_to_snake_case):
    """Base class. `time` is in seconds since the Unix epoch, on the recording node's clock."""

    time: float = 0.0
    node_id: str = ""


# Recorded by the agent that the entry is about. Only the logs of formats 1 and 2 have
# `SetupFinished`, `Synchronized`, `StateChecked` and `ModelLaunched`.


class NodeStarted(Entry, frozen=True):
    pid: int
    failure_domain: str
    max_loss_seconds: float


class NoticeReceived(Entry, frozen=True):
    notice_seconds: float


class NoticeExpired(Entry, frozen=True):
    """The deadline passed and the node is still alive, so it is usable again."""


class DrainChanged(Entry, frozen=True):
    """The user asked the node to leave the job, or withdrew that."""

    is_draining: bool


class NodeExited(Entry, frozen=True):
    reason: str


class InstanceEntry(Entry, frozen=True):
    """Base class of the entries about one instance."""

    instance_id: str
    group: int


class InstanceStarted(InstanceEntry, frozen=True):
    """A node has got an instance. In formats 1 and 2, `is_replay` marks a replacement."""

    launch_id: str
    is_replay: bool = False


class SetupFinished(InstanceEntry, frozen=True):
    """All ranks finished set-up and step 0."""

    seconds: float


class Captured(InstanceEntry, frozen=True):
    """All ranks copied their state before `step`. After a hold they wait for `Resumed`."""

    checkpoint_id: str
    step: int
    is_hold: bool
    pause_seconds: float


class Loaded(InstanceEntry, frozen=True):
    """All ranks restored their pieces. `step` is what the pieces' own labels say.

    `interrupted_step` is the highest step that a rank had reached in the job before the load, or
    None if the instance had not joined the job.
    """

    checkpoint_id: str
    step: int
    digest: str
    interrupted_step: int | None


class ShadowStarted(InstanceEntry, frozen=True):
    """The ranks replay their source from `checkpoint_id`, so they have no checkpoint's state."""

    checkpoint_id: str


class ShadowEnded(InstanceEntry, frozen=True):
    """Without a `problem`, the shadow has reached the end of its source's log."""

    problem: str | None


class Synchronized(InstanceEntry, frozen=True):
    """All ranks replayed their primaries' steps, and have their state digests before `step`."""

    checkpoint_id: str
    step: int


class StateChecked(InstanceEntry, frozen=True):
    """A search for hidden state. `note` is for the user.

    After a "rehearsal" or a "restore" of `step`, all ranks computed `compared_step_count` steps as
    the original had. A "mismatch" is a step that differed, and "variables" has only a note.
    A "rehearsal" is that of `rank` alone, which format version 1 does not name.
    """

    kind: CheckKind
    step: int
    compared_step_count: int
    note: str = ""
    rank: int | None = None


class Resumed(InstanceEntry, frozen=True):
    """The held ranks, which had the state of `position`, go on with `step`."""

    ballot: Ballot
    generation: Epoch
    position: str
    step: int


class ModelLaunched(InstanceEntry, frozen=True):
    """A model that restarts from its files needed `seconds` before it computed from `step` on."""

    step: int
    seconds: float


class StepReached(InstanceEntry, frozen=True):
    """A periodic sample of the lowest step. Recorded for group 0 only."""

    step: int
    step_seconds: float


class StepsSlowed(Entry, frozen=True):
    """The steps between two Unix times took `seconds` longer than undisturbed ones.

    That includes any capture among them. Noise can make `seconds` negative, and `error_seconds` is
    its standard error. Without undisturbed steps, they are 0 and the whole duration.
    """

    cause: Literal["checkpoint", "flush", "transfer"]
    start_time: float
    end_time: float
    seconds: float
    error_seconds: float = 0.0


def is_accurate(seconds: float, error_seconds: float) -> bool:
    """Return whether a measured cost is within 30% of the true one, by two standard errors."""
    return 2 * error_seconds <= 0.3 * seconds


class InstanceEnded(InstanceEntry, frozen=True):
    """`reason` is "exited" (every rank with 0), "removed" (by order) or a failure's message."""

    reason: str
    is_divergence: bool | msgspec.UnsetType = msgspec.UNSET
    needs_earlier_commit: bool | msgspec.UnsetType = msgspec.UNSET

    @property
    def is_failure(self) -> bool:
        """Whether `reason` is a failure's message."""
        return self.reason not in ("exited", "removed")


class BundleEntry(Entry, frozen=True):
    """Base class of the entries about one bundle."""

    checkpoint_id: str
    group: int


class BundleHeld(BundleEntry, frozen=True):
    """The cache holds a verified bundle. `source` is a node id, "store" or "capture"."""

    digest: str
    source: str


class BundleReleased(BundleEntry, frozen=True):
    is_corrupt: bool


class UploadStarted(BundleEntry, frozen=True):
    """The bundle can appear in the store from now on, even if `BundleStored` never follows."""


class BundleUnusable(BundleEntry, frozen=True):
    """The store's copy, or output data that every copy refers to, failed verification."""

    cause: Literal["store", "output"]


class BundleStored(BundleEntry, frozen=True):
    digest: str


class OutputPublished(BundleEntry, frozen=True):
    is_final: bool


class Problem(Entry, frozen=True):
    """Something that the user should know and that does not stop the job."""

    message: str
    is_provisioning: bool | msgspec.UnsetType = msgspec.UNSET


# Recorded by the coordinator.


class CoordinatorStarted(Entry, frozen=True):
    ballot: Ballot


class NodeJoined(Entry, frozen=True):
    member_id: str


class NodeLost(Entry, frozen=True):
    member_id: str
    reason: str


class NodeSlowed(Entry, frozen=True):
    """A node that runs ranks has had `relative_speed` times the median speed for a while."""

    member_id: str
    relative_speed: float


class PhaseStarted(Entry, frozen=True):
    """Sources hold the ranks or pieces that a takeover or a restore moves to the targets."""

    phase: Phase
    source_ids: tuple[str, ...] = ()
    target_ids: tuple[str, ...] = ()


class AppendStarted(Entry, frozen=True):
    """A record can appear in the log from now on."""

    index: int
    kind: RecordKind
    checkpoint_id: str | None


class RecordAppended(Entry, frozen=True):
    """A record is known to be durable. `step` and `level` describe its checkpoint, if any."""

    index: int
    kind: RecordKind
    checkpoint_id: str | None
    step: int | None
    level: Level | None


class TakeoverFinished(Entry, frozen=True):
    """A group moved with no repeated step. After "pause" the source had gone before the move."""

    group: int
    source_id: str
    target_id: str
    step: int
    method: Literal["copy", "live", "pause"]


class RecoveryStarted(Entry, frozen=True):
    reason: str


class RecoveryFinished(Entry, frozen=True):
    """All groups are at `step` and go on.

    "start" is the first launch or a resume with no rank left, "rollback" restores survivors in
    place, "relaunch" restarts all ranks, and "pause" ends a hold with no repeated step.
    """

    kind: Literal["start", "rollback", "relaunch", "pause"]
    step: int


class CapacityChanged(Entry, frozen=True):
    """The job stands still for lack of nodes, or no longer does.

    A wait began `waited_seconds` before its entry.
    """

    is_waiting: bool
    waited_seconds: float = 0.0


class OutputCompleted(Entry, frozen=True):
    """The final output is in the store. `final_state` says what becomes of the last commit."""

    final_state: Literal["stored", "flushing", "skipped"]


class JobEnded(Entry, frozen=True):
    outcome: Outcome


# Recorded by the launcher.


class NodeKilled(Entry, frozen=True):
    """The node's memory is gone, or unreachable for good, from this time on."""

    member_id: str


class FaultInjected(Entry, frozen=True):
    kind: str
    member_ids: tuple[str, ...]
    trigger: Phase | None = None
    duration_seconds: float | None = None


class FaultSkipped(Entry, frozen=True):
    kind: str
    reason: str


AnyEntry = (
    NodeStarted
    | NoticeReceived
    | NoticeExpired
    | DrainChanged
    | NodeExited
    | InstanceStarted
    | SetupFinished
    | Captured
    | Loaded
    | ShadowStarted
    | ShadowEnded
    | Synchronized
    | StateChecked
    | Resumed
    | ModelLaunched
    | StepReached
    | StepsSlowed
    | InstanceEnded
    | BundleHeld
    | BundleReleased
    | UploadStarted
    | BundleUnusable
    | BundleStored
    | OutputPublished
    | Problem
    | CoordinatorStarted
    | NodeJoined
    | NodeLost
    | NodeSlowed
    | PhaseStarted
    | AppendStarted
    | RecordAppended
    | TakeoverFinished
    | RecoveryStarted
    | RecoveryFinished
    | CapacityChanged
    | OutputCompleted
    | JobEnded
    | NodeKilled
    | FaultInjected
    | FaultSkipped
)
