"""A standby's replay of its source, modelled by its lag and by the pages that it predicts."""

from tests.simulation.invariants import require
from tideover.protocol import events, instructions

CHECK_SECONDS = 0.25
END_SECONDS = 0.01


class Shadow:
    """Executes the shadow instructions of one instance.

    Attributes:
        log_id: The checkpoint from which the instance logs its inputs.
        base_id: The checkpoint from which it runs as a shadow.
        has_predicted: It has reached the position of its source's frozen ranks.
        is_diverging: It ends at its next check.
    """

    def __init__(self, instance, host):
        self.log_id = self.base_id = None
        self.has_predicted = self.is_diverging = self.is_log_complete = False
        self._instance, self._host, self._world = instance, host, host.world
        self._source, self._readers = None, []
        self._started_at = self._lag_seconds = 0.0

    def execute(self, order):
        instance, world = self._instance, self._world
        match order:
            case instructions.StartLog():
                is_at_cut = instance.image.work_seconds == instance.image.capture_seconds.get(
                    order.checkpoint_id
                )
                require(instance.is_stopped and is_at_cut, f"{instance.id} starts its log late")
                self.log_id, self.is_log_complete, self._readers = order.checkpoint_id, False, []
            case instructions.StopLog():
                self.log_id = None
            case instructions.StartShadow():
                require(
                    instance.position == order.checkpoint_id and instance.generation is None,
                    f"{instance.id} must shadow from {order.checkpoint_id}, but is not held there",
                )
                instance.position, self.base_id = None, order.checkpoint_id
                self._source, self._started_at = order.source, world.now
                source = self._find_source()
                if source is not None:
                    self._lag_seconds = source.image.work_seconds - instance.image.work_seconds
                    source.shadow._readers.append((self, self.base_id))
                    if source.shadow.is_log_complete:
                        source.shadow.end_log()
                self._host.call_later(0.0, self._check, self.base_id)
            case instructions.StopShadow():
                self.base_id = None

    def end_log(self):
        """The ranks have frozen, so their shadow runs to the same position."""
        self.is_log_complete = True
        for shadow, base_id in self._readers:
            seconds = (shadow.get_lag() or 0.0) + self._world.draw(END_SECONDS)
            shadow._host.call_later(seconds, shadow._finish, base_id)
        self._readers = []

    def get_lag(self):
        if self.base_id is None:
            return None
        gain_seconds = self._world.scenario.catch_up_rate * (self._world.now - self._started_at)
        return max(0.0, self._lag_seconds - gain_seconds)

    def _find_source(self):
        """Return the instance that has the log, if it is reachable."""
        host = self._world.hosts[self._source.node_id]
        source = host.instances.get(self._source.instance_id)
        is_reachable = host.is_alive and self._world.network.can_exchange(self._host.id, host.id)
        return source if is_reachable and source and source.shadow.log_id == self.base_id else None

    def _check(self, base_id):
        if base_id != self.base_id or not self._instance.is_alive:
            return
        if self.is_diverging or self._find_source() is None:
            self._end("injected divergence" if self.is_diverging else "the log is unreachable")
        else:
            self._host.call_later(CHECK_SECONDS, self._check, base_id)

    def _finish(self, base_id):
        if base_id is not None and base_id == self.base_id and self._instance.is_alive:
            self.has_predicted = True
            self._end(None)

    def _end(self, problem):
        base_id, self.base_id, self.is_diverging = self.base_id, None, False
        self._host.deliver(events.ShadowEnded(self._instance.id, base_id, problem))
