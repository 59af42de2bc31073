"""The durations of single events, from the inputs and the runtime's own rules."""

import math
from typing import NamedTuple

from tideover.planner.inputs import Inputs
from tideover.protocol import intervals, takeover_policy
from tideover.protocol.coordinator.transfers import MAX_BACKGROUND_UPLOADS
from tideover.protocol.messages import Measurements
from tideover.protocol.parameters import Parameters

# The measured shares of a capped link, and of a flush's allowance, that transfers reach.
LINK_EFFICIENCY = 0.98
FLUSH_EFFICIENCY = 0.94
# The messages and connections of a switch between machines. See journal/machine-lab.md.
MIN_SWITCH_SECONDS = 0.4


class Switch(NamedTuple):
    """The delays from a standby's start to the shadow's checkpoint, if any, and to the stall."""

    shadow_delay_seconds: float
    delay_seconds: float
    stall_seconds: float


class Timing:
    """What each event takes under one choice of settings.

    Attributes:
        costs: What the coordinator would measure.
        change_seconds: The transfer of one node's changed pages. `transfer_seconds` is that of all.
        awaits_notices: A ready takeover waits until its last safe moment, so that others join it.
        commit_seconds: From the start of a cut to its record.
        background_seconds: What the copies of one checkpoint cost the running ranks.
    """

    def __init__(self, inputs: Inputs, parameters: Parameters) -> None:
        self._inputs, self._parameters = inputs, parameters
        self.max_loss_seconds = parameters.max_loss_seconds
        link_rate = LINK_EFFICIENCY * inputs.link_bytes_per_second
        total_bytes = inputs.node_count * inputs.state_bytes
        self.transfer_seconds = inputs.state_bytes / link_rate
        self.change_seconds = inputs.changed_share * self.transfer_seconds
        store_rate = min(inputs.store_bytes_per_second, inputs.node_count * link_rate)
        self.store_restore_seconds = total_bytes / store_rate
        flush_rate = min(
            FLUSH_EFFICIENCY * (parameters.flush_bytes_per_second or math.inf),
            MAX_BACKGROUND_UPLOADS * link_rate,
            store_rate,
        )
        self.flush_seconds = total_bytes / flush_rate
        self.store_interval_seconds = intervals.compute_store_interval(
            parameters, self.flush_seconds, inputs.flush_slowdown
        )
        self.costs = Measurements(
            step_seconds=inputs.step_seconds,
            capture_seconds=inputs.pause_seconds,
            transfer_seconds=self.transfer_seconds,
        )
        self.latency_seconds = takeover_policy.compute_commit_latency(self.costs)
        warned_share = max(1 - inputs.sudden_share, 1e-9)
        self.awaits_notices = takeover_policy.is_notice_worth_awaiting(
            self.latency_seconds, inputs.reclaim_interval_seconds / warned_share
        )
        self.holder_count = min(parameters.replica_count, inputs.node_count + inputs.spare_count)
        copy_count = self.holder_count - 1
        self.commit_seconds = inputs.step_seconds + inputs.pause_seconds
        self.commit_seconds += (
            copy_count * self.change_seconds if copy_count else self.flush_seconds
        )
        self.background_seconds = copy_count * inputs.replication_seconds
        uploader_count = min(inputs.node_count, MAX_BACKGROUND_UPLOADS)
        link_share = min(0.5, flush_rate / uploader_count / link_rate)
        self._upload_link_share = link_share * uploader_count / inputs.node_count

    def compute_fetch_seconds(self, *, is_flushing: bool) -> float:
        """Return the mean time for a lost group's bundle, whose holder may be uploading."""
        return self.transfer_seconds / (1 - self._upload_link_share * is_flushing)

    def plan_switch(self, slack_seconds: float) -> Switch | None:
        """Return None if the time until the last safe moment only allows a hold."""
        inputs, preload_seconds = self._inputs, self.transfer_seconds
        slack_seconds -= preload_seconds
        if slack_seconds <= takeover_policy.PRECOPY_SLACK_FACTOR * self.latency_seconds:
            return None
        first_lag_seconds = self.change_seconds + inputs.restore_seconds
        plain = Switch(math.inf, preload_seconds, inputs.pause_seconds + first_lag_seconds)
        if not (
            takeover_policy.is_shadow_worthwhile(self.costs)
            and slack_seconds > takeover_policy.SHADOW_SLACK_FACTOR * self.latency_seconds
        ):
            return plain
        reserve_seconds = first_lag_seconds + 2 * inputs.pause_seconds + inputs.step_seconds
        replay_seconds = min(
            slack_seconds
            - first_lag_seconds
            - takeover_policy.PRECOPY_SLACK_FACTOR * reserve_seconds,
            takeover_policy.MAX_SHADOW_TRANSFER_COUNT * self.transfer_seconds,
            first_lag_seconds / inputs.wait_share if inputs.wait_share else 0.0,
        )
        replay_seconds = max(0.0, replay_seconds)
        lag_seconds = first_lag_seconds - inputs.wait_share * replay_seconds
        if lag_seconds > takeover_policy.compute_break_even_lag(self.costs, first_lag_seconds):
            return plain  # After a few useless shadows, the coordinator starts hardly any.
        return Switch(
            preload_seconds,
            preload_seconds + first_lag_seconds + replay_seconds,
            max(
                max(lag_seconds, inputs.pause_seconds) + inputs.restore_seconds, MIN_SWITCH_SECONDS
            ),
        )

    def compute_shared_stall(self, preload_seconds_left: float, warned_count: int) -> float:
        """Return what a group with a standby needs of a hold that it joins.

        With several warned nodes, the hold's copies share the link with the move.
        """
        seconds = max(0.0, preload_seconds_left) + min(2, warned_count) * self.change_seconds
        seconds = min(self.transfer_seconds, seconds)
        return self._inputs.pause_seconds + seconds + self._inputs.restore_seconds

    def compute_checkpoint_interval(self, seconds_per_loss: float) -> float:
        """Return the coordinator's choice for this estimate of the time between sudden losses."""
        cost_seconds = self._inputs.pause_seconds + self.background_seconds
        return intervals.compute_checkpoint_interval(
            self._parameters, cost_seconds, self.latency_seconds, seconds_per_loss
        )
