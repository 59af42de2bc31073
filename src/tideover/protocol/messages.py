"""Messages between agents and the coordinator.

The protocol is level-triggered. An agent reports its whole state, the coordinator answers with the
whole desired state of that node, and both send again on any change. A new coordinator or a
reconnected agent therefore needs no history.
"""

from typing import Literal

import msgspec

from tideover.protocol.identifiers import NO_EPOCH, Ballot, BundleKey, Epoch
from tideover.protocol.records import CommitStage, FaultCounts, JobFailure, Leader, Outcome, Record
from tideover.protocol.steps import Stage

InstancePhase = Literal["starting", "held", "loading", "running", "shadowing", "failed"]
TakeoverPhase = Literal["preparing", "preloading", "logging", "shadowing", "deferred", "copying"]
CutPhase = Literal["limit", "approach", "freeze", "save", "backoff", "output"]
WaitCause = Literal["store", "peer"]  # What a file call waits for. A peer is another file server.
PlanState = Literal["waiting", "launching", "restoring", "running"]


class Value(msgspec.Struct, frozen=True, array_like=True):
    """Base class of the parts of a message."""


class Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Base class of messages."""


class NodeDescription(Value, frozen=True):
    """One agent process. Its id is never reused."""

    node_id: str
    address: str
    failure_domain: str
    pid: int


class Route(Value, frozen=True):
    """Where an instance runs. An instance is one set of processes for the ranks of a group."""

    instance_id: str
    node_id: str
    address: str


class PlanHeader(Value, frozen=True):
    """The part of the plan that does not grow with the job.

    Attributes:
        epoch: Rises with every change of the plan.
        generation: Rises with every rollback. Ranks of different generations never communicate.
        launch_id: Names the instances that are started together, and their replacements.
        position: The checkpoint at which an instance joins this generation. The launch id stands
            for the state before the program's start.
    """

    epoch: Epoch = NO_EPOCH
    generation: Epoch = NO_EPOCH
    state: PlanState = "waiting"
    launch_id: str | None = None
    position: str | None = None


class Plan(Message, frozen=True):
    """The rank map: a route per group, or None while the group has no node."""

    header: PlanHeader
    routes: tuple[Route | None, ...]


class PlanUpdate(Message, frozen=True):
    """A plan, given by the routes in which it differs from the receiver's last one."""

    header: PlanHeader
    routes: dict[int, Route | None]

    def apply_to(self, plan: Plan) -> Plan:
        """Return the new plan."""
        routes = list(plan.routes)
        for group, route in self.routes.items():
            routes[group] = route
        return Plan(self.header, tuple(routes))


class CutLabel(Value, frozen=True):
    """Where the frozen job is. The fields are those of its `Commit`."""

    step: int
    is_boundary: bool
    is_final: bool
    stage: CommitStage
    plan_epoch: Epoch = NO_EPOCH


class Cut(Value, frozen=True):
    """The order to stop all ranks and save them. `coordinator.cut` describes the phases.

    Attributes:
        cut_id: Names one try. A group stays frozen until the directive no longer has it.
        limit: From "approach" on, the step word at which the ranks wait.
        checkpoint_id: With `label` and `is_hold`, given in "save" and "output".
        moving_groups: If there are any, the cut is a *switch*: only these groups stop and are
            saved, the others pause their links to them, and nothing is committed.
        call_timeout_seconds: That of `Freeze`, which ends the logs of shadows.
    """

    cut_id: str
    phase: CutPhase
    limit: int = 0
    checkpoint_id: str = ""
    label: CutLabel | None = None
    is_hold: bool = False
    moving_groups: tuple[int, ...] = ()
    call_timeout_seconds: float | None = None

    def stops_group(self, group: int) -> bool:
        """Return whether the group's ranks are frozen and saved."""
        return not self.moving_groups or group in self.moving_groups


class Source(Value, frozen=True):
    """A node that holds a bundle or runs ranks."""

    node_id: str
    address: str


