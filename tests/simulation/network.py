"""Reachability and control connections, with the behaviour of TCP."""

import itertools
from collections import Counter, deque

from tideover.protocol import events

STORE = "store"


class Network:
    """Directed links between node ids and `STORE`. Traffic on a blocked link waits for the heal."""

    def __init__(self, world):
        self._world = world
        self._block_counts = Counter()
        self._waiting_callbacks = []
        self._serials = itertools.count()

    def block(self, links):
        self._block_counts.update(links)

    def unblock(self, links):
        self._block_counts -= Counter(links)
        callbacks, self._waiting_callbacks = self._waiting_callbacks, []
        for callback in callbacks:
            self._world.call_later(self.draw_delay(), callback)

    def call_after_heal(self, callback):
        self._waiting_callbacks.append(callback)

    def can_send(self, source_id, target_id):
        return (source_id, target_id) not in self._block_counts

    def can_exchange(self, first_id, second_id):
        return self.can_send(first_id, second_id) and self.can_send(second_id, first_id)

    def draw_delay(self):
        return self._world.scenario.message_delay_seconds * self._world.random.random() ** 4

    def connect(self, host, connection_id, peer):
        local = Endpoint(self._world, host, connection_id)
        remote = Endpoint(self._world, peer, f"accepted-{next(self._serials)}")
        local.remote, remote.remote = remote, local
        host.endpoints[connection_id] = local
        deadline = self._world.now + self._world.parameters.failure_timeout_seconds
        self._world.call_later(self.draw_delay(), self._finish_connect, local, deadline)

    def _finish_connect(self, local, deadline):
        remote = local.remote
        if remote.host.is_silent or not self.can_exchange(local.host.id, remote.host.id):
            if self._world.now >= deadline:
                local.abort()
            else:
                self._world.call_later(1.0, self._finish_connect, local, deadline)
        elif not remote.host.is_alive:
            local.abort(is_refused=True)
        else:
            remote.host.endpoints[remote.connection_id] = remote
            local.is_established = remote.is_established = True
            local.transmit()


class Endpoint:
    """One end of a control connection. None in the queue is the end of the stream."""

    def __init__(self, world, host, connection_id):
        self._world = world
        self.host = host
        self.connection_id = connection_id
        self.remote = None
        self.is_established = False
        self._queue = deque()
        self._is_transmitting = False

    def send(self, message):
        self._queue.append(message)
        self.transmit()

    def close(self):
        del self.host.endpoints[self.connection_id]
        self.send(None)

    def abort(self, is_refused=False):
        self._queue.clear()
        self.host.run(self._disconnect, is_refused)

    def transmit(self):
        if self.is_established and self._queue and not self._is_transmitting:
            self._is_transmitting = True
            self._world.call_later(self._world.network.draw_delay(), self._arrive)

    def _arrive(self):
        remote = self.remote
        if not self._world.network.can_send(self.host.id, remote.host.id):
            self._world.network.call_after_heal(self._arrive)
            return
        self._is_transmitting = False
        if self._queue and not self.host.is_silent:
            remote.host.run(remote._receive, self._queue.popleft())
            self.transmit()

    def _receive(self, message):
        if message is None:
            self._disconnect(False)
        elif self.connection_id in self.host.endpoints:
            self.host.deliver(events.Received(self.connection_id, message))

    def _disconnect(self, is_refused):
        if self.host.endpoints.pop(self.connection_id, None):
            self.host.deliver(events.Disconnected(self.connection_id, is_refused))
