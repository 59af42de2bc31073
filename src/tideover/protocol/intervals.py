"""The checkpoint interval policy: Daly's formula per level, within the bound on lost work."""

import math

from tideover.protocol.messages import Measurements
from tideover.protocol.parameters import Parameters
from tideover.protocol.takeover_policy import compute_commit_latency
from tideover.support.units import format_duration

# Priors: 5% of the reclaims on 64 nodes, one per 40 minutes, come without notice, and a loss that
# takes every copy of a piece happens about once a day.
PRIOR_NODE_COUNT = 64
PRIOR_SECONDS_PER_NOTICE = 2_400.0
PRIOR_SECONDS_PER_SUDDEN_LOSS = 48_000.0
PRIOR_SECONDS_PER_COPY_LOSS = 86_400.0

# The share of its duration by which replication slows the ranks, until the steps' timestamps give a
# measurement. See journal/intervals-and-levels.md.
PRIOR_REPLICATION_COST_SHARE = 0.15
# Noise in the steps can hide a smaller share, and flushes also cost requests to the store.
MINIMUM_FLUSH_COST_SHARE = 0.04
MINIMUM_COST_SECONDS = 0.001
# With a fixed checkpoint interval, the store is at most this many checkpoints behind.
CHECKPOINTS_PER_FLUSH = 10
# A program may delay a cut for half of `max_loss_seconds`. With an interval of at most this share,
# the cut still precedes the pause.
OBSTRUCTED_INTERVAL_SHARE = 0.35


def compute_daly_interval(cost_seconds: float, seconds_per_failure: float) -> float:
    """Return the computing time between checkpoints that minimises the expected loss."""
    if cost_seconds >= 2 * seconds_per_failure:
        return seconds_per_failure
    ratio = cost_seconds / (2 * seconds_per_failure)
    first_order = math.sqrt(2 * cost_seconds * seconds_per_failure)
    return first_order * (1 + math.sqrt(ratio) / 3 + ratio / 9) - cost_seconds


def estimate_seconds_per_sudden_loss(
    parameters: Parameters, observed_seconds: float, sudden_loss_count: int
) -> float:
    """Return the mean time between losses, with the prior weighted as one observation."""
    prior_seconds = _scale_prior(parameters, PRIOR_SECONDS_PER_SUDDEN_LOSS)
    return (prior_seconds + observed_seconds) / (1 + sudden_loss_count)


def estimate_seconds_per_notice(
    parameters: Parameters, observed_seconds: float, notice_count: int
) -> float:
    """Return the mean time between notices, likewise."""
    prior_seconds = _scale_prior(parameters, PRIOR_SECONDS_PER_NOTICE)
    return (prior_seconds + observed_seconds) / (1 + notice_count)


def _scale_prior(parameters: Parameters, seconds: float) -> float:
    return seconds * min(1.0, PRIOR_NODE_COUNT / parameters.group_count) / parameters.time_scale


def estimate_checkpoint_cost(costs: Measurements) -> float:
    """Return the time that a checkpoint adds to the job: its pause and the slower steps."""
    if costs.checkpoint_seconds is None:
        return costs.capture_seconds + PRIOR_REPLICATION_COST_SHARE * compute_commit_latency(costs)
    return max(costs.capture_seconds, costs.checkpoint_seconds)


def compute_checkpoint_interval(
    parameters: Parameters, cost_seconds: float, latency_seconds: float, seconds_per_loss: float
) -> float:
    """Return the time between cuts. `max_loss_seconds` shortens it, at most to the latency."""
    interval = parameters.checkpoint_interval_seconds
    if interval is None:
        interval = compute_daly_interval(max(MINIMUM_COST_SECONDS, cost_seconds), seconds_per_loss)
    max_seconds = compute_max_checkpoint_interval(parameters, latency_seconds)
    return min(interval, max(latency_seconds, max_seconds))


def describe_interval_limit(parameters: Parameters, latency_seconds: float) -> str | None:
    """Return a warning if `max_loss_seconds` overrides the interval that the user expects."""
    max_seconds = compute_max_checkpoint_interval(parameters, latency_seconds)
    interval = parameters.checkpoint_interval_seconds
    if latency_seconds <= max_seconds and (interval is None or interval <= max_seconds):
        return None
    max_loss = f"--max-loss {format_duration(parameters.max_loss_seconds)}"
    if interval is None or latency_seconds > max_seconds:
        return (
            f"a commit takes {format_duration(latency_seconds)}, so checkpoints run back to back "
            f"and the job may wait for them to keep {max_loss}; raise it for fewer checkpoints"
        )
    return (
        f"--checkpoint-interval {format_duration(interval)} is reduced to "
        f"{format_duration(max_seconds)} to keep {max_loss}; raise --max-loss to use it"
    )


def compute_max_checkpoint_interval(parameters: Parameters, latency_seconds: float) -> float:
    """Return the longest time between cuts that `max_loss_seconds` allows."""
    return max(0.0, 0.8 * parameters.max_loss_seconds - 2 * latency_seconds)


def may_defer_checkpoint(
    parameters: Parameters, latency_seconds: float, age_seconds: float
) -> bool:
    """Return whether a due checkpoint may wait for the hold of a running live takeover."""
    is_automatic = parameters.checkpoint_interval_seconds is None
    return is_automatic and age_seconds < compute_max_checkpoint_interval(
        parameters, latency_seconds
    )


def compute_store_interval(
    parameters: Parameters, flush_seconds: float, lost_share: float | None = None
) -> float:
    """Return the time between the starts of flushes. The store is idle at least half of it."""
    if parameters.store_interval_seconds is not None:
        return parameters.store_interval_seconds
    cost = max(MINIMUM_COST_SECONDS, max(lost_share or 0, MINIMUM_FLUSH_COST_SHARE) * flush_seconds)
    interval = compute_daly_interval(cost, PRIOR_SECONDS_PER_COPY_LOSS / parameters.time_scale)
    if parameters.checkpoint_interval_seconds is not None:
        interval = min(interval, CHECKPOINTS_PER_FLUSH * parameters.checkpoint_interval_seconds)
    return max(interval, 2 * flush_seconds)
