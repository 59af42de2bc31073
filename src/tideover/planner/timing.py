"""The durations of single events, from the inputs and the runtime's own rules."""

import math
from dataclasses import dataclass

from tideover.agent.cache.cores import count_shares
from tideover.planner.inputs import Inputs
from tideover.protocol import intervals, takeover_policy
from tideover.protocol.coordinator.transfers import MAX_BACKGROUND_UPLOADS
from tideover.protocol.messages import Measurements
from tideover.protocol.parameters import Parameters

# The measured shares of a capped link, and of a flush's allowance, that transfers reach.
LINK_EFFICIENCY = 0.98
FLUSH_EFFICIENCY = 0.94


@dataclass(frozen=True)
class Waves:
    """The waves of a live takeover. `lag_seconds` is that of a shadow which has just started."""

    count: int
    seconds: float
    lag_seconds: float
    catch_up_timeout_seconds: float


def compute_waves(
    rank_count: int,
    step_seconds: float,
    capture_seconds: float,
    transfer_seconds: float,
    other_stream_count: int = 0,
) -> Waves:
    """The first wave has one rank, each rank has one stream, and waves start between steps."""
    piece_seconds = transfer_seconds / rank_count
    size = takeover_policy.compute_wave_size(
        rank_count, step_seconds, capture_seconds, piece_seconds
    )
    sizes = [1, *(min(size, rank_count - start) for start in range(1, rank_count, size))]
    durations = [(item + other_stream_count) * piece_seconds for item in sizes]
    step_count = sum(math.ceil(duration / step_seconds) for duration in durations)
    seconds = step_count * step_seconds + len(sizes) * capture_seconds
    lag_seconds = max(step_seconds, *durations)
    timeout_seconds = takeover_policy.compute_catch_up_timeout(seconds, lag_seconds)
    return Waves(len(sizes), seconds, lag_seconds, timeout_seconds)


class Timing:
    """What each event takes under one choice of settings.

    Attributes:
        costs: What the coordinator would measure.
        commit_seconds: From the start of a cut to its record.
        background_seconds: What the copies of one checkpoint cost the running ranks.
        shared_waves: The waves while a checkpoint's copies share their link.
        shadow_seconds: What a live takeover costs the running ranks, beyond its checkpoint.
    """

    def __init__(self, inputs: Inputs, parameters: Parameters) -> None:
        self._inputs, self._parameters = inputs, parameters
        self.max_loss_seconds = parameters.max_loss_seconds
        link_rate = LINK_EFFICIENCY * inputs.link_bytes_per_second
        total_bytes = inputs.node_count * inputs.state_bytes
        self.transfer_seconds = inputs.state_bytes / link_rate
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
            setup_seconds=inputs.replacement_setup_seconds,
            capture_seconds=inputs.pause_seconds,
            transfer_seconds=self.transfer_seconds,
        )
        self.latency_seconds = takeover_policy.compute_commit_latency(self.costs)
        self.holder_count = min(parameters.replica_count, inputs.node_count + inputs.spare_count)
        copy_count = self.holder_count - 1
        self.commit_seconds = inputs.step_seconds + inputs.pause_seconds
        self.commit_seconds += copy_count * self.transfer_seconds or self.flush_seconds
        self.background_seconds = copy_count * inputs.replication_seconds
        sizes = (inputs.ranks_per_node, inputs.step_seconds, inputs.wave_seconds)
        self.waves = compute_waves(*sizes, self.transfer_seconds)
        stream_count = count_shares(inputs.ranks_per_node)
        self.shared_waves = compute_waves(*sizes, self.transfer_seconds, stream_count)
        # The source sends the waves, and the replacement later receives its own bundle.
        self.shadow_seconds = self.waves.count * inputs.wave_seconds + inputs.replication_seconds
        uploader_count = min(inputs.node_count, MAX_BACKGROUND_UPLOADS)
        link_share = min(0.5, flush_rate / uploader_count / link_rate)
        self._upload_link_share = link_share * uploader_count / inputs.node_count

    def compute_fetch_seconds(self, *, is_flushing: bool) -> float:
        """Return the mean time for a lost group's bundle, whose holder may be uploading."""
        return self.transfer_seconds / (1 - self._upload_link_share * is_flushing)

    def compute_checkpoint_interval(self, seconds_per_loss: float) -> float:
        """Return the coordinator's choice for this estimate of the time between sudden losses."""
        cost_seconds = self._inputs.pause_seconds + self.background_seconds
        seconds = intervals.compute_checkpoint_interval(
            self._parameters, cost_seconds, self.latency_seconds, seconds_per_loss
        )
        return seconds + self.compute_boundary_delay(seconds)

    def compute_boundary_delay(self, progress_seconds: float) -> float:
        """Return the time until a model's next marker, before which there is no cut."""
        inputs = self._inputs
        return -progress_seconds % inputs.restart_interval_seconds * (inputs.mode == "marker")

    def compute_catch_up(self, waves: Waves, available_seconds: float) -> tuple[float, float]:
        """Return the time from the last wave to the hold, and the hold's duration."""
        inputs = self._inputs
        excess_seconds = waves.lag_seconds - inputs.step_seconds
        needed_seconds = excess_seconds / inputs.wait_share if inputs.wait_share else math.inf
        needed_seconds = max(needed_seconds, 2 * inputs.step_seconds)
        seconds = min(needed_seconds, waves.catch_up_timeout_seconds, available_seconds)
        lag_seconds = max(inputs.step_seconds, waves.lag_seconds - inputs.wait_share * seconds)
        # The primaries capture while the shadows finish.
        return seconds, max(lag_seconds, inputs.pause_seconds) + inputs.switch_seconds
