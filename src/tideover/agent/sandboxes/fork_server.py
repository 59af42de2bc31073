"""The node's fork server, as the agent sees it."""

import asyncio
import signal
import socket
import subprocess
import sys
from collections.abc import Callable

import msgspec

from tideover.supervisor import fork_messages as messages
from tideover.support.async_channel import AsyncChannel
from tideover.support.channel import create_socket_pair
from tideover.support.notice_signals import NOTICE_SIGNALS
from tideover.support.tasks import run_in_thread

# A scheduler sends these to all of a node's processes. The sandbox inherits them as blocked.
_NODE_SIGNALS = (*NOTICE_SIGNALS, signal.SIGINT)
_decoder = msgspec.msgpack.Decoder(None)  # The server sends nothing on its channel.


class ForkServerLink:
    """Starts the server with the result of `create_environment`, and again after its loss."""

    def __init__(self, create_environment: Callable[[], dict[str, str]]) -> None:
        self._create_environment = create_environment
        self._channel: AsyncChannel[None] | None = None

    def start_server(self) -> "AsyncChannel[None]":
        """Return the channel to the server, which may still be starting."""
        if self._channel is not None:
            self._channel.read_available()
        if self._channel is None:
            agent_end, server_end = create_socket_pair()
            start = run_in_thread(_start_process, server_end, self._create_environment())
            self._channel = AsyncChannel(
                agent_end, _decoder, lambda _: None, lambda: self._handle_end(start)
            )
        return self._channel

    def start_keeper(self, instance_id: str, channel: socket.socket, status: socket.socket) -> None:
        """The caller keeps the sockets."""
        request = messages.StartKeeper(instance_id)
        self.start_server().send(request, [channel.fileno(), status.fileno()])

    def release_instance(self, instance_id: str) -> None:
        """Free the memory that the instance's ranks have left."""
        if self._channel is not None:
            self._channel.send(messages.ReleaseInstance(instance_id))

    def _handle_end(self, start: "asyncio.Future[subprocess.Popen[bytes]]") -> None:
        self._channel = None
        start.add_done_callback(lambda _: run_in_thread(start.result().wait))


def _start_process(
    connection: socket.socket, environment: dict[str, str]
) -> "subprocess.Popen[bytes]":
    """This blocks until the `exec`, and changes the signal mask of its thread."""
    signal.pthread_sigmask(signal.SIG_BLOCK, _NODE_SIGNALS)
    with connection:
        return subprocess.Popen(
            [sys.executable, "-P", "-m", "tideover.supervisor"],
            stdin=connection.fileno(),
            stdout=subprocess.DEVNULL,
            env=environment,
        )
