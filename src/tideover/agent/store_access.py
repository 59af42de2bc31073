"""Executes the instructions that read and write the commit log and the other small objects."""

import itertools
import time
from collections.abc import Callable

from msgspec.structs import replace

from tideover.agent.context import NodeContext
from tideover.archive.earlier_commits import read_restorable_commit
from tideover.errors import ConfigurationError, StoreError
from tideover.protocol import events, instructions
from tideover.protocol.messages import StoreHeartbeat
from tideover.protocol.records import Record
from tideover.protocol.status import JobStatus, StoredStatus, UnsavedWork
from tideover.store import heartbeats
from tideover.store.checkpoints import CheckpointStore
from tideover.store.commit_log import CommitLog
from tideover.support.tasks import run_in_thread

# A heartbeat that has not changed for this many failure timeouts is a dead node's.
STALE_HEARTBEAT_TIMEOUTS = 10


def _get_unsaved_work(status: JobStatus) -> UnsavedWork | None:
    return status.unsaved_work if isinstance(status, StoredStatus) else None


class StoreAccess:
    """Runs small store requests in threads. Of each kind of overwrite, only the latest runs."""

    def __init__(self, context: NodeContext, identity: dict[str, str]) -> None:
        self.log = CommitLog(context.store)
        self._context = context
        self._identity = identity
        self._is_leading = False
        self._written_work: UnsavedWork | None = None
        self._checkpoints = CheckpointStore(context.store, context.job_id)
        self._next_writes: dict[str, Callable[[], None] | None] = {}
        self._seen_heartbeats: dict[str, tuple[int, float]] = {}

    @property
    def is_idle(self) -> bool:
        """Whether every overwrite has finished."""
        return not self._next_writes

    async def append(self, record: Record) -> None:
        """Retry the same bytes until the slot is known to be filled."""
        context, attempt_numbers = self._context, itertools.count()

        def fill_slot() -> Record:
            # Candidates that only repeat their writes keep an overloaded store overloaded.
            found = self.log.read(record.index) if next(attempt_numbers) else None
            # A visible record of this node may not be durable yet, so its write is repeated.
            return self.log.append(record) if found is None or found == record else found

        context.submit(events.SlotFilled(await context.call_store(fill_slot)))

    async def read_store(self, order: instructions.ReadStore) -> None:
        """Read until the store answers."""
        self._context.submit(await self._context.call_store(self._read, order))

    def write_heartbeat(self, heartbeat: StoreHeartbeat | None) -> None:
        """Write or delete this node's heartbeat."""
        store, node_id = self._context.store, self._context.settings.node_id
        self._is_leading = heartbeat is not None and heartbeat.member_count is not None
        if not self._is_leading:
            self._context.store_failure_counts.pop("heartbeat", None)
        if heartbeat is None:
            self._overwrite("heartbeat", lambda: heartbeats.delete_heartbeat(store, node_id))
        else:
            self._overwrite("heartbeat", lambda: heartbeats.write_heartbeat(store, heartbeat))

    def is_status_outdated(self, status: JobStatus) -> bool:
        """Return whether the ranks have stopped, started or lost work since the last write."""
        work, written = _get_unsaved_work(status), self._written_work or UnsavedWork()
        return work is not None and (
            (work.lost_work, work.hold_id) != (written.lost_work, written.hold_id)
            or bool(work.unobserved_seconds) != bool(written.unobserved_seconds)
        )

    def write_status(self, status: JobStatus, period_seconds: float = 0.0) -> None:
        """Leave the status for commands and the next coordinator, for `period_seconds` at most."""
        if (work := _get_unsaved_work(status)) is None:
            return  # The previous coordinator's has not been read yet.
        if work.unobserved_seconds:
            work = replace(work, unobserved_seconds=work.unobserved_seconds + period_seconds)
        self._written_work, status = work, replace(status, unsaved_work=work)
        self._overwrite("status", lambda: heartbeats.write_status(self._context.store, status))

    def collect_garbage(self, instruction: instructions.CollectGarbage) -> None:
        """Delete retired checkpoints and dead nodes' heartbeats. The next call mends a failure."""

        def delete() -> None:
            kept_ids = (*instruction.kept_ids, *self._context.settings.released_checkpoint_ids)
            self._checkpoints.delete_others(kept_ids, instruction.epoch)
            self._delete_stale_heartbeats()

        self._overwrite("garbage", delete)

    def _read(self, order: instructions.ReadStore) -> events.StoreRead:
        store, node_ids = self._context.store, order.node_ids
        if node_ids is None or order.member_count is not None:
            writer_ids = tuple(heartbeats.list_heartbeat_writers(store))
            if node_ids is None or len(writer_ids) > (order.member_count or 0):
                node_ids = writer_ids
        found = heartbeats.read_heartbeats(store, node_ids)
        stored = [
            key for item in order.checkpoint_ids for key in self._checkpoints.list_bundles(item)
        ]
        tail = self.log.read_tail()
        if tail is None:
            raise ConfigurationError("the job was deleted from the store")
        # A node finds its coordinator, or the slot to campaign for, only through this read.
        if tail.identity not in (None, self._identity):
            raise ConfigurationError("the job was started again with a different program")
        commit = read_restorable_commit(self.log, order.earlier) if order.earlier else None
        work = heartbeats.read_unsaved_work(store) if order.reads_unsaved_work else None
        return events.StoreRead(order.read_id, tail, found, tuple(stored), commit, work)

    def _delete_stale_heartbeats(self) -> None:
        store, now = self._context.store, time.monotonic()
        timeout = self._context.settings.parameters.failure_timeout_seconds
        previous, self._seen_heartbeats = self._seen_heartbeats, {}
        for item in heartbeats.read_heartbeats(store, heartbeats.list_heartbeat_writers(store)):
            serial, since = previous.get(item.node_id, (item.serial, now))
            if serial == item.serial and now - since > STALE_HEARTBEAT_TIMEOUTS * timeout:
                heartbeats.delete_heartbeat(store, item.node_id)
            else:
                since = since if serial == item.serial else now
                self._seen_heartbeats[item.node_id] = (item.serial, since)

    def _overwrite(self, kind: str, write: Callable[[], None]) -> None:
        is_running = kind in self._next_writes
        self._next_writes[kind] = write
        if not is_running:
            self._context.tasks.start(self._run_writes(kind))

    async def _run_writes(self, kind: str) -> None:
        """A coordinator's heartbeats show whether it can write to the store."""
        counts = self._context.store_failure_counts
        while write := self._next_writes[kind]:
            self._next_writes[kind] = None
            try:
                await run_in_thread(write)
                counts.pop(kind, None)
                self._context.store_rejection = ""
            except StoreError as error:
                if kind == "heartbeat" and self._is_leading:
                    counts[kind] = counts.get(kind, 0) + 1
                self._context.report_store_error(error)
        del self._next_writes[kind]
