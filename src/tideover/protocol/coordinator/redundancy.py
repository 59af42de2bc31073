"""The rule of P1: when a bundle counts as saved."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.identifiers import BundleKey

MIN_COPY_COUNT = 2


def is_replicated(safe_copy_count: int, safe_node_count: int, replica_count: int) -> bool:
    """Return whether the copies on nodes suffice: two, and more as far as there are nodes."""
    return safe_copy_count >= max(MIN_COPY_COUNT, min(replica_count, safe_node_count))


@dataclass(eq=False)
class Redundancy:
    """Applies `is_replicated` to the members' reports.

    Attributes:
        safe_members: As of `refresh_members`.
    """

    _members: Members
    _inventory: Inventory
    _replica_count: int
    safe_members: list[Member] = field(default_factory=list)
    # The bundles that have enough safe copies, until a copy or a safe node is gone.
    _replicated: set[tuple[BundleKey, str | None]] = field(default_factory=set)
    _loss_version: int = 0
    # Per checkpoint, the groups that were not saved at the last look. They shrink likewise.
    _unsaved_groups: dict[str, list[int]] = field(default_factory=dict)

    def refresh_members(self) -> None:
        """Take account of the nodes and the copies that are gone."""
        safe_members = self._members.list_safe()
        loss_version = self._members.loss_version + self._inventory.loss_version
        if (safe_members, loss_version) != (self.safe_members, self._loss_version):
            self._replicated.clear()
            self._unsaved_groups.clear()
        self.safe_members, self._loss_version = safe_members, loss_version

    def list_unsaved_groups(self, checkpoint_id: str, digests: Sequence[str | None]) -> list[int]:
        """Return the groups whose bundle is not saved. The work is proportional to their number."""
        groups = self._unsaved_groups.get(checkpoint_id, range(len(digests)))
        unsaved = [
            item for item in groups if not self.is_saved((checkpoint_id, item), digests[item])
        ]
        self._unsaved_groups[checkpoint_id] = unsaved
        return unsaved

    def is_saved_with_departing(
        self, key: BundleKey, digest: str | None, min_slack_seconds: float, min_deadline: float
    ) -> bool:
        """Return whether the bundle is replicated if departing holders count.

        Those with `min_slack_seconds` count like safe ones. Of the others, one counts if it stays
        beyond `min_deadline`.
        """
        holders = [
            item for item in self._members.list_holders(key, digest) if not item.is_quarantined
        ]
        late_holders = [item for item in holders if item.slack_seconds < min_slack_seconds]
        copy_count = len(holders) - len(late_holders)
        copy_count += any(member.deadline > min_deadline for member in late_holders)
        safe_node_count = len(self.safe_members)
        return safe_node_count >= MIN_COPY_COUNT and is_replicated(
            copy_count, safe_node_count, self._replica_count
        )

    def is_saved(self, key: BundleKey, digest: str | None) -> bool:
        """Return whether the bundle is in the store, or replicated without any departing node."""
        if (key, digest) in self._replicated or self._inventory.is_stored(key):
            return True
        copy_count = sum(member.is_safe for member in self._members.list_holders(key, digest))
        if is_replicated(copy_count, len(self.safe_members), self._replica_count):
            self._replicated.add((key, digest))
            return True
        return False
