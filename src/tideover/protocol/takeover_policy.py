"""The timing rules of a takeover, as pure functions of measured costs. The planner shares them."""

from tideover.protocol.messages import Measurements

# Beyond the time for the first copies, the last safe moment leaves this many commit latencies, and
# this share of the notice.
LATENCY_MARGIN = 1
NOTICE_MARGIN = 0.1
# Bounds the pause during a long notice, which may yet be withdrawn.
MAX_STORE_MARGIN_SECONDS = 300.0
# A cut that cannot wait for long gives the ranks at most this time to reach a step boundary.
BOUNDARY_TIMEOUT_SECONDS = 1.0
# The slack, in multiples of a switch's longest duration, that a shadow needs at its start, that any
# pre-copy needs to go on, and that a switch needs. With less, the job holds and commits.
SHADOW_SLACK_FACTOR = 2.5
PRECOPY_SLACK_FACTOR = 1.25
SWITCH_SLACK_FACTOR = 0.5
# A shadow costs a capture on every node and one more on its own, and this much for its start.
SHADOW_START_SECONDS = 0.1
# It runs while its lag falls by this share of the time, and for at most this many transfer times.
MIN_CATCH_UP_RATE = 0.005
MAX_SHADOW_TRANSFER_COUNT = 20
# Its first lag is the time of a stop-and-copy, so it is dropped with more than this share of that.
MAX_KEPT_LAG_SHARE = 0.9
CAUGHT_UP_TRANSFER_SHARE = 0.01


def compute_boundary_wait(costs: Measurements) -> float:
    """Return the time that an urgent cut allows for the ranks to reach a step boundary."""
    return min(2 * costs.step_seconds, BOUNDARY_TIMEOUT_SECONDS)


def compute_commit_latency(costs: Measurements) -> float:
    """Return the expected time from the start of a cut until its pieces are on other nodes."""
    return compute_boundary_wait(costs) + costs.capture_seconds + costs.transfer_seconds


def is_shadow_worthwhile(costs: Measurements) -> bool:
    """Return whether the transfer of a half-changed state takes longer than a shadow costs."""
    return costs.transfer_seconds > 4 * costs.capture_seconds + SHADOW_START_SECONDS


def compute_caught_up_lag(costs: Measurements) -> float:
    """Return the lag that is not worth reducing. A shadow ends a step only after its source."""
    return max(costs.step_seconds, CAUGHT_UP_TRANSFER_SHARE * costs.transfer_seconds)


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
    return notice_seconds < 1.25 * compute_commit_latency(costs) + margin_seconds
