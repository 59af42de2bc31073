"""Mutual authentication with the job token, before any payload is parsed.

The server sends its tag and a nonce, the client a nonce and its proof, and the server its own
proof. All parts have fixed sizes, and the token itself never travels. Traffic is not encrypted.
"""

import asyncio
import hashlib
import hmac
import secrets
import socket

from tideover.connections.framing import receive_exactly
from tideover.errors import ConfigurationError

# Nodes connect only within one version. The requests of commands are the same in all versions.
PROTOCOL_VERSION = 4
_NONCE_BYTES = 16
_DIGEST_BYTES = 32


class Credentials:
    """Proves and checks knowledge of one job's token."""

    def __init__(
        self, job_id: str, token: str, oldest_server_version: int = PROTOCOL_VERSION
    ) -> None:
        self._server_versions = range(oldest_server_version, PROTOCOL_VERSION + 1)
        self._job_id = job_id
        self._key = token.encode()

    async def authenticate_server(self, connection: socket.socket, node_id: str) -> None:
        """Run the client's side.

        Raises:
            ConnectionRefusedError: Something other than the agent `node_id` answered.
            ConfigurationError: The agent has another token.
        """
        # A listener that closes during the connect can leave only this end established, which a
        # reset reveals only once it has sent a byte.
        loop, nonce = asyncio.get_running_loop(), secrets.token_bytes(_NONCE_BYTES)
        await loop.sock_sendall(connection, nonce)
        greeting = await receive_exactly(connection, _DIGEST_BYTES + _NONCE_BYTES)
        tags = [self._get_tag(node_id, version) for version in self._server_versions]
        if greeting[:_DIGEST_BYTES] not in tags:
            raise ConnectionRefusedError(f"another process listens at the address of {node_id}")
        await loop.sock_sendall(connection, self._prove(b"client", greeting + nonce))
        answer = await receive_exactly(connection, _DIGEST_BYTES)
        if not hmac.compare_digest(answer, self._prove(b"server", greeting + nonce)):
            raise ConfigurationError(
                f"wrong token: {node_id} of this job uses another one; every node and command "
                "needs the same TIDEOVER_TOKEN or token file"
            )

    async def authenticate_client(self, connection: socket.socket, node_id: str) -> None:
        """Run the server's side. Raise `ConnectionError` if the client lacks the token."""
        loop = asyncio.get_running_loop()
        greeting = self._get_tag(node_id) + secrets.token_bytes(_NONCE_BYTES)
        await loop.sock_sendall(connection, greeting)
        answer = await receive_exactly(connection, _NONCE_BYTES + _DIGEST_BYTES)
        transcript = greeting + answer[:_NONCE_BYTES]
        if not hmac.compare_digest(answer[_NONCE_BYTES:], self._prove(b"client", transcript)):
            await loop.sock_sendall(connection, bytes(_DIGEST_BYTES))
            raise ConnectionAbortedError("the client has another token")
        await loop.sock_sendall(connection, self._prove(b"server", transcript))

    def _get_tag(self, node_id: str, version: int = PROTOCOL_VERSION) -> bytes:
        return hashlib.sha256(f"tideover {version} {self._job_id} {node_id}".encode()).digest()

    def _prove(self, role: bytes, transcript: bytes) -> bytes:
        return hmac.digest(self._key, role + transcript, "sha256")
