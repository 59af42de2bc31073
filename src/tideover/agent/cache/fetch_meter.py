"""Projects the end of a fetch, from which the coordinator decides on a hedge."""

import threading
from collections import deque

MIN_RATE_SECONDS, MAX_RATE_SECONDS = 1.0, 4.0


class FetchMeter:
    """Times are monotonic, in seconds.

    Attributes:
        remaining_count: The pages that have yet to arrive.
        saved_bytes: What compression has kept off the link.
    """

    def __init__(self, page_count: int, now: float) -> None:
        self.saved_bytes = 0
        self.remaining_count = page_count
        self._lock = threading.Lock()
        self._samples = deque([(now, page_count)])

    def add_pages(self, page_count: int, saved_bytes: int) -> None:
        """Count pages that have arrived. Any thread may call this."""
        with self._lock:
            self.remaining_count -= page_count
            self.saved_bytes += saved_bytes

    def project_seconds(self, now: float) -> float | None:
        """Return the remaining time at the recent rate, or None if no pages are arriving."""
        samples, remaining_count = self._samples, self.remaining_count
        samples.append((now, remaining_count))
        while now - samples[1][0] > MAX_RATE_SECONDS:
            samples.popleft()
        seconds, page_count = now - samples[0][0], samples[0][1] - remaining_count
        if seconds < MIN_RATE_SECONDS or min(page_count, remaining_count) <= 0:
            return None
        return remaining_count * seconds / page_count
