"""Simulates one run at the level of groups, with the coordinator's order of decisions.

Progress is in seconds of computing. Every second of wall time is either progress that lasts or is
lost to exactly one cause. Background work is charged by taking its cost off the progress.
"""

import math
from collections import Counter
from dataclasses import dataclass

from tideover.planner.inputs import Inputs
from tideover.planner.nodes import Nodes, list_holders
from tideover.planner.schedule import Loss, Schedule
from tideover.planner.timing import Timing
from tideover.protocol import intervals, takeover_policy
from tideover.protocol.parameters import Parameters

CAUSES = (
    *("communication", "checkpoints", "flushes", "takeovers", "recovery", "recomputation"),
    *("finish", "capacity"),
)
EVENTS = ("checkpoint", "flush", "takeover", "rollback", "store_restore")
# A job that takes more than this multiple of its fault-free time counts as never finishing.
MAX_SLOWDOWN = 10
# So does one that is twice as slow as that after this many losses, and this many for each node.
EXTRAPOLATION_LOSS_COUNT = 1000
EXTRAPOLATION_LOSSES_PER_NODE = 10
# The loss of this group's node stands for that of the coordinator, which adds an election.
COORDINATOR_GROUP = 0


@dataclass(frozen=True)
class Outcome:
    """One run, from its set-up to its last record."""

    is_finished: bool
    wall_seconds: float
    lost_seconds: dict[str, float]
    node_seconds: float
    boot_seconds: float
    event_counts: Counter[str]


@dataclass(slots=True, eq=False)
class _Move:
    """A group that needs another node.

    Attributes:
        known_at: When the coordinator learns of the notice or the loss.
        safe_until: The last safe moment.
        is_lost: The group's ranks are gone, so the job rolls back.
        assigned_at: When the group got a spare.
        ready_at: From when the job stalls for the move.
        is_switch: That stall needs no checkpoint.
        preloaded_at: From when the standby has the newest commit, if it has time for that.
        shadow_at: From when the standby's shadow needs a checkpoint.
        caught_up_at: From when a shadow that awaits further notices joins any stall.
    """

    group: int
    known_at: float
    deadline: float
    safe_until: float = math.inf
    may_finish_late: bool = False
    is_lost: bool = False
    assigned_at: float | None = None
    ready_at: float = math.inf
    is_switch: bool = False
    preloaded_at: float = math.inf
    shadow_at: float = math.inf
    caught_up_at: float = math.inf
    hold_seconds: float = 0.0
    done_at: float = math.inf


