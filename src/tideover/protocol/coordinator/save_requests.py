"""The user's requests for a fresh checkpoint in the store."""

from tideover.protocol.coordinator.checkpoints import Checkpoints
from tideover.protocol.coordinator.context import Context
from tideover.protocol.coordinator.rank_map import RankMap
from tideover.protocol.identifiers import NO_EPOCH, Epoch, parse_epoch
from tideover.protocol.records import Commit
from tideover.protocol.status import SaveProgress


class SaveRequests:
    """A request is an epoch, which its client repeats to every coordinator until it is fulfilled.

    A commit is fresh if its cut began after that epoch, or if no rank has work beyond it.
    """

    def __init__(self, context: Context, rank_map: RankMap, checkpoints: Checkpoints) -> None:
        self._context = context
        self._map = rank_map
        self._checkpoints = checkpoints
        self._epoch: Epoch | None = None

    def add(self, epoch: Epoch | None, *, has_adopted: bool) -> SaveProgress:
        """Start a request if `epoch` is None, or continue it. Return its progress."""
        epoch = epoch or self._context.create_epoch()
        stored = self._context.log.tail.newest_store_commit
        if has_adopted and stored is not None and self._is_fresh(stored, epoch):
            steps = [item.interrupted_step for item in self._map.list_instances() if item]
            return SaveProgress(epoch, stored.step, max(steps, default=0))
        self._epoch = max(self._epoch or NO_EPOCH, epoch)
        return SaveProgress(epoch, None)

    def needs_checkpoint(self) -> bool:
        """Return whether a request waits for a commit."""
        newest = self._context.log.tail.newest_commit
        return self._epoch is not None and not self._is_fresh(newest, self._epoch)

    def needs_flush(self) -> bool:
        """Return whether a request waits for the newest commit's flush. Forget a fulfilled one."""
        if self._epoch and self._is_fresh(self._context.log.tail.newest_store_commit, self._epoch):
            self._epoch = None
        return self._epoch is not None and not self.needs_checkpoint()

    def _is_fresh(self, commit: Commit | None, epoch: Epoch) -> bool:
        if commit is None:
            return False
        if commit.is_final or parse_epoch(commit.checkpoint_id) > epoch:
            return True
        log, checkpoints = self._context.log, self._checkpoints
        if commit != log.tail.newest_commit or log.pending or checkpoints.attempt:
            return False
        hold = checkpoints.get_captured_hold()
        is_held_at_commit = hold is not None and hold.checkpoint_id == commit.checkpoint_id
        return is_held_at_commit or self._map.header.state != "running"
