"""Decides what goes into the ranks' logs in the store, and when it is written."""

import asyncio
import contextlib
import time

from msgspec.structs import replace

from tideover.agent.logs.descriptions import describe_entry
from tideover.agent.supervisor_messages import ErrorTextPrinted, LinesPrinted
from tideover.errors import StoreError
from tideover.protocol import history
from tideover.store.base import Store, StoreFullError
from tideover.store.keys import InvalidKeyError
from tideover.store.rank_logs import ErrorText, Marker, OutputLines, RankLogWriter
from tideover.support.tasks import run_in_thread
from tideover.support.ticks import get_tick_delay

MIN_FLUSH_SECONDS = 1.0
# All writers of a job together stay below this rate, apart from checkpoints and full batches.
MAX_PERIODIC_WRITES_PER_SECOND = 20
FULL_BATCH_BYTES = 4 << 20


class LogRecorder:
    """Writes periodically, and at each capture: no rollback prints the lines before one again.

    Args:
        writer_count: How many recorders the job has. More of them write less often, except for
            rank 0's text.
    """

    def __init__(self, store: Store, job_id: str, writer_count: int) -> None:
        self._writer = RankLogWriter(store, job_id)
        self._period_seconds = writer_count / MAX_PERIODIC_WRITES_PER_SECOND
        self._flush_requested = asyncio.Event()
        self._has_rank_zero_text = self._is_store_failing = False
        self._waiters: list[asyncio.Future[bool]] = []

    @property
    def is_empty(self) -> bool:
        """Whether the store has all records so far."""
        return self._writer.is_empty

    def add_lines(self, lines: LinesPrinted, *, is_agent_copy: bool = False) -> None:
        """Record a rank's standard output, repeats included."""
        self._add(replace(lines.create_record(), is_agent_copy=is_agent_copy))

    def add_error_text(self, text: ErrorTextPrinted) -> None:
        """Record a rank's standard error."""
        self._add(ErrorText(time.time(), text.rank, text.text, text.serial))

    def handle_entry(self, entry: history.AnyEntry) -> None:
        """Mark a rollback, a provisioning failure or the end of the job."""
        text = None
        match entry:
            case history.RecoveryFinished() if entry.kind != "pause":
                text = describe_entry(entry)
            case history.Problem(is_provisioning=True):
                text = entry.message
            case history.JobEnded(outcome):
                text = ": ".join(filter(None, [f"the job {outcome.state}", outcome.message]))
        if text:
            self._writer.add(Marker(time.time(), text))
        if text or isinstance(entry, history.Captured | history.InstanceEnded):
            self._flush_requested.set()

    def list_unwritten_batches(self) -> list[str]:
        """Return the names of the batches that the store lacks."""
        return self._writer.list_unwritten_batches()

    def read_batch(self, name: str) -> bytes | None:
        """Return the data for `add_batch` on another node, or None if the store has it by now."""
        return self._writer.read_batch(name)

    async def wait_for_write(self, timeout_seconds: float | None = None) -> bool:
        """Return whether the store has all records so far, after the next write of `run`.

        After `timeout_seconds` the store counts as failing, until a write has succeeded.
        """
        if self._writer.is_empty or self._is_store_failing:
            return self._writer.is_empty
        future: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._waiters.append(future)
        self._flush_requested.set()
        try:
            async with asyncio.timeout(timeout_seconds):
                return await future
        except TimeoutError:
            self._is_store_failing = True
            return False

    def write_before_commit(self) -> None:
        """Block until the store has all records so far, or raise `StoreError`.

        A store that has room for the commit's record alone gets that, and the lines later.
        """
        with contextlib.suppress(StoreFullError, InvalidKeyError):
            self._writer.flush()

    def add_batch(self, name: str, data: bytes) -> None:
        """Write a batch for a node that cannot, or that has left."""
        self._writer.add_batch(name, data)
        self._flush_requested.set()

    async def run(self) -> None:
        """Write in the background."""
        flushed_at = time.monotonic()
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(get_tick_delay(MIN_FLUSH_SECONDS)):
                    await self._flush_requested.wait()
            is_due = time.monotonic() - flushed_at >= self._period_seconds
            if is_due or self._has_rank_zero_text or self._flush_requested.is_set():
                flushed_at, self._has_rank_zero_text = time.monotonic(), False
                self._flush_requested.clear()
                waiters, self._waiters = self._waiters, []
                self._is_store_failing = not await self.flush()
                for future in waiters:
                    if not future.done():
                        future.set_result(not self._is_store_failing)
                if self._is_store_failing:
                    self._flush_requested.set()
                    await asyncio.sleep(max(MIN_FLUSH_SECONDS, self._period_seconds))

    async def flush(self) -> bool:
        """Write what is buffered. Return False, and keep it, if the store fails."""
        try:
            if not self._writer.is_empty:
                await run_in_thread(self._writer.flush)
        except StoreError:
            return False
        return True

    def _add(self, record: OutputLines | ErrorText) -> None:
        self._writer.add(record)
        self._has_rank_zero_text |= record.rank == 0
        if self._writer.buffered_bytes >= FULL_BATCH_BYTES:
            self._flush_requested.set()
