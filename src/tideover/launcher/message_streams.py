"""Reads the agents' messages, also those that a suspended launcher has left in their backlogs."""

import asyncio
import contextlib
import math
import os
import socket
import time
from collections.abc import Iterator

import msgspec

from tideover.agent.logs.send_queue import BACKLOG_HEADER, get_backlog_path
from tideover.agent.supervisor_messages import ErrorTextPrinted, LinesBatch, ToSupervisor
from tideover.connections.framing import has_frame, take_frame

_RECEIVE_BYTES = 1 << 16
_ORDER_POLL_SECONDS = 0.005

_decoder: msgspec.msgpack.Decoder[ToSupervisor] = msgspec.msgpack.Decoder(ToSupervisor)


class MessageStream:
    """One agent's stream. A byte can arrive twice: in the backlog file and through the socket.

    Attributes:
        text_sent_at: The `sent_at` of the last text that has been read.
        is_text_held: That text waits for the earlier text of other streams.
    """

    def __init__(self, connection: socket.socket, backlog_path: str) -> None:
        self.text_sent_at, self.is_text_held = -math.inf, False
        self._connection, self._backlog_path = connection, backlog_path
        self._buffer = bytearray()
        self._end_offset = self._socket_offset = 0  # In the stream. The first is the buffer's end.
        self._has_ended = False
        self._readable = asyncio.Event()

    def may_have_text_before(self, sent_at: float) -> bool:
        """Return whether a loaded message that is not handled yet can be text before `sent_at`."""
        return self.text_sent_at < sent_at and (self.is_text_held or has_frame(self._buffer))

    async def read_message(self) -> ToSupervisor:
        """Raise `ConnectionError` at the end of the stream."""
        loop, descriptor = asyncio.get_running_loop(), self._connection.fileno()
        while not has_frame(self._buffer):
            if self._has_ended:
                raise ConnectionResetError("the agent closed the connection")
            self._readable.clear()
            loop.add_reader(descriptor, self._readable.set)
            try:
                await self._readable.wait()
            finally:
                loop.remove_reader(descriptor)
            self._receive_part()
            if self._has_ended:
                self.load_messages()
        return take_frame(self._buffer, _decoder)

    def load_messages(self) -> None:
        """Buffer all that the agent has sent or saved. It need not run for that."""
        while self._receive_part() == _RECEIVE_BYTES:
            pass
        with contextlib.suppress(FileNotFoundError), open(self._backlog_path, "rb") as file:
            (offset,) = BACKLOG_HEADER.unpack(file.read(BACKLOG_HEADER.size))
            while self._end_offset < offset and self._receive_part():
                pass
            if offset <= self._end_offset:
                file.seek(self._end_offset - offset, os.SEEK_CUR)
                self._add_bytes(self._end_offset, file.read())
        self._readable.set()

    def _receive_part(self) -> int:
        try:
            data = self._connection.recv(_RECEIVE_BYTES, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return 0
        except ConnectionError:
            data = b""
        self._has_ended = not data
        self._add_bytes(self._socket_offset, data)
        self._socket_offset += len(data)
        return len(data)

    def _add_bytes(self, offset: int, data: bytes) -> None:
        self._buffer += data[self._end_offset - offset :]
        self._end_offset = max(self._end_offset, offset + len(data))


class MessageStreams:
    """Keeps each rank's text in order, although a moved rank's is in several streams."""

    def __init__(self) -> None:
        self._streams: set[MessageStream] = set()
        self._last_streams: dict[int, MessageStream] = {}  # By rank.
        self._loaded_at = -math.inf

    @contextlib.contextmanager
    def open_stream(
        self, connection: socket.socket, work_directory: str
    ) -> Iterator[MessageStream]:
        """Yield the stream of the node with `work_directory`."""
        self._streams.add(stream := MessageStream(connection, get_backlog_path(work_directory)))
        try:
            yield stream
        finally:
            self._streams.remove(stream)

    async def read_message(self, stream: MessageStream) -> ToSupervisor:
        """Return the next message of `stream`, or raise `ConnectionError` at its end."""
        match message := await stream.read_message():
            case LinesBatch():
                ranks = {item.rank for item in message.items}
            case ErrorTextPrinted():
                ranks = {message.rank}
            case _:
                return message
        stream.text_sent_at = message.sent_at
        if any(self._last_streams.get(rank) is not stream for rank in ranks):
            await self._wait_for_earlier_text(stream)
            self._last_streams.update(dict.fromkeys(ranks, stream))
        return message

    async def _wait_for_earlier_text(self, stream: MessageStream) -> None:
        if self._loaded_at <= stream.text_sent_at:
            self._loaded_at = time.monotonic()
            for other in self._streams:
                other.load_messages()
        stream.is_text_held = True
        try:
            while any(other.may_have_text_before(stream.text_sent_at) for other in self._streams):
                await asyncio.sleep(_ORDER_POLL_SECONDS)
        finally:
            stream.is_text_held = False
