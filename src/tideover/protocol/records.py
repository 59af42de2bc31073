"""Records of the commit log.

Ordering: a checkpoint's pieces are on two nodes or in the store before its record is appended, and
that record is durable before any piece that it retires is released.

Every record holds the whole log state after it, so a reader needs only record 0 and the tail.
"""

from collections.abc import Iterable
from typing import Literal

import msgspec
from msgspec.structs import replace

from tideover.protocol.identifiers import NO_BALLOT, NO_EPOCH, Ballot, Epoch, parse_epoch
from tideover.protocol.layout import RankLayout

# The identity of a job has this key if and only if the job runs in sandboxes.
SANDBOX_KEY = "directories of the sandbox"
# In a job of format version 1 or 2, these mark `--exec` and process images.
EXECUTABLE_KEY = "executable"
IMAGE_KEY = "process images"
FORMAT_VERSION = 4
STORE_COMMIT_COUNT = 2
# The epoch of an upgrade's checkpoint has at least this counter, which no other has.
UPGRADE_COUNTER = 1 << 48

ReductionOrder = Literal["mpich", "pairwise"]
UpgradeKind = Literal["python", "images", "restart_files"]
CommitStage = Literal["collectives", "steps", "return", "epilogue"]
Level = Literal["memory", "store"]
RecordKind = Literal[
    "job",
    "leader",
    "commit",
    "revoke",
    "abandon",
    "eviction",
    "attempt",
    "output",
    "stop_request",
    "failure",
    "stop",
    "finish",
]


class Origin(msgspec.Struct, frozen=True):
    """The job whose checkpoint is this job's first commit, in record 1."""

    job_name: str
    job_id: str
    seed: str
    step: int | None = None  # None for the newest at the time of the import.
    released_kind: UpgradeKind | None = None  # If that checkpoint has format 1 or 2.


class Upgrade(msgspec.Struct, frozen=True, kw_only=True):
    """How a job of format 1 or 2 went on to this format.

    Attributes:
        source: The released checkpoint, which stays until `clean`. None if the job had none.
        checkpoint_id: That of its conversion, which record `index` commits as the last action.
        checks_variables: `source` has only `state`, so a change of another variable stops the job.
        format_version: The job's before the upgrade, like `identity` and `cpu_features`.
    """

    kind: UpgradeKind
    source: "EarlierCommit | None"
    checkpoint_id: str
    index: int
    checks_variables: bool = False
    format_version: int
    identity: dict[str, str]
    cpu_features: dict[str, str]


class JobDescription(RankLayout, frozen=True, kw_only=True):
    """What every node of a job must agree on."""

    format_version: int
    job_id: str
    identity: dict[str, str]
    cpu_features: dict[str, str] = msgspec.field(default_factory=dict)
    origin: Origin | None = None
    shared_directory: str | None = None  # As of the job's first start.
    secret_seed: str = ""  # Unlike job_id, it is in no path or handshake. Version 0.1.0 has none.
    initial_format_version: int = 1  # Decides the keys of the job's receipts and claims.
    log_names: tuple[str, ...] = ()  # The first command's logs in its `--input` directories.
    stdin_digest: str | None = None  # Of an image model's `< FILE`. Earlier releases have None.
    reduction_order: ReductionOrder = "mpich"  # An earlier release's job gets it by its upgrade.
    has_piped_stdin: bool = False  # The store gets the standard input of rank 0 from a pipe.
    upgrade: Upgrade | None = None
    is_deleted: bool = False  # Set before the first object is deleted.

    @property
    def seed(self) -> str:
        """Seeds the generators that the program leaves unseeded."""
        return self.origin.seed if self.origin else self.secret_seed or self.job_id


class Leader(msgspec.Struct, frozen=True):
    """The node that runs the coordinator of `ballot`."""

    ballot: Ballot
    node_id: str
    address: str


