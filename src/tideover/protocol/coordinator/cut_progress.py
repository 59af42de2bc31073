"""Takes the running cut through its phases, and decides how long it waits for a step boundary."""

import math
from dataclasses import dataclass, replace

from tideover.protocol import history
from tideover.protocol.coordinator.checkpoint import Attempt, Checkpoints
from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.cut import CutState
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.loss_bound import LossBound
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.recovery import Recovery
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.coordinator.termination import Termination
from tideover.protocol.records import Commit, Outcome
from tideover.protocol.steps import Stage, get_stage, get_step
from tideover.protocol.takeover_policy import BOUNDARY_TIMEOUT_SECONDS, compute_boundary_wait
from tideover.support.units import format_duration

# The longest wait for a boundary, as a share of `max_loss_seconds` and of a warned node's slack.
MAX_LOSS_SHARE = 0.1
SLACK_SHARE = 0.25
# A step of `job.run` gets this time even before any has been timed.
MIN_DECLARED_STEP_SECONDS = 10.0
# An urgent cut also allows for the messages that order it.
MESSAGE_SECONDS = 0.1
# After an obstacle the ranks run for a time that doubles between these bounds.
MIN_BACKOFF_SECONDS = 0.005
MAX_BACKOFF_SECONDS = 1.0
# A longer try has waited for a suspended node, which is no fault of the program.
MAX_COUNTED_TRY_SECONDS = 8.0
# A shorter obstacle is routine, and the user is not told of it.
MIN_REPORTED_OBSTACLE_SECONDS = 5.0
# An obstacle that lasts this share of `max_loss_seconds` would outlast what a pause allows for it.
LONG_OBSTACLE_SHARE = 0.05
# The rollbacks in a row for an obstacle that fail the job.
MAX_OBSTACLE_ROLLBACKS = 3
# A cut waits for a call to another file server for at least this many failure timeouts.
PEER_WAIT_TIMEOUTS = 4


