"""The event loop of a sandbox's first process. It has one thread, which ptrace requires."""

import contextlib
import math
import os
import select
import selectors
import signal
import socket
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Literal, NoReturn

import msgspec

from tideover.errors import ProgramError
from tideover.image.sections import PageRequest
from tideover.mpi.hosting.arena import Arena
from tideover.mpi.service import MpiService
from tideover.mpi.settings import MpiSettings
from tideover.protocol.steps import Stage, get_stage, get_step
from tideover.sandbox.sandbox import Sandbox
from tideover.sandbox.settings import FAILURE_PATH
from tideover.supervisor import messages, phases
from tideover.supervisor.blocked_calls import BlockedCalls
from tideover.supervisor.cut import GroupCut
from tideover.supervisor.link_pause import LinkPause
from tideover.supervisor.pieces import GroupReader, GroupState
from tideover.supervisor.ranks import RankTrees
from tideover.supervisor.shadowing import GroupShadow
from tideover.supervisor.stream_pacing import StreamPacer
from tideover.supervisor.words import StepWords
from tideover.support import procfs
from tideover.support.channel import receive_message, send_message
from tideover.support.exits import describe_exit
from tideover.tracing.tracer import Exited, Killed

decoder: msgspec.msgpack.Decoder[messages.ToSupervisor] = msgspec.msgpack.Decoder(
    messages.ToSupervisor
)


class RankFailedError(Exception):
    """The ranks must not go on."""

    def __init__(self, kind: Literal["error", "crash"], message: str) -> None:
        self.event = messages.Failed(kind, message)


