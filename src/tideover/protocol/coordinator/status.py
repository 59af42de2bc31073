"""Builds the job status from the coordinator's state."""

from collections import defaultdict

from tideover.protocol.coordinator.checkpoints import Checkpoints
from tideover.protocol.coordinator.context import Context
from tideover.protocol.coordinator.flush import Flush
from tideover.protocol.coordinator.members import Member
from tideover.protocol.coordinator.rank_map import RankMap
from tideover.protocol.status import JobState, JobStatus, NodeStatus


def create_status(
    context: Context,
    state: JobState,
    rank_map: RankMap,
    checkpoints: Checkpoints,
    flush: Flush,
    now: float,
) -> JobStatus:
    """Return a snapshot of the job and its nodes."""
    tail = context.log.tail
    newest, stored = tail.newest_commit, tail.newest_store_commit
    committed_step = newest.step if newest else 0
    step_count = next((item.step_count for item in rank_map.list_instances() if item), None)
    step = rank_map.get_job_step()
    samples = map(context.members.get_progress, rank_map.plan.routes)
    stride = max((sample.step_stride for sample in samples if sample), default=1)
    step_seconds = context.costs.step_seconds / stride
    # One slow step raises the average for many, so the elapsed time bounds the estimate.
    cut_seconds = now - checkpoints.get_cut_time(newest.checkpoint_id if newest else "")
    outcome = tail.outcome or context.outcome
    return JobStatus(
        state=state,
        step=step,
        step_count=committed_step if newest and newest.is_final else step_count,
        committed_step=committed_step,
        store_step=stored.step if stored else 0,
        step_seconds=step_seconds,
        seconds_at_risk=min((step - committed_step) * step_seconds, cut_seconds),
        checkpoint_interval_seconds=checkpoints.get_interval(),
        store_interval_seconds=flush.get_interval(),
        sudden_loss_count=context.sudden_loss_count,
        message=outcome.message if outcome else _describe_shortage(context, state),
        nodes=_list_nodes(context, rank_map, checkpoints, now),
    )


def _describe_shortage(context: Context, state: JobState) -> str:
    usable_count = sum(member.is_safe for member in context.members.by_node.values())
    required_count = context.parameters.group_count
    if state in ("starting", "paused") and usable_count < required_count:
        return f"waiting for capacity: {usable_count} of {required_count} nodes are usable"
    return ""


def _list_nodes(
    context: Context, rank_map: RankMap, checkpoints: Checkpoints, now: float
) -> tuple[NodeStatus, ...]:
    size, newest = context.parameters.group_size, context.log.tail.newest_commit
    # A new coordinator has seen no capture yet.
    group_bytes = checkpoints.group_bytes or dict(enumerate(newest.group_bytes if newest else ()))
    owned: dict[str, list[int]] = defaultdict(list)
    incoming: dict[str, list[int]] = defaultdict(list)
    for group, route in rank_map.list_all_routes():
        (incoming if rank_map.standbys.get(group) is route else owned)[route.node_id].append(group)

    def list_ranks(groups: list[int]) -> tuple[int, ...]:
        return tuple(rank for group in groups for rank in range(group * size, (group + 1) * size))

    def list_replica_nodes(node_id: str) -> tuple[str, ...]:
        holder_ids = {
            holder.node_id
            for group in (owned[node_id] if newest else ())
            if newest
            for holder in context.members.list_holders((newest.checkpoint_id, group), None)
        }
        return tuple(sorted(holder_ids - {node_id}))

    def is_in_store(groups: list[int]) -> bool:
        if newest is None or not groups:
            return False
        return all(context.is_stored((newest.checkpoint_id, group)) for group in groups)

    def get_seconds_to_deadline(member: Member) -> float | None:
        is_drain = member.state.notice_seconds is None
        return None if member.deadline is None or is_drain else member.deadline - now

    return tuple(
        NodeStatus(
            id=member.node_id,
            pid=member.node.pid,
            address=member.node.address,
            failure_domain=member.node.failure_domain,
            ranks=list_ranks(owned[member.node_id]),
            incoming_ranks=list_ranks(incoming[member.node_id]),
            is_coordinator=member.node_id == context.leader.node_id,
            replica_nodes=list_replica_nodes(member.node_id),
            seconds_to_deadline=get_seconds_to_deadline(member),
            is_draining=member.state.is_draining,
            is_in_store=is_in_store(owned[member.node_id]),
            state_bytes=sum(group_bytes.get(item, 0) for item in owned[member.node_id]),
        )
        for member in context.members.ordered
    )
