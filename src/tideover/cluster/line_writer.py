"""Writes to a stream from a thread, so that a slow or closed reader cannot stall the launcher."""

import asyncio
import os
import queue
import select
import threading
from collections.abc import Callable

_MAX_PENDING_BYTES = 64 << 20


class LineWriter:
    """Passes data to `write` in order. After an `OSError` the rest is discarded."""

    def __init__(
        self, write: Callable[[bytes], None], report_error: Callable[[OSError], None] | None = None
    ) -> None:
        self._write = write
        self._report_error = report_error
        self._queue: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()
        self._added_bytes = 0
        self._written_bytes = 0
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def add(self, data: bytes) -> None:
        """Queue `data`. Never blocks."""
        self._added_bytes += len(data)
        self._queue.put(data)

    async def wait_for_space(self) -> None:
        """Wait while the reader is far behind."""
        while self._added_bytes - self._written_bytes > _MAX_PENDING_BYTES:
            await asyncio.sleep(0.05)

    def close(self) -> None:
        """Wait until everything is written."""
        self._queue.put(None)
        self._thread.join()

    def _run(self) -> None:
        is_open = True
        while (data := self._queue.get()) is not None:
            try:
                if is_open:
                    self._write(data)
            except OSError as error:
                is_open = False
                if self._report_error:
                    self._report_error(error)
            self._written_bytes += len(data)


def write_all(descriptor: int, data: bytes) -> None:
    """Write all of `data`, also to a descriptor that another process made non-blocking."""
    view = memoryview(data)
    while view:
        try:
            view = view[os.write(descriptor, view) :]
        except BlockingIOError:
            select.select([], [descriptor], [])
