"""Estimates the duration of a sandbox's steps from samples, since its ranks read no clock."""

# The longest step is forgotten if no similar one has followed for this long.
LONG_STEP_MEMORY_SECONDS = 6 * 3600
_MEAN_SAMPLE_COUNT = 8


class StepTimer:
    """Times are monotonic, in seconds.

    Attributes:
        mean_seconds: A moving average of the steps' durations.
        longest_seconds: About the duration of the longest recent step.
    """

    def __init__(self) -> None:
        self.mean_seconds = self.longest_seconds = 0.0
        self._change: tuple[int, float] | None = None  # A step, and its first sample's time.
        self._sampled_at = self._long_step_at = 0.0

    def pause(self) -> None:
        """Leave out the time until the next sample, in which the ranks may be held."""
        self._change = None

    def add_sample(self, step: int, time: float) -> None:
        """The group's lowest step was `step` at `time`."""
        if self._change is not None and step > self._change[0]:
            previous_step, changed_at = self._change
            seconds = (time - changed_at) / (step - previous_step)
            weight = 1 / _MEAN_SAMPLE_COUNT if self.mean_seconds else 1
            self.mean_seconds += weight * (seconds - self.mean_seconds)
            self._note_step(max(seconds, self._sampled_at - changed_at), time)
        if self._change is None or step != self._change[0]:
            self._change = step, time
        self._sampled_at = time

    def _note_step(self, seconds: float, time: float) -> None:
        if time - self._long_step_at > LONG_STEP_MEMORY_SECONDS:
            self.longest_seconds = 0.0
        if 2 * seconds >= self.longest_seconds:
            self.longest_seconds, self._long_step_at = max(self.longest_seconds, seconds), time
