"""Calls between the groups' file servers.

Each frame has its sender's generation, and only the current one is accepted. A call never fails
for want of a peer. It waits for a connection. If the connection is lost after a call was sent,
the call's effect is unknown: it then waits forever, and the agent is asked for a rollback. Only a
call that is marked as repeatable is sent again.
"""

import asyncio
import contextlib
import dataclasses
import errno
import functools
import itertools
import socket
import struct
import typing
from collections.abc import Callable, Coroutine
from typing import Any, ParamSpec, Protocol, TypeVar

import msgspec

from tideover.filesystem.concurrency import TaskSet
from tideover.filesystem.records import PROGRAM_ERRORS, raise_errno
from tideover.filesystem.waits import Waits
from tideover.protocol.hold_fence import HoldFence
from tideover.protocol.identifiers import Epoch

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")
Method = TypeVar("Method", bound=Callable[..., Coroutine[Any, Any, Any]])

# The body's size, the generation, the sender's `HoldFence.left_mark`, the call's id, and a method's
# index or a reply's errno.
_HEADER = struct.Struct("<I3qQQH")
_RECONNECT_DELAY_SECONDS = 0.1
_MAX_JOINED_BYTES = 128 << 10
_STREAM_BUFFER_BYTES = 4 << 20


class PeerHost(Protocol):
    def request_connection(self, group: int, generation: Epoch) -> None: ...
    def report_link_lost(self, group: int) -> None: ...


def remote(method: Method) -> Method:
    """Let other groups call `method`. Its annotations define the encoding."""
    method.__dict__["is_repeatable"] = False
    return method


def repeatable(method: Method) -> Method:
    """As `remote`, for a method that may run twice for one call."""
    method.__dict__["is_repeatable"] = True
    return method


@dataclasses.dataclass(slots=True)
class _Endpoint:
    index: int
    method: Callable[..., Coroutine[Any, Any, Any]]
    argument_decoder: "msgspec.msgpack.Decoder[Any]"
    result_decoder: "msgspec.msgpack.Decoder[Any]"
    is_repeatable: bool


@dataclasses.dataclass(slots=True)
class _Call:
    endpoint: _Endpoint
    body: bytes
    reply: "asyncio.Future[tuple[int, bytes]]"
    is_sent: bool = False


@dataclasses.dataclass(slots=True)
class _Link:
    """The calls to one group, and the connection that carries them."""

    calls: dict[int, _Call] = dataclasses.field(default_factory=dict)
    writer: asyncio.StreamWriter | None = None
    is_requested: bool = False
    has_connection: bool = False


