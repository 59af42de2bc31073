"""Chooses the nodes that a fault affects."""

import random
from collections.abc import Iterable
from dataclasses import dataclass, field

from tideover.launcher.faults.trace import Selector
from tideover.launcher.node import Node
from tideover.protocol import history
from tideover.protocol.status import JobStatus


@dataclass
class Transfers:
    """The ids of the nodes that take part in the takeovers and the restore in progress."""

    takeover_source: list[str] = field(default_factory=list)
    takeover_target: list[str] = field(default_factory=list)
    restore_source: list[str] = field(default_factory=list)

    def handle_entry(self, entry: history.AnyEntry) -> None:
        """Follow the coordinator's entries."""
        match entry:
            case history.PhaseStarted(phase="takeover"):
                self.takeover_source = [*entry.source_ids, *self.takeover_source]
                self.takeover_target = [*entry.target_ids, *self.takeover_target]
            case history.PhaseStarted(phase="restore"):
                self.restore_source = list(entry.source_ids)
            case history.TakeoverFinished():
                self.takeover_source = [i for i in self.takeover_source if i != entry.source_id]
                self.takeover_target = [i for i in self.takeover_target if i != entry.target_id]
            case history.RecoveryStarted():
                self.takeover_source, self.takeover_target = [], []
            case history.RecoveryFinished():
                self.restore_source = []


def select_nodes(
    selector: Selector,
    count: int | None,
    nodes: Iterable[Node],
    status: JobStatus,
    transfers: Transfers,
    generator: random.Random,
) -> list[Node]:
    """Return up to `count` live nodes. Without a count, return the selector's natural number."""
    live = {node.id: node for node in nodes if not node.is_killed and not node.has_exited}
    members = {member.id: member for member in status.nodes if member.id in live}
    owner_ids = {member.id for member in members.values() if member.ranks}
    shuffled = sorted(live, key=lambda node_id: live[node_id].index)
    generator.shuffle(shuffled)
    # A fault that is meant for any node should disturb the job, so usable rank owners come first.
    shuffled.sort(key=lambda node_id: (not live[node_id].is_usable, node_id not in owner_ids))
    match selector:
        case "random":
            node_ids, count = shuffled, count or 1
        case "all":
            node_ids = shuffled
        case "failure_domain":
            node_ids = [
                i for i in shuffled if live[i].failure_domain == live[shuffled[0]].failure_domain
            ]
        case "node_and_replica":
            replica_sets = [
                [i, *(replica for replica in members[i].replica_nodes if replica in live)]
                for i in shuffled
                if i in owner_ids
            ]
            replica_sets.sort(key=lambda replica_set: len(replica_set) == 1)
            node_ids = [i for replica_set in replica_sets[: count or 1] for i in replica_set]
        case "coordinator":
            node_ids = [member.id for member in members.values() if member.is_coordinator]
        case "rank_zero":
            node_ids = [member.id for member in members.values() if 0 in member.ranks]
        case "largest_state":
            node_ids = [i for i in shuffled if i in owner_ids]
            node_ids.sort(key=lambda node_id: -members[node_id].state_bytes)
            count = count or 1
        case "newest":
            node_ids, count = sorted(live, key=lambda node_id: -live[node_id].index), count or 1
        case "spare":
            node_ids = [
                i
                for i in shuffled
                if i in members and i not in owner_ids and not members[i].incoming_ranks
            ]
            count = count or 1
        case "takeover_source" | "takeover_target" | "restore_source":
            node_ids, count = getattr(transfers, selector), count or 1
    return [live[node_id] for node_id in dict.fromkeys(node_ids) if node_id in live][:count]
