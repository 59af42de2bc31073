"""The job status that the coordinator publishes."""

from typing import Literal

import msgspec

from tideover.protocol.identifiers import Epoch
from tideover.protocol.messages import LostWork

JobState = Literal[
    "starting",
    "running",
    "recovering",
    "paused",
    "finishing",
    "stopping",
    "finished",
    "failed",
    "stopped",
]


class NodeStatus(msgspec.Struct, frozen=True, kw_only=True):
    """One connected node. A node without ranks is a spare.

    Attributes:
        incoming_ranks: Ranks that are being moved to this node.
        replica_nodes: The other holders of this node's pieces of the newest commit.
        is_draining: The node leaves as soon as the job has enough nodes without it.
        is_in_store: The store has this node's pieces of the newest commit.
        used_memory_bytes: That of its ranks and of its cache.
        relative_speed: That of its CPUs over the median of the nodes with ranks, once it is known.
        is_slow: Its ranks move as soon as there is a faster spare.
    """

    id: str
    pid: int
    address: str
    failure_domain: str
    ranks: tuple[int, ...]
    incoming_ranks: tuple[int, ...]
    is_coordinator: bool
    replica_nodes: tuple[str, ...]
    seconds_to_deadline: float | None
    state_bytes: int
    is_draining: bool = False
    is_in_store: bool = False
    used_memory_bytes: int = 0
    free_memory_bytes: int = 0
    relative_speed: float | None = None
    is_slow: bool = False


class UnsavedWork(msgspec.Struct, frozen=True):
    """What the store must tell a coordinator that follows the loss of the nodes.

    Attributes:
        lost_work: That of earlier rollbacks, with its `interrupted_word`.
        word: The step word that the ranks have reached since.
        seconds: Their running time since the newest commit; likewise `call_count`.
        hold_id: The checkpoint at which they have stopped. Its load loses nothing.
        unobserved_seconds: For how long they may run before the next write. 0 if they do not run.
    """

    lost_work: LostWork = LostWork()
    interrupted_word: int = 0
    word: int = 0
    seconds: float = 0.0
    call_count: int = 0
    hold_id: str | None = None
    unobserved_seconds: float = 0.0


class JobStatus(msgspec.Struct, frozen=True, kw_only=True):
    """A snapshot of the job. A committed step of N means that steps 0 to N - 1 are saved.

    Attributes:
        has_declared_steps: The steps are those of `job.run`, not collective calls.
        call_count: The communication calls that the ranks have started since their last load.
        is_in_post: The program has exited, and the `--post` command runs.
        is_post_idle: With `is_in_post`, the command's node has not used CPU time lately.
        committed_step: 0 before the first commit; likewise `store_step`.
        seconds_at_risk: The computing time that a sudden loss would cost now.
        checkpoint_cost_seconds: The time that a recent checkpoint added to the steps.
        flush_slowdown: The share of the flushes' duration that the steps lost.
        message: The outcome's reason, or what the job waits for.
        is_failing: The job is stopping because of the failure in `message`.
        last_problem: The newest problem that the coordinator's node recorded, or empty.
        last_problem_time: When it did, in seconds since the Unix epoch.
        highest_step: Under this coordinator. It exceeds `step` while lost steps are repeated.
        seconds_without_progress: Since the job reached `highest_step`.
        seconds_without_calls: Since `call_count` last rose, if it has under this coordinator.
        is_outdated: The job has no outcome, and no coordinator answers or writes its status.
        has_permanent_failure: An earlier release has found the job's checkpoints to be incomplete.
        reported_at: When the coordinator made the snapshot, in seconds since the Unix epoch.
    """

    state: JobState
    step: int = 0
    step_count: int | None = None
    has_declared_steps: bool = False
    call_count: int = 0
    is_in_post: bool = False
    is_post_idle: bool = False
    committed_step: int = 0
    store_step: int = 0
    step_seconds: float = 0.0
    seconds_at_risk: float = 0.0
    checkpoint_interval_seconds: float | None = None
    checkpoint_cost_seconds: float | None = None
    flush_slowdown: float | None = None
    store_interval_seconds: float | None = None
    sudden_loss_count: int = 0
    message: str = ""
    is_failing: bool = False
    last_problem: str = ""
    last_problem_time: float | None = None
    highest_step: int = 0
    seconds_without_progress: float = 0.0
    seconds_without_calls: float | None = None
    reported_at: float | None = None
    is_outdated: bool = False
    has_permanent_failure: bool = False
    resume_command: str = ""
    nodes: tuple[NodeStatus, ...] = ()

    @property
    def has_ended(self) -> bool:
        """Whether the job has an outcome."""
        return self.state in ("finished", "failed", "stopped")


class StoredStatus(JobStatus, frozen=True, kw_only=True):
    """The status in the store. `unsaved_work` is None until the writer has read the last one."""

    unsaved_work: UnsavedWork | None = None


class SaveProgress(msgspec.Struct, frozen=True):
    """The answer to a request for a fresh checkpoint in the store.

    Attributes:
        epoch: Names the request when it is repeated.
        stored_step: The checkpoint's step, or None while it is not in the store.
        required_step: The lowest step that fulfils the request.
        step: The job's current step. It is lower after a rollback.
        is_repeating: The ranks have yet to repeat work that a rollback has undone.
        is_mid_step: The stored checkpoint is inside a step of `job.run`, so it has no `state`.
    """

    epoch: Epoch
    stored_step: int | None
    required_step: int
    step: int
    is_repeating: bool = False
    is_mid_step: bool = False
