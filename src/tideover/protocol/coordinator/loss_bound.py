"""Observes the pauses with which the agents keep `max_loss_seconds`, and explains them."""

from dataclasses import dataclass

from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.redundancy import Redundancy
from tideover.protocol.messages import Pause
from tideover.support.units import format_duration

MAX_NAMED_NODE_COUNT = 3


@dataclass(eq=False)
class LossBound:
    """The state of the pauses, as of the start of the round.

    Attributes:
        needs_cut: An agent that knows the newest commit pauses its ranks.
        is_waiting: An agent has paused its ranks.
        has_final_pause: Some ranks cannot run before the next commit, even for an obstacle.
    """

    _environment: Environment
    _members: Members
    _log: Log
    _redundancy: Redundancy
    _map: RankMap
    _checkpoints: Checkpoints
    needs_cut: bool = False
    is_waiting: bool = False
    has_final_pause: bool = False
    _waited_at: float | None = None

    def update_pauses(self) -> None:
        """Apply the reports. Tell the user once of pauses that follow each other."""
        environment, newest = self._environment, self._log.tail.newest_commit
        instances = self._map.list_instances() if self._map.header.state == "running" else []
        pauses = {group: item.pause for group, item in enumerate(instances) if item and item.pause}
        newest_id = newest.checkpoint_id if newest else None
        self.needs_cut = any(pause.committed_id == newest_id for pause in pauses.values())
        self.is_waiting = bool(pauses)
        self.has_final_pause = Pause(newest_id, is_final=True) in pauses.values()
        if self.is_waiting and self.needs_cut:
            quiet_seconds = 2 * environment.parameters.max_loss_seconds
            if self._waited_at is None or environment.now - self._waited_at > quiet_seconds:
                environment.report_problem(self.describe_wait())
            self._waited_at = environment.now

    def describe_wait(self) -> str:
        """Return what the ranks wait for."""
        max_loss = format_duration(self._environment.parameters.max_loss_seconds)
        prefix = f"the job waits for a commit to keep --max-loss {max_loss}"
        if self._log.pending is not None:
            return f"{prefix}: the store has not confirmed a record"
        if not (node_ids := self._list_unsaved_owners()):
            return prefix
        names = ", ".join(node_ids[:MAX_NAMED_NODE_COUNT])
        if count := len(node_ids[MAX_NAMED_NODE_COUNT:]):
            names += f" and {count} more"
        return f"{prefix}: the pieces of {names} are not yet on another node or in the store"

    def _list_unsaved_owners(self) -> list[str]:
        attempt = self._checkpoints.attempt
        if attempt is None or not attempt.is_captured:
            return []
        owners = (
            self._map.get_owner(group)
            for group, digest in attempt.digests.items()
            if not self._redundancy.is_saved((attempt.checkpoint_id, group), digest)
        )
        return sorted({owner.node_id for owner in owners if owner})