class CaptureSummary(Value, frozen=True):
    """What the ranks of a group reported when they captured a checkpoint.

    Attributes:
        earlier_risks: For a hold, the id and the `seconds_at_risk` of each earlier capture that
            may still be committed.
    """

    checkpoint_id: str
    step: int
    byte_count: int
    pause_seconds: float
    seconds_at_risk: float = 0.0
    earlier_risks: tuple[tuple[str, float], ...] = ()


class InstanceOrder(Value, frozen=True):
    """Run an instance. Unless it is in the current generation, it loads `position`.

    Attributes:
        source_capture: For a standby that becomes routed, that of the instance that it replaces.
        base_id: The checkpoint from whose cut a routed instance logs its inputs, and from which a
            standby runs as its shadow.
        source: The node from which a standby pulls the pages of `position`, without a fetch.
    """

    instance_id: str
    group: int
    position: str | None
    digest: str | None
    source_capture: CaptureSummary | None = None
    base_id: str | None = None
    source: Source | None = None


class FetchOrder(Value, frozen=True):
    """Obtain a bundle from one of `sources`, where None stands for the store.

    With `is_source_assigned`, the others are only for the case that the first one fails.
    """

    key: BundleKey
    digest: str | None
    sources: tuple[Source | None, ...]
    is_source_assigned: bool = False


class LogPosition(Value, frozen=True):
    """The index and the ballot of a record."""

    index: int
    ballot: Ballot


class Contingency(Value, frozen=True):
    """A standby for the coordinator's own group, which a spare starts if the coordinator is silent.

    No coordinator can order it at that time. The next one finds it in the spare's report.
    """

    instance: InstanceOrder
    fetches: tuple[FetchOrder, ...]


class LostWork(Value, frozen=True):
    """What rollbacks have undone and no commit includes yet. The highest `epoch` is current.

    Attributes:
        seconds: The ranks' running time; 0 if nothing is outstanding.
        call_count: The communication calls of the group that has made the most.
        lapsed_word: An interrupted step word that the program has not reached again, and need not.
        repeated_at: The epoch of the first checkpoint that includes the last lost work.
        unobserved_seconds: For how long the ranks may have run beyond the interrupted step word.
    """

    epoch: Epoch = NO_EPOCH
    seconds: float = 0.0
    call_count: int = 0
    lapsed_word: int = 0
    repeated_at: Epoch = NO_EPOCH
    unobserved_seconds: float = 0.0


BackgroundWork = Literal["checkpoint", "flush", "transfer"]
"""A "transfer" is a takeover's, or replaces a lost copy."""


class Directive(Message, frozen=True):
    """The desired state of one node, under the plan sent before it.

    Attributes:
        retained_ids: Bundles of any other checkpoint are released.
        committed_id: The newest recorded commit, whose output files may be published.
        final_publications: Bundles of the recorded output commit to publish.
        may_return: The state at the end of `job.run` is saved, so it returns.
        is_dismissed: Nothing depends on this departing node any more.
        spare_group_bytes: For a spare, the size of the bundle that it may have to load; else 0.
        interrupted_word: The highest of all nodes' `NodeState.interrupted_word`.
        stopped_run_index: The current `Record.run_index`, if the user has asked to stop the job.
        spilled: Bundles that only wait for their flush, and are the first to leave the memory.
        released: Bundles of a retained checkpoint that the store has and nothing else needs.
        log_position: The coordinator's last record, unless that has the output commit. A node that
            finds no later record need not read it, and its size grows with the node count.
        quarantined_ids: The evicted nodes that may still be alive.
        background_work: What may slow the job's steps. Only the node of group 0 is told.
        failure: The current `Record.run_index` and its decided failure.
        run_index: The current `Record.run_index`; None before the first directive.
        is_publication_paused: An evacuation needs the store's bandwidth, or a copy this link.
        expiring_notices: Each node whose notice ends within the failure timeout, with the whole
            seconds that are left, so that the next coordinator does not wait for it.
        ended_evidence_groups: After a failure, the first few groups whose files no node uploads.
    """

    instances: tuple[InstanceOrder, ...] = ()
    cut: Cut | None = None
    fetches: tuple[FetchOrder, ...] = ()
    uploads: tuple[BundleKey, ...] = ()
    upload_bytes_per_second: float | None = None
    retained_ids: tuple[str, ...] = ()
    committed_id: str | None = None
    final_publications: tuple[BundleKey, ...] = ()
    may_return: bool = False
    is_dismissed: bool = False
    outcome: Outcome | None = None
    spare_group_bytes: int = 0
    interrupted_word: int = 0
    stopped_run_index: int | None = None
    spilled: tuple[BundleKey, ...] = ()
    released: tuple[BundleKey, ...] = ()
    log_position: LogPosition | None = None
    quarantined_ids: tuple[str, ...] = ()
    contingency: Contingency | None = None
    background_work: BackgroundWork | None = None
    failure: tuple[int, JobFailure] | None = None
    run_index: int | None = None
    is_publication_paused: bool = False
    lost_work: LostWork = LostWork()
    expiring_notices: tuple[tuple[str, int], ...] = ()
    ended_evidence_groups: tuple[int, ...] = ()