class Commit(msgspec.Struct, frozen=True, kw_only=True):
    """A saved checkpoint. Its tuples are indexed by group; holders are hints.

    Attributes:
        step: The last step that all ranks have completed.
        is_final: Every rank has exited. In formats 1 and 2: `job.run` is about to return.
        cut_number: One more than that of the commit that it continues; 0 in formats 1 and 2.
        is_boundary: Every rank waits at the end of `step`.
        stage: "collectives" unless `job.run` counts the steps. It waits to "return", or has.
        observed_seconds: That of its first record.
        plan_epoch: That of the plan under which it was captured. Ranks of an older one lack it.
    """

    checkpoint_id: str
    step: int
    level: Level
    is_final: bool
    digests: tuple[str, ...]
    holders: tuple[tuple[str, ...], ...]
    largest_group_bytes: int
    group_bytes: tuple[int, ...] = ()
    cut_number: int = 0
    is_boundary: bool = True
    stage: CommitStage = "steps"
    plan_epoch: Epoch = NO_EPOCH
    observed_seconds: float = 0.0

    @property
    def order(self) -> tuple[int, int, Epoch]:
        """Of two unrevoked commits, the one with the higher value is the newer."""
        return self.cut_number, self.step, parse_epoch(self.checkpoint_id)

    @property
    def is_mid_step(self) -> bool:
        """Whether it is inside a step of `job.run`, where only a resume can use it."""
        return self.stage == "steps" and not (self.is_boundary or self.is_final)


class KeepPolicy(msgspec.Struct, frozen=True):
    """How many store checkpoints a job keeps, and the least running time between earlier ones."""

    count: int = STORE_COMMIT_COUNT
    interval_seconds: float = 0.0


class EarlierCommit(msgspec.Struct, frozen=True):
    """A retired store commit whose pieces stay. The record `index` is the last to hold it."""

    checkpoint_id: str
    step: int
    index: int
    observed_seconds: float


class Outcome(msgspec.Struct, frozen=True):
    """Why the nodes exit. Only a finished job cannot be resumed."""

    state: Literal["finished", "failed", "stopped"]
    message: str = ""


class JobFailure(msgspec.Struct, frozen=True):
    """Why the job must fail.

    Attributes:
        is_permanent: An earlier release has found its checkpoints to be incomplete.
    """

    message: str
    is_permanent: bool = False


class FaultCounts(msgspec.Struct, frozen=True):
    """The evictions for local faults, store access and stalled links since `cut_number`."""

    cut_number: int | None = None
    attempt_count: int = 0
    store_eviction_count: int = 0
    stall_eviction_count: int = 0


