"""The user's requests for a fresh checkpoint in the store."""

from dataclasses import dataclass, field

from tideover.protocol.coordinator.capacity import CapacityWait
from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.recovery import Recovery
from tideover.protocol.identifiers import NO_EPOCH, Epoch, parse_epoch
from tideover.protocol.records import Commit, CommitStage
from tideover.protocol.status import SaveProgress

# A request waits for a step boundary for this multiple of the longest recent step.
BOUNDARY_TIMEOUT_STEPS = 2


@dataclass(eq=False)
class SaveRequests:
    """A request is an epoch, which its client repeats to every coordinator until it is fulfilled.

    A commit is fresh if its cut began after that epoch, or if no rank has work beyond it. It must
    also include the work that a rollback has undone. Under `job.run` it must be at a step boundary,
    unless the step lasts much longer than the recent ones.
    """

    _environment: Environment
    _log: Log
    _map: RankMap
    _checkpoints: Checkpoints
    _recovery: Recovery
    _capacity: CapacityWait
    _costs: Costs
    _epoch: Epoch | None = None
    _known_epochs: set[Epoch] = field(default_factory=set)
    _awaited_at: float = 0.0  # The last time at which a request was new, or lost work remained.
    _waived_epoch: Epoch = NO_EPOCH  # Requests up to this one need no boundary.
    _has_discarded_steps: bool = False

    def add_request(
        self,
        epoch: Epoch | None,
        required_step: int,
        stage: CommitStage,
        seconds_at_risk: float,
        *,
        has_adopted: bool,
    ) -> SaveProgress:
        """Start a request if `epoch` is None, or continue it. Return its progress."""
        epoch, lost_work = epoch or self._environment.create_epoch(), self._recovery.lost_work
        has_no_ranks = False
        if has_adopted and epoch not in self._known_epochs:
            self._known_epochs.add(epoch)
            self._awaited_at = self._environment.now
            header = self._map.header
            is_relaunched = header.launch_id is not None and parse_epoch(header.launch_id) > epoch
            if has_no_ranks := is_relaunched or header.state in ("waiting", "launching"):
                lost_work.add_loss(seconds_at_risk)  # No rank that ran at the call is left.
        # A request after a loss must only reach its own step, since the job may have no next one.
        is_interrupted = has_no_ranks or lost_work.state.epoch > epoch
        lost_work.note_step(required_step, stage, is_interrupted=is_interrupted)
        stored = self._find_stored_commit(epoch) if has_adopted else None
        if stored is None:
            self._epoch = max(self._epoch or NO_EPOCH, epoch)
        return SaveProgress(
            epoch,
            stored.step if stored else None,
            lost_work.required_step,
            self._map.get_job_step(),
            is_repeating=not lost_work.is_repeated(),
            is_mid_step=stored is not None and stored.is_mid_step,
        )

    def needs_checkpoint(self) -> bool:
        """Return whether a request waits for a commit, and a cut would fulfil it."""
        epoch, log = self._epoch, self._log
        if epoch is None or (log.flush and self._is_acceptable(log.flush, epoch)):
            return False
        # A standing cut follows a fresh commit that is inside a step.
        is_fresh = log.tail.newest_commit and self._is_fresh(log.tail.newest_commit, epoch)
        return not is_fresh and self._recovery.lost_work.is_repeated()

    def needs_flush(self) -> bool:
        """Return whether a request waits for the newest commit's flush. Update the request."""
        if self._epoch and self._find_stored_commit(self._epoch):
            self._epoch = None
        if self._epoch is None:
            return False
        self._update_boundary_wait(self._epoch)
        return self._is_acceptable(self._log.tail.newest_commit, self._epoch)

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
        return self._has_discarded_steps or self._recovery.lost_work.is_outstanding

    def _update_boundary_wait(self, epoch: Epoch) -> None:
        now, newest = self._environment.now, self._log.tail.newest_commit
        if self._map.header.state != "running" or not self._recovery.lost_work.is_repeated():
            self._awaited_at = now
        timeout = BOUNDARY_TIMEOUT_STEPS * self._costs.highest.longest_step_seconds
        is_idle = not (self._checkpoints.attempt or self._log.pending)
        if (
            is_idle
            and newest
            and self._is_fresh(newest, epoch)
            and now > self._awaited_at + timeout
        ):
            self._waived_epoch = epoch

    def _find_stored_commit(self, epoch: Epoch) -> Commit | None:
        commits = (self._log.tail.newest_boundary_commit, self._log.tail.newest_store_commit)
        return next((item for item in commits if self._is_acceptable(item, epoch)), None)

    def _is_acceptable(self, commit: Commit | None, epoch: Epoch) -> bool:
        if commit is None or not self._is_fresh(commit, epoch):
            return False
        return not commit.is_mid_step or epoch <= self._waived_epoch or self._capacity.is_waiting

    def _is_fresh(self, commit: Commit, epoch: Epoch) -> bool:
        if not self._recovery.lost_work.is_included(commit):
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
