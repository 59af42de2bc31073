"""Subprocesses that serve the launcher over a packet socket and exit when it is closed."""

import asyncio
import contextlib
import os
import socket
import subprocess
import sys
from collections.abc import Mapping
from typing import Any, TypeVar

import msgspec

from tideover.launcher.fork_messages import MAX_MESSAGE_BYTES
from tideover.support.console import report_long_wait

Settings = TypeVar("Settings")


class HelperProcess:
    """The launcher's end. The helper has its own session, so that Ctrl-C does not reach it."""

    def __init__(self, module: str, environment: Mapping[str, str]) -> None:
        """Start the helper, which imports its modules and then waits for `send_settings`."""
        self.control, remote = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.control.setblocking(False)
        # The settings hold the token, so they must not appear on the command line.
        self._settings_socket, settings_input = socket.socketpair()
        with remote, settings_input:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", module, str(remote.fileno())],
                stdin=settings_input.fileno(),
                stdout=sys.__stderr__,
                pass_fds=[remote.fileno()],
                env={**os.environ, **environment},
                start_new_session=True,
            )
        self.pid = self._process.pid

    def send_settings(self, settings: Any) -> None:
        """If the helper has exited, `receive` reports that."""
        with self._settings_socket, contextlib.suppress(ConnectionError):
            self._settings_socket.sendall(msgspec.msgpack.encode(settings))
            self._settings_socket.shutdown(socket.SHUT_WR)

    def discard_if_unused(self) -> None:
        """End the helper unless `send_settings` was called."""
        if self._settings_socket.fileno() >= 0:
            self._process.kill()
            self._process.wait()
            self._settings_socket.close()
            self.control.close()

    async def receive(self) -> bytes:
        """Return the next packet, or no bytes if the helper has exited."""
        try:
            return await asyncio.get_running_loop().sock_recv(self.control, MAX_MESSAGE_BYTES)
        except ConnectionResetError:
            # The helper left a request unread. The packets that it sent earlier follow the error.
            return await self.receive()

    async def close(self) -> None:
        """Tell the helper to clean up, and wait until it has exited."""
        self.control.shutdown(socket.SHUT_RDWR)
        with report_long_wait(f"the launcher's process {self.pid} to clean up and exit"):
            await asyncio.to_thread(self._process.wait)
        self.control.close()


def connect_to_launcher(settings_type: type[Settings]) -> tuple[socket.socket, Settings]:
    """In the helper, return its socket and settings. Standard input becomes /dev/null."""
    if not (data := sys.stdin.buffer.read()):  # The launcher has ended before `send_settings`.
        sys.exit()
    settings = msgspec.msgpack.decode(data, type=settings_type)
    with open(os.devnull, "rb") as null_file:
        os.dup2(null_file.fileno(), 0)
    control = socket.socket(fileno=int(sys.argv[1]))
    control.set_inheritable(False)
    return control, settings
