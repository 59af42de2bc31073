"""Writes the entries of a local cluster to the event log."""

import asyncio
import secrets
import threading
from collections.abc import Callable, Iterable

from tideover.errors import StoreError
from tideover.launcher.cluster import LAUNCHER_ID, Cluster, Observer
from tideover.launcher.deletion import LAUNCHED_NODE_ID
from tideover.protocol import history
from tideover.store.base import Store
from tideover.store.event_log import MERGE_PERIOD_SECONDS, EventLogWriter
from tideover.support.ticks import wait_for_tick

FLUSH_PERIOD_SECONDS = 1.0
# Has the id of the highest `node-N` in the event log, so that a resume need not read that log.
LAST_NODE_KEY = "events/last-node"


def list_node_indices(node_ids: Iterable[str]) -> list[int]:
    """Return the N of each `node-N`."""
    return [int(match[1]) for match in map(LAUNCHED_NODE_ID.fullmatch, node_ids) if match]


def get_subject_id(entry: history.Entry) -> str:
    """Return the id of the node that has recorded `entry`, or that the launcher has killed."""
    return entry.member_id if isinstance(entry, history.NodeKilled) else entry.node_id


class EventRecorder(Observer):
    """Flushes periodically, in a thread. Entries are kept while the store is unavailable."""

    def __init__(self, store: Store, show_message: Callable[[str], None]) -> None:
        self.has_job_ended = False
        self._writer = EventLogWriter(store, f"{LAUNCHER_ID}-{secrets.token_hex(4)}")
        self._show_message = show_message
        self._is_failing = False
        self._store = store
        self._highest_index = self._stored_index = -1
        self._index_lock = threading.Lock()

    def handle_start(self, cluster: Cluster) -> None:
        cluster.start_task(self._flush_periodically())
        cluster.start_task(self._merge_periodically())

    def handle_entry(self, entry: history.AnyEntry) -> None:
        self.has_job_ended |= isinstance(entry, history.JobEnded)
        self._highest_index = max(
            [self._highest_index, *list_node_indices([get_subject_id(entry)])]
        )
        self._writer.add(entry)

    async def flush(self) -> None:
        """Write the buffered entries. The first of consecutive failures is reported."""
        try:
            await asyncio.to_thread(self._write_entries)
        except StoreError as error:
            if not self._is_failing:
                self._show_message(f"cannot write the event log: {error}")
            self._is_failing = True
        else:
            self._is_failing = False

    def _write_entries(self) -> None:
        with self._index_lock:
            if (index := self._highest_index) > self._stored_index:
                self._store.put(LAST_NODE_KEY, f"node-{index}".encode())
                self._stored_index = index
        self._writer.flush()

    async def _flush_periodically(self) -> None:
        while True:
            await wait_for_tick(FLUSH_PERIOD_SECONDS)
            if self._writer.is_flush_due:
                await self.flush()

    async def _merge_periodically(self) -> None:
        while True:
            await wait_for_tick(MERGE_PERIOD_SECONDS)
            await asyncio.to_thread(self._writer.merge_segments)
