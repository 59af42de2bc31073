"""The agent's end of the channel to one file server."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence

import msgspec

from tideover.agent.context import NodeContext
from tideover.agent.files.store_requests import StoreRequests
from tideover.errors import TideoverError
from tideover.filesystem import agent_messages as messages
from tideover.filesystem.content.chunks import DamagedChunkError
from tideover.filesystem.content.disk_cache import CacheFile
from tideover.support.async_channel import AsyncChannel
from tideover.support.channel import create_socket_pair

Result = (
    messages.Loaded
    | messages.HoldSet
    | messages.SnapshotTaken
    | messages.SnapshotRefused
    | messages.PieceWritten
    | messages.ChunkFound
)

_decoder: msgspec.msgpack.Decoder[messages.ToAgent] = msgspec.msgpack.Decoder(messages.ToAgent)


class ServerLink:
    """Answers the server's calls, and passes its other messages to `handle_event`.

    `replace_chunk` returns the chunk that a fetch found damaged, or None to send no reply.

    Attributes:
        server_descriptor: The other end, which the creator must close.
        requests: Executes the server's calls.
    """

    def __init__(
        self,
        context: NodeContext,
        requests: StoreRequests,
        handle_event: Callable[[messages.ToAgent], None],
        replace_chunk: Callable[[DamagedChunkError], Awaitable[bytes | None]],
    ) -> None:
        self._context = context
        self._replace_chunk = replace_chunk
        self.requests = requests
        self._handle_event = handle_event
        self._results: deque[asyncio.Future[Result | None]] = deque()
        self._calls: set[asyncio.Task[None]] = set()
        self.is_closed = False
        agent_end, server_end = create_socket_pair()
        self.server_descriptor = server_end.detach()
        self._channel = AsyncChannel(agent_end, _decoder, self._handle_message, self.close)

    def send(self, message: messages.ToServer, descriptors: Sequence[int] = ()) -> None:
        self._channel.send(message, descriptors)

    def call(
        self, message: messages.ToServer, descriptors: Sequence[int] = ()
    ) -> "asyncio.Future[Result | None]":
        """Send a command now. The result is its answer, or None if the server has ended."""
        result: asyncio.Future[Result | None] = asyncio.get_running_loop().create_future()
        if self.is_closed:
            result.set_result(None)
        else:
            self._results.append(result)
            self.send(message, descriptors)
        return result

    def close(self) -> None:
        """End the server, and the retries of its calls."""
        self._channel.close()
        self.abandon()

    def abandon(self) -> None:
        """Ignore the server, which its keeper ends. Killed ranks need it to close their files."""
        self.is_closed = True
        while self._results:
            self._resolve(None)
        for task in self._calls:
            task.cancel()

    def _resolve(self, result: Result | None) -> None:
        if not (future := self._results.popleft()).cancelled():
            future.set_result(result)

    def _handle_message(self, message: messages.ToAgent) -> None:
        descriptors = self._channel.received_descriptors
        file = CacheFile(descriptors.popleft()) if descriptors else None
        if self.is_closed:
            return
        if isinstance(message, Result):
            self._resolve(message)
        elif isinstance(message, messages.Call):
            task = self._context.tasks.start(self._answer(message, file))
            self._calls.add(task)
            task.add_done_callback(self._calls.remove)
        else:
            self._handle_event(message)

    async def _answer(self, call: messages.Call, file: CacheFile | None) -> None:
        try:
            data = await self._execute(call.request, file)
        except TideoverError as error:
            self._handle_event(messages.Failed(str(error)))
        else:
            if data is not None:
                self.send(messages.Reply(call.call_id, data))

    async def _execute(
        self, request: messages.StoreRequest, file: CacheFile | None
    ) -> bytes | None:
        try:
            return await self.requests.execute(request, file)
        except DamagedChunkError as error:
            if not isinstance(request, messages.FetchChunk):
                raise
            return await self._replace_chunk(error)
