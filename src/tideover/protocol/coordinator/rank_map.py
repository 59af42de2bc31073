"""The plan and the standby instances: which instance runs which group, and on which node."""

from collections import Counter
from typing import Any

from msgspec.structs import replace

from tideover.protocol.coordinator.context import Context
from tideover.protocol.coordinator.members import Member
from tideover.protocol.messages import InstanceReport, Plan, PlanHeader, Route

# A node takes a second group only with free memory for its live state and two captures.
PACKING_MEMORY_FACTOR = 3


class RankMap:
    """The one place where ranks are assigned to nodes.

    Attributes:
        routed_ids: The instance ids of the plan's routes.
        is_packed: Some node has several of the plan's routes.
        standbys: Per group, the instance that is being prepared to replace the routed one.
        hung_ids: Instances that must not be reused if their node reconnects before it ends them.
    """

    def __init__(self, context: Context) -> None:
        self.plan = Plan(PlanHeader(), (None,) * context.parameters.group_count)
        self.routed_ids: set[str] = set()
        self.is_packed = False
        self.standbys: dict[int, Route] = {}
        self.hung_ids: set[str] = set()
        self._context = context
        self._instances: list[InstanceReport | None] = []
        self._instances_version: int | None = None
        self._former_node_ids: dict[int, str] = {}

    @property
    def header(self) -> PlanHeader:
        """The plan's header."""
        return self.plan.header

    def change(self, routes: dict[int, Route | None] | None = None, **changes: Any) -> None:
        """Issue a new plan with these routes and header fields changed."""
        header = replace(self.header, epoch=self._context.create_epoch(), **changes)
        changed = routes or {}
        self.plan = Plan(
            header, tuple(changed.get(group, old) for group, old in enumerate(self.plan.routes))
        )
        self.routed_ids = {route.instance_id for route in self.plan.routes if route}
        node_ids = {route.node_id for route in self.plan.routes if route}
        self.is_packed, self._instances_version = len(node_ids) < len(self.routed_ids), None

    def clear(self) -> None:
        """Remove every instance."""
        for group, route in enumerate(self.plan.routes):
            if route is not None:
                self._former_node_ids[group] = route.node_id
        self.standbys.clear()
        self.hung_ids.clear()
        self.change(
            dict.fromkeys(self._context.groups),
            generation=self._context.create_epoch(),
            state="waiting",
            launch_id=None,
            position=None,
        )

    def find_former_hosts(self) -> dict[int, Member]:
        """Return the safe members that had a group before `clear`, each with one of its groups."""
        members = self._context.members.by_node
        groups = {node_id: group for group, node_id in self._former_node_ids.items()}
        return {
            group: members[node_id]
            for node_id, group in groups.items()
            if node_id in members and members[node_id].is_safe
        }

    def list_instances(self) -> list[InstanceReport | None]:
        """Return the report of each group's routed instance. The list is shared."""
        members = self._context.members
        if self._instances_version != members.state_version:
            self._instances_version = members.state_version
            self._instances = list(map(members.get_instance, self.plan.routes))
        return self._instances

    def list_all_routes(self) -> list[tuple[int, Route]]:
        """Return the group and route of every routed and standby instance."""
        routed = [(group, route) for group, route in enumerate(self.plan.routes) if route]
        return [*routed, *self.standbys.items()]

    def get_owner(self, group: int) -> Member | None:
        """Return the member that runs the group."""
        route = self.plan.routes[group]
        return self._context.members.by_node.get(route.node_id) if route else None

    def get_lowest_step(self) -> int:
        """Return the lowest sampled step of the routed instances."""
        samples = map(self._context.members.get_progress, self.plan.routes)
        return max(0, min((sample.step for sample in samples if sample), default=0))

    def get_job_step(self) -> int:
        """Return the lowest sampled step, or the newest commit's if the samples lag behind it."""
        newest = self._context.log.tail.newest_commit
        return max(self.get_lowest_step(), newest.step if newest else 0)

    def count_groups(self) -> Counter[str]:
        """Return the number of routed and standby instances per node id."""
        return Counter(route.node_id for _, route in self.list_all_routes())

    def list_spares(self) -> list[Member]:
        """Return the safe members without an instance."""
        counts = self.count_groups()
        return [item for item in self._context.members.list_safe() if not counts[item.node_id]]

    def list_packing_hosts(self, counts: Counter[str]) -> list[Member]:
        """Return the safe members that run one group by `counts` and have memory for a second.

        A node must have been a member for the pack delay. Replacements arrive in batches, and the
        first of them would otherwise take the groups of those that are seconds behind.
        """
        context = self._context
        commit, delay = context.log.tail.newest_commit, context.parameters.pack_delay_seconds
        if commit is None or delay is None:
            return []
        required_bytes = PACKING_MEMORY_FACTOR * commit.largest_group_bytes
        return [
            member
            for member in context.members.list_safe()
            if counts[member.node_id] == 1
            and context.now - member.joined_at >= delay
            and member.measurements.free_memory_bytes >= required_bytes
        ]

    def create_route(self, member: Member) -> Route:
        """Return the route of a new instance on `member`."""
        return Route(self._context.create_id(), member.node_id, member.node.address)

    def find_reusable_routes(self) -> dict[int, Route]:
        """Return, per group, an unrouted instance of this launch on a node that has just joined.

        Only such a node's report is certain: it has received no directive that could have
        removed the instance since.
        """
        used_ids = {route.instance_id for _, route in self.list_all_routes()} | self.hung_ids
        return {
            instance.group: Route(instance.instance_id, member.node_id, member.node.address)
            for member in self._context.members.by_node.values()
            if member.sent_directive is None and member.is_safe
            for instance in member.state.instances
            if instance.instance_id not in used_ids
            and instance.launch_id == self.header.launch_id
            and is_restorable(instance)
        }


def is_restorable(instance: InstanceReport) -> bool:
    """Return whether the instance can load a checkpoint, now or after replaying its set-up."""
    if instance.phase in ("pending", "starting"):
        return instance.generation is None
    return instance.phase in ("held", "loading", "running")
