"""The job's measured costs, and the times that follow from them."""

import math
import statistics
from collections import deque
from dataclasses import dataclass, field

from msgspec.structs import replace

from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.messages import Measurements
from tideover.protocol.parameters import Parameters
from tideover.protocol.takeover_policy import (
    compute_burst_margin,
    compute_commit_latency,
    compute_safety_margin,
    compute_store_margin,
)

# A member is slow if its last transfer took more than this multiple of the members' median.
SLOW_TRANSFER_FACTOR = 2

# The phases of a cut, for each of which the coordinator waits for all groups.
CUT_ROUND_TRIP_COUNT = 4


def get_remaining_seconds(member: Member, key: BundleKey) -> float | None:
    """Return the projected time of the member's fetch of `key`, if a current report has one."""
    return None if member.is_suspected else dict(member.measurements.fetch_times).get(key)


@dataclass(eq=False)
class Costs:
    """Estimates as of the start of the round.

    Attributes:
        highest: The highest costs that the members measured.
        lowest_transfer_seconds: The shortest transfer time that a member measured.
        target_count: The safe nodes that are not slow, but at least 1.
        first_copy_rounds: How many bundles of departing nodes each of those has to receive.
        copy_seconds: The time until the safe nodes have received those bundles.
        lacks_copy_targets: No node is safe, or too few to receive those bundles within the notice.
        late_standby_ids: The nodes whose load has outlasted a switch, during the current notices.
    """

    _parameters: Parameters
    _members: Members
    _log: Log
    highest: Measurements = field(default_factory=Measurements)
    lowest_transfer_seconds: float = 0.0
    target_count: int = 1
    first_copy_rounds: int = 1
    copy_seconds: float = 0.0
    lacks_copy_targets: bool = False
    late_standby_ids: set[str] = field(default_factory=set)
    _has_full_cache: bool = False  # One has refused a bundle during the current notices.
    _commit_copy_count: int = 0  # The most first copies that a commit has needed meanwhile.
    # The times from the last checkpoints' captures until they had all their copies.
    _replication_times: deque[float] = field(default_factory=lambda: deque(maxlen=3))
    _attempt_seconds: float = 0.0  # Likewise for the attempt, so far.
    _notice_count: int = 0
    _round_trip_seconds: float = 0.0
    _median_transfer_seconds: float = 0.0
    _target_transfer_seconds: float = 0.0
    _slow_ids: set[str] = field(default_factory=set)

    @property
    def latency_seconds(self) -> float:
        """The expected time from the start of a cut until its pieces are on other nodes."""
        return compute_commit_latency(self.highest)

    @property
    def median_latency_seconds(self) -> float:
        """As `latency_seconds`, for a node with the median transfer time."""
        seconds = self._median_transfer_seconds
        return compute_commit_latency(replace(self.highest, transfer_seconds=seconds))

    @property
    def transfer_timeout_seconds(self) -> float:
        """The time after which a checkpoint's copies count as stuck."""
        return 2 * self.latency_seconds + self._parameters.heartbeat_seconds

    @property
    def load_timeout_seconds(self) -> float:
        """The time after which a standby's fetch and load, behind another copy, count as stuck."""
        return 2 * self.transfer_timeout_seconds + self._parameters.failure_timeout_seconds

    @property
    def early_end_seconds(self) -> float:
        """The longest time by which a node with ranks has preceded its deadline in this run."""
        return self._log.early_end_seconds

    @property
    def replication_seconds(self) -> float:
        """The longest time that a recent checkpoint has waited for its slowest copy."""
        return max(self._replication_times, default=0.0)

    def note_replication(self, seconds: float) -> None:
        """A checkpoint has had all its copies `seconds` after its capture."""
        self._replication_times.append(seconds)

    def note_attempt_wait(self, seconds: float) -> None:
        """The attempt lacks copies `seconds` after its capture; 0 if there is no such attempt."""
        self._attempt_seconds = seconds

    def note_early_end(self, seconds: float) -> None:
        """A warned node has been lost with its ranks, `seconds` before its deadline."""
        self._log.note_early_end(seconds)

    def note_round_trip(self, seconds: float) -> None:
        """All groups have answered an order after `seconds`. Over a heartbeat is a node's stall."""
        self._round_trip_seconds = min(seconds, self._parameters.heartbeat_seconds)

    def update_estimates(self) -> None:
        """Derive the costs and the capacity for copies from the members' reports."""
        members = self._members.by_node.values()
        self.highest = self._members.get_highest_costs()
        times = [seconds for item in members if (seconds := item.measurements.transfer_seconds)]
        self._median_transfer_seconds = statistics.median_high(times) if times else 0.0
        self.lowest_transfer_seconds = min(times, default=0.0)
        safe_members = [member for member in members if member.departure is None]
        target_times = [member.measurements.transfer_seconds for member in safe_members]
        max_seconds = SLOW_TRANSFER_FACTOR * self._median_transfer_seconds
        targets = [seconds for seconds in target_times if seconds <= max_seconds] or target_times
        warned_count = sum(len(member.instances) for member in members if member.departure)
        if not any(member.instances for member in members):  # The ranks have ended.
            warned_count = sum(bool(item.state.bundles) for item in members if item.departure)
        costs = (member.measurements for member in members if member.departure)
        grown_times = [item.transfer_seconds for item in costs if item.has_grown]
        self.target_count = max(1, len(targets))
        self.first_copy_rounds = max(1, math.ceil(warned_count / len(targets))) if targets else 1
        self._target_transfer_seconds = max([self._median_transfer_seconds, *targets, *grown_times])
        notice_seconds = min(
            filter(None, (item.state.notice_seconds for item in members)), default=math.inf
        )
        self._notice_count = sum(
            bool(item.state.notice_seconds and item.instances) for item in members
        )
        if len(safe_members) == len(members):
            self.late_standby_ids.clear()
        self._has_full_cache = notice_seconds < math.inf and (
            self._has_full_cache or any(member.state.refusals for member in safe_members)
        )
        # The copies of the newest commit precede those of the hold.
        self._count_commit_copies(has_departures=len(safe_members) < len(members))
        commit_rounds = math.ceil(self._commit_copy_count / self.target_count)
        round_count = self.first_copy_rounds + max(1, min(commit_rounds, self.first_copy_rounds))
        copy_seconds = round_count * self._target_transfer_seconds
        self.copy_seconds = copy_seconds if targets else math.inf
        self.lacks_copy_targets = not targets or (
            self.first_copy_rounds > 1 and copy_seconds > notice_seconds
        )

    def _count_commit_copies(self, *, has_departures: bool) -> None:
        newest = (self._log.pending or self._log.tail).newest_commit
        if newest is None or not has_departures:
            self._commit_copy_count = 0
            return
        keys = ((newest.checkpoint_id, group) for group in range(len(newest.digests)))
        count = sum(not any(item.is_safe for item in self._members.get_copies(key)) for key in keys)
        self._commit_copy_count = max(self._commit_copy_count, count)

    def is_slow(self, member: Member) -> bool:
        """Return whether the member's link is too slow for the copies of a departing node."""
        max_seconds = SLOW_TRANSFER_FACTOR * self._median_transfer_seconds
        is_noted = member.node_id in self._slow_ids or member.node_id in self.late_standby_ids
        return member.measurements.transfer_seconds > max_seconds or is_noted

    def is_fetch_slow(self, member: Member, key: BundleKey) -> bool:
        """Return whether the rest of the member's fetch takes far longer than a usual whole one."""
        seconds = get_remaining_seconds(member, key) or 0.0
        return seconds > SLOW_TRANSFER_FACTOR * self.median_latency_seconds

    def note_slow_nodes(self, node_ids: set[str]) -> None:
        """These nodes lost to a hedge in the last checkpoint, so they have measured no time."""
        self._slow_ids = node_ids

    def get_node_costs(self, member: Member) -> Measurements:
        """Return `highest`, with the transfer time that the holders of its bundles measured.

        The members' median stands in for a holder that has measured none.
        """
        newest = self._log.tail.newest_commit
        seconds = [
            holder.measurements.transfer_seconds or self._median_transfer_seconds
            for instance in (member.state.instances if newest else ())
            if newest
            for holder in self._members.get_copies((newest.checkpoint_id, instance.group))
            if holder is not member
        ]
        if not seconds:
            return self.highest
        own_seconds = member.measurements.transfer_seconds
        return replace(self.highest, transfer_seconds=max(own_seconds, *seconds))

    def compute_first_copy_seconds(self, member: Member) -> float:
        """Return the time in which the member sends a bundle to any target."""
        return max(self.get_node_costs(member).transfer_seconds, self._target_transfer_seconds)

    def compute_first_copy_latency(self, member: Member) -> float:
        """Return the time from the start of a cut until the member's bundle is on any target."""
        seconds = self.compute_first_copy_seconds(member)
        return compute_commit_latency(replace(self.highest, transfer_seconds=seconds))

    def compute_margin(self, member: Member) -> float:
        """Return the time from the member's last safe moment to its deadline."""
        latency_seconds = compute_commit_latency(self.get_node_costs(member))
        notice_seconds = member.state.notice_seconds or 0.0
        min_seconds = 0.0
        if self.lacks_copy_targets:
            min_seconds = compute_store_margin(notice_seconds, self._parameters.max_loss_seconds)
            latency_seconds += self._log.upload_seconds or min_seconds
        elif self._has_full_cache:
            # A refusal is reported after one retry, and then starts an upload.
            latency_seconds += self._parameters.heartbeat_seconds + self._log.upload_seconds
        if self._notice_count > 1:
            seconds = max(self.replication_seconds, self._attempt_seconds)
            min_seconds = max(min_seconds, compute_burst_margin(seconds, notice_seconds))
        margin_seconds = compute_safety_margin(
            latency_seconds,
            self.first_copy_rounds,
            notice_seconds,
            self.compute_first_copy_latency(member),
        )
        return max(margin_seconds + CUT_ROUND_TRIP_COUNT * self._round_trip_seconds, min_seconds)
