"""Measures the time that background work adds to the steps, from the steps' own timestamps.

The ranks are tightly coupled, so one rank's steps show the delays of all.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from tideover.protocol.history import is_accurate
from tideover.protocol.messages import BackgroundWork

CHECKPOINT_SAMPLE_COUNT = 8
# Longer work is reported in parts, and a baseline has the undisturbed steps of about this long.
MAX_WINDOW_SECONDS = 60.0
# The error of a baseline is multiplied by the number of steps in a window.
MIN_BASELINE_STEP_COUNT = 8
# Windows wait this long for a first baseline, and are then reported as unmeasured.
BASELINE_TIMEOUT_SECONDS = 3600.0


class StepMark(NamedTuple):
    """The monotonic `time` at which a rank reached `step`."""

    step: int
    time: float


class Slowdown(NamedTuple):
    """The fields of `history.StepsSlowed`, with monotonic times."""

    cause: BackgroundWork
    start_time: float
    end_time: float
    seconds: float
    error_seconds: float


@dataclass
class _Window:
    cause: BackgroundWork
    start: StepMark
    end: StepMark
    checkpoint_count: int = 0


@dataclass
class _Baseline:
    """Weighted sums over the intervals between marks. `squares` is that of seconds² / steps."""

    seconds: float = 0.0
    step_count: float = 0.0
    squares: float = 0.0
    interval_count: float = 0.0

    def add(self, start: StepMark, end: StepMark) -> None:
        weight = min(1.0, MAX_WINDOW_SECONDS / self.seconds) if self.seconds else 1.0
        seconds, step_count = end.time - start.time, end.step - start.step
        self.seconds = weight * self.seconds + seconds
        self.step_count = weight * self.step_count + step_count
        self.squares = weight * self.squares + seconds**2 / step_count
        self.interval_count = weight * self.interval_count + 1


class SlowdownMeter:
    """Compares the steps during background work with the undisturbed ones before and after it."""

    def __init__(self, report: Callable[[Slowdown], None]) -> None:
        self._report = report
        self._mark: StepMark | None = None
        self._work: BackgroundWork | None = None
        # The last work, which has delayed any step that began before `_work_end_time`.
        self._cause: BackgroundWork | None = None
        self._work_end_time = 0.0
        self._capture_count = 0  # Since the last mark.
        self._windows: list[_Window] = []
        self._before, self._after = _Baseline(), _Baseline()
        # The seconds of one checkpoint, and their standard error.
        self._checkpoint_costs: deque[tuple[float, float]] = deque(maxlen=CHECKPOINT_SAMPLE_COUNT)
        self._flush_seconds = self._flush_lost_seconds = self._flush_variance = 0.0

    @property
    def checkpoint_seconds(self) -> float | None:
        """The median time that a recent checkpoint added, with its pause; None if unknown."""
        if not self._checkpoint_costs:
            return None
        seconds, error_seconds = map(statistics.median, zip(*self._checkpoint_costs, strict=True))
        error_seconds /= math.sqrt(len(self._checkpoint_costs))
        return max(0.0, seconds) if is_accurate(seconds, error_seconds) else None

    @property
    def flush_share(self) -> float | None:
        """The share of the flushes' duration that the steps lost; None if unknown."""
        seconds, lost_seconds = self._flush_seconds, self._flush_lost_seconds
        is_known = seconds and is_accurate(lost_seconds, math.sqrt(self._flush_variance))
        return lost_seconds / seconds if is_known else None

    def count_capture(self) -> None:
        """Call at each capture. Checkpoints without a step between them share one window."""
        self._capture_count += 1

    def update(self, work: BackgroundWork | None, mark: StepMark | None, now: float) -> None:
        """Call when `work` changes, and periodically. `mark` is None unless the ranks step."""
        previous = self._mark
        if self._work is not None:
            self._work_end_time = now
        if mark is None:
            self._settle_windows()
            self._capture_count = 0
        elif previous is not None and mark.step > previous.step:
            self._add_steps(previous, mark)
        self._mark, self._work = mark, work
        is_past = mark is None or mark.time >= self._work_end_time
        if is_past or (work is not None and (work != "flush" or self._cause is None)):
            self._cause = work

    def _add_steps(self, start: StepMark, end: StepMark) -> None:
        windows, capture_count, self._capture_count = self._windows, self._capture_count, 0
        if self._cause is None:
            self._after.add(start, end)
            if windows and self._after.seconds >= MAX_WINDOW_SECONDS:
                self._settle_windows()
            return
        if self._after.step_count >= MIN_BASELINE_STEP_COUNT:
            self._settle_windows()
            self._before, self._after = self._after, _Baseline()
        max_seconds = MAX_WINDOW_SECONDS if self._estimate_duration(1) else BASELINE_TIMEOUT_SECONDS
        is_long = bool(windows) and start.time - windows[0].start.time >= max_seconds
        is_continued = bool(windows) and (windows[-1].cause, windows[-1].end) == (
            self._cause,
            start,
        )
        # One checkpoint's window is not split.
        is_splittable = not is_continued or self._cause != "checkpoint"
        if is_long and (is_splittable or (capture_count and windows[-1].checkpoint_count)):
            self._settle_windows()
        if windows and is_continued:
            windows[-1].end = end
        else:
            windows.append(_Window(self._cause, start, end))
        windows[-1].checkpoint_count += capture_count

    def _settle_windows(self) -> None:
        """Report the windows. Without a baseline, any part of a window may have been lost."""
        for window in self._windows:
            duration = window.end.time - window.start.time
            seconds, error_seconds = 0.0, duration
            if baseline := self._estimate_duration(window.end.step - window.start.step):
                seconds, error_seconds = duration - baseline[0], baseline[1]
                if window.cause == "checkpoint":
                    count = max(1, window.checkpoint_count)
                    self._checkpoint_costs.append((seconds / count, error_seconds / count))
                elif window.cause == "flush":
                    self._flush_seconds += duration
                    self._flush_lost_seconds += seconds
                    self._flush_variance += error_seconds**2
            times = window.start.time, window.end.time
            self._report(Slowdown(window.cause, *times, seconds, error_seconds))
        self._windows.clear()

    def _estimate_duration(self, step_count: int) -> tuple[float, float] | None:
        """Return the time of `step_count` undisturbed steps, and its standard error."""
        before, after = self._before, self._after
        total_count = before.step_count + after.step_count
        interval_count = before.interval_count + after.interval_count
        if total_count < MIN_BASELINE_STEP_COUNT or interval_count < 2:
            return None
        mean = (before.seconds + after.seconds) / total_count
        squares = max(0.0, before.squares + after.squares - total_count * mean**2)
        variance = squares / (interval_count - 1) * (step_count + step_count**2 / total_count)
        if min(before.step_count, after.step_count) >= MIN_BASELINE_STEP_COUNT:
            # The steps' speed may have changed at any time in the window.
            drift = before.seconds / before.step_count - after.seconds / after.step_count
            variance += (step_count * drift) ** 2 / 12
        return step_count * mean, math.sqrt(variance)
