"""Reads output chunks from the store. Every function blocks and is thread-safe."""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from tideover.archive.released.manifest import ChunkReference, compute_digest
from tideover.errors import CorruptDataError
from tideover.store.base import Bytes, Store
from tideover.store.verified_reads import repeat_failed_read

THREAD_COUNT = 8

Item = TypeVar("Item")


def run_in_threads(function: Callable[[Item], object], items: Iterable[Item]) -> None:
    """Call `function` on each item. An exception cancels the calls that have not started."""
    with ThreadPoolExecutor(THREAD_COUNT, "tideover-output") as executor:
        list(executor.map(function, items))


def get_chunk_key(digest: str) -> str:
    """Return the store key of a chunk."""
    return f"chunks/{digest}"


def verify_chunk(data: Bytes | None, reference: ChunkReference, source: str) -> Bytes:
    """Return `data` if it is the chunk, else raise a `CorruptDataError` that names `source`."""
    if data is None or compute_digest(data) != reference.digest:
        raise CorruptDataError(
            f"chunk {reference.digest} of output file {reference.path!r} at offset "
            f"{reference.offset} is {'missing from' if data is None else 'corrupt in'} {source}"
            + ("" if data is None else f" (its digest is {compute_digest(data)})")
        )
    return data


def download_chunk(store: Store, reference: ChunkReference) -> Bytes:
    """Return the verified chunk from the store."""
    key = get_chunk_key(reference.digest)
    return repeat_failed_read(lambda: verify_chunk(store.get(key), reference, "the store"))
