"""Chooses the checkpoint that gets the store's whole bandwidth when too few nodes stay."""

from collections.abc import Sequence
from dataclasses import dataclass

from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Members
from tideover.protocol.coordinator.redundancy import MIN_COPY_COUNT


@dataclass(eq=False)
class Evacuation:
    """Two uploads at once could both miss a deadline that either would meet alone."""

    _environment: Environment
    _members: Members
    _log: Log
    _inventory: Inventory
    _costs: Costs
    _checkpoints: Checkpoints
    _chosen_id: str | None = None

    def choose_checkpoint(self) -> str | None:
        """Return the newest that fits into the notice, else the most complete. None allows all."""
        members = self._members.by_node.values()
        shares = self._find_unstored_shares() if self._needs_store() else {}
        seconds = min((member.deadline for member in members), default=0.0) if shares else 0.0
        seconds -= self._environment.now
        previous_id = self._chosen_id
        fallback_id = min(shares, key=shares.__getitem__, default=None)
        self._chosen_id = next(
            (
                checkpoint_id
                for checkpoint_id, share in shares.items()
                if checkpoint_id == previous_id or share * self._log.upload_seconds < seconds
            ),
            fallback_id,
        )
        return self._chosen_id

    def _needs_store(self) -> bool:
        members = self._members.by_node.values()
        is_warned = any(member.state.notice_seconds for member in members)
        safe_count = sum(member.is_safe for member in members)
        return self._costs.lacks_copy_targets or (is_warned and safe_count < MIN_COPY_COUNT)

    def _find_unstored_shares(self) -> dict[str, float]:
        """Return the share of the bundles that the store lacks, by checkpoint, newest first."""
        log, attempt, inventory = self._log, self._checkpoints.attempt, self._inventory
        if (log.pending or log.tail).output or (attempt and attempt.is_output):
            return {}
        digests: dict[str, Sequence[str | None]] = {}
        if attempt and attempt.is_captured:
            digests[attempt.checkpoint_id] = [None] * len(self._environment.groups)
        for commit in filter(None, (*log.list_cached_commits(), log.flush)):
            digests[commit.checkpoint_id] = commit.digests
        shares = {}
        for checkpoint_id, items in digests.items():
            bundles = {(checkpoint_id, group): digest for group, digest in enumerate(items)}
            count = sum(not inventory.is_stored(key) for key in bundles)
            if count and all(
                inventory.is_available(key, digest) and not inventory.is_corrupt_in_store(key)
                for key, digest in bundles.items()
            ):
                shares[checkpoint_id] = count / len(bundles)
        return shares
