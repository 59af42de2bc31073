"""Orders a second copy of a bundle whose copy is late, so that one slow path delays no commit.

Whichever copy ends first saves the bundle, and the other is cancelled. Both share the source's
link, so a hedge runs only while it can win. See journal/replication-tail.md.
"""

import itertools
import math
import statistics
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from tideover.protocol.coordinator.checkpoint import Attempt, Checkpoints
from tideover.protocol.coordinator.costs import SLOW_TRANSFER_FACTOR, Costs, get_remaining_seconds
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
# A hedge moves a whole bundle, and gets half of its source's link if the late copy has as much.
HEDGE_TIME_FACTOR = 2
# A hedge that loses has only shared its source's link, so its group gets none for this long.
BACKOFF_ATTEMPT_COUNT = 8


class _Links(NamedTuple):
    """The safe nodes that fetch each bundle, and those that fetch none.

    `candidates` has the idle ones for a source's failure domain and a worst `get_partner_order`.
    """

    receivers: dict[BundleKey, list[Member]]
    idle_members: dict[Member, None]
    candidates: dict[tuple[str, tuple[bool, bool]], dict[Member, None]]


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
    _withdrawn_groups: set[int] = field(default_factory=set)
    _uploaded_groups: set[int] = field(default_factory=set)  # The store is their hedge's target.
    _late_ids: dict[int, list[str]] = field(default_factory=dict)
    _first_attempt_counts: dict[int, int] = field(default_factory=dict)
    _links: _Links | None = None  # Of one round, whose work would otherwise be quadratic.

    def order_copies(self, attempt: Attempt, unsaved_groups: list[int]) -> None:
        """Call after the round's other copies are ordered."""
        if attempt is not self._attempt:
            self._attempt, self._median_seconds, self._target_ids = attempt, None, {}
            self._late_ids, self._median_bytes, self._are_all_late = {}, None, False
            self._attempt_count += 1
            self._withdrawn_groups.clear()
            self._uploaded_groups.clear()
        self._links = None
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
            if not (group in self._target_ids or (is_late and is_allowed)):
                continue
            if is_waiting or self._can_win(attempt, group):
                self._order_copy(attempt, group)
            elif self._target_ids.pop(group, None):
                self._withdrawn_groups.add(group)
                del self._late_ids[group]

    def list_slow_sources(self) -> list[Member]:
        """Return the nodes whose bundle has reached neither its partner nor its hedge's target."""
        attempt = self._attempt
        if attempt is None or attempt is not self._checkpoints.attempt:
            return []
        is_store_usable = not any(item.state.is_store_unreachable for item in self._members.ordered)
        uploaded_groups = sorted(self._uploaded_groups) if is_store_usable else []
        holders = (
            self._members.list_holders((attempt.checkpoint_id, group), None)
            for group in (*self._target_ids, *uploaded_groups)
            if self._is_late(attempt, group, SLOW_TRANSFER_FACTOR)
        )
        return [members[0] for members in holders if len(members) == 1 and members[0].is_safe]

    def _can_win(self, attempt: Attempt, group: int) -> bool:
        """Return whether a hedge may end before the late copy. That may have no rate."""
        key, members = (attempt.checkpoint_id, group), self._members
        self._links = links = self._links or self._index_links()
        copies = members.get_copies(key)
        late_targets = [member for member in links.receivers[key] if member not in copies]
        late_times = (get_remaining_seconds(item, key) or math.inf for item in late_targets)
        late_seconds = max(late_times, default=math.inf)
        if target := members.by_node.get(self._target_ids.get(group, "")):
            return (get_remaining_seconds(target, key) or 0.0) <= late_seconds
        if group in self._withdrawn_groups:
            return late_seconds == math.inf
        whole_seconds = self._costs.median_latency_seconds * self._get_size_factor(attempt, group)
        return late_seconds > HEDGE_TIME_FACTOR * whole_seconds

    def _get_size_factor(self, attempt: Attempt, group: int) -> float:
        if self._median_bytes is None:
            byte_counts = (item.byte_count for item in attempt.summaries.values())
            self._median_bytes = max(1, statistics.median_low(byte_counts))
        return max(1.0, attempt.summaries[group].byte_count / self._median_bytes)

    def _is_late(self, attempt: Attempt, group: int, factor: float) -> bool:
        """Return whether the copy has taken `factor` times the median, for the bundle's size."""
        if attempt.captured_at is None or self._median_seconds is None:
            return False
        size_factor = self._get_size_factor(attempt, group)
        min_seconds = self._median_seconds + self._environment.parameters.heartbeat_seconds
        seconds = max(min_seconds, factor * size_factor * self._median_seconds)
        return self._environment.now - attempt.captured_at >= seconds

    def _close_hedges(self, attempt: Attempt, unsaved_groups: list[int]) -> None:
        self._uploaded_groups.intersection_update(unsaved_groups)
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
        elif self._needs_store(attempt):
            self._uploaded_groups.add(group)
            self._transfers.upload(key, attempt.digests.get(group))

    def _needs_store(self, attempt: Attempt) -> bool:
        """Return whether the copies are very late, and no further node could take one."""
        parameters = self._environment.parameters
        seconds = self._environment.now - (attempt.captured_at or attempt.started_at)
        is_late = self._loss_bound.is_waiting or seconds > LATE_SHARE * parameters.max_loss_seconds
        return is_late and len(self._members.list_safe()) <= parameters.replica_count

    def _index_links(self) -> _Links:
        links, hedge_ids = (
            _Links(defaultdict(list), {}, {}),
            set(self._target_ids.values()),
        )
        for member in self._members.list_safe():
            keys = self._transfers.fetches.get(member.node_id, ())
            for key in keys:
                links.receivers[key].append(member)
            if not (keys or member.node_id in hedge_ids):
                links.idle_members[member] = None
        return links

    def _choose_target(self, key: BundleKey) -> str | None:
        """Return a node with an idle link, in as good a failure domain as the late copy's."""
        self._links = links = self._links or self._index_links()
        copies = self._members.get_copies(key)
        late_targets = [member for member in links.receivers[key] if member not in copies]
        if not (copies and late_targets and all(member.is_safe for member in copies)):
            return None
        domain = next(iter(copies)).node.failure_domain
        worst_order = max(
            get_partner_order(domain, item.node.failure_domain) for item in late_targets
        )
        if (domain, worst_order) not in links.candidates:
            links.candidates[domain, worst_order] = {
                member: None
                for member in links.idle_members
                if get_partner_order(domain, member.node.failure_domain) <= worst_order
            }
        candidates = links.candidates[domain, worst_order]
        if count := len(candidates) - sum(member in candidates for member in copies):
            idle = itertools.filterfalse(copies.__contains__, candidates)
            target = next(itertools.islice(idle, key[1] % count, None))
            for members in (links.idle_members, *links.candidates.values()):
                members.pop(target, None)
        elif self._loss_bound.is_waiting:  # Any copy is better than none.
            fetches, excluded = self._transfers.fetches, {*copies, *late_targets}
            others = [member for member in self._members.list_safe() if member not in excluded]
            if not others:
                return None
            target = min(others, key=lambda member: len(fetches.get(member.node_id, ())))
        else:
            return None
        self._late_ids[key[1]] = [member.node_id for member in late_targets]
        return target.node_id
