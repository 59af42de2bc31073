"""Decides which checkpoints the nodes and the store keep."""

from dataclasses import dataclass

from tideover.protocol import instructions
from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.plan import RankMap


@dataclass(eq=False)
class Retention:
    """Nothing is given up before the record that retires it is durable."""

    _environment: Environment
    _log: Log
    _inventory: Inventory
    _map: RankMap
    _checkpoints: Checkpoints
    _kept_in_store: tuple[str, ...] | None = None
    _flush_id: str | None = None

    def list_ids(self) -> tuple[str, ...]:
        """Return the checkpoints whose bundles stay in the caches.

        A lost chunk can revoke many commits at once, which would leave no room for new ones.
        """
        log, checkpoints = self._log, self._checkpoints
        unusable_ids = self._inventory.unusable_ids
        subjects = (
            *log.list_cached_commits(),
            *(item for item in log.tail.revoked if item.checkpoint_id not in unusable_ids),
            checkpoints.attempt,
            checkpoints.hold,
            checkpoints.switch,
            log.flush,
        )
        checkpoint_ids = [subject.checkpoint_id for subject in subjects if subject is not None]
        return tuple(sorted(set(checkpoint_ids)))

    def collect_garbage(self) -> None:
        """Delete from the store what no record names and no upload is adding to."""
        tail = self._log.tail
        referenced_ids = self._log.list_referenced_ids()
        kept_ids = tuple(dict.fromkeys([*referenced_ids, *self.list_ids()]))
        earlier_ids = tuple(item.checkpoint_id for item in tail.earlier)
        self._inventory.forget_other_checkpoints(kept_ids + earlier_ids)
        marker = (
            *(
                item.checkpoint_id
                for item in (*tail.commits, *tail.revoked)
                if item.level == "store"
            ),
            self._map.header.launch_id or "",
        )
        if self._flush_id is not None and self._flush_id not in kept_ids:  # It was abandoned.
            self._kept_in_store = self._flush_id = None
        if tail.flush is not None:
            self._flush_id = tail.flush.checkpoint_id
        if marker != self._kept_in_store and tail.leader == self._environment.leader:
            self._kept_in_store = marker
            kept_ids += earlier_ids
            self._environment.output.append(
                instructions.CollectGarbage(kept_ids, self._environment.create_epoch())
            )
