"""Decides how far apart two boundaries are, and stops a model that has none.

A step is one collective of all ranks, so its number is the same in every run. Only some steps end
at a boundary, since a boundary takes about a millisecond.
"""

import signal
import time

from tideover.compiled.calls.library import OTHER_MODES
from tideover.compiled.calls.server import Server
from tideover.errors import ProgramError
from tideover.rank.agent_link import AgentLink
from tideover.units import format_duration

INTERVAL_SECONDS = 0.1
MAX_STRIDE = 256
# Each of these first steps may be a boundary, so that the checks of a model's set-up come early.
_EARLY_STEP_COUNT = 128
_TICK_COUNT = 10
# One long computation has MPI calls only in its first and its last tick.
_MAX_QUIET_CALL_TICK_COUNT = 2


def choose_distance(step: int, *, is_timed: bool) -> tuple[int, float]:
    """Return the steps and the seconds from the boundary of `step` to the next test for one.

    No earlier step predicts the duration of the next ones, so a count serves only the runs that
    need equal boundaries.
    """
    if not is_timed:
        return min(1 + step // _EARLY_STEP_COUNT, MAX_STRIDE), 0.0
    return 1, INTERVAL_SECONDS if step >= _EARLY_STEP_COUNT else 0.0


class BoundaryTimeout:
    """Raises `ProgramError` in the main thread if the model has no boundary for too long.

    The limit is `seconds` within the model's first such period, and later twice that. A later gap
    without MPI calls is one long step, which is left to `--step-timeout`. The time in which the
    rank only waits for others, which may be gone, does not count.

    Attributes:
        run_seconds: How long the model has run, up to its last boundary.
    """

    def __init__(self, link: AgentLink, seconds: float) -> None:
        self.run_seconds = 0.0
        self._link = link
        self._seconds = seconds
        self._start_time = 0.0
        self._tick_count = self._call_tick_count = self._reply_count = 0
        self._server: Server | None = None
        signal.signal(signal.SIGALRM, self._count_tick)
        signal.siginterrupt(signal.SIGALRM, False)

    def start(self, server: Server) -> None:
        """Call when the model of `server` leaves a boundary."""
        self._start_time, self._server = time.monotonic(), server
        self._tick_count = self._call_tick_count = 0
        interval = self._seconds / _TICK_COUNT
        signal.setitimer(signal.ITIMER_REAL, interval, interval)

    def stop(self) -> float:
        """Return the time since `start`."""
        self._server = None
        signal.setitimer(signal.ITIMER_REAL, 0)
        seconds = time.monotonic() - self._start_time
        self.run_seconds += seconds
        return seconds

    def _count_tick(self, *_: object) -> None:
        if self._server is None:
            return
        has_calls = self._server.reply_count != self._reply_count
        self._reply_count = self._server.reply_count
        self._call_tick_count += has_calls
        self._tick_count += has_calls or not self._link.is_blocked
        if self.run_seconds < self._seconds and self._tick_count >= _TICK_COUNT:
            raise _create_error(f"{format_duration(self._seconds)}, half", "its set-up")
        if (
            self._tick_count >= 2 * _TICK_COUNT
            and self._call_tick_count > _MAX_QUIET_CALL_TICK_COUNT
        ):
            raise _create_error(f"{format_duration(2 * self._seconds)}, all", "such a phase")


def _create_error(limit: str, phase: str) -> ProgramError:
    return ProgramError(
        f"the model has run for {limit} of --max-loss, without a step boundary: a collective of "
        f"all ranks with no request pending and no message in flight. If {phase} takes that long, "
        f"raise --max-loss. {OTHER_MODES}"
    )
