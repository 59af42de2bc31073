"""Keeps the queue on a copy's path short, since the ranks' messages wait in it too.

TCP fills that queue until it loses a packet. It is often beyond the reach of a socket's priority:
in a hypervisor, a tunnel or a switch. See journal/replication-tail.md.
"""

# The target of the delay is this time plus that of these bytes. A round trip also has the queue of
# the opposite copy, so the slower of the two must have the higher target, or it would starve.
TARGET_SECONDS, TARGET_BYTES = 0.003, 768 << 10
# The shares of the delay's excess, and of its increase, that one interval's change removes.
DELAY_GAIN, GRADIENT_GAIN = 0.3, 0.6
MIN_FACTOR, MAX_FACTOR = 0.7, 1.25
# The rate grows by this share, times the number of consecutive intervals without a queue.
PROBE_SHARE = 0.02
# TCP finds the copy's share of the link in this many intervals without a limit.
UNPACED_COUNT = 5
# A queue that outlasts this many intervals at this share of the delivered rate is other traffic's.
MIN_RATE_SHARE, MAX_FLOOR_COUNT = 0.7, 15
# The weight of one interval in the mean of the delivered rate.
MEAN_WEIGHT = 0.25
# A limit of this multiple of that mean has no effect.
RELEASE_FACTOR = 4


class Pacer:
    """Controls the total rate of the streams to one peer, in bytes per second.

    Attributes:
        rate: The limit, or None.
    """

    def __init__(self) -> None:
        self.rate: float | None = None
        self._mean_rate = self._min_rate = self._delay_seconds = 0.0
        self._probe_count = self._floor_count = self._unpaced_count = 0

    def update_rate(self, seconds: float, delivered_rate: float, delay_seconds: float) -> None:
        """End an interval of `seconds`, in which the queue's lowest delay was `delay_seconds`."""
        assert delivered_rate > 0
        self._mean_rate += (delivered_rate - self._mean_rate) * MEAN_WEIGHT
        rate = self.rate or max(delivered_rate, self._mean_rate)
        target_seconds = TARGET_SECONDS + TARGET_BYTES / rate
        increase_seconds, self._delay_seconds = delay_seconds - self._delay_seconds, delay_seconds
        if self.rate is None:
            self._unpaced_count += 1
            if self._unpaced_count < UNPACED_COUNT or delay_seconds <= target_seconds:
                return
            self._min_rate, self._floor_count = MIN_RATE_SHARE * rate, 0
        self._min_rate = max(self._min_rate, MIN_RATE_SHARE * self._mean_rate)
        self._probe_count = (self._probe_count + 1) * (delay_seconds < target_seconds / 2)
        excess_seconds = DELAY_GAIN * (delay_seconds - target_seconds)
        factor = 1 - (excess_seconds + GRADIENT_GAIN * increase_seconds) / seconds
        factor = min(max(factor + PROBE_SHARE * self._probe_count, MIN_FACTOR), MAX_FACTOR)
        self.rate = max(self._min_rate, factor * rate)
        is_at_floor = self.rate * MIN_RATE_SHARE**0.5 < self._min_rate
        self._floor_count = (self._floor_count + 1) * (is_at_floor and excess_seconds > 0)
        is_ineffective = self._probe_count and self.rate > RELEASE_FACTOR * self._mean_rate
        if self._floor_count > MAX_FLOOR_COUNT or is_ineffective:
            self.rate, self._unpaced_count = None, 0
