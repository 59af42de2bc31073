"""CI-2: a connection that only its client has established is reset, and does not time out."""

import asyncio
import socket

import pytest

from tideover.connections.handshake import Credentials


def test_client_sends_before_it_waits_for_the_greeting():
    """The peer stands for the kernel, which resets a connection that it lacks at its first byte."""

    async def run():
        client, server = socket.socketpair()
        with client, server:
            client.setblocking(False)
            server.setblocking(False)
            handshake = asyncio.create_task(
                Credentials("job", "token").authenticate_server(client, "node")
            )
            async with asyncio.timeout(60):
                assert await asyncio.get_running_loop().sock_recv(server, 1)
            server.close()
            with pytest.raises(ConnectionResetError):
                await handshake

    asyncio.run(run())
