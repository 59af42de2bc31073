"""Where an agent's log entries, status and ranks' lines go: to a launcher, or directly out."""

import asyncio
import contextlib
import functools
import itertools
import math
import os
import random
import signal
import socket
import sys
import time
from collections.abc import Callable
from typing import Protocol

import msgspec
from msgspec.structs import replace

from tideover.agent import supervisor_messages as messages
from tideover.agent.context import NodeContext
from tideover.agent.logs.descriptions import describe_entry
from tideover.agent.logs.failure_announcer import FailureAnnouncer
from tideover.agent.logs.line_printer import LinePrinter
from tideover.agent.logs.line_writer import (
    OUTPUT_READER,
    LineWriter,
    describe_output_error,
    write_all,
)
from tideover.agent.logs.log_recorder import LogRecorder
from tideover.agent.logs.send_queue import SendQueue, get_backlog_path
from tideover.agent.logs.unconfirmed_text import UnconfirmedText
from tideover.connections.framing import encode_frame, receive_frame_blocking
from tideover.errors import StoreError
from tideover.protocol.history import (
    AnyEntry,
    CoordinatorStarted,
    Entry,
    InstanceStarted,
    NoticeReceived,
    Phase,
    PhaseStarted,
)
from tideover.protocol.records import JobDescription
from tideover.protocol.status import JobStatus
from tideover.store.base import Store
from tideover.store.event_log import MERGE_PERIOD_SECONDS, EventLogWriter
from tideover.support.console import report_long_wait
from tideover.support.tasks import run_in_thread
from tideover.support.ticks import wait_for_tick

EVENT_FLUSH_SECONDS = 1.0
# In a larger job the nodes take turns, unless they coordinate or are warned, to spare the store.
MAX_WRITERS_PER_FLUSH = 16
MAX_LINE_BATCH_BYTES = 1 << 20
LINES_OVERHEAD_BYTES = 64
# While the launcher is behind by more, the ranks' pipes are not read and no status is sent.
MAX_LAUNCHER_BACKLOG_BYTES = 4 << 20

_decoder: msgspec.msgpack.Decoder[messages.FromSupervisor] = msgspec.msgpack.Decoder(
    messages.FromSupervisor
)


class Reporter(Protocol):
    """The destination of everything that an agent tells the user.

    Attributes:
        logs: The writer of the ranks' logs. Under a launcher, it has only what that leaves undone.
    """

    logs: LogRecorder

    @property
    def is_behind(self) -> bool:
        """Whether the ranks must not print more for now."""

    async def record_unwritten_text(self, timeout_seconds: float) -> None:
        """Add to `logs` the text so far that no launcher writes within `timeout_seconds`."""

    def record(self, entry: AnyEntry) -> None:
        """Add an entry to the event log."""

    def has_breakpoint(self, entry: Entry) -> bool:
        """Return whether `record` would wait for the launcher to inject a fault."""

    def print_lines(self, lines: messages.LinesPrinted) -> None:
        """Pass on a rank's lines."""

    async def wait_for_lines(self) -> None:
        """Return when the lines so far would outlast this node. No rollback repeats them."""

    def print_error_text(self, text: messages.ErrorTextPrinted) -> None:
        """Pass on a rank's standard error."""

    def report_status(self, status: JobStatus) -> None:
        """Pass on the coordinator's status."""

    async def run(self) -> None:
        """Do the background work."""

    async def save_events(self, context: NodeContext) -> None:
        """Return when the entries so far would outlast the loss of this node."""

    async def flush(self) -> None:
        """Finish the background work before the agent exits."""


