"""The timing rules of a takeover, as pure functions of measured costs. The planner shares them."""

from tideover.protocol.messages import Measurements

# Beyond the time for the first copies, the last safe moment leaves this many commit latencies, and
# this share of the notice.
LATENCY_MARGIN = 1
NOTICE_MARGIN = 0.1
# In a burst it leaves this many measured replications, but for them at most this share.
BURST_REPLICATION_FACTOR = 2
MAX_BURST_SHARE = 0.75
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
# A group stays on its warned node only while the expected stall falls by this share of the time. A
# lower gain is not worth the risk that the node goes early, which is a rollback.
MIN_GAIN_RATE = 0.02
# A shadow runs for at most this many transfer times.
MAX_SHADOW_TRANSFER_COUNT = 20
# Each further useless shadow in a row doubles the takeovers that get none, up to this number.
MAX_SKIPPED_SHADOW_COUNT = 15
# It is dropped with more than this share of its first lag.
MAX_KEPT_LAG_SHARE = 0.9
CAUGHT_UP_TRANSFER_SHARE = 0.01
# The error of a lag, such as the page faults of a shadow's first step, as a share of the first one.
LAG_ERROR_SHARE = 0.05
# The slack, in commit latencies, for a checkpoint of ranks that have grown and for its preload.
RENEWAL_SLACK_FACTOR = 2 + PRECOPY_SLACK_FACTOR


def compute_boundary_wait(costs: Measurements) -> float:
    """Return the time that an urgent cut allows for the ranks to reach a step boundary."""
    return min(2 * costs.step_seconds, BOUNDARY_TIMEOUT_SECONDS)


def compute_commit_latency(costs: Measurements) -> float:
    """Return the expected time from the start of a cut until its pieces are on other nodes."""
    return compute_boundary_wait(costs) + costs.capture_seconds + costs.transfer_seconds


def compute_switch_overhead(costs: Measurements) -> float:
    """Return the part of a switch's stall that is no transfer: a capture, and a load in place."""
    return 4 * costs.capture_seconds + SHADOW_START_SECONDS


def is_shadow_worthwhile(costs: Measurements) -> bool:
    """Return whether the transfer of a half-changed state takes longer than a shadow costs."""
    return costs.transfer_seconds > compute_switch_overhead(costs)


def compute_caught_up_lag(costs: Measurements) -> float:
    """Return the lag that is not worth reducing. A shadow ends a step only after its source.

    It also runs on while its source is captured.
    """
    min_seconds = CAUGHT_UP_TRANSFER_SHARE * costs.transfer_seconds
    return max(costs.step_seconds, costs.capture_seconds, min_seconds)


def compute_break_even_lag(costs: Measurements, first_lag_seconds: float) -> float:
    """Return the lag at which a switch takes as long as without the shadow.

    The first lag is a transfer and a load, of which the load takes about two captures longer than
    the capture that the shadow hides.
    """
    seconds = first_lag_seconds - 2 * costs.capture_seconds
    return max(compute_caught_up_lag(costs), min(seconds, MAX_KEPT_LAG_SHARE * first_lag_seconds))


def is_notice_worth_awaiting(stall_seconds: float, seconds_per_notice: float) -> bool:
    """Return whether a ready takeover waits for further notices, which then share its stall."""
    return stall_seconds > MIN_GAIN_RATE * seconds_per_notice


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


def compute_burst_margin(replication_seconds: float, notice_seconds: float) -> float:
    """Return the least safety margin while several nodes with ranks have notices.

    A hold's commit waits for its slowest copy, which a node's best rate does not predict.
    """
    return min(BURST_REPLICATION_FACTOR * replication_seconds, MAX_BURST_SHARE * notice_seconds)


def compute_store_margin(notice_seconds: float, max_loss_seconds: float) -> float:
    """Return the least safety margin if only the store can save a checkpoint.

    No measurement bounds the next upload: its pieces carry all new output, and the store may have
    slowed. So the job holds at once, unless the notice is long.
    """
    return min(notice_seconds, max_loss_seconds / 2, MAX_STORE_MARGIN_SECONDS)


def may_finish_late(costs: Measurements, notice_seconds: float, margin_seconds: float) -> bool:
    """Return whether a takeover that starts at the notice may pass the last safe moment."""
    return notice_seconds < 1.25 * compute_commit_latency(costs) + margin_seconds
