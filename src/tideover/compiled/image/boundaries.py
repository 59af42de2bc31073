"""Decides how far apart two boundaries are, and stops a model that has none.

A step is one collective of all ranks, so its number is the same in every run. Only some steps end
at a boundary, since a boundary takes about a millisecond.
"""

import signal
import time

from tideover.compiled.calls.library import OTHER_MODES
from tideover.errors import ProgramError
from tideover.rank.agent_link import AgentLink
from tideover.units import format_duration

INTERVAL_SECONDS = 0.1
MAX_STRIDE = 256
# Each of these first steps may be a boundary, so that the checks of a model's set-up come early.
_EARLY_STEP_COUNT = 128
_TICK_COUNT = 10


def choose_distance(step: int, *, is_timed: bool) -> tuple[int, float]:
    """Return the steps and the seconds from the boundary of `step` to the next test for one.

    No earlier step predicts the duration of the next ones, so a count serves only the runs that
    need equal boundaries.
    """
    if not is_timed:
        return min(1 + step // _EARLY_STEP_COUNT, MAX_STRIDE), 0.0
    return 1, INTERVAL_SECONDS if step >= _EARLY_STEP_COUNT else 0.0


class BoundaryTimeout:
    """Raises `ProgramError` in the main thread if the model has no boundary for `seconds`.

    Within the model's first such period a timer measures the gap, without the time in which the
    rank waits for others. A later gap counts only while collectives complete. One that has no
    collective is a long step, which is left to `--step-timeout`.

    Attributes:
        run_seconds: How long the model has run, up to its last boundary.
    """

    def __init__(self, link: AgentLink, seconds: float) -> None:
        self.run_seconds = 0.0
        self._link = link
        self._seconds = seconds
        self._start_time = 0.0
        self._tick_count = 0
        self._is_armed = False
        self._collective_time: float | None = None
        self._gap_seconds = 0.0
        signal.signal(signal.SIGALRM, self._count_tick)
        signal.siginterrupt(signal.SIGALRM, False)

    def start(self) -> None:
        """Call when the model leaves a boundary."""
        self._start_time, self._tick_count = time.monotonic(), 0
        self._collective_time, self._gap_seconds = None, 0.0
        self._is_armed = self.run_seconds < self._seconds
        if self._is_armed:
            interval = self._seconds / _TICK_COUNT
            signal.setitimer(signal.ITIMER_REAL, interval, interval)

    def record_collective(self) -> None:
        """Call after each collective of all ranks, before it is tested for a boundary."""
        if self._gap_seconds >= self._seconds:
            raise self._create_error("such a phase")
        now = time.monotonic()
        if self._collective_time is not None:
            # One delay does not reach the limit, since its cause may be a paused node.
            self._gap_seconds += min(now - self._collective_time, self._seconds / 2)
        self._collective_time = now

    def stop(self) -> float:
        """Return the time since `start`."""
        if self._is_armed:
            self._is_armed = False
            signal.setitimer(signal.ITIMER_REAL, 0)
        seconds = time.monotonic() - self._start_time
        self.run_seconds += seconds
        return seconds

    def _count_tick(self, *_: object) -> None:
        self._tick_count += not self._link.is_blocked
        if self._is_armed and self._tick_count >= _TICK_COUNT:
            raise self._create_error("its set-up")

    def _create_error(self, phase: str) -> ProgramError:
        return ProgramError(
            f"the model has run for {format_duration(self._seconds)}, half of --max-loss, "
            "without a step boundary: a collective of all ranks with no request pending and no "
            f"message in flight. If {phase} takes that long, raise --max-loss. {OTHER_MODES}"
        )
