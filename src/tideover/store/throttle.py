"""Bandwidth limits for threads and for asyncio tasks."""

import math
import threading
import time

_BURST_SECONDS = 0.01


class TokenBucket:
    """Limits the total rate of all callers, which are served in the order of their calls.

    Each call reserves the next interval of a shared schedule and sleeps until its end. The
    schedule may lag the clock by `burst_seconds`, so that late wake-ups cost no bandwidth.
    """

    def __init__(
        self, bytes_per_second: float | None, burst_seconds: float = _BURST_SECONDS
    ) -> None:
        self.bytes_per_second = bytes_per_second
        self._burst_seconds = burst_seconds
        self._schedule_end_time = -math.inf
        self._lock = threading.Lock()

    @property
    def bytes_per_second(self) -> float | None:
        """The limit, or None for no limit. A new value applies to later calls."""
        return self._bytes_per_second

    @bytes_per_second.setter
    def bytes_per_second(self, value: float | None) -> None:
        if value is not None and not value > 0:
            raise ValueError(f"bytes_per_second must be positive or None, not {value}")
        self._bytes_per_second = value

    def consume(self, byte_count: int) -> None:
        """Sleep until `byte_count` more bytes are within the limit."""
        if delay_seconds := self.reserve(byte_count):
            time.sleep(delay_seconds)

    def reserve(self, byte_count: int) -> float:
        """Account for `byte_count` bytes, and return the seconds that the caller must wait."""
        bytes_per_second = self._bytes_per_second
        if bytes_per_second is None:
            return 0.0
        with self._lock:
            now = time.monotonic()
            start_time = max(self._schedule_end_time, now - self._burst_seconds)
            self._schedule_end_time = start_time + byte_count / bytes_per_second
            return max(0.0, self._schedule_end_time - now)
