"""One run of a sandbox's processes, as the agent sees it. Each load starts a new one."""

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import sys
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import msgspec

from tideover.agent.context import NodeContext
from tideover.agent.stdin import fetch_stdin
from tideover.sandbox.sandbox import STOP_SIGNAL
from tideover.supervisor import messages
from tideover.support.async_channel import AsyncChannel
from tideover.support.channel import create_socket_pair
from tideover.support.libc import create_memory_file, open_process_descriptor
from tideover.support.notice_signals import NOTICE_SIGNALS
from tideover.support.tasks import run_in_thread

ExpectedReply = TypeVar("ExpectedReply", bound=messages.Reply)

_decoder: msgspec.msgpack.Decoder[messages.Reply | messages.Event] = msgspec.msgpack.Decoder(
    messages.Reply | messages.Event
)
# A scheduler sends these to all of a node's processes. The sandbox inherits them as blocked.
_NODE_SIGNALS = (*NOTICE_SIGNALS, signal.SIGINT)


class SandboxEndedError(ConnectionError):
    """The sandbox has ended before it answered."""


class Incarnation:
    """Starts the supervisor in a new interpreter, whose memory has never held the job's token.

    Attributes:
        exit_code: Resolves once the sandbox has no process left.
    """

    def __init__(
        self, environment: dict[str, str], handle_event: Callable[[messages.Event], None]
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self.exit_code: asyncio.Future[int] = self._loop.create_future()
        self._handle_event = handle_event
        self._replies: deque[tuple[messages.Message, type, asyncio.Future[Any]]] = deque()
        self._is_killed = False
        agent_end, supervisor_end = create_socket_pair()
        self._channel = AsyncChannel(agent_end, _decoder, self._handle_message)
        self.send = self._channel.send
        self._process: subprocess.Popen[bytes] | None = None
        start = run_in_thread(_start_supervisor, supervisor_end, environment)
        start.add_done_callback(self._watch_process)

    @property
    def is_awaited(self) -> bool:
        """Whether the supervisor owes a reply."""
        return bool(self._replies)

    def call(
        self,
        request: messages.Message,
        reply_type: type[ExpectedReply],
        descriptors: Sequence[int] = (),
    ) -> "asyncio.Future[ExpectedReply]":
        """Send `request` now. The result is its reply, or `SandboxEndedError`."""
        future: asyncio.Future[Any] = self._loop.create_future()
        if self.exit_code.done():
            future.set_exception(SandboxEndedError())
        else:
            self._replies.append((request, reply_type, future))
            self.send(request, descriptors)
        return future

    async def supply_stdin(self, context: NodeContext) -> None:
        """Give the supervisor the job's piped input. Start this in the turn that sends `Start`."""
        piped = await fetch_stdin(context)
        with open(create_memory_file("tideover-stdin"), "wb") as file:
            await run_in_thread(file.write, piped.data)
            file.flush()
            self.send(messages.SupplyStdin(piped.is_truncated), [file.fileno()])

    def kill(self) -> None:
        """End all processes. No event follows."""
        self._channel.read_available()
        self._is_killed = True
        self._channel.close()
        if self._process and not self.exit_code.done():
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._process.pid, STOP_SIGNAL)

    def _watch_process(self, start: "asyncio.Future[subprocess.Popen[bytes]]") -> None:
        self._process = process = start.result()
        descriptor = open_process_descriptor(process.pid)
        self._loop.add_reader(descriptor, self._handle_exit, process, descriptor)
        if self._is_killed:
            self.kill()

    def _handle_message(self, message: messages.Reply | messages.Event) -> None:
        if isinstance(message, messages.Reply):
            request, reply_type, future = self._replies.popleft()
            if not isinstance(message, reply_type):
                raise TypeError(f"the supervisor answered {request} with {message}")
            if not future.done():
                future.set_result(message)
        elif not self._is_killed:
            self._handle_event(message)

    def _handle_exit(self, process: "subprocess.Popen[bytes]", descriptor: int) -> None:
        self._loop.remove_reader(descriptor)
        os.close(descriptor)
        self._channel.read_available()
        self._channel.close()
        self.exit_code.set_result(process.wait())
        while self._replies:
            if not (future := self._replies.popleft()[2]).done():
                future.set_exception(SandboxEndedError())


def _start_supervisor(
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