class Simulation:
    """Runs once. Ranks are never packed onto survivors, as with `--pack-delay never`."""

    def __init__(self, inputs: Inputs, parameters: Parameters, schedule: Schedule) -> None:
        self._inputs, self._parameters = inputs, parameters
        self._timing = Timing(inputs, parameters)
        self._nodes = Nodes(inputs, schedule)
        self._losses = schedule.losses
        self._next_loss = next(self._losses, None)
        self._now = self._progress = self._committed = self._stored = 0.0
        self._lost = dict.fromkeys(CAUSES, 0.0)
        self._counts: Counter[str] = Counter()
        self._moves: list[_Move] = []
        # Warned nodes that will go before they can save their state: (deadline, group).
        self._late_notices: list[tuple[float, int]] = []
        self._stall_cause: str | None = None
        self._is_held = False
        self._cut_at = self._cut_progress = self._interval_seconds = 0.0
        self._commit_at = self._flush_end_at = math.inf
        self._flush_started_at = self._flush_progress = self._store_restored_at = 0.0
        self._loss_count = self._sudden_loss_count = 0
        # By group: until when the copies that its node held are missing.
        self._repaired_at: dict[int, float] = {}

    def run(self) -> Outcome:
        """Return the outcome."""
        inputs = self._inputs
        work_seconds = inputs.duration_seconds * (1 + inputs.communication_overhead)
        self._start_checkpoint()
        time_limit = MAX_SLOWDOWN * (work_seconds + inputs.setup_seconds + inputs.boot_seconds)
        is_finished = False
        while not is_finished and self._now < time_limit and not self._is_stalled():
            self._apply_due_events()
            self._reconcile()
            is_finished = self._advance(min(time_limit, self._find_next_time()), work_seconds)
        self._lost["communication"] = work_seconds - inputs.duration_seconds
        self._lost["finish"] = inputs.pause_seconds  # The last checkpoint has only the files.
        end_time = self._now + self._lost["finish"]
        node_seconds, boot_seconds = self._nodes.sum_node_seconds(end_time)
        node_seconds += (inputs.node_count + inputs.spare_count) * inputs.setup_seconds
        wall_seconds = inputs.setup_seconds + end_time
        return Outcome(
            is_finished, wall_seconds, self._lost, node_seconds, boot_seconds, self._counts
        )

    def _is_stalled(self) -> bool:
        return (
            self._loss_count >= EXTRAPOLATION_LOSS_COUNT
            and self._loss_count >= EXTRAPOLATION_LOSSES_PER_NODE * self._inputs.node_count
            and self._now > 2 * MAX_SLOWDOWN * self._progress
        )

    def _find_next_time(self) -> float:
        times = [
            self._next_loss.time if self._next_loss else math.inf,
            self._nodes.next_arrival_time,
            self._commit_at,
            self._flush_end_at,
            self._cut_at + self._interval_seconds,
            self._flush_started_at + self._timing.store_interval_seconds,
            *(deadline for deadline, _ in self._late_notices),
        ]
        for move in self._moves:
            times += (move.known_at, move.safe_until, move.shadow_at, move.ready_at, move.done_at)
        now = self._now
        return min([time for time in times if time > now], default=math.inf)

    def _advance(self, time: float, work_seconds: float) -> bool:
        """Go to `time` or to the last step, whichever is first. Return whether it is the latter."""
        seconds = time - self._now
        if self._stall_cause:
            self._lost[self._stall_cause] += seconds
            self._now = time
            return False
        slowdown = self._inputs.flush_slowdown if self._flush_end_at < math.inf else 0.0
        remaining_seconds = (work_seconds - self._progress) / (1 - slowdown)
        is_finished = remaining_seconds <= seconds
        if is_finished:
            seconds, time = remaining_seconds, self._now + remaining_seconds
        self._now = time
        self._progress += seconds
        self._charge("flushes", slowdown * seconds)
        return is_finished

    def _charge(self, cause: str, seconds: float) -> None:
        self._progress -= seconds
        self._lost[cause] += seconds

    def _apply_due_events(self) -> None:
        now = self._now
        if self._commit_at <= now:
            self._committed, self._commit_at = self._cut_progress, math.inf
            if self._timing.holder_count == 1:
                self._stored = self._committed
        if self._flush_end_at <= now:
            self._stored, self._flush_end_at = self._flush_progress, math.inf
        while (loss := self._next_loss) and loss.time <= now:
            self._handle_loss(loss)
            self._loss_count += 1
            self._next_loss = next(self._losses, None)
        for notice in [item for item in self._late_notices if item[0] <= now]:
            self._late_notices.remove(notice)
            self._roll_back(notice[1], detection_seconds=0.0)
        self._nodes.admit_arrivals(now)
        self._finish_moves()

    def _handle_loss(self, loss: Loss) -> None:
        parameters, nodes = self._parameters, self._nodes
        group = None if loss.group is None else self._find_running_group(loss.group)
        if group is None and not nodes.spare_count:
            return
        nodes.request_node(self._now)
        if group is None:
            nodes.spare_count -= 1
            nodes.record_departure(self._now)
        elif loss.notice_seconds is not None:
            self._handle_notice(group, loss.notice_seconds)
        else:
            self._sudden_loss_count += 1
            # On average, the last heartbeat is half a period old.
            seconds = parameters.failure_timeout_seconds - parameters.heartbeat_seconds / 2
            if group == COORDINATOR_GROUP:
                seconds += parameters.failure_timeout_seconds / 2
            self._roll_back(group, detection_seconds=seconds if loss.is_silent else 0.0)

    def _find_running_group(self, first_group: int) -> int | None:
        """Return the next group whose node is not lost or warned already."""
        excluded = {move.group for move in self._moves}
        excluded.update(group for _, group in self._late_notices)
        count = self._inputs.node_count
        groups = ((first_group + offset) % count for offset in range(count))
        return next((group for group in groups if group not in excluded), None)

    def _handle_notice(self, group: int, notice_seconds: float) -> None:
        inputs, timing, deadline = self._inputs, self._timing, self._now + notice_seconds
        warned_count = len(self._moves) + len(self._late_notices) + 1
        safe_count = inputs.node_count - warned_count + self._nodes.spare_count
        safe_count += sum(move.assigned_at is not None for move in self._moves)
        rounds = math.ceil(warned_count / safe_count) if safe_count else 1
        copy_seconds = rounds * timing.transfer_seconds if safe_count else timing.flush_seconds
        capture_seconds = inputs.step_seconds + inputs.pause_seconds
        if notice_seconds < capture_seconds + copy_seconds:
            self._late_notices.append((deadline, group))
            return
        latency_seconds = timing.latency_seconds + (0.0 if safe_count else timing.flush_seconds)
        margin = takeover_policy.compute_safety_margin(latency_seconds, rounds, notice_seconds)
        if not safe_count:
            max_loss_seconds = timing.max_loss_seconds
            margin = max(
                margin, takeover_policy.compute_store_margin(notice_seconds, max_loss_seconds)
            )
        may_be_late = takeover_policy.may_finish_late(timing.costs, notice_seconds, margin)
        self._commit_at += timing.change_seconds  # The warned node's copies no longer count.
        self._moves.append(
            _Move(group, self._now, deadline, max(self._now, deadline - margin), may_be_late)
        )

    def _roll_back(self, group: int, *, detection_seconds: float) -> None:
        now, timing, known_at = self._now, self._timing, self._now + detection_seconds
        self._nodes.record_departure(now)
        self._counts["rollback"] += not any(move.is_lost for move in self._moves)
        for move in self._moves:
            if not move.is_lost:
                move.shadow_at = move.caught_up_at = move.ready_at = move.done_at = math.inf
        self._moves.append(_Move(group, known_at, now, is_lost=True))
        self._commit_at, self._is_held = math.inf, False
        self._repaired_at = {key: time for key, time in self._repaired_at.items() if time > now}
        self._repaired_at[group] = known_at + 2 * timing.transfer_seconds
        if self._committed > self._stored and self._has_lost_bundle():
            self._counts["store_restore"] += 1
            self._committed, self._flush_end_at = self._stored, math.inf
            revoked_at = known_at + 2 * self._parameters.failure_timeout_seconds
            self._store_restored_at = revoked_at + timing.store_restore_seconds
        self._charge("recomputation", max(0.0, self._progress - self._committed))

    def _has_lost_bundle(self) -> bool:
        inputs, exposed = self._inputs, self._repaired_at.keys()
        if len(exposed) < self._timing.holder_count:
            return False
        holders = list_holders(
            inputs.node_count, inputs.failure_domain_count, self._parameters.replica_count
        )
        return any(exposed >= set(holders[group]) for group in exposed)

    def _finish_moves(self) -> None:
        now, timing = self._now, self._timing
        for move in [move for move in self._moves if move.done_at <= now]:
            if move.is_lost and now < self._store_restored_at:
                move.done_at = self._store_restored_at
                continue
            self._moves.remove(move)
            if move.is_lost:
                self._cut_at = now
                self._charge("recovery", timing.background_seconds)  # The repair of lost copies.
                self._update_interval()
                continue
            self._counts["takeover"] += 1
            # The hold's copies wait for the move.
            copied_at = now + (timing.holder_count - 1) * timing.transfer_seconds
            if move.preloaded_at < math.inf:  # With the replica that the replacement must hold.
                self._charge("takeovers", 2 * self._inputs.replication_seconds)
            if not move.is_switch and self._commit_at < math.inf:
                self._commit_at = max(self._commit_at, copied_at)
            self._nodes.record_departure(min(move.deadline, copied_at))

    def _reconcile(self) -> None:
        now, moves = self._now, self._moves
        self._stall_cause = None
        if moves:
            self._assign_spares()
        if lost := [move for move in moves if move.is_lost]:
            is_waiting = any(move.assigned_at is None and move.known_at <= now for move in lost)
            self._stall_cause = "capacity" if is_waiting else "recovery"
        elif not self._hold_ranks() and self._commit_at == math.inf:
            is_early_due = any(
                (
                    self._cut_at < move.known_at
                    and (move.assigned_at is None or move.may_finish_late)
                )
                or self._cut_at < move.shadow_at <= now
                for move in moves
            )
            if is_early_due or now >= self._cut_at + self._interval_seconds:
                self._start_checkpoint("takeovers" if is_early_due else "checkpoints")
        is_due = now >= self._flush_started_at + self._timing.store_interval_seconds
        is_paused = self._stall_cause == "capacity" and self._commit_at == math.inf
        is_behind = self._committed > self._stored and self._flush_end_at == math.inf
        if is_behind and (is_due or is_paused):
            self._counts["flush"] += 1
            self._flush_started_at, self._flush_progress = now, self._committed
            self._flush_end_at = now + self._timing.flush_seconds

    def _assign_spares(self) -> None:
        """Lost groups go first and may take a standby's node. Then the earliest deadline does."""
        now, nodes, inputs = self._now, self._nodes, self._inputs
        self._moves.sort(key=lambda move: (not move.is_lost, move.deadline))
        is_recovering = self._moves[0].is_lost
        for move in self._moves:
            if move.assigned_at is None and move.known_at <= now:
                if nodes.spare_count and (move.is_lost or not is_recovering or move.deadline < now):
                    nodes.spare_count -= 1
                    move.assigned_at = now
                elif move.is_lost and (standby := self._find_last_standby()):
                    standby.assigned_at = None
                    move.assigned_at = now
            if move.assigned_at is None:
                continue
            if move.is_lost and move.done_at == math.inf:
                is_flushing = self._flush_end_at < math.inf
                fetched_at = now + self._timing.compute_fetch_seconds(is_flushing=is_flushing)
                move.done_at = fetched_at + inputs.restore_seconds
            elif not is_recovering and move.ready_at == math.inf:
                self._schedule_copy(move, move.assigned_at)

    def _find_last_standby(self) -> _Move | None:
        warned = [move for move in self._moves if not move.is_lost]
        return next((move for move in reversed(warned) if move.assigned_at is not None), None)

    def _schedule_copy(self, move: _Move, assigned_at: float) -> None:
        now, inputs, timing = self._now, self._inputs, self._timing
        switch = None if self._is_held else timing.plan_switch(move.safe_until - now)
        has_shadow = switch is not None and switch.shadow_delay_seconds < math.inf
        # Frequent notices overlap, and a shadow seldom gets its checkpoint beside another move.
        has_shadow &= len(self._moves) == 1
        move.is_switch = has_shadow or (switch is not None and not timing.awaits_notices)
        move.preloaded_at = now + timing.transfer_seconds if switch else math.inf
        if switch and not move.is_switch:
            move.ready_at = move.safe_until
            return
        if switch:
            move.shadow_at = now + switch.shadow_delay_seconds
            move.ready_at, move.hold_seconds = now + switch.delay_seconds, switch.stall_seconds
            if timing.awaits_notices:
                seconds = takeover_policy.PRECOPY_SLACK_FACTOR * switch.stall_seconds
                move.caught_up_at = move.ready_at
                move.ready_at = max(move.ready_at, move.safe_until - seconds)
            return
        # Once the source is gone, the replacement fetches without waiting for the hold.
        fetched_at = min(now, max(assigned_at, move.deadline)) + timing.transfer_seconds
        move.ready_at = now
        move.hold_seconds = max(0.0, fetched_at - now) + inputs.restore_seconds
        move.hold_seconds += 0.0 if self._is_held else inputs.pause_seconds

    def _hold_ranks(self) -> bool:
        """Return whether a move stops the ranks. A hold waits for a checkpoint's copies."""
        now = self._now
        ready = [move for move in self._moves if move.ready_at <= now]
        urgent = [move for move in self._moves if move.safe_until <= now]
        if not (ready or urgent):
            self._is_held = False
            return False
        needs_hold = any(
            not move.is_switch or move.assigned_at is None for move in (*ready, *urgent)
        )
        if needs_hold and not self._is_held:
            if self._commit_at < math.inf and not urgent:
                return True
            self._is_held = True
            self._start_checkpoint("takeovers", is_hold=True)
            self._commit_at += self._timing.transfer_seconds
        for move in self._moves if self._timing.awaits_notices else ():
            if move.done_at < math.inf or move.assigned_at is None:
                continue
            if move.caught_up_at <= now and not self._is_held:
                move.ready_at, move.done_at = now, now + move.hold_seconds
            elif move.preloaded_at < math.inf and (self._is_held or not move.is_switch):
                move.ready_at = now
                move.done_at = now + self._timing.compute_shared_stall(
                    move.preloaded_at - now, len(self._moves)
                )
        for move in ready:
            if move.done_at == math.inf:
                move.done_at = now + move.hold_seconds
        is_waiting = any(move.assigned_at is None for move in urgent)
        self._stall_cause = "capacity" if is_waiting else "takeovers"
        return True

    def _start_checkpoint(self, cause: str = "checkpoints", *, is_hold: bool = False) -> None:
        self._counts["checkpoint"] += 1
        self._cut_at, self._cut_progress = self._now, self._progress
        self._commit_at = self._now + self._timing.commit_seconds
        pause_seconds = 0.0 if is_hold else self._inputs.pause_seconds
        self._charge(cause, pause_seconds + self._timing.background_seconds)
        self._update_interval()

    def _update_interval(self) -> None:
        seconds_per_loss = intervals.estimate_seconds_per_sudden_loss(
            self._parameters, self._now, self._sudden_loss_count
        )
        self._interval_seconds = self._timing.compute_checkpoint_interval(seconds_per_loss)
