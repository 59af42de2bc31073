"""The members' control connections, and when a member counts as lost."""

import math
from dataclasses import dataclass

from tideover.protocol import history
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.probes import Probes
from tideover.protocol.coordinator.store_reader import StoreReader
from tideover.protocol.instructions import Disconnect, Send
from tideover.protocol.messages import NodeDescription, Ping, Redirect, Source
from tideover.protocol.records import Leader

STORE_WATCHER_COUNT = 24


@dataclass(eq=False)
class Connections:
    """A member is lost after a failure timeout of silence, or as soon as its agent has exited."""

    _environment: Environment
    _members: Members
    _probes: Probes
    _reader: StoreReader
    _pinged_at: float = -math.inf
    _reconnection_deadline: float = -math.inf

    def accept_node(self, connection_id: str, node: NodeDescription) -> Member:
        """Add a member, or replace its connection."""
        environment = self._environment
        if member := self._members.by_node.get(node.node_id):
            environment.output.append(Disconnect(member.connection_id))
            self._members.reconnect(member, connection_id)
        else:
            member = Member(node, connection_id, environment.now)
            environment.output.append(history.NodeJoined(member_id=member.node_id))
            self._members.add(member)
        self._probes.cancel_probe(member.node_id)
        environment.output.append(Send(connection_id, Ping()))
        return member

    def list_silent_members(self) -> list[Member]:
        """Return the members whose connection is closed or that are silent for half the timeout."""
        environment = self._environment
        silent_since = environment.now - environment.parameters.failure_timeout_seconds / 2
        members = self._members.by_node.values()
        return [member for member in members if member.is_closed or member.heard_at < silent_since]

    def remove_if_lost(self, member: Member) -> str | None:
        """Return why the member was removed. Probe one that may be about to reconnect."""
        environment = self._environment
        timeout = environment.parameters.failure_timeout_seconds
        if self._is_waking():
            return None
        if member.has_exited:
            reason = "its connection was closed"
        elif environment.now - member.heard_at > timeout:
            environment.output.append(Disconnect(member.connection_id))
            reason = f"it has been silent for {timeout:g} s"
        else:
            if environment.now - member.heard_at > timeout / 2:
                self._members.mark_suspected(member)
            if member.is_closed:
                self._probes.start_probe(Source(member.node_id, member.node.address))
            return None
        self._members.remove(member)
        self._probes.cancel_probe(member.node_id)
        if not member.is_exiting:
            environment.output.append(history.NodeLost(member_id=member.node_id, reason=reason))
        return reason

    def send_due_pings(self) -> None:
        """Send the coordinator's heartbeat."""
        environment = self._environment
        if environment.now - self._pinged_at >= environment.parameters.keepalive_seconds:
            self._pinged_at, watchers = environment.now, self._select_store_watchers()
            environment.output.extend(
                Send(key, Ping(member in watchers))
                for key, member in self._members.by_connection.items()
            )

    def note_pause(self, now: float) -> None:
        """After a long suspension all members reconnect at once, which gets a whole timeout."""
        parameters = self._environment.parameters
        is_long = now - self._environment.now > parameters.failure_timeout_seconds / 2
        seconds = parameters.failure_timeout_seconds if is_long else parameters.reconnection_seconds
        self._reconnection_deadline = max(self._reconnection_deadline, now + seconds)
        self._members.reset_silence(now)

    def redirect_members(self, successor: Leader | None) -> None:
        """Send all members to `successor`."""
        self._probes.cancel_all()
        for connection_id in self._members.by_connection:
            self._environment.output.append(Send(connection_id, Redirect(successor)))
            self._environment.output.append(Disconnect(connection_id))

    def _select_store_watchers(self) -> set[Member]:
        """Return the members that read the log while this coordinator cannot.

        One that finds a successor tells this coordinator, which redirects all. If all of them read
        it, they could keep an overloaded store from ever recovering.
        """
        if not self._reader.is_store_unreachable:
            return set()
        members = self._members.ordered
        if len(members) > STORE_WATCHER_COUNT:
            members = [item for item in members if not item.state.is_store_unreachable] or members
        return set(members[:: math.ceil(len(members) / STORE_WATCHER_COUNT) or 1])

    def _is_waking(self) -> bool:
        """Return whether absent members may have followed a successor, or be about to reconnect."""
        environment = self._environment
        if self._reader.is_tail_stale:
            timeout = environment.parameters.failure_timeout_seconds
            return environment.now - self._reader.woke_at < 2 * timeout
        return environment.now < self._reconnection_deadline
