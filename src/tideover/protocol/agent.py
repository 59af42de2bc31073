"""The agent's state machine: executes the coordinator's directive and reports the node's state."""

from msgspec.structs import replace

from tideover.protocol import events, history, instructions
from tideover.protocol.cache import CacheState
from tideover.protocol.identifiers import NO_BALLOT, Ballot, BundleKey
from tideover.protocol.instance import InstanceState
from tideover.protocol.instructions import Output
from tideover.protocol.messages import (
    Directive,
    LinkFailure,
    LostWork,
    Measurements,
    NodeFault,
    NodeState,
    Plan,
    PlanHeader,
    Progress,
    Report,
)
from tideover.protocol.parameters import Parameters
from tideover.protocol.records import JobFailure
from tideover.protocol.risk import PAUSE_SHARE
from tideover.protocol.steps import encode_step
from tideover.protocol.store_probe import StoreProbe

# A directive with this many stands for all groups. A whole list would change once for each node.
MAX_ENDED_EVIDENCE_GROUPS = 8


class AgentState:
    """Keeps following the last directive while the node has no coordinator.

    Attributes:
        link_failures: Failures that have not been sent to the coordinator yet.
        evidence_ids: The group of each stopped instance whose files are being uploaded.
        peer_deadlines: When the `expiring_notices` of the last directive end.
    """

    def __init__(self, node_id: str, parameters: Parameters, output: Output) -> None:
        self.plan = Plan(PlanHeader(), (None,) * parameters.group_count)
        self.directive = Directive()
        self.cache = CacheState(output, parameters.heartbeat_seconds)
        self.store_probe = StoreProbe(parameters.failure_timeout_seconds, output)
        self.link_failures: list[LinkFailure] = []
        self.evidence_ids: dict[str, int] = {}
        self.deadline: float | None = None
        self.peer_deadlines: dict[str, float] = {}
        self._node_id = node_id
        self._parameters = parameters
        self._output = output
        self._ballot = NO_BALLOT
        self._instances: dict[str, InstanceState] = {}
        self._owned_groups: list[int] = []
        self._permanent_link_failures: dict[LinkFailure, None] = {}  # An ordered set.
        self._sample = events.Sampled((), Measurements())
        self._notice_seconds: float | None = None
        self._is_stop_requested = self._is_draining = self._has_user_drain = False
        self._error: JobFailure | None = None
        self._fault: NodeFault | None = None
        self._unusable_ids: tuple[str, ...] = ()
        self._interrupted_word = 0
        self._lost_work = LostWork()
        # By instance and checkpoint, the last sampled call count before the capture.
        self._captured_calls: dict[str, dict[str, int]] = {}
        self._contingency_id: str | None = None
        self._stopped_run_index: int | None = None

    @property
    def is_departing(self) -> bool:
        """Whether the node has a notice, or has been asked to leave."""
        return self.deadline is not None or self._is_draining

    def has_evidence_ended(self, group: int) -> bool:
        """Return whether the other groups must stop waiting for a failed run's files of `group`."""
        groups = self.directive.ended_evidence_groups
        is_over = self.directive.outcome is not None or len(groups) >= MAX_ENDED_EVIDENCE_GROUPS
        return is_over or group in groups

    def handle(self, event: events.Event, now: float) -> None:
        """Apply an event from the ranks, the cache or the user."""
        match event:
            case events.InstanceEvent() if event.instance_id in self._instances:
                instance = self._instances[event.instance_id]
                instance.handle(event)
                self._update_captured_calls(event)
                self._interrupted_word = max(self._interrupted_word, instance.interrupted_word)
            case events.EvidenceSaved():
                self.evidence_ids.pop(event.instance_id, None)
            case events.CommitsUnusable():
                self._unusable_ids = tuple(sorted({*self._unusable_ids, *event.checkpoint_ids}))
            case events.NodeFaulted():
                self._fault = self._fault or event.fault
            case events.BundleEvent():
                failure = self.cache.handle(event, now)
                # A spare that has lost the coordinator is probably the one that is cut off.
                if failure and not self._is_in_contingency():
                    self.link_failures.append(failure)
            case events.LinkFailed():
                if event.failure not in self.link_failures:
                    self.link_failures.append(event.failure)
                if event.is_permanent:
                    self._permanent_link_failures[event.failure] = None
            case events.Sampled():
                self._sample = event
            case events.Noticed(notice_seconds=seconds):
                # A repeated notice can only bring the deadline forward.
                if self.deadline is None or now + seconds < self.deadline or self.deadline < now:
                    self.deadline, self._notice_seconds = now + seconds, seconds
                    self._output.append(history.NoticeReceived(notice_seconds=seconds))
            case events.NoticeWithdrawn() if self.deadline is not None:
                self._end_notice()
            case events.StopRequested():
                self._stopped_run_index = self.directive.run_index
                self._is_stop_requested = self._stopped_run_index is None
            case events.DrainRequested():
                self._update_drain(event)
            case events.ErrorRaised():
                self._error = self._error or JobFailure(event.message)

    def apply(self, plan: Plan | None, directive: Directive, ballot: Ballot, now: float) -> None:
        """Accept a directive, with the plan that preceded it if there is a new one."""
        self.directive, self._ballot = directive, ballot
        self.peer_deadlines = {key: now + seconds for key, seconds in directive.expiring_notices}
        self._interrupted_word = max(self._interrupted_word, directive.interrupted_word)
        self._lost_work = max(self._lost_work, directive.lost_work, key=lambda item: item.epoch)
        if self._is_stop_requested or directive.stopped_run_index is not None:
            self._is_stop_requested, self._stopped_run_index = False, directive.run_index
        if plan is not None:
            self.plan = plan
            self._permanent_link_failures = {
                failure: None
                for failure in self._permanent_link_failures
                if failure.generation == plan.header.generation
            }
            self._owned_groups = [
                group
                for group, route in enumerate(plan.routes)
                if route is not None and route.node_id == self._node_id
            ]
        ordered_ids = {order.instance_id for order in directive.instances}
        for instance_id in [key for key in self._instances if key not in ordered_ids]:
            self._remove_instance(instance_id)
        if plan is not None:
            self._output.append(instructions.ApplyPlan(plan))
        self._reconcile(now)
        self.cache.release_unretained(directive.retained_ids)

    def repeat_link_failures(self) -> None:
        """Report the generation's permanent failures again, since a report may have been lost."""
        failures = (*self.link_failures, *self._permanent_link_failures)
        self.link_failures = list(dict.fromkeys(failures))

    def add_uploads(self, keys: tuple[BundleKey, ...]) -> None:
        """Upload the bundles as a part of the directive, until the next directive."""
        uploads = tuple(dict.fromkeys((*self.directive.uploads, *keys)))
        if uploads != self.directive.uploads:
            self.directive = replace(self.directive, uploads=uploads)

    def start_contingency(self) -> None:
        """Follow the directive's contingency until the next directive. An id starts only once."""
        directive, contingency = self.directive, self.directive.contingency
        if contingency is not None and contingency.instance.instance_id != self._contingency_id:
            self._contingency_id = contingency.instance.instance_id
            self.directive = replace(
                directive,
                instances=(*directive.instances, contingency.instance),
                fetches=(*directive.fetches, *contingency.fetches),
            )

    def poll(self, now: float) -> None:
        """Issue the instructions that events and timers call for."""
        if self.deadline is not None and self._notice_seconds is not None:
            grace_seconds = max(self._notice_seconds / 2, self._parameters.failure_timeout_seconds)
            if now > self.deadline + grace_seconds:
                self._end_notice()
        self._reconcile(now)
        is_transferring = self.cache.is_writing_to_store or any(
            order.sources == (None,) for order in self.directive.fetches
        )
        self.store_probe.poll(
            now, self._sample.store_failure_count, is_transferring=is_transferring
        )

    def get_state(self) -> NodeState:
        """Return the part of the report that changes only on an event."""
        instances, directive = self._instances.values(), self.directive
        has_published = (
            directive.stopped_run_index is not None and not self.cache.is_publishing_commit
        )
        return NodeState(
            plan=self.plan.header,
            instances=tuple(instance.report for instance in instances),
            bundles=tuple(self.cache.digests.items()),
            stored=tuple(sorted(self.cache.stored)),
            corrupt_in_store=tuple(sorted(self.cache.corrupt_in_store)),
            published=tuple(sorted(self.cache.published)),
            unusable_ids=self._unusable_ids
            + tuple(item.unusable_id for item in instances if item.unusable_id),
            notice_seconds=self._notice_seconds,
            is_stop_requested=self._is_stop_requested,
            error=self._error,
            is_store_unreachable=self.store_probe.is_unreachable,
            is_draining=self._is_draining,
            interrupted_word=self._interrupted_word,
            stopped_run_index=self._stopped_run_index,
            quarantined_ids=self.directive.quarantined_ids,
            failure=self.directive.failure,
            refusals=self.cache.list_refusals(),
            refused_keys=self.cache.list_refused_keys(),
            fault=self._fault,
            evidence_groups=tuple(self.evidence_ids.values()),
            lost_work=self._lost_work,
            published_commit_id=directive.committed_id if has_published else None,
        )

    def create_report(self, state: NodeState | None, now: float) -> Report:
        """Return a report with the latest sample."""
        seconds_to_deadline = None if self.deadline is None else self.deadline - now
        sample, uploading = self._sample, tuple(sorted(self.cache.uploading))
        risks = [item.risk_clock.seconds_at_risk for item in self._instances.values()]
        return Report(
            state,
            sample.progress,
            sample.measurements,
            seconds_to_deadline,
            uploading,
            seconds_at_risk=max(risks, default=0.0),
            calls_at_risk=max(map(self._count_calls_at_risk, sample.progress), default=0),
        )

    def _update_captured_calls(self, event: events.InstanceEvent) -> None:
        if isinstance(event, events.LoadDone):
            self._captured_calls.pop(event.instance_id, None)
        elif isinstance(event, events.CaptureDone):
            counts = self._captured_calls.get(event.instance_id, {})
            counts = {key: counts[key] for key in counts if key in self.directive.retained_ids}
            for sample in self._sample.progress:
                if sample.instance_id == event.instance_id:
                    counts[event.summary.checkpoint_id] = sample.call_count
            self._captured_calls[event.instance_id] = counts

    def _count_calls_at_risk(self, sample: Progress) -> int:
        counts = self._captured_calls.get(sample.instance_id, {})
        return max(0, sample.call_count - counts.get(self.directive.committed_id or "", 0))

    def _update_drain(self, event: events.DrainRequested) -> None:
        """The end of a recommendation does not withdraw the user's drain."""
        if not event.is_recommendation:
            self._has_user_drain = not event.is_cancelled
        if (self._has_user_drain or not event.is_cancelled) != self._is_draining:
            self._is_draining = not self._is_draining
            self._output.append(history.DrainChanged(is_draining=self._is_draining))

    def _remove_instance(self, instance_id: str) -> None:
        instance = self._instances.pop(instance_id)
        self._captured_calls.pop(instance_id, None)
        for sample in self._sample.progress:
            if sample.instance_id == instance_id and instance.report.phase == "running":
                instance.note_interruption(encode_step(sample.stage, sample.step))
        self._interrupted_word = max(self._interrupted_word, instance.interrupted_word)
        saves_evidence = self.directive.failure is not None
        if saves_evidence:
            self.evidence_ids[instance_id] = instance.report.group
        instance.stop(saves_evidence=saves_evidence)

    def _is_in_contingency(self) -> bool:
        contingency = self.directive.contingency
        return contingency is not None and contingency.instance in self.directive.instances

    def _end_notice(self) -> None:
        self.deadline = self._notice_seconds = None
        self._output.append(history.NoticeExpired())

    def _reconcile(self, now: float) -> None:
        launch_id = self.plan.header.launch_id
        max_seconds = PAUSE_SHARE * self._parameters.max_loss_seconds
        for order in self.directive.instances if launch_id else ():
            if order.instance_id not in self._instances:
                self._instances[order.instance_id] = InstanceState(
                    order, launch_id or "", self.cache, self._output
                )
            instance = self._instances[order.instance_id]
            instance.reconcile(order, self.plan, self.directive, self._ballot)
            instance.bound_risk(max_seconds, now)
        self.cache.reconcile(self.directive, self._owned_groups, now)
