"""Polls a notice source, and combines its notices with SIGTERM."""

import asyncio
import contextlib
import math
import signal
import time
from collections.abc import AsyncIterator

import aiohttp

from tideover.agent.context import NodeContext
from tideover.agent.notices.sources import SOURCE_ERRORS, SOURCES, NoticeSource
from tideover.agent.settings import NoticeSettings, get_notice_seconds
from tideover.errors import ConfigurationError
from tideover.protocol import events, history
from tideover.support.notice_signals import NOTICE_SIGNALS
from tideover.support.ticks import wait_for_tick

POLL_SECONDS = 1.0
CONNECTION_ATTEMPT_COUNT = 10
PROBLEM_INTERVAL_SECONDS = 300.0


@contextlib.asynccontextmanager
async def open_source(settings: NoticeSettings) -> AsyncIterator[tuple[NoticeSource, str]]:
    """Yield the source and the failure domain, or raise `ConfigurationError` without a reply."""
    # A proxy would answer with its own machine's metadata, so proxy variables are ignored.
    async with aiohttp.ClientSession(trust_env=False) as session:
        source = SOURCES[settings.source](settings, session)
        for attempt in range(1, CONNECTION_ATTEMPT_COUNT + 1):
            try:
                failure_domain = await source.read_failure_domain()
                break
            except SOURCE_ERRORS as error:
                if attempt == CONNECTION_ATTEMPT_COUNT:
                    hint = source.timeout_hint if isinstance(error, TimeoutError) else ""
                    raise ConfigurationError(
                        f"--notice-source {settings.source} cannot read the metadata service at "
                        f"{source.url}: {_describe_error(error)}{hint}"
                    ) from error
                await asyncio.sleep(POLL_SECONDS)
        yield source, failure_domain


class NoticeWatcher:
    """Submits the source's notices and withdrawals. A failed poll changes nothing."""

    def __init__(self, source: NoticeSource, context: NodeContext) -> None:
        self._source, self._context = source, context
        self._deadline = math.inf
        self._has_signal = self._is_draining = False
        self._problem_at = -math.inf

    async def run(self) -> None:
        """Poll until cancelled. This replaces the running agent's handlers of notices."""
        for signal_number in NOTICE_SIGNALS:
            asyncio.get_running_loop().add_signal_handler(
                signal_number, self.handle_signal, signal_number
            )
        while True:
            await self.poll()
            await wait_for_tick(POLL_SECONDS)

    def handle_signal(self, signal_number: int = signal.SIGTERM) -> None:
        """The shutdown at the source's deadline sends SIGTERM, which must not extend it."""
        self._has_signal = True
        seconds = get_notice_seconds(self._context.settings, signal_number)
        self._context.submit(events.Noticed(min(seconds, self._get_remaining_seconds())))

    async def poll(self) -> None:
        """Read the source once."""
        # A longer pause, with the heartbeat period before it, could count as the loss of the node.
        max_pause_seconds = self._context.settings.parameters.failure_timeout_seconds / 2
        try:
            deadline = await self._source.read_deadline(max_pause_seconds)
        except SOURCE_ERRORS as error:
            if time.monotonic() - self._problem_at >= PROBLEM_INTERVAL_SECONDS:
                self._problem_at = time.monotonic()
                message = f"the notice source failed, retrying: {_describe_error(error)}"
                self._context.record(history.Problem(message=message))
            return
        if self._source.is_drain_recommended != self._is_draining:
            self._context.submit(events.DrainRequested(self._is_draining, is_recommendation=True))
            self._is_draining = not self._is_draining
        previous, self._deadline = self._deadline, math.inf if deadline is None else deadline
        if self._deadline > previous:
            if self._has_signal:  # The source cannot withdraw or postpone a SIGTERM.
                return
            self._context.submit(events.NoticeWithdrawn())
        if deadline is not None and deadline != previous:
            self._context.submit(events.Noticed(self._get_remaining_seconds()))

    def _get_remaining_seconds(self) -> float:
        return max(0.0, self._deadline - time.time())


def _describe_error(error: Exception) -> str:
    return str(error) or type(error).__name__
