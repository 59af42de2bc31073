"""The file server's event loop, which answers the kernel without a loop iteration if it can."""

import asyncio
import os
import select
import selectors
import time
from collections.abc import Callable
from typing import Any


class _Selector(selectors.EpollSelector):
    def __init__(self) -> None:
        super().__init__()
        self._poll = select.epoll.fromfd(os.dup(self.fileno())).poll
        self.request_event: list[tuple[int, int]] | None = None
        self.serve_request: Callable[[], bool] = bool
        self.finish_requests: Callable[[], Any] = bool

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        if timeout == 0 or self.request_event is None:
            return super().select(timeout)
        end_time = None if timeout is None else time.monotonic() + timeout
        while self._poll(timeout, 2) == self.request_event and self.serve_request():
            if end_time is not None and (timeout := end_time - time.monotonic()) <= 0:
                break
        self.finish_requests()
        return super().select(0)


class ServerLoop(asyncio.SelectorEventLoop):
    """An event loop with one descriptor that has a fast path."""

    def __init__(self) -> None:
        self._device_selector = _Selector()
        super().__init__(self._device_selector)

    def set_fast_path(
        self, descriptor: int, serve_request: Callable[[], bool], finish_requests: Callable[[], Any]
    ) -> None:
        """Replace the reader of `descriptor` while no other event and no callback is due.

        `serve_request` returns whether it has certainly scheduled no callback. `finish_requests`
        precedes all other code of the loop.
        """
        selector = self._device_selector
        selector.serve_request, selector.finish_requests = serve_request, finish_requests
        selector.request_event = [(descriptor, select.EPOLLIN)]
