"""Evicts a node whose link is so slow that the job waits for its copies."""

from collections import defaultdict
from dataclasses import dataclass, field

from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.failures import Failures
from tideover.protocol.coordinator.hedging import Hedges
from tideover.protocol.coordinator.hosts import Hosts
from tideover.protocol.coordinator.loss_bound import LossBound
from tideover.support.units import format_duration

# Without a spare, an eviction also costs the wait for a replacement.
NO_SPARE_FACTOR = 4


@dataclass(eq=False)
class SlowLinks:
    """An eviction costs the time at risk, so it follows waits that have cost as much.

    That time doubles with each eviction, in case the bundle is slow on every node.
    """

    _environment: Environment
    _hosts: Hosts
    _checkpoints: Checkpoints
    _loss_bound: LossBound
    _hedges: Hedges
    _failures: Failures
    _waited_seconds: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    _updated_at: float | None = None
    _eviction_count: int = 0

    def evict_slow_nodes(self) -> None:
        """Charge the wait since the last round to the slow sources, and evict one that is due."""
        now, parameters = self._environment.now, self._environment.parameters
        # A longer gap is a suspension of this process.
        seconds = min(now - (self._updated_at or now), parameters.failure_timeout_seconds)
        self._updated_at = now
        for member in self._hedges.list_slow_sources() if self._loss_bound.is_waiting else ():
            self._waited_seconds[member.node_id] += seconds
            waited_seconds = self._waited_seconds[member.node_id]
            factor = 1 if self._hosts.list_spares() else NO_SPARE_FACTOR
            if waited_seconds > factor * parameters.max_loss_seconds * 2**self._eviction_count:
                self._eviction_count += 1
                self._checkpoints.abort_attempt()  # The rollback would wait for it.
                duration = format_duration(waited_seconds)
                reason = f"its link is slow, and the job has waited {duration} for its copies"
                self._failures.evict_node(member, reason)
                return
