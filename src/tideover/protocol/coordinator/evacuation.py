"""Chooses the checkpoint that gets the store's whole bandwidth when too few nodes stay."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Members
from tideover.protocol.coordinator.redundancy import MIN_COPY_COUNT
from tideover.protocol.messages import EvacuationOrder
from tideover.protocol.records import Commit
from tideover.protocol.takeover_policy import NOTICE_MARGIN

# An upload yields only to copies that fit this many times, since its last parts still delay them.
COPY_MARGIN = 2
# After this multiple of its measured time an upload is overdue, and delays no copy.
UPLOAD_MARGIN = 1.25
# The margin on the rate that the running upload shows.
OBSERVED_MARGIN = 1.05
# A final output of at most this share of the state's bytes hardly delays the state's upload.
SMALL_OUTPUT_SHARE = 0.05
# The notices of one event, and the messages that agree on its cut, arrive within this time.
NOTICE_SPREAD_SECONDS = 0.4


@dataclass(eq=False)
class Evacuation:
    """Two uploads at once could both miss a deadline that either would meet alone."""

    _environment: Environment
    _members: Members
    _log: Log
    _inventory: Inventory
    _costs: Costs
    _checkpoints: Checkpoints
    order: EvacuationOrder | None = None
    must_finish: bool = False  # No newer checkpoint may replace that of `order`.
    pauses_publication: bool = False
    defers_uploads: bool = False  # A hold may be about to replace the newest checkpoint.

    def adopt_order(self, order: EvacuationOrder | None) -> None:
        """Continue the evacuation of the coordinator that delegated its role."""
        self.order = order

    def update_order(self) -> EvacuationOrder | None:
        """Choose the newest checkpoint that fits into the notice, else the most complete."""
        members = self._members.by_node.values()
        seconds = min((member.deadline for member in members), default=0.0) - self._environment.now
        shares = self._find_unstored_shares() if self._needs_store(seconds) else {}
        if shares and self._yields_to_output(min(shares.values()), seconds):
            shares = {}
        self.pauses_publication = bool(shares) and self._are_copies_late(seconds)
        previous, self.order = self.order, None
        self.must_finish = (
            previous is not None
            and previous.checkpoint_id in shares
            and (
                self._is_worth_finishing(previous, seconds)
                or self._is_only_chance(previous, seconds)
            )
        )
        self.defers_uploads = bool(shares) and previous is None and self._may_await_hold(seconds)
        if not shares or self.defers_uploads:
            return None
        order = self._choose_checkpoint(shares, seconds, previous)
        is_needed = order.is_exclusive or self._costs.lacks_copy_targets
        is_exclusive = is_needed and seconds > order.due_seconds and self._are_copies_late(seconds)
        self.order = replace(order, is_exclusive=is_exclusive)
        return self.order

    def _choose_checkpoint(
        self, shares: dict[str, float], seconds: float, previous: EvacuationOrder | None
    ) -> EvacuationOrder:
        if previous and self.must_finish:
            return previous
        for checkpoint_id, share in shares.items():
            if previous and checkpoint_id == previous.checkpoint_id:
                return previous
            if (upload_seconds := share * self._log.upload_seconds) < seconds:
                return self._create_order(checkpoint_id, upload_seconds, seconds)
        return EvacuationOrder(min(shares, key=shares.__getitem__), math.inf)

    def _may_await_hold(self, seconds: float) -> bool:
        """The requests of a cancelled upload go on, and would share the store with the hold's."""
        log, costs, members = self._log, self._costs.highest, self._members.by_node.values()
        newest = log.tail.newest_commit
        if newest is None or newest.is_final or self._checkpoints.get_captured_hold():
            return False
        order = self._create_order(newest.checkpoint_id, self._estimate_next_upload(), seconds)
        if log.flush is not None or self._is_worth_finishing(order, seconds):
            return False
        cut_seconds = 2 * costs.step_seconds + costs.capture_seconds
        waits = [
            (self._environment.now - member.deadline + length, self._compute_max_delay(length))
            for member in members
            if (length := member.state.notice_seconds) and not member.is_quarantined
        ]
        return (
            bool(waits)
            and all(
                cut_seconds <= limit and age < min(limit, cut_seconds + NOTICE_SPREAD_SECONDS)
                for age, limit in waits
            )
            and not any(member.uploading for member in members)
        )

    def _compute_max_delay(self, notice_seconds: float) -> float:
        """Return how long uploads may await a hold, after which the commit's must still fit."""
        upload_seconds = self._estimate_next_upload()
        slack_seconds = notice_seconds - UPLOAD_MARGIN * upload_seconds
        return max(NOTICE_MARGIN * notice_seconds, min(upload_seconds, slack_seconds))

    @staticmethod
    def _create_order(checkpoint_id: str, upload_seconds: float, seconds: float) -> EvacuationOrder:
        due_seconds = seconds - UPLOAD_MARGIN * upload_seconds
        return EvacuationOrder(checkpoint_id, due_seconds if upload_seconds else math.inf)

    def _is_worth_finishing(self, order: EvacuationOrder, seconds: float) -> bool:
        """Return whether another upload fits after it, or the store is slower than measured."""
        next_seconds = self._costs.latency_seconds + UPLOAD_MARGIN * self._estimate_next_upload()
        return min(seconds, next_seconds) < order.due_seconds < math.inf

    def _is_only_chance(self, order: EvacuationOrder, seconds: float) -> bool:
        """Return whether `order` saves the newest commit, and nothing shows that an attempt fits.

        No earlier upload shows that if none was timed, or if the commit has grown since.
        """
        newest = self._log.tail.newest_commit
        if newest is None or newest.checkpoint_id != order.checkpoint_id:
            return False
        if not self._log.upload_seconds:
            return True
        is_grown = self._compute_growth_factor(sum(newest.group_bytes)) > UPLOAD_MARGIN
        return is_grown and OBSERVED_MARGIN * self._project_attempt_upload(newest) >= seconds

    def _project_attempt_upload(self, commit: Commit) -> float:
        """Return the attempt's upload time at the rate of `commit`'s, or infinity if unknown."""
        attempt = self._checkpoints.attempt
        times = [
            member.measurements.upload_seconds or math.inf
            for member in self._members.ordered
            for key in member.uploading
            if key[0] == commit.checkpoint_id
        ]
        if attempt is None or not attempt.is_captured or len(times) < len(commit.digests):
            return math.inf
        return max(times) * max(1.0, attempt.byte_count / max(1, sum(commit.group_bytes)))

    def _estimate_next_upload(self) -> float:
        """Return the seconds for a checkpoint of the newest commit's size."""
        newest = self._log.tail.newest_commit
        byte_count = sum(newest.group_bytes if newest else ())
        return self._compute_growth_factor(byte_count) * self._log.upload_seconds

    def _compute_growth_factor(self, byte_count: int) -> float:
        """Return `byte_count` over the size of the measured upload, but at least 1."""
        stored = self._log.tail.newest_store_commit
        return max(1.0, byte_count / (sum(stored.group_bytes if stored else ()) or math.inf))

    def _are_copies_late(self, seconds: float) -> bool:
        return COPY_MARGIN * self._costs.copy_seconds > seconds

    def _yields_to_output(self, share: float, seconds: float) -> bool:
        """The final state precedes only a large output, and only if it is needed and can fit."""
        record, attempt = self._log.pending or self._log.tail, self._checkpoints.attempt
        if attempt and attempt.is_output:
            output_bytes = attempt.byte_count
        elif record.output:
            output_bytes = sum(record.output.group_bytes)
        else:
            return False
        state_bytes = sum(record.newest_commit.group_bytes) if record.newest_commit else 0
        members = self._members.by_node.values()
        notice_seconds = max(member.state.notice_seconds or 0.0 for member in members)
        return (
            self._environment.parameters.skips_final_flush
            or not self._are_copies_late(seconds)
            or output_bytes <= SMALL_OUTPUT_SHARE * state_bytes
            or share * self._log.upload_seconds > notice_seconds
        )

    def _needs_store(self, seconds: float) -> bool:
        members = self._members.by_node.values()
        is_warned = any(member.state.notice_seconds for member in members)
        safe_count = sum(member.is_safe for member in members)
        # Copies to replacements that join late start from nothing, so the upload may go on.
        is_too_late = self.order is not None and self._are_copies_late(seconds)
        is_required = safe_count < MIN_COPY_COUNT or is_too_late
        return self._costs.lacks_copy_targets or (is_warned and is_required)

    def _find_unstored_shares(self) -> dict[str, float]:
        """Return what the store lacks, in units of the measured upload, newest checkpoint first."""
        log, attempt, inventory = self._log, self._checkpoints.attempt, self._inventory
        digests: dict[str, Sequence[str | None]] = {}
        byte_counts: dict[str, int] = {}
        if attempt and attempt.is_captured and not attempt.is_output:
            byte_counts[attempt.checkpoint_id] = attempt.byte_count
            digests[attempt.checkpoint_id] = [None] * len(self._environment.groups)
        newest_commits = (record.newest_commit for record in (log.pending, log.tail) if record)
        for commit in filter(None, (*newest_commits, log.flush)):
            digests[commit.checkpoint_id] = commit.digests
            byte_counts[commit.checkpoint_id] = sum(commit.group_bytes)
        shares = {}
        for checkpoint_id, items in digests.items():
            bundles = {(checkpoint_id, group): digest for group, digest in enumerate(items)}
            count = sum(not inventory.is_stored(key) for key in bundles)
            if count and all(
                inventory.is_available(key, digest) and not inventory.is_corrupt_in_store(key)
                for key, digest in bundles.items()
            ):
                growth_factor = self._compute_growth_factor(byte_counts[checkpoint_id])
                shares[checkpoint_id] = growth_factor * count / len(bundles)
        return shares
