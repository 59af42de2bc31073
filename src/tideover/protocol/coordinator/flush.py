"""The store level: uploads a committed checkpoint in the background and records it again."""

import math

from msgspec.structs import replace

from tideover.protocol import history, intervals
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Members
from tideover.protocol.coordinator.store_reader import StoreReader
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.messages import CutLabel
from tideover.protocol.records import Commit

PRIOR_STORE_BYTES_PER_SECOND = 1e9
# A flush is abandoned after a bundle has had no holder for this many failure timeouts.
HOLDER_WAIT_TIMEOUTS = 2


class Flush:
    """Runs one flush at a time. The log names it, so a new coordinator continues it.

    Attributes:
        remaining: The digests of the flush's bundles that the store lacks. They stay pinned in the
            caches, even after a newer commit has retired their checkpoint.
        delays_cuts: Periodic checkpoints wait for the flush, since the caches cannot hold both.
    """

    def __init__(
        self,
        environment: Environment,
        members: Members,
        log: Log,
        inventory: Inventory,
        reader: StoreReader,
    ) -> None:
        self.remaining: dict[BundleKey, str] = {}
        self.delays_cuts = False
        self._environment = environment
        self._members = members
        self._log = log
        self._inventory = inventory
        self._reader = reader
        self._started_at = environment.now
        self._measured_seconds: float | None = None
        self._lost_share: float | None = None
        self._is_first_round = True
        self._is_timed = self._is_whole = False
        self._missing_since: float | None = None

    def get_interval(self) -> float:
        """Return the time between the starts of flushes."""
        parameters, newest = self._environment.parameters, self._log.tail.newest_commit
        seconds = self._measured_seconds
        if seconds is None:
            byte_count = newest.largest_group_bytes * parameters.group_count if newest else 0
            rate = parameters.flush_bytes_per_second or PRIOR_STORE_BYTES_PER_SECOND
            seconds = byte_count / rate
        return intervals.compute_store_interval(parameters, seconds, self._lost_share)

    def note_lost_share(self, share: float | None) -> None:
        """Use the measured share of a flush's duration that the steps lose."""
        self._lost_share = share

    def restart_interval(self, time: float) -> None:
        """Count the store interval from `time`."""
        self._started_at = time

    def is_behind(self) -> bool:
        """Return whether the newest commit is only in memory and can be uploaded."""
        newest = self._log.tail.newest_commit
        if newest is None or newest.level != "memory":
            return False
        remaining = self._find_remaining(newest)
        return not self._is_void(newest, remaining) and self._are_available(remaining)

    def update_flush(self, *, is_urgent: bool, is_last: bool, next_label: CutLabel | None) -> None:
        """Start, abandon or record a flush.

        Args:
            is_urgent: Start without waiting for the interval.
            is_last: No further commit will follow.
            next_label: That of the checkpoint that is being saved.
        """
        log = self._log
        newest = log.tail.newest_commit
        if log.flush is not None:
            self.remaining = self._find_remaining(log.flush)
            if self._must_abandon(log.flush, is_last=is_last):
                self._set_commit(None)
        # A new coordinator's own record must not delay it, or the running uploads are cancelled.
        is_newest_settled = log.pending is None or log.pending.kind in ("leader", "attempt")
        if log.flush is None and newest is not None and is_newest_settled:
            is_due = (
                is_urgent
                or is_last
                or (newest.stage == "return" and not log.may_return())
                or (
                    next_label is not None
                    and newest.stage != "return"
                    and self._must_retain(newest, next_label.is_boundary or next_label.is_final)
                )
                or self._environment.now - self._started_at >= self.get_interval()
            )
            # No record names a flush before a newer commit retires its checkpoint.
            is_begun = self._is_first_round and any(
                key[0] == newest.checkpoint_id
                for member in self._members.by_node.values()
                for key in (*member.uploading, *member.state.stored)
            )
            self._is_first_round = False
            # An evacuation uploads a commit without a flush, and then only its record is missing.
            is_begun |= all(
                self._inventory.is_stored((newest.checkpoint_id, group))
                for group in self._environment.groups
            )
            if (is_due or is_begun) and self.is_behind():
                self._set_commit(newest)
                self._started_at, self._is_timed = self._environment.now, not is_begun
                self._is_whole = len(self.remaining) == len(newest.digests)
                self._environment.output.append(history.PhaseStarted(phase="store_flush"))
        commit = log.flush
        if commit is not None and not self.remaining and not log.pending:
            if self._is_timed:
                self._measured_seconds = self._environment.now - self._started_at
                if self._is_whole:
                    log.note_upload(self._measured_seconds)
            self._set_commit(None)
            self.delays_cuts = False
            keep = self._environment.parameters.keep
            self._log.append(log.tail.with_commit(replace(commit, level="store"), keep))
        # The last flush may need the space in the store, and no other record would precede it.
        recorded = log.tail.flush
        is_abandoned = recorded is not None and recorded.checkpoint_id != log.get_pinned_id()
        if is_last and is_abandoned and not log.pending:
            log.append(log.tail.with_abandoned_flush())

    def cancel_flush(self) -> None:
        """Abandon the flush, if there is one."""
        self._set_commit(None)

    def restart_exclusively(self) -> None:
        """Start the next flush at once, and have periodic checkpoints wait for it."""
        self._started_at, self.delays_cuts = -math.inf, True

    def _set_commit(self, commit: Commit | None) -> None:
        self._log.set_flush(commit)
        self._missing_since = None
        self.remaining = self._find_remaining(commit) if commit else {}

    def _find_remaining(self, commit: Commit) -> dict[BundleKey, str]:
        return {
            key: digest
            for group, digest in enumerate(commit.digests)
            if not self._inventory.is_stored(key := (commit.checkpoint_id, group))
        }

    def _must_abandon(self, commit: Commit, *, is_last: bool) -> bool:
        tail = self._log.tail
        newest, stored = tail.newest_commit, tail.newest_store_commit
        if newest is None or commit.order > newest.order or self._is_void(commit, self.remaining):
            return True
        is_returning = newest.stage == "return" and commit.stage != "return"
        is_obsolete = is_returning or (stored is not None and stored.order >= commit.order)
        is_obsolete |= is_last and (
            newest.is_final or not self._must_retain(commit, newest.is_boundary)
        )
        return (is_obsolete and commit.checkpoint_id != newest.checkpoint_id) or self._is_lost()

    def _must_retain(self, commit: Commit, is_successor_boundary: bool) -> bool:
        """Only the store keeps a boundary beyond the next commit. A departure goes first."""
        is_departing = any(member.departure for member in self._members.by_node.values())
        return commit.is_boundary and not (is_successor_boundary or is_departing)

    def _is_lost(self) -> bool:
        """A missing bundle's holders may reconnect, or one may have uploaded it before its end."""
        if self._are_available(self.remaining):
            self._missing_since = None
            return False
        if self._missing_since is None:
            self._missing_since = self._environment.now
        if self._reader.scanned_since < self._missing_since:
            self._reader.request_scan()
            return False
        timeout = self._environment.parameters.failure_timeout_seconds
        return self._environment.now - self._missing_since > HOLDER_WAIT_TIMEOUTS * timeout

    def _is_void(self, commit: Commit, remaining: dict[BundleKey, str]) -> bool:
        revoked_ids = [revoked.checkpoint_id for revoked in self._log.tail.revoked]
        return commit.checkpoint_id in revoked_ids or any(
            map(self._inventory.is_corrupt_in_store, remaining)
        )

    def _are_available(self, bundles: dict[BundleKey, str]) -> bool:
        return all(self._inventory.is_available(*bundle) for bundle in bundles.items())