class Failure(Value, frozen=True):
    """Why an instance ended. The job stops after an "error", and tries again after a "crash".

    Attributes:
        is_in_load: It occurred during a load, so the cause may be the node's.
        is_first_load: The instance has not run the ranks since its start or its previous load.
        is_cause_removed: The node has removed the cause, so the attempt does not count.
    """

    kind: Literal["error", "crash"]
    message: str
    is_in_load: bool = False
    is_first_load: bool = False
    is_cause_removed: bool = False


class Pause(Value, frozen=True):
    """The ranks are stopped until a commit after `committed_id`, to keep `max_loss_seconds`.

    Attributes:
        is_final: They may not even run to get past an obstacle to a cut.
    """

    committed_id: str | None
    is_final: bool = False


class Position(Value, frozen=True):
    """Where the frozen ranks of a group are. One that only pauses links has no words.

    Attributes:
        lowest_word: The lowest of their step words.
        boundary_words: The distinct words of those that have not exited, if all wait at the limit.
        is_final: Every rank has exited.
        obstacle: Why the group cannot be saved now.
        byte_balance: The bytes written to other groups, minus those read from them. It falls while
            the group drains its links.
        wait_cause: The obstacle is a thread that waits in a file call, so it is not the program's.
    """

    lowest_word: int
    boundary_words: tuple[int, ...] | None
    is_final: bool
    obstacle: str | None = None
    byte_balance: int = 0
    wait_cause: WaitCause | None = None


class CutReport(Value, frozen=True):
    """An instance's answers to the phases of a cut.

    Attributes:
        limit: A step word that no rank passes before the cut's limit is decided.
        has_arrived: Every rank waits at a boundary, or has exited.
    """

    cut_id: str
    limit: int | None = None
    has_arrived: bool = False
    position: Position | None = None


class InstanceReport(Value, frozen=True):
    """The state of one instance.

    Attributes:
        generation: The generation that its ranks communicate in, if any.
        position: The checkpoint whose state a held instance has.
        has_returned: Its ranks have reached the end of `job.run`, and wait or have waited there.
        has_exited: All of its processes have ended without an error.
        is_routed: The node's plan routes the group to it; otherwise it is a standby.
        shadow_id: The checkpoint from which it has last run as a shadow.
        failed_pull_id: The last checkpoint that it has failed to load from a source.
        refused_id: The last checkpoint that it cannot load beside the group's routed instance.
    """

    instance_id: str
    group: int
    launch_id: str
    phase: InstancePhase
    generation: Epoch | None = None
    position: str | None = None
    cut: CutReport | None = None
    capture: CaptureSummary | None = None
    has_returned: bool = False
    has_exited: bool = False
    failure: Failure | None = None
    is_routed: bool = False
    pause: Pause | None = None
    shadow_id: str | None = None
    failed_pull_id: str | None = None
    refused_id: str | None = None


