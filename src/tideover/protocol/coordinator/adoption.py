"""A new coordinator's wait for the nodes that run ranks."""

import math

from tideover.protocol import history
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.membership import Members
from tideover.protocol.coordinator.probes import Probes
from tideover.protocol.messages import Source
from tideover.protocol.records import Leader


class Adoption:
    """Decides when the members' reports are complete enough to derive the plan from them.

    Args:
        hosts: The nodes that ran ranks, or none if they are unknown.
        failed_leader: The previous coordinator, if it has stopped answering.
        deadlines: The ends of the notices that were about to expire, by node id.
        is_delegated: The previous coordinator has redirected the hosts, so probes can wait.
        may_have_ranks: An earlier coordinator of this run may have started ranks.
    """

    def __init__(
        self,
        environment: Environment,
        members: Members,
        probes: Probes,
        hosts: tuple[Source, ...],
        failed_leader: Leader | None,
        *,
        deadlines: dict[str, float],
        is_delegated: bool,
        may_have_ranks: bool,
    ) -> None:
        self.is_finished = False
        self.started_at = environment.now
        self.expected_hosts = {host.node_id: host for host in hosts}
        self._environment = environment
        self._members = members
        self._probes = probes
        self._are_hosts_known = bool(hosts)
        self._failed_leader = failed_leader
        self._deadlines = deadlines
        self._may_have_ranks = may_have_ranks
        probe_delay_seconds = environment.parameters.heartbeat_seconds if is_delegated else 0.0
        self._probe_time = environment.now + probe_delay_seconds

    def discard_host(self, node_id: str) -> None:
        """Stop waiting for a node that is gone."""
        self.expected_hosts.pop(node_id, None)

    def restart_wait(self) -> None:
        """Wait again, because ranks that were out of reach have appeared."""
        self.is_finished, self.started_at = False, self._environment.now

    def finish_if_complete(self) -> bool:
        """Return whether every host has connected or refused a probe, or the wait has timed out."""
        environment, members = self._environment, self._members.by_node
        parameters = environment.parameters
        timeout = parameters.failure_timeout_seconds
        if self._are_hosts_known:
            is_complete = self._probe_absent_hosts()
        else:
            # The hosts must find this leader in the store, which most of a large job read rarely.
            timeout += parameters.store_poll_seconds - parameters.heartbeat_seconds
            is_complete = self._are_all_groups_reported()
        is_overdue = environment.now - self.started_at > timeout
        if environment.leader.node_id not in members or not (is_complete or is_overdue):
            return False
        self.is_finished = True
        self._probes.cancel_all()
        if self._failed_leader and self._failed_leader.node_id not in members:
            reason = "it stopped answering as the coordinator"
            environment.output.append(history.NodeLost(self._failed_leader.node_id, reason))
        return True

    def _probe_absent_hosts(self) -> bool:
        members = self._members.by_node
        absent = [
            host
            for host in self.expected_hosts.values()
            if host.node_id not in members and not self._is_reclaimed(host.node_id)
        ]
        for host in absent if self._environment.now >= self._probe_time else ():
            self._probes.start_probe(host)
        return not absent

    def _is_reclaimed(self, node_id: str) -> bool:
        """No copy is ordered during the wait, and other notices may be running out."""
        time = max(self._deadlines.get(node_id, math.inf), self.started_at)
        return self._environment.now > time + self._environment.parameters.reconnection_seconds

    def _are_all_groups_reported(self) -> bool:
        members, parameters = self._members.by_node, self._environment.parameters
        instances = [item for member in members.values() for item in member.state.instances]
        if instances:
            groups = {instance.group for instance in instances if instance.is_routed}
            return len(groups) >= parameters.group_count
        # Idle nodes can be the first to find this leader while ranks run on other nodes.
        is_early = self._environment.now - self.started_at <= parameters.reconnection_seconds
        return len(members) >= parameters.group_count and not (self._may_have_ranks and is_early)