class Peers:
    """Runs the methods of registered services on any group."""

    def __init__(self, group: int, host: PeerHost, tasks: TaskSet, waits: Waits) -> None:
        self.is_serving = asyncio.Event()  # Incoming calls wait for it.
        self.is_isolated = False  # A shadow stands in for all groups.
        self._group, self._host, self._tasks, self._waits = group, host, tasks, waits
        self._generation: Epoch | None = None
        self._endpoints: list[_Endpoint] = []
        self._endpoints_by_method: dict[Any, _Endpoint] = {}
        self._links: dict[int, _Link] = {}
        self._connections: dict[socket.socket, int] = {}  # The peer's group.
        self._call_ids = itertools.count()
        self._fence, self._has_hold_changed = HoldFence(), asyncio.Event()
        self._lost_calls: list[_Call] = []  # Keeps their tasks from being collected.

    def register_service(self, service: object) -> None:
        """Export the marked methods. Every group registers the same services in the same order."""
        for name, function in vars(type(service)).items():
            if hasattr(function, "is_repeatable"):
                hints = typing.get_type_hints(function)
                result_type = hints.pop("return")
                endpoint = _Endpoint(
                    len(self._endpoints),
                    getattr(service, name),
                    msgspec.msgpack.Decoder(tuple.__class_getitem__(tuple(hints.values()))),
                    msgspec.msgpack.Decoder(result_type),
                    function.is_repeatable,
                )
                self._endpoints.append(endpoint)
                self._endpoints_by_method[endpoint.method] = endpoint

    async def call(
        self,
        group: int,
        method: Callable[Parameters, Coroutine[Any, Any, Result]],
        *arguments: Parameters.args,
        **unused: Parameters.kwargs,
    ) -> Result:
        """Run `method` of the same service on `group`. Pass every argument, by position."""
        if group == self._group or self.is_isolated:
            return await method(*arguments, **unused)
        endpoint = self._endpoints_by_method[method]
        reply = asyncio.get_running_loop().create_future()
        link, call_id = self._links.setdefault(group, _Link()), next(self._call_ids)
        link.calls[call_id] = _Call(endpoint, msgspec.msgpack.encode(arguments), reply)
        if link.writer:
            self._send_call(link.writer, call_id, link.calls[call_id])
        else:
            self._request_connection(group)
        with self._waits.count_wait("peer"):
            code, body = await reply
        if code:
            raise_errno(code)
        return typing.cast(Result, endpoint.result_decoder.decode(body))

    def set_hold(self, checkpoint_id: str | None) -> None:
        """Keep this group at `checkpoint_id` against the peers that have left it; None leaves it.

        Their replies wait too: one could let this group delete an orphan that the checkpoint uses.
        """
        self._fence.set_hold(checkpoint_id)
        self._has_hold_changed.set()

    def set_generation(self, generation: Epoch | None) -> None:
        """Close all connections. While `generation` is None, none is made."""
        self._generation = generation
        self.drop_connections({*self._links, *self._connections.values()})

    def drop_connections(self, groups: set[int]) -> None:
        """Close the connections with `groups`, whose servers have been replaced."""
        for connection, group in list(self._connections.items()):
            if group in groups:
                del self._connections[connection]
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)
        for group in groups & self._links.keys():
            self._reset_link(group)
            self._request_connection(group)

    def add_connection(
        self, group: int, generation: Epoch, descriptor: int, is_outgoing: bool
    ) -> None:
        """Take over `descriptor`, an authenticated stream to or from `group`."""
        connection = socket.socket(fileno=descriptor)
        link = self._links.get(group)
        if generation != self._generation or (is_outgoing and (not link or link.has_connection)):
            connection.close()
            return
        if link and is_outgoing:
            link.is_requested = link.has_connection = True
        self._connections[connection] = group
        self._tasks.start_task(self._serve_connection(connection, group, generation, is_outgoing))

    def _request_connection(self, group: int) -> None:
        link = self._links[group]
        if self._generation is not None and link.calls and not link.is_requested:
            link.is_requested = True
            self._host.request_connection(group, self._generation)

    def _reset_link(self, group: int) -> None:
        link = self._links[group]
        link.writer, link.is_requested, link.has_connection = None, False, False
        lost_ids = [
            call_id
            for call_id, call in link.calls.items()
            if call.is_sent and not call.endpoint.is_repeatable
        ]
        self._lost_calls += [link.calls.pop(call_id) for call_id in lost_ids]
        if self._lost_calls and self._generation is not None:
            self._host.report_link_lost(group)

    def _send_call(self, writer: asyncio.StreamWriter, call_id: int, call: _Call) -> None:
        call.is_sent = True
        self._send_frame(writer, call_id, call.endpoint.index, call.body)

    def _send_frame(
        self, writer: asyncio.StreamWriter, call_id: int, code: int, body: bytes
    ) -> None:
        # The count of the kernel's outstanding requests bounds the buffer, so there is no drain.
        if not writer.is_closing() and self._generation is not None:
            mark = self._fence.left_mark
            header = _HEADER.pack(len(body), *self._generation, mark, call_id, code)
            if len(body) > _MAX_JOINED_BYTES:
                writer.write(header)
                writer.write(memoryview(body))  # The transport slices it after a partial send.
            else:
                writer.write(header + body)

    async def _serve_connection(
        self, connection: socket.socket, group: int, generation: Epoch, is_outgoing: bool
    ) -> None:
        reader, writer = await asyncio.open_connection(sock=connection, limit=_STREAM_BUFFER_BYTES)
        handle_frame = functools.partial(self._handle_call, connection, writer)
        if is_outgoing and connection in self._connections:
            link = self._links[group]
            link.writer = writer
            handle_frame = functools.partial(self._handle_reply, link)
            for call_id, call in link.calls.items():
                self._send_call(writer, call_id, call)
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                header = await reader.readexactly(_HEADER.size)
                size, *sender_generation, sender_mark, call_id, code = _HEADER.unpack(header)
                if tuple(sender_generation) != generation:
                    break
                body = await reader.readexactly(size)
                while self._fence.blocks_frame(sender_mark):
                    self._has_hold_changed.clear()
                    await self._has_hold_changed.wait()
                if connection not in self._connections:
                    break
                handle_frame(call_id, code, body)
        writer.transport.abort()
        if self._connections.pop(connection, None) is not None and is_outgoing:
            self._reset_link(group)
            await asyncio.sleep(_RECONNECT_DELAY_SECONDS)
            self._request_connection(group)

    def _handle_reply(self, link: _Link, call_id: int, code: int, body: bytes) -> None:
        link.calls.pop(call_id).reply.set_result((code, body))

    def _handle_call(
        self,
        connection: socket.socket,
        writer: asyncio.StreamWriter,
        call_id: int,
        method_index: int,
        body: bytes,
    ) -> None:
        async def answer_call(endpoint: _Endpoint) -> None:
            await self.is_serving.wait()
            if connection not in self._connections:
                return
            try:
                result = await endpoint.method(*endpoint.argument_decoder.decode(body))
            except PROGRAM_ERRORS as error:
                self._send_frame(writer, call_id, error.errno or errno.EACCES, b"")
            else:
                self._send_frame(writer, call_id, 0, msgspec.msgpack.encode(result))

        self._tasks.start_eagerly(answer_call(self._endpoints[method_index]))
