"""Keeps an agent or a command whose store is a copy away from the job on the original."""

import asyncio
import contextlib
import secrets

import msgspec

from tideover.admin.client import JobClient, list_known_nodes
from tideover.connections.requests import NonceRequest
from tideover.errors import ConfigurationError, StoreError
from tideover.store.base import Store

MAX_ASKED_NODE_COUNT = 3


def check_store_identity(client: JobClient, location: str) -> None:
    """Raise `ConfigurationError` if a running node does not find a new object of the store."""
    store = client.store
    if not (nodes := list_known_nodes(store, client.read_tail())[:MAX_ASKED_NODE_COUNT]):
        return
    nonce, is_found = secrets.token_hex(16), None
    # A store that is merely full must not keep a replacement from its takeover.
    with contextlib.suppress(StoreError), store.use_short_timeouts():
        store.put_hint(key := _get_nonce_key(client.job.job_id, nonce), b"")
        try:
            is_found = asyncio.run(_ask_nodes(client, nodes, nonce))
        finally:
            store.delete(key)
    if is_found is False:
        raise ConfigurationError(
            f"--store {location} is a copy of the store that the job's running nodes use. Give "
            "every agent and command the same --store, or stop the job before you copy its store."
        )


def has_nonce(store: Store, job_id: str, nonce: str) -> bool | None:
    """Answer a `NonceRequest`. Return None if the store is unavailable."""
    try:
        return store.get(_get_nonce_key(job_id, nonce)) is not None
    except StoreError:
        return None


async def _ask_nodes(client: JobClient, nodes: list[tuple[str, str]], nonce: str) -> bool | None:
    """Return the first answer that is not None."""
    decoder: msgspec.msgpack.Decoder[bool | None] = msgspec.msgpack.Decoder(bool | None)

    async def ask_node(node_id: str, address: str) -> bool | None:
        with contextlib.suppress(OSError):
            return await client.create_network().call(
                node_id, address, NonceRequest(nonce), decoder
            )
        return None

    for answer in asyncio.as_completed([ask_node(*node) for node in nodes]):
        if (is_found := await answer) is not None:
            return is_found
    return None


def _get_nonce_key(job_id: str, nonce: str) -> str:
    return f"claims/{job_id}/nonces/{nonce}"
