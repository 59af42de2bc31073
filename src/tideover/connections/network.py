"""Opens and accepts authenticated connections. A node has one port for all kinds of them."""

import asyncio
import contextlib
import ipaddress
import socket
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from tideover.connections.framing import encode_frame, receive_frame
from tideover.connections.handshake import Credentials
from tideover.connections.partition import Partition
from tideover.connections.requests import AnyRequest
from tideover.support.limits import describe_shortage
from tideover.support.tasks import Tasks

Decoded = TypeVar("Decoded")

_request_decoder: msgspec.msgpack.Decoder[AnyRequest] = msgspec.msgpack.Decoder(AnyRequest)
_ACCEPT_RETRY_SECONDS = 0.05
# A security group on EC2 can forget a connection after 350 idle seconds. The count is the kernel's
# largest, since the protocol detects failures.
_KEEPALIVE_OPTIONS = {socket.TCP_KEEPIDLE: 120, socket.TCP_KEEPINTVL: 120, socket.TCP_KEEPCNT: 127}


class Network:
    """Connections between the nodes of one job. Failures are `OSError`s, timeouts included.

    `report_shortage` gets each failure that is due to this machine's resources, and not to a peer.
    """

    def __init__(
        self,
        credentials: Credentials,
        timeout_seconds: float,
        report_shortage: Callable[[OSError], None] = lambda _: None,
    ) -> None:
        self._report_shortage = report_shortage
        self.timeout_seconds = timeout_seconds
        self.partition = Partition()
        self._credentials = credentials

    async def connect(self, node_id: str, address: str, request: AnyRequest) -> socket.socket:
        """Return a non-blocking connection to the agent `node_id`, on which `request` was sent."""
        try:
            return await self._connect(node_id, address, request)
        except OSError as error:
            self._check_shortage(error)
            raise

    async def _connect(self, node_id: str, address: str, request: AnyRequest) -> socket.socket:
        loop = asyncio.get_running_loop()
        async with asyncio.timeout(self.timeout_seconds):
            await self.partition.is_healed.wait()
            family, socket_address = await _resolve(address)
            with contextlib.ExitStack() as cleanup:
                connection = cleanup.enter_context(socket.socket(family))
                self._configure(connection)
                await loop.sock_connect(connection, socket_address)
                await self._credentials.authenticate_server(connection, node_id)
                await loop.sock_sendall(connection, encode_frame(request))
                cleanup.pop_all()
        return connection

    async def call(
        self,
        node_id: str,
        address: str,
        request: AnyRequest,
        decoder: "msgspec.msgpack.Decoder[Decoded]",
    ) -> Decoded:
        """Send a request that is answered by one frame."""
        with await self.connect(node_id, address, request) as connection:
            async with asyncio.timeout(self.timeout_seconds):
                return await receive_frame(connection, decoder)

    async def reply(self, connection: socket.socket, answer: object) -> None:
        """Send one frame and close."""
        with connection:
            async with asyncio.timeout(self.timeout_seconds):
                await asyncio.get_running_loop().sock_sendall(connection, encode_frame(answer))

    async def serve(
        self,
        listener: socket.socket,
        node_id: str,
        tasks: Tasks,
        handle: Callable[[socket.socket, AnyRequest], Awaitable[None]],
    ) -> None:
        """Pass each authenticated connection to `handle`, which owns it unless it raises."""

        async def accept(connection: socket.socket) -> None:
            try:
                self._configure(connection)
                async with asyncio.timeout(self.timeout_seconds):
                    await self._credentials.authenticate_client(connection, node_id)
                    request = await receive_frame(connection, _request_decoder)
                await handle(connection, request)
            except OSError as error:  # A real peer notices the end, and reports it.
                connection.close()
                self._check_shortage(error)

        listener.setblocking(False)
        self.partition.add(listener)
        while True:
            try:
                connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError as error:  # accept(2) passes on the errors of single connections.
                self._check_shortage(error)
                await asyncio.sleep(_ACCEPT_RETRY_SECONDS)
            else:
                tasks.start(accept(connection))
                with contextlib.suppress(OSError):  # uvloop accepts only one in each iteration.
                    while True:
                        tasks.start(accept(listener.accept()[0]))

    def _check_shortage(self, error: OSError) -> None:
        if describe_shortage(error):
            self._report_shortage(error)

    def _configure(self, connection: socket.socket) -> None:
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in _KEEPALIVE_OPTIONS.items():
            connection.setsockopt(socket.IPPROTO_TCP, option, value)
        # BBR paces a fast link to a quarter of its rate. Reno is the one that every user may set.
        for algorithm in (b"reno", b"cubic"):
            with contextlib.suppress(OSError):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm)
        self.partition.add(connection)


async def _resolve(address: str) -> tuple[int, tuple[str, int]]:
    host, _, port = address.rpartition(":")
    try:
        family = socket.AF_INET6 if ipaddress.ip_address(host).version == 6 else socket.AF_INET
    except ValueError:
        loop = asyncio.get_running_loop()
        results = await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        family, *_, socket_address = min(results, key=lambda result: result[0] != socket.AF_INET)
        host = str(socket_address[0])
    return family, (host, int(port))
