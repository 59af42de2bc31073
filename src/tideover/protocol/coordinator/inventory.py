"""Where the bundles are: in the store, as far as it is known, and on the members."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Members
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.messages import NodeState


@dataclass(eq=False)
class Inventory:
    """Remembers what nodes report about the store, also after they are gone.

    Attributes:
        unusable_ids: Checkpoints that refer to output data of which no valid copy is left.
        loss_version: Rises when a copy in the store turns out to be corrupt.
    """

    _members: Members
    _log: Log
    unusable_ids: set[str] = field(default_factory=set)
    loss_version: int = 0
    _kept_ids: Collection[str] = ()
    _stored: set[BundleKey] = field(default_factory=set)
    _corrupt_in_store: set[BundleKey] = field(default_factory=set)

    def is_stored(self, key: BundleKey) -> bool:
        """Return whether the store has a copy of the bundle that is not known to be corrupt."""
        if key in self._corrupt_in_store:
            return False
        return key in self._stored or key[0] in self._log.stored_ids

    def is_corrupt_in_store(self, key: BundleKey) -> bool:
        """Return whether the store's copy of the bundle failed verification."""
        return key in self._corrupt_in_store

    def is_available(self, key: BundleKey, digest: str | None) -> bool:
        """Return whether a member or the store has the bundle, or a member is producing it."""
        for held in self._members.get_copies(key).values():
            if digest is None or held in (None, digest):
                return True
        return self.is_stored(key)

    def lacks_safe_copy(self, key: BundleKey) -> bool:
        """Return whether neither the store nor a safe member has the bundle, or is producing it."""
        is_held = any(member.is_safe for member in self._members.get_copies(key))
        return not (is_held or self.is_stored(key))

    def note_stored(self, keys: Iterable[BundleKey]) -> None:
        """Apply a listing of the store."""
        self._stored.update(keys)

    def note_node_state(self, state: NodeState) -> None:
        """Apply a member's report."""
        self._stored.update(state.stored)
        self.loss_version += not self._corrupt_in_store.issuperset(state.corrupt_in_store)
        self._corrupt_in_store.update(state.corrupt_in_store)
        self.unusable_ids.update(state.unusable_ids)

    def forget_other_checkpoints(self, checkpoint_ids: Collection[str]) -> None:
        """Bound the memory of store contents."""
        if checkpoint_ids == self._kept_ids:
            return
        self._kept_ids = checkpoint_ids
        self._stored = {key for key in self._stored if key[0] in checkpoint_ids}
        self._corrupt_in_store = {key for key in self._corrupt_in_store if key[0] in checkpoint_ids}
        self.unusable_ids.intersection_update(checkpoint_ids)
