"""Sends each member its desired state when that changes."""

from collections import defaultdict

from tideover.protocol.coordinator.checkpoints import Checkpoints
from tideover.protocol.coordinator.context import Context
from tideover.protocol.coordinator.rank_map import RankMap
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.coordinator.transfers import Transfers
from tideover.protocol.identifiers import Epoch
from tideover.protocol.instructions import Send
from tideover.protocol.messages import Directive, InstanceOrder, Plan, PlanUpdate
from tideover.protocol.records import Outcome


class Directives:
    """Derives the directives from the plan, the cut and the transfers of a round."""

    def __init__(
        self,
        context: Context,
        rank_map: RankMap,
        checkpoints: Checkpoints,
        takeovers: Takeovers,
        transfers: Transfers,
    ) -> None:
        self._context = context
        self._map = rank_map
        self._checkpoints = checkpoints
        self._takeovers = takeovers
        self._transfers = transfers

    def send(self, retained_ids: tuple[str, ...], *, may_return: bool) -> None:
        """Send the plan and the directive to each member that lacks them."""
        context, transfers, plan = self._context, self._transfers, self._map.plan
        orders: dict[str, list[InstanceOrder]] = defaultdict(list)
        for group, route in self._map.list_all_routes() if context.outcome is None else ():
            orders[route.node_id].append(self._takeovers.create_order(group, route))
        cut, leader_id = self._checkpoints.get_cut(), context.leader.node_id
        newest, upload_rate = context.log.tail.newest_commit, transfers.get_upload_rate()
        is_stepping = plan.header.state == "running" and self._checkpoints.hold is None
        group_bytes = newest.largest_group_bytes if newest and is_stepping else 0
        pinned_id = context.log.get_pinned_id()
        updates: dict[Epoch | None, Plan | PlanUpdate] = {}
        for node_id, member in context.members.by_node.items():
            uploads = tuple(transfers.uploads.get(node_id, ()))
            is_needed = node_id in orders or node_id in transfers.needed_ids
            is_needed |= member.state.is_stop_requested  # The request would leave with it.
            pinned = [key for key, _ in member.state.bundles if key[0] == pinned_id]
            directive = Directive(
                instances=tuple(orders.get(node_id, ())),
                cut=cut if node_id in orders else None,
                fetches=tuple(transfers.fetches.get(node_id, {}).values()),
                uploads=uploads,
                upload_bytes_per_second=upload_rate if uploads else None,
                retained_ids=retained_ids,
                committed_id=newest.checkpoint_id if newest else None,
                final_publications=tuple(transfers.publications.get(node_id, ())),
                may_return=may_return,
                is_dismissed=not (member.is_safe or is_needed or node_id == leader_id),
                spare_group_bytes=group_bytes if member.is_safe and not is_needed else 0,
                interrupted_step=context.interrupted_step,
                spilled=tuple(key for key in pinned if not context.is_stored(key)),
                released=tuple(filter(context.is_stored, pinned)),
            )
            is_plan_new = member.plan is not plan
            if is_plan_new:
                epoch = member.plan.header.epoch if member.plan else None
                if epoch not in updates:
                    updates[epoch] = _create_update(member.plan, plan)
                member.plan = plan
                context.output.append(Send(member.connection_id, updates[epoch]))
            if is_plan_new or directive != member.sent_directive:
                member.sent_directive = directive
                context.output.append(Send(member.connection_id, directive))

    def send_outcome(self, outcome: Outcome) -> None:
        """Tell every member that the job has ended."""
        directive = Directive(outcome=outcome)
        for member in self._context.members.by_node.values():
            if member.sent_directive != directive:
                member.sent_directive = directive
                self._context.output.append(Send(member.connection_id, directive))


def _create_update(previous: Plan | None, plan: Plan) -> Plan | PlanUpdate:
    if previous is None:
        return plan
    pairs = enumerate(zip(previous.routes, plan.routes, strict=True))
    routes = {group: new for group, (old, new) in pairs if old != new}
    return PlanUpdate(plan.header, routes) if len(routes) < len(plan.routes) else plan
