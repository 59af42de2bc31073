"""Holds back the kernel's requests on the shared tree, while another group moves.

A request is a sequence of calls that may lock entries on any group, and no snapshot has those
locks. So whole requests are held back, not calls. The calls of other groups are still served.
"""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

Result = TypeVar("Result")


class RequestGate:
    """Counts the running requests that may call a peer."""

    def __init__(self) -> None:
        self._running_count = 0
        self._is_open = asyncio.Event()
        self._is_open.set()
        self._report_idle: Callable[[], None] | None = None
        self._sequence_tids: set[int] = set()

    def is_open(self) -> bool:
        return self._is_open.is_set()

    def begin_sequence(self, tid: int) -> None:
        """Count the running request of thread `tid` and its next ones as one."""
        assert self._running_count and tid not in self._sequence_tids, tid
        self._sequence_tids.add(tid)

    def end_sequence(self, tid: int) -> None:
        self._sequence_tids.remove(tid)
        self._check_idle()

    async def run_request(
        self, request: Coroutine[Any, Any, Result], tid: int | None = None
    ) -> Result:
        """Start `request` once the gate is open, or at once if it continues a sequence of `tid`."""
        while not self._is_open.is_set() and tid not in self._sequence_tids:
            await self._is_open.wait()
        return await self.count_request(request)

    async def count_request(self, request: Coroutine[Any, Any, Result]) -> Result:
        """Run `request` even if the gate is closed. It finishes work that has been answered."""
        self._running_count += 1
        try:
            return await request
        finally:
            self._running_count -= 1
            self._check_idle()

    def close(self, report_idle: Callable[[], None]) -> None:
        """Call `report_idle` once when no request runs, unless `open` comes first."""
        self._is_open.clear()
        self._report_idle = report_idle
        self._check_idle()

    def open(self) -> None:
        self._report_idle = None
        self._is_open.set()

    def _check_idle(self) -> None:
        if self._report_idle is not None and not self._running_count and not self._sequence_tids:
            report_idle, self._report_idle = self._report_idle, None
            report_idle()
