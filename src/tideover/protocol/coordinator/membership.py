"""The connected nodes and what they last reported."""

import bisect
import math
from dataclasses import dataclass, field
from typing import Literal

from tideover.protocol.identifiers import BundleKey
from tideover.protocol.messages import (
    Directive,
    InstanceReport,
    Measurements,
    NodeDescription,
    NodeState,
    Plan,
    Progress,
    Report,
    Route,
)


@dataclass(frozen=True)
class Departure:
    """Why and when a member leaves the job. Times are on the coordinator's clock.

    Attributes:
        deadline: When a notice or a drain ends. An evicted node has none.
        slack_seconds: The time until the last safe moment to start a commit.
        is_urgent: That moment has come.
    """

    kind: Literal["notice", "drain", "eviction"]
    started_at: float = 0.0
    deadline: float | None = None
    slack_seconds: float = math.inf
    is_urgent: bool = False


@dataclass(eq=False)
class Member:
    """One connected agent.

    Attributes:
        is_closed: Its connection has closed. It may reconnect until the failure timeout.
        is_suspected: It has been silent for so long that a spare prepares to replace it.
        is_slow: Its CPUs are much slower than the other nodes'.
        is_refused: Its port has refused a probe.
        plan: The plan that the node has, or will have after the messages that were sent to it.
    """

    node: NodeDescription
    connection_id: str
    heard_at: float
    state: NodeState = field(default_factory=NodeState)
    instances: dict[str, InstanceReport] = field(default_factory=dict)
    progress: dict[str, Progress] = field(default_factory=dict)
    measurements: Measurements = field(default_factory=Measurements)
    uploading: tuple[BundleKey, ...] = ()
    seconds_at_risk: float = 0.0
    calls_at_risk: int = 0
    departure: Departure | None = None
    is_closed: bool = False
    is_refused: bool = False
    is_suspected: bool = False
    is_slow: bool = False
    sent_directive: Directive | None = None
    plan: Plan | None = None
    joined_at: float = field(init=False)
    node_id: str = field(init=False)

    def __post_init__(self) -> None:
        self.joined_at = self.heard_at
        self.node_id = self.node.node_id

    @property
    def is_safe(self) -> bool:
        """Whether the node may receive ranks and copies."""
        return self.departure is None

    @property
    def is_quarantined(self) -> bool:
        """Whether the node cannot do its work, so that it loses its ranks and is dismissed."""
        return self.departure is not None and self.departure.kind == "eviction"

    @property
    def is_urgent(self) -> bool:
        """Whether the last safe moment to save the node's data has come."""
        return self.departure is not None and self.departure.is_urgent

    @property
    def deadline(self) -> float:
        """That of its departure, or infinity."""
        deadline = self.departure.deadline if self.departure else None
        return math.inf if deadline is None else deadline

    @property
    def slack_seconds(self) -> float:
        """That of its departure, or infinity."""
        return self.departure.slack_seconds if self.departure else math.inf

    @property
    def is_exiting(self) -> bool:
        """Whether the node has been told to exit."""
        directive = self.sent_directive
        return directive is not None and (directive.is_dismissed or directive.outcome is not None)

    @property
    def has_exited(self) -> bool:
        """Whether its agent is known to be gone."""
        return self.is_refused or (self.is_closed and self.is_exiting)

    def lacks_room(self, key: BundleKey) -> bool:
        """Return whether the node's cache has failed to take the bundle."""
        return any(refusal.key == key for refusal in self.state.refusals)


