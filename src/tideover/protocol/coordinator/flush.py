"""The store level: uploads a committed checkpoint in the background and records it again."""

from msgspec.structs import replace

from tideover.protocol import history, intervals
from tideover.protocol.coordinator.context import Context
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.records import Commit

PRIOR_STORE_BYTES_PER_SECOND = 1e9


class Flush:
    """Runs one flush at a time.

    Attributes:
        commit: The checkpoint that is being uploaded. Its bundles stay pinned in the caches, even
            after a newer commit has retired it.
    """

    def __init__(self, context: Context) -> None:
        self.commit: Commit | None = None
        self.started_at = context.now
        self._context = context
        self._measured_seconds: float | None = None

    def get_interval(self) -> float:
        """Return the time between the starts of flushes."""
        parameters, newest = self._context.parameters, self._context.log.tail.newest_commit
        seconds = self._measured_seconds
        if seconds is None:
            byte_count = newest.largest_group_bytes * parameters.group_count if newest else 0
            rate = parameters.flush_bytes_per_second or PRIOR_STORE_BYTES_PER_SECOND
            seconds = byte_count / rate
        return intervals.compute_store_interval(parameters, seconds)

    def is_behind(self) -> bool:
        """Return whether the newest commit is only in memory and can be uploaded."""
        newest = self._context.log.tail.newest_commit
        return newest is not None and newest.level == "memory" and self._is_possible(newest)

    def list_bundles(self) -> list[tuple[BundleKey, str | None]]:
        """Return the keys and digests of the pinned bundles."""
        commit = self.commit
        if commit is None:
            return []
        return [((commit.checkpoint_id, group), item) for group, item in enumerate(commit.digests)]

    def advance(self, *, is_urgent: bool, is_last: bool) -> None:
        """Start, abandon or record a flush.

        Args:
            is_urgent: Start without waiting for the interval.
            is_last: No further commit will follow.
        """
        context = self._context
        tail = context.log.tail
        newest = tail.newest_commit
        if self.commit is not None:
            is_superseded = is_last and self.commit != newest
            stored = tail.newest_store_commit
            is_obsolete = (
                stored is not None and stored.step >= self.commit.step and self.commit != newest
            )
            is_revoked = newest is None or self.commit.step > newest.step
            if is_superseded or is_obsolete or is_revoked or not self._is_possible(self.commit):
                self.commit = None
        is_due = is_urgent or is_last or context.now - self.started_at >= self.get_interval()
        if self.commit is None and is_due and not context.log.pending and self.is_behind():
            self.commit, self.started_at = newest, context.now
            context.output.append(history.PhaseStarted(phase="store_flush"))
        if self.commit is None or context.log.pending:
            return
        if all(context.is_stored(key) for key, _ in self.list_bundles()):
            self._measured_seconds = context.now - self.started_at
            context.append(tail.with_commit(replace(self.commit, level="store")))
            self.commit = None

    def _is_possible(self, commit: Commit) -> bool:
        context = self._context
        revoked_ids = [revoked.checkpoint_id for revoked in context.log.tail.revoked]
        return commit.checkpoint_id not in revoked_ids and all(
            context.is_available((commit.checkpoint_id, group), digest)
            and not context.is_corrupt_in_store((commit.checkpoint_id, group))
            for group, digest in enumerate(commit.digests)
        )