class SupervisedReporter:
    """Reports to the launcher, and passes its requests to `handle_request`."""

    def __init__(
        self,
        connection: socket.socket,
        handle_request: Callable[[messages.FromSupervisor], None],
        store: Store,
        job: JobDescription,
        work_directory: str,
    ) -> None:
        connection.setblocking(True)
        self._connection = connection
        self._queue = SendQueue(connection, self._kill_node, get_backlog_path(work_directory))
        self._handle_request = handle_request
        self.logs = LogRecorder(store, job.job_id, job.group_count)
        self._text = UnconfirmedText(self.logs, self._queue.send)
        self._breakpoints: tuple[Phase, ...] = ()
        self._lines: list[messages.LinesPrinted] = []
        self._line_bytes = 0

    @property
    def is_behind(self) -> bool:
        return max(self._text.byte_count, self._queue.queued_bytes) > MAX_LAUNCHER_BACKLOG_BYTES

    async def record_unwritten_text(self, timeout_seconds: float) -> None:
        self.flush_lines()
        await self._text.settle_messages(timeout_seconds)

    def record(self, entry: AnyEntry) -> None:
        self._send(messages.EntryRecorded(entry))
        if isinstance(entry, PhaseStarted) and self.has_breakpoint(entry):
            self._send(messages.BreakpointReached(entry.phase))
            self._queue.flush()
            while not isinstance(self._receive(), messages.Continue):
                pass

    def has_breakpoint(self, entry: Entry) -> bool:
        return isinstance(entry, PhaseStarted) and entry.phase in self._breakpoints

    def print_lines(self, lines: messages.LinesPrinted) -> None:
        if not self._lines:
            asyncio.get_running_loop().call_soon(self.flush_lines)
        self._lines.append(replace(lines, serial=self._text.create_serial(lines.rank)))
        self._line_bytes += sum(map(len, lines.lines)) + len(lines.lines) + LINES_OVERHEAD_BYTES
        if self._line_bytes >= MAX_LINE_BATCH_BYTES:
            self.flush_lines()

    def flush_lines(self) -> None:
        if self._lines:
            items, self._lines, self._line_bytes = self._lines, [], 0
            self._text.send_text(messages.LinesBatch(items, time.monotonic()))

    async def wait_for_lines(self) -> None:
        self.flush_lines()
        await self._queue.wait_until_saved()

    def print_error_text(self, text: messages.ErrorTextPrinted) -> None:
        self.flush_lines()
        serial = self._text.create_serial(text.rank)
        self._text.send_text(replace(text, serial=serial, sent_at=time.monotonic()))

    def report_status(self, status: JobStatus) -> None:
        if self._breakpoints or self._queue.queued_bytes <= MAX_LAUNCHER_BACKLOG_BYTES:
            self._send(messages.StatusChanged(status))

    async def run(self) -> None:
        asyncio.get_running_loop().add_reader(self._connection.fileno(), self._receive_available)
        self._connection.setblocking(True)  # uvloop makes a polled descriptor non-blocking.
        await self.logs.run()

    async def save_events(self, context: NodeContext) -> None:
        await self._queue.wait_until_saved()

    async def flush(self) -> None:
        try:
            await self.wait_for_lines()  # The node may be killed while the next call blocks.
        finally:
            self._queue.stop_queuing()
        self.flush_lines()
        await self.logs.flush()

    def _receive_available(self) -> None:
        # A breakpoint may have consumed the message that made the socket readable.
        with contextlib.suppress(BlockingIOError):
            with contextlib.suppress(ConnectionError):
                self._connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
            self._receive()

    def _receive(self) -> messages.FromSupervisor:
        try:
            message = receive_frame_blocking(self._connection, _decoder)
        except ConnectionError:
            self._kill_node()
            raise
        if isinstance(message, messages.SetBreakpoints):
            self._breakpoints = message.phases
        elif isinstance(message, messages.TextConfirmed):
            self._text.handle_confirmation(message)
        else:
            self._handle_request(message)
        return message

    def _send(self, message: messages.ToSupervisor) -> None:
        self.flush_lines()
        self._queue.send(encode_frame(message))

    def _kill_node(self) -> None:
        """The launcher is gone. It made this process the leader of the node's process group."""
        os.killpg(os.getpid(), signal.SIGKILL)


class StandaloneReporter:
    """Writes the logs to the store, and lines and messages to the standard streams."""

    def __init__(self, store: Store, node_id: str, job: JobDescription) -> None:
        self._writer = EventLogWriter(store, node_id, job.job_id)
        self._ticks_per_flush = math.ceil(job.group_count / MAX_WRITERS_PER_FLUSH)
        self.logs = LogRecorder(store, job.job_id, job.group_count)
        self._output = LineWriter(
            functools.partial(write_all, sys.stdout.fileno()),
            lambda error: self._show_message(describe_output_error(error)),
        )
        self._printer = LinePrinter(
            self._output.add, store, job.job_id, job.group_size, is_terminal=sys.stdout.isatty()
        )
        self._messages = LineWriter(functools.partial(write_all, sys.stderr.fileno()))
        self._announcer = FailureAnnouncer(self._show_message)

    @property
    def is_behind(self) -> bool:
        return self._printer.is_behind

    async def record_unwritten_text(self, timeout_seconds: float) -> None:
        pass

    def record(self, entry: AnyEntry) -> None:
        self._writer.add(entry)
        if isinstance(entry, CoordinatorStarted | NoticeReceived):
            self._ticks_per_flush = 1
        elif isinstance(entry, InstanceStarted):
            self._printer.invalidate_filter(entry.group)
        self.logs.handle_entry(entry)
        if description := describe_entry(entry):
            self._show_message(description)

    def _show_message(self, text: str) -> None:
        self._messages.add(f"tideover: {text}\n".encode(errors="backslashreplace"))

    def has_breakpoint(self, entry: Entry) -> bool:
        return False

    def print_lines(self, lines: messages.LinesPrinted) -> None:
        self._printer.add_lines(lines)
        self.logs.add_lines(lines)

    async def wait_for_lines(self) -> None:
        pass

    def print_error_text(self, text: messages.ErrorTextPrinted) -> None:
        self.logs.add_error_text(text)
        self._messages.add(text.text)

    def report_status(self, status: JobStatus) -> None:
        self._announcer.handle_status(status)

    async def run(self) -> None:
        await asyncio.gather(
            self._flush_events_periodically(), self._merge_events_periodically(), self.logs.run()
        )

    async def save_events(self, context: NodeContext) -> None:
        await context.call_store(self._writer.flush)

    async def flush(self) -> None:
        try:
            await asyncio.gather(self._flush_events(), self.logs.flush(), self._printer.flush())
        finally:
            with report_long_wait(OUTPUT_READER):
                self._output.close()
            self._messages.close()

    async def _flush_events_periodically(self) -> None:
        for tick_index in itertools.count(random.randrange(self._ticks_per_flush)):
            await wait_for_tick(EVENT_FLUSH_SECONDS)
            if tick_index % self._ticks_per_flush == 0 and self._writer.is_flush_due:
                await self._flush_events()

    async def _merge_events_periodically(self) -> None:
        while True:
            await wait_for_tick(MERGE_PERIOD_SECONDS)
            await run_in_thread(self._writer.merge_segments)

    async def _flush_events(self) -> None:
        with contextlib.suppress(StoreError):  # The writer keeps the entries.
            await run_in_thread(self._writer.flush)
