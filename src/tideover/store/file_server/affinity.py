"""Keeps the threads that serve small requests on one core while there are many."""

import asyncio
import os
import threading
import time

from tideover.support.thread_cores import read_current_cores, set_thread_cores

# That many requests within the window bind the threads. The scheduler then selects a core anew.
BURST_REQUEST_COUNT, BURST_SECONDS, BOUND_SECONDS = 16, 0.1, 2.0


class CoreBinding:
    """Create it in the event loop's thread, which is one of those that it binds."""

    def __init__(self) -> None:
        self._thread_ids = [threading.get_native_id()]
        self._allowed_cores = self._cores = os.sched_getaffinity(0)
        self._request_count, self._window_start_time = 0, 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._lock = threading.Lock()

    def add_thread(self) -> None:
        """The initializer of a thread that shares the loop's core."""
        with self._lock:
            self._thread_ids.append(threading.get_native_id())
            set_thread_cores(self._cores)

    def exempt_thread(self) -> None:
        """The initializer of any other thread, which would inherit the loop's binding."""
        set_thread_cores(self._allowed_cores)

    def note_request(self) -> None:
        if self._timer:
            return
        if (now := time.monotonic()) - self._window_start_time > BURST_SECONDS:
            self._request_count, self._window_start_time = 0, now
        self._request_count += 1
        if self._request_count == BURST_REQUEST_COUNT:
            self._timer = asyncio.get_running_loop().call_later(BOUND_SECONDS, self.release_threads)
            self._allowed_cores = os.sched_getaffinity(0)
            self._set_cores(read_current_cores())

    def release_threads(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
            self._set_cores(self._allowed_cores)

    def _set_cores(self, cores: set[int]) -> None:
        with self._lock:
            self._cores = cores
            for thread_id in self._thread_ids:
                set_thread_cores(cores, thread_id)
