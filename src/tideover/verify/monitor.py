"""Records what the ranks of one launch report and write, and holds them at a step."""

import asyncio
import os
import select
import socket
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from tideover.agent.supervisor_messages import LinesPrinted
from tideover.launcher.cluster import Cluster, Observer
from tideover.protocol import history
from tideover.protocol.coordinator.failures import OUTSIDE_STEP_TIMEOUTS
from tideover.protocol.status import JobStatus
from tideover.rank.files.system_call_filter import WRITE_FLAGS, answer_request, receive_request
from tideover.rank.verification import messages
from tideover.support.async_channel import AsyncChannel
from tideover.support.channel import receive_message
from tideover.system_calls import open_socket_address
from tideover.transport.messages import SETUP_STEP
from tideover.units import format_duration
from tideover.verify.record import IgnoredNames, JobRecord, Position, Sample
from tideover.verify.write_policy import WritePolicy, describe_path

_hello_decoder = msgspec.msgpack.Decoder(messages.Hello)
_Report = messages.Waiting | messages.Observation
_report_decoder: msgspec.msgpack.Decoder[_Report] = msgspec.msgpack.Decoder(_Report)


class ScheduleError(Exception):
    """The job did not do what its schedule expects, so it shows nothing."""


@dataclass(eq=False)
class _RankProcess:
    position: Position
    output_directory: Path
    staging_directory: Path
    channel: AsyncChannel[_Report]
    listener: int
    waiting_step: int | None = None
    is_in_job: bool = False


