"""The node's fork server, as the agent sees it."""

import asyncio
import os
import signal
import socket
import subprocess
import sys
import traceback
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
# The pid and channel of a server that was forked before the agent began.
_forked_servers: list[tuple[int, socket.socket]] = []


def preload_server() -> None:
    """Load what the servers of `fork_server_process` then share."""
    from tideover.supervisor.fork_server import load_shared_state

    load_shared_state()


def fork_server_process() -> None:
    """Start this node's first server without a new interpreter.

    This process must have one thread, and must never have held the token or a credential.
    """
    from tideover.sandbox.confinement import close_other_descriptors
    from tideover.supervisor.fork_server import ForkServer

    agent_end, server_end = create_socket_pair()
    former_mask = signal.pthread_sigmask(signal.SIG_BLOCK, _NODE_SIGNALS)
    if (pid := os.fork()) == 0:
        try:
            os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
            close_other_descriptors([server_end.fileno()])
            ForkServer(server_end).serve(has_filled_caches=True)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)
    signal.pthread_sigmask(signal.SIG_SETMASK, former_mask)
    server_end.close()
    _forked_servers.append((pid, agent_end))


class ForkServerLink:
    """Starts the server with the result of `create_environment`, and again after its loss."""

    def __init__(self, create_environment: Callable[[], dict[str, str]]) -> None:
        self._create_environment = create_environment
        self._channel: AsyncChannel[None] | None = None

    def start_server(self) -> "AsyncChannel[None]":
        """Return the channel to the server, which may still be starting."""
        if self._channel is not None:
            self._channel.read_available()
        if self._channel is None and _forked_servers:
            pid, agent_end = _forked_servers.pop()
            self._channel = AsyncChannel(
                agent_end, _decoder, lambda _: None, lambda: self._handle_forked_end(pid)
            )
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

    def _handle_forked_end(self, pid: int) -> None:
        self._channel = None
        run_in_thread(os.waitpid, pid, 0)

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
