"""The timing rules of a takeover, as pure functions of measured costs. The planner shares them."""

import math

from tideover.protocol.messages import Measurements
from tideover.protocol.parameters import TakeoverMethod

# Beyond the time for the first copies, the last safe moment leaves this many commit latencies, and
# this share of the notice.
LATENCY_MARGIN = 1
NOTICE_MARGIN = 0.1
# Bounds the pause during a long notice, which may yet be withdrawn.
MAX_STORE_MARGIN_SECONDS = 300.0
# Waves use the link less fully than one transfer does.
WAVE_TIME_FACTOR = 1.2
# Receive logs that take more of the link than this make a live takeover the slower method.
MAX_LINK_SHARE = 0.5
# A wave starts only at a step boundary, so it should keep the link busy for this share of a step.
STEP_SHARE = 0.8
# Shadows that have not caught up within this multiple of the waves' duration are not going to.
CATCH_UP_FACTOR = 1.5
# The same as a multiple of their lag: a shadow gains its primary's waiting time, a tenth of a step.
CATCH_UP_LAGS = 10


def compute_commit_latency(costs: Measurements) -> float:
    """Return the expected time from the start of a cut until its pieces are on other nodes."""
    return 2 * costs.step_seconds + costs.capture_seconds + costs.transfer_seconds


def compute_safety_margin(
    latency_seconds: float,
    first_copy_rounds: int,
    notice_seconds: float,
    slowest_latency_seconds: float = 0.0,
) -> float:
    """Return the time from the last safe moment to a warned node's deadline.

    `latency_seconds` is that of the node's own bundles. The first copies also fit if their target
    has the slowest link that may receive one, but then with no slack.
    """
    copy_seconds = max(
        (first_copy_rounds + LATENCY_MARGIN) * latency_seconds,
        first_copy_rounds * slowest_latency_seconds,
    )
    return copy_seconds + NOTICE_MARGIN * notice_seconds


def compute_store_margin(notice_seconds: float, max_loss_seconds: float) -> float:
    """Return the least safety margin if only the store can save a checkpoint.

    No measurement bounds the next upload: its pieces carry all new output, and the store may have
    slowed. So the job holds at once, unless the notice is long.
    """
    return min(notice_seconds, max_loss_seconds / 2, MAX_STORE_MARGIN_SECONDS)


def may_finish_late(costs: Measurements, notice_seconds: float, margin_seconds: float) -> bool:
    """Return whether a takeover that starts at the notice may pass the last safe moment."""
    takeover_seconds = costs.setup_seconds + compute_commit_latency(costs)
    return notice_seconds < 1.25 * takeover_seconds + margin_seconds


def is_live_better(
    method: TakeoverMethod, costs: Measurements, log_share: float, slack_seconds: float
) -> bool:
    """Return whether to move a group live, `slack_seconds` before the last safe moment."""
    if method == "copy" or slack_seconds <= 0:
        return False
    # The job waits for the shadow's last step, the captures and the digests.
    stall_seconds = costs.step_seconds + 3 * costs.capture_seconds
    log_seconds = log_share * costs.transfer_seconds
    link_share = log_seconds / costs.step_seconds if costs.step_seconds else 0.0
    if method == "live" or link_share > MAX_LINK_SHARE:
        return method == "live"
    # On average, half of the logs share the link with the waves.
    transfer_seconds = costs.transfer_seconds / (1 - link_share / 2)
    wave_seconds = WAVE_TIME_FACTOR * transfer_seconds + 2 * costs.step_seconds
    return stall_seconds < costs.transfer_seconds and wave_seconds < slack_seconds


def may_defer_waves(
    method: TakeoverMethod, costs: Measurements, log_share: float, slack_seconds: float
) -> bool:
    """Return whether a live takeover can wait for a checkpoint's copies, and still catch up.

    A wave that shares the link with those copies leaves its shadows several times the lag.
    """
    remaining_seconds = slack_seconds - compute_commit_latency(costs)
    return method != "copy" and is_live_better("auto", costs, log_share, remaining_seconds)


def compute_wave_size(
    rank_count: int, step_seconds: float, capture_seconds: float, piece_seconds: float
) -> int:
    """Balance k waves' k captures against the 1/k of the transfer that they leave as lag."""
    balanced_size = math.sqrt(rank_count * capture_seconds / piece_seconds)
    return max(1, round(balanced_size), math.ceil(STEP_SHARE * step_seconds / piece_seconds))


def compute_catch_up_timeout(waves_seconds: float, lag_seconds: float) -> float:
    """Return how long the shadows may try to catch up after the last wave."""
    return min(CATCH_UP_FACTOR * waves_seconds, CATCH_UP_LAGS * lag_seconds)
