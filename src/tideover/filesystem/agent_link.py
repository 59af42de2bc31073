"""A file server's end of its channel to the agent. It loads and writes the files' piece."""

import asyncio
import functools
import itertools
import mmap
import os
import socket
from collections.abc import Callable
from typing import Protocol

import msgspec

from tideover.errors import CorruptDataError, ProgramError
from tideover.filesystem import agent_messages as messages
from tideover.filesystem.content.chunk_ids import create_origin, get_digest
from tideover.filesystem.content.chunk_pool import ChunkPool
from tideover.filesystem.content.chunks import compute_digest
from tideover.filesystem.content.piece import NEW_INPUT_SCOPE, GroupManifest, Snapshot, read_piece
from tideover.filesystem.content.store import ContentStore
from tideover.filesystem.event_loop import ServerLoop, create_independent_context
from tideover.filesystem.inputs.view import HostView
from tideover.filesystem.references import FileReference
from tideover.filesystem.settings import FileServerSettings
from tideover.filesystem.waits import Waits
from tideover.protocol.identifiers import Epoch
from tideover.support.async_channel import AsyncChannel
from tideover.support.limits import measure_usable_disk

MAX_DISK_BYTES = 16 << 30

_decoder: msgspec.msgpack.Decoder[messages.ToServer] = msgspec.msgpack.Decoder(messages.ToServer)


class Server(Protocol):
    """The names, inodes and peers of a group."""

    def load_metadata(self, segments: list[bytes] | None) -> None:
        """Start from a result of `save_metadata`, or from nothing. May raise `CorruptDataError`."""

    def save_metadata(self, references: list[FileReference], is_evidence: bool) -> list[bytes]:
        """Return immutable segments. Raise `ProgramError` after a failure, unless `is_evidence`."""

    def attach(self, generation: Epoch) -> None: ...

    def detach(self) -> None: ...

    def set_hold(self, checkpoint_id: str | None) -> None: ...

    def pause_requests(self, report_paused: Callable[[], None]) -> None: ...

    def write_back_mappings(self, report_written: Callable[[], None]) -> None: ...

    def resume_requests(self) -> None: ...

    def start_log(self) -> None: ...

    def stop_log(self) -> None: ...

    def start_shadow(self) -> None: ...

    def add_log_connection(self, descriptor: int) -> None: ...

    def drop_connections(self, groups: tuple[int, ...]) -> None: ...

    def add_connection(
        self, group: int, generation: Epoch, descriptor: int, is_outgoing: bool
    ) -> None:
        """Take ownership of `descriptor`."""


