"""Finds the nodes and the existing instances that can take a group."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field

from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.takeover import Takeover
from tideover.protocol.messages import Route

# A node takes a second group only with free memory for its live state and two captures.
PACKING_MEMORY_FACTOR = 3


@dataclass(eq=False)
class Hosts:
    """A node is occupied by the plan's routes and by the targets of takeovers."""

    _environment: Environment
    _members: Members
    _log: Log
    _map: RankMap
    _takeovers: Mapping[int, Takeover]
    _hung_ids: set[str] = field(default_factory=set)
    _former_node_ids: dict[int, str] = field(default_factory=dict)

    def exclude_instance(self, instance_id: str) -> None:
        """Do not reuse a hung instance if its node reconnects before it has ended it."""
        self._hung_ids.add(instance_id)

    def remember_hosts(self) -> None:
        """Note each group's node, because the plan is about to be cleared."""
        self._hung_ids.clear()
        for group, route in enumerate(self._map.plan.routes):
            if route is not None:
                self._former_node_ids[group] = route.node_id

    def find_former_hosts(self) -> dict[int, Member]:
        """Return the safe members that `remember_hosts` noted, each with one of its groups."""
        members = self._members.by_node
        groups = {node_id: group for group, node_id in self._former_node_ids.items()}
        return {
            group: members[node_id]
            for node_id, group in groups.items()
            if node_id in members and members[node_id].is_safe
        }

    def list_all_routes(self) -> list[tuple[int, Route]]:
        """Return the group and route of every routed and standby instance."""
        routed = [(group, route) for group, route in enumerate(self._map.plan.routes) if route]
        return routed + [(group, item.target) for group, item in self._takeovers.items()]

    def count_groups(self) -> Counter[str]:
        """Return the number of routed and standby instances per node id."""
        return Counter(route.node_id for _, route in self.list_all_routes())

    def list_spares(self) -> list[Member]:
        """Return the safe members that have no instance and are not suspected, slow ones last."""
        counts, members = self.count_groups(), self._members.list_safe()
        spares = (item for item in members if not (counts[item.node_id] or item.is_suspected))
        return sorted(spares, key=lambda member: member.is_slow)

    def list_packing_hosts(self, counts: Counter[str]) -> list[Member]:
        """Return the safe members that run one group by `counts` and have memory for a second.

        A node must have been a member for the pack delay. Replacements arrive in batches, and the
        first of them would otherwise take the groups of those that are seconds behind.
        """
        environment, commit = self._environment, self._log.tail.newest_commit
        delay = environment.parameters.pack_delay_seconds
        if commit is None or delay is None:
            return []
        required_bytes = PACKING_MEMORY_FACTOR * commit.largest_group_bytes
        return [
            member
            for member in self._members.list_safe()
            if counts[member.node_id] == 1
            and environment.now - member.joined_at >= delay
            and member.measurements.free_memory_bytes >= required_bytes
        ]

    def create_route(self, member: Member) -> Route:
        """Return the route of a new instance on `member`."""
        return Route(self._environment.create_id(), member.node_id, member.node.address)

    def find_reusable_routes(self) -> dict[int, Route]:
        """Return, per group, an unrouted instance of this launch on a node that has just joined.

        Only such a node's report is certain: it has received no directive that could have
        removed the instance since.
        """
        used_ids = {route.instance_id for _, route in self.list_all_routes()} | self._hung_ids
        return {
            instance.group: Route(instance.instance_id, member.node_id, member.node.address)
            for member in self._members.by_node.values()
            if member.sent_directive is None and member.is_safe
            for instance in member.state.instances
            if instance.instance_id not in used_ids
            and instance.launch_id == self._map.header.launch_id
            and instance.phase != "failed"
        }
