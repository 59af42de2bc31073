"""Bandwidth limits for threads and for asyncio tasks."""

import asyncio
import math
import threading
import time

_BURST_SECONDS = 0.01
_SHARED_BURST_SECONDS = 0.05
_QUANTUM_SECONDS = 0.004
_FULL_QUANTUM_BACKLOG_SECONDS = 0.1
_MIN_QUANTUM_SIZE = 1 << 10
_MAX_QUANTUM_SIZE = 1 << 20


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

    def refund(self, byte_count: int) -> None:
        """Give later calls the time of reserved bytes that will not be sent."""
        with self._lock:
            self._schedule_end_time -= byte_count / (self._bytes_per_second or math.inf)

    def rescale(self, bytes_per_second: float | None) -> None:
        """Set the limit, and apply it to the bytes that are already reserved too."""
        with self._lock:
            backlog_bytes = self.get_backlog_seconds() * (self._bytes_per_second or 0)
            self.bytes_per_second = bytes_per_second
            if backlog_bytes:
                seconds = backlog_bytes / (bytes_per_second or math.inf)
                self._schedule_end_time = time.monotonic() + seconds

    def get_backlog_seconds(self) -> float:
        """Return the time until all reservations have ended."""
        return max(0.0, self._schedule_end_time - time.monotonic())


class FairThrottle:
    """Shares a bandwidth among asyncio tasks, round-robin.

    A bulk transfer reserves one quantum at a time, so concurrent transfers get equal shares. A
    small transfer counts against the same total, but need not wait behind the queued quanta. That
    priority is limited to half of the bandwidth, so small transfers cannot starve bulk ones.
    """

    def __init__(self, bytes_per_second: float | None) -> None:
        self._total_bucket = TokenBucket(None, _SHARED_BURST_SECONDS)
        self._priority_bucket = TokenBucket(None)
        self.set_rate(bytes_per_second)

    def set_rate(self, bytes_per_second: float | None) -> None:
        """Change the total bandwidth, for running transfers too."""
        self._total_bucket.bytes_per_second = bytes_per_second
        self._priority_bucket.bytes_per_second = bytes_per_second and bytes_per_second / 2

    def get_quantum_size(self, is_small: bool) -> int:
        """Return the number of bytes to pass to the next `consume` call.

        A backlog shrinks the quantum. Otherwise a round of 1,000 transfers would exceed a client's
        read timeout, and each retry would reserve more bandwidth.
        """
        bucket = self._priority_bucket if is_small else self._total_bucket
        overload = bucket.get_backlog_seconds() / _FULL_QUANTUM_BACKLOG_SECONDS
        if bucket.bytes_per_second is None or (is_small and overload < 1):
            return _MAX_QUANTUM_SIZE
        quantum_seconds = _QUANTUM_SECONDS / max(1.0, overload)
        quantum_size = min(bucket.bytes_per_second * quantum_seconds, _MAX_QUANTUM_SIZE)
        return max(int(quantum_size), _MIN_QUANTUM_SIZE)

    async def consume(self, byte_count: int, is_small: bool) -> None:
        """Wait until `byte_count` more bytes are within the limit."""
        delay_seconds = self._total_bucket.reserve(byte_count)
        if is_small and self._priority_bucket.get_backlog_seconds() < delay_seconds:
            delay_seconds = min(delay_seconds, self._priority_bucket.reserve(byte_count))
        if delay_seconds:
            await asyncio.sleep(delay_seconds)
