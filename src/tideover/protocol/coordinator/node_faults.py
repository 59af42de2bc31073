"""Replaces nodes that answer, but whose disk, memory or store access holds up the job."""

import math
from dataclasses import dataclass, field

from tideover.protocol.coordinator.attempts import MAX_ATTEMPTS
from tideover.protocol.coordinator.cache_room import CacheRoom
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.failures import Failures
from tideover.protocol.coordinator.hosts import Hosts
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.termination import Termination
from tideover.protocol.messages import NodeFault
from tideover.protocol.records import FaultCounts, Outcome

# The failure timeouts for which the job waits for one node's store access, with and without a
# spare. They double with each eviction, in case the store fails for the replacements too.
STORE_WAIT_TIMEOUTS = 2
STORE_WAIT_TIMEOUTS_WITHOUT_SPARE = 20


@dataclass(eq=False)
class NodeFaults:
    """An evicted node stays until its bundles are saved elsewhere."""

    _environment: Environment
    _members: Members
    _log: Log
    _map: RankMap
    _hosts: Hosts
    _room: CacheRoom
    _failures: Failures
    _termination: Termination
    _faulty_since: float | None = None
    _cut_number: int | None = None
    # Both count from the commit of `_cut_number`.
    _attempt_count: int = 0
    _store_eviction_count: int = 0
    _blocking_since: dict[Member, float] = field(default_factory=dict)
    _log_idle_at: float = -math.inf  # When no append was last pending.

    def export_counts(self) -> FaultCounts:
        """Return the counts in the form that a successor adopts."""
        return FaultCounts(
            self._cut_number,
            self._attempt_count,
            self._store_eviction_count,
            self._failures.stall_eviction_count,
        )

    def adopt_counts(self, counts: FaultCounts) -> None:
        """Continue the counts of the previous coordinator."""
        self._cut_number, self._attempt_count = counts.cut_number, counts.attempt_count
        self._store_eviction_count = counts.store_eviction_count
        self._failures.set_stall_eviction_count(counts.stall_eviction_count)

    def replace_faulty_nodes(self) -> None:
        """Evict them, or fail the job if their replacements would have the same fault."""
        newest = self._log.tail.newest_commit
        if newest is not None and newest.cut_number != self._cut_number:
            self._cut_number = newest.cut_number
            self._attempt_count = self._store_eviction_count = 0
            self._failures.set_stall_eviction_count(0)
        members = self._members.by_node.values()
        faults = self._room.make_room()
        faults |= {member: member.state.fault for member in members if member.state.fault}
        self._handle_faults({key: item for key, item in faults.items() if not key.is_quarantined})
        self._check_store_access()
        self._record_counts()

    def _record_counts(self) -> None:
        """An evicted coordinator with no node to delegate to exits, so the log must keep them."""
        log, counts = self._log, self.export_counts()
        own = self._members.by_node.get(self._environment.leader.node_id)
        is_last = own is not None and own.is_quarantined and not self._members.list_safe()
        if is_last and log.pending is None and log.tail.fault_counts != counts:
            log.append(log.tail.with_fault_counts(counts))

    def _handle_faults(self, faults: dict[Member, NodeFault]) -> None:
        owners = set(map(self._map.get_owner, self._environment.groups if faults else ()))
        for member in [member for member in faults if member not in owners]:
            self._failures.evict_node(member, faults.pop(member).message)
        if not faults:
            self._faulty_since = None
            return
        now, parameters = self._environment.now, self._environment.parameters
        if self._faulty_since is None:
            self._faulty_since = now
        # The other nodes may be about to report the same fault.
        is_recent = now - self._faulty_since < parameters.failure_timeout_seconds
        if is_recent and len(faults) < len(owners):
            return
        self._faulty_since = None
        self._attempt_count += 1
        pending = self._log.pending
        is_local = (
            2 * len(faults) <= parameters.group_count
            and (self._cut_number is not None or bool(pending and pending.commits))
            and all(fault.is_certain for fault in faults.values())
        )
        has_spares = len(self._hosts.list_spares()) >= len(faults)
        if self._attempt_count < MAX_ATTEMPTS and (is_local or has_spares):
            for member, fault in faults.items():
                self._failures.evict_node(member, fault.message)
        else:
            self._termination.end_job(Outcome("failed", next(iter(faults.values())).message))

    def _check_store_access(self) -> None:
        """Nothing is evicted in an outage, in which the coordinator has no access either."""
        environment = self._environment
        members = [
            item for item in self._members.by_node.values() if item.state.is_store_unreachable
        ]
        if self._log.pending is None:
            self._log_idle_at = environment.now
        # A new coordinator notices an outage only by its first append.
        pending_seconds = environment.now - self._log_idle_at
        is_log_stuck = pending_seconds > environment.parameters.failure_timeout_seconds
        if is_log_stuck or any(item.node_id == environment.leader.node_id for item in members):
            members = []
        self._blocking_since = {
            member: self._blocking_since.get(member, environment.now)
            for member in members
            if not member.is_quarantined and self._is_blocking(member)
        }
        for member, since in self._blocking_since.items() if self._log.pending is None else ():
            has_spare = any(item not in members for item in self._hosts.list_spares())
            count = STORE_WAIT_TIMEOUTS if has_spare else STORE_WAIT_TIMEOUTS_WITHOUT_SPARE
            timeout = count * environment.parameters.failure_timeout_seconds
            if environment.now - since > timeout * 2**self._store_eviction_count:
                self._store_eviction_count += 1
                self._failures.evict_node(member, "it cannot use the store, and the job waits")

    def _is_blocking(self, member: Member) -> bool:
        """Return whether no rank of the job computes, and the node's ranks are not ready.

        While its file server waits for the store, other ranks that seem to compute may wait for it.
        """
        owners = map(self._map.get_owner, self._environment.groups)
        pairs = zip(owners, self._map.list_samples(), strict=True)
        if any(owner is member and item and item.is_waiting_for_store for owner, item in pairs):
            return True
        orders = member.sent_directive.instances if member.sent_directive else ()
        is_ready = all(
            (instance := member.instances.get(order.instance_id)) is not None
            and instance.phase == "held"
            and (instance.capture is not None or order.position in (None, instance.position))
            for order in orders
        )
        return not (is_ready or any(item and item.is_active for item in self._map.list_samples()))
