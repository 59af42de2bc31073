"""Sends to a stream socket without blocking the event loop, which also sends the heartbeats."""

import asyncio
import contextlib
import os
import socket
import struct
from collections import deque
from collections.abc import Callable

from tideover.support.tasks import run_in_thread

# A peer that is slower than this gets its data through the backlog file.
SEND_TIMEOUT_SECONDS = 0.1
# A backlog file starts with the stream offset of the bytes that follow.
BACKLOG_HEADER = struct.Struct("<Q")


def get_backlog_path(work_directory: str) -> str:
    """Return the file in which a node keeps the bytes that its launcher has not taken."""
    return os.path.join(work_directory, "launcher-backlog")


class SendQueue:
    """`connection` is blocking. `handle_end` is called if its peer has closed."""

    def __init__(
        self, connection: socket.socket, handle_end: Callable[[], None], backlog_path: str
    ) -> None:
        self._backlog_path, self._backlog_lock = backlog_path, asyncio.Lock()
        self._backlog_end = 0  # The stream offset at the end of that file.
        self._connection, self._handle_end = connection, handle_end
        self._queue = bytearray()
        self._sent_bytes = 0
        self._is_watching = False
        self._is_blocking = False
        self._waiters: deque[tuple[int, asyncio.Future[None]]] = deque()

    @property
    def queued_bytes(self) -> int:
        """What the socket has not taken yet. The caller bounds it."""
        return len(self._queue)

    def send(self, data: bytes) -> None:
        """Send `data` after all earlier data, at once if the socket has room."""
        self._queue += data
        self._send_queued(0 if self._is_blocking else socket.MSG_DONTWAIT)

    async def wait_until_saved(self) -> None:
        """Return when the data so far would outlast this process, in the socket or in the file."""
        end = self._sent_bytes + len(self._queue)
        if end <= max(self._sent_bytes, self._backlog_end):
            return
        future = asyncio.get_running_loop().create_future()
        self._waiters.append((end, future))
        while end > max(self._sent_bytes, self._backlog_end):
            if not (await asyncio.wait([future], timeout=SEND_TIMEOUT_SECONDS))[0]:
                await asyncio.shield(self._extend_backlog())

    async def _extend_backlog(self) -> None:
        async with self._backlog_lock:
            is_new = self._backlog_end <= self._sent_bytes
            start = max(self._backlog_end, self._sent_bytes)
            data = self._queue[start - self._sent_bytes :]
            with contextlib.suppress(OSError):  # The disk is full, so the caller tries again.
                await run_in_thread(_write_backlog, self._backlog_path, start, data, is_new)
                self._backlog_end = start + len(data)

    def flush(self) -> None:
        """Block until the queue is empty."""
        self._send_queued(0)

    def stop_queuing(self) -> None:
        """Make this and every later call block, since the event loop is about to end."""
        self._is_blocking = True
        self.flush()

    def _send_queued(self, flags: int = socket.MSG_DONTWAIT) -> None:
        while self._queue:
            try:
                byte_count = self._connection.send(self._queue, flags)
            except BlockingIOError:
                break
            except ConnectionError:
                self._queue.clear()
                self._handle_end()
                break
            del self._queue[:byte_count]
            self._sent_bytes += byte_count
        while self._waiters and self._waiters[0][0] <= self._sent_bytes:
            self._waiters.popleft()[1].set_result(None)
        self._update_watch()

    def _update_watch(self) -> None:
        if self._is_watching == bool(self._queue):
            return
        self._is_watching, loop = bool(self._queue), asyncio.get_running_loop()
        if self._is_watching:
            loop.add_writer(self._connection.fileno(), self._send_queued)
            self._connection.setblocking(True)  # uvloop makes a polled descriptor non-blocking.
        else:
            loop.remove_writer(self._connection.fileno())


def _write_backlog(path: str, offset: int, data: bytearray, is_new: bool) -> None:
    """`data` starts at the stream's `offset`. A reader sees only valid bytes at any time."""
    if is_new:
        with open(f"{path}.new", "wb") as file:
            file.write(BACKLOG_HEADER.pack(offset))
        os.replace(f"{path}.new", path)
    with open(path, "r+b") as file:
        file.seek(offset - BACKLOG_HEADER.unpack(file.read(BACKLOG_HEADER.size))[0], os.SEEK_CUR)
        file.write(data)
