"""The heartbeats and the job status that nodes leave in the store."""

from collections.abc import Iterable
from typing import TypeVar

import msgspec

from tideover.protocol.messages import StoreHeartbeat
from tideover.protocol.status import JobStatus, StoredStatus, UnsavedWork
from tideover.store.base import Store

Hint = TypeVar("Hint")

HEARTBEAT_PREFIX = "heartbeats/"
IMPORT_LEASE_DIRECTORY = "imports"
STATUS_KEY = "status.json"


def write_heartbeat(store: Store, heartbeat: StoreHeartbeat) -> None:
    """Replace the writer's heartbeat."""
    store.put_hint(HEARTBEAT_PREFIX + heartbeat.node_id, msgspec.json.encode(heartbeat))


def delete_heartbeat(store: Store, node_id: str) -> None:
    """Delete a node's heartbeat. A live writer replaces it within a heartbeat period."""
    store.delete(HEARTBEAT_PREFIX + node_id)


def list_heartbeat_writers(store: Store) -> list[str]:
    """Return the ids of the nodes that have a heartbeat, alive or not."""
    return [key.removeprefix(HEARTBEAT_PREFIX) for key in store.list_keys(HEARTBEAT_PREFIX)]


def read_heartbeats(store: Store, node_ids: Iterable[str]) -> tuple[StoreHeartbeat, ...]:
    """Return the heartbeats of those nodes that have one."""
    hints = (_read_hint(store, HEARTBEAT_PREFIX + node_id, StoreHeartbeat) for node_id in node_ids)
    return tuple(hint for hint in hints if hint)


def write_status(store: Store, status: JobStatus) -> None:
    """Replace the job's status."""
    store.put(STATUS_KEY, msgspec.json.encode(status))


def read_status(store: Store) -> JobStatus | None:
    """Return the status that a coordinator wrote last."""
    return _read_hint(store, STATUS_KEY, JobStatus)


def read_unsaved_work(store: Store) -> UnsavedWork | None:
    """Return that of the status that a coordinator wrote last."""
    status = _read_hint(store, STATUS_KEY, StoredStatus)
    return status.unsaved_work if status else None


def _read_hint(store: Store, key: str, hint_type: type[Hint]) -> Hint | None:
    """A corrupt object counts as absent, since a live writer soon replaces it."""
    try:
        return msgspec.json.decode(store.get(key) or b"", type=hint_type)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
