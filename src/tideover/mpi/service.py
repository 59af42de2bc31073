"""MPI for the ranks of one group, as the supervisor sees it."""

import contextlib
import functools
import os
import socket
import struct
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from tideover.errors import CorruptDataError, ProgramError
from tideover.mpi.data_plane.client import CLIENT_VERSION
from tideover.mpi.data_plane.constants import STOP_REQUEST
from tideover.mpi.data_plane.usage_checks import CHECKS_VARIABLE
from tideover.mpi.hosting.arena import Arena, compute_arena_size
from tideover.mpi.hosting.backlogs import RankSocket
from tideover.mpi.hosting.events import EventSet
from tideover.mpi.hosting.loader import read_engine_image
from tideover.mpi.hosting.payloads import PayloadReader, PayloadWriter, StreamSource
from tideover.mpi.hosting.process import MESSAGE, Process
from tideover.mpi.hosting.rank import Rank
from tideover.mpi.hosting.receive_logs import GroupLog, LogReplayer, LogSender
from tideover.mpi.hosting.saved_format import VERSION, SavedGroup, decode_group
from tideover.mpi.interface import build as client_build
from tideover.mpi.interface.installation import install_client
from tideover.mpi.objects.control_plane import create_control_plane
from tideover.mpi.settings import MpiHost, MpiSettings, MpiStatus
from tideover.native import build
from tideover.support import procfs
from tideover.support.channel import send_descriptors
from tideover.support.socket_holder import HeldSocket, HolderLink
from tideover.transport.shared_memory import GroupChannels

# The client's version, its rank and the address of its variables.
_GREETING = struct.Struct("<3q")
_CREDENTIALS = struct.Struct("3i")
# No descriptor tells that a thread has left the engine, or that descriptors in flight have arrived.
_RETRY_SECONDS = 0.0003
_MAX_NOTICE_RETRY_SECONDS = 0.02  # While the ranks compute, and so read no notice.
# During a drain, the holders are asked for their readable sockets after this pause.
_HOLDER_POLL_SECONDS = 0.001


def build_libraries() -> None:
    """Compile what a checkout lacks. Inside a sandbox the package is read-only."""
    build.build_libraries()
    client_build.build_libraries()


def create_arenas(settings: MpiSettings) -> list[Arena]:
    """Return one for each rank. This takes most of the time of a restore, and needs no image."""
    ranks = range(settings.first_rank, settings.first_rank + settings.local_rank_count)
    return [Arena(settings, rank, True) for rank in ranks]


