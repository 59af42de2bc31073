"""Keeps the threads that serve small requests on one core while there are many.

They pass the interpreter's lock at each system call. Between cores that is an interrupt and a
wake-up, which took two thirds of a request's time. See journal/publication.md.
"""

import asyncio
import contextlib
import os
import threading
import time

from tideover.support import procfs

# That many requests within the window bind the threads. The scheduler then selects a core anew.
BURST_REQUEST_COUNT, BURST_SECONDS, BOUND_SECONDS = 16, 0.1, 2.0
_PROCESSOR_FIELD_INDEX = 39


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
        with self._lock, contextlib.suppress(OSError):
            self._thread_ids.append(threading.get_native_id())
            os.sched_setaffinity(0, self._cores)

    def exempt_thread(self) -> None:
        """The initializer of any other thread, which would inherit the loop's binding."""
        with contextlib.suppress(OSError):
            os.sched_setaffinity(0, self._allowed_cores)

    def note_request(self) -> None:
        if self._timer:
            return
        if (now := time.monotonic()) - self._window_start_time > BURST_SECONDS:
            self._request_count, self._window_start_time = 0, now
        self._request_count += 1
        if self._request_count == BURST_REQUEST_COUNT:
            self._timer = asyncio.get_running_loop().call_later(BOUND_SECONDS, self.release_threads)
            with contextlib.suppress(OSError):
                self._allowed_cores = os.sched_getaffinity(0)
                fields = procfs.read_stat_fields(os.getpid(), threading.get_native_id())
                self._set_cores({int(fields[_PROCESSOR_FIELD_INDEX])})

    def release_threads(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
            self._set_cores(self._allowed_cores)

    def _set_cores(self, cores: set[int]) -> None:
        with self._lock:
            self._cores = cores
            for thread_id in self._thread_ids:
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(thread_id, cores)