class Supervisor:
    """Serves the agent, the tracer, the MPI library and the ranks' standard streams."""

    def __init__(
        self,
        channel: socket.socket,
        settings: messages.GroupSettings,
        state: GroupState,
        sandbox: Sandbox,
        mpi_settings: MpiSettings,
        arenas: list[Arena],
    ) -> None:
        self._channel = channel
        self._settings = settings
        self._tracer = sandbox.tracer
        self._words = StepWords(settings, mpi_settings.words_descriptor)
        self._mpi = MpiService(mpi_settings, self, arenas)
        self._trees = RankTrees(settings, state, sandbox, self._mpi, self._words, self._send)
        self._cut = GroupCut(settings, self._trees, self._mpi, self._words, self._send)
        self._blocked_calls = BlockedCalls(
            self._mpi, self._tracer.list_pids, self._tracer.alarms.is_armed, self._send
        )
        self._shadow = GroupShadow(sandbox, self._trees, self._mpi, self._send)
        self._link_pause = LinkPause(self._trees, self._mpi, self._send)
        self._pacer = StreamPacer(
            self._trees.streams, lambda: self._send(messages.TextCreditUsed())
        )
        self._reported_ranks: set[int] = set()
        self._is_post_reported = False
        self._change_count = 0

    @contextlib.contextmanager
    def reporting_failures(self) -> Iterator[None]:
        """End the ranks after a failure in the block, and tell the agent."""
        try:
            yield
        except ProgramError as error:
            _check_mounts()
            self._end_ranks(messages.Failed("error", str(error)))
        except RankFailedError as error:
            _check_mounts()
            self._end_ranks(error.event)

    def request_connection(self, rank: int, peer_rank: int) -> None:
        self._send(messages.ConnectionRequest(rank, peer_rank))

    def report_link_lost(self, rank: int, peer_rank: int) -> None:
        self._send(messages.LinkLost(peer_rank, self._change_count))

    def report_blocked(self, rank: int, description: str | None) -> None:
        if description and description.startswith("MPI_Finalize"):  # As after an exception.
            description += self._quote_last_error(rank)
        self._blocked_calls.set_call(rank, description)

    def report_boundary(self, rank: int, step: int) -> None:
        self._cut.note_boundary(rank, step)

    def report_parked(self) -> None:
        self._cut.note_parked()

    def report_failure(self, rank: int, message: str) -> None:
        raise self._create_failure("error", rank, message)

    def restore(self, reader: GroupReader, request_pages: PageRequest | None) -> None:
        """Recreate the ranks of a checkpoint, which hold until `Proceed`."""
        self._trees.restore(reader, request_pages)
        self._cut.note_restore()
        self._report_exits()
        self._send(messages.Restored(reader.step, is_at_boundary=reader.state.is_at_boundary))

    def serve(self) -> NoReturn:
        """Serve until the agent has gone."""
        selector = selectors.DefaultSelector()
        handlers: dict[int, Callable[[], None]] = {
            self._channel.fileno(): self._handle_messages,
            self._tracer.fileno(): self._handle_processes,
            self._trees.stdin.fileno(): self._trees.stdin.write_available,
            self._mpi.fileno(): self._mpi.handle_events,
        }
        pacer = self._pacer
        handlers[pacer.fileno()] = pacer.read_available
        for descriptor in handlers:
            selector.register(descriptor, selectors.EVENT_READ)
        while True:
            due_time = min(
                self._trees.binding.due_time, self._cut.due_time, self._blocked_calls.due_time
            )
            due_time = min(
                due_time, self._shadow.due_time, self._link_pause.due_time, pacer.due_time
            )
            timeout_seconds = None if due_time == math.inf else due_time - time.monotonic()
            for key, _ in selector.select(timeout_seconds):
                handlers[key.fd]()
            pacer.update()
            self._shadow.update()
            self._link_pause.update()
            if self._link_pause.is_draining and self._tracer.fileno() in selector.get_map():
                selector.unregister(self._tracer.fileno())
            elif (
                not self._link_pause.is_draining and self._tracer.fileno() not in selector.get_map()
            ):
                selector.register(self._tracer.fileno(), selectors.EVENT_READ)
            self._trees.binding.update()
            self._blocked_calls.update(is_frozen=self._trees.is_frozen)
            self._report_exits()
            self._cut.update(is_final=len(self._reported_ranks) == len(self._trees.root_pids))

    def _handle_messages(self) -> None:
        """Take all waiting connections at once, since a turn of a cut visits every connection."""
        poller = select.poll()
        poller.register(self._channel, select.POLLIN)
        while True:
            message, descriptors = self._receive()
            self._handle_message(message, descriptors)
            if not (isinstance(message, messages.AddConnection) and poller.poll(0)):
                return

    def _handle_message(self, message: messages.ToSupervisor, descriptors: list[int]) -> None:
        match message:
            case messages.AddSocketHolder():
                self._mpi.add_holder(descriptors[0])
            case messages.AddConnection(socket_id=int(socket_id)):
                self._mpi.add_held_connection(message.rank, message.peer_rank, socket_id)
            case messages.AddConnection():
                self._mpi.add_connection(message.rank, message.peer_rank, descriptors[0])
            case messages.DropConnections():
                self._change_count = message.change_count
                if self._trees.is_launched:
                    self._mpi.drop_connections(message.groups)
            case messages.Proceed():
                self._cut.proceed(is_paused=message.is_paused)
                self._handle_processes()  # A freeze may have seen an exit.
            case messages.Freeze():
                self._cut.start_freeze(message.cut_id, message.call_timeout_seconds)
            case messages.PauseLinks():
                self._link_pause.start(message)
            case messages.ResumeLinks():
                self._link_pause.end(keeps_parked=self._cut.is_parking)
                self._handle_processes()
            case messages.StartLog():
                self._mpi.start_log(message.rank_capacity_bytes)
            case messages.StopLog():
                self._mpi.stop_log()
            case messages.StartShadow():
                self._shadow.start(self._words.get_steps())
                self._cut.proceed(is_paused=False)
            case messages.AddLogConnection():
                self._mpi.add_log_connection(message.rank, descriptors[0])
            case messages.MeasurePieces():
                self._send(self._cut.measure_pieces())
            case messages.SupplyBase():
                self._cut.set_base(message, descriptors)
            case messages.WritePieces():
                self._send(self._cut.write_pieces(message, descriptors))
            case messages.SupplyStdin():
                self._trees.stdin.supply(descriptors[0], is_truncated=message.is_truncated)
            case messages.GrantTextCredit():
                self._pacer.add_credit()
            case messages.ConfirmBlocked():
                self._mpi.handle_events()
                self._send(self._blocked_calls.examine_group(self._trees.find_rank))
            case messages.EndRanks():
                self._end_ranks(None)
            case _:
                raise RuntimeError(f"the supervisor did not expect {message}")

    def _handle_processes(self) -> None:
        if self._link_pause.is_draining:
            return
        root_pids, first_rank = self._trees.root_pids, self._settings.first_rank
        for event in self._tracer.handle_events():
            if not isinstance(event, Exited):
                name = self._trees.describe_process(event.pid)
                kind: Literal["error", "crash"] = "crash" if isinstance(event, Killed) else "error"
                raise RankFailedError(kind, f"{name} {event.description}")
            if event.pid in root_pids:
                index = root_pids.index(event.pid)
                root_pids[index] = None
                self._check_exit(first_rank + index, os.waitstatus_to_exitcode(event.wait_status))

    def _check_exit(self, rank: int, exit_code: int) -> None:
        """A signal may be the node's fault, so it counts as a crash, which is tried again."""
        _check_mounts()
        self._mpi.handle_events()  # An abort has the better message.
        self._check_commands()
        with contextlib.suppress(FileNotFoundError):
            text = Path(FAILURE_PATH.format(rank=rank)).read_text(errors="replace")
            raise self._create_failure("error", rank, text)
        if exit_code:
            kind: Literal["error", "crash"] = "crash" if exit_code < 0 else "error"
            raise self._create_failure(
                kind, rank, f"the program {describe_exit(exit_code)}{self._quote_last_error(rank)}"
            )
        if rank in self._mpi.get_status().unfinalized_ranks:
            raise self._create_failure("error", rank, "the program exited without MPI_Finalize")

    def _check_commands(self) -> None:
        if text := phases.describe_failure(self._settings, has_ended=self._trees.has_ended):
            raise RankFailedError("error", text + self._quote_last_error(0))

    def _report_exits(self) -> None:
        """The group's last rank counts as running until no process is left."""
        trees, first_rank = self._trees, self._settings.first_rank
        if not trees.is_launched:
            return
        ranks = {first_rank + index for index, pid in enumerate(trees.root_pids) if pid is None}
        new_ranks = sorted(ranks - self._reported_ranks)
        if new_ranks and len(ranks) == len(trees.root_pids):
            if trees.has_ended:
                self._check_commands()
                trees.complete_output()
            else:
                new_ranks.pop()
                if self._settings.post_command and not self._is_post_reported:
                    self._is_post_reported = True
                    self._send(messages.PostReached())
        for rank in new_ranks:
            self._reported_ranks.add(rank)
            self._send(messages.RankExited(rank))

    def _create_failure(
        self, kind: Literal["error", "crash"], rank: int, text: str
    ) -> RankFailedError:
        word = self._words.get_steps()[rank - self._settings.first_rank]
        locations = {Stage.SETUP: "in set-up", Stage.RETURNED: "after job.run"}
        location = locations.get(get_stage(word), f"in step {get_step(word)}")
        return RankFailedError(kind, f"rank {rank} failed {location}: {text}")

    def _quote_last_error(self, rank: int) -> str:
        lines = self._trees.streams[rank - self._settings.first_rank].list_last_error_lines()
        return "\n  ".join([". Its last lines on standard error:", *lines]) if lines else ""

    def _end_ranks(self, failure: messages.Failed | None) -> NoReturn:
        """Kill the ranks, but keep the sandbox, whose file server has the failure's evidence."""
        with contextlib.suppress(ProcessLookupError):
            os.kill(-1, signal.SIGKILL)  # All other processes of the PID namespace.
        for streams in self._trees.streams:
            streams.report_partial_line()
        if failure is not None:
            self._send(failure)
        while True:
            for descriptor in self._receive()[1]:
                os.close(descriptor)

    def _receive(self) -> tuple[messages.ToSupervisor, list[int]]:
        try:
            return receive_message(self._channel, decoder)
        except EOFError:
            os._exit(0)

    def _send(self, message: messages.Reply | messages.Event) -> None:
        try:
            send_message(self._channel, message)
        except ConnectionError:
            os._exit(0)


def _check_mounts() -> None:
    """End the sandbox with an `OSError` if its mount point was removed, which detaches all mounts.

    A rank's error or result is then the node's fault, and the job rolls back.
    """
    procfs.read_status(os.getpid())
