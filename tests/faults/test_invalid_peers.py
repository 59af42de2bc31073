"""Invalid input on the job's own ports. The failure timeout is too long to close a connection."""

import asyncio
import contextlib
import socket
import struct

import pytest

from tests.harness.commands import TIMEOUT_SECONDS
from tests.harness.driver import TOKEN
from tests.harness.workload import FREQUENT_CHECKPOINTS, LONG_TIMEOUT
from tideover.connections import requests
from tideover.connections.framing import MAX_FRAME_BYTES, encode_frame
from tideover.connections.handshake import Credentials
from tideover.errors import ConfigurationError
from tideover.protocol import history
from tideover.store.commit_log import CommitLog

INVALID_FRAMES = [
    struct.pack("<I", MAX_FRAME_BYTES + 1),
    struct.pack("<I", 0),
    struct.pack("<I", 4) + b"\xc1\xff\x00\x01",
    struct.pack("<I", 100_000) + b"\x91" * 100_000,
    encode_frame(["UnknownRequest"]),
    encode_frame(["PiecesRequest", "not a key", None]),
]
UNANSWERABLE_REQUESTS = [
    requests.PiecesRequest(("unknown", 99), -1),
    requests.PiecesRequest(("unknown", 0), 1 << 40),
]


def open_connection(node):
    host, _, port = node.address.rpartition(":")
    assert host == "127.0.0.1"
    connection = socket.create_connection((host, int(port)))
    connection.setblocking(False)
    return connection


async def send_until_closed(node, credentials, data):
    """Return once the agent has closed the connection."""
    loop = asyncio.get_running_loop()
    with open_connection(node) as connection:
        async with asyncio.timeout(TIMEOUT_SECONDS):
            if credentials:
                await credentials.authenticate_server(connection, node.id)
            with contextlib.suppress(ConnectionError):
                await loop.sock_sendall(connection, data)
                while await loop.sock_recv(connection, 4096):
                    pass


async def send_invalid_input(node, job_id):
    await send_until_closed(node, None, b"GET / HTTP/1.1\r\n" * 10)
    await send_until_closed(node, None, encode_frame(requests.StatusRequest()) * 10)
    with pytest.raises(ConfigurationError, match="wrong token"):
        await send_until_closed(node, Credentials(job_id, "another token"), b"")
    credentials = Credentials(job_id, TOKEN)
    for frame in INVALID_FRAMES:
        await send_until_closed(node, credentials, frame)
        await send_until_closed(node, credentials, encode_frame(requests.ControlRequest()) + frame)
    for request in UNANSWERABLE_REQUESTS:
        await send_until_closed(node, credentials, encode_frame(request))


def test_invalid_peers_are_refused_and_do_not_disturb_the_job(job):
    job.start_workload(*FREQUENT_CHECKPOINTS, LONG_TIMEOUT)
    nodes = job.wait_for_commit().nodes
    job_id = CommitLog(job.store).read_job().job_id
    with contextlib.ExitStack() as silent_connections:
        for node in nodes:
            for _ in range(20):
                silent_connections.enter_context(open_connection(node))
            asyncio.run(send_invalid_input(node, job_id))
        job.wait_for_commit()
        job.verify()
    assert not job.read_events(history.NodeLost | history.RecoveryStarted | history.Problem)
