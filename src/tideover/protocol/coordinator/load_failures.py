"""Tells a node that cannot load a group from a checkpoint that no node can load."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from tideover.protocol.coordinator.membership import Member
from tideover.protocol.messages import Failure

# The checkpoint is at fault only after it has failed on this many nodes.
MIN_NODE_COUNT = 3
# A signal from outside explains one crash on each node.
MAX_CRASH_COUNT = 2


@dataclass(eq=False)
class LoadFailures:
    """The failed loads of one group since it last ran in a new instance.

    Attributes:
        routed_id: The group's routed instance at the last failure.
    """

    started_at: float
    routed_id: str = ""
    _counts: Counter[str] = field(default_factory=Counter)  # By node id.
    _unsuitable_ids: set[str] = field(default_factory=set)

    @property
    def node_count(self) -> int:
        """The number of nodes that cannot load the group."""
        return len(self._unsuitable_ids)

    def record_failure(self, node_id: str, failure: Failure, routed_id: str) -> bool:
        """Return whether another attempt on that node is useless."""
        self.routed_id = routed_id
        self._counts[node_id] += 1
        if failure.kind == "error" or self._counts[node_id] >= MAX_CRASH_COUNT:
            self._unsuitable_ids.add(node_id)
        return node_id in self._unsuitable_ids

    def is_exhausted(self, spares: Iterable[Member]) -> bool:
        """Each spare from before the first failure is tried, but not each of their replacements."""
        return self.node_count >= MIN_NODE_COUNT and not any(
            spare.joined_at <= self.started_at and spare.node_id not in self._unsuitable_ids
            for spare in spares
        )
