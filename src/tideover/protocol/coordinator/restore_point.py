"""Chooses the commit to restore, and revokes commits of which a piece is lost."""

from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Member
from tideover.protocol.coordinator.store_reader import StoreReader
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.records import Commit, Record
from tideover.protocol.status import UnsavedWork

# A holder that has only gone silent is awaited for this share of the running time that a revocation
# would undo, up to this share of `max_loss_seconds`. See journal/silent-holders.md.
SILENT_WAIT_SHARE = 0.25
MAX_SILENT_WAIT_SHARE = 0.5


class RestorePoint:
    """The newest unrevoked commit, once it is certain and every bundle of it is available.

    Attributes:
        uploader_ids: For each missing bundle, a holder that reaches the store but not this node.
    """

    def __init__(
        self,
        environment: Environment,
        log: Log,
        inventory: Inventory,
        reader: StoreReader,
        *,
        are_holders_gone: bool,
    ) -> None:
        self.uploader_ids: dict[BundleKey, str] = {}
        self._environment = environment
        self._log = log
        self._inventory = inventory
        self._reader = reader
        # After a stop record no node of the earlier run is left, so waiting for one is useless.
        self._abandoned_ids = set(log.list_referenced_ids() if are_holders_gone else ())
        # Since when each bundle is missing: by the clock, and in time spent watching heartbeats.
        self._missing_since: dict[BundleKey, tuple[float, float]] = {}
        self._silent_ids: set[str] = set()  # The lost nodes that may return.

    @property
    def unsaved_work(self) -> UnsavedWork | None:
        """What the previous coordinator's commits lacked; None until the store has answered."""
        return self._reader.unsaved_work

    def note_removal(self, member: Member) -> None:
        """`member` is lost or evicted. It may only be paused, unless it is known to be ending."""
        if member.is_safe and not (member.has_exited or member.is_closed):
            self._silent_ids.add(member.node_id)

    def is_settled(self, *, is_awaited: bool) -> bool:
        """Return whether the log's newest commit, or the absence of any, may be acted on.

        Args:
            is_awaited: Nothing else keeps the job from running or ending. The timeout for the
                holders of a missing bundle runs only then, since they may return until then.
        """
        pending, commit = self._log.pending, self._log.tail.newest_commit
        if pending is not None and _get_id(pending.newest_commit) != _get_id(commit):
            return False
        if commit is None:
            self.uploader_ids = {}
            return True
        missing_groups = [
            group
            for group, digest in enumerate(commit.digests)
            if not self._inventory.is_available((commit.checkpoint_id, group), digest)
        ]
        self._assign_uploaders([(commit.checkpoint_id, group) for group in missing_groups])
        is_unusable = commit.checkpoint_id in self._inventory.unusable_ids
        if not missing_groups and not is_unusable:
            self._missing_since.clear()
            # From now on, nodes of this run hold copies of it.
            self._abandoned_ids.discard(commit.checkpoint_id)
            return True
        if not (is_awaited or is_unusable or commit.checkpoint_id in self._abandoned_ids):
            self._missing_since.clear()
            self._reader.request_scan()
        elif pending is None and (is_unusable or self._is_lost(commit, missing_groups)):
            self._revoke(commit, missing_groups)
        return False

    def _assign_uploaders(self, keys: list[BundleKey]) -> None:
        """A partition may last, and the store is then the only path. An uploader keeps its task."""
        previous, self.uploader_ids, missing_keys = self.uploader_ids, {}, set(keys)
        for heartbeat in self._reader.heartbeats.list_alive() if keys else ():
            for key in heartbeat.bundles if heartbeat.is_cut_off else ():
                is_kept = previous.get(key) == heartbeat.node_id
                if key in missing_keys and (is_kept or key not in self.uploader_ids):
                    self.uploader_ids[key] = heartbeat.node_id

    def _is_lost(self, commit: Commit, missing_groups: list[int]) -> bool:
        timeout = self._environment.parameters.failure_timeout_seconds
        watched_seconds = self._reader.heartbeats.watched_seconds
        keys = [(commit.checkpoint_id, group) for group in missing_groups]
        self._missing_since = {
            key: self._missing_since.get(key, (self._environment.now, watched_seconds))
            for key in keys
        }
        self._reader.request_scan()
        wait_seconds = 0 if commit.checkpoint_id in self._abandoned_ids else 2 * timeout
        holder_ids = (commit.holders[group] for group in missing_groups)
        if commit.level == "memory" and all(map(self._silent_ids.intersection, holder_ids)):
            wait_seconds = max(wait_seconds, self._compute_silent_wait(commit))
        # A holder that is cut off but still writes heartbeats will be back, or upload the bundle.
        announced_keys = {
            key for heartbeat in self._reader.heartbeats.list_alive() for key in heartbeat.bundles
        }
        return any(
            key not in announced_keys
            and self._reader.scanned_since >= since
            and watched_seconds - watched_since >= wait_seconds
            for key, (since, watched_since) in self._missing_since.items()
        )

    def _compute_silent_wait(self, commit: Commit) -> float:
        fallback = self._log.tail.with_revocation(self._find_complete_flush()).newest_commit
        seconds = commit.observed_seconds - (fallback.observed_seconds if fallback else 0.0)
        max_seconds = MAX_SILENT_WAIT_SHARE * self._environment.parameters.max_loss_seconds
        return min(SILENT_WAIT_SHARE * seconds, max_seconds)

    def _create_revocation(self, commit: Commit) -> Record | None:
        """Return None during the read of a checkpoint of `--keep` that may be the fallback."""
        tail = self._log.tail
        record = tail.with_revocation(self._find_complete_flush())
        min_step = record.newest_commit.step if record.newest_commit else 0
        for item in tail.earlier:
            is_usable = item.checkpoint_id not in self._inventory.unusable_ids
            if not (is_usable and min_step <= item.step <= commit.step):
                continue
            if item.checkpoint_id not in self._reader.earlier_commits:
                self._reader.request_earlier_commit(item)
                return None
            earlier = self._reader.earlier_commits[item.checkpoint_id]
            if earlier and earlier.order < commit.order:
                is_newer = all(other.order < earlier.order for other in record.commits)
                return tail.with_revocation(earlier) if is_newer else record
        return record

    def _find_complete_flush(self) -> Commit | None:
        """Return the retired commit that is being flushed, unless one of its bundles is lost."""
        log, flush = self._log, self._log.tail.flush
        if flush is None or flush.checkpoint_id != log.get_pinned_id():
            return None
        is_complete = flush.checkpoint_id not in map(_get_id, log.tail.revoked) and all(
            self._inventory.is_available((flush.checkpoint_id, group), digest)
            for group, digest in enumerate(flush.digests)
        )
        return flush if is_complete else None

    def _revoke(self, commit: Commit, missing_groups: list[int]) -> None:
        if (record := self._create_revocation(commit)) is None:
            return
        lost_part = "its output files"
        if missing_groups:
            ranges = [
                f"{ranks[0]}-{ranks[-1]}" if len(ranks) > 1 else str(ranks[0])
                for ranks in map(self._environment.parameters.list_ranks, missing_groups)
            ]
            lost_part = f"ranks {', '.join(ranges[:8])}{', ...' if ranges[8:] else ''}"
        fallback, reason = record.newest_commit, f"no valid copy is left for {lost_part}"
        if fallback or not self._environment.parameters.has_origin:
            reason += f"; the job continues from step {fallback.step if fallback else 0}"
        self._environment.report_problem(f"revoking the checkpoint of step {commit.step}: {reason}")
        self._log.append(record)


def _get_id(commit: Commit | None) -> str | None:
    return commit.checkpoint_id if commit else None
