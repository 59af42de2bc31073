"""Shows a job's failure before its outcome, which waits for the upload of its files."""

import math
import time
from collections.abc import Callable

from tideover.protocol.status import JobStatus

# Most failed jobs end sooner, and their diagnosis then appears only once.
ANNOUNCEMENT_DELAY_SECONDS = 2.0


class FailureAnnouncer:
    """Passes the diagnosis to `show_message` once."""

    def __init__(self, show_message: Callable[[str], None]) -> None:
        self._show_message = show_message
        self._due_time: float | None = None

    def handle_status(self, status: JobStatus) -> None:
        """Call for each status of the coordinator."""
        if not status.is_failing:
            return
        if self._due_time is None:
            self._due_time = time.monotonic() + ANNOUNCEMENT_DELAY_SECONDS
        if time.monotonic() >= self._due_time:
            self._due_time = math.inf
            self._show_message(f"saving the files before the job fails with: {status.message}")
