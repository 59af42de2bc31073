"""The move of one group to a standby, while the group's routed instance is alive.

| Phase         | The standby                                  | Timeout                          |
|---------------|----------------------------------------------|----------------------------------|
| preparing     | replays set-up                               | `Failures` evicts its node       |
| deferred      | leaves the link to a checkpoint's copies     | the source's slack               |
| shadowing     | receives the waves, and catches up           | its own; slack; slowdown budget  |
| ready         | follows its primaries until the job holds    | the step timeout                 |
| synchronizing | replays up to the hold, and compares digests | the transfer timeout             |
| copying       | loads the hold's bundle: stop-and-copy       | the link's and the step timeout  |

The takeover ends when the standby has the state of the hold, and the route changes.
"""

import math
from dataclasses import dataclass

from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.messages import (
    InstanceReport,
    ShadowReport,
    TakeoverPhase,
    TakeoverState,
)

LIVE_PHASES: tuple[TakeoverPhase, ...] = ("shadowing", "ready", "synchronizing")
# A rollback returns a takeover to "preparing" from any phase.
TRANSITIONS: dict[TakeoverPhase, tuple[TakeoverPhase, ...]] = {
    "preparing": ("deferred", "shadowing", "copying"),
    "deferred": ("shadowing", "copying", "preparing"),
    "shadowing": ("ready", "synchronizing", "copying", "preparing"),
    "ready": ("shadowing", "synchronizing", "copying", "preparing"),
    "synchronizing": ("shadowing", "ready", "copying", "preparing"),
    "copying": ("preparing",),
}
# Forwarding competes with the job for the link and the cores. Once that has cost this share of a
# stop-and-copy, the job holds instead of waiting for the shadows any longer.
SLOWDOWN_BUDGET = 0.5
# Shadowing may take this many transfer timeouts, plus this many steps per rank.
SHADOWING_TRANSFER_TIMEOUTS = 4
SHADOWING_STEPS_PER_RANK = 5


@dataclass
class _Slowdown:
    """The time that slower steps have cost since the waves started."""

    step_seconds: float
    updated_at: float
    lost_seconds: float = 0.0


class Takeover:
    """All that the coordinator knows about one move.

    Attributes:
        target: The standby's route.
        shadow_id: Names the live takeover while the phase is one of `LIVE_PHASES`.
        is_speculative: The standby is needed only if the group's suspected node is lost.
        are_waves_too_slow: The slowdown's budget was spent before the last wave had arrived.
    """

    def __init__(self, environment: Environment, costs: Costs, state: TakeoverState) -> None:
        self.target, self.phase, self.shadow_id = state.target, state.phase, state.shadow_id
        self.are_waves_too_slow = self.is_speculative = False
        self._environment = environment
        self._costs = costs
        self._phase_started_at = environment.now
        self._slowdown = _Slowdown(0.0, environment.now)

    @property
    def needs_hold(self) -> bool:
        """Whether the job should hold for the standby."""
        return self.phase in ("ready", "synchronizing", "copying")

    @property
    def may_delay_hold(self) -> bool:
        """Whether the hold can wait for another standby's set-up and waves, at no cost."""
        costs = self._costs
        timeout = costs.highest.setup_seconds + costs.transfer_timeout_seconds
        is_overdue = self._environment.now - self._phase_started_at > timeout
        return not (is_overdue or self._is_over_budget())

    def set_speculative(self, is_speculative: bool) -> None:
        """A speculative standby stays in the phase "preparing", and its failure has no effect."""
        self.is_speculative = is_speculative

    def export_state(self) -> TakeoverState:
        """Return what a successor needs. Its timeouts start anew."""
        return TakeoverState(self.target, self.phase, self.shadow_id)

    def enter_phase(self, phase: TakeoverPhase) -> None:
        """Make a legal transition, or stay in the phase."""
        if phase == self.phase:
            return
        if phase not in TRANSITIONS[self.phase]:
            raise RuntimeError(f"{self.target} cannot go from {self.phase!r} to {phase!r}")
        environment = self._environment
        self.phase, self._phase_started_at = phase, environment.now
        if phase not in LIVE_PHASES:
            self.shadow_id = None
        elif self.shadow_id is None:
            self.shadow_id = environment.create_id()
            self._slowdown = _Slowdown(self._costs.highest.step_seconds, environment.now)

    def follow_shadow(
        self, standby: InstanceReport, slack_seconds: float, *, is_job_held: bool
    ) -> None:
        """Set the phase from the shadow's report. One that fails or is late gets a copy instead."""
        report = self._get_report(standby)
        state, is_late = report.state if report else "starting", slack_seconds <= 0
        self._track_slowdown()
        is_over_budget = self._is_over_budget()
        self.are_waves_too_slow |= state == "starting" and is_over_budget
        if state in ("failed", "diverged") or (state == "starting" and is_late):
            self.enter_phase("copying")
        elif report is not None and (state == "ready" or is_late or is_over_budget):
            self.enter_phase("synchronizing" if is_job_held else "ready")
        else:
            self.enter_phase("shadowing")
        if self._environment.now - self._phase_started_at > self._get_shadow_timeout():
            self.enter_phase("copying")

    def is_sending_waves(self, standby: InstanceReport) -> bool:
        """Return whether the shadows still lack a part of the state."""
        report = self._get_report(standby)
        return self.phase == "shadowing" and (report is None or report.state == "starting")

    def get_position(self, standby: InstanceReport) -> str | None:
        """Return the checkpoint whose state the standby has."""
        if self.shadow_id is None:
            return standby.position
        report = self._get_report(standby)
        return report.checkpoint_id if report else None

    def _get_shadow_timeout(self) -> float:
        parameters, costs = self._environment.parameters, self._costs
        if self.phase == "shadowing":
            return (
                SHADOWING_TRANSFER_TIMEOUTS * costs.transfer_timeout_seconds
                + SHADOWING_STEPS_PER_RANK * parameters.group_size * costs.highest.step_seconds
                + 2 * parameters.failure_timeout_seconds
            )
        return costs.transfer_timeout_seconds if self.phase == "synchronizing" else math.inf

    def _get_report(self, standby: InstanceReport) -> ShadowReport | None:
        shadow = standby.shadow
        return shadow if shadow and shadow.shadow_id == self.shadow_id else None

    def _track_slowdown(self) -> None:
        environment, costs, slowdown = self._environment, self._costs.highest, self._slowdown
        if slowdown.step_seconds and costs.step_seconds and not self._is_over_budget():
            lost_share = 1 - slowdown.step_seconds / costs.step_seconds
            slowdown.lost_seconds += (environment.now - slowdown.updated_at) * lost_share
        slowdown.updated_at = environment.now

    def _is_over_budget(self) -> bool:
        # Step times arrive with heartbeats, so a smaller loss cannot be told from their noise.
        budget_seconds = max(
            SLOWDOWN_BUDGET * self._costs.highest.transfer_seconds,
            self._environment.parameters.heartbeat_seconds,
        )
        return self.shadow_id is not None and self._slowdown.lost_seconds > budget_seconds
