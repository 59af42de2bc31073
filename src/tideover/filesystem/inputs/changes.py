"""Finds the inputs that a job has read, and that have other bytes on this machine now."""

import contextlib
import os
import stat
from collections.abc import Iterator

import msgspec

from tideover.filesystem.content.chunks import compute_digest
from tideover.filesystem.content.stored_records import get_record_prefix, read_record
from tideover.filesystem.inputs.records import (
    SPAN_BLOCK_COUNT,
    SPAN_BYTES,
    InputDirectory,
    InputEntry,
    InputSpan,
    get_directory_name,
    get_span_name,
    open_input,
    read_block,
)
from tideover.store.base import Store


def list_changed_inputs(store: Store, job_id: str) -> list[str]:
    """Omit removed files, and those of temporary directories and caches."""
    root = f"{get_record_prefix(job_id)}/inputs"
    if not (scopes := store.list_directories(root)):
        return []
    prefix = f"{root}/{max(scopes, key=int)}"
    keys = set(store.list_keys(prefix))

    def has_changed(path: bytes, entry: InputEntry) -> bool:
        span_keys = {
            index: key
            for index in range(-(-entry.size // SPAN_BYTES))
            if (key := f"{prefix}/spans/{get_span_name(path, entry, index)}") in keys
        }
        if not span_keys:
            return False
        with contextlib.suppress(OSError), open(open_input(path), "rb", buffering=0) as file:
            status = os.fstat(file.fileno())
            if status.st_size != entry.size:
                return True
            return status.st_ctime_ns != entry.ctime_ns and any(
                compute_digest(read_block(file.fileno(), entry, block_index)) != digest
                for index, key in span_keys.items()
                for block_index, digest in enumerate(
                    msgspec.msgpack.decode(read_record(store, key) or b"", type=InputSpan).digests,
                    start=index * SPAN_BLOCK_COUNT,
                )
            )
        return False

    entries = _iterate_entries(store, prefix, keys)
    return sorted(os.fsdecode(path) for path, entry in entries if has_changed(path, entry))


def _iterate_entries(
    store: Store, prefix: str, keys: set[str]
) -> Iterator[tuple[bytes, InputEntry]]:
    """Yield the regular files of the index, and of the directories that all groups share."""
    data = read_record(store, f"{prefix}/index")
    index = msgspec.msgpack.decode(data, type=dict[bytes, InputDirectory]) if data else {}
    pending = list({b"/", *index})
    while pending:
        path = pending.pop()
        shared_key, private_key = (
            f"{prefix}/directories/{owner}/{get_directory_name(path, b'')}" for owner in ("all", 0)
        )
        key = shared_key if shared_key in keys else private_key
        if path not in index and key not in keys:
            continue
        directory = index.get(path) or msgspec.msgpack.decode(
            read_record(store, key) or b"", type=InputDirectory
        )
        for name, entry in directory.entries.items():
            child = os.path.join(path, name)
            if stat.S_ISDIR(entry.mode) and child not in index:
                pending.append(child)
            is_shared = (path in index or key == shared_key) and b"/__pycache__/" not in child
            if is_shared and stat.S_ISREG(entry.mode):
                yield child, entry
