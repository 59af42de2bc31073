"""Orders a second copy of a bundle whose copy is late, so that one slow path delays no commit.

Whichever copy ends first saves the bundle, and the other is cancelled. See
journal/checkpoint-cost.md.
"""

import statistics
from dataclasses import dataclass, field

from tideover.protocol.coordinator.checkpoint import Attempt, Checkpoints
from tideover.protocol.coordinator.costs import SLOW_TRANSFER_FACTOR, Costs
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.loss_bound import LossBound
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.transfers import Transfers
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.placement import get_partner_order

# A copy is late after this multiple of the time in which half of the attempt's copies ended.
LATE_FACTOR = 1.25
# With no such time, it is late after this share of `max_loss_seconds`.
LATE_SHARE = 0.25
# A hedge that loses has only shared its source's link, so its group gets none for this long.
BACKOFF_ATTEMPT_COUNT = 8


@dataclass(eq=False)
class Hedges:
    """The second copies of the current attempt."""

    _environment: Environment
    _members: Members
    _costs: Costs
    _checkpoints: Checkpoints
    _transfers: Transfers
    _loss_bound: LossBound
    _attempt: Attempt | None = None
    _attempt_count: int = 0
    _median_seconds: float | None = None
    _median_bytes: int | None = None
    _are_all_late: bool = False
    _target_ids: dict[int, str] = field(default_factory=dict)
    _late_ids: dict[int, list[str]] = field(default_factory=dict)
    _first_attempt_counts: dict[int, int] = field(default_factory=dict)

    def order_copies(self, attempt: Attempt, unsaved_groups: list[int]) -> None:
        """Call after the round's other copies are ordered."""
        if attempt is not self._attempt:
            self._attempt, self._median_seconds, self._target_ids = attempt, None, {}
            self._late_ids, self._median_bytes, self._are_all_late = {}, None, False
            self._attempt_count += 1
        self._close_hedges(attempt, unsaved_groups)
        if attempt.captured_at is None or not unsaved_groups:
            return
        parameters, is_waiting = self._environment.parameters, self._loss_bound.is_waiting
        elapsed_seconds = self._environment.now - attempt.captured_at
        is_half_saved = 2 * len(unsaved_groups) <= len(attempt.summaries)
        if is_half_saved and self._median_seconds is None:
            self._median_seconds = elapsed_seconds
        # In a small job, one slow link delays most of the copies.
        self._are_all_late |= (
            not is_half_saved
            and len(unsaved_groups) < 2 * parameters.replica_count
            and (is_waiting or elapsed_seconds > LATE_SHARE * parameters.max_loss_seconds)
            and elapsed_seconds > SLOW_TRANSFER_FACTOR * self._costs.lowest_transfer_seconds
        )
        for group in unsaved_groups:
            is_late = self._are_all_late or self._is_late(attempt, group, LATE_FACTOR)
            is_allowed = self._attempt_count >= self._first_attempt_counts.get(group, 0)
            is_allowed |= is_waiting and is_half_saved
            if group in self._target_ids or (is_late and is_allowed):
                self._order_copy(attempt, group)

    def list_slow_sources(self) -> list[Member]:
        """Return the nodes whose bundle has reached neither its partner nor its hedge's target."""
        attempt = self._attempt
        if attempt is None or attempt is not self._checkpoints.attempt:
            return []
        holders = (
            self._members.list_holders((attempt.checkpoint_id, group), None)
            for group in self._target_ids
            if self._is_late(attempt, group, SLOW_TRANSFER_FACTOR)
        )
        return [members[0] for members in holders if len(members) == 1 and members[0].is_safe]

    def _is_late(self, attempt: Attempt, group: int, factor: float) -> bool:
        """Return whether the copy has taken `factor` times the median, for the bundle's size."""
        if attempt.captured_at is None or self._median_seconds is None:
            return False
        if self._median_bytes is None:
            byte_counts = (item.byte_count for item in attempt.summaries.values())
            self._median_bytes = max(1, statistics.median_low(byte_counts))
        size_factor = max(1.0, attempt.summaries[group].byte_count / self._median_bytes)
        min_seconds = self._median_seconds + self._environment.parameters.heartbeat_seconds
        seconds = max(min_seconds, factor * size_factor * self._median_seconds)
        return self._environment.now - attempt.captured_at >= seconds

    def _close_hedges(self, attempt: Attempt, unsaved_groups: list[int]) -> None:
        for group in sorted(self._target_ids.keys() - unsaved_groups):
            target_id = self._target_ids.pop(group)
            holders = self._members.list_holders((attempt.checkpoint_id, group), None)
            if all(member.node_id != target_id for member in holders):
                self._first_attempt_counts[group] = self._attempt_count + 1 + BACKOFF_ATTEMPT_COUNT
                del self._late_ids[group]
        if not unsaved_groups:
            self._costs.note_slow_nodes({item for ids in self._late_ids.values() for item in ids})

    def _order_copy(self, attempt: Attempt, group: int) -> None:
        key = (attempt.checkpoint_id, group)
        target = self._members.by_node.get(self._target_ids.get(group, ""))
        target_id = target.node_id if target and target.is_safe else self._choose_target(key)
        if target_id is not None:
            self._target_ids[group] = target_id
            self._transfers.fetch(target_id, key, attempt.digests.get(group))

    def _choose_target(self, key: BundleKey) -> str | None:
        """Return a node with an idle link, in as good a failure domain as the late copy's."""
        copies, fetches = self._members.get_copies(key), self._transfers.fetches
        others = [member for member in self._members.list_safe() if member not in copies]
        late_targets = [member for member in others if key in fetches.get(member.node_id, ())]
        if not (copies and late_targets and all(member.is_safe for member in copies)):
            return None
        late_ids = [member.node_id for member in late_targets]
        domain = next(iter(copies)).node.failure_domain
        worst_order = max(
            get_partner_order(domain, item.node.failure_domain) for item in late_targets
        )
        candidates = [
            member.node_id
            for member in others
            if not (fetches.get(member.node_id) or member.node_id in self._target_ids.values())
            and get_partner_order(domain, member.node.failure_domain) <= worst_order
        ]
        if not candidates and self._loss_bound.is_waiting:  # Any copy is better than none.
            others = [member for member in others if member not in late_targets]
            others.sort(key=lambda member: len(fetches.get(member.node_id, ())))
            candidates = [member.node_id for member in others[:1]]
        if not candidates:
            return None
        self._late_ids[key[1]] = late_ids
        return candidates[key[1] % len(candidates)]
