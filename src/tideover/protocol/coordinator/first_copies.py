"""Schedules the *first copies*: those of bundles that only departing nodes hold.

Copies that share a link all end late, and a deadline can then take every one of them. So a node
sends one first copy at a time and receives one at a time, and each holder sends a different bundle.
See journal/bugs/bug-fleet-1-notice-to-both-holders.md.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Container, Sequence
from dataclasses import dataclass, field
from enum import IntEnum

from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.messages import FirstCopy

# A transfer may take this multiple of its measured time.
TRANSFER_MARGIN = 1.25
# After this multiple a copy is stuck on one of its links, and no longer keeps others off them.
OVERDUE_FACTOR = 3
# After this one it is repeated from another holder whose link is idle.
LATE_FACTOR = 1.5
# A commit's and a hold's copies take this many times as long as one on a link of three transfers.
SHARING_FACTOR = 6


class Priority(IntEnum):
    """A commit is confirmed as saved, and an attempt is not. The lowest value goes first."""

    DUE_COMMIT = 0  # No holder has time to spare.
    URGENT_ATTEMPT = 1
    COMMIT = 2
    ATTEMPT = 3
    FLUSH = 4


@dataclass
class Request:
    """A bundle that needs a first copy.

    Attributes:
        target_ids: The nodes that should hold it in the end, best first.
        is_load: Ranks on the only one of those nodes wait for it.
    """

    key: BundleKey
    digest: str | None
    holders: list[Member]
    target_ids: Sequence[str]
    is_load: bool = False


@dataclass(eq=False)
class FirstCopies:
    """Collects a round's requests, and then assigns the links.

    Attributes:
        copies: The copies that run. The other requests wait.
        stuck_copies: Overdue ones that go on beside a second copy to another node.
    """

    _environment: Environment
    _members: Members
    _log: Log
    _costs: Costs
    _takeovers: Takeovers
    requests: dict[BundleKey, Request] = field(default_factory=dict)
    copies: dict[BundleKey, FirstCopy] = field(default_factory=dict)
    stuck_copies: dict[BundleKey, FirstCopy] = field(default_factory=dict)
    _started_at: dict[FirstCopy, float] = field(default_factory=dict)
    _priorities: dict[BundleKey, Priority] = field(default_factory=dict)
    # The copy that has a node's link, by node id. A departing node sends, and a safe one receives.
    _link_users: dict[str, FirstCopy] = field(default_factory=dict)
    # Indexes of one round, without which its work would be quadratic in the requests.
    _previous_users: dict[str, FirstCopy] = field(default_factory=dict)  # By the target's id.
    _requests_by_holder: dict[Member, list[Request]] = field(default_factory=dict)
    _request_counts: Counter[str] = field(default_factory=Counter)  # By checkpoint id.
    _standby_groups: dict[str, int] = field(default_factory=dict)  # By node id.
    _idle_targets: dict[str, None] = field(default_factory=dict)  # Neither full nor slow, in order.
    _refused_keys: set[BundleKey] = field(default_factory=set)
    # The results of `_list_targets`, for each refused bundle and under None for all others.
    _fallback_targets: dict[BundleKey | None, list[str]] = field(default_factory=dict)

    def adopt_copies(self, copies: tuple[FirstCopy, ...]) -> None:
        """Continue the copies of the coordinator that delegated its role."""
        self.copies = {copy.key: copy for copy in copies}
        self._started_at = dict.fromkeys(copies, self._environment.now)

    def start_round(self) -> None:
        """Forget the requests."""
        self.requests = {}

    def add_request(self, request: Request) -> None:
        """Ask for a copy. A load replaces any other request for its bundle."""
        previous = self.requests.get(request.key)
        if previous is None or (request.is_load and not previous.is_load):
            self.requests[request.key] = request

    def assign_links(self, blocked_ids: Container[str]) -> None:
        """Set `copies`. None has its source among `blocked_ids`."""
        now, previous = self._environment.now, self.copies
        self.copies, self._link_users = {}, {}
        self._previous_users = {
            copy.target_id: copy
            for key, copy in previous.items()
            if key in self.requests and copy.source_id in self._members.by_node
        }
        self._priorities = {key: self._get_priority(item) for key, item in self.requests.items()}
        safe_members = self._members.list_safe() if self.requests else []
        self._index_requests(safe_members)
        for key, copy in previous.items():
            request = self.requests.get(key)
            if request and copy.source_id not in blocked_ids and self._may_continue(copy, request):
                self._add_copy(copy)
        self._update_stuck_copies(blocked_ids)
        for request in sorted(self.requests.values(), key=self._get_order):
            if request.key not in self.copies:
                self._start_copy(request, safe_members, blocked_ids)
        self._started_at = {copy: self._started_at.get(copy, now) for copy in self.copies.values()}

    def list_exclusive_copies(self) -> list[FirstCopy]:
        """Return the copies whose source has no time to share its link with anything else."""
        members, bundle_count = (
            self._members.by_node,
            SHARING_FACTOR * self._costs.first_copy_rounds,
        )
        return [
            copy
            for node_id, copy in self._link_users.items()
            if node_id == copy.source_id
            and self._priorities[copy.key] != Priority.FLUSH
            and not self._has_spare_time(members[node_id])
            and not self._can_send(members[node_id], bundle_count)
        ]

    def is_in_time(self, copy: FirstCopy, *, includes_queue: bool) -> bool:
        """Return whether the copy can end before its source's deadline, with the link to itself.

        With `includes_queue`, the other first copies of its checkpoint must fit too.
        """
        source, round_count = self._members.by_node[copy.source_id], 1
        if includes_queue:
            round_count = math.ceil(self._request_counts[copy.key[0]] / self._costs.target_count)
        seconds = round_count * self._costs.compute_first_copy_seconds(source)
        return self._started_at[copy] + seconds < source.deadline

    def list_base_holders(self, group: int) -> list[Member]:
        """Return the safe nodes that have the group's bundle of the newest commit."""
        newest = self._log.tail.newest_commit
        holders = self._members.list_holders((newest.checkpoint_id, group), None) if newest else []
        return [member for member in holders if member.is_safe]

    def is_link_used(self, node_id: str) -> bool:
        """Return whether the node sends or receives a first copy that is not overdue."""
        return node_id in self._link_users

    def _index_requests(self, safe_members: list[Member]) -> None:
        self._requests_by_holder = defaultdict(list)
        for request in self.requests.values():
            for member in request.holders:
                self._requests_by_holder[member].append(request)
        self._request_counts = Counter(key[0] for key in self.requests)
        self._standby_groups = {
            takeover.target.node_id: group for group, takeover in self._takeovers.by_group.items()
        }
        members = sorted(safe_members, key=lambda item: item.node_id in self._standby_groups)
        self._idle_targets = dict.fromkeys(
            member.node_id
            for member in members
            if not (member.state.refusals or self._costs.is_slow(member))
        )
        self._refused_keys = {item.key for member in members for item in member.state.refusals}
        self._fallback_targets = {}

    def _update_stuck_copies(self, blocked_ids: Container[str]) -> None:
        """Either end may be the slow one, so a commit's late copy is repeated, and not cancelled.

        An attempt's bundle has one source, whose link a second copy would only share.
        """
        self.stuck_copies = {
            key: copy
            for key, copy in self.stuck_copies.items()
            if key in self.requests
            and copy.source_id not in blocked_ids
            and self._may_continue(copy, self.requests[key])
        }
        for copy in self.stuck_copies.values():
            self._idle_targets.pop(copy.target_id, None)
        for key, copy in list(self.copies.items()) if self._idle_targets else ():
            request = self.requests[key]
            is_commit = self._priorities[key] in (Priority.DUE_COMMIT, Priority.COMMIT)
            if key in self.stuck_copies or request.is_load or not is_commit:
                continue
            has_idle_source = any(
                member.node_id != copy.source_id and not self.is_link_used(member.node_id)
                for member in request.holders
            )
            if self._is_overdue(copy, LATE_FACTOR if has_idle_source else OVERDUE_FACTOR):
                self.stuck_copies[key] = self.copies.pop(key)
                if self._link_users.get(copy.source_id) == copy:
                    del self._link_users[copy.source_id], self._link_users[copy.target_id]

    def _get_priority(self, request: Request) -> Priority:
        checkpoint_id = request.key[0]
        if checkpoint_id == self._log.get_pinned_id():
            return Priority.FLUSH
        if any(item.checkpoint_id == checkpoint_id for item in self._log.list_cached_commits()):
            has_time = any(map(self._has_spare_time, request.holders))
            return Priority.COMMIT if has_time else Priority.DUE_COMMIT
        is_urgent = any(member.is_urgent for member in request.holders)
        return Priority.URGENT_ATTEMPT if is_urgent else Priority.ATTEMPT

    def _get_order(self, request: Request) -> tuple[Priority, bool, int, float]:
        """A commit whose record is pending makes its predecessor needless."""
        newest = (self._log.pending or self._log.tail).newest_commit
        is_newest = newest is not None and newest.checkpoint_id == request.key[0]
        deadline = max(member.deadline for member in request.holders)
        return self._priorities[request.key], not is_newest, len(request.holders), deadline

    def _has_spare_time(self, member: Member) -> bool:
        """Return whether the member can send one more bundle before its last safe moment."""
        return member.slack_seconds > self._costs.compute_first_copy_latency(member)

    def _estimate_seconds(self, member: Member) -> float:
        return TRANSFER_MARGIN * self._costs.compute_first_copy_seconds(member)

    def _can_send(self, member: Member, bundle_count: float) -> bool:
        seconds = bundle_count * self._estimate_seconds(member)
        return self._environment.now + seconds < member.deadline

    def _may_continue(self, copy: FirstCopy, request: Request) -> bool:
        """A copy that changes an end starts again from its first byte."""
        environment, members = self._environment, self._members.by_node
        source, target = members.get(copy.source_id), members.get(copy.target_id)
        if source is None or source not in request.holders:
            return False
        if source.is_suspected and not all(item.is_suspected for item in request.holders):
            return False
        if target is None:  # A spare can find a new coordinator a little later.
            age_seconds = environment.now - environment.started_at
            return age_seconds < environment.parameters.heartbeat_seconds
        if not target.is_safe:
            return False
        if target.lacks_room(copy.key):  # It keeps trying if no other node may have room.
            return all(member.lacks_room(copy.key) for member in self._members.list_safe())
        # The ranks would wait for two transfers in a row.
        is_detour = request.is_load and copy.target_id not in request.target_ids
        transfer_count = self._costs.first_copy_rounds
        if is_detour and (user := self._previous_users.get(request.target_ids[0])):
            transfer_count += math.ceil(self._get_remaining_share(user))
        return not (is_detour and self._can_send(source, transfer_count))

    def _add_copy(self, copy: FirstCopy) -> None:
        """A copy to a full cache moves no bytes, so it takes no link."""
        self.copies[copy.key] = copy
        self._idle_targets.pop(copy.target_id, None)
        target = self._members.by_node.get(copy.target_id)
        if target is not None and target.state.refusals:
            return
        if not self._is_overdue(copy):
            self._link_users[copy.source_id] = self._link_users[copy.target_id] = copy

    def _is_overdue(self, copy: FirstCopy, factor: float = OVERDUE_FACTOR) -> bool:
        timeout = max(
            factor * self._estimate_seconds(self._members.by_node[copy.source_id]),
            self._environment.parameters.failure_timeout_seconds,
        )
        return self._get_elapsed_seconds(copy) >= timeout

    def _get_elapsed_seconds(self, copy: FirstCopy) -> float:
        return self._environment.now - self._started_at.get(copy, self._environment.now)

    def _start_copy(
        self, request: Request, safe_members: list[Member], blocked_ids: Container[str]
    ) -> None:
        sources = [
            member.node_id
            for member in self._list_sources(request)
            if member.node_id not in blocked_ids and self._may_take_link(request, member.node_id)
        ]
        target_id = self._choose_target(request, safe_members) if sources else None
        stuck = self.stuck_copies.get(request.key)
        if target_id is None or (stuck and stuck.target_id == target_id):
            return
        sources.sort(key=lambda node_id: stuck is not None and stuck.source_id == node_id)
        ends = (min(sources, key=self.is_link_used), target_id)
        for node_id in ends:
            if copy := self._link_users.get(node_id):
                del self._link_users[copy.source_id], self._link_users[copy.target_id]
                del self.copies[copy.key]
                if copy.target_id != target_id:
                    self._fallback_targets.clear()
        self._add_copy(FirstCopy(request.key, *ends))

    def _list_sources(self, request: Request) -> list[Member]:
        """Return the best holders. One that is short of time keeps its link for its own hold.

        So does one that has no time for this bundle and for those that it alone holds.
        """

        def get_rating(member: Member) -> tuple[bool, ...]:
            queued_count = sum(
                len(item.holders) == 1 and item.key not in self.copies and item is not request
                for item in self._requests_by_holder[member]
            )
            return (
                member.is_suspected,
                not self._can_send(member, 1 / TRANSFER_MARGIN),
                member.is_quarantined,
                not self._has_spare_time(member),
                queued_count > 0 and not self._can_send(member, queued_count + 1),
            )

        best_rating = min(map(get_rating, request.holders))
        return [member for member in request.holders if get_rating(member) == best_rating]

    def _choose_target(self, request: Request, safe_members: list[Member]) -> str | None:
        """Return the best node with a free link, or else one whose link the request may take."""
        if request.is_load and not (self._idle_targets and self._needs_detour(request)):
            (node_id,) = request.target_ids
        elif self._idle_targets:
            takeover = self._takeovers.by_group.get(request.key[1])
            node_ids = [*request.target_ids, next(iter(self._idle_targets))]
            node_ids += [takeover.target.node_id] if takeover else []
            node_ids += [member.node_id for member in self.list_base_holders(request.key[1])]
            idle_ids = [node_id for node_id in node_ids if node_id in self._idle_targets]
            node_id = self._sort_targets(request, idle_ids)[0]
        else:
            refused_key = request.key if request.key in self._refused_keys else None
            if refused_key not in self._fallback_targets:
                self._fallback_targets[refused_key] = self._list_targets(request, safe_members)
            node_ids = self._fallback_targets[refused_key]
            if not node_ids:
                return None
            node_id = node_ids[0]
        if not self._may_take_link(request, node_id):
            return None
        for node_ids in self._fallback_targets.values():
            if node_id in node_ids:
                node_ids.remove(node_id)
                node_ids.append(node_id)
        return node_id

    def _needs_detour(self, request: Request) -> bool:
        """Return whether a load cannot wait for the copy that has its target's link."""
        (node_id,) = request.target_ids
        if self._may_take_link(request, node_id):
            return False
        transfer_count = 1 + self._get_remaining_share(self._link_users[node_id])
        return not any(self._can_send(member, transfer_count) for member in request.holders)

    def _get_remaining_share(self, copy: FirstCopy) -> float:
        seconds = self._estimate_seconds(self._members.by_node[copy.source_id])
        return max(0.0, 1 - self._get_elapsed_seconds(copy) / seconds) if seconds else 0.0

    def _list_targets(self, request: Request, safe_members: list[Member]) -> list[str]:
        """Return the nodes that are neither full nor slow, if there are any, best first.

        Of those that receive a copy, the best loses least if that is cancelled.
        """
        ratings = {
            member.node_id: (member.lacks_room(request.key), self._costs.is_slow(member))
            for member in safe_members
        }
        best_rating = min(ratings.values(), default=None)
        used_ids = {copy.target_id for copy in self.copies.values()}

        def get_loss(node_id: str) -> tuple[bool, int, float]:
            if (copy := self._link_users.get(node_id)) is None:
                return False, node_id in used_ids, 0.0
            return True, -self._priorities[copy.key], self._get_elapsed_seconds(copy)

        node_ids = dict.fromkeys((*request.target_ids, *ratings))
        best_ids = [node_id for node_id in node_ids if ratings[node_id] == best_rating]
        return sorted(self._sort_targets(request, best_ids), key=get_loss)

    def _sort_targets(self, request: Request, node_ids: list[str]) -> list[str]:
        """A standby's link is for its own group, whose hold it would otherwise have to load.

        A node that has the group's commit needs only the changed pages of the hold.
        """
        is_attempt = self._priorities[request.key] in (Priority.URGENT_ATTEMPT, Priority.ATTEMPT)
        groups, group = self._standby_groups, request.key[1]
        base_ids = {member.node_id for member in self.list_base_holders(group) if is_attempt}
        return sorted(
            node_ids,
            key=lambda item: (groups.get(item) != group, item in groups, item not in base_ids),
        )

    def _may_take_link(self, request: Request, node_id: str) -> bool:
        """A flush's copy always yields. An attempt's yields to a commit that cannot wait for it."""
        copy = self._link_users.get(node_id)
        if copy is None:
            return True
        priority, user_priority = self._priorities[request.key], self._priorities[copy.key]
        if priority >= user_priority or user_priority == Priority.FLUSH:
            return priority < user_priority
        if priority != Priority.DUE_COMMIT:
            return False
        return not self._can_wait(request, self._get_remaining_share(copy))

    def _can_wait(self, request: Request, transfer_count: float) -> bool:
        """Return whether the bundle is still in time if it waits for `transfer_count` transfers.

        Some holders have no time left by then. The others must also send the waiting bundles of
        the same checkpoint that have no other source.
        """

        def list_remaining_holders(item: Request) -> list[Member]:
            return [member for member in item.holders if self._can_send(member, transfer_count + 1)]

        holders = list_remaining_holders(request)
        if not holders:
            return False
        holder_ids = {member.node_id for member in holders}
        requests = {item.key: item for node in holders for item in self._requests_by_holder[node]}
        queued_count = sum(
            {member.node_id for member in remaining} <= holder_ids
            for key, item in requests.items()
            if key[0] == request.key[0]
            and key not in self.copies
            and (remaining := list_remaining_holders(item))
        )
        round_count = max(self._costs.first_copy_rounds, math.ceil(queued_count / len(holders)))
        return any(self._can_send(member, transfer_count + round_count) for member in holders)
