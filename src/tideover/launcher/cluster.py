"""The running nodes of a local cluster: their processes, messages and replacements."""

import asyncio
import contextlib
import os
import shutil
import signal
import socket
import time
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

from msgspec.structs import replace

from tideover.agent.supervisor_messages import (
    AgentFailed,
    BreakpointReached,
    ConfirmText,
    Continue,
    EntryRecorded,
    ErrorTextPrinted,
    LinesBatch,
    LinesPrinted,
    RequestStop,
    StatusChanged,
    TextConfirmed,
)
from tideover.connections.framing import ProtocolError
from tideover.errors import TideoverError
from tideover.launcher.fork_client import ForkClient
from tideover.launcher.fork_messages import StartNode
from tideover.launcher.message_streams import MessageStream, MessageStreams
from tideover.launcher.node import Node, format_node_id
from tideover.launcher.provisioner import NodeRequest, Provisioner
from tideover.launcher.settings import ClusterSettings
from tideover.protocol import history
from tideover.protocol.identifiers import NO_BALLOT
from tideover.protocol.records import Outcome
from tideover.protocol.status import JobStatus

LAUNCHER_ID = "launcher"
MAX_FAILURE_COUNT = 5
_SILENT_KILL_TIMEOUT_COUNT = 4
_DRAIN_TIMEOUT_SECONDS = 5.0
# Hundreds of agents that start at once would starve the running ones beyond the failure timeout.
_MIN_CONCURRENT_START_COUNT = 8
_START_TIMEOUT_SECONDS = 2.0


class Observer:
    """Receives what happens in a cluster. The default of every method is to do nothing."""

    def handle_start(self, cluster: "Cluster") -> None:
        """Called before the first node starts."""

    def handle_node(self, node: Node) -> None:
        """Called for each new node."""

    def handle_entry(self, entry: history.AnyEntry) -> None:
        """Called for each entry, whoever recorded it."""

    def handle_status(self, status: JobStatus) -> None:
        """Called for each status of the current coordinator."""

    def handle_stop(self) -> None:
        """Called once, when the job is told to stop or has ended."""

    async def handle_lines(self, *batch: LinesPrinted) -> None:
        """Called for each batch of printed lines, repeats included."""

    async def handle_error_text(self, text: ErrorTextPrinted) -> None:
        """Called for each part of a rank's standard error."""

    async def write_text(self) -> bool:
        """Return whether the store has what this observer keeps of the ranks' text so far."""
        return True

    async def handle_breakpoint(self, phase: history.PhaseStarted) -> None:
        """Called while the agent that started `phase` waits."""