class Traffic(Value, frozen=True):
    """The kernel's counts of the payload of an instance's connections to `peer_group`.

    Attributes:
        undeliverable_bytes: The part of `unread_bytes` whose ranks have exited or wait for a lock.
        is_connecting: A rank waits for a further connection.
    """

    peer_group: int
    sent_bytes: int = 0
    received_bytes: int = 0
    unread_bytes: int = 0
    undeliverable_bytes: int = 0
    is_connecting: bool = False


class Progress(Value, frozen=True):
    """A sample of the ranks of one instance.

    Attributes:
        step: With `stage`, the lowest step word.
        busy_ranks: Ranks that are neither blocked in a call nor waiting at a step boundary.
        blocked_calls: Descriptions of a few blocked communication calls.
        block_count: How often a call has been reported as blocked.
        is_at_limit: A rank has reached the limit of a cut, or the step gate.
        is_stopped: A cut, a hold or a pause has frozen the ranks.
        is_awaited: The sandbox owes an answer, such as that to a load or a capture.
        traffic: Given only after all ranks have been blocked or frozen for a while.
        is_computing: The node's processes have recently used CPU time, or wait for the store.
        step_count: The job's number of steps, if the program has announced it.
        lag_seconds: For a shadow, its source's running time since the shadow's position.
        call_count: The communication calls that the ranks have started since their last load.
        is_waiting_for_store: A file call of this group, or one that it serves, waits for the store.
        has_lock_wait: A rank is blocked by a file lock, which any thread of the job may release.
        idle_switch_count: How often the group's threads have left a CPU, if none of them can run.
        is_in_post: The group's programs have exited, and it runs or awaits the `--post` command.
    """

    instance_id: str
    step: int
    stage: Stage = Stage.COLLECTIVES
    busy_ranks: tuple[int, ...] = ()
    blocked_calls: tuple[str, ...] = ()
    block_count: int = 0
    is_at_limit: bool = False
    is_stopped: bool = False
    is_awaited: bool = False
    traffic: tuple[Traffic, ...] | None = None
    is_computing: bool = False
    step_count: int | None = None
    lag_seconds: float | None = None
    call_count: int = 0
    is_waiting_for_store: bool = False
    has_lock_wait: bool = False
    idle_switch_count: int | None = None
    is_in_post: bool = False

    @property
    def is_active(self) -> bool:
        """Whether the instance works without waiting for another."""
        is_waiting = self.is_stopped or self.is_waiting_for_store
        return self.is_awaited or (bool(self.busy_ranks) and not is_waiting)


class CpuSpeed(Value, frozen=True):
    """The `rate` at which a node runs a fixed computation, times the share of a CPU that it gets.

    Nodes that run on the same CPUs of one machine have the same `cpu_set_id`. `busy_share` is the
    share of the time in which the busiest rank has needed a CPU, or 1 on a node without ranks.
    """

    rate: float
    cpu_set_id: int
    busy_share: float = 1.0


class Measurements(Value, frozen=True):
    """The latest costs that one node measured; 0 where it has no measurement.

    Attributes:
        checkpoint_seconds: The time that a checkpoint adds to the steps; None until it is known.
        flush_share: The share of a flush's duration that the steps lose; likewise.
        longest_step_seconds: Of the recent steps, whose mean is `step_seconds`.
        upload_seconds: The time in which the running uploads, at their present rate, would end
            their requests in flight and then send their bundles once more.
        used_memory_bytes: That of the ranks and of the cache.
        may_grow: The departing node's ranks have much more resident memory than their bundle has.
        has_grown: The departing node's ranks have allocated much memory since the newest commit,
            so `transfer_seconds` is extrapolated to their present size.
        is_preparing: The node still allocates the slots for a capture of its grown ranks.
        fetch_times: The remaining seconds of each fetch whose pages arrive, at its recent rate.
    """

    step_seconds: float = 0.0
    capture_seconds: float = 0.0
    transfer_seconds: float = 0.0
    free_memory_bytes: int = 0
    checkpoint_seconds: float | None = None
    flush_share: float | None = None
    longest_step_seconds: float = 0.0
    upload_seconds: float = 0.0
    used_memory_bytes: int = 0
    speed: CpuSpeed | None = None
    has_grown: bool = False
    may_grow: bool = False
    is_preparing: bool = False
    fetch_times: tuple[tuple[BundleKey, float], ...] = ()


