"""The user's requests for a fresh checkpoint in the store."""

from dataclasses import dataclass

from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.recovery import Recovery
from tideover.protocol.identifiers import NO_EPOCH, Epoch, parse_epoch
from tideover.protocol.records import Commit
from tideover.protocol.status import SaveProgress


@dataclass(eq=False)
class SaveRequests:
    """A request is an epoch, which its client repeats to every coordinator until it is fulfilled.

    A commit is fresh if its cut began after that epoch, or if no rank has work beyond it. It must
    also include the steps that a rollback has undone.
    """

    _environment: Environment
    _log: Log
    _map: RankMap
    _checkpoints: Checkpoints
    _recovery: Recovery
    _epoch: Epoch | None = None
    _requested_step: int = 0
    _requested_collective_count: int = 0
    _has_discarded_steps: bool = False

    def add_request(
        self,
        epoch: Epoch | None,
        required_step: int,
        *,
        counts_collectives: bool,
        has_adopted: bool,
    ) -> SaveProgress:
        """Start a request if `epoch` is None, or continue it. Return its progress."""
        epoch = epoch or self._environment.create_epoch()
        if counts_collectives:
            self._requested_collective_count = max(self._requested_collective_count, required_step)
        else:
            self._requested_step = max(self._requested_step, required_step)
        stored, stored_step = self._log.tail.newest_store_commit, None
        if has_adopted and stored is not None and self._is_fresh(stored, epoch):
            stored_step = stored.step
        else:
            self._epoch = max(self._epoch or NO_EPOCH, epoch)
        return SaveProgress(epoch, stored_step, self._required_step, self._map.get_job_step())

    def needs_checkpoint(self) -> bool:
        """Return whether a request waits for a commit, and a cut would fulfil it."""
        return (
            self._epoch is not None
            and not self._is_fresh(self._log.tail.newest_commit, self._epoch)
            and self._map.get_job_step() >= self._required_step
        )

    def needs_flush(self) -> bool:
        """Return whether a request waits for the newest commit's flush. Forget a fulfilled one."""
        tail = self._log.tail
        if self._epoch and self._is_fresh(tail.newest_store_commit, self._epoch):
            self._epoch = None
        return self._epoch is not None and self._is_fresh(tail.newest_commit, self._epoch)

    def note_stop_without_hold(self) -> None:
        """The ranks end in a recovery, perhaps before they have reported their interrupted step."""
        commit = self._log.tail.newest_commit
        if commit is not None and not self._recovery.is_first_start:
            self._has_discarded_steps = self._has_unreported_steps(commit)

    def has_unsaved_steps(self) -> bool:
        """Return whether the ended ranks may have computed steps beyond the newest commit."""
        commit = self._log.tail.newest_commit
        if commit is None or commit.is_final:
            return commit is None
        return self._has_discarded_steps or commit.step < self._recovery.interrupted_step

    @property
    def _required_step(self) -> int:
        collective_count = 0 if self._map.get_stage() else self._requested_collective_count
        return max(collective_count, self._requested_step, self._recovery.interrupted_step)

    def _is_fresh(self, commit: Commit | None, epoch: Epoch) -> bool:
        if commit is None or (commit.step < self._required_step and not commit.is_final):
            return False
        if commit.is_final or parse_epoch(commit.checkpoint_id) > epoch:
            return True
        log, checkpoints = self._log, self._checkpoints
        if commit != log.tail.newest_commit or log.pending or checkpoints.attempt:
            return False
        hold = checkpoints.get_captured_hold()
        is_held_at_commit = hold is not None and hold.checkpoint_id == commit.checkpoint_id
        is_stepping = self._map.header.state == "running"
        return is_held_at_commit or not (is_stepping or self._has_unreported_steps(commit))

    def _has_unreported_steps(self, commit: Commit) -> bool:
        """A survivor reports the step at which it was interrupted only after its load."""
        positions = (commit.checkpoint_id, self._map.header.launch_id)
        return any(
            instance.phase in ("running", "loading")
            or (instance.phase == "held" and instance.position not in positions)
            for instance in filter(None, self._map.list_instances())
        )