class Monitor(Observer):
    """Runs `schedule` beside one launch, whose ranks connect to a socket in `directory`.

    Attributes:
        entries: The launch's history so far.
        end_step: Where the run is cut short. Ranks learn of it with the next gate.
    """

    cluster: Cluster

    def __init__(
        self,
        directory: Path,
        record: JobRecord,
        ignored_names: IgnoredNames,
        end_step: int | None,
        schedule: Callable[["Monitor"], Awaitable[None]],
    ) -> None:
        self.record = record
        self.end_step = end_step
        self.entries: list[history.AnyEntry] = []
        self._schedule = schedule
        self._directory = directory
        temporary_directory = directory / messages.TEMPORARY_DIRECTORY_NAME
        temporary_directory.mkdir(parents=True)
        self._policy = WritePolicy(temporary_directory, ignored_names)
        self._temporary_files: dict[Path, Position] = {}
        self._gate_step = 1
        self._recovery_reason = ""
        self._processes: list[_RankProcess] = []
        self._first_boundaries = {(item.rank, item.observation.step) for item in record.samples}
        self._has_changed = asyncio.Event()

    def handle_start(self, cluster: Cluster) -> None:
        self.cluster = cluster
        server = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with open_socket_address(self._directory) as address:
            server.bind(address)
        server.listen(socket.SOMAXCONN)
        server.setblocking(False)
        cluster.start_task(self._accept_ranks(server))
        self._schedule_task = cluster.start_task(self._run_schedule())

    def handle_stop(self) -> None:
        self._schedule_task.cancel()

    def handle_entry(self, entry: history.AnyEntry) -> None:
        self.entries.append(entry)
        if isinstance(entry, history.RecoveryStarted):
            self._recovery_reason = entry.reason
        elif isinstance(entry, history.RecoveryFinished) and entry.kind == "relaunch":
            self._abandon(f"all ranks had to be relaunched: {self._recovery_reason}")
        self._has_changed.set()

    def handle_status(self, status: JobStatus) -> None:
        self._has_changed.set()

    async def handle_lines(self, *batch: LinesPrinted) -> None:
        for item in batch:
            lines = self.record.lines.setdefault((item.rank, item.step), [])
            lines += item.lines[max(0, len(lines) - item.first_index) :]

    def open_gate(self, step: int, rank: int | None = None) -> None:
        """Let all ranks, or only `rank`, run the steps below `step`."""
        if rank is None:
            self._gate_step = step
        for process in self._processes:
            if rank in (None, process.position.rank):
                process.channel.send(messages.Gate(step, self.end_step))

    async def run_to_step(self, step: int) -> int:
        """Wait until all ranks stand before `step`, or a later one after a cut. Return that."""
        self.open_gate(step)
        parameters = self.cluster.settings.node.parameters

        def find_common_step() -> int | None:
            steps = [item.waiting_step for item in self._processes]
            steps = [item for item in steps if item is not None and item >= step]
            is_complete = len(steps) == parameters.group_count * parameters.group_size
            return steps[0] if is_complete and len(set(steps)) == 1 else None

        await self.wait_until(lambda: find_common_step() is not None, f"step {step}")
        return find_common_step() or step

    async def wait_until(self, predicate: Callable[[], object], description: str) -> None:
        """Raise `ScheduleError` if no rank finishes a step for longer than the runtime allows."""
        parameters = self.cluster.settings.node.parameters
        timeout_seconds = (OUTSIDE_STEP_TIMEOUTS + 1) * parameters.step_timeout_seconds
        while not predicate():
            sample_count = len(self.record.samples)
            try:
                async with asyncio.timeout(timeout_seconds):
                    while len(self.record.samples) == sample_count and not predicate():
                        self._has_changed.clear()
                        await self._has_changed.wait()
            except TimeoutError:
                duration = format_duration(timeout_seconds)
                raise ScheduleError(f"waited {duration} for {description}") from None

    def record_remaining_temporary_files(self) -> None:
        """Count a file that outlives the job in TMPDIR as output in the wrong directory."""
        for path, position in self._temporary_files.items():
            if path.is_file():
                self.record.outside_writes.append(
                    f"{position.describe()}: wrote {path.name} in TMPDIR and left it there"
                )

    async def _run_schedule(self) -> None:
        try:
            await self._schedule(self)
        except ScheduleError as error:
            self._abandon(str(error))

    def _abandon(self, problem: str) -> None:
        self.record.schedule_problem = self.record.schedule_problem or problem
        self.cluster.kill_all()

    async def _accept_ranks(self, server: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        try:
            while True:
                connection, _ = await loop.sock_accept(server)
                loop.add_reader(connection.fileno(), self._add_process, connection)
        finally:
            server.close()
            for process in list(self._processes):
                process.channel.read_available()
            for process in list(self._processes):
                self._remove_process(process)

    def _add_process(self, connection: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        loop.remove_reader(connection.fileno())
        try:
            hello, (listener,) = receive_message(connection, _hello_decoder)
        except EOFError:
            connection.close()
            return
        channel = AsyncChannel(
            connection,
            _report_decoder,
            lambda report: self._handle_report(process, report),
            lambda: self._remove_process(process),
        )
        process = _RankProcess(
            Position(hello.rank, SETUP_STEP),
            Path(hello.output_directory).resolve(),
            Path(hello.staging_directory).resolve(),
            channel,
            listener,
        )
        self._processes.append(process)
        loop.add_reader(listener, self._handle_write, process)
        channel.send(messages.Gate(self._gate_step, self.end_step))

    def _remove_process(self, process: _RankProcess) -> None:
        self._processes.remove(process)
        process.channel.close()
        asyncio.get_running_loop().remove_reader(process.listener)
        os.close(process.listener)
        self._has_changed.set()

    def _handle_report(self, process: _RankProcess, report: _Report) -> None:
        self._has_changed.set()
        if isinstance(report, messages.Waiting):
            process.waiting_step = report.step
            return
        record, (rank, previous_step), step = self.record, process.position, report.step
        is_final = report.is_ended or step == self.end_step
        process.position, process.waiting_step = Position(rank, None if is_final else step), None
        if is_final:
            record.final_observations[rank] = report
        # A later process's set-up and step 0 only prepare it for a load.
        if step > 1 or (rank, step) not in self._first_boundaries:
            self._first_boundaries.add((rank, min(step, 1)))
            is_restored = step > 1 and (previous_step != step - 1 or not process.is_in_job)
            record.samples.append(Sample(len(record.faults), rank, is_restored, report))
            process.is_in_job = True

    def _handle_write(self, process: _RankProcess) -> None:
        process.channel.read_available()  # The rank has reported its step before this call.
        if process not in self._processes:
            return
        poller = select.poll()
        poller.register(process.listener, select.POLLIN)
        is_pending = any(events & select.POLLIN for _, events in poller.poll(0))
        request = receive_request(process.listener) if is_pending else None
        if request is None:
            return
        if request.action == "open" and not request.flags & WRITE_FLAGS:  # From openat2.
            answer_request(process.listener, request, is_allowed=True)
            return
        is_allowed, position = bool(request.paths), process.position
        action = "write" if request.action == "open" else request.action
        for name in map(os.fsdecode, request.paths):
            category, path = self._policy.classify(
                action, name, process.output_directory, process.staging_directory
            )
            is_allowed &= category not in ("outside", "ignored")
            if category == "output":
                relative_path = str(path.relative_to(process.output_directory))
                self.record.writer_positions[relative_path] = position
            elif category == "temporary" and position.step != SETUP_STEP:
                self._temporary_files[path] = position
            elif category == "outside":
                text = f"{position.describe()}: tried to {action} {describe_path(path)}"
                self.record.outside_writes.append(text)
        answer_request(process.listener, request, is_allowed=is_allowed)
