"""The log of the paths that publishers have written to `output/`.

A path is announced before its first write, so a file without a receipt is not the job's. The
versions only save work while the job runs. The final publication does not trust them.
"""

import hashlib
import time
import uuid

import msgspec

from tideover.filesystem.content.stored_records import (
    get_record_prefix,
    put_record,
    read_optional_record,
)
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.store.base import Store

ANNOUNCED = b""  # The version of a path whose write may have started.
MIN_SUMMARY_INTERVAL, SUMMARY_PATHS_PER_RECEIPT = 64, 256
_SUMMARY_INFIX = "-summary-"


def append_receipt(store: Store, job_id: str, versions: dict[str, bytes]) -> None:
    """Durably add the `versions`, by path."""
    if versions:
        name = f"{time.time_ns():020d}-{uuid.uuid4().hex}"
        put_record(store, f"{get_record_prefix(job_id)}/receipts/{name}", versions)


def read_receipts(store: Store, job_id: str, *, may_summarize: bool = False) -> dict[str, bytes]:
    """Return the last version of each announced path. A damaged receipt counts as absent.

    With `may_summarize`, store the result if that saves later readers enough requests.
    """
    listed_keys = store.list_keys(f"{get_record_prefix(job_id)}/receipts")
    keys = [key for key in listed_keys if _SUMMARY_INFIX not in key]
    summary_keys = _compute_summary_keys(keys)
    stored_keys, records = set(listed_keys), list[bytes | None]()
    for index in reversed(range(len(keys))):
        key = summary_keys[index]
        if key in stored_keys and (summary := read_optional_record(store, key)):
            records, keys = [summary], keys[index + 1 :]
            break
    records += map_in_threads(lambda key: read_optional_record(store, key), keys)
    versions: dict[str, bytes] = {}
    for data in filter(None, records):
        versions.update(msgspec.msgpack.decode(data, type=dict[str, bytes]))
    if may_summarize and len(keys) >= compute_summary_interval(len(versions)) and all(records):
        put_record(store, summary_keys[-1], versions)
    return versions


def compute_summary_interval(path_count: int) -> int:
    """Return how many receipts make a summary of `path_count` paths worth its bytes."""
    return max(MIN_SUMMARY_INTERVAL, path_count // SUMMARY_PATHS_PER_RECEIPT)


def _compute_summary_keys(keys: list[str]) -> list[str]:
    """Return, for each index, the key of a summary of exactly the receipts up to that one.

    A stale publisher, or one with a slow clock, can add a receipt before a summary's last one.
    """
    digest, summary_keys = hashlib.blake2b(digest_size=16), []
    for key in keys:
        digest.update(key.encode())
        summary_keys.append(f"{key}{_SUMMARY_INFIX}{digest.hexdigest()}")
    return summary_keys
