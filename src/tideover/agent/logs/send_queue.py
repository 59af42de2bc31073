"""Sends to a stream socket without blocking the event loop, which also sends the heartbeats."""

import asyncio
import socket
from collections import deque
from collections.abc import Callable


class SendQueue:
    """`connection` is blocking. `handle_end` is called if its peer has closed."""

    def __init__(self, connection: socket.socket, handle_end: Callable[[], None]) -> None:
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

    async def wait_until_sent(self) -> None:
        """Return when the data so far would outlast this process."""
        if self._queue:
            future = asyncio.get_running_loop().create_future()
            self._waiters.append((self._sent_bytes + len(self._queue), future))
            await future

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
            if not (future := self._waiters.popleft()[1]).done():
                future.set_result(None)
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
