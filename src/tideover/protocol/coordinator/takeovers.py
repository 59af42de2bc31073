"""Moves groups off departing, shared and slow nodes while the job runs, or pauses it in time."""

import itertools
from dataclasses import dataclass, field

from tideover.protocol import history, intervals
from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.hosts import Hosts
from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.precopy import Precopy
from tideover.protocol.coordinator.slow_nodes import SlowNodes
from tideover.protocol.coordinator.takeover import Takeover
from tideover.protocol.messages import (
    CaptureSummary,
    FirstCopy,
    InstanceOrder,
    Route,
    Source,
    TakeoverState,
)
from tideover.protocol.takeover_policy import SWITCH_SLACK_FACTOR, is_notice_worth_awaiting


@dataclass(eq=False)
class Takeovers:
    """Keeps a `Takeover` for each group that must move, and changes its route while it is stopped.

    Attributes:
        by_group: The takeovers. `_hosts` reads the same dict.
        paused_since: Since when the ranks have been held for lack of a replacement.
    """

    _environment: Environment
    _members: Members
    _log: Log
    _inventory: Inventory
    _costs: Costs
    _map: RankMap
    _hosts: Hosts
    _checkpoints: Checkpoints
    _precopy: Precopy
    _slow_nodes: SlowNodes
    by_group: dict[int, Takeover]
    paused_since: float | None = None
    _notice_count: int = 0  # The takeovers from warned nodes that this coordinator has finished.
    _busy_target_ids: set[str] = field(default_factory=set)
    _source_captures: dict[int, CaptureSummary] = field(default_factory=dict)  # Of the last switch.

    def is_standby(self, group: int, route: Route) -> bool:
        """Return whether the route is the target of the group's takeover."""
        return group in self.by_group and self.by_group[group].target == route

    def list_ready_groups(self) -> list[int]:
        """Return the groups that should stop for their standbys."""
        return [group for group, takeover in self.by_group.items() if takeover.needs_hold]

    def is_hold_due(self) -> bool:
        """Return whether to stop for the ready standbys. A burst of takeovers shares one stop."""
        ready_groups = self.list_ready_groups()
        if not ready_groups or self._checkpoints.hold is not None:
            return bool(ready_groups)
        if self._is_notice_awaited():
            # Without a shadow, the hold at the last safe moment takes no longer than a switch.
            has_shadow = any(self.by_group[group].base_id for group in ready_groups)
            return has_shadow and not self.can_delay_switch()
        if not self.can_delay_switch():
            return True
        is_awaited = any(item.is_precopying for item in self.by_group.values())
        return not (is_awaited or self._is_burst_open())

    def is_base_due(self) -> bool:
        """Return whether standbys wait for a checkpoint. Preloads that end soon share it."""
        for takeover, owner in self._list_moves():
            is_cut = self._checkpoints.started_at >= takeover.started_at
            if not is_cut and self._precopy.needs_renewal(takeover, owner):
                return True
        takeovers = self.by_group.values()
        times = [item.changed_at for item in takeovers if item.phase == "logging"]
        return bool(times) and (
            self._environment.now - min(times) > self._costs.median_latency_seconds / 2
            or not any(item.phase == "preloading" for item in takeovers)
        )

    def can_delay_switch(self) -> bool:
        """Return whether each ready takeover has the time to wait."""
        return all(itertools.starmap(self._precopy.has_time, self._list_ready_moves()))

    def has_failed_pull(self, checkpoint_id: str) -> bool:
        """Return whether a standby has failed or refused to load the checkpoint of a switch."""
        standbys = (self._members.get_instance(item.target) for item in self.by_group.values())
        return any(
            item and checkpoint_id in (item.failed_pull_id, item.refused_id) for item in standbys
        )

    def list_refused_groups(self) -> list[int]:
        """Return the groups whose standby can load the hold only after their instance has ended."""
        hold = self._checkpoints.hold
        return [
            group
            for group, takeover in self.by_group.items()
            if hold
            and (standby := self._members.get_instance(takeover.target))
            and standby.refused_id == hold.checkpoint_id
        ]

    def has_time_for_switch(self) -> bool:
        """Return whether a switch of the ready groups can end before any last safe moment."""
        times = itertools.starmap(self._precopy.estimate_switch_seconds, self._list_ready_moves())
        seconds = SWITCH_SLACK_FACTOR * max(times, default=0.0)
        return all(owner.slack_seconds > seconds for _, owner in self.list_warned_owners())

    def list_warned_owners(self) -> list[tuple[int, Member]]:
        """Return each group on a node with a deadline, and that node, earliest deadline first."""
        warned = {
            node_id: member
            for node_id, member in self._members.by_node.items()
            if member.departure and member.departure.deadline is not None
        }
        owners = [
            (group, warned[route.node_id])
            for group, route in enumerate(self._map.plan.routes if warned else ())
            if route and route.node_id in warned
        ]
        return sorted(owners, key=lambda item: item[1].deadline)

    def list_departing_source_ids(self) -> set[str]:
        """Return the departing nodes whose links a takeover needs."""
        return {owner.node_id for _, owner in self._list_moves() if not owner.is_safe}

    def list_urgent_owners(self) -> list[Member]:
        """Return the owner of each group whose node has reached its last safe moment."""
        return [owner for _, owner in self.list_warned_owners() if owner.is_urgent]

    def create_order(self, group: int, route: Route) -> InstanceOrder:
        """Return an instance's order, with the checkpoint that it loads outside the generation."""
        hold = self._checkpoints.hold or self._checkpoints.switch
        commit, takeover = self._log.tail.newest_commit, self.by_group.get(group)
        position = digest = source = capture = None
        base_id = takeover.base_id if takeover else None
        if takeover is None or takeover.target != route:
            position, capture = self._map.header.position, self._source_captures.get(group)
            capture = capture if capture and capture.checkpoint_id == position else None
        elif takeover.phase == "preloading" and commit is not None:
            # The agent takes a load of the hold for one that no running rank can notice.
            is_hold = hold is not None and hold.checkpoint_id == commit.checkpoint_id
            position = None if is_hold else commit.checkpoint_id
        elif takeover.phase == "shadowing":
            position = base_id
        elif takeover.needs_hold and hold is not None:
            is_saving = hold.cut.label is not None and group in hold.cut.moving_groups
            if is_saving and base_id and (owner := self._map.get_owner(group)):
                position, source = hold.checkpoint_id, Source(owner.node_id, owner.node.address)
            elif group in hold.summaries:
                position, digest = hold.checkpoint_id, hold.digests.get(group)
        if commit is not None and commit.checkpoint_id == position:
            digest = commit.digests[group]
        return InstanceOrder(route.instance_id, group, position, digest, capture, base_id, source)

    def export_states(self) -> dict[int, TakeoverState]:
        """Return the takeovers in the form that a successor adopts."""
        return {
            group: TakeoverState(item.target, item.phase, item.base_id)
            for group, item in self.by_group.items()
        }

    def adopt_states(self, states: dict[int, TakeoverState]) -> None:
        """Continue the takeovers of the coordinator that delegated its role."""
        for group, state in states.items():
            now = self._environment.now
            self.by_group[group] = Takeover(state.target, now, state.phase, state.base_id)

    def release_standby(self, group: int) -> Route | None:
        """End the group's takeover, if it has one, and return the standby's route."""
        takeover = self.by_group.pop(group, None)
        return takeover.target if takeover else None

    def cancel_all(self) -> None:
        """End every takeover, which removes the standbys."""
        self.by_group.clear()

    def suspend_all(self) -> None:
        """The ranks do not run, so they cannot be held. The standbys stay."""
        self.paused_since = None
        for takeover in self.by_group.values():
            takeover.enter_phase("preparing", self._environment.now)

    def remove_unsafe_standbys(self) -> None:
        """Drop the standbys whose nodes are lost or departing."""
        for group, takeover in list(self.by_group.items()):
            member = self._members.by_node.get(takeover.target.node_id)
            if member is None or not member.is_safe:
                del self.by_group[group]

    def switch_routes(self) -> None:
        """Route each group to its standby once that has the state of the hold or the switch."""
        hold = self._checkpoints.hold or self._checkpoints.switch
        if hold is None or not hold.is_captured:
            return
        routes: dict[int, Route | None] = {}
        for group, takeover in list(self.by_group.items()):
            source = self._map.plan.routes[group]
            standby = self._members.get_instance(takeover.target)
            if not (source and standby and standby.position == hold.checkpoint_id):
                continue
            del self.by_group[group]
            routes[group] = takeover.target
            self._notice_count += _has_notice(self._map.get_owner(group))
            self._environment.output.append(
                history.TakeoverFinished(
                    group=group,
                    source_id=source.node_id,
                    target_id=takeover.target.node_id,
                    step=hold.summaries[group].step,
                    method="live" if takeover.base_id else "copy",
                )
            )
        if routes:
            if self._map.header.position != hold.checkpoint_id:
                self._source_captures = {}
            self._source_captures |= {group: hold.summaries[group] for group in routes}
            self._map.apply_change("switch", routes, hold.checkpoint_id)

    def note_exclusive_copies(self, copies: list[FirstCopy]) -> None:
        """A standby's load must leave the links of these copies' targets to them."""
        self._busy_target_ids = {copy.target_id for copy in copies}

    def update_takeovers(self) -> None:
        """Start and cancel takeovers, set their phases, and note whether the job is paused."""
        self._assign_standbys()
        if self._is_move_cost_known():
            for group, host in self._slow_nodes.choose_moves(self.by_group).items():
                self._start_standby(group, host, is_optional=True)
        self._precopy.update_estimates(self._list_moves())
        for group, takeover in self.by_group.items():
            self._update_phase(group, takeover)
        if self._checkpoints.get_cutting_attempt() is None and self.is_hold_due():
            for takeover, owner in self._precopy.select_joining_moves(self._list_moves()):
                if not self._must_defer(takeover, owner):
                    self._end_precopy(takeover, owner)
        is_paused = self._checkpoints.get_captured_hold() is not None and any(
            owner.is_urgent and group not in self.by_group
            for group, owner in self.list_warned_owners()
        )
        if not is_paused:
            self.paused_since = None
        elif self.paused_since is None:
            self.paused_since = self._environment.now

    def _is_move_cost_known(self) -> bool:
        """Return whether the measured transfers were of bundles of about the ranks' size."""
        attempt, commit = self._checkpoints.attempt, self._log.tail.newest_commit
        if commit is None or self._costs.highest.is_preparing:
            return False
        return attempt is None or (
            attempt.is_captured and attempt.byte_count <= 2 * sum(commit.group_bytes)
        )

    def _assign_standbys(self) -> None:
        """Give the available nodes to the groups that need to move, earliest deadline first."""
        warned = [group for group, _ in self.list_warned_owners()]
        packed = self._list_packed_groups()
        moving = list(dict.fromkeys(warned + self._list_suspected_groups() + packed))
        waiting = [group for group in moving if group not in self.by_group]
        for group in sorted(set(self.by_group).difference(moving)):
            lacks_spares = bool(waiting) and len(self._hosts.list_spares()) < len(waiting)
            if lacks_spares or not self.by_group[group].is_optional:
                del self.by_group[group]
        if not waiting:
            return
        reusable = self._hosts.find_reusable_routes()
        for group in waiting:
            if group in reusable and not self._hosts.count_groups()[reusable[group].node_id]:
                self._add_takeover(group, reusable[group])
        waiting = [group for group in waiting if group not in self.by_group]
        hosts = self._hosts.list_spares()
        if self._may_pack():
            second_hosts = self._hosts.list_packing_hosts(self._hosts.count_groups())
            hosts += second_hosts[: max(0, len(set(waiting) & set(warned)) - len(hosts))]
        for group, host in zip(waiting, hosts, strict=False):
            self._start_standby(group, host)

    def _start_standby(self, group: int, host: Member, *, is_optional: bool = False) -> None:
        owner = self._map.get_owner(group)
        if self._is_speculative(group):
            self._add_takeover(group, self._hosts.create_route(host))
        elif owner is not None:
            self._add_takeover(group, self._hosts.create_route(host), is_optional=is_optional)
            self._environment.output.append(
                history.PhaseStarted(
                    phase="takeover", source_ids=(owner.node_id,), target_ids=(host.node_id,)
                )
            )

    def _add_takeover(self, group: int, target: Route, *, is_optional: bool = False) -> None:
        self.by_group[group] = Takeover(target, self._environment.now, is_optional=is_optional)

    def _update_phase(self, group: int, takeover: Takeover) -> None:
        standby, owner = self._members.get_instance(takeover.target), self._map.get_owner(group)
        now = self._environment.now
        takeover.set_speculative(self._is_speculative(group))
        # An instance that returns from a partition is still "running", in an old generation.
        is_prepared = standby is not None and standby.phase not in ("starting", "failed")
        if owner is None or standby is None or not is_prepared or takeover.is_speculative:
            takeover.enter_phase("preparing", now)
        elif takeover.needs_hold:
            self._precopy.drop_late_shadow(takeover, standby)
        elif takeover.phase == "deferred" or not self._precopy.advance_takeover(
            takeover, standby, owner
        ):
            self._end_precopy(takeover, owner)

    def _end_precopy(self, takeover: Takeover, owner: Member) -> None:
        if takeover.phase == "shadowing":
            self._precopy.end_precopy(takeover)
        is_deferred = self._must_defer(takeover, owner)
        takeover.enter_phase("deferred" if is_deferred else "copying", self._environment.now)

    def _must_defer(self, takeover: Takeover, owner: Member) -> bool:
        is_target_busy = takeover.target.node_id in self._busy_target_ids
        return owner.slack_seconds > 0 and (is_target_busy or self._holds_unprotected_commit(owner))

    def _list_moves(self) -> list[tuple[Takeover, Member]]:
        owners = ((item, self._map.get_owner(group)) for group, item in self.by_group.items())
        return [(takeover, owner) for takeover, owner in owners if owner]

    def _list_ready_moves(self) -> list[tuple[Takeover, Member]]:
        return [move for move in self._list_moves() if move[0].needs_hold]

    def _is_burst_open(self) -> bool:
        """Return whether a takeover has just started, or is about to be ready."""
        now, costs = self._environment.now, self._costs
        return any(
            now - item.started_at < costs.median_latency_seconds
            or (not item.needs_hold and now - item.changed_at <= costs.transfer_timeout_seconds)
            for item in self.by_group.values()
            if not item.is_speculative
        )

    def _is_notice_awaited(self) -> bool:
        """Return whether notices are so frequent that the ready takeovers wait for the next."""
        environment, moves = self._environment, self._list_ready_moves()
        if not (moves and all(_has_notice(owner) for _, owner in moves)):
            return False
        if self._costs.early_end_seconds:  # The last safe moment has proved to be unsafe.
            return False
        seconds_per_notice = intervals.estimate_seconds_per_notice(
            environment.parameters, environment.now - environment.started_at, self._notice_count
        )
        stall_seconds = max(itertools.starmap(self._precopy.estimate_switch_seconds, moves))
        return is_notice_worth_awaiting(stall_seconds, seconds_per_notice)

    def _holds_unprotected_commit(self, member: Member) -> bool:
        """Return whether the member has a commit's bundle that waits for its first copy."""
        commit_ids = [commit.checkpoint_id for commit in self._log.list_cached_commits()]
        keys = (key for key, _ in member.state.bundles if key[0] in commit_ids)
        return any(map(self._inventory.lacks_safe_copy, keys))

    def _is_speculative(self, group: int) -> bool:
        """Return whether the group's standby is needed only if its suspected owner is lost."""
        owner = self._map.get_owner(group)
        return owner is not None and owner.is_suspected and owner.is_safe

    def _list_suspected_groups(self) -> list[int]:
        has_suspect = any(member.is_suspected for member in self._members.by_node.values())
        if not has_suspect or self._log.tail.newest_commit is None:
            return []
        return list(filter(self._is_speculative, self._environment.groups))

    def _may_pack(self) -> bool:
        delay, since = self._environment.parameters.pack_delay_seconds, self.paused_since
        return delay is not None and since is not None and self._environment.now - since >= delay

    def _list_packed_groups(self) -> list[int]:
        seen_ids, packed = set(), []
        for group in self._environment.groups if self._map.is_packed else ():
            owner = self._map.get_owner(group)
            if owner is not None and owner.is_safe:
                if owner.node_id in seen_ids:
                    packed.append(group)
                seen_ids.add(owner.node_id)
        return packed


def _has_notice(member: Member | None) -> bool:
    return member is not None and member.departure is not None and member.departure.kind == "notice"
