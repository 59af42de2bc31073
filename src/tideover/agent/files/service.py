"""The agent's side of one instance's file servers: their pieces, their peers and the store."""

import asyncio
import contextlib
import math
import socket
import time
from collections.abc import Callable, Container
from typing import NoReturn

from msgspec.structs import replace

from tideover.agent.cache.buffers import Buffer, CacheError
from tideover.agent.context import NodeContext
from tideover.agent.files.chunk_repair import abandon_chunk, list_unusable_commits, repair_chunk
from tideover.agent.files.evidence import upload_evidence, write_back_all_groups
from tideover.agent.files.link_watch import LinkWatch
from tideover.agent.files.server_link import Result, ServerLink
from tideover.agent.files.store_requests import StoreRequests
from tideover.checkpoint.piece import PieceLabel
from tideover.connections.requests import FileRequest
from tideover.errors import CorruptDataError
from tideover.filesystem import agent_messages as messages
from tideover.filesystem.content.chunk_ids import decode_epoch, get_origin
from tideover.filesystem.content.chunks import DamagedChunkError
from tideover.filesystem.content.piece import read_piece
from tideover.filesystem.publication.chunk_collector import read_horizon
from tideover.filesystem.references import FileReference
from tideover.filesystem.settings import FileServerSettings
from tideover.filesystem.waits import REPORT_SECONDS
from tideover.protocol import events, history
from tideover.protocol.identifiers import NO_EPOCH, Epoch, parse_epoch
from tideover.protocol.messages import Failure, LinkFailure, Plan, Route, WaitCause
from tideover.store.commit_log import CommitLog
from tideover.support.limits import describe_shortage
from tideover.support.tasks import run_in_thread

EVIDENCE_ID = "evidence"  # In place of a checkpoint id.
# A link has failed after this many failure timeouts, by when a lost node has been removed.
STALL_TIMEOUTS = 2
# A wait has ended once the server has omitted this many reports.
MAX_MISSED_REPORTS = 4


