"""Makes room in caches that cannot take a bundle that no other node can take for them."""

from dataclasses import dataclass, field

from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.flush import Flush
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.messages import NodeFault, Refusal

# A node is too small after it has had no room for its own ranks' bundle for this many timeouts.
REFUSAL_TIMEOUTS = 2


@dataclass(eq=False)
class CacheRoom:
    """The flush of a retired commit gives way first. `Transfers` places the copies elsewhere."""

    _environment: Environment
    _members: Members
    _log: Log
    _map: RankMap
    _checkpoints: Checkpoints
    _flush: Flush
    # The part of each refusal's duration in which room could still be expected.
    _excused_seconds: dict[tuple[str, BundleKey], float] = field(default_factory=dict)

    def make_room(self) -> dict[Member, NodeFault]:
        """Abandon the flush if it is in the way. Return the nodes that are too small without it."""
        blocked = list_blocking_refusals(self._members)
        is_temporary = self._log.pending is not None
        if blocked and self._log.get_pinned_id() is not None:
            self._abandon_flush(blocked[0][0])
            is_temporary = True
        timeout = REFUSAL_TIMEOUTS * self._environment.parameters.failure_timeout_seconds
        previous, self._excused_seconds, faults = self._excused_seconds, {}, {}
        for member, refusal in blocked:
            subject = (member.node_id, refusal.key)
            seconds = refusal.seconds if is_temporary else previous.get(subject, 0.0)
            self._excused_seconds[subject] = seconds
            is_own = any(item.group == refusal.key[1] for item in member.state.instances)
            if is_own and refusal.seconds - seconds > timeout:
                message = f"the state does not fit on {member.node_id}: {refusal.message}"
                faults[member] = NodeFault(message)
        return faults

    def _abandon_flush(self, member: Member) -> None:
        self._environment.report_problem(
            f"abandoning the flush of an earlier checkpoint to make room on {member.node_id}"
        )
        self._flush.cancel_flush()
        is_stepping = self._map.header.state == "running" and self._checkpoints.hold is None
        if is_stepping and all(item.is_safe for item in self._members.by_node.values()):
            self._flush.restart_exclusively()  # No later flush would have more room.


def list_blocking_refusals(members: Members) -> list[tuple[Member, Refusal]]:
    """A node reports a refusal until the checkpoint is released, even if another took the copy."""

    def is_ordered(member: Member, key: BundleKey) -> bool:
        fetches = member.sent_directive.fetches if member.sent_directive else ()
        return member in members.get_copies(key) or any(item.key == key for item in fetches)

    return [
        (member, refusal)
        for member in members.by_node.values()
        for refusal in member.state.refusals
        if is_ordered(member, refusal.key)
    ]
