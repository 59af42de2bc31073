"""The file server's event loop, which answers the kernel without a loop iteration if it can."""

import asyncio
import contextvars
import math
import selectors
from collections.abc import Callable
from typing import Any

_is_independent = contextvars.ContextVar("is_independent", default=False)


def create_independent_context() -> contextvars.Context:
    """Return the context for a task which, like all that it creates, uses no file or table."""
    context = contextvars.copy_context()
    context.run(_is_independent.set, True)
    return context


class _Selector(selectors.EpollSelector):
    def __init__(self) -> None:
        super().__init__()
        self.serve_requests: Callable[[int], bool] | None = None
        self.finish_requests: Callable[[], Any] = bool
        self.has_dependent_callback = False
        self.independent_descriptors: set[int] = set()

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        if self.serve_requests is None:
            return super().select(timeout)
        has_events = self.serve_requests(-1 if timeout is None else math.ceil(timeout * 1e3))
        events = super().select(0) if has_events else []
        descriptors = self.independent_descriptors
        if self.has_dependent_callback or any(key.fd not in descriptors for key, _ in events):
            self.finish_requests()
            self.has_dependent_callback = False
        return events


class ServerLoop(asyncio.SelectorEventLoop):
    """An event loop that lets a function wait for its events."""

    def __init__(self) -> None:
        self._device_selector = _Selector()
        super().__init__(self._device_selector)

    def get_epoll_descriptor(self) -> int:
        return self._device_selector.fileno()

    def set_fast_path(
        self, serve_requests: Callable[[int], bool], finish_requests: Callable[[], Any]
    ) -> None:
        """`serve_requests` gets a timeout in milliseconds, and returns whether events may be ready.

        It must not wait once it has scheduled a callback. `finish_requests` follows it before all
        code of the loop that is not independent.
        """
        selector = self._device_selector
        selector.serve_requests, selector.finish_requests = serve_requests, finish_requests

    def end_fast_path(self) -> None:
        self._device_selector.finish_requests()
        self._device_selector.serve_requests = None

    def add_independent_descriptor(self, descriptor: int) -> None:
        """Its reader and writer only wake tasks."""
        self._device_selector.independent_descriptors.add(descriptor)

    def call_soon(  # type: ignore[override]
        self, callback: Callable[..., Any], *arguments: Any, context: Any = None
    ) -> asyncio.Handle:
        if context is None or not context.get(_is_independent):
            self._device_selector.has_dependent_callback = True
        return super().call_soon(callback, *arguments, context=context)

    def call_at(  # type: ignore[override]
        self, when: float, callback: Callable[..., Any], *arguments: Any, context: Any = None
    ) -> asyncio.TimerHandle:
        return super().call_at(when, self._run_timer, callback, arguments, context=context)

    def _run_timer(self, callback: Callable[..., Any], arguments: tuple[Any, ...]) -> None:
        if not _is_independent.get():
            self._device_selector.finish_requests()
        callback(*arguments)
