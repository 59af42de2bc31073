"""Decides for how long a standby obtains pages while the job runs. See journal/takeover.md."""

from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.takeover import Takeover
from tideover.protocol.messages import InstanceReport
from tideover.protocol.takeover_policy import (
    LAG_ERROR_SHARE,
    MAX_SHADOW_TRANSFER_COUNT,
    MAX_SKIPPED_SHADOW_COUNT,
    MIN_GAIN_RATE,
    PRECOPY_SLACK_FACTOR,
    RENEWAL_SLACK_FACTOR,
    SHADOW_SLACK_FACTOR,
    compute_break_even_lag,
    compute_caught_up_lag,
    compute_commit_latency,
    compute_switch_overhead,
    is_shadow_worthwhile,
)


@dataclass(eq=False)
class Precopy:
    """No result depends on these decisions: a standby always ends by loading the source's image."""

    _environment: Environment
    _members: Members
    _log: Log
    _costs: Costs
    _checkpoints: Checkpoints
    # Of this round's takeovers: the highest break-even lag, which stands for the changed pages; the
    # highest lag that a shadow is projected to keep; and the duration of a switch of them all.
    _change_seconds: float | None = None
    _final_lag_seconds: float | None = None
    _shared_switch_seconds: float = 0.0
    # The useless shadows in a row, and the takeovers that are yet to get none for that reason.
    _useless_count: int = 0
    _skipped_count: int = 0
    _pending_append: tuple[int, float] | None = None  # Its record's index, and its start time.

    def update_estimates(self, moves: Sequence[tuple[Takeover, Member]]) -> None:
        """Summarize the takeovers, each with its group's owner, so that they can share a switch."""
        if (pending := self._log.pending) is None:
            self._pending_append = None
        elif self._pending_append is None or self._pending_append[0] != pending.index:
            self._pending_append = (pending.index, self._environment.now)
        first_lags = (item.first_lag[1] for item, _ in moves if item.first_lag)
        lags = (compute_break_even_lag(self._costs.highest, seconds) for seconds in first_lags)
        self._change_seconds = max(lags, default=None)
        final_lags = (self._project_lag(*move) for move in moves)
        self._final_lag_seconds = max(filter(None, final_lags), default=None)
        times = (
            self.estimate_switch_seconds(item, owner)
            for item, owner in moves
            if item.needs_hold or self._get_lag(item) is not None
        )
        self._shared_switch_seconds = max(times, default=0.0)

    def estimate_switch_seconds(self, takeover: Takeover, owner: Member) -> float:
        """Return the longest time for a switch, given that any shadow predicts the pages.

        The safety margin allows for the slowest links. A switch uses only the standby's.
        """
        seconds = self._costs.compute_first_copy_latency(owner)
        standby = self._members.by_node.get(takeover.target.node_id)
        if standby and takeover.preload_seconds:  # Its own measurement may not be reported yet.
            transfer_seconds = max(takeover.preload_seconds, standby.measurements.transfer_seconds)
            own_costs = replace(self._costs.highest, transfer_seconds=transfer_seconds)
            seconds = min(seconds, compute_commit_latency(own_costs))
        if (pull_seconds := self._estimate_pull(takeover)) is None:
            return seconds
        costs, parameters = self._costs.highest, self._environment.parameters
        pull_seconds += 2 * costs.capture_seconds + costs.step_seconds
        return min(seconds, pull_seconds + 2 * parameters.heartbeat_seconds)

    def has_time(self, takeover: Takeover, owner: Member) -> bool:
        """Return whether the switch can be delayed, and still end before the last safe moment."""
        seconds = max(self.estimate_switch_seconds(takeover, owner), self._shared_switch_seconds)
        slack_seconds = owner.slack_seconds
        if owner.state.notice_seconds:
            slack_seconds -= self._costs.early_end_seconds
        return slack_seconds > PRECOPY_SLACK_FACTOR * seconds

    def select_joining_moves(
        self, moves: Sequence[tuple[Takeover, Member]]
    ) -> list[tuple[Takeover, Member]]:
        """Return the pre-copies that add less to the due switch than their own would take."""
        ready = [item for item, _ in moves if item.needs_hold]
        seconds = max((self._estimate_pull(item) or 0.0 for item in ready), default=0.0)
        overhead_seconds = compute_switch_overhead(self._costs.highest)
        slack_seconds = min((owner.slack_seconds for _, owner in moves), default=0.0)
        return [
            (item, owner)
            for item, owner in moves
            if item.is_precopying
            and (pull_seconds := self._estimate_pull(item)) is not None
            and pull_seconds < seconds + overhead_seconds
            and self.estimate_switch_seconds(item, owner) < slack_seconds
        ]

    def end_precopy(self, takeover: Takeover) -> None:
        """The group moves now. Drop a shadow that would not shorten the switch."""
        lag_seconds, first_lag = self._get_lag(takeover), takeover.first_lag
        if lag_seconds is None or first_lag is None or self._is_stuck(lag_seconds, first_lag[1]):
            takeover.set_base(None)
        elif not self._environment.parameters.forces_shadows:
            if lag_seconds <= compute_break_even_lag(self._costs.highest, first_lag[1]):
                self._useless_count = self._skipped_count = 0
                return
            takeover.set_base(None)
            self._skipped_count = min(2**self._useless_count - 1, MAX_SKIPPED_SHADOW_COUNT)
            self._useless_count += 1

    def needs_renewal(self, takeover: Takeover, owner: Member) -> bool:
        """Return whether to wait for a commit that has the memory which the ranks use now."""
        costs, seconds = self._costs, self._environment.now - takeover.changed_at
        latency_seconds = costs.compute_first_copy_latency(owner)
        return (
            takeover.phase == "preparing"
            and owner.measurements.has_grown
            and not self._is_store_late()
            and seconds < costs.load_timeout_seconds
            and owner.slack_seconds + seconds > RENEWAL_SLACK_FACTOR * latency_seconds
        )

    def advance_takeover(self, takeover: Takeover, standby: InstanceReport, owner: Member) -> bool:
        """Enter the next phase if that is due. Return False when the group should move."""
        newest, now = self._log.tail.newest_commit, self._environment.now
        if newest is None:
            return False
        # In a storm, a hold that every later takeover joined would never end.
        hold, latency_seconds = self._checkpoints.hold, self._costs.median_latency_seconds
        is_late = hold is not None and takeover.started_at > hold.started_at + latency_seconds
        is_held = (hold is not None and not is_late) or self._costs.lacks_copy_targets
        may_continue = not is_held and self.has_time(takeover, owner)
        if takeover.phase == "shadowing":
            return self._watch_shadow(takeover, standby, owner) and may_continue
        if not may_continue or (standby.refused_id == newest.checkpoint_id and not is_late):
            return False
        if self.needs_renewal(takeover, owner):
            return True
        if takeover.phase == "preparing":
            takeover.enter_phase("preloading", now)
        is_loaded = standby.position == newest.checkpoint_id
        if takeover.phase == "preloading" and is_loaded and not is_late:
            if owner.measurements.has_grown:  # The preload has shown nothing of the link.
                return False
            takeover.note_preload(now)
            if not self._is_shadow_due(takeover, owner):
                return False
            takeover.enter_phase("logging", now)
        attempt = self._checkpoints.attempt
        if takeover.phase == "logging" and attempt and attempt.cut.label is None:
            takeover.set_base(attempt.checkpoint_id)
            takeover.enter_phase("shadowing", now)
        if takeover.phase == "logging" and self._is_store_late():
            return False
        return now - takeover.changed_at < self._costs.load_timeout_seconds

    def drop_late_shadow(self, takeover: Takeover, standby: InstanceReport) -> None:
        """A switch waits for a shadow no longer than its first load took, and a hold not at all."""
        switch, now = self._checkpoints.switch, self._environment.now
        lag_seconds = takeover.first_lag[1] if takeover.first_lag else 0.0
        timeout = lag_seconds + 2 * self._costs.highest.capture_seconds
        timeout += self._environment.parameters.heartbeat_seconds
        is_late = (
            switch is not None and switch.is_captured and now - switch.cut.changed_at > timeout
        )
        is_late &= not self._environment.parameters.forces_shadows
        if self._checkpoints.hold is not None or (is_late and standby.phase == "shadowing"):
            takeover.set_base(None)

    def _is_store_late(self) -> bool:
        """No checkpoint starts during an append, and no takeover waits for the store."""
        parameters = self._environment.parameters
        if self._pending_append is None or parameters.forces_shadows:
            return False
        return self._environment.now - self._pending_append[1] > 2 * parameters.heartbeat_seconds

    def _is_shadow_due(self, takeover: Takeover, owner: Member) -> bool:
        seconds = self.estimate_switch_seconds(takeover, owner)
        return (
            self._environment.parameters.uses_shadows
            and (self._environment.parameters.forces_shadows or self._is_shadow_useful(owner))
            and owner.slack_seconds > SHADOW_SLACK_FACTOR * seconds
        )

    def _is_shadow_useful(self, owner: Member) -> bool:
        """It is not after useless ones, or if the group can join the switch of a slow shadow."""
        costs = self._costs.get_node_costs(owner)
        if self._skipped_count:
            self._skipped_count -= 1
            return False
        if self._change_seconds is None or self._final_lag_seconds is None:
            return is_shadow_worthwhile(costs)
        return self._change_seconds > self._final_lag_seconds + compute_switch_overhead(costs)

    def _get_lag(self, takeover: Takeover) -> float | None:
        standby = self._members.get_instance(takeover.target)
        progress = self._members.get_progress(takeover.target)
        if standby is None or progress is None or standby.phase != "shadowing":
            return None
        return progress.lag_seconds if standby.shadow_id == takeover.base_id else None

    def _estimate_pull(self, takeover: Takeover) -> float | None:
        """Return the time in which the standby obtains the pages of a switch, if that is known."""
        if (lag_seconds := self._get_lag(takeover)) is not None:
            return lag_seconds
        is_preloaded = takeover.preload_seconds and takeover.phase != "preloading"
        return self._change_seconds if is_preloaded else None

    def _project_lag(self, takeover: Takeover, owner: Member) -> float | None:
        """Return the shadow's lag at the end of the slack, once its rate is known."""
        lag_seconds, first_lag = self._get_lag(takeover), takeover.first_lag
        if lag_seconds is None or first_lag is None:
            return None
        seconds = self._environment.now - first_lag[0]
        if seconds < self._get_settling_seconds() or lag_seconds >= first_lag[1]:
            return None
        rate = (first_lag[1] - lag_seconds) / seconds
        return max(0.0, lag_seconds - rate * owner.slack_seconds)

    def _get_settling_seconds(self) -> float:
        """The first samples say little, since a lag is known only to a step and a heartbeat."""
        parameters = self._environment.parameters
        return 4 * (self._costs.highest.step_seconds + parameters.keepalive_seconds)

    def _watch_shadow(self, takeover: Takeover, standby: InstanceReport, owner: Member) -> bool:
        """Return whether the shadow is worth running on."""
        costs, now = self._costs, self._environment.now
        if (lag_seconds := self._get_lag(takeover)) is None:
            if standby.shadow_id == takeover.base_id:
                # It has no lag while its source makes no call, as in a deadlock.
                is_alive = standby.phase == "shadowing" and (
                    takeover.note_shadow(now) < self._get_settling_seconds()
                    or self._environment.parameters.forces_shadows
                )
            else:
                is_alive = self._is_base_kept(takeover) and standby.refused_id != takeover.base_id
            return is_alive and now - takeover.changed_at < costs.load_timeout_seconds
        start_time, first_lag_seconds = takeover.note_lag(lag_seconds, now)
        if lag_seconds <= compute_caught_up_lag(costs.highest):
            return False
        seconds = now - start_time
        max_seconds = MAX_SHADOW_TRANSFER_COUNT * costs.highest.transfer_seconds
        if seconds < self._get_settling_seconds() or self._environment.parameters.forces_shadows:
            is_overdue = seconds > max_seconds + costs.load_timeout_seconds
            is_overdue &= seconds >= self._get_settling_seconds()
            return not (is_overdue or self._is_stuck(lag_seconds, first_lag_seconds))
        highest_rate = ((1 + LAG_ERROR_SHARE) * first_lag_seconds - lag_seconds) / seconds
        slack_seconds = owner.slack_seconds - PRECOPY_SLACK_FACTOR * self._shared_switch_seconds
        lowest_lag_seconds = lag_seconds - highest_rate * slack_seconds
        return (
            highest_rate > MIN_GAIN_RATE
            and lowest_lag_seconds < compute_break_even_lag(costs.highest, first_lag_seconds)
            and seconds < max_seconds
        )

    def _is_stuck(self, lag_seconds: float, first_lag_seconds: float) -> bool:
        """Return whether a forced shadow has fallen behind by more than a stall explains."""
        parameters = self._environment.parameters
        max_lag_seconds = first_lag_seconds + parameters.failure_timeout_seconds
        return parameters.forces_shadows and lag_seconds > max_lag_seconds

    def _is_base_kept(self, takeover: Takeover) -> bool:
        subjects = (self._checkpoints.attempt, *self._log.list_cached_commits())
        return any(item and item.checkpoint_id == takeover.base_id for item in subjects)
