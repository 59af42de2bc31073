"""The log of the paths that publishers have written to `output/`.

A path is announced before its first write, so a file without a receipt is not the job's. The
versions only save work while the job runs. The final publication does not trust them.
"""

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


def append_receipt(store: Store, job_id: str, versions: dict[str, bytes]) -> None:
    """Durably add the `versions`, by path."""
    if versions:
        name = f"{time.time_ns():020d}-{uuid.uuid4().hex}"
        put_record(store, f"{get_record_prefix(job_id)}/receipts/{name}", versions)


def read_receipts(store: Store, job_id: str) -> dict[str, bytes]:
    """Return the last version of each announced path. A damaged receipt counts as absent."""
    keys, versions = store.list_keys(f"{get_record_prefix(job_id)}/receipts"), {}
    for data in filter(None, map_in_threads(lambda key: read_optional_record(store, key), keys)):
        versions.update(msgspec.msgpack.decode(data, type=dict[str, bytes]))
    return versions
