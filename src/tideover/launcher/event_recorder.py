"""Writes the entries of a local cluster to the event log."""

import asyncio
import secrets
from collections.abc import Callable

from tideover.errors import StoreError
from tideover.launcher.cluster import LAUNCHER_ID, Cluster, Observer
from tideover.protocol import history
from tideover.store.base import Store
from tideover.store.event_log import MERGE_PERIOD_SECONDS, EventLogWriter
from tideover.support.ticks import wait_for_tick

FLUSH_PERIOD_SECONDS = 1.0


class EventRecorder(Observer):
    """Flushes periodically, in a thread. Entries are kept while the store is unavailable."""

    def __init__(self, store: Store, show_message: Callable[[str], None]) -> None:
        self.has_job_ended = False
        self._writer = EventLogWriter(store, f"{LAUNCHER_ID}-{secrets.token_hex(4)}")
        self._show_message = show_message
        self._is_failing = False

    def handle_start(self, cluster: Cluster) -> None:
        cluster.start_task(self._flush_periodically())
        cluster.start_task(self._merge_periodically())

    def handle_entry(self, entry: history.AnyEntry) -> None:
        self.has_job_ended |= isinstance(entry, history.JobEnded)
        self._writer.add(entry)

    async def flush(self) -> None:
        """Write the buffered entries. The first of consecutive failures is reported."""
        try:
            await asyncio.to_thread(self._writer.flush)
        except StoreError as error:
            if not self._is_failing:
                self._show_message(f"cannot write the event log: {error}")
            self._is_failing = True
        else:
            self._is_failing = False

    async def _flush_periodically(self) -> None:
        while True:
            await wait_for_tick(FLUSH_PERIOD_SECONDS)
            if self._writer.is_flush_due:
                await self.flush()

    async def _merge_periodically(self) -> None:
        while True:
            await wait_for_tick(MERGE_PERIOD_SECONDS)
            await asyncio.to_thread(self._writer.merge_segments)
