"""Serves the processes of one rank."""

import mmap
import os
import resource
import secrets
from collections.abc import Callable, Collection

from tideover.errors import ProgramError
from tideover.mpi import calls
from tideover.mpi.data_plane import client, constants
from tideover.mpi.hosting import messages
from tideover.mpi.hosting.arena import (
    CHANNELS_ADDRESS,
    MAILBOXES_ADDRESS,
    WORDS_ADDRESS,
    Arena,
    compute_arena_size,
)
from tideover.mpi.hosting.backlogs import Backlogs, RankSocket, has_only_flow_messages
from tideover.mpi.hosting.payloads import PayloadReader, PayloadWriter
from tideover.mpi.hosting.process import Process
from tideover.mpi.hosting.saved_format import SavedProcess, SavedRank
from tideover.mpi.hosting.saving import restore_engine, save_engine
from tideover.mpi.hosting.stages import ProcessMemory, Stage
from tideover.mpi.settings import MpiHost, MpiSettings
from tideover.support.socket_holder import HeldSocket
from tideover.transport.diagnosis import find_mismatch
from tideover.transport.engine.state import Engine
from tideover.transport.shared_memory import GroupChannels

# The standard streams, the engine's four, and one being received. Each local rank adds a doorbell.
_BASE_DESCRIPTOR_COUNT = 8
# The handlers of these routines use state that only the owner has.
_OWNER_PREFIXES = "Init_thread", "File_", "Win_"


