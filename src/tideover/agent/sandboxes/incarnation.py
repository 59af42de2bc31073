"""One run of a sandbox's processes, as the agent sees it. Each load starts a new one."""

import asyncio
import contextlib
import os
import signal
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import msgspec

from tideover.agent.context import NodeContext
from tideover.agent.sandboxes.fork_server import ForkServerLink
from tideover.agent.stdin import fetch_stdin
from tideover.sandbox.sandbox import STOP_SIGNAL
from tideover.supervisor import fork_messages, messages
from tideover.support.async_channel import AsyncChannel
from tideover.support.channel import create_socket_pair
from tideover.support.libc import Call, call_kernel, create_memory_file
from tideover.support.tasks import run_in_thread

ExpectedReply = TypeVar("ExpectedReply", bound=messages.Reply)

_decoder: msgspec.msgpack.Decoder[messages.Reply | messages.Event] = msgspec.msgpack.Decoder(
    messages.Reply | messages.Event
)
_status_decoder: msgspec.msgpack.Decoder[fork_messages.Status] = msgspec.msgpack.Decoder(
    fork_messages.Status
)


class SandboxEndedError(ConnectionError):
    """The sandbox has ended before it answered."""


class Incarnation:
    """Has `fork_server` start a keeper, which creates the sandbox when it receives `Start`.

    Attributes:
        exit_code: Resolves once the sandbox has no process left.
    """

    def __init__(
        self,
        fork_server: ForkServerLink,
        instance_id: str,
        handle_event: Callable[[messages.Event], None],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self.exit_code: asyncio.Future[int] = self._loop.create_future()
        self._handle_event = handle_event
        self._replies: deque[tuple[messages.Message, type, asyncio.Future[Any]]] = deque()
        self._is_killed = False
        agent_end, supervisor_end = create_socket_pair()
        self._channel = AsyncChannel(agent_end, _decoder, self._handle_message)
        self.send = self._channel.send
        self._keeper: int | None = None  # Its pidfd.
        self._keeper_code = -signal.SIGKILL.value  # If the fork server is lost.
        agent_end, server_end = create_socket_pair()
        self._status = AsyncChannel(
            agent_end, _status_decoder, self._handle_status, self._wait_for_exit
        )
        with supervisor_end, server_end:
            fork_server.start_keeper(instance_id, supervisor_end, server_end)

    @property
    def is_awaited(self) -> bool:
        """Whether the supervisor owes a reply, or the file server a confirmation."""
        return bool(self._replies) or self._channel.is_suspended

    def defer_messages(self, confirmation: "asyncio.Future[Any]") -> None:
        """Send nothing until `confirmation` has a result. After None, the sandbox is ending."""

        def resume_sending(future: "asyncio.Future[Any]") -> None:
            if future.result() is not None:
                self._channel.resume_sending()

        self._channel.suspend_sending()
        confirmation.add_done_callback(resume_sending)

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
        """Give the supervisor the job's piped input. Start this with `Launch` or `Restore`."""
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
        if self._keeper is not None:
            with contextlib.suppress(ProcessLookupError):
                call_kernel(Call.PIDFD_SEND_SIGNAL, self._keeper, STOP_SIGNAL, None, 0)

    def _handle_status(self, status: fork_messages.Status) -> None:
        if isinstance(status, fork_messages.KeeperExited):
            self._keeper_code = status.exit_code
            return
        self._keeper = self._status.received_descriptors.popleft()
        if self._is_killed:
            self.kill()

    def _wait_for_exit(self) -> None:
        """After the loss of the fork server, the keeper is still ending the sandbox."""
        if self._keeper is None:
            self._handle_exit()
        else:
            self._loop.add_reader(self._keeper, self._handle_exit)

    def _handle_message(self, message: messages.Reply | messages.Event) -> None:
        if isinstance(message, messages.Reply):
            request, reply_type, future = self._replies.popleft()
            if not isinstance(message, reply_type):
                raise TypeError(f"the supervisor answered {request} with {message}")
            if not future.done():
                future.set_result(message)
        elif not self._is_killed:
            self._handle_event(message)

    def _handle_exit(self) -> None:
        if self._keeper is not None:
            self._loop.remove_reader(self._keeper)
            os.close(self._keeper)
            self._keeper = None
        self._channel.read_available()
        self._channel.close()
        self.exit_code.set_result(self._keeper_code)
        while self._replies:
            if not (future := self._replies.popleft()[2]).done():
                future.set_exception(SandboxEndedError())