class Refusal(Value, frozen=True):
    """The cache has failed to take the bundle `key` repeatedly, over a time of `seconds`."""

    key: BundleKey
    seconds: float
    message: str


class NodeFault(Value, frozen=True):
    """Why a node cannot run ranks. Without `is_certain`, the cause may be outside the node."""

    message: str
    is_certain: bool = True


class NodeState(Value, frozen=True):
    """The part of a report that changes only on an event.

    Attributes:
        bundles: Verified bundles with their digests. The digest is None while it is computed.
        stored: Bundles that this node uploaded to the store.
        corrupt_in_store: Bundles whose copy in the store failed verification.
        unusable_ids: Checkpoints that refer to output data of which no valid copy is left.
        notice_seconds: The length of the notice that this node received.
        is_stop_requested: This node took a stop request before its first directive.
        error: A failure on this node that must stop the job.
        is_store_unreachable: This node's store requests keep failing, or get no answer.
        is_draining: The user asked this node to leave as soon as the job can do without it.
        interrupted_word: The highest step word at which a rollback interrupted any rank.
            Every node repeats it, so that it outlives takeovers and coordinators.
        stopped_run_index: The run that this node was asked to stop, or else the last directive's.
            It names the run, so that a node that was paused meanwhile does not stop the next one.
        quarantined_ids: Those of the last directive, for the next coordinator.
        failure: That of the last directive, likewise, since the store may be unreachable.
        refusals: Each lasts until the node holds its bundle, or the checkpoint is retired.
        refused_keys: The bundles of `refusals`, and of those that no retry has confirmed yet.
        evidence_groups: The groups of a failed job whose files the node is uploading.
        lost_work: The newest of all directives', for the next coordinator.
        published_commit_id: During a stop, the directive's commit once this node has published it.
    """

    plan: PlanHeader = PlanHeader()
    instances: tuple[InstanceReport, ...] = ()
    bundles: tuple[tuple[BundleKey, str | None], ...] = ()
    stored: tuple[BundleKey, ...] = ()
    corrupt_in_store: tuple[BundleKey, ...] = ()
    published: tuple[BundleKey, ...] = ()
    unusable_ids: tuple[str, ...] = ()
    notice_seconds: float | None = None
    is_stop_requested: bool = False
    error: JobFailure | None = None
    is_store_unreachable: bool = False
    is_draining: bool = False
    interrupted_word: int = 0
    stopped_run_index: int | None = None
    quarantined_ids: tuple[str, ...] = ()
    failure: tuple[int, JobFailure] | None = None
    refusals: tuple[Refusal, ...] = ()
    refused_keys: tuple[BundleKey, ...] = ()
    fault: NodeFault | None = None
    evidence_groups: tuple[int, ...] = ()
    lost_work: LostWork = LostWork()
    published_commit_id: str | None = None

    @property
    def is_saving_evidence(self) -> bool:
        """Whether the files of a failed job's instance are being uploaded."""
        return bool(self.evidence_groups)


class Report(Message, frozen=True):
    """An agent's state and heartbeat. `state` is None if it has not changed.

    `uploading` is a sample, from which a new coordinator learns which uploads to keep.
    `calls_at_risk` are the communication calls that a group has started since the newest commit.
    """

    state: NodeState | None
    progress: tuple[Progress, ...]
    measurements: Measurements
    seconds_to_deadline: float | None
    uploading: tuple[BundleKey, ...] = ()
    seconds_at_risk: float = 0.0
    calls_at_risk: int = 0