class Rank:
    """The first process that attaches is the `owner`, which alone may communicate."""

    def __init__(
        self,
        settings: MpiSettings,
        rank: int,
        control_plane: calls.ControlPlane,
        channels: GroupChannels,
        host: MpiHost,
        arena: Arena | None,
    ) -> None:
        """`arena` is for the first owner."""
        self._unused_arena = arena
        self._settings, self.rank, self.control_plane = settings, rank, control_plane
        self._channels, self._host = channels, host
        self.processes: list[Process] = []
        self.owner: Process | None = None
        self.is_initialized = self._is_finalizing = self.is_finalized = self.has_failed = False
        self.backlogs = Backlogs()
        self._requested_peer_ranks: set[int] = set()

    def attach_process(
        self, pid: int, client_address: int, discard: Callable[[Process], None]
    ) -> Process:
        """Return the restored process, or a new one. `discard` gets each one that has ended."""
        for process in list(self.processes):
            if process.read_client() is None:
                if process is not self.owner or not self.is_initialized:
                    self.processes.remove(process)
                    self.owner = None if process is self.owner else self.owner
                    discard(process)
            elif (process.pid, process.client_address) == (pid, client_address):
                process.arena.shrink_heap(compute_arena_size(self._settings, pid))
                return process
        self._check_descriptor_limit(pid)
        token = secrets.randbits(62) + 1
        ProcessMemory(pid).write_word(client.Client, client_address, "token", token)
        return self._add_process(
            (pid, client_address, token), not self.owner and not self.is_initialized
        )

    def _check_descriptor_limit(self, pid: int) -> None:
        """The engine can raise the soft limit for its own descriptors, but not the hard one."""
        required_limit = _BASE_DESCRIPTOR_COUNT + self._settings.local_rank_count
        if (limit := resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]) <= required_limit:
            raise ProgramError(
                f"rank {self.rank} has lowered its hard limit of open files to {limit}, and the "
                f"MPI library needs more than {required_limit}. Lower only the soft limit, "
                "as with `ulimit -Sn`"
            )

    def _add_process(self, identity: tuple[int, int, int], is_owner: bool) -> Process:
        settings, channels = self._settings, self._channels
        arena = self._unused_arena if is_owner else None
        if arena is not None and arena.size != compute_arena_size(settings, identity[0]):
            arena.close()  # The program has set its own `ulimit -v`.
            arena = self._unused_arena = None
        control_plane = self.control_plane if is_owner else self._copy_control_plane()
        process = Process(settings, self.rank, control_plane, identity, is_owner, arena)
        self.processes.append(process)
        if not is_owner:
            return process
        self.owner, self._unused_arena = process, None
        files = {
            CHANNELS_ADDRESS: channels.file_descriptors[0],
            WORDS_ADDRESS: settings.words_descriptor,
        }
        if settings.mailbox_descriptor is not None:
            files[MAILBOXES_ADDRESS] = settings.mailbox_descriptor
        for address, descriptor in files.items():
            size = os.fstat(descriptor).st_size
            process.queue_notice(constants.MAPPING_NOTICE, address, size, descriptor)
        for index in range(settings.local_rank_count):
            peer_rank, doorbell = settings.first_rank + index, channels.get_doorbell(index)
            process.queue_notice(constants.DOORBELL_NOTICE, peer_rank, 0, doorbell)
        return process

    def _copy_control_plane(self) -> calls.ControlPlane:
        """As after a fork, a child has the rank's objects, and its changes are its own."""
        if self.owner is not None:
            self.owner.cache.report_states(is_engine_stopped=False)
        return self.control_plane.copy()

    @property
    def engine(self) -> Engine | None:
        """That of the owner, once it has initialised MPI. It outlives its process."""
        return self.owner.plane.engine if self.owner and self.is_initialized else None

    def add_connection(self, peer_rank: int, connection: RankSocket) -> None:
        """Take ownership of `connection`."""
        self.backlogs.sockets[connection] = peer_rank
        self._announce_connection(connection, peer_rank)

    def _announce_connection(self, connection: RankSocket, peer_rank: int) -> None:
        if self.owner is not None and self.is_initialized:
            self._check_connection_count(self.owner.pid)
            descriptor = (
                connection.dup()
                if isinstance(connection, HeldSocket)
                else os.dup(connection.fileno())
            )
            self.owner.queue_notice(constants.CONNECTION_NOTICE, peer_rank, 0, descriptor)

    def _check_connection_count(self, pid: int) -> None:
        """As under any MPI library on TCP, the rank itself has a descriptor for each peer."""
        try:
            limit = resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]
        except ProcessLookupError:
            return
        socket_count = len(self.backlogs.sockets)
        if _BASE_DESCRIPTOR_COUNT + self._settings.local_rank_count + socket_count > limit + 1:
            raise ProgramError(
                f"rank {self.rank} has {socket_count} connections to the ranks of other nodes, "
                f"which do not fit its hard limit of open files (`ulimit -Hn`) of {limit}"
            )

    def drop_connections(self, groups: Collection[int]) -> None:
        """The rank is parked, and its sockets to `groups` are drained."""
        peer_ranks = {*self._requested_peer_ranks, *self.backlogs.sockets.values()}
        dropped = {peer for peer in peer_ranks if peer // self._settings.group_size in groups}
        self._requested_peer_ranks -= dropped
        self.backlogs.drop_sockets(dropped, self.engine)
        if self.owner is not None and self.is_initialized:
            for peer_rank in sorted(dropped):
                self.owner.queue_notice(constants.DROP_NOTICE, peer_rank)

    def hand_over_backlogs(self) -> None:
        """The owner is parked, or waits for the reply to MPI_Init."""
        if self.owner is not None and self.is_initialized:
            self.owner.arena.select()
            self.backlogs.hand_over(self.owner.plane.engine)

    def handle_message(self, process: Process, kind: int, argument: int) -> None:
        process.arena.select()
        engine = process.plane.engine
        if constants.CACHE_REQUEST <= kind <= constants.ERROR_REQUEST:
            process.cache.report_states(is_engine_stopped=True)
        match kind:
            case constants.ATTACH_REQUEST:
                process.open_notice_socket()
            case constants.CACHE_REQUEST if process.plane.missing_key.kind == constants.ROUTE_KEY:
                self._add_route(process, process.memory.read_string(argument).decode())
            case constants.CACHE_REQUEST:
                process.send_reply(process.cache.fill_miss())
            case constants.CALL_REQUEST | constants.ERROR_REQUEST:
                stage = Stage(self.rank, process.plane, process.cache, process.memory)
                self._apply_outcome(process, stage, self._run_handler(process, stage, kind))
            case constants.FAILURE_REQUEST:
                self.fail(messages.describe_failure(engine))
            case constants.REENTRY_REQUEST:
                name = process.memory.read_string(argument).decode()
                self.fail(
                    f"Rank {self.rank} called MPI_{name} in the handler of a signal that "
                    "interrupted another MPI call. An invalid buffer causes such a signal."
                )
            case constants.BLOCKED_REQUEST:
                self._report_blocked(process, process.memory.read_structure(client.Call, argument))
            case constants.FINALIZED_REQUEST if problem := messages.describe_unmatched_call(engine):
                self.fail(problem)
            case constants.FINALIZED_REQUEST:
                self.is_finalized = True
                process.send_reply()
            case constants.CONNECTION_REPORT:
                self._requested_peer_ranks.add(argument)
                self._host.request_connection(self.rank, argument)
            case constants.LOST_LINK_REPORT if not self._is_finalizing:  # Else the peer may exit.
                self._host.report_link_lost(self.rank, argument)
            case constants.UNBLOCKED_REPORT:
                self._host.report_blocked(self.rank, None)
            case constants.BOUNDARY_REPORT:
                self._host.report_boundary(self.rank, argument)

    def fail(self, message: str) -> None:
        """The calling thread gets no reply."""
        self.has_failed = True
        self._host.report_failure(self.rank, message)

    def _add_route(self, process: Process, name: str) -> None:
        route = process.cache.add_route(process.plane.missing_key.first, name)
        needs_owner = name in ("Init", "Finalize") or name.startswith(_OWNER_PREFIXES)
        needs_owner |= route.kind >= constants.FIRST_COMMUNICATING_ROUTE
        if process.communicates or not needs_owner:
            process.send_reply(route)
        else:
            self.fail(
                f"Process {process.pid} of rank {self.rank} called MPI_{name}, but another process "
                "of that rank has used MPI. A child process, or a second program, may only make "
                "local calls such as MPI_Comm_rank."
            )

    def _run_handler(self, process: Process, stage: Stage, kind: int) -> calls.Outcome:
        try:
            if kind == constants.CALL_REQUEST and stage.name[:5] == "File_" and stage.arguments:
                process.cache.files.report_state(stage.arguments[0])
                outcome = process.control_plane.handle_call(stage)
                process.cache.files.load_state(stage.arguments[0])
                return outcome
            if kind == constants.CALL_REQUEST:
                return process.control_plane.handle_call(stage)
            error_class, text = messages.describe_error(process.plane)
            if stage.is_nested:
                return error_class
            communicator = process.plane.error_communicator
            return process.control_plane.handle_error(stage, error_class, communicator, text)
        except ProcessLookupError:
            raise
        except OSError as error:
            return calls.Fatal(
                f"Rank {self.rank} passed an invalid address to MPI_{stage.name}: {error.strerror}."
            )

    def _apply_outcome(self, process: Process, stage: Stage, outcome: calls.Outcome) -> None:
        if isinstance(outcome, calls.Cached):
            if process.communicates and not stage.stage:
                process.cache.add_memo(outcome, stage.outputs)
            outcome = 0
        is_accepted = outcome == 0 or isinstance(outcome, calls.Invoke)  # Or the barrier is next.
        if is_accepted and stage.name in ("Init", "Init_thread") and not self.is_initialized:
            self.is_initialized = True
            self.hand_over_backlogs()
            for connection, peer_rank in self.backlogs.sockets.items():
                self._announce_connection(connection, peer_rank)
        elif outcome == 0 and stage.name == "Finalize":
            self._is_finalizing = True
            process.cache.invalidate_all()
            process.cache.add_final_communicator()
        process.cache.free_unused()
        if isinstance(outcome, calls.Fatal):
            self.fail(outcome.message)
        elif isinstance(outcome, int):
            stage.write_result(outcome)
            process.send_reply()
        else:
            process.send_reply(stage.store_continuation(outcome))

    def _report_blocked(self, process: Process, call: client.Call) -> None:
        plane = process.plane
        if mismatch := find_mismatch(plane.engine):
            self.fail(messages.describe_mismatch(plane.engine, *mismatch))
            return
        description = messages.describe_wait(plane, process.cache.get_name(call.key), call.request)
        process.send_reply()
        self._host.report_blocked(self.rank, description)

    def save(self, channel_memory: mmap.mmap, payloads: PayloadWriter) -> SavedRank:
        for process in self.processes:
            process.cache.report_states(is_engine_stopped=True)
            for handle in process.cache.files.files:
                process.cache.files.report_state(handle)
        processes = [
            SavedProcess(
                process.pid,
                process.client_address,
                process.token,
                save_engine(process.plane, process.cache, payloads)
                if process.communicates
                else None,
                b"" if process.communicates else process.control_plane.save(),
            )
            for process in self.processes
            if process.read_client() is not None
        ]
        flags = self.is_initialized, self._is_finalizing, self.is_finalized
        first_rank, layout = self._settings.first_rank, self._channels.layout
        ranks = range(first_rank, first_rank + layout.group_size)
        backlogs = self.backlogs.save(self.engine, layout, channel_memory, ranks, self.rank)
        has_exited = self.is_initialized and not any(item.engine for item in processes)
        return SavedRank(
            *flags,
            self.control_plane.save(),
            processes,
            {},
            has_only_flow_messages(self.engine, backlogs),
            {}
            if has_exited
            else {peer: payloads.add_buffer(data) for peer, data in backlogs.items()},
        )

    def restore(self, saved: SavedRank, payloads: PayloadReader) -> None:
        self.is_initialized, self.is_finalized = saved.is_initialized, saved.is_finalized
        self._is_finalizing = saved.is_finalizing
        self.control_plane.restore(saved.tables)
        for peer_rank, data in saved.backlogs.items():
            self.backlogs.pending[peer_rank] += data
        for peer_rank, region in saved.backlog_regions.items():
            self.backlogs.pending[peer_rank] = payloads.read_region(region)
        for item in saved.processes:
            identity = item.pid, item.client_address, item.token
            process = self._add_process(identity, item.engine is not None)
            if item.engine is not None:
                restore_engine(process.plane, process.cache, item.engine, payloads)
            elif item.tables:
                process.control_plane.restore(item.tables)
            process.write_client("engine", 0)

    def close(self) -> None:
        if self._unused_arena is not None:
            self._unused_arena.close()
        for process in self.processes:
            process.close()
        for connection in self.backlogs.sockets:
            connection.close()
