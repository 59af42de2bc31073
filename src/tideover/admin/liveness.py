"""Decides whether a job has a live node, before a command replaces or deletes it."""

import asyncio
import time
from collections.abc import Callable

import msgspec

from tideover.admin.client import JobClient, list_known_nodes
from tideover.connections.requests import StatusRequest
from tideover.errors import ConfigurationError
from tideover.store import heartbeats
from tideover.store.base import Store
from tideover.store.slots import read_last_slot

# An idle coordinator's heartbeat period, with time for the write.
RESUME_SILENCE_SECONDS = 2.5
# Above the time in which a heartbeat's request and its retry time out, and the next one succeeds.
DELETION_SILENCE_SECONDS = 20.0
POLL_SECONDS = 0.25


class _RecordedTimeout(msgspec.Struct):
    failure_timeout_seconds: float = 0.0


def is_job_running(store: Store, token: str | None, silence_seconds: float) -> bool:
    """Return whether a node of the job answers, or writes to the store within `silence_seconds`.

    A node that neither answers nor refuses may be suspended, so it gets the failure timeout too.
    """
    client = JobClient(store, token)
    tail = client.read_tail()
    nodes = list_known_nodes(store, tail)
    if not nodes and (tail.index > 0 or not store.list_keys(heartbeats.IMPORT_LEASE_DIRECTORY)):
        return False
    errors = asyncio.run(_probe_nodes(client, nodes))
    if None in errors:
        return True
    if not all(isinstance(error, ConnectionRefusedError) for error in errors):
        _, data = read_last_slot(store, get_options_prefix(client.job.job_id))
        timeout = msgspec.json.decode(data or b"{}", type=_RecordedTimeout).failure_timeout_seconds
        silence_seconds = max(silence_seconds, timeout + RESUME_SILENCE_SECONDS)
    return wait_for_activity(client, silence_seconds) or client.read_tail() != tail


def get_options_prefix(job_id: str) -> str:
    """Return the directory of the slots with the job-wide options of the job's agents."""
    return f"options/{job_id}"


def wait_for_activity(
    client: JobClient, timeout_seconds: float, check_interruption: Callable[[], None] = lambda: None
) -> bool:
    """Return whether a record, a heartbeat or an import's lease is written before the timeout."""
    store = client.store

    def read_activity() -> set[object]:
        values: set[object] = {client.read_tail().index}
        values.update(heartbeats.read_heartbeats(store, heartbeats.list_heartbeat_writers(store)))
        return values.union(map(store.get, store.list_keys(heartbeats.IMPORT_LEASE_DIRECTORY)))

    first_values, deadline = read_activity(), time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        time.sleep(min(POLL_SECONDS, timeout_seconds))
        check_interruption()
        if not read_activity() <= first_values:
            return True
    return False


async def _probe_nodes(client: JobClient, nodes: list[tuple[str, str]]) -> list[OSError | None]:
    """Return each node's error, or None if it answers."""
    network = client.create_network()

    async def probe_node(node_id: str, address: str) -> OSError | None:
        try:
            await network.call(node_id, address, StatusRequest(), msgspec.msgpack.Decoder())
        except ConfigurationError:
            pass  # It is alive, with another token.
        except OSError as error:
            return error
        return None

    return await asyncio.gather(*(probe_node(*node) for node in nodes))
