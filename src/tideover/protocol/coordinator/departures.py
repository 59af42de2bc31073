"""Decides which members leave the job, and how much time each has left."""

import math
from dataclasses import dataclass, field, replace

from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.hosts import Hosts
from tideover.protocol.coordinator.membership import Departure, Member, Members
from tideover.protocol.coordinator.plan import RankMap

EVICTION = Departure("eviction", is_urgent=True)


@dataclass(eq=False)
class Departures:
    """Sets each member's `Departure`. An eviction overrides a notice, and a notice a drain.

    A drain is active only while the job has enough nodes without it. Nothing is reclaimed at its
    deadline, which only bounds the waits of its takeover.

    Attributes:
        quarantined_ids: The evicted nodes that may still be alive.
    """

    _environment: Environment
    _members: Members
    _costs: Costs
    _map: RankMap
    _hosts: Hosts
    quarantined_ids: set[str] = field(default_factory=set)
    # The last round with a deadline, and the longest time between two such rounds in a row.
    _updated_at: float | None = None
    _round_gap_seconds: float = 0.0

    def apply_notice(self, member: Member, seconds_to_deadline: float | None) -> None:
        """Start, update or end the notice that the member reports."""
        now, departure = self._environment.now, member.departure
        notice = departure if departure and departure.kind == "notice" else None
        if seconds_to_deadline is None:
            if notice is not None:
                self._members.set_departure(member, None)
        elif not member.is_quarantined:
            notice = replace(notice or Departure("notice", now), deadline=now + seconds_to_deadline)
            self._members.set_departure(member, notice)

    def quarantine_nodes(self, node_ids: tuple[str, ...]) -> None:
        """Evict the nodes, now or when they connect."""
        self.quarantined_ids.update(node_ids)
        for member in self.list_quarantined():
            self._members.set_departure(member, EVICTION)

    def list_quarantined(self) -> list[Member]:
        """Return the evicted members."""
        members = self._members.by_node
        return [members[node_id] for node_id in sorted(self.quarantined_ids) if node_id in members]

    def list_expiring_notices(self) -> tuple[tuple[str, int], ...]:
        """Return the `expiring_notices` of the directives."""
        now, timeout = self._environment.now, self._environment.parameters.failure_timeout_seconds
        return tuple(
            (member.node_id, max(0, math.ceil(member.deadline - now)))
            for member in self._members.by_node.values()
            if member.state.notice_seconds and member.deadline < now + timeout
        )

    def note_loss(self, member: Member) -> None:
        """The member is lost. If its notice has ended early, later ones may do so too."""
        departure, routes = member.departure, self._map.plan.routes
        is_early = departure is not None and departure.kind == "notice" and not departure.is_urgent
        if is_early and any(route and route.node_id == member.node_id for route in routes):
            self._costs.note_early_end(member.deadline - member.heard_at)

    def note_exit(self, member: Member) -> None:
        """The member's agent has exited. Its id is never reused."""
        self.quarantined_ids.discard(member.node_id)

    def update_drains(self) -> None:
        """Activate as many drains as there are surplus nodes, and suspend the others."""
        environment = self._environment
        members = [
            member
            for member in self._members.by_node.values()
            if member.departure is None or member.departure.kind == "drain"
        ]
        draining = [member for member in members if member.state.is_draining or member.departure]
        if not draining:
            return
        # A dismissed node is exiting, whether or not it is needed now.
        active = [member for member in draining if member.is_exiting]
        surplus_count = len(members) - len(active) - environment.parameters.group_count
        # A drain that began in a recovery could interrupt it with a change of coordinator.
        is_running = self._map.header.state == "running"
        candidates = [
            member
            for member in draining
            if member.state.is_draining
            and not member.is_exiting
            and (is_running or member.departure)
        ]
        counts = self._hosts.count_groups()
        candidates.sort(key=lambda member: (counts[member.node_id] > 0, member.is_safe))
        active += candidates[: max(0, surplus_count)]
        seconds = environment.parameters.max_loss_seconds
        for member in draining:
            drain = member.departure or Departure("drain", environment.now)
            drain = replace(drain, deadline=drain.started_at + seconds)
            self._members.set_departure(member, drain if member in active else None)

    def update_slack(self) -> None:
        """Compute the time until each departing member's last safe moment."""
        now, updated_at, self._updated_at = self._environment.now, self._updated_at, None
        gap_seconds = 0.0 if updated_at is None else max(self._round_gap_seconds, now - updated_at)
        self._round_gap_seconds = min(gap_seconds, self._environment.parameters.heartbeat_seconds)
        for member in self._members.by_node.values():
            if (departure := member.departure) and departure.deadline is not None:
                self._updated_at = now
                seconds = departure.deadline - now - self._costs.compute_margin(member)
                # The next round may come too late. A lower estimate must not release a hold, which
                # could not be repeated in time.
                is_urgent = departure.is_urgent or seconds <= self._round_gap_seconds
                departure = replace(departure, slack_seconds=seconds, is_urgent=is_urgent)
                self._members.set_departure(member, departure)
