"""The control connections between agents and the coordinator."""

import asyncio
import itertools
import socket
from collections.abc import Callable

import msgspec

from tideover.connections.framing import encode_frame, read_frame
from tideover.connections.network import Network
from tideover.connections.requests import ControlRequest
from tideover.protocol import events
from tideover.protocol.instructions import Connect
from tideover.protocol.messages import ControlMessage
from tideover.support.tasks import Tasks

_decoder: msgspec.msgpack.Decoder[ControlMessage] = msgspec.msgpack.Decoder(ControlMessage)


class _Connection:
    def __init__(self) -> None:
        self.queued_frames: list[bytes] = []
        self.writer: asyncio.StreamWriter | None = None


class ControlConnections:
    """Executes `Connect`, `Send` and `Disconnect`, and submits what arrives."""

    def __init__(
        self, network: Network, tasks: Tasks, submit: Callable[[events.Event], None]
    ) -> None:
        self._network = network
        self._tasks = tasks
        self._submit = submit
        self._connections: dict[str, _Connection] = {}
        self._accepted_counts = itertools.count()
        self._last_frame: tuple[object, bytes] = (None, b"")

    def connect(self, order: Connect) -> None:
        """Open a connection in the background."""
        self._connections[order.connection_id] = _Connection()
        self._tasks.start(self._connect(order.connection_id, order.node_id, order.address))

    async def accept(self, connection: socket.socket) -> None:
        """Serve a connection from an agent until it ends."""
        connection_id = f"in:{next(self._accepted_counts)}"
        self._connections[connection_id] = _Connection()
        await self._read_messages(connection_id, connection)

    def send(self, connection_id: str, message: ControlMessage) -> None:
        """Send or queue a message."""
        if connection := self._connections.get(connection_id):
            if self._last_frame[0] is not message:
                self._last_frame = (message, encode_frame(message))
            connection.queued_frames.append(self._last_frame[1])
            self._flush(connection)

    def disconnect(self, connection_id: str) -> None:
        """Close after the messages that were sent. No event reports the connection any more."""
        connection = self._connections.pop(connection_id, None)
        if connection and connection.writer:
            connection.writer.close()

    def flush_all(self) -> None:
        """Send what a partition has held back."""
        for connection in self._connections.values():
            self._flush(connection)

    def _flush(self, connection: _Connection) -> None:
        writer = connection.writer
        if writer and not writer.is_closing() and self._network.partition.is_healed.is_set():
            writer.writelines(connection.queued_frames)
            connection.queued_frames = []

    async def _connect(self, connection_id: str, node_id: str, address: str) -> None:
        request = (node_id, address, ControlRequest())
        try:
            try:
                connection = await self._network.connect(*request)
            except ConnectionResetError:
                # The listener of a killed agent can outlive its connections, and then resets those
                # in its queue. Only a refusal shows that the agent is gone.
                connection = await self._network.connect(*request)
        except OSError as error:
            if self._connections.pop(connection_id, None):
                is_refused = isinstance(error, ConnectionRefusedError)
                self._submit(events.Disconnected(connection_id, is_refused))
            return
        await self._read_messages(connection_id, connection)

    async def _read_messages(self, connection_id: str, connection: socket.socket) -> None:
        # The stream takes a duplicate, so that a partition can still find the socket.
        with connection:
            reader, writer = await asyncio.open_connection(sock=connection.dup())
            try:
                if state := self._connections.get(connection_id):
                    state.writer = writer
                    self._flush(state)
                while connection_id in self._connections:
                    message = await read_frame(reader, _decoder)
                    if connection_id in self._connections:
                        self._submit(events.Received(connection_id, message))
            except OSError:
                if self._connections.pop(connection_id, None):
                    self._submit(events.Disconnected(connection_id))
            finally:
                writer.close()
