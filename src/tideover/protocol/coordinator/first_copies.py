"""Schedules the *first copies*: those of bundles that only departing nodes hold.

Copies that share a link all end late, and a deadline can then take every one of them. So a node
sends one first copy at a time and receives one at a time, and each holder sends a different bundle.
See journal/bugs/bug-fleet-1-notice-to-both-holders.md.
"""

import math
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
    """

    _environment: Environment
    _members: Members
    _log: Log
    _costs: Costs
    _takeovers: Takeovers
    requests: dict[BundleKey, Request] = field(default_factory=dict)
    copies: dict[BundleKey, FirstCopy] = field(default_factory=dict)
    _started_at: dict[FirstCopy, float] = field(default_factory=dict)
    _priorities: dict[BundleKey, Priority] = field(default_factory=dict)
    # The copy that has a node's link, by node id. A departing node sends, and a safe one receives.
    _link_users: dict[str, FirstCopy] = field(default_factory=dict)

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
        self._priorities = {key: self._get_priority(item) for key, item in self.requests.items()}
        for key, copy in previous.items():
            request = self.requests.get(key)
            if request and copy.source_id not in blocked_ids and self._may_continue(copy, request):
                self._add_copy(copy)
        safe_members = self._members.list_safe() if self.requests else []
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
            bundle_count = sum(key[0] == copy.key[0] for key in self.requests)
            round_count = math.ceil(bundle_count / self._costs.target_count)
        seconds = round_count * self._costs.compute_first_copy_seconds(source)
        return self._started_at[copy] + seconds < source.deadline

    def is_link_used(self, node_id: str) -> bool:
        """Return whether the node sends or receives a first copy that is not overdue."""
        return node_id in self._link_users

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
        return not (is_detour and self._can_send(source, self._costs.first_copy_rounds))

    def _add_copy(self, copy: FirstCopy) -> None:
        """A copy to a full cache moves no bytes, so it takes no link."""
        self.copies[copy.key] = copy
        target = self._members.by_node.get(copy.target_id)
        if target is not None and target.state.refusals:
            return
        timeout = max(
            OVERDUE_FACTOR * self._estimate_seconds(self._members.by_node[copy.source_id]),
            self._environment.parameters.failure_timeout_seconds,
        )
        if self._get_elapsed_seconds(copy) < timeout:
            self._link_users[copy.source_id] = self._link_users[copy.target_id] = copy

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
        targets = [
            node_id
            for node_id in (self._list_targets(request, safe_members) if sources else ())
            if self._may_take_link(request, node_id)
        ]
        if not targets:
            return
        ends = (min(sources, key=self.is_link_used), min(targets, key=self.is_link_used))
        for node_id in ends:
            if copy := self._link_users.get(node_id):
                del self._link_users[copy.source_id], self._link_users[copy.target_id]
                del self.copies[copy.key]
        self._add_copy(FirstCopy(request.key, *ends))

    def _list_sources(self, request: Request) -> list[Member]:
        """Return the best holders. One that is short of time keeps its link for its own hold.

        So does one that has no time for this bundle and for those that it alone holds.
        """

        def get_rating(member: Member) -> tuple[bool, ...]:
            queued_count = sum(
                item.holders == [member] and key not in self.copies and item is not request
                for key, item in self.requests.items()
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

    def _list_targets(self, request: Request, safe_members: list[Member]) -> list[str]:
        """Return the nodes that are neither full nor slow, if there are any, best first."""
        if request.is_load:
            return list(request.target_ids)
        ratings = {
            member.node_id: (member.lacks_room(request.key), self._costs.is_slow(member))
            for member in safe_members
        }
        best_rating = min(ratings.values(), default=None)
        used_ids = {copy.target_id for copy in self.copies.values()}
        standby_groups = {
            takeover.target.node_id: group for group, takeover in self._takeovers.by_group.items()
        }
        # A standby's link is for its own group's hold, which it would otherwise have to load.
        is_attempt = self._priorities[request.key] in (Priority.URGENT_ATTEMPT, Priority.ATTEMPT)
        own_group = request.key[1] if is_attempt else -1
        return sorted(
            (item for item in (*request.target_ids, *ratings) if ratings[item] == best_rating),
            key=lambda item: (
                item in used_ids,
                standby_groups.get(item) != own_group,
                item in standby_groups,
            ),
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
        seconds = self._estimate_seconds(self._members.by_node[copy.source_id])
        remaining_share = max(0.0, 1 - self._get_elapsed_seconds(copy) / seconds) if seconds else 0
        return not self._can_wait(request, remaining_share)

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
        queued_count = sum(
            {member.node_id for member in remaining} <= holder_ids
            for key, item in self.requests.items()
            if key[0] == request.key[0]
            and key not in self.copies
            and (remaining := list_remaining_holders(item))
        )
        round_count = max(self._costs.first_copy_rounds, math.ceil(queued_count / len(holders)))
        return any(self._can_send(member, transfer_count + round_count) for member in holders)