@dataclass(eq=False)
class CutProgress:
    """A cut prefers a boundary. After a commit elsewhere, a standing cut waits for the next one."""

    _environment: Environment
    _log: Log
    _costs: Costs
    _map: RankMap
    _checkpoints: Checkpoints
    _takeovers: Takeovers
    _recovery: Recovery
    _termination: Termination
    _loss_bound: LossBound
    # The tries in a row that have had an obstacle, their duration, and the end of the last.
    _obstacle: str = ""
    _obstacle_count: int = 0
    _obstructed_seconds: float = 0.0
    _obstructed_at: float = 0.0
    _obstructed_generation: object = None
    _peer_wait_start: float | None = None
    # The rollbacks in a row for obstacles, and the time of the last.
    _rollback_count: int = 0
    _rolled_back_at: float = -math.inf
    # What the last standing cut followed, and the checkpoint that it became.
    _followed_commit: object = None
    _boundary_id: str | None = None
    _stall: tuple[int, float] | None = None

    def describe_obstacle(self) -> str:
        """Return why the tries at a cut have failed for a while, or "" if they have not."""
        if self._obstructed_seconds < MIN_REPORTED_OBSTACLE_SECONDS:
            return ""
        timeout = format_duration(self._environment.parameters.max_loss_seconds / 2)
        return (
            f"no checkpoint can be taken: {self._obstacle}. The job stops if that lasts {timeout}"
        )

    def advance_attempt(self) -> None:
        """Order the next phase of the attempt's cut, if the present one has ended."""
        attempt, now = self._checkpoints.get_cutting_attempt(), self._environment.now
        if attempt is None or attempt.cut.label is not None:
            return
        cut = attempt.cut
        was_limiting, ordered_at = cut.phase == "limit", cut.changed_at
        cut.collect_reports(self._map.list_instances(), now)
        if was_limiting and cut.phase != "limit":  # This phase waits only for messages.
            self._costs.note_round_trip(now - ordered_at)
        if cut.phase == "approach" and (cut.has_arrived or self._is_boundary_overdue(attempt)):
            cut.enter_phase("freeze", now)
        elif cut.phase == "freeze" and cut.obstacle is not None:
            if cut.moving_groups:  # A freeze of all groups has fewer obstacles than a pause.
                self._checkpoints.start_attempt(is_hold=True)
            else:
                self._back_off(attempt, cut.obstacle)
        elif cut.phase == "freeze" and cut.is_drained and self._check_return(cut):
            self._forget_obstacles()
            cut.begin_save(now, self._map.header.epoch, may_return=self._log.may_return())
            if cut.moving_groups:
                self._environment.output.append(history.PhaseStarted(phase="switch"))
        elif cut.phase == "backoff":
            seconds = MIN_BACKOFF_SECONDS * 2 ** min(self._obstacle_count, 16)
            # A try lets paused ranks run until all have left their MPI calls.
            is_futile = self._loss_bound.has_final_pause and self._map.is_waiting_for_store()
            if now - cut.changed_at >= min(seconds, MAX_BACKOFF_SECONDS) and not is_futile:
                self._checkpoints.restart_cut(attempt)

    def advance_standing_cut(self) -> None:
        """Start one, give it up, or make it an attempt."""
        checkpoints, is_stalled = self._checkpoints, self._update_stall()
        if checkpoints.switch is not None:
            self._followed_commit = None
            return
        is_idle = not (checkpoints.attempt or checkpoints.hold or self._log.pending)
        self._keep_limit(is_stalled=is_stalled)
        if (cut := checkpoints.standing_cut) is not None:
            cut.collect_reports(self._map.list_instances(), self._environment.now)
            if cut.has_arrived and is_idle:
                self._boundary_id = checkpoints.start_attempt(is_hold=False).checkpoint_id
            elif is_stalled:
                checkpoints.set_standing_cut(None)
        elif is_idle and (newest := self._log.tail.newest_commit) and self._needs_boundary(newest):
            subject = (newest.checkpoint_id, self._map.header.generation)
            if subject != self._followed_commit:
                self._followed_commit = subject
                checkpoints.set_standing_cut(checkpoints.create_cut())

    def _needs_boundary(self, newest: Commit) -> bool:
        if newest.stage in ("return", "epilogue"):
            return False
        if newest.cut_number == newest.step == 0:  # An import: this cut would precede the launch.
            return False
        if newest.is_boundary:  # One before `job.run` has no declared state.
            return newest.stage == "collectives" and self._map.get_stage() > Stage.COLLECTIVES
        return newest.checkpoint_id != self._boundary_id

    def _keep_limit(self, *, is_stalled: bool) -> None:
        """Continue the limit of a cut that has just ended elsewhere, so that no rank passes it."""
        checkpoints, now = self._checkpoints, self._environment.now
        attempt = checkpoints.hold or checkpoints.attempt
        if attempt is None or attempt.captured_at != now or attempt.cut.has_arrived:
            return
        label, subject = attempt.cut.label, (attempt.checkpoint_id, self._map.header.generation)
        is_due = label is not None and not label.is_boundary and label.stage != "epilogue"
        if is_due and attempt.cut.limit and subject != self._followed_commit:
            self._followed_commit = subject
            cut = replace(checkpoints.create_cut(), phase="approach", limit=attempt.cut.limit)
            checkpoints.set_standing_cut(None if is_stalled else cut)

    def _is_boundary_overdue(self, attempt: Attempt) -> bool:
        now, costs = self._environment.now, self._costs.highest
        waited_seconds = now - max(attempt.started_at, attempt.cut.changed_at)
        if self._obstacle_count > 2 and self._obstacle_count % 2:
            return True  # The obstacle may exist at every boundary.
        if waited_seconds < compute_boundary_wait(costs) + MESSAGE_SECONDS:
            return False
        owners = self._takeovers.list_warned_owners()
        is_late = any(waited_seconds > SLACK_SHARE * owner.slack_seconds for _, owner in owners)
        if is_late or self._obstacle_count or self._loss_bound.is_waiting:
            return True
        samples = list(filter(None, self._map.list_samples()))
        seconds = MAX_LOSS_SHARE * self._environment.parameters.max_loss_seconds
        if any(sample.busy_ranks for sample in samples):
            is_declared = self._map.get_stage() == Stage.STEPS
            step_seconds = 2 * costs.longest_step_seconds if self._map.get_lowest_step() else 0.0
            if step_seconds > seconds or self._log.may_return():
                step_seconds, is_declared = 0.0, False
            seconds = min(seconds, max(step_seconds, is_declared * MIN_DECLARED_STEP_SECONDS))
        elif any(sample.blocked_calls for sample in samples):
            seconds = 0.0  # They may need a message from a rank that waits at the limit.
        return waited_seconds > BOUNDARY_TIMEOUT_SECONDS + seconds

    def _update_stall(self) -> bool:
        """Return whether ranks have waited at the limit while the others took no step."""
        now, samples = self._environment.now, list(filter(None, self._map.list_samples()))
        if not any(sample.is_at_limit for sample in samples):
            self._stall = None
            return False
        step = self._map.get_lowest_step()
        if self._stall is None or self._stall[0] != step:
            self._stall = step, now
        parameters, seconds = self._environment.parameters, self._costs.highest.longest_step_seconds
        if any(sample.busy_ranks for sample in samples):
            seconds = max(2 * seconds, MIN_DECLARED_STEP_SECONDS)
        elif any(sample.blocked_calls for sample in samples):
            seconds = 0.0
        else:
            seconds = MAX_LOSS_SHARE * parameters.max_loss_seconds
        return now - self._stall[1] > BOUNDARY_TIMEOUT_SECONDS + seconds

    def _forget_obstacles(self) -> None:
        self._obstacle_count, self._obstructed_seconds, self._peer_wait_start = 0, 0.0, None

    def _back_off(self, attempt: Attempt, obstacle: str) -> None:
        """A wait for the store never fails the job."""
        now, cause = self._environment.now, attempt.cut.wait_cause
        if self._obstructed_generation != (generation := self._map.header.generation):
            # No cut is tried during a rollback, so the earlier obstacle may have ended meanwhile.
            self._obstructed_generation = generation
            self._forget_obstacles()
        if cause == "peer" and self._map.is_waiting_for_store():
            cause = "store"
        elif cause is None and self._loss_bound.has_final_pause and self._log.pending:
            cause = "store"  # The ranks cannot get past the obstacle before that record.
        try_seconds = min(now - self._obstructed_at, MAX_COUNTED_TRY_SECONDS)
        try_seconds *= bool(self._obstacle_count)
        self._obstacle_count, self._obstructed_at = self._obstacle_count + 1, now
        self._checkpoints.restart_cut(attempt).enter_phase("backoff", now)
        if cause == "peer":
            self._bound_peer_wait(obstacle)
            return
        self._peer_wait_start = None
        if cause is None:
            self._count_obstacle(obstacle, try_seconds)

    def _bound_peer_wait(self, obstacle: str) -> None:
        """A rollback replaces every file server and every connection between them.

        The call may only be long, so it has as much time as an obstacle of the program.
        """
        now, parameters = self._environment.now, self._environment.parameters
        if self._peer_wait_start is None:
            self._peer_wait_start = now
        timeout_seconds = max(
            parameters.max_loss_seconds / 2, PEER_WAIT_TIMEOUTS * parameters.failure_timeout_seconds
        )
        if now - self._peer_wait_start <= timeout_seconds:
            return
        duration = format_duration(timeout_seconds)
        self._count_rollback(2 * timeout_seconds)
        if self._rollback_count < MAX_OBSTACLE_ROLLBACKS:
            self._roll_back(f"a file call gets no answer from another node within {duration}")
        else:
            self._obstacle = f"{obstacle}, in a file call that waits for another node"
            self._fail_job(f"for {duration}, in {self._rollback_count} attempts")

    def _count_rollback(self, wait_seconds: float) -> None:
        """One is in a row if it follows the last within `max_loss_seconds` and `wait_seconds`."""
        now, parameters = self._environment.now, self._environment.parameters
        is_recent = now - self._rolled_back_at < parameters.max_loss_seconds + wait_seconds
        self._rollback_count, self._rolled_back_at = is_recent * self._rollback_count + 1, now

    def _count_obstacle(self, obstacle: str, try_seconds: float) -> None:
        max_loss_seconds = self._environment.parameters.max_loss_seconds
        was_reported, self._obstacle = bool(self.describe_obstacle()), obstacle
        self._obstructed_seconds += try_seconds
        if not was_reported and (message := self.describe_obstacle()):
            self._environment.report_problem(message)
        is_stuck = self._loss_bound.has_final_pause
        if is_stuck or self._obstructed_seconds > LONG_OBSTACLE_SHARE * max_loss_seconds:
            self._checkpoints.reserve_obstacle_time()
        if is_stuck:
            self._count_rollback(max_loss_seconds)
        if self._obstructed_seconds > max_loss_seconds / 2:
            self._fail_job(f"for {format_duration(max_loss_seconds / 2)}, half of --max-loss")
        elif is_stuck and self._rollback_count >= MAX_OBSTACLE_ROLLBACKS:
            self._fail_job(f"within --max-loss, in {self._rollback_count} attempts")
        elif is_stuck:
            self._roll_back(
                f"no checkpoint can be taken within --max-loss: {obstacle}. The work since the "
                "last one is repeated, with more frequent checkpoints"
            )

    def _roll_back(self, reason: str) -> None:
        self._environment.report_problem(reason)
        self._recovery.roll_back(reason)

    def _fail_job(self, limit_description: str) -> None:
        message = (
            f"the program could not be saved {limit_description}. At the last try, in step "
            f"{self._map.get_lowest_step()}: {self._obstacle}. If that phase ends by itself, raise "
            "--max-loss"
        )
        self._termination.end_job(Outcome("failed", message))

    def _check_return(self, cut: CutState) -> bool:
        """Fail the job, and return False, if the ranks have left `job.run` at different steps."""
        words = cut.list_boundary_words()
        if len(words) < 2 or get_stage(words[0]) != Stage.RETURNED:
            return True
        message = (
            "the ranks disagree on the last step; step_count and until must give the same answer "
            f"on every rank: one ended at step {get_step(words[0])}, and another at step "
            f"{get_step(words[-1])}"
        )
        self._termination.end_job(Outcome("failed", message))
        return False
