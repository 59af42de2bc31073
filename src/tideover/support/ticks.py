"""Aligns periodic work to the wall clock, so that all processes of a job wake together.

A wake-up on a rank's core delays every rank of the job, and simultaneous delays overlap. Only the
phase comes from the wall clock, so a skewed or stepped clock costs speed and nothing else.
"""

import asyncio
import time

# A timer that expires early, or work that ends just before a tick, must not cause a second wake-up.
_MIN_DELAY_SHARE = 0.05
_MAX_EARLY_SECONDS = 0.005


def get_tick_delay(period_seconds: float) -> float:
    """Return the seconds until the wall clock is at the next multiple of `period_seconds`."""
    delay_seconds = period_seconds - time.time() % period_seconds
    is_too_near = delay_seconds < _MIN_DELAY_SHARE * period_seconds
    return delay_seconds + period_seconds if is_too_near else delay_seconds


async def wait_for_tick(period_seconds: float) -> None:
    """Sleep until the wall clock is at the next multiple of `period_seconds`."""
    await asyncio.sleep(get_tick_delay(period_seconds))


class PeriodCounter:
    """Selects the ticks for rarer work: the same ones on every node."""

    def __init__(self) -> None:
        self._advanced_at = 0.0

    def advance(self, period_seconds: float) -> bool:
        """Return whether a multiple of `period_seconds` has passed since the last call."""
        previous, self._advanced_at = self._advanced_at, time.time() + _MAX_EARLY_SECONDS
        return previous // period_seconds != self._advanced_at // period_seconds


class Ticker:
    """Gives the periodic tasks of an idle node one shared timer, of `idle_period_seconds`."""

    def __init__(self, idle_period_seconds: float) -> None:
        self.is_idle = False
        self._idle_period_seconds = idle_period_seconds
        self._timer: asyncio.TimerHandle | None = None
        self._tick = asyncio.Event()

    def set_idle(self, is_idle: bool) -> None:
        """The end of idleness wakes the waiting tasks at once."""
        self.is_idle = is_idle
        if not is_idle and self._timer is not None:
            self._timer.cancel()
            self._wake_tasks()

    async def wait(self, period_seconds: float) -> None:
        """Wait for a tick of `period_seconds`, or of the idle period if that applies."""
        if not self.is_idle or period_seconds > self._idle_period_seconds:
            await wait_for_tick(period_seconds)
            return
        if self._timer is None:
            delay_seconds = get_tick_delay(self._idle_period_seconds)
            self._timer = asyncio.get_running_loop().call_later(delay_seconds, self._wake_tasks)
        await self._tick.wait()

    def _wake_tasks(self) -> None:
        self._timer = None
        self._tick.set()
        self._tick.clear()
