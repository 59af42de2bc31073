"""Tells a node whose store requests are slow from one that cannot use the store."""

from tideover.protocol import instructions
from tideover.protocol.instructions import Output

PROBE_ID = "probe"
UNREACHABLE_TIMEOUTS = 3
# One failure, followed by a long and successful retry, proves nothing.
MIN_FAILURE_COUNT = 3


class StoreProbe:
    """Reads the log once per failure timeout while any store request is under way."""

    def __init__(self, timeout_seconds: float, output: Output) -> None:
        self.is_unreachable = False
        self._timeout_seconds = timeout_seconds
        self._output = output
        self._started_at: float | None = None
        self._is_pending = False
        self._failing_since: float | None = None

    def poll(self, now: float, failure_count: int | None, *, is_transferring: bool) -> None:
        """Issue a read if one is due, and time the pending one and the failing requests."""
        if failure_count is None or failure_count < MIN_FAILURE_COUNT:
            self._failing_since = None
        elif self._failing_since is None:
            self._failing_since = now
        start_times = (self._failing_since, self._started_at if self._is_pending else None)
        self.is_unreachable = any(
            time is not None and now - time > UNREACHABLE_TIMEOUTS * self._timeout_seconds
            for time in start_times
        )
        elapsed_seconds = 0.0 if self._started_at is None else now - self._started_at
        if self._is_pending:
            return
        if failure_count is None and not is_transferring:
            self._started_at = None
        elif self._started_at is None:
            self._started_at = now
        elif elapsed_seconds > self._timeout_seconds:
            self._started_at, self._is_pending = now, True
            self._output.append(instructions.ReadStore(PROBE_ID, ()))

    def note_answer(self) -> None:
        """The store answered the read."""
        self._is_pending = False