class FileService:
    """Runs on the agent's event loop, which it never blocks. It has one server at a time."""

    def __init__(
        self,
        context: NodeContext,
        instance_id: str,
        group: int,
        plan: Plan,
        fail: Callable[[Failure], None],
    ) -> None:
        self._context = context
        self._instance_id = instance_id
        self._group = group
        self._plan = plan
        self._fail = fail
        self._settings = replace(context.server_settings, group=group)
        self._requests = StoreRequests(context, self._settings)
        self._link: ServerLink | None = None
        self._load_result: asyncio.Future[Result | None] | None = None
        self._generation: Epoch | None = None
        self._chunk_epoch = NO_EPOCH
        self._unchanged_id = ""  # The loaded checkpoint, until the ranks go on from it.
        self._is_held = self._is_stopping = False
        self._waited_at: dict[WaitCause, float] = {}
        self._locks_refused_at = -math.inf
        self._link_watch: LinkWatch[tuple[int, bool]] = LinkWatch()
        self._end_shadow: Callable[[str], None] | None = None
        self._snapshot_lock = asyncio.Lock()
        self._has_written_mappings = asyncio.Event()
        self._pause_id, self._is_paused = 0, asyncio.Event()
        # By group and direction. With them, only the loss of a node or a link ends a connection.
        self._connections: dict[tuple[int, bool], socket.socket] = {}

    def start_server(self) -> tuple[FileServerSettings, int]:
        """Return a new server's settings, and its end of the channel, which the caller closes.

        The sandbox of the previous server has been killed.
        """
        if self._link is not None:
            self._link.abandon()
            self._link = None
        self.close()
        self._link = link = ServerLink(
            self._context, self._requests, self._handle_event, self._replace_chunk
        )
        self._context.file_servers.add(self)
        self._load_result, self._chunk_epoch = None, NO_EPOCH
        return self._settings, link.server_descriptor

    def load(self, piece: tuple[Buffer, int] | None, checkpoint_id: str = "") -> None:
        """`piece` is the files' piece of `checkpoint_id`, and is read until `wait_until_ready`."""
        assert self._link is not None
        self._unchanged_id = checkpoint_id
        self._raise_epoch(parse_epoch(checkpoint_id) if piece else self._plan.header.epoch)
        if piece is None:
            self._load_result = self._link.call(messages.Load())
        else:
            load = messages.Load(self._create_label(checkpoint_id), piece[1])
            self._load_result = self._link.call(load, [piece[0].descriptor])

    async def wait_until_ready(self) -> None:
        """Raise `CorruptDataError` for a bad piece, and `ConnectionError` if the server ends."""
        assert self._load_result is not None
        result = await asyncio.shield(self._load_result)
        if not isinstance(result, messages.Loaded):
            self._raise_ended()
        if result.corruption is not None:
            raise CorruptDataError(result.corruption)

    def attach(self, generation: Epoch) -> None:
        """Start a generation with no connection."""
        self._close_connections(range(self._settings.group_count))
        self._generation, self._unchanged_id = generation, ""
        self._raise_epoch(max(generation, self._plan.header.epoch))
        self._send(messages.Attach(generation))

    def enter_hold(self, checkpoint_id: str) -> None:
        """Serve no peer that has gone on from `checkpoint_id`, until `leave_hold`.

        The server executes this before the next snapshot, and before it gets a new connection.
        """
        if self._link is not None:
            self._is_held = True
            self._link.call(messages.SetHold(checkpoint_id))

    def leave_hold(self) -> "asyncio.Future[Result | None] | None":
        """Return the server's confirmation, which no rank may precede, or None without a hold."""
        was_held, self._is_held = self._is_held, False
        return self._link.call(messages.SetHold(None)) if was_held and self._link else None

    def set_stopping(self, is_stopping: bool) -> None:
        """Set whether ranks are being stopped, for which waits for the store must give way."""
        if is_stopping != self._is_stopping:
            self._is_stopping = is_stopping
            self._send(messages.SetStopping(is_stopping))

    def get_wait_cause(self) -> WaitCause | None:
        """Return what the server's requests have just waited for. The store takes precedence."""
        since = time.monotonic() - MAX_MISSED_REPORTS * REPORT_SECONDS
        causes: tuple[WaitCause, ...] = ("store", "peer")
        return next((item for item in causes if self._waited_at.get(item, -math.inf) > since), None)

    def are_locks_refused(self) -> bool:
        """Return whether threads wait for locks, each of which has just met a conflict."""
        return time.monotonic() - self._locks_refused_at < MAX_MISSED_REPORTS * REPORT_SECONDS

    def check_links(self) -> None:
        """Report the connections that move no data. Call this periodically."""
        timeout = STALL_TIMEOUTS * self._context.settings.parameters.failure_timeout_seconds
        for group, _ in self._link_watch.list_stalled(self._connections, time.monotonic(), timeout):
            self._report_link_failure(self._plan.routes[group])

    def detach(self) -> None:
        """Close all connections, and open no more."""
        if self._generation is not None:
            self._generation = None
            self._send(messages.Detach())
            self._close_connections(range(self._settings.group_count))

    def apply_plan(self, plan: Plan) -> None:
        """Close the connections to the groups that moved. The ranks hold while that happens."""
        previous, self._plan = self._plan, plan
        if self._generation != plan.header.generation:
            self.detach()
            return
        pairs = enumerate(zip(previous.routes, plan.routes, strict=True))
        if moved_groups := tuple(group for group, (old, new) in pairs if old != new):
            self._send(messages.DropConnections(moved_groups))
            self._close_connections(moved_groups)

    async def pause_requests(self) -> None:
        """Return when the server makes no call for its ranks, until `resume_requests`."""
        self._pause_id += 1
        self._is_paused.clear()
        self._send(messages.PauseRequests(self._pause_id))
        await self._is_paused.wait()

    def resume_requests(self) -> None:
        self._send(messages.ResumeRequests())

    def start_log(self) -> None:
        """Log what the ranks read after the last snapshot."""
        self._send(messages.StartLog())

    def stop_log(self) -> None:
        self._send(messages.StopLog())

    async def start_shadow(self, end_shadow: Callable[[str], None]) -> bool:
        """Keep the server from all peers and from writes to the store. False if it has ended.

        `end_shadow` gets its failures, which may come even after the next load has begun.
        """
        self._end_shadow = end_shadow
        if self._link is None:
            return False
        self._link.requests = StoreRequests(self._context, self._settings, is_shadow=True)
        return await self._link.call(messages.StartShadow()) is not None

    def add_log_connection(self, connection: socket.socket) -> None:
        """The caller keeps `connection`, which leads to the server's shadow or its original."""
        if self._link is not None:
            self._link.send(messages.AddLogConnection(), [connection.fileno()])

    def is_expected(self, request: FileRequest) -> bool:
        """Return whether the request fits this instance's generation and routes."""
        route = self._plan.routes[request.source_group]
        is_routed = route is not None and route.instance_id == request.source_instance_id
        return is_routed and request.generation == self._generation

    def accept(self, connection: socket.socket, request: FileRequest) -> None:
        """Hand an expected connection to the server."""
        self._hand_over(
            connection, messages.AddConnection(request.source_group, request.generation, False)
        )

    async def take_snapshot(
        self, label: PieceLabel, step: int, references: list[FileReference]
    ) -> tuple[Buffer, int]:
        """Return the files' piece and its size. All groups are frozen.

        Raises:
            ConnectionError: The server has ended, or has stopped the job.
        """
        async with self._snapshot_lock:
            if (link := self._link) is None:
                self._raise_ended()
            if not (is_evidence := label.checkpoint_id == EVIDENCE_ID):
                self._raise_epoch(parse_epoch(label.checkpoint_id))
            snapshot = await link.call(messages.TakeSnapshot(references, is_evidence))
            if isinstance(snapshot, messages.SnapshotRefused):
                self._fail(Failure("error", snapshot.message))
            if not isinstance(snapshot, messages.SnapshotTaken):
                self._raise_ended()
            buffer = await self._acquire_buffer(link, label, snapshot.byte_bound)
            call = link.call(messages.WritePiece(label, step), [buffer.descriptor])
            with contextlib.ExitStack() as cleanup:
                # After a cancellation, the server still writes until it answers or ends.
                cleanup.callback(
                    call.add_done_callback, lambda _: self._release_buffer(buffer, call)
                )
                if not isinstance(written := await asyncio.shield(call), messages.PieceWritten):
                    self._raise_ended()
                cleanup.pop_all()
            return buffer, written.byte_count

    async def save_evidence(self) -> None:
        """Upload this group's share of a failed run's files. Every instance must call it.

        Raises:
            ConnectionError: The server has ended.
            TideoverError: The store, or another group, has failed.
        """
        route = self._plan.routes[self._group]
        is_loaded = self._load_result is not None and self._load_result.done()
        if not is_loaded or (route is not None and route.instance_id != self._instance_id):
            return
        await write_back_all_groups(self._context, self._settings, self._write_back_mappings)
        label = self._create_label(EVIDENCE_ID)
        buffer, byte_count = await self.take_snapshot(label, 0, [])
        try:
            piece = read_piece(buffer.view[:byte_count], label)
            await upload_evidence(self._context, self._settings, piece)
        finally:
            self._context.cache.pool.release(buffer)

    async def find_chunk(self, digest: bytes) -> messages.ChunkFound:
        """Return what the server has of a chunk. One that is loading has nothing."""
        is_loaded = self._load_result is not None and self._load_result.done()
        if is_loaded and self._link is not None:
            result = await self._link.call(messages.FindChunk(digest))
            if isinstance(result, messages.ChunkFound):
                return result
        return messages.ChunkFound(None, is_referenced=False)

    def list_routes(self) -> list[Route]:
        return [route for route in self._plan.routes if route is not None]

    def report_crash(self, message: str) -> None:
        """End the instance, so that the job rolls back."""
        self._fail(Failure("crash", message))

    def close(self) -> None:
        """End the server, if there is one."""
        self._context.file_servers.discard(self)
        if self._link is not None:
            self._link.close()
        self._link = self._generation = self._end_shadow = None
        self._is_held = self._is_stopping = False
        self._waited_at.clear()
        self._close_connections(range(self._settings.group_count))

    def _raise_epoch(self, epoch: Epoch) -> None:
        """No new chunk's origin may precede a commit, since the collector has only its tables."""
        if epoch > self._chunk_epoch:
            self._chunk_epoch = epoch
            self._send(messages.RaiseEpoch(epoch))

    async def _may_be_collected(self, chunk_id: bytes) -> bool:
        """Return whether the job has gone on without this server, or has overwritten the chunk."""
        if not (origin := get_origin(chunk_id)):
            return False
        context, log = self._context, CommitLog(self._context.store)
        horizon = await context.call_store(read_horizon, context.store, context.job_id, log)
        if decode_epoch(origin) >= horizon:
            return False
        if self._unchanged_id:  # After a revocation, the job loads a commit before the horizon.
            tail = await context.call_store(log.read_tail)
            commits = tail.commits if tail else ()
            is_retired = all(item.checkpoint_id != self._unchanged_id for item in commits)
            return is_retired and self._chunk_epoch < horizon  # A takeover's may be in no record.
        return self._chunk_epoch < horizon or not (await self.find_chunk(chunk_id)).is_referenced

    async def _replace_chunk(self, error: DamagedChunkError) -> bytes | None:
        """A shadow writes nothing to the store, and no rollback computes an input's chunk again."""
        if self._end_shadow is not None:
            raise error
        if await self._may_be_collected(error.digest):
            message = f"a read has outlasted the checkpoints with its bytes: {error}"
            # The next load is that of a later commit, and this node is not at fault.
            self._fail(Failure("crash", message, is_cause_removed=bool(self._unchanged_id)))
            return None
        if data := await repair_chunk(self._context, error):
            return data
        if not (await self.find_chunk(error.digest)).is_referenced:
            raise error
        checkpoint_ids = await list_unusable_commits(self._context, error)
        abandon_chunk(self._context, error, checkpoint_ids)
        return None

    async def _write_back_mappings(self) -> None:
        self._send(messages.WriteBackMappings())
        while not self._has_written_mappings.is_set():
            if self._link is None or self._link.is_closed:
                self._raise_ended()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._has_written_mappings.wait(), REPORT_SECONDS)

    def _create_label(self, checkpoint_id: str) -> PieceLabel:
        index = self._context.settings.parameters.group_size
        return PieceLabel(self._context.job_id, checkpoint_id, self._group, index)

    def _raise_ended(self) -> NoReturn:
        raise ConnectionError(f"the file server of group {self._group} has ended")

    def _send(self, message: messages.ToServer) -> None:
        if self._link is not None:
            self._link.send(message)

    def _handle_event(self, event: messages.ToAgent) -> None:
        assert self._link is not None
        match event:
            case _ if self._end_shadow is not None:
                if isinstance(event, messages.Failed):
                    self._end_shadow(event.message)
            case messages.RequestsPaused() if event.pause_id == self._pause_id:
                self._is_paused.set()
            case messages.MappingsWritten():
                self._has_written_mappings.set()
            case messages.RequestConnection():
                route = self._plan.routes[event.group]
                # Without a route, the server asks again after the next `DropConnections`.
                if route is not None:
                    self._context.tasks.start(self._connect(self._link, route, event))
            case messages.LinkLost():
                self._report_link_failure(self._plan.routes[event.group], is_permanent=True)
            case messages.LocksRefused():
                self._locks_refused_at = time.monotonic()
            case messages.Waiting():
                self._waited_at[event.cause] = time.monotonic()
            case messages.Failed():
                self._fail(Failure("error", event.message))
            case messages.Problem():
                self._context.record(history.Problem(message=event.message))

    async def _connect(
        self, link: ServerLink, route: Route, event: messages.RequestConnection
    ) -> None:
        def is_current() -> bool:
            is_routed = self._plan.routes[event.group] == route
            return is_routed and self._link is link and self._generation == event.generation

        request = FileRequest(event.generation, self._instance_id, self._group, route.instance_id)
        while is_current():
            try:
                connection = await self._context.network.connect(
                    route.node_id, route.address, request
                )
            except OSError as error:
                if is_current() and describe_shortage(error) is None:
                    self._report_link_failure(route)
                await asyncio.sleep(self._context.settings.parameters.heartbeat_seconds)
                continue
            if is_current():
                self._hand_over(
                    connection, messages.AddConnection(event.group, event.generation, True)
                )
            else:
                connection.close()
            return

    def _hand_over(self, connection: socket.socket, message: messages.AddConnection) -> None:
        assert self._link is not None
        if previous := self._connections.get(key := (message.group, message.is_outgoing)):
            previous.close()
        self._connections[key] = connection
        self._link.send(message, [connection.fileno()])

    def _close_connections(self, groups: Container[int]) -> None:
        for key in [key for key in self._connections if key[0] in groups]:
            self._connections.pop(key).close()

    def _report_link_failure(self, route: Route | None, *, is_permanent: bool = False) -> None:
        if route is not None and self._generation is not None:
            failure = LinkFailure(
                route.node_id, self._generation, route.instance_id, self._instance_id
            )
            self._context.submit(events.LinkFailed(failure, is_permanent))

    async def _acquire_buffer(self, link: ServerLink, label: PieceLabel, byte_count: int) -> Buffer:
        context, user = self._context, (self._instance_id, label.index)
        while self._link is link:
            try:
                pool = context.cache.pool
                return pool.take_free(byte_count, user) or await run_in_thread(
                    pool.acquire, byte_count, user
                )
            except CacheError as error:
                context.submit(
                    events.AllocationFailed((label.checkpoint_id, label.group), str(error))
                )
                await asyncio.sleep(context.settings.parameters.heartbeat_seconds)
        self._raise_ended()

    def _release_buffer(self, buffer: Buffer, call: "asyncio.Future[Result | None]") -> None:
        """A server whose channel has closed may still write, so its buffer is not reused."""
        pool = self._context.cache.pool
        (pool.destroy if call.result() is None else pool.release)(buffer)
