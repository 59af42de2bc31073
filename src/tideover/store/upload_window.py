"""Paces an upload to a store of unknown bandwidth, so that small requests stay fast."""

import threading
import time
from collections.abc import Callable

from tideover.errors import StoreError
from tideover.store.s3_settings import PART_SIZE

# A round's bytes need time to reach the store before a probe can show their effect.
MIN_ROUND_SECONDS = 0.25
MAX_ROUND_SECONDS = 1.0
# Both are far below the 5 s timeout of a small request, since every node doubles at once.
FAST_PROBE_SECONDS = 0.25
SLOW_PROBE_SECONDS = 1.0


class UploadWindow:
    """Admits bytes in rounds, and times a small write between them. Thread-safe.

    The next round is twice as large after a fast probe, and half as large after a slow or failed
    one, but at least one part. An upload of one part makes no probe.

    Attributes:
        has_probed: Whether `probe` was called.
    """

    def __init__(self, probe: Callable[[], None]) -> None:
        self.has_probed = False
        self._probe = probe
        self._lock = threading.Lock()
        self._window_bytes = PART_SIZE
        self._admitted_bytes = 0
        self._started_at = time.monotonic()

    def admit(self, byte_count: int) -> None:
        """Wait until a part of `byte_count` bytes, at most `PART_SIZE`, may be sent."""
        with self._lock:
            seconds = time.monotonic() - self._started_at
            is_full = self._admitted_bytes + byte_count > self._window_bytes
            if is_full or (seconds > MAX_ROUND_SECONDS and self._admitted_bytes > PART_SIZE):
                time.sleep(max(0.0, MIN_ROUND_SECONDS - seconds))
                self._start_round()
            self._admitted_bytes += byte_count

    def _start_round(self) -> None:
        self.has_probed, start_time = True, time.monotonic()
        try:
            self._probe()
            seconds = time.monotonic() - start_time
        except StoreError:
            seconds = SLOW_PROBE_SECONDS
        factor = 2 if seconds < FAST_PROBE_SECONDS else 1 if seconds < SLOW_PROBE_SECONDS else 0.5
        self._window_bytes = max(PART_SIZE, int(factor * self._admitted_bytes))
        self._admitted_bytes, self._started_at = 0, time.monotonic()
