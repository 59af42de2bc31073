"""The launcher's interface to the fork server."""

import asyncio
import os
import socket
from collections.abc import Mapping

import msgspec

from tideover.agent.settings import NodeSettings
from tideover.errors import TideoverError
from tideover.launcher.fork_messages import (
    AgentSetup,
    ForkServerSettings,
    NodeForked,
    NodeReaped,
    StartFailed,
    StartNode,
)
from tideover.launcher.helper_process import HelperProcess
from tideover.sandbox.environment import create_rank_environment
from tideover.support.channel import send_descriptors
from tideover.support.console import report_long_wait
from tideover.support.libc import create_memory_file

# From this many nodes on, their sandboxes share the fork server's imports. That saves 28 MiB and
# 0.3 s of CPU time for each node, but delays the first one. See journal/thousand-local-nodes.md.
MIN_SHARING_NODE_COUNT = 64

_decoder: msgspec.msgpack.Decoder[NodeForked | NodeReaped | StartFailed] = msgspec.msgpack.Decoder(
    NodeForked | NodeReaped | StartFailed
)


def start_fork_server(environment: Mapping[str, str]) -> HelperProcess:
    """The server gets no credential, since sandboxes may descend from it."""
    variables = {**create_rank_environment(os.environ), **environment}
    return HelperProcess("tideover.launcher.fork_server", variables)


def _create_setup_file(template: NodeSettings) -> int:
    replaced = create_rank_environment(os.environ)
    credentials = {
        os.fsencode(name): os.fsencode(value)
        for name, value in os.environ.items()
        if value != replaced[name]
    }
    descriptor = create_memory_file("tideover-setup")
    with open(descriptor, "wb", closefd=False) as file:
        file.write(msgspec.msgpack.encode(AgentSetup(template, credentials)))
    return descriptor


class ForkClient:
    """Starts agents and reports their exits. `read_messages` must run meanwhile."""

    def __init__(self, process: HelperProcess, template: NodeSettings) -> None:
        """`process` is a result of `start_fork_server`."""
        self._process = process
        self._setup_descriptor = _create_setup_file(template)
        is_large = template.parameters.group_count >= MIN_SHARING_NODE_COUNT
        process.send_settings(
            ForkServerSettings(template.work_directory, template.cache_directory, is_large)
        )
        # With one request outstanding, the socket's buffer never fills.
        self._request_lock = asyncio.Lock()
        self._replies: asyncio.Queue[NodeForked | StartFailed] = asyncio.Queue()
        self._exit_codes: dict[str, asyncio.Future[int]] = {}

    async def start_node(self, request: StartNode) -> tuple[NodeForked, socket.socket]:
        """Fork an agent, and return it with the non-blocking socket that leads to it."""
        async with self._request_lock:
            self._exit_codes[request.node_id] = asyncio.get_running_loop().create_future()
            try:
                connection, remote = socket.socketpair()
                with remote:
                    data = msgspec.msgpack.encode(request)
                    descriptors = [remote.fileno(), self._setup_descriptor]
                    send_descriptors(self._process.control, data, descriptors)
            except ConnectionError:
                pass  # The fork server has exited, and `read_messages` reports why.
            except OSError as error:
                raise TideoverError(f"cannot start {request.node_id}: {error}") from error
            with report_long_wait(f"process {self._process.pid} to start {request.node_id}"):
                reply = await self._replies.get()
        if isinstance(reply, StartFailed):
            connection.close()
            raise TideoverError(reply.message)
        connection.setblocking(False)
        return reply, connection

    async def wait_for_exit(self, node_id: str) -> int:
        """Return the agent's exit code, or the negated number of the signal that ended it."""
        try:
            return await self._exit_codes[node_id]
        finally:
            del self._exit_codes[node_id]

    async def read_messages(self) -> str:
        """Dispatch the fork server's messages. If it exits, return the reason."""
        reason = "the fork server exited unexpectedly"
        while data := await self._process.receive():
            message = _decoder.decode(data)
            if isinstance(message, NodeReaped):
                self._exit_codes[message.node_id].set_result(message.exit_code)
                continue
            if isinstance(message, StartFailed):
                reason = message.message
            self._replies.put_nowait(message)
        return reason

    async def close(self) -> None:
        """Kill every node, and wait until all processes and directories are gone."""
        await self._process.close()
        os.close(self._setup_descriptor)
