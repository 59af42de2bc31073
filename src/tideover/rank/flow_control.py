"""Bounds how far a rank runs ahead of the others.

A cut is ahead of the fastest rank, so a checkpoint waits until the slowest has caught up, and a
receiver buffers all that a faster sender has sent. Ranks that only send, or do not communicate,
have no other bound.
"""

import time

from tideover.rank.runtime_collectives import reduce_over_job
from tideover.transport.endpoint import Endpoint

# The limits of the interval between two barriers.
MAX_INTERVAL_SECONDS = 1.0
MAX_INTERVAL_STEPS = 64
MAX_INTERVAL_SENT_BYTES = 32 << 20
# If steps suddenly become slow, a cut still waits for the lead in steps. A lead of less than
# MIN_LEAD_SECONDS is accepted, since barriers would then take much of the time.
MAX_LEAD_STEPS = 2
MIN_LEAD_SECONDS = 0.005


class FlowControl:
    """Ends some steps with a barrier of all ranks, in which they agree on the next such step.

    Attributes:
        barrier_step: The next step that ends with a barrier. Equal on all ranks, and in the piece.
    """

    def __init__(self, endpoint: Endpoint) -> None:
        self.barrier_step = 0
        self._endpoint = endpoint
        self._last_barrier: tuple[int, float] | None = None
        self._max_interval = MAX_INTERVAL_STEPS  # From this rank's lead at the last barrier.

    def restore(self, barrier_step: int) -> None:
        """Continue from a piece."""
        self.barrier_step, self._last_barrier = barrier_step, None

    def end_step(self, step: int) -> None:
        """Call within `step`, after the program's calls, so that a receive log has the result."""
        if step < max(self.barrier_step, 1) or self._endpoint.size == 1:
            return
        arrival_time = time.monotonic()
        interval = reduce_over_job(self._endpoint, "job.run", self._propose_interval(step), min)
        self._max_interval = self._compute_max_interval(step, time.monotonic() - arrival_time)
        self.barrier_step, self._last_barrier = step + interval, (step, time.monotonic())
        self._endpoint.engine.sent_bytes = 0

    def _compute_max_interval(self, step: int, wait_seconds: float) -> int:
        """Return the step count in which this rank would gain the largest accepted lead."""
        if self._last_barrier is None or wait_seconds <= 0:
            return MAX_INTERVAL_STEPS
        last_step, last_time = self._last_barrier
        step_count = step - last_step
        step_seconds = (time.monotonic() - last_time) / step_count
        lead_seconds = max(MAX_LEAD_STEPS * step_seconds, MIN_LEAD_SECONDS)
        return min(int(step_count * lead_seconds / wait_seconds), MAX_INTERVAL_STEPS)

    def _propose_interval(self, step: int) -> int:
        """Return a step count of at most twice the last interval, within the limits."""
        if self._last_barrier is None:
            return 1
        last_step, last_time = self._last_barrier
        load = max(
            (time.monotonic() - last_time) / MAX_INTERVAL_SECONDS,
            self._endpoint.engine.sent_bytes / MAX_INTERVAL_SENT_BYTES,
            0.5,
        )
        return max(1, min(int((step - last_step) / load), self._max_interval))