class Hello(Message, frozen=True):
    """An agent's first message to the node that it expects to hold `ballot`."""

    ballot: Ballot
    node: NodeDescription
    report: Report


class LinkFailure(Message, frozen=True):
    """A connection to another node failed. A rank's connection names the instances at its ends."""

    peer_node_id: str
    generation: Epoch | None = None
    peer_instance_id: str | None = None
    instance_id: str | None = None


class Ping(Message, frozen=True):
    """The coordinator's heartbeat.

    Attributes:
        is_store_unreachable: The coordinator would not learn that it is deposed, so the agent
            must read the log and announce its bundles itself. A large job tells only a few.
    """

    is_store_unreachable: bool = False


class Redirect(Message, frozen=True):
    """The sender does not lead, or no longer follows the receiver, and knows of `leader`."""

    leader: Leader | None


class Hold(Value, frozen=True):
    """A cut at which the ranks stay, with what each group has captured so far.

    Attributes:
        is_released: The ranks have left the cut or ended, so only its commit remains to be done.
    """

    checkpoint_id: str
    cut: Cut
    summaries: dict[int, CaptureSummary]
    digests: dict[int, str]
    has_record: bool
    is_released: bool = False


class TakeoverState(Value, frozen=True):
    """A group's takeover, in the form that a successor continues."""

    target: Route
    phase: TakeoverPhase
    base_id: str | None = None


class EvacuationOrder(Value, frozen=True):
    """The only checkpoint that is uploaded during the notices.

    Attributes:
        due_seconds: What is left of the notice once it is overdue; infinite if that is unknown.
        is_exclusive: It fits into the notice and copies do not, so none shares an uploader's link.
    """

    checkpoint_id: str
    due_seconds: float
    is_exclusive: bool = False


class FirstCopy(Value, frozen=True):
    """The transfer to a safe node of a bundle that only departing nodes hold."""

    key: BundleKey
    source_id: str
    target_id: str


class Delegation(Message, frozen=True):
    """Hands the coordinator role to the receiver.

    Attributes:
        pending: The append that is still undecided.
        hosts: The nodes to wait for, which a receiver that has just joined cannot know.
        switch: Goes on, in the form of a hold.
        hold: Stays in force, since ranks that left it could lose their node before the next cut.
        fault_counts: The coordinator may be among the nodes that it has evicted for a fault.
        paused_at_id: The hold from which a running recovery repeats no step.
        departed_ids: The nodes that the groups of that recovery have left.
        replication_seconds: See `Costs`. It sets the margin of the notices that follow.
    """

    leader: Leader
    tail: Record
    pending: Record | None
    hosts: tuple[Source, ...] = ()
    hold: Hold | None = None
    quarantined_ids: tuple[str, ...] = ()
    takeovers: dict[int, TakeoverState] = msgspec.field(default_factory=dict)
    fault_counts: FaultCounts = FaultCounts()
    evacuation: EvacuationOrder | None = None
    first_copies: tuple[FirstCopy, ...] = ()
    switch: Hold | None = None
    paused_at_id: str | None = None
    departed_ids: dict[int, str] = msgspec.field(default_factory=dict)
    replication_seconds: float = 0.0


ControlMessage = (
    Hello | Report | LinkFailure | Plan | PlanUpdate | Directive | Ping | Redirect | Delegation
)


class StoreHeartbeat(msgspec.Struct, frozen=True):
    """Written to the store by the coordinator, and by an agent that has lost it.

    Attributes:
        member_count: The size of the writer's connected group if it coordinates, else None.
        is_cut_off: The writer has been without a coordinator for a whole failure timeout.
        is_self_sufficient: The writer coordinates, and its commits need no copy on a non-member.
        upload_orders: Bundles that only non-members hold, each with the node that must upload it.
    """

    node_id: str
    serial: int
    member_count: int | None
    is_cut_off: bool
    bundles: tuple[BundleKey, ...]
    is_self_sufficient: bool = False
    upload_orders: tuple[tuple[BundleKey, str], ...] = ()
