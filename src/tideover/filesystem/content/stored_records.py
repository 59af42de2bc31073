"""Records in the store: MessagePack, followed by its digest. The functions block."""

from collections.abc import Callable
from typing import Any

import msgspec

from tideover.errors import CorruptDataError
from tideover.filesystem.content.chunks import compute_digest
from tideover.store.base import Store
from tideover.store.verified_reads import repeat_failed_read

_MAGIC = b"TDFILES\x03"  # The last byte is the format version.
_DIGEST_BYTES = 16


def get_record_prefix(job_id: str) -> str:
    """Return the directory of a job's records. `tideover clean` deletes it after the finish."""
    return f"claims/{job_id}/files"


def read_record(store: Store, key: str) -> bytes | None:
    """Return the verified MessagePack of `key`, or None if it is absent."""
    return repeat_failed_read(
        store, lambda: _verify(key, data) if (data := store.get(key)) is not None else None
    )


def read_optional_record(store: Store, key: str) -> bytes | None:
    """Like `read_record`, for a record that only saves work. A damaged one gives None."""
    try:
        return read_record(store, key)
    except CorruptDataError:
        return None


def put_record(store: Store, key: str, value: Any) -> None:
    store.put(key, _encode(value))


def read_or_create_record(store: Store, key: str, create_value: Callable[[], Any]) -> bytes:
    """Return the MessagePack that the first of all callers has made durable."""
    if (existing := read_record(store, key)) is not None:
        store.sync_keys([key])
        return existing
    data = _encode(create_value())
    return repeat_failed_read(store, lambda: _verify(key, store.create(key, data)))


def _encode(value: Any) -> bytes:
    data = _MAGIC + msgspec.msgpack.encode(value)
    return data + compute_digest(data)


def _verify(key: str, data: bytes) -> bytes:
    body = data[:-_DIGEST_BYTES]
    if compute_digest(body) != data[-_DIGEST_BYTES:] or not body.startswith(_MAGIC):
        raise CorruptDataError(
            f"{key} is corrupt or has another format (its digest is {compute_digest(data).hex()})"
        )
    return body.removeprefix(_MAGIC)