class Cluster:
    """Runs nodes until the job has an outcome.

    Attributes:
        nodes: The nodes whose agents have not been reaped, by id.
        outcome: Resolved when the job has ended, or when the launcher gives up on it.
    """

    def __init__(
        self,
        settings: ClusterSettings,
        fork_client: ForkClient,
        first_index: int,
        observers: list[Observer],
        read_outcome: Callable[[], Outcome | None],
    ) -> None:
        self.settings = settings
        self.nodes: dict[str, Node] = {}
        self.status = JobStatus(state="starting")
        self.outcome: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        self.provisioner = Provisioner(settings, self.nodes, first_index, self._start_node)
        self.is_stopping = False
        self._observers = observers
        self._streams = MessageStreams()
        self._read_outcome = read_outcome
        self._failure_timeout_seconds = settings.node.parameters.failure_timeout_seconds
        self._fork_client = fork_client
        self._tasks: set[asyncio.Task[None]] = set()
        self._node_tasks: set[asyncio.Task[None]] = set()
        self._reading_tasks: dict[socket.socket, asyncio.Task[None]] = {}
        core_count = len(os.sched_getaffinity(0))
        self._start_semaphore = asyncio.Semaphore(max(_MIN_CONCURRENT_START_COUNT, core_count))
        self._start_timers: dict[str, asyncio.TimerHandle] = {}
        self._failure_message: str | None = None
        self._recorded_kills: set[str] = set()
        self._coordinator = history.CoordinatorStarted(ballot=NO_BALLOT)
        self._coordinator_start_time = self._status_time = time.monotonic()

    def start(self) -> None:
        """Start the initial nodes."""
        for observer in self._observers:
            observer.handle_start(self)
        self.start_task(self._watch_fork_server())
        self.provisioner.start()

    def request_stop(self, failure_message: str | None = None) -> None:
        """Tell every node to save and stop. With `failure_message` the job counts as failed."""
        self._failure_message = self._failure_message or failure_message
        if self.is_stopping:
            return
        self._begin_stop()
        for node in self.nodes.values():
            node.send(RequestStop())
        self.start_task(self._watch_stop())

    def end(self, outcome: Outcome) -> None:
        """Resolve `outcome`, unless the job has ended already."""
        if self.outcome.done():
            return
        if self._failure_message and outcome.state != "finished":
            outcome = Outcome("failed", self._failure_message)
        self._begin_stop()
        self.outcome.set_result(outcome)

    def kill_all(self) -> None:
        """Kill every node without a save."""
        self.end(Outcome("stopped", "the nodes were killed without a final save"))
        for node in self.nodes.values():
            node.kill()

    async def close(self, grace_seconds: float) -> None:
        """Let the agents exit for `grace_seconds`, then remove all processes and directories."""
        for node in self.nodes.values():
            if node.is_killed or node.is_lost or not node.has_joined:
                node.kill()
        await self._wait_for_nodes(grace_seconds)
        self.kill_all()
        await self._wait_for_nodes(_DRAIN_TIMEOUT_SECONDS)
        await self._finish_reading()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._fork_client.close()

    def kill_node(self, node: Node, is_silent: bool) -> None:
        """Lose a node. A silent one keeps its connections open until its loss is detected."""
        if is_silent and not node.is_lost:
            node.freeze()
            node.schedule_kill(_SILENT_KILL_TIMEOUT_COUNT * self._failure_timeout_seconds)
        else:
            node.kill()
        self._record_kill(node)

    def record(self, entry: history.AnyEntry) -> None:
        """Record an entry of the launcher's own."""
        self._publish(replace(entry, time=time.time(), node_id=LAUNCHER_ID))

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Run `coroutine` until `close`. Its exception ends the launcher."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        self._node_tasks.discard(task)
        if task.cancelled() or not (error := task.exception()):
            return
        if self.outcome.done():
            self.record(history.Problem(message=f"the launcher's shutdown raised {error!r}"))
        else:
            self._begin_stop()
            self.outcome.set_exception(error)

    def _begin_stop(self) -> None:
        if not self.is_stopping:
            self.is_stopping = True
            self.provisioner.stop()
            for observer in self._observers:
                observer.handle_stop()

    async def _wait_for_nodes(self, timeout_seconds: float) -> None:
        if self._node_tasks:
            await asyncio.wait(self._node_tasks, timeout=timeout_seconds)

    async def _finish_reading(self) -> None:
        """Handle the rest of each stream without a timeout, since a backlog can hold much text."""
        for connection in self._reading_tasks:
            connection.shutdown(socket.SHUT_RDWR)
        if self._reading_tasks:
            await asyncio.wait(self._reading_tasks.values())

    async def _watch_fork_server(self) -> None:
        self.end(Outcome("failed", await self._fork_client.read_messages()))
        self.kill_all()
        for task in self._node_tasks:
            task.cancel()

    async def _watch_stop(self) -> None:
        """End a stop that no coordinator works on."""
        self._status_time = time.monotonic()
        timeout_seconds = max(30.0, 10 * self._failure_timeout_seconds)
        while self._node_tasks and time.monotonic() - self._status_time < timeout_seconds:
            await self._wait_for_nodes(1.0)
        self.end(Outcome("stopped", "no coordinator was left to save the job"))

    def _start_node(self, index: int, request: NodeRequest) -> None:
        self._node_tasks.add(self.start_task(self._run_node(index, request)))

    async def _run_node(self, index: int, request: NodeRequest) -> None:
        node_id, loop = format_node_id(index), asyncio.get_running_loop()
        await self._start_semaphore.acquire()
        if self.outcome.done():
            self._start_semaphore.release()
            return
        self._start_timers[node_id] = loop.call_later(
            _START_TIMEOUT_SECONDS, self._finish_start, node_id
        )
        try:
            forked, connection = await self._fork_client.start_node(
                StartNode(node_id, request.slot.failure_domain)
            )
        except TideoverError as error:
            self.request_stop(str(error))
            return
        finally:
            self.provisioner.complete(request)
        with connection, self._streams.open_stream(connection, forked.directories[0]) as stream:
            node = Node(
                index,
                request.slot,
                forked.pid,
                connection,
                self.status.committed_step,
            )
            self.nodes[node.id] = node
            for observer in self._observers:
                observer.handle_node(node)
            if self.outcome.done():
                node.kill()
            elif self.is_stopping:
                node.send(RequestStop())
            reading = self.start_task(self._read_messages(node, stream))
            self._reading_tasks[connection] = reading
            try:
                exit_code = await self._fork_client.wait_for_exit(node.id)
                was_usable = node.is_usable
                node.handle_exit()
                self._record_kill(node)
                # The last messages may hold the outcome. They end even if a stray process has
                # inherited the socket.
                connection.shutdown(socket.SHUT_RDWR)
                await asyncio.wait([reading])
            finally:
                del self._reading_tasks[connection]
                reading.cancel()
                await asyncio.wait([reading])
        if exit_code >= 0 and not self.outcome.done():
            await self._check_outcome()
        del self.nodes[node.id]
        self._count_failure(node, exit_code)
        if was_usable:
            self.provisioner.handle_change(node)
        for directory in forked.directories:
            await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)

    def _finish_start(self, node_id: str) -> None:
        if timer := self._start_timers.pop(node_id, None):
            timer.cancel()
            self._start_semaphore.release()

    async def _check_outcome(self) -> None:
        """Agents exit when they read an outcome, whose coordinator may have died unheard."""
        if outcome := await asyncio.to_thread(self._read_outcome):
            self.end(outcome)

    def _count_failure(self, node: Node, exit_code: int) -> None:
        is_sudden_loss = exit_code == -signal.SIGKILL and node.has_joined
        is_leaving = node.is_killed or node.is_warned or node.is_draining
        if is_sudden_loss or is_leaving or self.is_stopping:
            return
        if self.status.committed_step > node.committed_step:
            node.slot.failure_count = 0
        node.slot.failure_count += 1
        if node.slot.failure_count >= MAX_FAILURE_COUNT:
            cause = f"exit code {exit_code}" if exit_code >= 0 else f"signal {-exit_code}"
            self.request_stop(
                f"{node.slot.failure_count} agents in a row died before the job made progress, the "
                f"last one ({node.id}) with {cause}"
            )

    def _record_kill(self, node: Node) -> None:
        if node.id not in self._recorded_kills and not self.outcome.done():
            self._recorded_kills.add(node.id)
            self.record(history.NodeKilled(member_id=node.id))

    async def _read_messages(self, node: Node, stream: MessageStream) -> None:
        phase = None
        while True:
            try:
                message = await self._streams.read_message(stream)
            except ProtocolError as error:
                self.request_stop(f"{node.id} sent an invalid message: {error}")
                node.kill()
                return
            except ConnectionError:
                return
            match message:
                case EntryRecorded(entry):
                    if isinstance(entry, history.PhaseStarted):
                        phase = entry
                    self._publish(entry)
                    self._handle_entry(node, entry)
                case StatusChanged(status) if self._is_coordinator(node):
                    self._handle_status(status)
                case LinesBatch(items):
                    for observer in self._observers:
                        await observer.handle_lines(*items)
                case ErrorTextPrinted():
                    for observer in self._observers:
                        await observer.handle_error_text(message)
                case ConfirmText(message_count):
                    self.start_task(self._confirm_text(node, message_count))
                case AgentFailed():
                    self.request_stop(message.message)
                case BreakpointReached():
                    if phase and phase.phase == message.phase:
                        for observer in self._observers:
                            await observer.handle_breakpoint(phase)
                    node.send(Continue())

    async def _confirm_text(self, node: Node, message_count: int) -> None:
        results = [await observer.write_text() for observer in self._observers]
        node.send(TextConfirmed(message_count, all(results)))

    def _publish(self, entry: history.AnyEntry) -> None:
        for observer in self._observers:
            observer.handle_entry(entry)

    def _is_coordinator(self, node: Node) -> bool:
        """A deposed or partitioned coordinator would report every healthy node as lost."""
        return node.id == self._coordinator.node_id and not node.is_partitioned

    def _handle_entry(self, node: Node, entry: history.AnyEntry) -> None:
        match entry:
            case history.NodeStarted():
                self._finish_start(node.id)
            case history.NoticeReceived():
                with self._track_usability(node):
                    node.handle_notice(entry.notice_seconds)
            case history.NoticeExpired():
                with self._track_usability(node):
                    node.handle_notice_expiry()
            case history.DrainChanged():
                with self._track_usability(node):
                    node.is_draining = entry.is_draining
            case history.CoordinatorStarted() if entry.ballot > self._coordinator.ballot:
                self._coordinator = replace(entry, node_id=node.id)
                self._coordinator_start_time = time.monotonic()
            case history.NodeJoined() | history.NodeLost() if self._is_coordinator(node):
                if member := self.nodes.get(entry.member_id):
                    self._set_membership(member, isinstance(entry, history.NodeJoined))
            case history.JobEnded():
                self.end(entry.outcome)

    def _handle_status(self, status: JobStatus) -> None:
        self.status = status
        if status.is_failing:  # It stays a failure after a second Ctrl-C.
            self._failure_message = self._failure_message or status.message
        self._status_time = time.monotonic()
        # A new coordinator does not report the loss of nodes that never reconnected to it.
        if self._status_time - self._coordinator_start_time > self._failure_timeout_seconds:
            member_ids = {member.id for member in status.nodes}
            for node in self.nodes.values():
                if node.has_joined and node.is_lost == (node.id in member_ids):
                    self._set_membership(node, node.id in member_ids)
        self.provisioner.release_surplus(status)
        for observer in self._observers:
            observer.handle_status(status)

    def _set_membership(self, node: Node, is_member: bool) -> None:
        with self._track_usability(node):
            node.has_joined |= is_member
            node.is_lost = not is_member
        if node.is_lost and node.is_killed:
            node.kill()

    @contextlib.contextmanager
    def _track_usability(self, node: Node) -> Iterator[None]:
        was_usable = node.is_usable
        yield
        if node.is_usable != was_usable:
            self.provisioner.handle_change(node)