class MpiService:
    """One for each incarnation. No method blocks. All ranks are world ranks."""

    def __init__(self, settings: MpiSettings, host: MpiHost, arenas: Iterable[Arena] = ()) -> None:
        """Take ownership of `arenas`, a result of `create_arenas`."""
        unused_arenas = iter(arenas)
        self._settings, self._host = settings, host
        read_engine_image()
        self._channels = GroupChannels.create(settings.local_rank_count)
        self._ranks: dict[int, Rank] = {}
        for rank in range(settings.first_rank, settings.first_rank + settings.local_rank_count):
            control_plane = create_control_plane(rank, settings.rank_count, settings.group_size)
            self._ranks[rank] = Rank(
                settings, rank, control_plane, self._channels, host, next(unused_arenas, None)
            )
        self._variables: dict[str, str] = {}
        self._is_parking = self._owes_parked_report = False
        self._new_connections: set[socket.socket] = set()
        self._drained_sockets: set[socket.socket] | None = None
        self._drained_groups: Collection[int] | None = None
        self._holders: list[HolderLink] = []
        self._notice_retry_seconds, self._handled_notice_count = _RETRY_SECONDS, 0
        self._drained_held_sockets: dict[int, tuple[Rank, HeldSocket]] = {}  # By socket id.
        self._events = EventSet()
        self._log = GroupLog(self._events)
        self._replayers: dict[int, LogReplayer] = {}
        self._stopping_ranks: set[Rank] = set()
        Path(settings.socket_path).unlink(missing_ok=True)
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._listener.bind(settings.socket_path)
        self._listener.listen(socket.SOMAXCONN)
        self._listener.setblocking(False)
        self._events.watch(self._listener.fileno(), self._accept_connections)

    def fileno(self) -> int:
        """Readable when `handle_events` has work."""
        return self._events.fileno()

    def handle_events(self) -> None:
        self._events.handle_events()

    def install_client(self, command: Sequence[str], directory: Path) -> None:
        self._variables = install_client(command, directory)

    def get_environment(self, rank: int) -> dict[str, str]:
        path = self._settings.socket_path
        variables = {"TIDEOVER_MPI_SOCKET": path, "TIDEOVER_MPI_RANK": str(rank)}
        return self._variables | variables | {CHECKS_VARIABLE: "1"}

    def add_connection(self, rank: int, peer_rank: int, descriptor: int) -> None:
        """Take ownership of `descriptor`."""
        self._add_socket(rank, peer_rank, socket.socket(fileno=descriptor))

    def add_holder(self, descriptor: int) -> None:
        """Take ownership of `descriptor`, the channel to a new holder of sockets."""
        for holder in list(filter(HolderLink.has_ended, self._holders)):
            self._holders.remove(holder)
            holder.channel.close()
        self._holders.append(HolderLink(socket.socket(fileno=descriptor)))

    def add_held_connection(self, rank: int, peer_rank: int, socket_id: int) -> None:
        """Take ownership of a socket of the newest holder."""
        self._add_socket(rank, peer_rank, HeldSocket(self._holders[-1], socket_id))

    def _add_socket(self, rank: int, peer_rank: int, connection: RankSocket) -> None:
        self._ranks[rank].add_connection(peer_rank, connection)
        if self._drained_sockets is not None:
            self._watch_link(self._ranks[rank], connection)
        self._flush_notices(self._ranks[rank])

    def drop_connections(self, groups: Collection[int]) -> None:
        """Forget the connections to the ranks of `groups`, which restart from this group's cut."""
        self.stop_drain()
        for rank in self._ranks.values():
            rank.drop_connections(groups)
            self._flush_notices(rank)

    def wake_ranks(self) -> None:
        """Let each rank that waits at the limit compare it again."""
        for index, rank in enumerate(self._ranks.values()):
            if rank.owner is not None:
                rank.owner.plane.wake_count += 1
                os.eventfd_write(self._channels.get_doorbell(index), 1)

    def prepare_attachment(self, tid: int) -> None:
        """Call before thread `tid` creates a socket, which may be that of its client."""
        pid = int(procfs.read_status(tid)["Tgid"])
        for process in self._iterate_processes():
            if process.pid == pid:
                process.raise_descriptor_limit()

    def shrink_arena(self, pid: int) -> range:
        """Fit the arena of process `pid` to its new `ulimit -v`. Return what it must unmap."""
        for owner in (rank.owner for rank in self._ranks.values()):
            if owner is not None and owner.pid == pid and owner.control is not None:
                return owner.arena.shrink_heap(compute_arena_size(self._settings, pid))
        return range(0)

    def list_pids(self) -> list[int]:
        """Return the process of each rank that has attached the engine."""
        return [rank.owner.pid for rank in self._ranks.values() if rank.owner is not None]

    def describe_threads(self, rank: int) -> tuple[int, set[int]] | None:
        """Return the rank's pid and its threads that only wait for MPI, if any may call MPI."""
        owner = self._ranks[rank].owner
        if owner is None or not self._ranks[rank].control_plane.allows_all_threads():
            return None
        return owner.pid, _list_engine_threads(owner, has_waiters=True)

    def list_engine_threads(self, waiting_ranks: Container[int]) -> set[int]:
        """Return the threads that serve windows, and those of `waiting_ranks` that wait for MPI."""
        return {
            tid
            for rank in self._ranks.values()
            if rank.owner is not None
            for tid in _list_engine_threads(rank.owner, has_waiters=rank.rank in waiting_ranks)
        }

    def compute_balance(self, groups: Collection[int] | None = None) -> int:
        """Return the bytes written to `groups`, or to all, minus those read from them."""
        is_counted = functools.partial(self._is_in_groups, groups)
        ranks = self._ranks.values()
        return sum(rank.backlogs.compute_balance(rank.engine, is_counted) for rank in ranks)

    def get_status(self) -> MpiStatus:
        ranks = self._ranks.values()
        return MpiStatus(
            self.compute_balance(),
            tuple(rank.rank for rank in ranks if rank.is_initialized and not rank.is_finalized),
            next((f"Rank {rank.rank} has failed." for rank in ranks if rank.has_failed), None),
        )

    def park(self) -> None:
        """Make every thread leave the engine and wait in the client, and then report that."""
        self._is_parking = self._owes_parked_report = True
        self._end_stopping()
        for process in self._iterate_processes():
            process.write_client("is_parked", 1)
        self.wake_ranks()
        self._start_timer()

    def park_in_calls(self, timeout_seconds: float) -> None:
        """Like `park`, but each rank first runs to a communicating call, where its log ends."""
        self._is_parking, self._owes_parked_report = True, False
        for rank, owner in self._list_engine_ranks():
            if rank.is_finalized or timeout_seconds <= 0:
                self._log.finish(rank.rank)
            else:
                self._stopping_ranks.add(rank)
                owner.plane.is_stopping = 1
        if self._stopping_ranks:
            self._events.set_timer(self.park, timeout_seconds)
            self.wake_ranks()
        else:
            self.park()

    def is_parked(self) -> bool:
        """Return whether no thread is in the engine or attaches it. Only a freeze makes it last."""
        self._accept_connections()
        clients = (process.read_client() for process in self._iterate_processes())
        is_entered = any(client is not None and client.entered_count for client in clients)
        is_parking = self._is_parking and not self._stopping_ranks
        return is_parking and not is_entered and not self._new_connections

    def start_drain(self, groups: Collection[int] | None = None) -> None:
        """Read the parked ranks' sockets to `groups`, or all, until `stop_drain`."""
        self._drained_sockets, self._drained_groups = set(), groups
        for rank in self._ranks.values():
            for connection in rank.backlogs.sockets:
                self._watch_link(rank, connection)

    def stop_drain(self) -> None:
        for connection in self._drained_sockets or ():
            self._events.unwatch(connection.fileno())
        self._drained_sockets = None
        self._drained_held_sockets.clear()

    def unpark(self) -> None:
        self.stop_drain()
        self._end_stopping()
        for rank in self._ranks.values() if self._is_parking else ():
            rank.hand_over_backlogs()
        self._is_parking = self._owes_parked_report = False
        for process in self._iterate_processes():
            process.write_client("is_parked", 0)
        self.wake_ranks()

    def save(self, add_stream: Callable[[int, PayloadWriter], None] | None = None) -> bytes:
        """Return the state of the parked ranks, once the groups' byte balances sum to 0.

        `add_stream` gets the index and the payload stream of each rank that has one. A stream is
        valid until `unpark`.
        """
        self.stop_drain()
        settings, ranks = self._settings, []
        with self._channels.map_memory() as memory:
            for index, rank in enumerate(self._ranks.values()):
                ranks.append(rank.save(memory, payloads := PayloadWriter()))
                if payloads.size and add_stream:
                    add_stream(index, payloads)
        layout = settings.first_rank, settings.rank_count, settings.reduction_order
        return msgspec.msgpack.encode(SavedGroup(VERSION, *layout, ranks))

    def restore(self, data: bytes, streams: Mapping[int, StreamSource] | None = None) -> None:
        """Continue the restored processes, which stay parked until `unpark`.

        `streams` has those of `save`, by their indices.
        """
        settings, saved = self._settings, decode_group(data)
        found = saved.first_rank, len(saved.ranks), saved.rank_count, saved.reduction_order
        expected = (
            settings.first_rank,
            len(self._ranks),
            settings.rank_count,
            settings.reduction_order,
        )
        if found != expected:
            raise CorruptDataError(
                "The saved MPI state has (first_rank, local_rank_count, rank_count, "
                f"reduction_order) = {found}, expected {expected}."
            )
        self._is_parking = True
        for index, rank in enumerate(self._ranks.values()):
            rank.restore(saved.ranks[index], PayloadReader((streams or {}).get(index)))

    def start_log(self, capacity_bytes: int) -> None:
        """Log what the ranks receive after the last `save`, in `capacity_bytes` for each."""
        self.stop_log()
        for rank, owner in self._list_engine_ranks() if self.is_parked() else ():
            self._log.senders[rank.rank] = LogSender(owner, capacity_bytes)

    def stop_log(self) -> None:
        self._log.stop()
        self._start_timer()

    def start_replay(self, steps: Sequence[int]) -> list[int]:
        """Make shadows of the restored ranks that have initialised MPI, and return those.

        `steps` has the step word of each rank of the group.
        """
        self._replayers = {
            rank.rank: LogReplayer(owner, steps[rank.rank - self._settings.first_rank])
            for rank, owner in self._list_engine_ranks()
        }
        return list(self._replayers)

    def add_log_connection(self, rank: int, descriptor: int) -> None:
        """Take ownership of `descriptor`, which connects `rank` to its shadow or its original."""
        if replayer := self._replayers.get(rank):
            replayer.connect(descriptor)
        else:
            self._log.add_connection(rank, descriptor)
        self._flush_notices(self._ranks[rank])

    def is_replay_finished(self) -> bool:
        """Return whether each shadow has reached the end of its log."""
        return all(replayer.is_at_end for replayer in self._replayers.values())

    def measure_lag(self) -> float | None:
        """Return the seconds by which the last shadow trails its original, once that is known."""
        lags = [item.measure_lag() for item in self._replayers.values() if not item.is_at_end]
        return None if None in lags else max(filter(None, lags), default=0.0)

    def close(self) -> None:
        """The ranks have ended, or are parked and get another service."""
        self._log.stop()
        for rank in self._ranks.values():
            rank.close()
        channels = (holder.channel for holder in self._holders)
        for connection in (self._listener, *self._new_connections, *channels):
            connection.close()
        self._channels.close()
        self._events.close()

    def _iterate_processes(self) -> Iterator[Process]:
        return (process for rank in self._ranks.values() for process in rank.processes)

    def _list_engine_ranks(self) -> list[tuple[Rank, Process]]:
        """Return the running ranks that have initialised MPI, each with its owner."""
        return [
            (rank, rank.owner)
            for rank in self._ranks.values()
            if rank.owner and rank.is_initialized and rank.owner.read_client() is not None
        ]

    def _handle_stop(self, rank: Rank, process: Process) -> None:
        if rank in self._stopping_ranks:
            process.write_client("is_parked", 1)
            process.plane.is_stopping = 0
            self._stopping_ranks.remove(rank)
            self._log.finish(rank.rank)
            if not self._stopping_ranks:
                self.park()
        process.send_reply()

    def _end_stopping(self) -> None:
        while self._stopping_ranks:
            rank = self._stopping_ranks.pop()
            assert rank.owner is not None
            rank.owner.plane.is_stopping = 0
            self._log.finish(rank.rank)
        self._events.set_timer(self.park, 0)

    def _close_socket(self, connection: socket.socket) -> None:
        self._events.unwatch(connection.fileno())
        connection.close()

    def _watch_link(self, rank: Rank, connection: RankSocket) -> None:
        if not self._is_in_groups(self._drained_groups, rank.backlogs.sockets[connection]):
            return
        if isinstance(connection, HeldSocket):
            if not self._drained_held_sockets:
                self._events.set_timer(self._drain_held_sockets, _HOLDER_POLL_SECONDS)
            self._drained_held_sockets[connection.socket_id] = rank, connection
            return
        drained_sockets = self._drained_sockets
        assert drained_sockets is not None

        def drain_link() -> None:
            if not self._drain_link(rank, connection):
                drained_sockets.remove(connection)
                self._events.unwatch(connection.fileno())

        drained_sockets.add(connection)
        self._events.watch(connection.fileno(), drain_link)

    def _drain_link(self, rank: Rank, connection: RankSocket) -> bool:
        """Return False if the connection has ended."""
        is_open = rank.backlogs.drain_socket(connection, self._log.senders.get(rank.rank))
        if not is_open:
            self._host.report_link_lost(rank.rank, rank.backlogs.sockets[connection])
        return is_open

    def _drain_held_sockets(self) -> None:
        sockets = self._drained_held_sockets
        for holder in {connection.holder for _, connection in sockets.values()}:
            for socket_id in holder.list_readable():
                if socket_id in sockets and not self._drain_link(*sockets[socket_id]):
                    del sockets[socket_id]
        if sockets:
            self._events.set_timer(self._drain_held_sockets, _HOLDER_POLL_SECONDS)

    def _is_in_groups(self, groups: Collection[int] | None, rank: int) -> bool:
        return groups is None or rank // self._settings.group_size in groups

    def _start_timer(self) -> None:
        self._events.set_timer(self._handle_timer, _RETRY_SECONDS)

    def _handle_timer(self) -> None:
        for rank in self._ranks.values():
            self._flush_notices(rank)
        if self._owes_parked_report and self.is_parked():
            self._owes_parked_report = False
            self._host.report_parked()
        elif self._owes_parked_report:
            self._start_timer()

    def _flush_notices(self, rank: Rank) -> None:
        if rank.owner is not None and not rank.owner.flush_notices():
            self._events.set_timer(self._retry_notices, self._notice_retry_seconds)

    def _retry_notices(self) -> None:
        count = sum(process.plane.handled_notice_count for process in self._iterate_processes())
        seconds = min(2 * self._notice_retry_seconds, _MAX_NOTICE_RETRY_SECONDS)
        is_idle, self._handled_notice_count = count == self._handled_notice_count, count
        self._notice_retry_seconds = seconds if is_idle else _RETRY_SECONDS
        for rank in self._ranks.values():
            self._flush_notices(rank)

    def _accept_connections(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                connection = self._listener.accept()[0]
                connection.setblocking(False)
                self._new_connections.add(connection)
                self._events.watch(connection.fileno(), functools.partial(self._greet, connection))

    def _greet(self, connection: socket.socket) -> None:
        if (greeting := _receive_bytes(connection)) is None:
            return
        self._new_connections.remove(connection)
        is_valid = len(greeting) == _GREETING.size
        version, rank_number, address = _GREETING.unpack(greeting) if is_valid else (0, -1, 0)
        if (rank := self._ranks.get(rank_number)) is None:
            self._close_socket(connection)
            return
        self._events.watch(connection.fileno(), functools.partial(self._close_socket, connection))
        option = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
        try:
            if version != CLIENT_VERSION:
                raise ProgramError(
                    f"The MPI client of rank {rank_number} has version {version}, but this release "
                    f"serves {CLIENT_VERSION}."
                )
            process = rank.attach_process(_CREDENTIALS.unpack(option)[0], address, self._discard)
            process.control = connection
            process.write_client("is_parked", self._is_parking)
            self._events.watch(connection.fileno(), functools.partial(self._serve, rank, process))
            arena = process.arena
            send_descriptors(connection, arena.encode_attachment(), [arena.descriptor])
        except ProgramError as error:
            rank.fail(str(error))
        except (ProcessLookupError, ConnectionError):
            pass  # The process has ended, which its socket tells next.

    def _discard(self, process: Process) -> None:
        self._disconnect(process)
        process.close()

    def _disconnect(self, process: Process) -> None:
        if process.control is not None:
            self._close_socket(process.control)
            process.control = None

    def _serve(self, rank: Rank, process: Process) -> None:
        assert process.control is not None
        if (message := _receive_bytes(process.control)) is None:
            return
        if not message:
            self._disconnect(process)
            return
        with contextlib.suppress(ProcessLookupError, ConnectionError):  # The process has ended.
            kind, argument, *_ = MESSAGE.unpack(message)
            if kind == STOP_REQUEST:
                self._handle_stop(rank, process)
            else:
                rank.handle_message(process, kind, argument)
        self._flush_notices(rank)


def _list_engine_threads(process: Process, *, has_waiters: bool) -> set[int]:
    tids, waiter = {process.plane.progress_tid}, process.plane.first_waiter
    while waiter and has_waiters:
        tids.add(waiter.tid)
        waiter = waiter.next
    return tids - {0}


def _receive_bytes(connection: socket.socket) -> bytes | None:
    """Return a message, no bytes at the end of the connection, or None if there is no message."""
    try:
        return connection.recv(MESSAGE.size)
    except BlockingIOError:
        return None
    except ConnectionResetError:
        return b""
