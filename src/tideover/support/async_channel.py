"""The end of a channel that an event loop serves."""

import asyncio
import errno
import math
import os
import socket
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any, Generic, TypeVar

import msgspec

from tideover.support.channel import (
    IN_FLIGHT_RETRY_SECONDS,
    IN_FLIGHT_TIMEOUT_SECONDS,
    receive_message,
    send_message,
)

Incoming = TypeVar("Incoming")

# A fast sender has the loop for this long. Then timers and other descriptors have a turn.
MAX_TURN_SECONDS = 0.01


class AsyncChannel(Generic[Incoming]):
    """Never blocks: a rank reads its channel only when it waits, so sends may have to queue.

    Attributes:
        received_descriptors: Those of all messages so far, in order. The handler takes them.
    """

    def __init__(
        self,
        connection: socket.socket,
        decoder: "msgspec.msgpack.Decoder[Incoming]",
        handle: Callable[[Incoming], None],
        handle_end: Callable[[], None] = lambda: None,
    ) -> None:
        connection.setblocking(False)
        self._connection = connection
        self._decoder = decoder
        self._handle = handle
        self._handle_end = handle_end
        self._queue: deque[tuple[Any, list[int]]] = deque()
        self._is_closed = False
        self._suspension_count = 0
        self._retry_timer: asyncio.TimerHandle | None = None
        self._retry_deadline = math.inf
        self.received_descriptors: deque[int] = deque()
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(connection.fileno(), self.read_available, MAX_TURN_SECONDS)

    def send(self, message: Any, descriptors: Sequence[int] = ()) -> None:
        """Send in order. The caller keeps its descriptors. A closed peer gets nothing."""
        if self._is_closed or (not self._queue and self._try_send(message, descriptors)):
            return
        self._queue.append((message, [os.dup(descriptor) for descriptor in descriptors]))
        if self._retry_timer is None:
            self._loop.add_writer(self._connection.fileno(), self._send_queued)

    @property
    def is_suspended(self) -> bool:
        return self._suspension_count > 0

    def suspend_sending(self) -> None:
        """Queue all messages until a matching call of `resume_sending`."""
        self._suspension_count += 1

    def resume_sending(self) -> None:
        assert self.is_suspended
        self._suspension_count -= 1
        if self._queue:
            self._loop.add_writer(self._connection.fileno(), self._send_queued)
            self._send_queued()

    def read_available(self, timeout_seconds: float = math.inf) -> None:
        """Handle every message that has arrived, but start none after `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        while not self._is_closed:
            try:
                message, descriptors = receive_message(self._connection, self._decoder)
            except BlockingIOError:
                return
            except EOFError:
                self.close()
                self._handle_end()
            else:
                self.received_descriptors += descriptors
                self._handle(message)
                if time.monotonic() > deadline:
                    return

    def close(self) -> None:
        """Close, and drop what is queued."""
        if not self._is_closed:
            self._is_closed = True
            self._loop.remove_reader(self._connection.fileno())
            self._loop.remove_writer(self._connection.fileno())
            self._connection.close()
            while self._queue:
                self._drop_first()

    def _try_send(self, message: Any, descriptors: Sequence[int]) -> bool:
        if self.is_suspended or self._retry_timer is not None:
            return False
        try:
            send_message(self._connection, message, descriptors, timeout_seconds=0)
        except BlockingIOError:
            return False
        except ConnectionError:
            pass  # The peer has exited, which its reader learns.
        except OSError as error:
            if error.errno != errno.ETOOMANYREFS:
                raise
            self._schedule_retry(error)
            return False
        self._retry_deadline = math.inf
        return True

    def _schedule_retry(self, error: OSError) -> None:
        """The socket stays writable, so only a timer can wait. A lasting `error` is reported."""
        now = time.monotonic()
        self._retry_deadline = min(self._retry_deadline, now + IN_FLIGHT_TIMEOUT_SECONDS)
        self._retry_timer = self._loop.call_later(IN_FLIGHT_RETRY_SECONDS, self._retry_sending)
        if now >= self._retry_deadline:
            self._retry_deadline = math.inf
            self._loop.call_exception_handler({"message": str(error), "exception": error})

    def _retry_sending(self) -> None:
        self._retry_timer = None
        if not self._is_closed:
            self._loop.add_writer(self._connection.fileno(), self._send_queued)

    def _send_queued(self) -> None:
        while self._queue and self._try_send(*self._queue[0]):
            self._drop_first()
        if not self._queue or self.is_suspended or self._retry_timer is not None:
            self._loop.remove_writer(self._connection.fileno())

    def _drop_first(self) -> None:
        for descriptor in self._queue.popleft()[1]:
            os.close(descriptor)
