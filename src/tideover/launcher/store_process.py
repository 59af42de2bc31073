"""Runs the throttled file server in a process of its own, and degrades it on request."""

import asyncio
import contextlib
import signal
import socket
from collections.abc import Iterator
from pathlib import Path

import msgspec

from tideover.errors import StoreError
from tideover.launcher.fork_messages import MAX_MESSAGE_BYTES
from tideover.launcher.helper_process import HelperProcess, connect_to_launcher
from tideover.support.notice_signals import NOTICE_SIGNALS


class ServerSettings(msgspec.Struct, frozen=True):
    directory: str
    token: str
    bytes_per_second: float | None


class StoreProcess:
    """The launcher's end. It sends bandwidth factors, where 0 is an outage, and gets replies."""

    def __init__(self, settings: ServerSettings) -> None:
        self._process = HelperProcess("tideover.launcher.store_process", {})
        self._process.send_settings(settings)
        self._factors: list[float] = []
        self._unacknowledged_count = 0
        self._receive_lock = asyncio.Lock()

    async def wait_for_url(self) -> str:
        """Return the server's URL once it listens."""
        return (await self._receive()).decode()

    @contextlib.contextmanager
    def degrade(self, bandwidth_factor: float) -> Iterator[None]:
        """Multiply the bandwidth by `bandwidth_factor`. Of overlapping factors the lowest holds."""
        self._factors.append(bandwidth_factor)
        self._send_factor()
        try:
            yield
        finally:
            self._factors.remove(bandwidth_factor)
            self._send_factor()

    async def wait_until_applied(self) -> None:
        """Wait until the server has applied every change so far."""
        async with self._receive_lock:
            while self._unacknowledged_count:
                await self._receive()
                self._unacknowledged_count -= 1

    async def close(self) -> None:
        """Stop the server."""
        await self._process.close()

    def _send_factor(self) -> None:
        self._process.control.send(msgspec.msgpack.encode(min(self._factors, default=1.0)))
        self._unacknowledged_count += 1

    async def _receive(self) -> bytes:
        if data := await self._process.receive():
            return data
        raise StoreError("the file server exited unexpectedly")


async def serve(control: socket.socket, settings: ServerSettings) -> None:
    """Serve the directory on loopback until the launcher closes `control`."""
    from tideover.store.file_server.server import FileServer  # The launcher does not need aiohttp.

    loop = asyncio.get_running_loop()
    control.setblocking(False)
    server = FileServer(Path(settings.directory), settings.token, settings.bytes_per_second)
    url = await server.start("127.0.0.1", 0)
    try:
        with contextlib.suppress(ConnectionError):
            await loop.sock_sendall(control, url.encode())
            while data := await loop.sock_recv(control, MAX_MESSAGE_BYTES):
                factor = msgspec.msgpack.decode(data, type=float)
                server.is_available = factor > 0
                server.bandwidth_factor = factor or 1.0
                await loop.sock_sendall(control, data)
    finally:
        await server.stop()


if __name__ == "__main__":
    # A batch system signals every process, and the final save still needs the server.
    for signal_number in (signal.SIGINT, *NOTICE_SIGNALS):
        signal.signal(signal_number, signal.SIG_IGN)
    asyncio.run(serve(*connect_to_launcher(ServerSettings)))
