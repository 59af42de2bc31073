"""Sends each member its desired state when that changes."""

from collections.abc import Container, Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from tideover.protocol.agent import MAX_ENDED_EVIDENCE_GROUPS
from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.departures import Departures
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.evacuation import Evacuation
from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.recovery import Recovery
from tideover.protocol.coordinator.retention import Retention
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.coordinator.termination import Termination
from tideover.protocol.coordinator.transfers import Transfers
from tideover.protocol.identifiers import Epoch
from tideover.protocol.instructions import Send
from tideover.protocol.messages import (
    BackgroundWork,
    Contingency,
    Directive,
    InstanceOrder,
    LogPosition,
    Plan,
    PlanUpdate,
    Route,
)
from tideover.protocol.records import Outcome


@dataclass(eq=False)
class Directives:
    """Derives the directives from the plan, the cut and the transfers of a round.

    Most nodes only run ranks. Their directives change only with the part that all have in common.
    """

    _environment: Environment
    _members: Members
    _log: Log
    _inventory: Inventory
    _map: RankMap
    _departures: Departures
    _checkpoints: Checkpoints
    _takeovers: Takeovers
    _recovery: Recovery
    _retention: Retention
    _transfers: Transfers
    _termination: Termination
    _evacuation: Evacuation
    _common: Directive = field(default_factory=Directive)
    _order_inputs: object = None
    _routed_orders: dict[str, tuple[InstanceOrder, ...]] = field(default_factory=dict)
    # The spare that has the contingency, and the id of its instance.
    _contingency_ids: tuple[str, str] | None = None
    _special_ids: set[str] = field(default_factory=set)

    def send_directives(self) -> None:
        """Send the plan and the directive to each member that lacks them."""
        plan, tail, failure = self._map.plan, self._log.tail, self._termination.failure
        common = Directive(
            cut=self._checkpoints.get_cut(),
            retained_ids=self._retention.list_ids(),
            committed_id=tail.newest_commit.checkpoint_id if tail.newest_commit else None,
            may_return=self._log.may_return(),
            interrupted_word=self._recovery.lost_work.interrupted_word,
            lost_work=self._recovery.lost_work.state,
            expiring_notices=self._departures.list_expiring_notices(),
            stopped_run_index=tail.run_index if self._termination.is_stop_requested else None,
            log_position=None if tail.output else LogPosition(tail.index, tail.ballot),
            quarantined_ids=tuple(sorted(self._departures.quarantined_ids)),
            failure=(tail.run_index, failure) if failure else None,
            ended_evidence_groups=self._list_ended_evidence_groups() if failure else (),
            run_index=tail.run_index,
            is_publication_paused=self._evacuation.pauses_publication,
        )
        pinned_id = self._log.get_pinned_id()
        takeovers = self._takeovers.by_group.items()
        base_ids = {group: item.base_id for group, item in takeovers if item.base_id}
        order_inputs = (plan.header, common.committed_id, self._termination.outcome, base_ids)
        is_common_new = (common, order_inputs) != (self._common, self._order_inputs)
        if order_inputs != self._order_inputs:
            self._routed_orders = self._create_orders(enumerate(plan.routes))
        self._common, self._order_inputs = common, order_inputs
        standby_orders = self._create_orders((group, item.target) for group, item in takeovers)
        self._expire_contingency(standby_orders)
        transfers, previous_ids = self._transfers, self._special_ids
        self._special_ids = special_ids = {
            *standby_orders,
            *(node_id for node_id, orders in transfers.fetches.items() if orders),
            *transfers.uploads,
            *transfers.publications,
            *(copy.source_id for copy in transfers.exclusive_copies),
            *(route.node_id for route in plan.routes[:1] if route),
        }
        for group in self._environment.groups if pinned_id else ():
            holders = self._members.get_copies((pinned_id or "", group))
            special_ids.update(member.node_id for member in holders)

        updates: dict[Epoch | None, Plan | PlanUpdate] = {}
        for node_id, member in self._members.by_node.items():
            orders = self._routed_orders.get(node_id, ())
            if not orders or node_id in special_ids:
                orders += standby_orders.get(node_id, ())
                directive = self._create_directive(member, orders, pinned_id)
            elif is_common_new or node_id in previous_ids or member.sent_directive is None:
                directive = replace(common, instances=orders)
            else:
                continue
            is_plan_new = member.plan is not plan
            if is_plan_new:
                epoch = member.plan.header.epoch if member.plan else None
                if epoch not in updates:
                    updates[epoch] = _create_update(member.plan, plan)
                self._members.note_plan(member, plan)
                self._environment.output.append(Send(member.connection_id, updates[epoch]))
            if is_plan_new or directive != member.sent_directive:
                self._send_directive(member, directive)

    def send_outcome(self, outcome: Outcome) -> None:
        """Tell every member that the job has ended."""
        directive = Directive(outcome=outcome)
        for member in self._members.by_node.values():
            if member.sent_directive != directive:
                self._send_directive(member, directive)

    def _list_ended_evidence_groups(self) -> tuple[int, ...]:
        active_groups: set[int] = set()
        for member in self._members.ordered:
            active_groups.update(member.state.evidence_groups)
            active_groups.update(instance.group for instance in member.instances.values())
        groups = [group for group in self._environment.groups if group not in active_groups]
        return tuple(groups[:MAX_ENDED_EVIDENCE_GROUPS])

    def _send_directive(self, member: Member, directive: Directive) -> None:
        self._members.note_directive(member, directive)
        self._environment.output.append(Send(member.connection_id, directive))

    def _create_orders(
        self, routes: Iterable[tuple[int, Route | None]]
    ) -> dict[str, tuple[InstanceOrder, ...]]:
        orders: dict[str, tuple[InstanceOrder, ...]] = {}
        for group, route in routes if self._termination.outcome is None else ():
            if route is not None:
                order = self._takeovers.create_order(group, route)
                orders[route.node_id] = (*orders.get(route.node_id, ()), order)
        return orders

    def _create_directive(
        self, member: Member, orders: tuple[InstanceOrder, ...], pinned_id: str | None
    ) -> Directive:
        transfers, node_id = self._transfers, member.node_id
        uploads = tuple(transfers.uploads.get(node_id, ()))
        publications = tuple(transfers.publications.get(node_id, ()))
        pinned = [key for key, _ in member.state.bundles if key[0] == pinned_id]
        directive = replace(
            self._common,
            instances=orders,
            fetches=tuple(transfers.fetches.get(node_id, {}).values()),
            uploads=uploads,
            upload_bytes_per_second=transfers.get_upload_rate()
            if uploads or publications
            else None,
            final_publications=publications,
            spilled=tuple([key for key in pinned if not self._inventory.is_stored(key)]),
            released=tuple(filter(self._inventory.is_stored, pinned)),
            is_publication_paused=self._common.is_publication_paused
            or any(copy.source_id == node_id for copy in transfers.exclusive_copies),
        )
        if any(order.group == 0 for order in orders):
            return replace(directive, background_work=self._get_background_work())
        if orders:
            return directive
        is_needed = node_id in transfers.needed_ids
        is_stepping = self._map.header.state == "running" and self._checkpoints.hold is None
        newest = self._log.tail.newest_commit
        group_bytes = newest.largest_group_bytes if newest and is_stepping else 0
        contingency = self._create_contingency(member)
        return replace(
            directive,
            cut=None,
            contingency=contingency,
            is_dismissed=not (member.is_safe or is_needed or self._must_coordinate(member)),
            spare_group_bytes=group_bytes if member.is_safe and not is_needed else 0,
        )

    def _must_coordinate(self, member: Member) -> bool:
        """An evicted coordinator without a successor is replaced only after it has exited."""
        is_idle = not (self._transfers.needed_ids or self._log.pending or self._termination.outcome)
        is_leader = member.node_id == self._environment.leader.node_id
        return is_leader and not (member.is_quarantined and is_idle)

    def _get_background_work(self) -> BackgroundWork | None:
        attempt = self._checkpoints.attempt
        if attempt is not None and not attempt.is_saved and not self._takeovers.by_group:
            return "checkpoint"
        if self._takeovers.by_group or any(self._transfers.fetches.values()):
            return "transfer"
        return "flush" if any(self._transfers.uploads.values()) else None

    def _create_contingency(self, member: Member) -> Contingency | None:
        """Return the contingency if this spare is the one to have it."""
        header, newest = self._map.header, self._log.tail.newest_commit
        own_orders = self._routed_orders.get(self._environment.leader.node_id)
        is_stepping = header.state == "running" and not self._recovery.is_finishing
        if not (is_stepping and newest and own_orders and member.is_safe):
            return None
        if self._contingency_ids is None:
            self._contingency_ids = (member.node_id, self._environment.create_id())
        node_id, instance_id = self._contingency_ids
        if node_id != member.node_id:
            return None
        group, create_order = own_orders[0].group, self._transfers.create_contingency_order
        return Contingency(
            InstanceOrder(instance_id, group, None, None),
            (create_order((newest.checkpoint_id, group), newest.digests[group]),),
        )

    def _expire_contingency(self, standby_orders: Container[str]) -> None:
        node_id, instance_id = self._contingency_ids or ("", "")
        spare = self._members.by_node.get(node_id)
        is_idle = node_id not in self._routed_orders and node_id not in standby_orders
        if spare is None or not (is_idle and spare.is_safe) or instance_id in spare.instances:
            self._contingency_ids = None


def _create_update(previous: Plan | None, plan: Plan) -> Plan | PlanUpdate:
    if previous is None:
        return plan
    pairs = enumerate(zip(previous.routes, plan.routes, strict=True))
    routes = {group: new for group, (old, new) in pairs if old != new}
    return PlanUpdate(plan.header, routes) if len(routes) < len(plan.routes) else plan
