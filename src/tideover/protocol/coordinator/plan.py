"""The plan: which instance runs which group, and the legal changes of its state."""

import math
from typing import Any, Literal

from msgspec.structs import replace

from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.messages import InstanceReport, Plan, PlanHeader, PlanState, Progress, Route
from tideover.protocol.steps import Stage, encode_step

PlanChange = Literal["launch", "roll_back", "assign", "resume", "switch", "clear"]

# Ranks enter a generation only through "resume" or "switch", with the state of its position.
TRANSITIONS: dict[tuple[PlanState, PlanChange], PlanState] = {
    ("waiting", "launch"): "launching",
    ("waiting", "clear"): "waiting",
    ("launching", "roll_back"): "restoring",
    ("launching", "resume"): "running",
    ("launching", "clear"): "waiting",
    ("restoring", "roll_back"): "restoring",
    ("restoring", "assign"): "restoring",
    ("restoring", "resume"): "running",
    ("restoring", "clear"): "waiting",
    ("running", "roll_back"): "restoring",
    ("running", "switch"): "running",
    ("running", "clear"): "waiting",
}
NEW_GENERATION_CHANGES = ("launch", "roll_back", "clear")


class RankMap:
    """The one place where the plan changes.

    Attributes:
        routed_ids: The instance ids of the plan's routes.
        is_packed: Some node has several of the plan's routes.
        resumed_at: When the ranks last started to run after a launch or a rollback.
    """

    def __init__(self, environment: Environment, members: Members, log: Log) -> None:
        self.plan = Plan(PlanHeader(), (None,) * environment.parameters.group_count)
        self.routed_ids: set[str] = set()
        self.is_packed = False
        self.resumed_at = -math.inf
        self._environment = environment
        self._members = members
        self._log = log
        self._instances: list[InstanceReport | None] = []
        self._instances_version: int | None = None

    @property
    def header(self) -> PlanHeader:
        """The plan's header."""
        return self.plan.header

    def apply_change(
        self,
        change: PlanChange,
        routes: dict[int, Route | None] | None = None,
        position: str | None = None,
    ) -> None:
        """Issue the next plan, in which `routes` replace those of their groups."""
        environment, state = self._environment, TRANSITIONS.get((self.header.state, change))
        if state is None:
            raise RuntimeError(f"{change!r} is not a legal change of the plan {self.header}")
        fields: dict[str, Any] = {"state": state, "position": position}
        if change in NEW_GENERATION_CHANGES:
            fields["generation"] = environment.create_epoch()
        if change == "resume":
            self.resumed_at = environment.now
        elif change == "launch":
            fields["launch_id"] = environment.create_id()
        elif change == "clear":
            fields["launch_id"], routes = None, dict.fromkeys(environment.groups)
        self.adopt_plan(replace(self.header, **fields), routes or {})

    def adopt_plan(self, header: PlanHeader, routes: dict[int, Route | None]) -> None:
        """Continue a plan under a new epoch."""
        self.plan = Plan(
            replace(header, epoch=self._environment.create_epoch()),
            tuple(routes.get(group, route) for group, route in enumerate(self.plan.routes)),
        )
        self.routed_ids = {route.instance_id for route in self.plan.routes if route}
        node_ids = {route.node_id for route in self.plan.routes if route}
        self.is_packed, self._instances_version = len(node_ids) < len(self.routed_ids), None

    def list_instances(self) -> list[InstanceReport | None]:
        """Return the report of each group's routed instance. The list is shared."""
        if self._instances_version != self._members.state_version:
            self._instances_version = self._members.state_version
            self._instances = list(map(self._members.get_instance, self.plan.routes))
        return self._instances

    def list_samples(self) -> list[Progress | None]:
        """Return the last sample of each group's routed instance."""
        return list(map(self._members.get_progress, self.plan.routes))

    def get_owner(self, group: int) -> Member | None:
        """Return the member that runs the group."""
        route = self.plan.routes[group]
        return self._members.by_node.get(route.node_id) if route else None

    def list_groups(self, member: Member) -> tuple[int, ...]:
        """Return the groups that are routed to the member."""
        routes = enumerate(self.plan.routes)
        return tuple(group for group, route in routes if route and route.node_id == member.node_id)

    def get_lowest_step(self) -> int:
        """Return the lowest sampled step of the routed instances."""
        return max(0, min((sample.step for sample in self.list_samples() if sample), default=0))

    def get_stage(self) -> Stage:
        """Return the lowest sampled stage of the routed instances."""
        return min((item.stage for item in self.list_samples() if item), default=Stage.COLLECTIVES)

    def get_lowest_word(self) -> int:
        """Return a step word that all routed instances have reached."""
        return encode_step(self.get_stage(), self.get_lowest_step())

    def count_progress(self) -> int:
        """Return a number that rises while the program advances, and may fall at a load.

        Without `job.run`, a program may make no collective of all ranks, so any call counts.
        """
        samples = list(filter(None, self.list_samples()))
        if self.get_stage() == Stage.COLLECTIVES:
            return sum(sample.step + sample.call_count for sample in samples)
        return self.get_lowest_word()

    def is_waiting_for_store(self) -> bool:
        """Return whether a file call waits for the store. Any rank may then wait for that call."""
        return any(item and item.is_waiting_for_store for item in self.list_samples())

    def is_in_post(self) -> bool:
        """Return whether every rank's program has exited, and the `--post` command has not."""
        samples = self.list_samples()
        return bool(samples[0] and samples[0].is_in_post) and all(
            item and (item.is_in_post or not (item.busy_ranks or item.blocked_calls))
            for item in samples
        )

    def has_lock_wait(self) -> bool:
        """Return whether a rank is blocked by a file lock."""
        return any(item and item.has_lock_wait for item in self.list_samples())

    def is_blocked(self) -> bool:
        """Return whether ranks are blocked in calls, and none computes or waits for the runtime."""
        samples = self.list_samples()
        if self.has_lock_wait() and any(
            item and item.idle_switch_count is None for item in samples
        ):
            return False
        return all(item and not (item.busy_ranks or item.is_at_limit) for item in samples) and any(
            item and item.blocked_calls for item in samples
        )

    def get_job_step(self) -> int:
        """Return the lowest sampled step, or the newest commit's if the samples lag behind it."""
        newest = self._log.tail.newest_commit
        if newest is None or (newest.stage == "collectives" and self.get_stage()):
            return self.get_lowest_step()
        return max(self.get_lowest_step(), newest.step)
