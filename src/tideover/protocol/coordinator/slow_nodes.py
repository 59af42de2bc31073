"""Finds the nodes that have been slow for a while, and the spares that should take their groups."""

import math
from collections import Counter
from collections.abc import Container
from dataclasses import dataclass, field

from tideover.protocol import history
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.hosts import Hosts
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.speeds import (
    MIN_LOST_SHARE,
    choose_replacements,
    compute_lost_share,
    compute_relative_speeds,
    is_slow,
)
from tideover.protocol.takeover_policy import compute_commit_latency

UPDATE_SECONDS = 1.0
# Exceeds the nodes' sampling period, so that a change of all nodes singles out none.
MIN_SLOW_SECONDS = 20.0
# Fewer than the failures of standbys that stop the job, since a slow node can go on.
MAX_MOVE_COUNT = 2


@dataclass(eq=False)
class SlowNodes:
    """A slow node stays a member. Without its group it is the spare of last resort.

    A group moves once its node has cost the job as much time as a move can, and never back.

    Attributes:
        relative_speeds: By node id, for the nodes that have measured one.
    """

    _environment: Environment
    _members: Members
    _map: RankMap
    _hosts: Hosts
    relative_speeds: dict[str, float] = field(default_factory=dict)
    _slow_since: dict[str, float] = field(default_factory=dict)
    _lost_seconds: dict[str, float] = field(default_factory=dict)  # Since then, with ranks.
    _move_counts: Counter[str] = field(default_factory=Counter)  # By the source's id.
    _updated_at: float = -math.inf

    def update_speeds(self) -> None:
        """Compare the members' speeds, and record each node that has become slow."""
        now, members = self._environment.now, self._members.by_node
        if now - self._updated_at < UPDATE_SECONDS:
            return
        # A longer gap is a suspension of this process.
        seconds = min(now - self._updated_at, self._environment.parameters.failure_timeout_seconds)
        running_seconds, self._updated_at = seconds * (self._map.header.state == "running"), now
        speeds = {key: speed for key, item in members.items() if (speed := item.measurements.speed)}
        host_ids = {route.node_id for route in self._map.plan.routes if route}
        self.relative_speeds = compute_relative_speeds(speeds, host_ids)
        lost_shares = {
            node_id: share
            for node_id, speed in self.relative_speeds.items()
            if is_slow(speed)
            and (share := compute_lost_share(speed, speeds[node_id].busy_share)) >= MIN_LOST_SHARE
        }
        self._slow_since = {key: self._slow_since.get(key, now) for key in lost_shares}
        self._lost_seconds = {
            node_id: self._lost_seconds.get(node_id, 0.0) + share * running_seconds
            for node_id, share in lost_shares.items()
            if node_id in host_ids
        }
        for node_id, member in members.items():
            is_lasting = now - self._slow_since.get(node_id, now) >= MIN_SLOW_SECONDS
            if is_lasting and not member.is_slow and node_id in host_ids:
                entry = history.NodeSlowed(node_id, self.relative_speeds[node_id])
                self._environment.output.append(entry)
            self._members.set_slow(member, is_lasting)

    def choose_moves(self, moving_groups: Container[int]) -> dict[int, Member]:
        """Return the target of each further group that should move, and count those moves."""
        counts, members = self._move_counts, self._members.by_node
        if not self._lost_seconds:
            return {}
        move_seconds = compute_commit_latency(self._members.get_highest_costs())
        groups = {
            owner.node_id: group
            for group in self._environment.groups
            if (owner := self._map.get_owner(group)) and owner.is_slow
            if group not in moving_groups and counts[owner.node_id] < MAX_MOVE_COUNT
            if self._lost_seconds.get(owner.node_id, 0.0) > move_seconds
        }
        spares = self._hosts.list_spares() if groups else []
        spare_ids = [member.node_id for member in spares if not counts[member.node_id]]
        targets = choose_replacements(self.relative_speeds, groups, spare_ids)
        counts.update(targets.keys())
        return {groups[source_id]: members[target_id] for source_id, target_id in targets.items()}