class Members:
    """An index of the members by node, connection and bundle.

    Attributes:
        ordered: All members, in natural order of their ids.
        state_version: Rises when a member's state changes.
        loss_version: Rises when a verified copy ceases to exist.
    """

    def __init__(self) -> None:
        self.state_version = self.loss_version = 0
        self.by_node: dict[str, Member] = {}
        self.by_connection: dict[str, Member] = {}
        self._copies: dict[BundleKey, dict[Member, str | None]] = {}
        self.ordered: list[Member] = []

    def add(self, member: Member) -> None:
        """Add a member that has reported nothing yet."""
        self.by_node[member.node_id] = self.by_connection[member.connection_id] = member
        bisect.insort(self.ordered, member, key=lambda item: (len(item.node_id), item.node_id))

    def reconnect(self, member: Member, connection_id: str) -> None:
        """Replace a member's connection. Messages on the old one may be lost."""
        del self.by_connection[member.connection_id]
        self.by_connection[connection_id], member.connection_id = member, connection_id
        member.is_closed = member.is_refused = False
        member.sent_directive = member.plan = None

    def remove(self, member: Member) -> None:
        """Remove a member and its copies."""
        self._set_state(member, NodeState())
        del self.by_node[member.node_id], self.by_connection[member.connection_id]
        self.ordered.remove(member)

    def apply_report(self, member: Member, report: Report, now: float) -> None:
        """Store what the member has reported."""
        member.heard_at, member.uploading, member.is_suspected = now, report.uploading, False
        member.progress = {progress.instance_id: progress for progress in report.progress}
        member.measurements, member.seconds_at_risk = report.measurements, report.seconds_at_risk
        member.calls_at_risk = report.calls_at_risk
        if report.state is not None:
            self._set_state(member, report.state)

    def set_departure(self, member: Member, departure: Departure | None) -> None:
        """Start, update or end the member's departure."""
        member.departure = departure

    def mark_closed(self, member: Member) -> None:
        """The member's connection has closed."""
        member.is_closed = True

    def mark_suspected(self, member: Member) -> None:
        """The member is silent. Its next report ends the suspicion."""
        member.is_suspected = True

    def set_slow(self, member: Member, is_slow: bool) -> None:
        """A slow member is the last choice for a group."""
        member.is_slow = is_slow

    def mark_refused(self, member: Member) -> None:
        """The member's port has refused a probe."""
        member.is_refused = True

    def reset_silence(self, now: float) -> None:
        """Give every member a new failure timeout."""
        for member in self.by_node.values():
            member.heard_at, member.is_suspected = now, False

    def note_plan(self, member: Member, plan: Plan) -> None:
        """The member has the plan, or it has been sent."""
        member.plan = plan

    def note_directive(self, member: Member, directive: Directive) -> None:
        """The directive has been sent to the member."""
        member.sent_directive = directive

    def list_safe(self) -> list[Member]:
        """Return the safe members, in natural order of their ids."""
        return [member for member in self.ordered if member.is_safe]

    def get_copies(self, key: BundleKey) -> dict[Member, str | None]:
        """Return the digest per holder; None where the bundle is still being produced."""
        return self._copies.get(key, {})

    def list_holders(self, key: BundleKey, digest: str | None) -> list[Member]:
        """Return the members with a verified copy, which must have `digest` if that is given."""
        copies = self.get_copies(key).items()
        return [member for member, held in copies if held and digest in (None, held)]

    def get_instance(self, route: Route | None) -> InstanceReport | None:
        """Return the last report of the route's instance."""
        member = self.by_node.get(route.node_id) if route else None
        return member.instances.get(route.instance_id) if member and route else None

    def get_progress(self, route: Route | None) -> Progress | None:
        """Return the last sample of the route's instance."""
        member = self.by_node.get(route.node_id) if route else None
        return member.progress.get(route.instance_id) if member and route else None

    def get_highest_costs(self) -> Measurements:
        """Return the highest of each measured time."""
        samples = [member.measurements for member in self.by_node.values()] or [Measurements()]
        costs = [item.checkpoint_seconds for item in samples if item.checkpoint_seconds is not None]
        shares = [item.flush_share for item in samples if item.flush_share is not None]
        return Measurements(
            step_seconds=max([sample.step_seconds for sample in samples]),
            capture_seconds=max([sample.capture_seconds for sample in samples]),
            transfer_seconds=max([sample.transfer_seconds for sample in samples]),
            checkpoint_seconds=max(costs, default=None),
            flush_share=max(shares, default=None),
            longest_step_seconds=max([sample.longest_step_seconds for sample in samples]),
            is_preparing=any(sample.is_preparing for sample in samples),
        )

    def _set_state(self, member: Member, state: NodeState) -> None:
        bundles = dict(state.bundles)
        self.state_version += 1
        for key, digest in member.state.bundles:
            if digest and bundles.get(key) != digest:
                self.loss_version += 1
            if key not in bundles:
                del self._copies[key][member]
                if not self._copies[key]:
                    del self._copies[key]
        for key, digest in bundles.items():
            self._copies.setdefault(key, {})[member] = digest
        member.state = state
        member.instances = {instance.instance_id: instance for instance in state.instances}