class AgentLink:
    """Owns `agent_descriptor`. `contents` and `host` are usable from `load_metadata` on."""

    def __init__(self, settings: FileServerSettings, agent_descriptor: int, server: Server) -> None:
        self._server, self._job_id = server, settings.job_id
        self._connection = socket.socket(fileno=agent_descriptor)
        self._channel: AsyncChannel[messages.ToServer] | None = None
        self._commands: asyncio.Queue[messages.ToServer] = asyncio.Queue()
        self._call_ids = itertools.count()
        self._calls: dict[int, asyncio.Future[bytes]] = {}
        self._snapshot: Snapshot | None = None
        self._segment_ids: dict[bytes, bytes] = {}  # Those of the last piece, by their digest.
        free_bytes = measure_usable_disk(settings.work_directory)
        disk_bytes = min(int(free_bytes * settings.disk_share), MAX_DISK_BYTES)
        half_bytes = settings.max_unstored_bytes // 2  # For dirty blocks, and for pending chunks.
        self.waits = Waits(
            lambda cause: self._send(messages.Waiting(cause)),
            lambda: self._send(messages.LocksRefused()),
        )
        self._pool = ChunkPool(
            self._call_agent, self.waits, settings.work_directory, disk_bytes, half_bytes
        )
        self.host = HostView(settings, self._call_agent, self.waits, self._report_problem)
        self.contents = ContentStore(self._pool, self.host.read, half_bytes, settings.group_size)

    async def run(self) -> None:
        """Serve until the agent closes the channel.

        Raises:
            CorruptDataError: The disk has lost a chunk, so the group must roll back.
        """
        loop = asyncio.get_running_loop()
        is_closed = loop.create_future()
        self._channel = AsyncChannel(
            self._connection, _decoder, self._handle_message, lambda: is_closed.set_result(None)
        )
        if isinstance(loop, ServerLoop):
            loop.add_independent_descriptor(self._connection.fileno())
        tasks = [
            loop.create_task(self._run_commands()),
            loop.create_task(self._pool.upload_chunks(), context=create_independent_context()),
        ]
        try:
            done, _ = await asyncio.wait([is_closed, *tasks], return_when=asyncio.FIRST_COMPLETED)
            done.pop().result()
        finally:
            self._channel.close()
            for task in tasks:
                task.cancel()

    def request_connection(self, group: int, generation: Epoch) -> None:
        self._send(messages.RequestConnection(group, generation))

    def report_link_lost(self, group: int) -> None:
        self._send(messages.LinkLost(group))

    def report_failure(self, message: str) -> None:
        self._send(messages.Failed(_escape_surrogates(message)))

    def _report_problem(self, message: str) -> None:
        self._send(messages.Problem(_escape_surrogates(message)))

    def _send(self, message: messages.ToAgent, *descriptors: int) -> None:
        assert self._channel is not None
        self._channel.send(message, descriptors)

    async def _call_agent(self, request: messages.StoreRequest, *descriptors: int) -> bytes:
        call_id = next(self._call_ids)
        future: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
        self._calls[call_id] = future
        self._send(messages.Call(call_id, request), *descriptors)
        return await future

    def _handle_message(self, message: messages.ToServer) -> None:
        if not isinstance(message, messages.Reply):
            self._commands.put_nowait(message)
        elif not (future := self._calls.pop(message.call_id)).cancelled():
            future.set_result(message.data)

    def _take_descriptor(self) -> int:
        assert self._channel is not None
        return self._channel.received_descriptors.popleft()

    async def _run_commands(self) -> None:
        while True:
            match message := await self._commands.get():
                case messages.Load():
                    await self._load(message)
                case messages.RaiseEpoch():
                    self._pool.origin = create_origin(self._job_id, message.epoch)
                case messages.Attach():
                    self._server.attach(message.generation)
                case messages.SetHold():
                    self._server.set_hold(message.checkpoint_id)
                    self._send(messages.HoldSet())
                case messages.SetStopping():
                    self.waits.set_stopping(message.is_stopping)
                case messages.Detach():
                    self._server.detach()
                case messages.DropConnections():
                    self._server.drop_connections(message.groups)
                case messages.AddConnection():
                    self._server.add_connection(
                        message.group,
                        message.generation,
                        self._take_descriptor(),
                        message.is_outgoing,
                    )
                case messages.PauseRequests():
                    report = messages.RequestsPaused(message.pause_id)
                    self._server.pause_requests(functools.partial(self._send, report))
                case messages.ResumeRequests():
                    self._server.resume_requests()
                case messages.StartLog():
                    self._server.start_log()
                case messages.StopLog():
                    self._server.stop_log()
                case messages.StartShadow():
                    self._server.start_shadow()
                    self._send(messages.Loaded())
                case messages.AddLogConnection():
                    self._server.add_log_connection(self._take_descriptor())
                case messages.FindChunk(digest):
                    is_referenced = self._pool.is_referenced(digest)
                    self._send(messages.ChunkFound(self._pool.find_copy(digest), is_referenced))
                case messages.WriteBackMappings():
                    self._server.write_back_mappings(lambda: self._send(messages.MappingsWritten()))
                case messages.TakeSnapshot():
                    if not message.references:  # The ranks have exited.
                        await self.host.finish_recording()
                    self._take_snapshot(message)
                case messages.WritePiece():
                    await self._write_piece(message)

    async def _load(self, message: messages.Load) -> None:
        try:
            if message.label is None:
                self.host.load(int(await self._call_agent(messages.StartInputs())), None)
                self._server.load_metadata(None)
            else:
                piece = read_piece(self._map_buffer(message.byte_count), message.label)
                self._keep_segment_ids(manifest := piece.manifest)
                if (scope := manifest.input_scope) == NEW_INPUT_SCOPE:
                    scope = int(await self._call_agent(messages.StartInputs()))
                self.host.load(scope, piece.input_records)
                self.contents.load(bytes(piece.chunks[digest]) for digest in manifest.contents)
                for digest, data in piece.chunks.items():
                    self._pool.restore(digest, data)
                self._server.load_metadata(
                    [bytes(piece.chunks[item]) for item in manifest.metadata]
                )
        except CorruptDataError as error:
            self._send(messages.Loaded(str(error)))
        else:
            self._send(messages.Loaded())

    def _take_snapshot(self, message: messages.TakeSnapshot) -> None:
        try:
            metadata = self._server.save_metadata(message.references, message.is_evidence)
        except ProgramError as error:
            self._send(messages.SnapshotRefused(_escape_surrogates(str(error))))
            return
        contents, chunks = self.contents.save(), self._pool.take_snapshot()
        self._snapshot = Snapshot(
            metadata, contents, chunks, self.host.scope, self.host.save(), self._get_segment_id
        )
        self._keep_segment_ids(self._snapshot.manifest)
        self._send(messages.SnapshotTaken(self._snapshot.byte_bound))

    def _get_segment_id(self, segment: bytes) -> bytes:
        digest = compute_digest(segment)
        return self._segment_ids.get(digest) or digest + self._pool.origin

    def _keep_segment_ids(self, manifest: GroupManifest) -> None:
        """An unchanged segment keeps its id, so that it is uploaded once."""
        segment_ids = (*manifest.metadata, *manifest.contents)
        self._segment_ids = {get_digest(item): item for item in segment_ids}

    async def _write_piece(self, message: messages.WritePiece) -> None:
        snapshot, self._snapshot = self._snapshot, None
        assert snapshot is not None
        buffer = self._map_buffer(snapshot.byte_bound)
        byte_count = await asyncio.to_thread(snapshot.write, buffer, message.label, message.step)
        self._send(messages.PieceWritten(byte_count))

    def _map_buffer(self, byte_count: int) -> memoryview:
        """Map the received descriptor, until the last view of it goes."""
        descriptor = self._take_descriptor()
        try:
            return memoryview(mmap.mmap(descriptor, byte_count))
        finally:
            os.close(descriptor)


def _escape_surrogates(text: str) -> str:
    return text.encode(errors="backslashreplace").decode()
