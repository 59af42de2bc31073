"""Chunks: immutable byte strings that are named by their digest. The functions block.

Wherever a `digest` names a chunk, it is the chunk's id, which may also have an origin.
"""

import threading
from collections import deque
from collections.abc import Callable

import xxhash

from tideover.errors import CorruptDataError
from tideover.filesystem.content.chunk_ids import get_digest, get_origin, get_origin_prefix
from tideover.store.base import Bytes, Store
from tideover.store.verified_reads import repeat_failed_read

# A server's upload and a publication often have the same chunk at the same time.
_upload_locks = [threading.Lock() for _ in range(256)]
# Under each lock, the last digests that this process has uploaded. They are only a hint.
_recent_digests = [deque[bytes](maxlen=64) for _ in range(256)]


class DamagedChunkError(CorruptDataError):
    """The store's object of the chunk `digest` is corrupt or missing."""

    def __init__(self, message: str, digest: bytes = b"") -> None:
        super().__init__(message)
        self.digest = digest


def compute_digest(data: Bytes) -> bytes:
    return xxhash.xxh3_128_digest(data)


def get_chunk_key(digest: bytes) -> str:
    return f"{get_origin_prefix(get_origin(digest))}/{get_digest(digest).hex()}"


def verify_chunk(digest: bytes, data: Bytes | None, source: str) -> None:
    """Raise a `CorruptDataError` that names `source`, unless `data` has `digest`."""
    if data is None:
        raise CorruptDataError(f"{get_chunk_key(digest)} is missing from {source}")
    if (actual_digest := compute_digest(data)) != get_digest(digest):
        raise CorruptDataError(
            f"{get_chunk_key(digest)} is corrupt in {source} (its digest is {actual_digest.hex()})"
        )


def upload_chunk(
    store: Store, digest: bytes, data: Bytes, consume: Callable[[int], None], is_new: bool = False
) -> None:
    """Make a verified chunk durable. `consume` is called with its size before a transfer.

    With `is_new`, the store is not asked for the chunk, unless this process has just uploaded it.
    """
    key, recent_digests = get_chunk_key(digest), _recent_digests[digest[0]]
    if (is_new and digest not in recent_digests) or store.get_size(key) != len(data):
        consume(len(data))  # It may sleep, so the lock is not held.
        with _upload_locks[digest[0]]:
            if digest not in recent_digests or store.get_size(key) != len(data):
                store.put(key, data)
                recent_digests.append(digest)
                return
    store.sync_keys([key])


def download_chunk(store: Store, digest: bytes) -> bytes:
    """Return the verified chunk, or raise `DamagedChunkError`."""

    def read_chunk() -> bytes:
        data = store.get(get_chunk_key(digest))
        verify_chunk(digest, data, "the store")
        return data or b""

    try:
        return repeat_failed_read(store, read_chunk)
    except CorruptDataError as error:
        raise DamagedChunkError(str(error), digest) from error
