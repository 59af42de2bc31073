"""What each node did during its lifetime."""

import math
from dataclasses import dataclass, field

from tideover.analysis.event_index import EventIndex, group_by
from tideover.analysis.lifetimes import Lifetime, estimate_lifetimes
from tideover.analysis.losses import Interval, IntervalSet
from tideover.protocol.history import (
    InstanceEnded,
    NodeStarted,
    NoticeExpired,
    NoticeReceived,
    Resumed,
    TakeoverFinished,
)


@dataclass
class NodeHistory:
    """One row of the timeline.

    Attributes:
        active: The intervals in which the node ran ranks of the job.
        notices: From each notice to its deadline, or to the node's end if that is earlier.
        takeovers: The moves of ranks away from this node.
    """

    id: str
    failure_domain: str
    lifetime: Lifetime
    is_lost_without_notice: bool
    notices: list[Interval]
    active: IntervalSet = field(default_factory=IntervalSet)
    takeovers: list[TakeoverFinished] = field(default_factory=list)

    @property
    def seconds(self) -> float:
        """The length of the lifetime."""
        return self.lifetime.end - self.lifetime.start

    @property
    def active_seconds(self) -> float:
        """The part of `seconds` in which the node ran ranks."""
        return self.active.get_overlap(self.lifetime.start, self.lifetime.end)


def list_nodes(index: EventIndex) -> list[NodeHistory]:
    """Return the nodes in the order of their start."""
    domains = {entry.node_id: entry.failure_domain for entry in index.select(NodeStarted)}
    notices = group_by(index.select(NoticeReceived), lambda entry: entry.node_id)
    expiry_times = {entry.node_id: entry.time for entry in index.select(NoticeExpired)}
    nodes = {}
    for node_id, lifetime in estimate_lifetimes(index).items():
        intervals = [
            (entry.time, max(entry.time, min(entry.time + entry.notice_seconds, lifetime.end)))
            for entry in notices.get(node_id, ())
        ]
        has_notice = bool(intervals) and intervals[-1][0] > expiry_times.get(node_id, -math.inf)
        is_sudden = lifetime.is_lost and not has_notice
        domain = domains.get(node_id, "unknown")
        nodes[node_id] = NodeHistory(node_id, domain, lifetime, is_sudden, intervals)
    end_times = {
        (item.node_id, item.instance_id): item.time for item in index.select(InstanceEnded)
    }
    start_times = {
        (entry.node_id, entry.instance_id): entry.time for entry in reversed(index.select(Resumed))
    }
    for instance, start in start_times.items():
        if node := nodes.get(instance[0]):
            node.active.add(start, min(end_times.get(instance, math.inf), node.lifetime.end))
    for takeover in index.select(TakeoverFinished):
        if node := nodes.get(takeover.source_id):
            node.takeovers.append(takeover)
    return sorted(nodes.values(), key=lambda node: node.lifetime.start)
