"""Schedules the *repairs*: the further copies of bundles that have lost a holder, or soon will.

Repairs that share a link all end late. In a burst of notices a node would then collect more sole
copies than it can send in its own notice. So it then sends one repair at a time, and receives one.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.first_copies import OVERDUE_FACTOR, TRANSFER_MARGIN
from tideover.protocol.coordinator.membership import Member
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.identifiers import BundleKey


@dataclass
class Repair:
    """A copy of `key` to `target`, from one of `holders`, which are in the order of preference.

    With `is_awaited`, a recovery waits for the commit of its checkpoint.
    """

    key: BundleKey
    digest: str | None
    holders: list[Member]
    target: Member
    is_awaited: bool


@dataclass(eq=False)
class Repairs:
    """Collects a round's requests, and then assigns the links."""

    _environment: Environment
    _costs: Costs
    _takeovers: Takeovers
    requests: list[Repair] = field(default_factory=list)
    # The source and the start time of each running repair, by its bundle and its target.
    _running: dict[tuple[BundleKey, Member], tuple[Member, float]] = field(default_factory=dict)

    _burst_end_time: float = -math.inf

    @property
    def is_burst(self) -> bool:
        """Whether several nodes have recently had notices at once."""
        return self._environment.now <= self._burst_end_time

    def start_round(self, notice_count: int) -> None:
        """Forget the requests."""
        self.requests = []
        if notice_count > 1:
            self._burst_end_time = self._environment.now + self._costs.load_timeout_seconds

    def assign_links(
        self, blocked_ids: set[str], can_receive: Callable[[Repair], bool]
    ) -> list[tuple[Repair, Member]]:
        """Return the repairs that run, with their sources. None of those is among `blocked_ids`."""
        now, previous, self._running = self._environment.now, self._running, {}
        requests = list(filter(can_receive, self.requests))
        blocked_ids = blocked_ids | self._takeovers.list_departing_source_ids()
        requests.sort(
            key=lambda item: (
                (item.key, item.target) not in previous,
                not item.is_awaited,
                len(item.holders),
            )
        )
        timeout = max(
            OVERDUE_FACTOR * self._costs.median_latency_seconds,
            self._environment.parameters.failure_timeout_seconds,
        )
        senders: set[Member] = set()
        receivers: set[Member] = set()
        repairs = []
        for request in requests:
            subject = (request.key, request.target)
            holders = [item for item in request.holders if not item.is_suspected] or request.holders
            holders = [item for item in holders if item.node_id not in blocked_ids]
            source, start_time = previous.get(subject, (None, now))
            if (
                source
                and not source.is_safe
                and self._costs.is_fetch_slow(request.target, request.key)
            ):
                holders = [
                    item for item in holders if item.is_safe and item not in senders
                ] or holders
            if source not in holders:
                sources = [item for item in holders if item not in senders and self._has_time(item)]
                if not sources or request.target in receivers:
                    continue
                # A safe holder keeps its link for the bundles that it alone has.
                source = min(sources, key=lambda item: (item.is_quarantined, item.is_safe))
                start_time = now
            assert source is not None
            self._running[subject] = (source, start_time)
            repairs.append((request, source))
            if now - start_time < timeout and not request.target.state.refusals:
                senders.add(source)
                receivers.add(request.target)
        return repairs

    def _has_time(self, source: Member) -> bool:
        if source.is_safe:
            return True
        seconds = TRANSFER_MARGIN * self._costs.compute_first_copy_seconds(source)
        return self._environment.now + seconds < source.deadline