class FailedAttempts(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What has ended the attempts of this run since the job last advanced.

    Attributes:
        failure_count: The crashes and hangs. The highest step of any is `failed_step`, and the
            newest commit at the first has `first_cut_number`.
        has_hang: One of them is a step timeout.
        commit_failure_count: The crashes and hangs since the commit of `last_cut_number`.
        loss_counts: Each group's sudden losses of a node, with no commit after `loss_cut_number`.
        is_unwarned: With `loss_counts`, every group has a node, and neither those nor the
            coordinator depart. So a group that the next coordinator misses is such a loss.
        restored_cut_number: The highest below `loss_cut_number` from which the ranks have resumed.
    """

    failure_count: int = 0
    failed_step: int = 0
    first_cut_number: int = 0
    has_hang: bool = False
    commit_failure_count: int = 0
    last_cut_number: int = 0
    loss_counts: dict[int, int] = msgspec.field(default_factory=dict)
    loss_cut_number: int = 0
    is_unwarned: bool = False
    restored_cut_number: int | None = None


class Record(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One slot of the log.

    Attributes:
        checkpoint_id: The subject of a commit, revoke or output record.
        job: Present in record 0 only.
        commits: Unrevoked and unretired commits, newest first. The newest one that is at a
            boundary and in the store is never retired.
        earlier: What `keep` retains beyond `commits`, last retired first. A revocation may fall
            back to one.
        keep: The last policy that a run of the job has set.
        revoked: Revoked commits, whose pieces are kept until a commit goes beyond them.
        flush: A retired memory commit that is still being uploaded. The next coordinator
            finishes its flush, and a revocation may fall back to it.
        output: The output directories as they were when every rank had exited.
        observed_seconds: Running time so far; with `sudden_loss_count`, the failure rate.
        upload_seconds: The last measured time to upload a whole checkpoint; 0 if unknown.
        run_index: How often the job was resumed after an outcome.
        identity: Replaces that of record 0, if the program was corrected, or its `--post`.
        stop_request_index: The record of a request to stop that has no outcome yet.
        failure: A decided failure that has no outcome yet, or a permanent one.
        fault_counts: Those of the run's last coordinator that was evicted without a successor.
        has_unsaved_steps: The run that `outcome` ended may have computed steps beyond `commits`.
        early_end_seconds: The most by which a node of this run has preceded its notice's deadline.
    """

    index: int
    kind: RecordKind
    checkpoint_id: str | None = None
    job: JobDescription | None = None
    leader: Leader | None = None
    commits: tuple[Commit, ...] = ()
    earlier: tuple[EarlierCommit, ...] = ()
    keep: KeepPolicy | None = None
    revoked: tuple[Commit, ...] = ()
    flush: Commit | None = None
    output: Commit | None = None
    outcome: Outcome | None = None
    observed_seconds: float = 0.0
    sudden_loss_count: int = 0
    upload_seconds: float = 0.0
    run_index: int = 0
    identity: dict[str, str] | None = None
    stop_request_index: int | None = None
    failure: JobFailure | None = None
    fault_counts: FaultCounts | None = None
    has_unsaved_steps: bool = False
    failed_attempts: FailedAttempts | None = None
    early_end_seconds: float = 0.0

    @property
    def ballot(self) -> Ballot:
        """The highest recorded ballot."""
        return self.leader.ballot if self.leader else NO_BALLOT

    @property
    def is_import(self) -> bool:
        """Whether this record commits the checkpoint of the job's `origin` or `upgrade`."""
        if self.kind != "commit" or self.checkpoint_id is None:
            return False
        is_upgrade = parse_epoch(self.checkpoint_id)[2] >= UPGRADE_COUNTER
        return is_upgrade or (self.index == 1 and self.leader is None)

    @property
    def newest_commit(self) -> Commit | None:
        """The newest unrevoked commit."""
        return self.commits[0] if self.commits else None

    @property
    def newest_store_commit(self) -> Commit | None:
        """The newest unrevoked commit in the store."""
        return next((commit for commit in self.commits if commit.level == "store"), None)

    @property
    def newest_boundary_commit(self) -> Commit | None:
        """The newest unrevoked commit in the store that is at a step boundary."""
        return _find_stored_boundary(self.commits)

    def with_leader(self, leader: Leader) -> "Record":
        """Return the next record, which names `leader`."""
        record = replace(self._create_next("leader"), leader=leader, outcome=None)
        if self.outcome is None:
            return record
        return replace(
            record,
            run_index=self.run_index + 1,
            fault_counts=None,
            has_unsaved_steps=False,
            failed_attempts=None,
            early_end_seconds=0.0,
        )

    def with_commit(self, commit: Commit, keep: KeepPolicy | None = None) -> "Record":
        """Return the next record, which adds `commit` and retires what it supersedes.

        A `keep` without an interval changes only the count of the job's policy.
        """
        if keep and self.keep and not keep.interval_seconds:
            keep = replace(self.keep, count=keep.count)
        others = [other for other in self.commits if other.checkpoint_id != commit.checkpoint_id]
        newest, *older = sorted([commit, *others], key=lambda item: item.order, reverse=True)
        candidates = [newest] + [item for item in older if item.level == "store"]
        count, keep = STORE_COMMIT_COUNT + (newest.level == "memory"), keep or self.keep
        boundary, position = _find_stored_boundary(candidates), (commit.step, commit.cut_number)
        kept = candidates[:count] + [item for item in candidates[count:] if item is boundary]
        retired = [item for item in candidates if item not in kept and item is not commit]
        return replace(
            self._create_next("commit", commit.checkpoint_id),
            commits=tuple(kept),
            earlier=self._select_earlier(retired, keep or KeepPolicy()),
            keep=keep,
            revoked=tuple(
                item for item in self.revoked if (item.step, item.cut_number) >= position
            ),
        )

    def with_flush(self, commit: Commit | None) -> "Record":
        """Return this record, with `commit` as its flush unless it is among `commits`."""
        checkpoint_ids = [item.checkpoint_id for item in self.commits]
        if commit is None or commit.checkpoint_id in checkpoint_ids:
            return replace(self, flush=None)
        return replace(self, flush=replace(commit, holders=((),) * len(commit.holders)))

    def with_abandoned_flush(self) -> "Record":
        """Return the next record, after which the pieces of `flush` may be deleted."""
        return replace(self._create_next("abandon"), flush=None)

    def with_fault_counts(self, fault_counts: FaultCounts) -> "Record":
        """Return the next record, from which an elected coordinator continues `fault_counts`."""
        return replace(self._create_next("eviction"), fault_counts=fault_counts)

    def with_failed_attempts(self) -> "Record":
        """Return the next record, which only has the coordinator's current `failed_attempts`."""
        return self._create_next("attempt")

    def with_revocation(self, fallback: Commit | None = None) -> "Record":
        """Return the next record, which revokes the newest commit.

        `fallback`, a retired but complete commit, replaces it unless `commits` has a newer.
        """
        newest, *older = self.commits
        if fallback is not None and all(item.order[:2] < fallback.order[:2] for item in older):
            older.insert(0, fallback)
        older_ids = {item.checkpoint_id for item in older}
        return replace(
            self._create_next("revoke", newest.checkpoint_id),
            commits=tuple(older),
            earlier=tuple(item for item in self.earlier if item.checkpoint_id not in older_ids),
            revoked=(newest, *self.revoked),
        )

    def with_output(self, output: Commit) -> "Record":
        """Return the next record, which commits the final output directories."""
        return replace(self._create_next("output", output.checkpoint_id), output=output)

    def with_stop_request(self) -> "Record":
        """Return the next record, which tells every later coordinator of this run to stop it."""
        return replace(self._create_next("stop_request"), stop_request_index=self.index + 1)

    def with_failure(self, failure: JobFailure) -> "Record":
        """Return the next record, which tells every later coordinator to fail the job."""
        return replace(self._create_next("failure"), failure=failure)

    def with_outcome(self, outcome: Outcome) -> "Record":
        """Return the next record, which tells every node to exit."""
        kind: RecordKind = "finish" if outcome.state == "finished" else "stop"
        failure = self.failure if self.failure and self.failure.is_permanent else None
        return replace(
            self._create_next(kind), outcome=outcome, stop_request_index=None, failure=failure
        )

    def with_identity(self, identity: dict[str, str]) -> "Record":
        """Return the next record, which keeps this one's outcome and names another program."""
        return replace(self._create_next("stop"), identity=identity, failure=None)

    def _select_earlier(self, retired: list[Commit], keep: KeepPolicy) -> tuple[EarlierCommit, ...]:
        earlier, seconds = self.earlier, self.observed_seconds
        for item in (item for item in reversed(retired) if not item.is_mid_step):
            if not earlier or seconds - earlier[0].observed_seconds >= keep.interval_seconds:
                entry = EarlierCommit(item.checkpoint_id, item.step, self.index, seconds)
                earlier = (entry, *earlier)
        return earlier[: keep.count - STORE_COMMIT_COUNT]

    def _create_next(self, kind: RecordKind, checkpoint_id: str | None = None) -> "Record":
        return replace(self, index=self.index + 1, kind=kind, checkpoint_id=checkpoint_id, job=None)


def _find_stored_boundary(commits: Iterable[Commit]) -> Commit | None:
    return next((item for item in commits if item.is_boundary and item.level == "store"), None)
