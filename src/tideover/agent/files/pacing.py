"""Keeps the files' uploads from delaying the pieces on a capped link."""

import threading

from tideover.store.throttle import TokenBucket

QUANTUM_BYTES = 128 << 10  # A stream of a piece reserves four times as much.

_lock = threading.Lock()


def consume_in_background(bucket: TokenBucket, byte_count: int) -> None:
    """Like `bucket.consume`, but all callers together reserve one small quantum at a time.

    The bucket serves its callers in order, so a piece's part would wait behind every uploader.
    """
    if bucket.bytes_per_second is not None:
        with _lock:
            for offset in range(0, byte_count, QUANTUM_BYTES):
                bucket.consume(min(QUANTUM_BYTES, byte_count - offset))
