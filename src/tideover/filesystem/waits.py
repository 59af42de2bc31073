"""The waits of reads, writes, lookups and listings for the store, which give way to a freeze.

A thread in a file call cannot be stopped before its request has a reply. So while the agent stops
ranks, a wait for the store fails with `REFUSAL_ERRNO`. That error leaves no lock and no call in
flight on any group, and the server that has the kernel's request repeats it. Between two tries the
tracer may have the request fail, and then restarts the thread's system call. See
journal/waits-in-file-calls.md.
"""

import asyncio
import contextlib
import errno
import time
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

from tideover.filesystem.records import raise_errno
from tideover.protocol.messages import WaitCause

Result = TypeVar("Result")

REFUSAL_ERRNO = errno.ERESTART  # It never reaches the kernel.
REFUSAL_DELAY_SECONDS = 0.02
# By then the writes that can be restarted have been, so only the others exceed the limit.
OVERDRAFT_DELAY_SECONDS = 0.5
REPORT_SECONDS = 0.5


class Waits:
    """Reports the cause of the server's waits to the agent, periodically while they last."""

    def __init__(
        self,
        report_wait: Callable[[WaitCause], None],
        report_locks: Callable[[], None] = lambda: None,
    ) -> None:
        self._report_wait, self._report_locks = report_wait, report_locks
        self._lock_refusals: dict[object, bool] = {}  # By wait, since `_locks_reported_at`.
        self._locks_reported_at = 0.0
        self._stopping_since: float | None = None
        self._wakers: set[asyncio.Future[None]] = set()
        self._counts: dict[WaitCause, int] = {"store": 0, "peer": 0}
        self._timer: asyncio.TimerHandle | None = None

    @property
    def allows_overdraft(self) -> bool:
        """Whether a write that a freeze waits for may exceed the limit on unstored bytes."""
        since = self._stopping_since
        return since is not None and time.monotonic() - since >= OVERDRAFT_DELAY_SECONDS

    def set_stopping(self, is_stopping: bool) -> None:
        """Set whether ranks of the job are being stopped, or are stopped."""
        self._stopping_since = time.monotonic() if is_stopping else None
        for waker in self._wakers:
            if not waker.done():
                waker.set_result(None)

    @contextlib.contextmanager
    def count_wait(self, cause: WaitCause) -> Iterator[None]:
        """A request waits for `cause` in this context."""
        self._counts[cause] += 1
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(REPORT_SECONDS, self._report_cause)
        try:
            yield
        finally:
            self._counts[cause] -= 1

    @contextlib.contextmanager
    def watch_lock_wait(self) -> Iterator[Callable[[], None]]:
        """Yield the function that a wait for a lock calls after each conflict."""
        refusals, key = self._lock_refusals, object()
        if not refusals:
            self._locks_reported_at = time.monotonic()

        def note_refusal() -> None:
            refusals[key], now = True, time.monotonic()
            if now - self._locks_reported_at >= REPORT_SECONDS and all(refusals.values()):
                refusals.update(dict.fromkeys(refusals, False))
                self._locks_reported_at = now
                self._report_locks()

        refusals[key] = False
        try:
            yield note_refusal
        finally:
            del refusals[key]

    async def wait_for_store(self, awaitable: Awaitable[Result]) -> Result:
        """Return the result of `awaitable`, or cancel it and fail with `REFUSAL_ERRNO`."""
        task = asyncio.ensure_future(awaitable)
        try:
            with self.count_wait("store"):
                while not task.done() and self._stopping_since is None:
                    self._wakers.add(waker := asyncio.get_running_loop().create_future())
                    await asyncio.wait([task, waker], return_when=asyncio.FIRST_COMPLETED)
                    self._wakers.remove(waker)
                if not task.done():
                    await asyncio.wait([task], timeout=REFUSAL_DELAY_SECONDS)
            if not task.done():
                raise_errno(REFUSAL_ERRNO)
            return task.result()
        finally:
            task.cancel()

    def _report_cause(self) -> None:
        self._timer = None
        if cause := next((cause for cause, count in self._counts.items() if count), None):
            self._report_wait(cause)
            self._timer = asyncio.get_running_loop().call_later(REPORT_SECONDS, self._report_cause)
