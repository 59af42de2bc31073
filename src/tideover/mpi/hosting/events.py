"""One descriptor for all that the MPI service waits for."""

import os
import select
import struct
from collections.abc import Callable

from tideover.support.libc import Call, call_kernel

_CLOCK_MONOTONIC = 1


class EventSet:
    """Calls the handlers of readable descriptors and of expired timers."""

    def __init__(self) -> None:
        self._epoll = select.epoll()
        self._handlers: dict[int, Callable[[], None]] = {}
        self._timers: dict[Callable[[], None], int] = {}

    def fileno(self) -> int:
        return self._epoll.fileno()

    def handle_events(self) -> None:
        for descriptor, _ in self._epoll.poll(0):
            if handler := self._handlers.get(descriptor):
                handler()

    def watch(self, descriptor: int, handler: Callable[[], None]) -> None:
        if descriptor not in self._handlers:
            self._epoll.register(descriptor, select.EPOLLIN)
        self._handlers[descriptor] = handler

    def unwatch(self, descriptor: int) -> None:
        if self._handlers.pop(descriptor, None):
            self._epoll.unregister(descriptor)

    def set_timer(self, handler: Callable[[], None], seconds: float) -> None:
        """Call `handler` once after `seconds`, or never with 0. This replaces its earlier timer."""
        if (timer := self._timers.get(handler)) is None:
            flags = os.O_CLOEXEC | os.O_NONBLOCK
            timer = call_kernel(Call.TIMERFD_CREATE, _CLOCK_MONOTONIC, flags)
            self._timers[handler] = timer
            self.watch(timer, lambda: _handle_expiry(timer, handler))
        times = struct.pack("4q", 0, 0, *divmod(round(seconds * 1e9), 10**9))
        call_kernel(Call.TIMERFD_SETTIME, timer, 0, times, None)

    def close(self) -> None:
        self._epoll.close()
        for timer in self._timers.values():
            os.close(timer)


def _handle_expiry(timer: int, handler: Callable[[], None]) -> None:
    try:
        os.read(timer, 8)
    except BlockingIOError:  # An earlier handler has set the timer again.
        return
    handler()
