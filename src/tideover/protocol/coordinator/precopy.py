"""Decides for how long a standby obtains pages while the job runs. See journal/takeover.md."""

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
    MAX_KEPT_LAG_SHARE,
    MAX_SHADOW_TRANSFER_COUNT,
    MIN_CATCH_UP_RATE,
    PRECOPY_SLACK_FACTOR,
    SHADOW_SLACK_FACTOR,
    compute_caught_up_lag,
    compute_commit_latency,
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
        progress = self._members.get_progress(takeover.target)
        if takeover.base_id is None or progress is None or progress.lag_seconds is None:
            return seconds
        costs, parameters = self._costs.highest, self._environment.parameters
        shadow_seconds = progress.lag_seconds + 2 * costs.capture_seconds
        return min(seconds, shadow_seconds + costs.step_seconds + 2 * parameters.heartbeat_seconds)

    def has_time(self, takeover: Takeover, owner: Member) -> bool:
        """Return whether the switch can be delayed, and still end before the last safe moment."""
        seconds = self.estimate_switch_seconds(takeover, owner)
        return owner.slack_seconds > PRECOPY_SLACK_FACTOR * seconds

    def advance_takeover(self, takeover: Takeover, standby: InstanceReport, owner: Member) -> bool:
        """Enter the next phase if that is due. Return False when the group should move."""
        newest, now = self._log.tail.newest_commit, self._environment.now
        if newest is None:
            return False
        is_held = self._checkpoints.hold is not None or self._costs.lacks_copy_targets
        may_continue = not is_held and self.has_time(takeover, owner)
        if takeover.phase == "shadowing":
            return self._watch_shadow(takeover, standby, may_continue=may_continue)
        if not may_continue:
            return False
        if takeover.phase == "preparing":
            takeover.enter_phase("preloading", now)
        if takeover.phase == "preloading" and standby.position == newest.checkpoint_id:
            takeover.note_preload(now)
            if not self._is_shadow_due(takeover, owner):
                return False
            takeover.enter_phase("logging", now)
        attempt = self._checkpoints.attempt
        if takeover.phase == "logging" and attempt and attempt.cut.label is None:
            takeover.set_base(attempt.checkpoint_id)
            takeover.enter_phase("shadowing", now)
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
        if self._checkpoints.hold is not None or (is_late and standby.phase == "shadowing"):
            takeover.set_base(None)

    def _is_shadow_due(self, takeover: Takeover, owner: Member) -> bool:
        seconds = self.estimate_switch_seconds(takeover, owner)
        return (
            self._environment.parameters.uses_shadows
            and is_shadow_worthwhile(self._costs.get_node_costs(owner))
            and owner.slack_seconds > SHADOW_SLACK_FACTOR * seconds
        )

    def _watch_shadow(
        self, takeover: Takeover, standby: InstanceReport, *, may_continue: bool
    ) -> bool:
        """Return whether the shadow should run on. Drop it if it would not shorten the switch."""
        costs, now = self._costs, self._environment.now
        has_started = standby.shadow_id == takeover.base_id
        is_alive = standby.phase == "shadowing" if has_started else self._is_base_kept(takeover)
        progress = self._members.get_progress(takeover.target)
        lag_seconds = progress.lag_seconds if progress and has_started and is_alive else None
        if lag_seconds is None:
            may_continue &= is_alive and now - takeover.changed_at < costs.load_timeout_seconds
            if not may_continue:
                takeover.set_base(None)
            return may_continue
        start_time, first_lag_seconds = takeover.note_lag(lag_seconds, now)
        if lag_seconds <= compute_caught_up_lag(costs.highest):
            return False
        # The first samples say little, since a lag is known only to a step and a heartbeat.
        resolution = costs.highest.step_seconds + self._environment.parameters.keepalive_seconds
        seconds, gain_seconds = now - start_time, first_lag_seconds - lag_seconds
        is_gaining = seconds < 4 * resolution or (
            gain_seconds + costs.highest.step_seconds > MIN_CATCH_UP_RATE * seconds
            and seconds < MAX_SHADOW_TRANSFER_COUNT * costs.highest.transfer_seconds
        )
        if may_continue and is_gaining:
            return True
        if lag_seconds > MAX_KEPT_LAG_SHARE * first_lag_seconds:
            takeover.set_base(None)
        return False

    def _is_base_kept(self, takeover: Takeover) -> bool:
        subjects = (self._checkpoints.attempt, *self._log.list_cached_commits())
        return any(item and item.checkpoint_id == takeover.base_id for item in subjects)
