"""Builds the job status from the coordinator's state."""

from collections import defaultdict
from dataclasses import dataclass

from tideover.protocol.coordinator.adoption import Adoption
from tideover.protocol.coordinator.cache_room import list_blocking_refusals
from tideover.protocol.coordinator.capacity import CapacityWait
from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.cut_progress import CutProgress
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.flush import Flush
from tideover.protocol.coordinator.hosts import Hosts
from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.loss_bound import LossBound
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.recovery import Recovery
from tideover.protocol.coordinator.slow_nodes import SlowNodes
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.coordinator.termination import Termination
from tideover.protocol.status import JobState, NodeStatus, StoredStatus
from tideover.protocol.steps import Stage


@dataclass(frozen=True)
class StatusView:
    """A read-only view."""

    _environment: Environment
    _members: Members
    _log: Log
    _inventory: Inventory
    _costs: Costs
    _adoption: Adoption
    _map: RankMap
    _hosts: Hosts
    _checkpoints: Checkpoints
    _takeovers: Takeovers
    _recovery: Recovery
    _capacity: CapacityWait
    _flush: Flush
    _termination: Termination
    _loss_bound: LossBound
    _slow_nodes: SlowNodes
    _cut_progress: CutProgress

    def create_status(self, now: float) -> StoredStatus:
        """Return a snapshot of the job and its nodes."""
        tail, state = self._log.tail, self._get_job_state()
        newest, stored = tail.newest_commit, tail.newest_store_commit
        committed_step = newest.step if newest else 0
        step_count = next((item.step_count for item in self._map.list_samples() if item), None)
        step, step_seconds = self._map.get_job_step(), self._costs.highest.step_seconds
        has_declared_steps = newest is not None and newest.stage != "collectives"
        estimated_seconds = max(0, step - committed_step) * step_seconds
        outcome, is_in_post = tail.outcome or self._termination.outcome, self._map.is_in_post()
        return StoredStatus(
            state=state,
            step=step,
            step_count=committed_step if newest and newest.is_final else step_count,
            has_declared_steps=has_declared_steps or self._map.get_stage() >= Stage.STEPS,
            call_count=sum(item.call_count for item in self._map.list_samples() if item),
            is_in_post=is_in_post,
            is_post_idle=is_in_post and not self._is_first_group_working(),
            committed_step=committed_step,
            store_step=stored.step if stored else 0,
            step_seconds=step_seconds,
            seconds_at_risk=self._measure_risk(now, estimated_seconds, state),
            checkpoint_interval_seconds=self._checkpoints.get_interval(),
            checkpoint_cost_seconds=self._costs.highest.checkpoint_seconds,
            flush_slowdown=self._costs.highest.flush_share,
            store_interval_seconds=self._flush.get_interval(),
            sudden_loss_count=self._log.sudden_loss_count,
            message=(outcome and outcome.message) or self._describe_wait(state),
            is_failing=state == "stopping" and self._termination.failure is not None,
            nodes=self._list_nodes(now),
            unsaved_work=self._recovery.export_unsaved_work(),
        )

    def _measure_risk(self, now: float, estimated_seconds: float, state: JobState) -> float:
        """Return the time for which the ranks have run since the newest commit's capture."""
        newest = self._log.tail.newest_commit
        cut_time = self._checkpoints.get_cut_time(newest.checkpoint_id if newest else "")
        start_time = max(cut_time, self._map.resumed_at)
        is_epilogue = (
            state == "finishing" and self._log.may_return() and not self._recovery.is_finishing
        )
        is_stepping = state == "running" or is_epilogue or self._is_waiting_for_commit()
        if not is_stepping or self._checkpoints.get_captured_hold():
            return min(estimated_seconds, now - cut_time)
        # The agents' clocks omit the pauses, and may not know of the newest commit yet.
        reported_seconds = max(
            (
                member.seconds_at_risk + now - member.heard_at
                for member in self._members.ordered
                if member.instances
            ),
            default=estimated_seconds,
        )
        return min(now - start_time, reported_seconds)

    def _get_job_state(self) -> JobState:
        tail, outcome, state = self._log.tail, self._termination.outcome, self._map.header.state
        if tail.outcome is not None:
            return tail.outcome.state
        if outcome is not None and outcome.state != "finished":
            return "stopping"
        newest = tail.newest_commit
        has_returned = state == "running" and newest and newest.stage in ("return", "epilogue")
        if self._recovery.is_finishing or has_returned or (tail.output and state == "waiting"):
            return "finishing"
        if self._capacity.is_waiting or self._is_waiting_for_commit():
            return "paused"
        if state == "running":
            return "running"
        may_have_ranks = self._adoption.expected_hosts and not self._adoption.is_finished
        return "starting" if self._recovery.is_first_start and not may_have_ranks else "recovering"

    def _is_waiting_for_commit(self) -> bool:
        return self._loss_bound.is_waiting and self._map.header.state == "running"

    def _describe_wait(self, state: JobState) -> str:
        reason = self._describe_obstacle(state)
        if state == "paused" and self._is_waiting_for_commit():
            return "; ".join(filter(None, (self._loss_bound.describe_wait(), reason)))
        return reason

    def _describe_obstacle(self, state: JobState) -> str:
        usable_count = len(self._members.list_safe())
        required_count = self._environment.parameters.group_count
        if state in ("starting", "paused") and usable_count < required_count:
            return f"waiting for capacity: {usable_count} of {required_count} nodes are usable"
        members = self._members.ordered if self._log.tail.outcome is None else []
        if node_ids := [item.node_id for item in members if item.state.is_store_unreachable]:
            others = f" and {len(node_ids) - 1} more" if node_ids[1:] else ""
            return f"the store requests of {node_ids[0]}{others} keep failing"
        if members and (node_ids := self._recovery.list_uploader_ids()):
            others = f" and {len(node_ids) - 1} more" if node_ids[1:] else ""
            return f"waiting for the checkpoint's upload by the unreachable {node_ids[0]}{others}"
        if members and (refusals := list_blocking_refusals(self._members)):
            return f"{refusals[0][0].node_id} lacks room: {refusals[0][1].message}"
        if self._checkpoints.attempt and (obstacle := self._cut_progress.describe_obstacle()):
            return obstacle
        if state == "running" and (stall := self._describe_stall()):
            return stall
        if self._recovery.is_finishing or self._log.may_return():
            return ""
        newest = self._log.tail.newest_commit
        is_returning = newest is not None and newest.stage == "return"
        return "job.run returns when the store has its last step" if is_returning else ""

    def _is_first_group_working(self) -> bool:
        sample = self._map.list_samples()[0]
        return sample is not None and (sample.is_computing or sample.is_waiting_for_store)

    def _describe_stall(self) -> str:
        """Return why ranks are stopped at a switch or a hold, or "" if none is."""
        if self._checkpoints.hold is None and self._checkpoints.switch is None:
            return ""
        if groups := self._takeovers.list_ready_groups():
            rank, target = self._list_ranks(groups)[0], self._takeovers.by_group[groups[0]].target
            others = f", and {len(groups) - 1} more groups move too" if groups[1:] else ""
            return (
                f"the ranks wait while the group of rank {rank} moves to {target.node_id}{others}"
            )
        return "the ranks wait until their checkpoint has enough copies"

    def _list_nodes(self, now: float) -> tuple[NodeStatus, ...]:
        owned: dict[str, list[int]] = defaultdict(list)
        incoming: dict[str, list[int]] = defaultdict(list)
        for group, route in self._hosts.list_all_routes():
            groups = incoming if self._takeovers.is_standby(group, route) else owned
            groups[route.node_id].append(group)
        newest = self._log.tail.newest_commit
        # A new coordinator has seen no capture yet.
        committed_bytes = dict(enumerate(newest.group_bytes if newest else ()))
        group_bytes = self._checkpoints.group_bytes or committed_bytes
        return tuple(
            self._describe_node(
                member, owned[member.node_id], incoming[member.node_id], group_bytes, now
            )
            for member in self._members.ordered
        )

    def _describe_node(
        self,
        member: Member,
        groups: list[int],
        incoming_groups: list[int],
        group_bytes: dict[int, int],
        now: float,
    ) -> NodeStatus:
        newest = self._log.tail.newest_commit
        keys = [(newest.checkpoint_id, group) for group in groups] if newest else []
        holder_ids = {
            item.node_id for key in keys for item in self._members.list_holders(key, None)
        }
        has_notice = member.departure is not None and member.departure.kind == "notice"
        return NodeStatus(
            id=member.node_id,
            pid=member.node.pid,
            address=member.node.address,
            failure_domain=member.node.failure_domain,
            ranks=self._list_ranks(groups),
            incoming_ranks=self._list_ranks(incoming_groups),
            is_coordinator=member.node_id == self._environment.leader.node_id,
            replica_nodes=tuple(sorted(holder_ids - {member.node_id})),
            seconds_to_deadline=member.deadline - now if has_notice else None,
            is_draining=member.state.is_draining,
            is_in_store=bool(keys) and all(map(self._inventory.is_stored, keys)),
            state_bytes=sum(group_bytes.get(group, 0) for group in groups),
            used_memory_bytes=member.measurements.used_memory_bytes,
            free_memory_bytes=member.measurements.free_memory_bytes,
            relative_speed=self._slow_nodes.relative_speeds.get(member.node_id),
            is_slow=member.is_slow,
        )

    def _list_ranks(self, groups: list[int]) -> tuple[int, ...]:
        parameters = self._environment.parameters
        return tuple(rank for group in groups for rank in parameters.list_ranks(group))
