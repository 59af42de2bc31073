"""Projects the end of a fetch, from which the coordinator decides on a hedge."""

from collections import deque

MIN_RATE_SECONDS, MAX_RATE_SECONDS = 1.0, 4.0


class FetchMeter:
    """Times are monotonic, in seconds.

    Attributes:
        received_counts: The number of pages that has arrived, by stream.
    """

    def __init__(self, page_count: int, now: float) -> None:
        self.received_counts: dict[object, int] = {}
        self._page_count = page_count
        self._samples = deque([(now, page_count)])

    def project_seconds(self, now: float) -> float | None:
        """Return the remaining time at the recent rate, or None if no pages are arriving."""
        samples = self._samples
        remaining_count = self._page_count - sum(self.received_counts.copy().values())
        samples.append((now, remaining_count))
        while now - samples[1][0] > MAX_RATE_SECONDS:
            samples.popleft()
        seconds, page_count = now - samples[0][0], samples[0][1] - remaining_count
        if seconds < MIN_RATE_SECONDS or not (page_count and remaining_count):
            return None
        return remaining_count * seconds / page_count
