"""Records when the job stands still for lack of nodes."""

from tideover.protocol import history
from tideover.protocol.coordinator.context import Context
from tideover.protocol.coordinator.recovery import Recovery
from tideover.protocol.coordinator.takeovers import Takeovers


class CapacityWait:
    """`is_waiting` is the value of the last `CapacityChanged` entry."""

    def __init__(self, context: Context, recovery: Recovery, takeovers: Takeovers) -> None:
        self.is_waiting = False
        self._context = context
        self._recovery = recovery
        self._takeovers = takeovers
        self._waiting_since: float | None = None

    def update(self, coordinator_seconds: float) -> None:
        """Record a wait for nodes, but not before the spares have found this coordinator."""
        context, recovery = self._context, self._recovery
        is_waiting = self._takeovers.paused_since is not None or (
            recovery.waiting_since is not None and not recovery.is_first_start
        )
        if not is_waiting:
            self._waiting_since = None
        elif self._waiting_since is None:
            self._waiting_since = context.now
        is_settled = coordinator_seconds > context.parameters.reconnection_seconds
        if is_settled and is_waiting != self.is_waiting:
            self.is_waiting, since = is_waiting, self._waiting_since
            waited_seconds = 0.0 if since is None else context.now - since
            context.output.append(history.CapacityChanged(is_waiting, waited_seconds))
