"""The nodes that a new coordinator waits for before it adopts the running plan."""

import math
from collections.abc import Iterable

from tideover.protocol import events
from tideover.protocol.coordinator.context import Context
from tideover.protocol.instructions import Connect, Disconnect, Send
from tideover.protocol.messages import Redirect, Source


class ExpectedHosts:
    """Probes the hosts that are late, so that a dead one does not cost a whole failure timeout.

    A probe is a control connection that names this coordinator, so that the host need not read
    the log. Only a refusal proves anything. The first probes are delayed if `is_announced`, that
    is, if the previous coordinator has redirected the hosts.
    """

    def __init__(self, context: Context, hosts: Iterable[Source], *, is_announced: bool) -> None:
        self._context = context
        self._hosts = {host.node_id: host for host in hosts}
        self._probed_ids: dict[str, str] = {}
        self._probed_at = context.now if is_announced else -math.inf

    def __len__(self) -> int:
        return len(self._hosts)

    def discard(self, node_id: str) -> None:
        """Stop waiting for a node."""
        self._hosts.pop(node_id, None)

    def poll(self) -> bool:
        """Return whether every host is a member. Otherwise probe the others, once a heartbeat."""
        context = self._context
        absent = [
            host for host in self._hosts.values() if host.node_id not in context.members.by_node
        ]
        if context.now - self._probed_at >= context.parameters.heartbeat_seconds:
            self._probed_at, probed_ids = context.now, set(self._probed_ids.values())
            for host in absent:
                if host.node_id not in probed_ids and host.node_id != context.leader.node_id:
                    connection_id = f"probe:{context.create_id()}"
                    self._probed_ids[connection_id] = host.node_id
                    context.output.append(Connect(connection_id, host.node_id, host.address))
                    context.output.append(Send(connection_id, Redirect(context.leader)))
        return not absent

    def handle(self, event: events.Disconnected) -> None:
        """Apply the end of a probe."""
        node_id = self._probed_ids.pop(event.connection_id, None)
        if node_id is not None and event.is_refused:
            self.discard(node_id)

    def close(self) -> None:
        """End the open probes."""
        self._context.output += map(Disconnect, self._probed_ids)
        self._probed_ids.clear()
