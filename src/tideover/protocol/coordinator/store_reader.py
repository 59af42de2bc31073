"""The coordinator's reads of the store: the log's tail, and on request a scan of everything."""

import math
from collections.abc import Collection

from tideover.protocol import events, instructions
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.liveness import HeartbeatTracker
from tideover.protocol.records import Commit, EarlierCommit
from tideover.protocol.status import UnsavedWork


class StoreReader:
    """Keeps one read in flight. A *scan* also reads all heartbeats and lists the stored bundles.

    Attributes:
        scanned_since: When the last completed scan was issued.
        earlier_commits: The answers to `request_earlier_commit`, by checkpoint id.
        unsaved_work: What the previous coordinator wrote last; None before the first answer.
        woke_at: When this process last continued after a suspension.
    """

    def __init__(self, environment: Environment) -> None:
        self.heartbeats = HeartbeatTracker(environment.parameters.failure_timeout_seconds)
        self.scanned_since = self.woke_at = -math.inf
        self.earlier_commits: dict[str, Commit | None] = {}
        self.unsaved_work: UnsavedWork | None = None
        self._requested_earlier: EarlierCommit | None = None
        self._environment = environment
        self._read: instructions.ReadStore | None = None
        self._issued_at = self._log_read_since = -math.inf
        self._needs_scan = False

    @property
    def is_store_unreachable(self) -> bool:
        """Whether a read has had no answer for a whole failure timeout."""
        timeout = self._environment.parameters.failure_timeout_seconds
        return self._read is not None and self._environment.now - self._issued_at > timeout

    @property
    def is_tail_stale(self) -> bool:
        """Whether the log has not been read since this process's last suspension."""
        return self._log_read_since < self.woke_at

    def note_pause(self, now: float) -> None:
        """This process was suspended, and may have been deposed meanwhile."""
        self.woke_at = now

    def request_scan(self) -> None:
        """Make the next read a scan."""
        self._needs_scan = True

    def request_earlier_commit(self, earlier: EarlierCommit) -> None:
        """Have the next read add the whole commit to `earlier_commits`."""
        self._requested_earlier = earlier

    def start_due_read(self, checkpoint_ids: Collection[str]) -> None:
        """Read the store: on request, and periodically to learn whether this leader is deposed."""
        environment, is_scan = self._environment, self._needs_scan
        parameters = environment.parameters
        period = parameters.heartbeat_seconds if is_scan else parameters.failure_timeout_seconds / 2
        is_due = environment.now - self._issued_at >= period or self.is_tail_stale
        # A recovery under a new coordinator may be waiting to learn which bundles are stored.
        is_first = is_scan and self.scanned_since == -math.inf
        if self._read is None and (is_due or is_first or self._requested_earlier):
            self._read = instructions.ReadStore(
                environment.create_id(),
                None if is_scan else (),
                tuple(checkpoint_ids) if is_scan else (),
                earlier=self._requested_earlier,
                reads_unsaved_work=self.unsaved_work is None,
            )
            self._issued_at, self._needs_scan = environment.now, False
            environment.output.append(self._read)

    def finish_read(self, event: events.StoreRead) -> bool:
        """Apply the store's answer. Return whether it answers the read in flight."""
        if self._read is None or event.read_id != self._read.read_id:
            return False
        if self._read.node_ids is None:
            self.scanned_since = self._issued_at
            self.heartbeats.observe(event.heartbeats, self._environment.now)
        if self._read.reads_unsaved_work:
            self.unsaved_work = event.unsaved_work or UnsavedWork()
        if earlier := self._read.earlier:
            self.earlier_commits[earlier.checkpoint_id] = event.earlier_commit
            self._requested_earlier = None
        self._read, self._log_read_since = None, self._issued_at
        return True
