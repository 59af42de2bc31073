"""The connections of one instance's ranks, and the messages that are in flight on them."""

from collections import Counter

from tideover.protocol import events
from tideover.protocol.messages import LinkFailure, Traffic

MESSAGE_BYTES = 100


class RankLinks:
    """`generation` is None while the ranks may not communicate. The counts are by peer group."""

    def __init__(self, instance, host):
        self.generation = None
        self.paused_groups = ()
        self._instance, self._host, self._world = instance, host, host.world
        self._peers = {}
        self._written_counts, self._read_counts = Counter(), Counter()
        self._connection_deadlines = {}
        self._unread = []  # Sent to a group that is held at its capture.

    def compute_balance(self):
        """While links are paused, only those count."""
        written, read = self._list_counts()
        groups = self.paused_groups or written.keys() | read.keys()
        return MESSAGE_BYTES * sum(written[group] - read[group] for group in groups)

    def measure_traffic(self):
        return tuple(
            Traffic(group, *(MESSAGE_BYTES * counts[group] for counts in self._list_counts()))
            for group in sorted(links._instance.group for links in self._peers)
        )

    def attach(self, generation):
        if generation != self.generation:
            self.detach()
            self.generation = generation

    def detach(self):
        self.generation = None
        self._connection_deadlines.clear()
        for peer in list(self._peers):
            self._close_connection(peer)

    def apply_plan(self, plan):
        if self.generation != plan.header.generation:
            self.detach()
        for peer in list(self._peers):
            route = plan.routes[peer._instance.group]
            if route is None or route.instance_id != peer._instance.id:
                self._close_connection(peer)

    def connect(self, group):
        """Return the instance of `group`, or None if there is no connection to it yet."""
        world, route = self._world, self._host.routes[group]
        if self.generation is None or route is None or group in self.paused_groups:
            return None
        host, timeout = world.hosts[route.node_id], world.parameters.failure_timeout_seconds
        instance = host.instances.get(route.instance_id)
        peer = instance and instance.links
        if peer not in self._peers:
            is_reachable = self.can_reach(host)
            if not (is_reachable and peer and peer._accepts(self._instance, self.generation)):
                deadline = self._connection_deadlines.setdefault(route, world.now + timeout)
                if world.now >= deadline or (is_reachable and not host.is_alive):
                    del self._connection_deadlines[route]
                    self.report_failure(host.id, self.generation, route.instance_id)
                return None
            self._peers[peer] = peer._peers[self] = self.generation
            self._connection_deadlines.pop(route, None)
        return instance

    def send(self, group, message, *, is_lost):
        """Return False if there is no connection yet. A message on a broken one is lost."""
        if (instance := self.connect(group)) is None:
            return False
        world, peer = self._world, instance.links
        timeout = world.parameters.failure_timeout_seconds
        self._written_counts[group] += 1
        if not is_lost:
            delay, deadline = world.draw(world.scenario.wire_seconds), world.now + timeout
            world.call_later(delay, self._transmit, peer, self.generation, message, deadline)
        return True

    def read_sockets(self):
        unread, self._unread = self._unread, []
        for item in unread:
            self._receive(*item)

    def _list_counts(self):
        return self._written_counts, self._read_counts

    def can_reach(self, host):
        return not host.is_silent and self._world.network.can_exchange(self._host.id, host.id)

    def _accepts(self, sender, generation):
        route = self._host.routes[sender.group]
        return self.generation == generation and route and route.instance_id == sender.id

    def _transmit(self, peer, generation, message, deadline):
        if self._peers.get(peer) != generation:
            return
        if self.can_reach(peer._host):
            peer._host.run(peer._receive, self, generation, message)
        elif self._world.now >= deadline:
            self.report_failure(peer._host.id, generation, peer._instance.id)
        else:
            self._world.call_later(0.5, self._transmit, peer, generation, message, deadline)

    def _receive(self, sender, generation, message):
        if self._instance.is_held and self._instance.position is not None:
            self._unread.append((sender, generation, message))
        elif self._peers.get(sender) == generation:
            self._read_counts[sender._instance.group] += 1
            self._instance.receive(sender._instance.group, *message)

    def _close_connection(self, peer):
        generation = self._peers.pop(peer)
        for counts in self._list_counts():
            del counts[peer._instance.group]
        if self._world.network.can_send(self._host.id, peer._host.id):
            peer.report_failure(self._host.id, generation, self._instance.id)

    def report_failure(self, node_id, generation, instance_id):
        if self._instance.is_alive:
            failure = LinkFailure(node_id, generation, instance_id, self._instance.id)
            delay = self._world.network.draw_delay()
            self._host.call_later(delay, self._host.deliver, events.LinkFailed(failure))
